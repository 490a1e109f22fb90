// A row's value, and the pages that hold a large one.
//
// A value is some bytes in pages of its own, which have no header, followed by some bytes in its leaf.
// Either part may be empty. If the pages are consecutive the row names the first. Otherwise it names a
// chain of run pages (run_page.h) that lists them.
#pragma once

#include <string>
#include <string_view>

#include "base/page.h"

namespace wharf::tree {

// Good for as long as the leaf that it came from is held and unchanged.
struct Value {
  std::string_view local;  // the bytes in the leaf: all of them, unless is_large()
  uint32_t paged_bytes = 0;
  PageId page = 0;
  bool indexed = false;  // `page` is a run page
  bool flag = false;     // the caller's own

  bool is_large() const { return paged_bytes != 0; }
  uint64_t size() const { return paged_bytes + local.size(); }
};

// Copies the whole value. `out` has value.size() bytes.
void copy_value(PageReader& pages, const Value& value, MutableBytes out);

// The whole value: in its leaf if it is small, else in `buffer`.
inline std::string_view read_value(PageReader& pages, const Value& value, std::string& buffer) {
  if (!value.is_large()) return value.local;
  buffer.resize(value.size());
  copy_value(pages, value, buffer);
  return buffer;
}

}  // namespace wharf::tree
