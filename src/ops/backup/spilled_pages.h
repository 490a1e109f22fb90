// Pages that do not fit in memory, in a private file with no name.
#pragma once

#include <optional>
#include <vector>

#include "base/page.h"
#include "platform/file.h"

namespace wharf::ops {

class SpilledPages {
 public:
  // The file is made when it is first needed: beside `neighbour`, or with none in the folder for temporary files.
  explicit SpilledPages(std::optional<platform::Path> neighbour) : neighbour_(std::move(neighbour)) {}

  // If this throws, an earlier version of that page may be lost.
  void put(ByteSpan page);
  bool has(PageId id) const { return id < held_.size() && held_[id]; }
  bool empty() const { return held_.empty(); }
  void for_each(const auto& visit) const {
    for (PageId id = 0; id < held_.size(); ++id) {
      if (held_[id]) visit(id);
    }
  }
  void get(PageId id, MutableBytes page) const;

 private:
  const platform::File& file();

  std::optional<platform::Path> neighbour_;
  std::optional<platform::File> file_;
  std::vector<bool> held_;
};

}  // namespace wharf::ops
