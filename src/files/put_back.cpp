#include "files/put_back.h"

#include <algorithm>

#include "base/hooks.h"
#include "platform/process.h"

namespace wharf {
namespace {

using platform::File;
using platform::FileTime;

constexpr uint64_t closing_time_offset = 288, skipped_offset = 304;

// Faster than any history goes, so a copy that is put back twice also passes its own first attempt.
constexpr FileTime time_per_generation = 250 * platform::microsecond;
// After longer, a random place is as safe, and spends fewer positions.
constexpr Generation even_skip_max = 1 << 20;
constexpr Generation last_to_skip = Generation{1} << 40;  // the rest are kept for commits

struct Note {
  uint64_t checksum;
  uint64_t value;
};

void write_note(const File& file, uint64_t offset, uint64_t seed, uint64_t value) {
  Note note{0, value};
  seal(mutable_bytes_of(note), seed);
  file.write(offset, bytes_of(note));
}

std::optional<uint64_t> read_note(const File& file, uint64_t offset, uint64_t seed) {
  Note note{};
  file.read(offset, mutable_bytes_of(note));
  return is_sealed(bytes_of(note), seed) ? std::optional(note.value) : std::nullopt;
}

// An older release, an upgrade and a restore leave no note. The last record's time is then all there is.
FileTime closing_time(const File& file, const ClosedMark& mark) {
  constexpr FileTime time_to_close = 10 * platform::second;
  const RecordTime last_record = std::min<RecordTime>(mark.time, INT64_MAX / 2 / platform::millisecond);
  return static_cast<FileTime>(read_note(file, closing_time_offset, mark.checksum)
                                   .value_or(last_record * platform::millisecond + time_to_close));
}

}  // namespace

// The note's own write moves that time.
void note_closing_time(const File& file, const ClosedMark& mark) {
  constexpr int attempts_max = 8;
  FileTime slack = platform::millisecond;
  for (int attempt = 0; attempt < attempts_max; ++attempt, slack *= 2) {
    const FileTime time = file.provenance().changed + slack;
    write_note(file, closing_time_offset, mark.checksum, time);
    if (file.provenance().changed <= time) return;
  }
}

Generation generations_to_skip(const File& file, const ClosedMark& mark) {
  if (sometimes("open.skips_generations")) return 2 + platform::random_u64() % even_skip_max;
  const FileTime closed = closing_time(file, mark), changed = file.provenance().changed;
  if (changed <= closed || generation_of(mark.floor) > last_to_skip) return 0;
  const Generation since = (std::max(changed, platform::file_time_now()) - closed) / time_per_generation;
  return since < even_skip_max ? since : even_skip_max + platform::random_u64() % even_skip_max;
}

// The stretch has the form of a position, with its length for the offset.
void note_skipped(const File& file, uint64_t database_id, Generation floor, Generation first) {
  if (first > floor + 1)
    write_note(file, skipped_offset, database_id, number_of(start_of(floor) + (first - floor)));
}

bool was_skipped(const File& file, uint64_t database_id, LogPosition position) {
  const LogPosition stretch{read_note(file, skipped_offset, database_id).value_or(0)};
  const Generation floor = generation_of(stretch);
  return position > start_of(floor) && position < start_of(floor + offset_of(stretch));
}

}  // namespace wharf
