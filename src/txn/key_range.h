// Ranges of keys whose bytes are held elsewhere.
#pragma once

#include <optional>
#include <string>

#include "wharf/wharf.h"

namespace wharf::txn {

// The keys from `begin` up to, but not including, `end`. No end means no limit.
struct KeyRange {
  Bytes begin;
  std::optional<Bytes> end;

  bool ends_after(Bytes key) const { return !end || key < *end; }
  bool contains(Bytes key) const { return key >= begin && ends_after(key); }
  bool covers(KeyRange other) const {
    return other.begin >= begin && (!end || (other.end && *other.end <= *end));
  }
  bool empty() const { return !ends_after(begin); }
};

inline KeyRange view_of(const Range& range) {
  return {range.begin, range.end ? std::optional<Bytes>(*range.end) : std::nullopt};
}

// The first key after all those that start with `prefix`, if there is one.
inline std::optional<std::string> prefix_end(Bytes prefix) {
  const size_t last = prefix.find_last_not_of('\xff');
  if (last == Bytes::npos) return std::nullopt;
  std::string end(prefix.substr(0, last + 1));
  end.back() = static_cast<char>(static_cast<unsigned char>(end.back()) + 1);
  return end;
}

}  // namespace wharf::txn
