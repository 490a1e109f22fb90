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

#include "pager/pager.h"
#include "tree/cursor.h"
#include "tree/root_record.h"
#include "txn/key_range.h"

namespace wharf::txn {

inline constexpr uint32_t layer_sets_max = 6;  // a further one waits, and helps, until one is drained

struct Hidden {
  uint64_t id = 0;  // in the catalogue of hidden trees
  PageId root = 0;  // 0 if there is no such tree
  uint32_t unused = 0;
};

struct LayerSet {
  Hidden directory;
  PageId names_root = 0;
  uint32_t table_count = 0;  // of the whole database, with this layer set
  uint64_t names_id = 0;
  Incarnation owner = 0;
};

struct PublishedSets {
  static constexpr size_t offset = tree::root_record_bytes_max;  // in the root page's body

  static PublishedSets read(PageReader& pages) {
    return load<PublishedSets>(pages.read(tree::root_page).body() + offset);
  }
  void write(PageEditor& pages) {
    ++changes;
    store(pages.edit(tree::root_page) + offset, *this);
  }
  std::span<const LayerSet> oldest_first() const { return {sets.data(), std::min(count, layer_sets_max)}; }
  std::vector<LayerSet> newest_first() const { return {oldest_first().rbegin(), oldest_first().rend()}; }

  uint64_t changes = 0;
  uint32_t count = 0;
  uint32_t unused = 0;
  std::array<LayerSet, layer_sets_max> sets;
};
static_assert(sizeof(PublishedSets) == 256);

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
