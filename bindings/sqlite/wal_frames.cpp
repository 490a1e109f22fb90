#include "sqlite/wal_frames.h"

#include <algorithm>
#include <utility>

#include "sqlite/errors.h"
#include "sqlite/stored_file.h"

namespace wharf::sqlite {
namespace {

constexpr size_t file_header_bytes = 32;
constexpr size_t page_size_at = 8;
constexpr size_t frame_header_bytes = 24;

// In the index, as numbers of words.
constexpr size_t last_frame_at = 4;
constexpr size_t checkpointed_frames_at = 24;
constexpr size_t index_header_words = 34;

}  // namespace

WalFrames::Place WalFrames::place_of(uint64_t offset) const {
  const size_t frame_bytes = frame_header_bytes + page_bytes_;
  return {(offset - file_header_bytes) / frame_bytes, (offset - file_header_bytes) % frame_bytes};
}

// SQLite reads anything but a page only to compute checksums, which nobody checks.
int WalFrames::read(std::span<char> out, uint64_t offset) {
  std::ranges::fill(out, '\0');
  if (offset < file_header_bytes) return SQLITE_OK;
  const auto [frame, start] = place_of(offset);
  if (start != frame_header_bytes) return SQLITE_OK;
  if (frame < committed_.size()) return pages_.read(out, offset_of(committed_[frame]));
  written_.at(frame - committed_.size()).bytes.copy(out.data(), out.size());
  return SQLITE_OK;
}

int WalFrames::write(Bytes bytes, uint64_t offset) {
  if (offset == 0) {
    page_bytes_ = header::number(bytes, page_size_at);
    committed_.clear();
    written_.clear();
    return SQLITE_OK;
  }
  const auto [frame, start] = place_of(offset);
  const bool is_header = start == 0 && bytes.size() == frame_header_bytes;
  if (is_header && frame < committed_.size()) return SQLITE_OK;  // it has a new checksum
  const size_t index = frame - committed_.size();
  if (is_header && index <= written_.size()) {
    if (index * page_bytes_ > changed_bytes_max)
      throw Error(Errc::limit_exceeded, "this transaction changes over 2 GiB of pages; split it");
    written_.resize(index);  // a rollback to a savepoint may have left others
    written_.push_back({header::number(bytes, 0), header::number(bytes, 4), {}});
    return SQLITE_OK;
  }
  if (start != frame_header_bytes || bytes.size() != page_bytes_ || index >= written_.size())
    throw Error(Errc::incompatible,
                "this SQLite writes its WAL in an unknown way; do not ask it for that mode");
  written_[index].bytes = bytes;
  return written_[index].pages_after_commit != 0 ? commit() : SQLITE_OK;
}

// SQLite reads pages again as it rolls back, and must not get half of a commit.
int WalFrames::commit() {
  const int code = guarded(SQLITE_IOERR_WRITE, [&] { return try_commit(); });
  if (code != SQLITE_OK) pages_.abandon_transaction();
  return code;
}

int WalFrames::try_commit() {
  std::vector<Frame> frames = std::exchange(written_, {});
  for (Frame& frame : frames) {
    committed_.push_back(frame.page);
    if (const int code = pages_.write(std::exchange(frame.bytes, {}), offset_of(frame.page))) return code;
  }
  count_of_commit_ = committed_.size();
  const int code = pages_.truncate(offset_of(frames.back().pages_after_commit + 1));
  return code != SQLITE_OK ? code : pages_.commit();
}

void* WalFrames::index_region(size_t number) {
  while (index_.size() <= number) index_.push_back(std::make_unique<Region>());
  return index_[number].get();
}

void WalFrames::end_writing() {
  written_.clear();
  Region& index = *index_.front();
  index[checkpointed_frames_at] = index[last_frame_at];
  // SQLite can run out of memory after the commit, and then does not know of it.
  if (committed_.size() > index[last_frame_at]) pages_.abandon_transaction();
}

void WalFrames::spoil_index() {
  std::fill_n(index_.front()->begin(), index_header_words, 0);
  committed_.clear();
}

}  // namespace wharf::sqlite
