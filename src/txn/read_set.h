// What a write transaction has read, and from which leaves.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "base/page.h"
#include "txn/arena.h"
#include "txn/key_range.h"
#include "txn/leaf_index.h"

namespace wharf::txn {

// One key, or a stretch of a few leaves that a cursor covered. While those leaves and the table's shape
// are unchanged, so is what was read.
struct Read {
  enum class Kind : uint8_t {
    point,
    counter,  // a point that a large transaction added to: a change is made up for, not a conflict
    bounded,  // from `begin` up to, but not including, `end`
    unbounded,
  };

  Read(uint64_t of_table, Kind of_kind, Bytes from, std::pmr::memory_resource* memory)
      : table(of_table), kind(of_kind), begin(from, memory), end(memory), leaves(memory) {}

  bool is_point() const { return kind == Kind::point || kind == Kind::counter; }
  KeyRange range() const { return {begin, kind == Kind::bounded ? std::optional<Bytes>(end) : std::nullopt}; }
  void served_by(PageId leaf) {
    // A leaf listed twice is harmless, and repeats are nearly always recent.
    constexpr size_t recent = 16;
    const auto from = leaves.end() - static_cast<ptrdiff_t>(std::min(leaves.size(), recent));
    if (std::find(from, leaves.end(), leaf) == leaves.end()) leaves.push_back(leaf);
  }

  uint64_t table;
  Kind kind;
  std::pmr::string begin;
  std::pmr::string end;
  std::pmr::vector<PageId> leaves;
};

// The keys from where a cursor set out to the edge of its range: what it would have read, had it found no row.
struct Course {
  uint64_t table;
  KeyRange keys;
};

class ReadSet {
  Arena arena_;

 public:
  Read& add(uint64_t table, Read::Kind kind, Bytes begin) {
    by_leaf.reset();
    return keys.emplace_back(table, kind, begin, arena_.memory());
  }
  void add_course(uint64_t table, KeyRange range) {
    if (!courses.empty() && courses.back().table == table && courses.back().keys.covers(range)) return;
    if (range.end) range.end = arena_.copy(*range.end);
    courses.push_back({table, {arena_.copy(range.begin), range.end}});
  }
  void add_name(Bytes name, uint64_t table) {
    if (!names.contains(name)) names.emplace(arena_.copy(name), table);
  }
  // For when the cursors have stopped, since they add leaves to their reads.
  void index_by_leaf() {
    std::vector<std::pair<PageId, uint32_t>> uses;
    for (uint32_t read = 0; read < keys.size(); ++read) {
      if (keys[read].leaves.empty()) uses.emplace_back(first_user_page, read);
      for (const PageId leaf : keys[read].leaves) uses.emplace_back(leaf, read);
    }
    if (!std::ranges::is_sorted(uses)) std::ranges::sort(uses);
    LeafIndex& index = by_leaf.emplace();
    for (const auto& [leaf, read] : uses) index.add(leaf, read);
  }
  void clear() {
    constexpr size_t kept_reads = 256;
    keys.clear();
    if (keys.capacity() > kept_reads) keys.shrink_to_fit();
    by_leaf.reset();
    courses.clear();
    if (courses.capacity() > kept_reads) courses.shrink_to_fit();
    tables.clear();
    names.clear();
    listing.reset();
    arena_.reset();
  }

  std::vector<Read> keys;
  std::vector<Course> courses;                            // only for claims
  std::optional<LeafIndex> by_leaf;                       // of `keys`
  std::pmr::map<uint64_t, bool> tables{arena_.memory()};  // to whether it existed
  std::pmr::map<Bytes, uint64_t> names{arena_.memory()};  // to the table found, or to 0
  std::optional<std::vector<std::string>> listing;        // every table's name, if that was asked for
};

}  // namespace wharf::txn
