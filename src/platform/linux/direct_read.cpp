#include <fcntl.h>
#include <sys/mman.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <vector>

#include "base/scope_exit.h"
#include "platform/file.h"
#include "platform/linux/affinity.h"
#include "platform/linux/description.h"
#include "platform/linux/system_error.h"

namespace wharf::platform {
namespace {

bool compare_directly(int descriptor, uint64_t offset, ByteSpan bytes, const auto& read) {
  // Of memory, offset and size. No sector is larger than a block of its file system, nor than 64 KiB.
  struct statfs mount {};
  fstatfs(descriptor, &mount);
  const size_t alignment = std::bit_ceil(std::clamp<size_t>(mount.f_bsize, 4 << 10, 64 << 10));
  const int flags = fcntl(descriptor, F_GETFL);
  // A file system that refuses is in memory, or can only be read. Its cache holds nothing that it lacks.
  if (fcntl(descriptor, F_SETFL, flags | O_DIRECT) != 0) return true;
  const ScopeExit restore([&]() noexcept { fcntl(descriptor, F_SETFL, flags); });

  const size_t lead = offset % alignment;
  const size_t size = round_up(lead + bytes.size(), alignment);
  std::vector<char> memory(size + alignment);
  char* blocks = memory.data() + -reinterpret_cast<uintptr_t>(memory.data()) % alignment;
  return read(offset - lead, MutableBytes(blocks, size)) >= lead + bytes.size() &&
         std::equal(bytes.begin(), bytes.end(), blocks + lead);
}

}  // namespace

// File::read would drop the cache after a failure, and that may have the only copy.
bool File::reads_directly_as(uint64_t offset, ByteSpan bytes) const {
  bool is_same = bytes.empty();
  const auto read = std::bind_front(&File::read_unchecked, this);
  if (!is_same)
    unrecorded(
        "the disk then counts as lacking them",
        [&] { is_same = compare_directly(descriptor_, offset, bytes, read); }, Errc::io);
  return is_same;
}

bool File::try_sync() const {
  description_->descriptor_for_reading(path_);  // syncing another file would harm only the answer
  const int error = description_->sync(failed_syncs_seen_);
  if (error != 0 && error != EROFS) fail_on_disk("disk.sync", error, "sync");
  return error == 0;
}

bool File::is_on_disk(uint64_t offset, ByteSpan bytes) const {
  return compare_directly(descriptor_, offset, bytes, std::bind_front(&File::read, this));
}

std::vector<ByteRange> File::cached_ranges(ByteRange whole) const {
  constexpr uint64_t step = 4 << 20, page_bytes_min = 4 << 10;
  const uint64_t page_bytes = sysconf(_SC_PAGESIZE);
  const bool may_ask = !has_call_filter();
  std::vector<ByteRange> ranges;
  for (uint64_t offset = whole.offset, end = round_up(whole.end(), page_bytes_min); offset < end;
       offset += step) {
    const uint64_t size = std::min(step, end - offset);
    std::array<unsigned char, step / page_bytes_min> states{};
    bool is_known = false;
    const auto ask = [&] {
      is_known = mincore(map(size, Access::read, offset).data(), size, states.data()) == 0;
    };
    if (may_ask) unrecorded("the range then counts as cached", ask, Errc::io);
    const auto last = std::find_if(states.rbegin(), states.rend(), [](int state) { return state % 2 == 1; });
    const uint64_t cached = is_known ? std::min<uint64_t>((states.rend() - last) * page_bytes, size) : size;
    if (cached == 0) continue;
    // A page that was written only in part shows as absent, so just a hole is left out. A file's room to grow is one.
    const bool ends_in_hole =
        offset + size == end && bytes_before_last_hole(offset + cached, size - cached) == 0;
    if (ranges.empty() || ranges.back().end() != offset) ranges.push_back({offset, 0});
    ranges.back().size += ends_in_hole ? cached : size;
  }
  return ranges;
}

bool File::rewrite_what_the_disk_lacks(ByteRange range) const {
  constexpr uint64_t block_bytes = 4 << 10;
  const uint64_t end = round_up(range.end(), block_bytes);
  std::vector<char> buffer(std::min<uint64_t>(end - range.offset, 1 << 20));
  // Nothing if the bytes cannot be read at all, since then the cache lacks them too.
  const auto cached = [&](uint64_t offset, size_t size) {
    std::optional<ByteSpan> bytes;
    unrecorded(
        "the disk's copy is then the only one",
        [&] {
          bytes.emplace(buffer.data(), read_unchecked(offset, {buffer.data(), size}));
        },
        Errc::io);
    return bytes;
  };
  bool has_written = false;
  for (uint64_t offset = range.offset; offset < end; offset += buffer.size()) {
    const size_t size = std::min<uint64_t>(buffer.size(), end - offset);
    if (const auto all = cached(offset, size); all && reads_directly_as(offset, *all)) continue;
    for (uint64_t at = offset; at < offset + size; at += block_bytes) {
      const std::optional<ByteSpan> block = cached(at, block_bytes);
      if (!block || reads_directly_as(at, *block)) continue;
      write(at, *block);
      has_written = true;
    }
  }
  return has_written;
}

}  // namespace wharf::platform
