// The rows that a transaction has written to one table, in order.
//
// As a rule they are one SortedMap. A transaction that outgrows its memory *spills*: each table's map is written to the scratch
// file as a sorted run, and starts again empty. A key may then be in several places, of which the newest counts.
#pragma once

#include <memory>
#include <vector>

#include "txn/arena.h"
#include "txn/key_range.h"
#include "txn/sorted_run.h"

namespace wharf::txn {

// Its calls do what SortedMap's do. Once it has runs, any that looks at a row may throw ScratchFile::Unreadable.
class WrittenRows {
  using Map = SortedMap<Write>;

 public:
  // The bytes of its row last until it moves, or for as long as a copy of `block` does. After a move that throws, it is of no use.
  class Iterator {
   public:
    Iterator() = default;
    Iterator(const Iterator& other) : at_(other.at_), merge_(other.merge_ ? other.copy_merge() : nullptr) {}
    Iterator(Iterator&&) noexcept = default;
    Iterator& operator=(Iterator&&) noexcept = default;
    Iterator& operator=(const Iterator&) = delete;
    ~Iterator() = default;

    const WrittenRow& operator*() const { return merge_ ? *merge_->row : *at_; }
    const WrittenRow* operator->() const { return &**this; }
    Iterator& operator++() {
      merge_ ? step_merged() : void(++at_);
      return *this;
    }
    bool operator==(const Iterator& other) const {
      return at_ == other.at_ && (merge_ == other.merge_ || is_merged_as(other));
    }
    ScratchFile::Block block() const { return merge_ ? merged_block() : nullptr; }

   private:
    friend WrittenRows;
    struct Merge {
      Map::Iterator live_end;
      std::vector<SortedRun::Reader> readers;  // newest first, and none at its end
      const WrittenRow* row = nullptr;
      size_t winner = 0;  // the reader that has it, or past them all for the map
    };
    struct Delete {
      void operator()(Merge* merge) const noexcept;  // out of line, so that a walk through a map stays short
    };
    using MergePtr = std::unique_ptr<Merge, Delete>;

    explicit Iterator(Map::Iterator at) : at_(at) {}
    MergePtr copy_merge() const;
    bool is_merged_as(const Iterator& other) const;
    ScratchFile::Block merged_block() const;
    void step_merged();
    void settle();

    Map::Iterator at_;
    MergePtr merge_;  // while any run has rows to come
  };

  // Holds a write that was found in a run.
  struct Found {
    Write write;
    ScratchFile::Block block;  // of the last put
  };

  // A spill that is written, but not yet in effect.
  struct Spilled {
    SortedRun run;
    size_t merged;  // so many of the newest runs are in it too
    bool extends;   // the newest run
  };

  explicit WrittenRows(Arena& arena) : arena_(arena), live_(arena.memory()) {}
  WrittenRows(const WrittenRows&) = delete;
  WrittenRows& operator=(const WrittenRows&) = delete;

  bool empty() const { return live_.empty() && runs_.empty(); }
  size_t size() const { return live_.size() + spilled_writes_; }  // with runs, a key may count more than once
  Iterator begin() const { return runs_.empty() ? Iterator(live_.begin()) : seek_merged("", true); }
  Iterator end() const { return Iterator(live_.end()); }
  Iterator lower_bound(Bytes key) const {
    return runs_.empty() ? Iterator(live_.lower_bound(key)) : seek_merged(key, true);
  }
  Iterator upper_bound(Bytes key) const {
    return runs_.empty() ? Iterator(live_.upper_bound(key)) : seek_merged(key, false);
  }
  // These return false if there is no such row. With no key, the first goes to the last row.
  bool seek_before(Iterator& row, std::optional<Bytes> key) const {
    if (!runs_.empty()) return seek_merged_before(row, key);
    row = Iterator(key ? live_.lower_bound(*key) : live_.end());
    return step_back(row);
  }
  bool step_back(Iterator& row) const {
    if (!runs_.empty()) return seek_merged_before(row, row->first);
    if (row.at_ == live_.begin()) return false;
    --row.at_;
    return true;
  }
  const Write* find(Bytes key, Found& found) const {
    const Write* const write = live_.find(key);
    return write != nullptr || runs_.empty() ? write : find_in_runs(key, found);
  }
  bool contains(Bytes key) const {
    return live_.find(key) != nullptr || (!runs_.empty() && runs_contain(key));
  }
  bool may_have_spilled(KeyRange range) const;

  void assign(Bytes key, const Write& write, const auto& on_change) {
    const auto before_overwrite = [&](const WrittenRow& old) {
      if (old.second.depth != write.depth) keep_former(old, on_change);
    };
    live_.assign(
        key, write, [this](Bytes bytes) { return arena_.copy(bytes); }, on_change, before_overwrite);
  }

  // Only where nothing may have spilled.
  void erase(KeyRange range, Depth depth, const auto& on_change) {
    for (auto row = live_.lower_bound(range.begin); row != live_.end() && range.ends_after(row->first);) {
      if (row->second.depth != depth) keep_former(*row, on_change);
      if (depth != 0) keep_former({row->first, {.kind = Write::Kind::erase, .depth = depth}}, on_change);
      row = live_.erase(row, on_change);
    }
  }

  // A spill has two steps, with the file's sync between. After the second, nothing of this lies in the arena.
  std::optional<Spilled> write_out(ScratchFile& file);
  void adopt(Spilled spilled) noexcept;
  // For a rollback to a savepoint from before the last spill, in place of the steps that undo each change.
  void hide_from(Depth depth) noexcept;

 private:
  // A write that the map no longer has. A run needs it, to show again after a rollback.
  struct Former {
    const Former* earlier;
    uint64_t number;  // in the order of writing
    WrittenRow row;
  };

  void keep_former(const WrittenRow& row, const auto& on_change) {
    formers_ = arena_.keep(Former{formers_, formers_ != nullptr ? formers_->number + 1 : 0, row});
    on_change([this] { formers_ = formers_->earlier; });
  }
  const Write* find_in_runs(Bytes key, Found& found) const;
  bool runs_contain(Bytes key) const;
  Iterator seek_merged(Bytes key, bool may_equal) const;
  bool seek_merged_before(Iterator& row, std::optional<Bytes> key) const;
  void for_each_in_memory(const std::vector<const Former*>& formers, const auto& visit) const;
  size_t runs_to_merge(uint64_t new_bytes, uint64_t disk_room) const;
  void start_over() noexcept;

  Arena& arena_;
  Map live_;
  const Former* formers_ = nullptr;  // newest first
  std::vector<SortedRun> runs_;      // oldest first, and none empty
  size_t spilled_writes_ = 0;
};

}  // namespace wharf::txn
