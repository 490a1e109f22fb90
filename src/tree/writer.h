// Changing a tree. After any exception, EditorFull included, the editor's changes must be dropped.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "tree/path.h"
#include "tree/value.h"

namespace wharf::tree {

// Makes an empty tree and returns its root.
PageId create_tree(PageEditor& pages);

[[noreturn]] void fail_row_size(const PageReader& pages, uint64_t key_bytes, uint64_t value_bytes);

// Errc::limit_exceeded unless a tree can hold such a row.
inline void check_row_size(const PageReader& pages, uint64_t key_bytes, uint64_t value_bytes) {
  if (key_bytes > key_bytes_max(pages.body_bytes()) || value_bytes > limits::value_bytes_max)
    fail_row_size(pages, key_bytes, value_bytes);
}

// What becomes of the pages of an erased row's value. `keep` is for rows that another tree has adopted.
enum class ValuePages { free, keep };

// Changes one tree within one commit. It remembers its last leaf, so sorted keys seldom cost a descent.
// Nothing else may change the tree while it exists. Arguments must not point into that tree's pages.
class Writer {
 public:
  Writer(PageEditor& pages, PageId root) : pages_(&pages), path_(pages, root) {}

  // Good until the next call. A change to the same key then needs no second descent.
  std::optional<Value> find(std::string_view key);

  // Replacing or erasing a value of any size edits a constant number of pages.
  void put(std::string_view key, std::string_view value, bool flag = false);
  // Puts a value that was written for the same key, flag included, taking over its pages without copying
  // them. If it is another tree's, the same commit must erase it there with ValuePages::keep.
  void adopt(std::string_view key, const Value& value);
  bool erase(std::string_view key, ValuePages value_pages = ValuePages::free);  // whether it was there

  // The same for a caller that erases `next` next. A leaf that has both is rebalanced only after the second.
  void erase_before(std::string_view key, std::string_view next);

  // Erases from `begin` up to, but not including, `end`, as far as pages_left() allows. Returns the key
  // to go on from, or nullopt once the range is empty. It always takes one step, which costs one erase.
  std::optional<std::string> erase_range(std::string_view begin, std::optional<std::string_view> end,
                                         ValuePages value_pages = ValuePages::free);

  // The most pages that the next erase may edit, or a put apart from its value's own. The usual cost is one
  // page, so with a small commit limit and a deep tree, try the first call anyway.
  uint32_t erase_pages_max();

  // Then ranges on either side can be erased as one. It says no at the end of a leaf.
  bool has_no_row_between(std::string_view begin, std::string_view end);

  bool is_at_leaf_of(std::string_view key) const { return path_.is_at_leaf_of(key); }
  uint32_t descents() const { return path_.descents(); }  // about how many leaves it has visited

 private:
  void store_row(std::string_view key, bool exists, const Value& value);
  bool remove_row(std::string_view key, ValuePages value_pages);
  void release_value(uint32_t index);
  bool may_free_values(ValuePages value_pages);
  bool drop_next_leaves(std::optional<std::string_view> end, ValuePages value_pages);
  void erase_in_leaf(std::optional<std::string_view> end, ValuePages value_pages);

  PageEditor* pages_;
  Path path_;
};

}  // namespace wharf::tree
