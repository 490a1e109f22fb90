// Adding a row to a tree whose keys only ever rise. It compares no keys, and a full leaf is left as it is: a split
// would log the rows that it moves once more.
//
// The leaf that is left behind covers fewer keys without changing, so no transaction may read such a tree (cursor.h).
#pragma once

#include "tree/path.h"
#include "tree/value.h"

namespace wharf::tree {

class RightEdge {
 public:
  RightEdge(PageEditor& pages, PageId root);

  bool empty() const { return path_.leaf().node.count() == 0; }
  std::string last_key() const { return path_.leaf().node.key(path_.leaf().node.count() - 1); }
  Value last_value() const { return path_.leaf().node.value(path_.leaf().node.count() - 1); }

  // Call it once. The key is greater than the last, and the row fits in a leaf.
  void append(std::string_view key, std::string_view value);

 private:
  bool try_new_leaf(std::string_view key, const Payload& payload);

  PageEditor& pages_;
  Path path_;
};

}  // namespace wharf::tree
