#include "store/reread.h"

#include <algorithm>

#include "base/fail.h"
#include "base/hooks.h"

namespace wharf {
namespace {

constexpr uint64_t cache_page_bytes = 4096;  // the least that the system reads, and so can fail to

bool try_read(const platform::File& file, uint64_t offset, MutableBytes into) {
  try {
    std::ranges::fill(into.subspan(file.read(offset, into)), '\0');
    return true;
  } catch (const Error& error) {
    if (error.code() != Errc::io) throw;
    std::ranges::fill(into, '\0');
    return false;
  }
}

}  // namespace

Reading read_or_reread(const platform::File& file, uint64_t offset, MutableBytes into,
                       const std::function<bool()>& is_sound) {
  if (try_read(file, offset, into) && is_sound()) return Reading::sound;
  reached("store.reads_again");
  const uint64_t end = offset + into.size();
  const uint64_t first = offset - offset % cache_page_bytes;
  file.drop_cached(first, round_up(end, cache_page_bytes) - first);
  for (uint64_t at = offset; at < end;) {
    const uint64_t next = std::min(end, round_up(at + 1, cache_page_bytes));
    try_read(file, at, into.subspan(at - offset, next - at));
    at = next;
  }
  return is_sound() ? Reading::sound_at_second_try : Reading::damaged;
}

}  // namespace wharf
