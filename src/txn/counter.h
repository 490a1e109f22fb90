// The values that Transaction::add works on.
#pragma once

#include <optional>

#include "base/fail.h"
#include "tree/value.h"
#include "wharf/wharf.h"

namespace wharf::txn {

inline constexpr size_t counter_bytes = sizeof(uint64_t);

[[noreturn]] inline void fail_not_a_counter(const PageReader& pages) {
  fail(Errc::invalid_argument, pages.path(), "add found a value that is not a counter of ", counter_bytes,
       " bytes; put a counter under that key first, or erase it");
}

// The bytes of a counter after an add.
class Sum {
 public:
  // Errc::invalid_argument unless `value` is absent or a counter.
  Sum(PageReader& pages, const std::optional<tree::Value>& value, uint64_t amount) : sum_(amount) {
    if (!value) return;
    if (value->size() != counter_bytes) fail_not_a_counter(pages);
    uint64_t old = 0;
    tree::copy_value(pages, *value, mutable_bytes_of(old));
    sum_ += old;
  }

  Bytes bytes() const { return {bytes_of(sum_).data(), counter_bytes}; }

 private:
  uint64_t sum_;
};

}  // namespace wharf::txn
