// What the blocks of a main file say about themselves, for when the header, the root or a map is lost.
//
// Free blocks keep what they last held. So a page that is found here may be out of date, and a root may be one
// that was never ordered.
#pragma once

#include <map>
#include <optional>
#include <unordered_map>

#include "store/root.h"
#include "wharf/operations.h"

namespace wharf::ops {

class LooseBlocks {
 public:
  // Reads the whole file, around any bad sectors.
  LooseBlocks(const platform::File& file, uint32_t page_bytes, std::optional<uint64_t> database_id);

  const std::vector<RootRef>& roots() const { return roots_; }  // newest first
  std::optional<uint64_t> database_id() const;                  // that most of the roots have
  PageId page_limit() const { return page_limit_; }
  LogPosition newest_stamp() const { return newest_stamp_; }  // of any page
  // The copy of the page with the highest stamp, unsealed. False if there is none.
  bool read_page(PageId id, MutableBytes page) const;

 private:
  struct Copy {
    LogPosition stamp;
    uint32_t block;
  };

  void note(uint32_t block, ByteSpan bytes, std::optional<uint64_t> database_id);

  const platform::File& file_;
  std::vector<RootRef> roots_;
  std::map<uint64_t, uint32_t> roots_of_;  // how many have each database id
  std::unordered_map<PageId, Copy> pages_;
  PageId page_limit_ = 0;
  LogPosition newest_stamp_{};
};

// Nullopt if the file holds no page of any size. It may read all of it.
std::optional<uint32_t> find_page_bytes(const platform::File& file, const OnProgress& on_progress = {});
std::optional<uint32_t> find_page_bytes(ByteSpan part_of_file);

}  // namespace wharf::ops
