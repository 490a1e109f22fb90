#include "txn/scratch_file.h"

#include "base/checksum.h"
#include "base/fail.h"
#include "base/hooks.h"

namespace wharf::txn {
namespace {

constexpr size_t unwritten_bytes_max = 1 << 20;
// No page has blocks of two batches, so a write that fails cannot harm what is synced.
constexpr uint64_t batch_alignment = 64 << 10;

}  // namespace

ScratchFile::ScratchFile(const platform::Path& beside, uint64_t cache_bytes)
    : file_(platform::File::create_unnamed(beside)), cache_(cache_bytes / usual_block_bytes + 1) {}

ScratchFile::Place ScratchFile::append(std::initializer_list<Bytes> parts) {
  Place place{written_ + unwritten_.size(), 0, 0};
  for (const Bytes part : parts) {
    if (part.empty()) continue;
    place.checksum = checksum(part, place.checksum);
    place.size += part.size();
    if (unwritten_.size() + part.size() > unwritten_bytes_max) write_out();
    part.size() > unwritten_bytes_max ? write(part) : void(unwritten_ += part);
  }
  return place;
}

void ScratchFile::write(Bytes bytes) {
  file_.allocate(written_, bytes.size());
  file_.write(written_, bytes);
  file_.start_write_back(written_, bytes.size());
  written_ += bytes.size();
}

void ScratchFile::write_out() {
  if (!unwritten_.empty()) write(unwritten_);
  unwritten_.clear();
}

void ScratchFile::sync_batch() {
  write_out();
  file_.sync();
  batch_start_ = written_ = round_up(written_, batch_alignment);
  std::string().swap(unwritten_);
}

void ScratchFile::drop_batch() noexcept {
  unrecorded("the next batch takes that space", [&] { file_.truncate(batch_start_); });
  written_ = batch_start_;
  std::string().swap(unwritten_);
}

void ScratchFile::discard(platform::ByteRange range) noexcept {
  if (range.size != 0)
    unrecorded("the space comes back when the transaction ends",
               [&] { file_.discard(range.offset, range.size); });
}

ScratchFile::Block ScratchFile::read(const Place& place) {
  if (place.size > 2 * usual_block_bytes) {
    Block block = last_large_.offset == place.offset ? last_large_.block.lock() : nullptr;
    if (!block) last_large_ = {place.offset, block = read_and_verify(place)};
    return block;
  }
  Cached<Block>& cached = cache_[(place.offset * 0x9e3779b97f4a7c15 >> 32) % cache_.size()];
  if (cached.offset != place.offset) cached = {place.offset, read_and_verify(place)};
  return cached.block;
}

// The pointer's counts are allocated apart, or a weak one would keep the bytes.
ScratchFile::Block ScratchFile::read_and_verify(const Place& place) {
  std::shared_ptr<char[]> block = std::make_unique_for_overwrite<char[]>(place.size);
  const MutableBytes bytes(block.get(), place.size);
  const auto reads_right = [&] {
    return file_.read(place.offset, bytes) == place.size && checksum(bytes) == place.checksum;
  };
  read_bytes_ += place.size;
  reached("txn.reads_scratch");
  try {
    if (reads_right()) return block;
    file_.drop_cached(place.offset, place.size);  // the disk may have misread only once
    if (reads_right()) return block;
  } catch (const Error& error) {
    throw Unreadable(Errc::io, concat(error.what(), " (in the scratch file of a large transaction)"));
  }
  fail<Unreadable>(
      Errc::io, file_.path(),
      "the disk has damaged the scratch file of a large transaction; check the disk, and run the "
      "transaction again");
}

}  // namespace wharf::txn
