// The rows or children of a few neighbouring nodes, copied out so that they can be laid out afresh.
//
// Each child of a branch is one entry, under the key that bounds it from below. When entries are written
// as a branch, the first one's key is left out: it is the separator that goes in the parent.
#pragma once

#include <memory_resource>
#include <string>

#include "tree/node.h"

namespace wharf::tree {

struct Entry {
  const char* prefix;  // shared by the entries from one node
  const char* suffix;  // followed by the payload
  uint16_t prefix_bytes;
  uint16_t suffix_bytes;
  uint16_t payload_bytes;
  uint16_t home_offset = 0;  // of its cell in the node that it came from
  PageId home = 0;           // that node

  uint32_t key_bytes() const { return prefix_bytes + suffix_bytes; }
  uint8_t key_byte(uint32_t at) const { return at < prefix_bytes ? prefix[at] : suffix[at - prefix_bytes]; }
  std::string_view payload() const { return {suffix + suffix_bytes, payload_bytes}; }
  // The key from that offset to the end of the prefix or the suffix, whichever the offset is in.
  std::string_view key_piece(uint32_t offset) const {
    if (offset < prefix_bytes) return {prefix + offset, prefix_bytes - offset};
    return {suffix + (offset - prefix_bytes), key_bytes() - offset};
  }
  void copy_key(uint32_t begin, uint32_t end, char* to) const;
};

// The bytes that a growing range of entries would take in one node.
//
// The prefix is the keys' common one, cut short where the heads can hold the rest for nothing. That is the
// smallest layout, so a part of a range that fits also fits.
class Measure {
 public:
  // Adds entries[index], which is next to those added before, on either side.
  void include(std::span<const Entry> entries, uint32_t index);

  uint32_t bytes() const { return prefix_bytes_ + entry_bytes_; }
  uint32_t prefix_bytes() const { return prefix_bytes_; }
  uint32_t common_prefix_bytes() const { return common_bytes_; }

 private:
  uint32_t begin_ = 0;
  uint32_t end_ = 0;
  uint32_t common_bytes_ = 0;
  uint32_t longest_key_bytes_ = 0;
  uint32_t prefix_bytes_ = 0;
  uint32_t entry_bytes_ = 0;
};

class Entries {
 public:
  Entries(uint32_t body_bytes, uint32_t level, Scratch& scratch);  // no other Entries may share that
  void reset(uint32_t level);

  // `lower_bound` is the key for a branch's first child.
  void add_node(const Node& node, std::string_view lower_bound = {});
  void insert(uint32_t index, std::string_view key, const Payload& payload);

  uint32_t level() const { return level_; }
  uint32_t size() const { return entries_.size(); }
  std::span<const Entry> all() const { return entries_; }
  // How many entries at the start of a node have no pointer: one in a branch.
  uint32_t unkeyed() const { return level_ == 0 ? 0 : 1; }

  // The end of the longest range from `begin` that fits in a node, and the start of the longest to `end`.
  uint32_t reach_forward(uint32_t begin) const;
  uint32_t reach_backward(uint32_t end) const;
  // The end of the first of `parts` ranges of about equal size that make up all from `begin` on.
  uint32_t share(uint32_t begin, uint32_t parts) const;

  // A short key that is above the entry before `index`, and not above the one at it.
  std::string separator(uint32_t index) const;
  // Lays out a range that fits. Free bytes and root flags stay as they are. If `body` is that of the node
  // `home`, unchanged since add_node, so do as many of its cells as can.
  void write(uint32_t begin, uint32_t end, char* body, PageId home = 0) const;

 private:
  char* allocate(size_t bytes) { return static_cast<char*>(arena_.allocate(std::max<size_t>(bytes, 1), 1)); }

  uint32_t body_bytes_;
  uint32_t level_;
  Scratch& scratch_;
  std::pmr::monotonic_buffer_resource arena_;
  std::pmr::vector<Entry> entries_;
};

}  // namespace wharf::tree
