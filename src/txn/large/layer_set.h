// A layer set: how a large transaction lies in the file between being published and being drained.
//
//   root page: PublishedSets -> LayerSet -> directory tree: table -> dropped, or LayerEntry -> rows tree
//                                        -> names tree: name -> table, or 0                 -> erased tree
//
// A rows tree holds keys and values as a table does; a flagged row is a tombstone. An erased tree maps
// the beginning of each erased range to its end; a flagged row has no end. The pair is one layer. A layer
// hides what is under it, first by its ranges and then by its rows, and later layer sets lie over earlier
// ones. All these are hidden trees owned by the layer set's owner, so they count in the check of pages.
//
// Whatever changes a table's shape (catalog.h) also changes the root page.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "handle/handle.h"
#include "tree/cursor.h"
#include "tree/published_sets.h"
#include "txn/key_range.h"

namespace wharf::txn {

using tree::Hidden;
using tree::layer_sets_max;
using tree::LayerSet;
using tree::PublishedSets;

// Drops sort first, so a drain frees a name before it gives it out again.
class DirectoryKey {
 public:
  enum class Kind : char { dropped = 'd', layer = 'l' };

  DirectoryKey(Kind kind, uint64_t table) : bytes_{static_cast<char>(kind)} {
    store(&bytes_[1], __builtin_bswap64(table));
  }
  static DirectoryKey parse(const PageReader& pages, Bytes stored);

  Kind kind() const { return static_cast<Kind>(bytes_[0]); }
  uint64_t table() const { return __builtin_bswap64(load<uint64_t>(&bytes_[1])); }
  Bytes bytes() const { return {bytes_.data(), bytes_.size()}; }

 private:
  std::array<char, 1 + sizeof(uint64_t)> bytes_;
};

// The value under a layer's DirectoryKey. The name of a created table follows it.
struct LayerEntry {
  static LayerEntry parse(const PageReader& pages, Bytes stored);

  Hidden rows;
  Hidden erased;
  uint32_t created = 0;  // the table is new, and `rows` is its whole tree
  uint32_t has_tombstones = 0;
};
static_assert(sizeof(LayerEntry) == 40);

// The range that a cursor in an erased tree is on. Good until the cursor moves or `buffer` changes.
KeyRange erased_range_at(PageReader& pages, const tree::Cursor& ranges, std::string& buffer);

// Whether an erased tree, which may be 0, has the range of all keys.
bool erases_everything(PageReader& pages, PageId erased_root);

[[noreturn]] void fail_layer_set_damaged(const PageReader& pages);

}  // namespace wharf::txn
