// What a write transaction has read, and from which leaves.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <unordered_set>
#include <vector>

#include "base/fail.h"
#include "base/hooks.h"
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

  bool operator==(const Read&) const = default;
  bool is_point() const { return kind == Kind::point || kind == Kind::counter; }
  KeyRange range() const { return {begin, kind == Kind::bounded ? std::optional<Bytes>(end) : std::nullopt}; }
  bool is_made_up_for() const { return kind == Kind::counter || for_feed; }
  void served_by(PageId leaf) {
    // A leaf listed twice is harmless, and repeats are nearly always recent.
    constexpr size_t recent = 16;
    const auto from = leaves.end() - static_cast<ptrdiff_t>(std::min(leaves.size(), recent));
    if (std::find(from, leaves.end(), leaf) == leaves.end()) leaves.push_back(leaf);
  }

  uint64_t table;
  Kind kind;
  bool for_feed =
      false;  // old rows of a large transaction's events. A change is made up for, as in a counter
  std::pmr::string begin;
  std::pmr::string end;
  std::pmr::vector<PageId> leaves;
};

// The keys from where a cursor set out to the edge of its range: what it would have read, had it found no row.
struct Course {
  uint64_t table;
  KeyRange keys;

  // Of two that begin together, the longer is first.
  bool operator<(const Course& other) const {
    const auto start = std::tie(table, keys.begin), others_start = std::tie(other.table, other.keys.begin);
    return start != others_start ? start < others_start : !other.keys.covers(keys);
  }
};

class ReadSet {
  Arena arena_;

 public:
  // Hears of each read before it is filled in or grows.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void will_change(size_t read, uint64_t table) = 0;
  };

  Read& edit(size_t index) {
    if (observer != nullptr) observer->will_change(index, keys[index].table);
    return keys[index];
  }
  // For when the cursors have stopped. Those that stay may have been changed.
  void truncate(size_t count) {
    keys.erase(keys.begin() + static_cast<ptrdiff_t>(count), keys.end());
    by_leaf.reset();
    distinct_.reset();
    repeats_.clear();
  }
  Read& add(uint64_t table, Read::Kind kind, Bytes begin) {
    by_leaf.reset();
    if (observer != nullptr && repeats_.empty()) {
      keys.emplace_back(table, kind, begin, arena_.memory());
      return edit(keys.size() - 1);
    }
    if (observer != nullptr) observer->will_change(repeats_.back(), table);
    if (repeats_.empty()) return keys.emplace_back(table, kind, begin, arena_.memory());
    Read& read = keys[repeats_.back()];
    read.begin = begin;  // first, since it may throw
    read.table = table;
    read.kind = kind;
    read.end.clear();
    read.leaves.clear();
    repeats_.pop_back();
    return read;
  }
  Read& add_for_feed(uint64_t table, Read::Kind kind, Bytes begin) {  // always at the end
    by_leaf.reset();
    Read& read = keys.emplace_back(table, kind, begin, arena_.memory());
    read.for_feed = true;
    return read;
  }
  bool has_at_most(size_t leaves_max) const {
    size_t leaves = 0;
    return std::ranges::all_of(keys, [&](const Read& read) {
      return (leaves += std::max<size_t>(read.leaves.size(), 1)) <= leaves_max;
    });
  }
  size_t index_of(const Read& read) const { return &read - keys.data(); }
  // Call it at most once, when the read will not grow. If it repeats an earlier one exactly, the next takes its place.
  // Remembering every read would double its cost. So until repeats are common, only a sample is remembered.
  void finish(const Read& read) noexcept {
    const bool eagerly = sometimes("txn.sifts_reads");
    if (keys.size() <= unsifted_reads_max && !eagerly) return;
    unrecorded("sifting only saves memory", [&] {
      if (!distinct_) distinct_.emplace(0, ByContents{&keys}, ByContents{&keys}, arena_.memory());
      const size_t index = index_of(read);
      if (distinct_->contains(index)) {
        repeats_.push_back(index);
        ++repeats_seen_;
      } else if (eagerly || index % sample_step == 0 || repeats_seen_ * 2 * sample_step > keys.size()) {
        distinct_->insert(index);
      }
    });
  }
  void add_course(uint64_t table, KeyRange range) {
    const auto after = courses.upper_bound({table, range});
    if (after != courses.begin() && std::prev(after)->table == table && std::prev(after)->keys.covers(range))
      return;
    if (range.end) range.end = arena_.copy(*range.end);
    courses.insert(after, {table, {arena_.copy(range.begin), range.end}});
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
    lost_on.reset();
    if (keys.capacity() > kept_reads) keys.shrink_to_fit();
    by_leaf.reset();
    courses.clear();
    distinct_.reset();
    repeats_.clear();
    repeats_seen_ = 0;
    tables.clear();
    names.clear();
    listing.reset();
    arena_.reset();
  }

  Observer* observer = nullptr;
  std::vector<Read> keys;
  std::pmr::set<Course> courses{arena_.memory()};         // only for claims
  std::optional<uint32_t> lost_on;                        // the read that validation found changed
  std::optional<LeafIndex> by_leaf;                       // of `keys`
  std::pmr::map<uint64_t, bool> tables{arena_.memory()};  // to whether it existed
  std::pmr::map<Bytes, uint64_t> names{arena_.memory()};  // to the table found, or to 0
  std::optional<std::vector<std::string>> listing;        // every table's name, if that was asked for

 private:
  static constexpr size_t unsifted_reads_max = 1000;
  static constexpr size_t sample_step = 32;

  // Hashes and compares indexes of `keys`.
  struct ByContents {
    const std::vector<Read>* keys;

    size_t operator()(size_t index) const {
      const Read& read = (*keys)[index];
      const std::hash<Bytes> hash;
      return hash(read.begin) + read.table + (read.is_point() ? 0 : 3 * hash(read.end));
    }
    bool operator()(size_t one, size_t other) const { return (*keys)[one] == (*keys)[other]; }
  };

  std::optional<std::pmr::unordered_set<size_t, ByContents, ByContents>>
      distinct_;                 // these keep their places
  std::vector<size_t> repeats_;  // of those
  size_t repeats_seen_ = 0;
};

}  // namespace wharf::txn
