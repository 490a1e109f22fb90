// The trees that are not hidden, named so that they can be found again after their roots have moved.
#pragma once

#include <vector>

#include "tree/root_record.h"

namespace wharf::tree {

// A table, or one of the catalogue's trees.
struct ListedTree {
  uint64_t table_id = 0;
  PageId RootRecord::*field = nullptr;

  PageId root(PageReader& pages) const;  // 0 if it is gone
  void set_root(PageEditor& pages, PageId root) const;
};

std::vector<ListedTree> list_trees(PageReader& pages);  // the catalogue's first

}  // namespace wharf::tree
