// An ordered map from keys whose bytes are held elsewhere, in memory that is never given back piece by piece.
//
// Entries lie side by side in short arrays, the leaves. So a walk reads memory in order, and a key that is greater than
// all others is added with one comparison.
//
// Each change passes `on_change` the steps that take it back. Run newest first, they need no memory, and leave the map
// with nothing in memory that it took after the change. If `on_change` throws, it must have run its step.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory_resource>
#include <set>
#include <string_view>
#include <utility>

#include "tree/keys.h"

namespace wharf::txn {

template <class Value>
class SortedMap {
 public:
  using Key = std::string_view;
  struct Entry {
    Key first;
    Value second;
  };
  static_assert(std::is_trivially_copyable_v<Entry>);

 private:
  [[gnu::always_inline]] static bool is_less(Key left, Key right) {
    return tree::compare_keys(left, right) < 0;
  }

  struct Leaf {
    Entry* entries;
    uint32_t capacity;
    mutable uint32_t count;  // never 0 while it is in the map

    void insert(uint32_t index, const Entry& entry) const {
      std::copy_backward(entries + index, entries + count, entries + count + 1);
      entries[index] = entry;
      ++count;
    }
    void remove(uint32_t index) const { std::copy(entries + index + 1, entries + count--, entries + index); }
  };
  struct ByFirstKey {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    static Key key(const Leaf& leaf) { return leaf.entries[0].first; }
    static Key key(Key plain) { return plain; }
    bool operator()(const auto& left, const auto& right) const { return is_less(key(left), key(right)); }
  };
  using Leaves = std::pmr::set<Leaf, ByFirstKey>;

 public:
  // Any change to the map makes it invalid.
  class Iterator {
   public:
    Iterator() = default;
    const Entry& operator*() const { return leaf_->entries[index_]; }
    const Entry* operator->() const { return &**this; }
    Iterator& operator++() {
      if (++index_ == leaf_->count) *this = {std::next(leaf_), 0};
      return *this;
    }
    Iterator& operator--() {
      index_ = (index_ == 0 ? (--leaf_)->count : index_) - 1;
      return *this;
    }
    bool operator==(const Iterator&) const = default;

   private:
    friend SortedMap;
    Iterator(typename Leaves::const_iterator leaf, uint32_t index) : leaf_(leaf), index_(index) {}

    typename Leaves::const_iterator leaf_;
    uint32_t index_ = 0;
  };

  explicit SortedMap(std::pmr::memory_resource* memory) : leaves_(memory) {}

  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }
  Iterator begin() const { return {leaves_.begin(), 0}; }
  Iterator end() const { return {leaves_.end(), 0}; }
  const Entry& back() const { return last_->entries[last_->count - 1]; }

  Iterator lower_bound(Key key) const {
    if (empty() || is_less(back().first, key)) return end();
    const Iterator place = place_of(key);
    return place.index_ < place.leaf_->count ? place : Iterator(std::next(place.leaf_), 0);
  }
  Iterator upper_bound(Key key) const {
    if (empty() || !is_less(key, back().first)) return end();
    Iterator place = lower_bound(key);
    return place->first == key ? ++place : place;
  }
  const Value* find(Key key) const {
    const int order = empty() ? -1 : tree::compare_keys(back().first, key);
    if (order <= 0) return order == 0 ? &back().second : nullptr;
    const Iterator place = lower_bound(key);
    return place->first == key ? &place->second : nullptr;
  }

  void clear() {
    leaves_.clear();
    size_ = 0;
  }

  // `keep` makes a lasting copy of a key that is new.
  void assign(Key key, const Value& value, const auto& keep, const auto& on_change) {
    assign(key, value, keep, on_change, [](const Entry& /*old*/) {});
  }
  void assign(Key key, const Value& value, const auto& keep, const auto& on_change,
              const auto& before_overwrite) {
    if (empty()) {
      const Entry entry{keep(key), value};
      add_leaf(leaves_.end(), &entry, 1, leaf_entries_max);
      size_ = 1;
      return on_change([this] { clear(); });
    }
    Iterator place = is_less(back().first, key) ? Iterator(last_, last_->count) : place_of(key);
    if (place.index_ < place.leaf_->count && place->first == key) {
      before_overwrite(*place);
      Value& stored = place.leaf_->entries[place.index_].second;
      return on_change([&stored, old = std::exchange(stored, value)] { stored = old; });
    }
    if (place.leaf_->count == place.leaf_->capacity) place = split(place, on_change);
    place.leaf_->insert(place.index_, {keep(key), value});
    ++size_;
    on_change([this, leaf = &*place.leaf_, index = place.index_] { leaf->remove(index), --size_; });
  }

  // Returns the next entry. It needs no memory, so only `on_change` can fail.
  Iterator erase(Iterator place, const auto& on_change) {
    const Leaf* const leaf = &*place.leaf_;
    const Iterator next = place.index_ + 1 < leaf->count ? place : Iterator(std::next(place.leaf_), 0);
    if (leaf->count == 1) {
      using Node = typename Leaves::node_type;  // it waits in the leaf's unused entries
      static_assert(sizeof(Node) <= sizeof(Entry) * (leaf_entries_min - 1) &&
                    alignof(Node) <= alignof(Entry));
      Node* const node = new (leaf->entries + 1) Node(leaves_.extract(place.leaf_));
      --size_;
      find_last();
      on_change([this, node] { leaves_.insert(std::move(*node)), ++size_, find_last(); });
    } else {
      const Entry entry = *place;
      leaf->remove(place.index_);
      --size_;
      on_change([this, leaf, index = place.index_, entry] { leaf->insert(index, entry), ++size_; });
    }
    return next;
  }

 private:
  // Leaves grow with the map, since most maps have an entry or two.
  static constexpr size_t leaf_entries_min = 4;
  static constexpr size_t leaf_entries_max = 32;
  static constexpr size_t rising_leaf_entries_max =
      128;  // nothing moves in those, and fewer make a walk quicker

  // Where the key is or would go, which may be one past the last entry of a leaf.
  Iterator place_of(Key key) const {
    auto leaf = leaves_.size() == 1 ? last_ : leaves_.upper_bound(key);
    if (leaf != leaves_.begin()) --leaf;
    const Entry* const found = std::ranges::lower_bound(leaf->entries, leaf->entries + leaf->count, key,
                                                        ByFirstKey(), &Entry::first);
    return {leaf, static_cast<uint32_t>(found - leaf->entries)};
  }

  auto add_leaf(typename Leaves::const_iterator before, const Entry* entries, uint32_t count,
                size_t capacity_max) {
    const uint32_t capacity =
        std::max<size_t>(std::clamp(size_, leaf_entries_min, capacity_max), count + count / 2);
    Entry* const memory = leaves_.get_allocator().template allocate_object<Entry>(capacity);
    std::copy_n(entries, count, memory);
    const auto leaf = leaves_.insert(before, {memory, capacity, count});
    if (before == leaves_.end()) last_ = leaf;
    return leaf;
  }

  // Returns where `place` is afterwards. Rising keys leave nearly full leaves behind them.
  Iterator split(Iterator place, const auto& on_change) {
    const Leaf* const left = &*place.leaf_;
    const bool is_at_end = place == Iterator(last_, left->count);
    const uint32_t kept = is_at_end ? left->count - 1 : left->count / 2;
    const auto right = is_at_end ? add_leaf(leaves_.end(), left->entries + kept, 1, rising_leaf_entries_max)
                                 : add_leaf(std::next(place.leaf_), left->entries + kept, left->count - kept,
                                            leaf_entries_max);
    left->count = kept;
    on_change([this, left] {
      const auto added = leaves_.upper_bound(*left);
      std::copy_n(added->entries, added->count, left->entries + left->count);
      left->count += added->count;
      leaves_.erase(added);
      find_last();
    });
    return place.index_ <= kept ? place : Iterator(right, place.index_ - kept);
  }

  void find_last() { last_ = leaves_.empty() ? leaves_.end() : std::prev(leaves_.end()); }

  Leaves leaves_;
  typename Leaves::const_iterator last_;
  size_t size_ = 0;
};

}  // namespace wharf::txn
