// Taking fields from bytes that may be anything.
#pragma once

#include <utility>

#include "base/bytes.h"
#include "base/fail.h"
#include "wharf/wharf.h"

namespace wharf::txn::forward {

[[noreturn]] inline void fail_malformed(std::string_view why) {
  fail(Errc::invalid_argument, "wharf", "a message about a forwarded commit is malformed: ", why);
}

inline Bytes take_bytes(Bytes& from, size_t count) {
  if (from.size() < count) fail_malformed("it is cut short");
  return std::exchange(from, from.substr(count)).substr(0, count);
}

template <class Plain>
Plain take(Bytes& from) {
  static_assert(std::has_unique_object_representations_v<Plain>);
  return load<Plain>(take_bytes(from, sizeof(Plain)).data());
}

}  // namespace wharf::txn::forward
