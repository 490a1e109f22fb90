// The trees that are not hidden, named so that they can be found again after their roots have moved.
#pragma once

#include <array>
#include <vector>

#include "tree/volumes.h"

namespace wharf::tree {

// A table, one of the catalogue's trees, or one of a volume's.
struct ListedTree {
  uint64_t table_id = 0;
  PageId RootRecord::*field = nullptr;
  PageId Volume::*volume_field = nullptr;
  CommitNumber volume_after = 0;

  PageId root(PageReader& pages) const;  // 0 if it is gone
  void set_root(PageEditor& pages, PageId root) const;
};

inline constexpr std::array catalogue_roots{&RootRecord::names_root,   &RootRecord::tables_root,
                                            &RootRecord::hidden_root,  &RootRecord::epochs_root,
                                            &RootRecord::volumes_root, &RootRecord::fed_tables_root,
                                            &RootRecord::nonces_root};

std::vector<ListedTree> list_trees(PageReader& pages);  // the catalogue's first

// The root page, the space page and the nodes of the catalogue's trees, in rising order, but for those that damage hides.
// The epochs and nonces are left out, since no table needs them. It reads no leaf that has a parent.
std::vector<PageId> catalogue_pages(PageReader& pages);

}  // namespace wharf::tree
