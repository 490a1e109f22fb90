// Where the last transaction of a batch left off in each of a few tables. The next one's row often goes in the same leaf, and
// then needs no descent. They hold a draft's pages, so clear them before that begins again or ends.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "tree/writer.h"

namespace wharf::txn {

class Bookmarks {
 public:
  tree::Writer* find(uint64_t table) {
    const auto mark = std::ranges::find(marks_, table, &Mark::table);
    return mark != marks_.end() ? &mark->writer.value() : nullptr;
  }

  tree::Writer& renew(uint64_t table, PageEditor& pages, PageId root) {
    forget(table);
    Mark& mark = *std::ranges::min_element(marks_, {}, &Mark::table);  // a free one, if there is any
    mark.table = table;
    return mark.writer.emplace(pages, root);
  }

  // Call it whenever the table's tree is changed in any other way.
  void forget(uint64_t table) noexcept {
    const auto mark = std::ranges::find(marks_, table, &Mark::table);
    if (mark == marks_.end()) return;
    mark->table = 0;
    mark->writer.reset();
  }

  void clear() noexcept {
    for (const Mark& mark : marks_) forget(mark.table);
  }

 private:
  struct Mark {
    uint64_t table = 0;
    std::optional<tree::Writer> writer;
  };
  std::array<Mark, 4> marks_;
};

}  // namespace wharf::txn
