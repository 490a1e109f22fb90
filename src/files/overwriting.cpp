#include "files/overwriting.h"

#include <vector>

#include "base/hooks.h"
#include "store/root.h"

namespace wharf {
namespace {

constexpr int tally_count_bits = 32;  // the session's tag is above them
constexpr uint64_t kept_cached_bytes = 64 << 20;

// The count may have carried into the tag.
bool has_reached(uint64_t tally, uint64_t stored) {
  return stored == 0 || (tally - stored) >> tally_count_bits == 0;
}

// One read may mix two tallies, so a low one counts only if the next read finds the same.
bool lacks_tally(const Region& region, const platform::File& file) {
  const uint64_t stored = region->marks.tally_stored.load();
  for (std::optional<uint64_t> last;;) {
    uint64_t tally = 0;
    file.read(tally_offset, mutable_bytes_of(tally));
    if (has_reached(tally, stored)) return false;
    if (std::exchange(last, tally) == tally) return true;
  }
}

// It verifies no checksum, so the answer no proves nothing.
bool looks_like_own_file(const Region& region, const platform::File& file) {
  const uint64_t tally_stored = region->marks.tally_stored.load();
  std::array<char, disk_sector_bytes> sector{};
  file.read_unchecked(0, sector);
  const RootRef ref = newest_root(region);
  RootHeader root;
  file.read_unchecked(grid_of(region).offset_of_block(ref.copies.first), mutable_bytes_of(root));
  return load<InUseMark>(&sector[InUseMark::offset]).tag == own_tag(region.header().salt) &&
         has_reached(load<uint64_t>(&sector[tally_offset]), tally_stored) &&
         root.database_id == region.header().database_id && root.serial == ref.serial;
}

// Until the session's first in-use mark is durable, the file may also have the header that the session began with.
bool has_anothers_header(const Region& region, const platform::File& file) {
  const SessionHeader& session = region.header();
  const bool was_marked = region->marks.reopened.load() != 0;
  if (old_format_of(file) != 0) return true;
  const std::optional<FileHeader> header = read_file_header(file);
  if (!header || header->identity.database_id != session.database_id) return true;
  return header->in_use.tag != own_tag(session.salt) &&
         (was_marked || header->in_use.tag != parent_tag(session.salt) || header->floor() < session.floor);
}

// A root's blocks are reused only after the next one is installed.
bool lacks_newest_root(const Region& region, const platform::File& file) {
  const RootRef ref = newest_root(region);
  return !read_root(file, grid_of(region), ref) && newest_root(region).serial == ref.serial;
}

// Others may be writing the file. So a block counts only if the cache had the same bytes before and after the disk was read.
bool disk_lacks_part_of(const platform::File& file, platform::ByteRange range) {
  constexpr uint64_t block_bytes = 4 << 10, piece_bytes = 1 << 20;
  const auto cached = [&](uint64_t offset, uint64_t size) {
    std::vector<char> bytes;
    unrecorded(
        "the cache then lacks them too",
        [&] {
          std::vector<char> room(size);
          room.resize(file.read_unchecked(offset, room));
          bytes = std::move(room);
        },
        Errc::io);
    return bytes;
  };
  for (uint64_t piece = range.offset; piece < range.end(); piece += piece_bytes) {
    if (const std::vector all = cached(piece, piece_bytes);
        !all.empty() && file.reads_directly_as(piece, all))
      continue;
    for (uint64_t at = piece; at < std::min(piece + piece_bytes, range.end()); at += block_bytes) {
      const std::vector block = cached(at, block_bytes);
      if (!file.reads_directly_as(at, block) && cached(at, block_bytes) == block) return true;
    }
  }
  return false;
}

bool may_cache_what_the_disk_lacks(const platform::File& file) {
  if (file.file_system() == platform::FileSystemKind::memory) return false;
  const uint64_t size = file.status().size;
  if (size > kept_cached_bytes) file.drop_cached(kept_cached_bytes, size - kept_cached_bytes);
  return std::ranges::any_of(file.cached_ranges({0, size}),
                             std::bind_front(disk_lacks_part_of, std::cref(file)));
}

}  // namespace

bool notice_truncation(const Region& region, const FileSet& files) noexcept {
  if (!files.was_truncated()) return false;
  region->marks.overwritten.store(1);
  return true;
}

// A header that is damaged, or of no format that we know, would keep out a later open just as another's does.
void notice_overwriting(const Region& region, const FileSet& files) {
  const platform::File& file = files.main_reader();
  if (notice_truncation(region, files)) return;
  bool is_own = false;
  unrecorded(
      "the root has a second copy", [&] { is_own = looks_like_own_file(region, file); }, Errc::io);
  if (is_own) return;
  unrecorded(
      "the file then counts as overwritten",
      [&] {
        is_own = !has_anothers_header(region, file) && !lacks_tally(region, file) &&
                 !lacks_newest_root(region, file);
      },
      Errc::corrupt, Errc::incompatible);
  if (!is_own) region->marks.overwritten.store(1);
}

void check_as_newcomer(const Region& region, const FileSet& files, platform::Tripwire::State older) {
  using enum platform::Tripwire::State;
  if (older == tripped || !files.tripwire()) region->marks.overwritten.store(1);
  check_not_overwritten(region, files);
  if (older == intact) return;
  reached("open.compares_with_disk");
  if (may_cache_what_the_disk_lacks(files.main_reader())) region->marks.overwritten.store(1);
  refuse_if_overwritten(region);
}

uint64_t draw_tally(const Region& region) {
  return (uint64_t{static_cast<uint32_t>(own_tag(region.header().salt))} << tally_count_bits) +
         region->marks.tallies_drawn.fetch_add(1);
}

void refuse_if_overwritten(const Region& region) {
  if (region->marks.overwritten.load() == 0) return;
  fail(Errc::incompatible, region.path(),
       "was overwritten while in use, as by a copy that was put back, or its header or root ",
       "is damaged; close every handle, and open the database again");
}

}  // namespace wharf
