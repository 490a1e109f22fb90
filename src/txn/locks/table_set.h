// Sets of tables, by the small numbers that a session gives to those that are locked.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "platform/atomic.h"

namespace wharf::txn {

class TableSet {
 public:
  static constexpr uint32_t numbers = 256;
  using Words = std::array<uint64_t, numbers / 64>;

  static TableSet of(uint32_t number) {
    TableSet set;
    set.words[number % numbers / 64] = uint64_t{1} << number % 64;
    return set;
  }

  bool has(uint32_t number) const { return (words[number % numbers / 64] >> number % 64 & 1) != 0; }
  bool empty() const { return words == Words{}; }
  bool operator==(const TableSet&) const = default;
  TableSet& operator|=(const TableSet& other) {
    for (size_t at = 0; at < words.size(); ++at) words[at] |= other.words[at];
    return *this;
  }
  TableSet operator|(TableSet other) const { return other |= *this; }
  TableSet operator&(TableSet other) const {
    for (size_t at = 0; at < words.size(); ++at) other.words[at] &= words[at];
    return other;
  }
  TableSet without(TableSet other) const {
    for (size_t at = 0; at < words.size(); ++at) other.words[at] = words[at] & ~other.words[at];
    return other;
  }
  void for_each(const auto& visit) const {
    for (uint32_t at = 0; at < words.size(); ++at) {
      for (uint64_t bits = words[at]; bits != 0; bits &= bits - 1)
        visit(64 * at + static_cast<uint32_t>(std::countr_zero(bits)));
    }
  }
  bool has_several() const {
    int count = 0;
    for (const uint64_t word : words) count += std::popcount(word);
    return count > 1;
  }

  Words words{};
};

// A hint in shared memory. An addition that changes nothing leaves its cache line shared.
class SharedTableSet {
 public:
  TableSet get() const {
    TableSet set;
    for (size_t at = 0; at < words_.size(); ++at) set.words[at] = words_[at].get();
    return set;
  }
  void set(const TableSet& set) {
    for (size_t at = 0; at < words_.size(); ++at) words_[at].set(set.words[at]);
  }
  void add(const TableSet& more) {
    for (size_t at = 0; at < words_.size(); ++at) {
      for (uint64_t seen = 0; (more.words[at] & ~(seen = words_[at].get())) != 0;)
        words_[at].compare_exchange(seen, seen | more.words[at]);
    }
  }

 private:
  std::array<platform::Counter, TableSet::numbers / 64> words_;
};

// The tables of some locks.
struct Uses {
  void add(uint32_t number, bool is_sole) {
    any |= TableSet::of(number);
    if (is_sole) sole |= TableSet::of(number);
  }
  Uses& operator|=(const Uses& other) { return any |= other.any, sole |= other.sole, *this; }
  Uses operator&(const Uses& other) const { return {any & other.any, sole & other.sole}; }
  Uses without(const Uses& other) const { return {any.without(other.any), sole.without(other.sole)}; }
  bool operator==(const Uses&) const = default;
  TableSet clashes_with(const Uses& other) const { return (any & other.sole) | (sole & other.any); }

  TableSet any, sole;
};

class SharedUses {
 public:
  Uses get() const { return {any_.get(), sole_.get()}; }
  void set(const Uses& uses) { any_.set(uses.any), sole_.set(uses.sole); }
  void add(const Uses& uses) { any_.add(uses.any), sole_.add(uses.sole); }

 private:
  SharedTableSet any_, sole_;
};

// Once the numbers near its hash are taken, a table shares another's. That only makes transactions take more turns.
class TableNumbers {
 public:
  // `table` is a Lock's, and not 0.
  uint32_t number_of(uint32_t table) {
    const uint32_t first = (table >> 1) % TableSet::numbers;
    for (uint32_t step = 0; step < neighbours; ++step) {
      const uint32_t number = (first + step) % TableSet::numbers;
      if (tables_[number].get() == 0) tables_[number].compare_exchange(0, table);
      if (tables_[number].get() == table) return number;
    }
    return first;
  }
  uint32_t table_of(uint32_t number) const { return static_cast<uint32_t>(tables_[number].get()); }

 private:
  static constexpr uint32_t neighbours = 16;

  std::array<platform::Counter, TableSet::numbers> tables_;
};

}  // namespace wharf::txn
