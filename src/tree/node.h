// One page of a B+tree.
//
//   | header | prefix | cell pointers ->        free        <- cells |
//
// The prefix is common to all the node's keys; what follows it in a key is the suffix. Pointers are in key
// order, and each holds the first four bytes of its suffix (the head), so a search seldom leaves the
// pointers. A cell holds the rest of the suffix and then the payload: in a branch a child's number, in a leaf
// a tag and the value. Cells stay where they are put, so an edit changes few words.
//
// A branch with n keys has n + 1 children. Child i holds the keys from key i - 1 up to, but not
// including, key i. Nodes name neither their siblings nor their parent.
//
// Nothing in a page is trusted: the header is checked when a Node is made and each cell when it is used.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "base/page.h"
#include "tree/damage.h"
#include "tree/keys.h"
#include "tree/value.h"
#include "wharf/limits.h"

namespace wharf::tree {

enum class PageKind : uint8_t { retired = 0, node = 'N', runs = 'R' };

// Every branch has two children or more, so limits::pages_max pages cannot make a deeper tree.
inline constexpr uint32_t depth_max = 32;

struct NodeHeader {
  static constexpr uint8_t has_large_values = 1;  // clear only if the tree never held one
  static constexpr uint8_t being_destroyed = 2;   // branches may have a single child

  PageKind kind;
  uint8_t level;       // 0 for a leaf
  uint8_t root_flags;  // the two above; 0 except in a root
  uint8_t unused;
  // A leaf has no child, and counts here the changes that might otherwise leave its bytes the same.
  PageId first_child;

  uint16_t count;
  uint16_t cells_start;
  uint16_t last_insert;  // the index that it took
  int16_t streak;        // inserts in a row that each landed just after (+) or before (-) the last

  uint16_t prefix_bytes;
  uint16_t dead_bytes;   // among the cells
  uint16_t hole_offset;  // one stretch of dead bytes that the next cell may take
  uint16_t hole_bytes;
};
static_assert(sizeof(NodeHeader) == 24);

struct CellPointer {
  uint16_t offset;  // of the cell
  uint16_t suffix_bytes;
  uint32_t head;  // padded with zeros, first byte highest, so that numeric order is key order
};
static_assert(sizeof(CellPointer) == 8);
inline constexpr uint32_t head_bytes = sizeof(CellPointer::head);

// A leaf's payload is a tag, a PagedPart if the value is large, and the value's local bytes.
using Tag = uint16_t;
inline constexpr Tag tag_flag = 0x8000;
inline constexpr Tag tag_large = 0x4000;
inline constexpr Tag tag_length = 0x3FFF;  // of what follows the tag

struct PagedPart {
  static constexpr uint32_t indexed = 1U << 31;
  uint32_t bytes;  // with `indexed` on top
  PageId page;
};

constexpr uint32_t node_capacity(uint32_t body_bytes) {
  return body_bytes - sizeof(NodeHeader);
}

// The most that a key and what follows its tag may take together. Any two rows fit in a node.
constexpr uint32_t row_bytes_max(uint32_t body_bytes) {
  return node_capacity(body_bytes) / 2 - sizeof(CellPointer) - sizeof(Tag);
}

constexpr uint32_t key_bytes_max(uint32_t body_bytes) {
  return std::min<uint32_t>(limits::key_bytes_max, row_bytes_max(body_bytes) - sizeof(PagedPart));
}
static_assert(key_bytes_max(4096 - sizeof(PageHeader)) == limits::key_bytes_max);

// The bytes of a suffix that its head does not hold.
constexpr uint32_t rest_bytes(size_t suffix_bytes) {
  return suffix_bytes > head_bytes ? suffix_bytes - head_bytes : 0;
}

inline uint32_t head_of(std::string_view suffix) {
  if (suffix.size() >= head_bytes) return __builtin_bswap32(load<uint32_t>(suffix.data()));
  uint32_t head = 0;
  for (size_t i = 0; i < suffix.size(); ++i)
    head |= uint32_t{static_cast<uint8_t>(suffix[i])} << (24 - 8 * i);
  return head;
}

// What goes in a cell after its key, in two pieces so that a value need not be copied to build it.
class Payload {
 public:
  explicit Payload(const Value& value) : front_bytes_(sizeof(Tag)), back_(value.local) {
    Tag tag = value.flag ? tag_flag : 0;
    if (value.is_large()) {
      tag |= tag_large;
      store(front_ + sizeof tag,
            PagedPart{value.paged_bytes | (value.indexed ? PagedPart::indexed : 0), value.page});
      front_bytes_ += sizeof(PagedPart);
    }
    store(front_, static_cast<Tag>(tag | (size() - sizeof tag)));
  }
  explicit Payload(PageId child);

  uint32_t size() const { return front_bytes_ + back_.size(); }
  void copy_to(char* to) const { copy_bytes(copy_bytes(to, {front_, front_bytes_}), back_); }
  bool equals(std::string_view stored) const;

 private:
  char front_[sizeof(Tag) + sizeof(PagedPart)];
  uint32_t front_bytes_;
  std::string_view back_;
};

struct Place {
  uint32_t index;  // of the first key that is not less than the one sought
  bool exact;
};

// A view of a node. Whoever makes it keeps the page in memory.
class Node {
 public:
  Node() = default;
  Node(const PageReader& pages, PageId id, const char* body) { look_at(pages, id, body); }

  void look_at(const PageReader& pages, PageId id, const char* body, PartialPage* rest = nullptr) {
    rest_ = rest;
    need(0, sizeof(NodeHeader));
    pages_ = &pages;
    body_ = body;
    id_ = id;
    body_bytes_ = pages.body_bytes();
    count_ = load<uint16_t>(body + offsetof(NodeHeader, count));
    prefix_bytes_ = load<uint16_t>(body + offsetof(NodeHeader, prefix_bytes));
    level_ = load<uint8_t>(body + offsetof(NodeHeader, level));
    if (load<PageKind>(body + offsetof(NodeHeader, kind)) != PageKind::node || level_ >= depth_max)
      damaged("it is not part of a tree");
    const uint32_t cells_start = load<uint16_t>(body + offsetof(NodeHeader, cells_start));
    if (pointer_offset(count_) > cells_start ||
        cells_start + load<uint16_t>(body + offsetof(NodeHeader, dead_bytes)) > body_bytes_) {
      damaged("its pointers and cells do not fit in it");
    }
    need(0, pointer_offset(count_));
  }

  // Takes up another view of the same page. Unlike a whole copy, it does not stall if that has just been changed.
  void follow(const Node& edited) {
    body_ = edited.body_;
    rest_ = nullptr;
    count_ = edited.count_;
    prefix_bytes_ = edited.prefix_bytes_;
  }

  PageId id() const { return id_; }
  const char* body() const { return body_; }
  NodeHeader header() const { return load<NodeHeader>(body_); }
  uint32_t level() const { return level_; }
  bool is_leaf() const { return level_ == 0; }
  uint32_t count() const { return count_; }
  std::string_view prefix() const { return {body_ + sizeof(NodeHeader), prefix_bytes_}; }
  uint32_t capacity() const { return node_capacity(body_bytes_); }
  uint32_t free_bytes() const { return header().cells_start - pointer_offset(count_) + header().dead_bytes; }
  uint32_t used_bytes() const { return capacity() - free_bytes(); }

  Place search(std::string_view key, SearchGuide* guide = nullptr) const;
  // Moves `place` to the key's, unless that is before its row or after the next.
  bool try_step_to(std::string_view key, Place& place) const;
  // Negative, zero or positive as the key at `index` is less than, equal to or greater than `key`.
  int compare(uint32_t index, std::string_view key) const;

  bool has_key_from(std::string_view key) const { return count_ != 0 && compare(count_ - 1, key) >= 0; }

  CellPointer pointer(uint32_t index) const { return load<CellPointer>(body_ + pointer_offset(index)); }
  std::string key(uint32_t index) const;
  // Writes the suffix and returns its size. It may write head_bytes even if the suffix is shorter.
  uint32_t copy_suffix(uint32_t index, char* to) const {
    const CellPointer found = pointer(index);
    if (prefix_bytes_ + found.suffix_bytes > limits::key_bytes_max) damaged("a key is too long");
    store(to, __builtin_bswap32(found.head));
    if (found.suffix_bytes > head_bytes) copy_bytes(to + head_bytes, rest(found));
    return found.suffix_bytes;
  }

  [[gnu::always_inline]] std::string_view payload(uint32_t index) const {
    const CellPointer found = pointer(index);
    const uint32_t start = found.offset + rest_bytes(found.suffix_bytes);
    if (!is_leaf()) return bytes_at(start, sizeof(PageId));
    return bytes_at(start, sizeof(Tag) + (load<Tag>(bytes_at(start, sizeof(Tag)).data()) & tag_length));
  }

  [[gnu::always_inline]] Value value(uint32_t index) const {
    const std::string_view stored = payload(index);
    const Tag tag = load<Tag>(stored.data());
    Value result{.local = {stored.data() + sizeof tag, stored.size() - sizeof tag},
                 .flag = (tag & tag_flag) != 0};
    if ((tag & tag_large) != 0) take_paged_part(result);
    return result;
  }

  // `index` is at most count().
  PageId child(uint32_t index) const {
    const PageId id = index == 0 ? header().first_child : load<PageId>(payload(index - 1).data());
    if (id <= first_user_page || id >= limits::pages_max) damaged("a child's number is out of range");
    return id;
  }

  uint32_t child_index(std::string_view key, SearchGuide* guide = nullptr) const {
    const Place place = search(key, guide);
    return place.index + (place.exact ? 1 : 0);
  }

  [[noreturn]] void damaged(const char* cause) const { fail_damaged(*pages_, id_, cause); }

 protected:
  uint32_t pointer_offset(uint32_t index) const {
    return sizeof(NodeHeader) + prefix_bytes_ + index * sizeof(CellPointer);
  }
  void need(uint32_t offset, uint32_t size) const {
    if (rest_ != nullptr) [[unlikely]]
      rest_->need(offset, size);
  }
  std::string_view bytes_at(uint32_t offset, uint32_t size) const {
    if (offset + size > body_bytes_) damaged("a cell runs past its end");
    need(offset, size);
    return {body_ + offset, size};
  }
  std::string_view rest(CellPointer of) const { return bytes_at(of.offset, rest_bytes(of.suffix_bytes)); }
  std::pair<size_t, size_t> narrow_by_guide(uint32_t head, SearchGuide& guide) const;
  uint32_t count_heads_below(uint32_t head, SearchGuide* guide) const;
  int compare_suffix(CellPointer stored, uint32_t head, std::string_view suffix) const;
  void take_paged_part(Value& value) const;

  const PageReader* pages_;
  const char* body_;
  PartialPage* rest_;
  PageId id_;
  uint16_t body_bytes_;
  uint16_t count_;
  uint16_t prefix_bytes_;
  uint16_t level_;
};

// A node with the reference that keeps it in memory. A descent moves one from page to page in place, since
// copying a Node that was only just written stalls the processor.
struct HeldNode {
  void read(PageReader& pages, PageId id) {
    page = pages.read(id);
    node.look_at(pages, id, page.body());
  }

  // Levels fall by one at each step, so no descent can loop. `parent` may be this node.
  void read_child(PageReader& pages, const Node& parent, uint32_t index) {
    const uint32_t parent_level = parent.level();
    read(pages, parent.child(index));
    check_level(parent_level);
  }

  // Moves to a child of its own, which is then of no use after another page has been read. Bytes that it gave are.
  // Returns its guide, if it has one.
  SearchGuide* skim_child(PageReader& pages, uint32_t index) {
    const uint32_t parent_level = node.level();
    const PageId id = node.child(index);
    SkimmedPage child = pages.skim(id, parent_level == 1);
    page = std::move(child.page);
    node.look_at(pages, id, page.body(), child.rest);
    check_level(parent_level);
    return child.guide;
  }

  void check_level(uint32_t parent_level) const {
    if (node.level() + 1 != parent_level) node.damaged("its level does not follow its parent's");
  }

  PageRef page;
  Node node;
};

inline HeldNode read_node(PageReader& pages, PageId id) {
  HeldNode held;
  held.read(pages, id);
  return held;
}

inline HeldNode read_child(PageReader& pages, const Node& parent, uint32_t index) {
  HeldNode held;
  held.read_child(pages, parent, index);
  return held;
}

}  // namespace wharf::tree
