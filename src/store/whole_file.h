// Writes all of a main file but its header, from pages alone: for a restore and for an upgrade.
//
// Every group gets a full image, in which the pages that were not given are blank, so the file needs no room
// to grow before it is used. The images lie in the order of their pages, and the maps and the root follow.
#pragma once

#include <functional>

#include "store/root.h"

namespace wharf {

class WholeFile {
 public:
  using Write = std::function<void(uint64_t offset, ByteSpan bytes)>;

  // `write` writes to `file`, which is empty and which nobody else uses.
  WholeFile(const platform::File& file, Write write, const Grid& grid)
      : file_(file), write_(std::move(write)), grid_(grid) {}
  // Goes on where another stopped, whose `images` these were when the file was last synced.
  WholeFile(const platform::File& file, Write write, const Grid& grid, std::span<const Part> images);

  // Takes an intact page. It is quickest in rising order; a later version of a page replaces an earlier one.
  void put(ByteSpan page);
  void blank(PageId id);
  std::vector<Part> images();  // writes all that it holds, and describes each group so far
  // These two are for pages that have been put.
  void get(PageId id, MutableBytes page);
  void prefetch(PageId first, uint32_t count) const {
    file_.start_read(offset_of(first), grid_.offset_of_block(count));
  }

  // Keeps the pages below `page_limit`, which hold every change before `horizon`. It does not sync.
  RootRef finish(PageId page_limit, uint64_t database_id, LogPosition horizon, uint64_t features = 0);

 private:
  PageId first_in(uint32_t group) const { return std::max(grid_.first_page(group), first_user_page); }
  uint64_t offset_of(PageId id) const { return grid_.offset_of_block(id - first_user_page + 1); }
  MutableBytes page_in_image(PageId id);
  void unseal(PageId id, MutableBytes page) const;
  void open_group(uint32_t group);
  void load_image(uint32_t group);
  void store_image();

  const platform::File& file_;
  Write write_;
  Grid grid_;
  std::vector<Line> lines_;  // of the groups that have been stored
  std::optional<uint32_t> open_group_;
  Buffer image_;  // its pages, unsealed
};

}  // namespace wharf
