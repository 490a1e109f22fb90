// Comparing and copying keys. Most are so short that a call of the C library costs more than the work.
#pragma once

#include <algorithm>
#include <string_view>

#include "base/bytes.h"

namespace wharf::tree {

inline constexpr size_t short_key_bytes = 16;

// As std::string_view::compare.
[[gnu::always_inline]] inline int compare_keys(std::string_view left, std::string_view right) {
  const size_t size = std::min(left.size(), right.size());
  if (size > short_key_bytes) return left.compare(right);
  // Two words that may overlap cover all the bytes.
  uint64_t one = 0, other = 0;
  if (size >= 8) {
    const size_t at = load<uint64_t>(left.data()) != load<uint64_t>(right.data()) ? 0 : size - 8;
    one = __builtin_bswap64(load<uint64_t>(left.data() + at));
    other = __builtin_bswap64(load<uint64_t>(right.data() + at));
  } else if (size >= 4) {
    const size_t at = load<uint32_t>(left.data()) != load<uint32_t>(right.data()) ? 0 : size - 4;
    one = __builtin_bswap32(load<uint32_t>(left.data() + at));
    other = __builtin_bswap32(load<uint32_t>(right.data() + at));
  } else {
    for (size_t at = 0; at < size && one == other; ++at) {
      one = static_cast<uint8_t>(left[at]);
      other = static_cast<uint8_t>(right[at]);
    }
  }
  if (one != other) return one < other ? -1 : 1;
  return static_cast<int>(left.size() > right.size()) - static_cast<int>(left.size() < right.size());
}

[[gnu::always_inline]] inline bool has_prefix(std::string_view key, std::string_view prefix) {
  return key.size() >= prefix.size() && compare_keys({key.data(), prefix.size()}, prefix) == 0;
}

// Unlike memcpy, it takes an empty view with a null pointer. Returns the end of the copy.
[[gnu::always_inline]] inline char* copy_bytes(char* to, std::string_view from) {
  const auto copy_both_ends = [&]<class Word>(Word first) {
    const size_t at = from.size() - sizeof first;
    store(to + at, load<Word>(from.data() + at));
    store(to, first);
  };
  if (from.size() > short_key_bytes) {
    std::memmove(to, from.data(), from.size());
  } else if (from.size() >= 8) {
    copy_both_ends(load<uint64_t>(from.data()));
  } else if (from.size() >= 4) {
    copy_both_ends(load<uint32_t>(from.data()));
  } else if (from.size() >= 2) {
    copy_both_ends(load<uint16_t>(from.data()));
  } else if (!from.empty()) {
    *to = from[0];
  }
  return to + from.size();
}

// The shortest start of `after` that is above `before`.
inline std::string_view separator_between(std::string_view before, std::string_view after) {
  return after.substr(0, std::ranges::mismatch(after, before).in1 - after.begin() + 1);
}

}  // namespace wharf::tree
