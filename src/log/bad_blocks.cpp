#include "log/bad_blocks.h"

#include <algorithm>

#include "base/buffer.h"
#include "base/fail.h"

namespace wharf {

bool try_read(const platform::File& file, uint64_t offset, MutableBytes into) {
  size_t count = 0;
  const bool failed = caught([&] { count = file.read(offset, into); }, Errc::io).has_value();
  std::ranges::fill(into.subspan(count), '\0');
  return !failed;
}

BadBlocks read_by_blocks(const platform::File& file, uint64_t offset, MutableBytes into) {
  BadBlocks bad;
  file.drop_cached(offset, into.size());
  for (uint64_t at = offset, end = offset + into.size(); at < end;) {
    const uint64_t next = std::min(end, round_up(at + 1, cache_page_bytes));
    if (!try_read(file, at, into.subspan(at - offset, next - at))) bad.push_back({at, next - at});
    at = next;
  }
  return bad;
}

BadBlocks read_around_bad_blocks(const platform::File& file, uint64_t offset, MutableBytes into) {
  return try_read(file, offset, into) ? BadBlocks() : read_by_blocks(file, offset, into);
}

void write_over_bad_blocks(const platform::File& file, uint64_t offset, ByteSpan bytes) {
  if (!caught([&] { file.write(offset, bytes); }, Errc::io)) return;
  const uint64_t begin = offset / cache_page_bytes * cache_page_bytes;
  Buffer buffer;
  const MutableBytes blocks = buffer.extend(round_up(offset + bytes.size(), cache_page_bytes) - begin);
  read_around_bad_blocks(file, begin, blocks);
  std::memcpy(&blocks[offset - begin], bytes.data(), bytes.size());
  file.write(begin, blocks);
}

}  // namespace wharf
