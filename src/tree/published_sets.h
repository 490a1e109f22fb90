// The root page's list of layer sets. txn/large/layer_set.h says what those are.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "tree/root_record.h"

namespace wharf::tree {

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
  uint64_t owner = 0;  // an incarnation
};

struct PublishedSets {
  static constexpr size_t offset = root_record_bytes_max;  // in the root page's body

  static PublishedSets read(PageReader& pages) {
    return load<PublishedSets>(pages.read(root_page).body() + offset);
  }
  void write(PageEditor& pages) {
    ++changes;
    store(pages.edit(root_page) + offset, *this);
  }
  std::span<const LayerSet> oldest_first() const { return {sets.data(), std::min(count, layer_sets_max)}; }
  std::vector<LayerSet> newest_first() const { return {oldest_first().rbegin(), oldest_first().rend()}; }

  uint64_t changes = 0;
  uint32_t count = 0;
  uint32_t unused = 0;
  std::array<LayerSet, layer_sets_max> sets;
};
static_assert(sizeof(PublishedSets) == 256);

}  // namespace wharf::tree
