// Writing a small transaction straight into its tables, within one commit.
//
// Where a table has layers, a put goes into the topmost one that hides the key, and otherwise into the
// base. An erase takes the key out of them all. So a layer never hides a write that is newer than itself.
#pragma once

#include "tree/value.h"
#include "txn/catalog.h"
#include "txn/write_set.h"

namespace wharf::txn {

// The bytes of a counter after an add.
class Sum {
 public:
  // Errc::invalid_argument unless `value` is absent or a counter.
  Sum(PageReader& pages, const std::optional<tree::Value>& value, uint64_t amount);
  Bytes bytes() const { return {bytes_of(sum_).data(), counter_bytes}; }

 private:
  uint64_t sum_;
};

[[noreturn]] void fail_not_a_counter(const PageReader& pages);

// Brings the pages that `apply` will need into the cache. Returns false, perhaps early, if the writes look
// like too many for one short commit.
bool warm_small(const View& view, const WriteSet& writes, uint32_t commit_pages_max);

// Throws EditorFull if the writes do not fit. They may create or drop tables only if no batch is
// published. Returns whether it left hidden trees to be freed.
bool apply(PageEditor& pages, Catalog& catalog, const WriteSet& writes);

}  // namespace wharf::txn
