// The log's changes, gathered by the part of a base that they fall in. So a restore builds each page once, in memory, and
// writes the new file from front to back. What does not fit in memory goes to a file with no name.
#pragma once

#include <unordered_map>

#include "archive/objects.h"

namespace wharf::archive {

class SortedChanges {
 public:
  SortedChanges(platform::Path beside, uint32_t part_pages, size_t memory_bytes)
      : beside_(std::move(beside)), part_pages_(part_pages), memory_bytes_(memory_bytes) {}

  void add(ByteSpan changes);
  // Gives a part's changes as lists for for_each_change, in their order. Any thread may call it, once all are added.
  void read(uint64_t part, const std::function<void(ByteSpan changes)>& visit) const;

 private:
  struct Part {
    std::vector<platform::ByteRange> spilled;
    std::string latest;
  };

  void spill();

  platform::Path beside_;
  uint32_t part_pages_;
  size_t memory_bytes_;
  std::unordered_map<uint64_t, Part> parts_;
  size_t bytes_in_memory_ = 0;
  std::optional<platform::File> file_;
  uint64_t file_bytes_ = 0;
};

}  // namespace wharf::archive
