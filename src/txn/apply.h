// Writing a small transaction straight into its tables, within one commit.
//
// Where a table has layers, a put goes into the topmost one that hides the key, and otherwise into the
// base, unless that is empty. An erase takes the key out of them all. So a layer never hides a write that is
// newer than itself.
#pragma once

#include "txn/catalog.h"
#include "txn/read_set.h"
#include "txn/write_set.h"

namespace wharf::txn {

// Whether the writes look few enough for one short commit.
bool looks_small(const View& view, const WriteSet& writes, uint32_t commit_pages_max);

// Whether they can be validated and applied in microseconds.
bool is_quick(const WriteSet& writes, const ReadSet& reads);

class Bookmarks;

// How the writes are cut into the draft's parts, and which names those may have.
struct Parts {
  uint64_t rows = 8;
  uint64_t first = 0;
  uint64_t end = UINT64_MAX;
  Bookmarks* bookmarks = nullptr;  // only for writes that erase no range, and create or drop no table

  uint64_t next_name() { return first < end ? first++ : UINT64_MAX; }
};

// Throws EditorFull if the writes do not fit. They may create or drop tables only if no layer set is
// published. Returns the id of the first hidden tree that it left to be freed, or 0.
uint64_t apply(PageEditor& pages, Catalog& catalog, const WriteSet& writes, Parts parts);

void put_row(PageEditor& pages, const Shape& shape, Bytes key, Bytes value);

// Adds one to the count of commits, if there is one and the writes leave it alone. `apply` does so itself. It must come
// before other edits. Returns the table that it changed, or 0.
uint64_t count_commit(PageEditor& pages, Catalog& catalog, const WriteSet& writes);
uint64_t counted_table(PageReader& pages, Catalog& catalog, const WriteSet& writes);  // where it would, or 0

// A commit that is built again keeps the parts that nobody has disturbed, so a table with many rows makes several.
// Ask once, since every build must cut them alike.
uint64_t rows_per_part(const WriteSet& writes);

}  // namespace wharf::txn
