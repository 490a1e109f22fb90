// One lock, as it lies in shared memory: a key or a range of one table. Long keys are cut, which only widens it.
#pragma once

#include <array>
#include <vector>

#include "base/checksum.h"
#include "txn/key_range.h"

namespace wharf::txn {

// Another process may be changing the bytes that it was copied from, so any contents are safe to use.
class Lock {
 public:
  enum class Mode : uint8_t { shared, sole };

  Lock() = default;  // of every table, for a transaction that is to be exclusive

  static Lock of_key(uint64_t table, Bytes key, Mode mode) {
    Lock lock(table, mode, key);
    lock.key_hash_ = static_cast<uint32_t>(checksum(key, table) * 0x9E3779B97F4A7C15 >> 32) | 1;
    return lock;
  }
  static Lock of_range(uint64_t table, KeyRange keys, Mode mode) {
    Lock lock(table, mode, keys.begin);
    if (keys.end) lock.end_.assign(*keys.end);
    lock.has_end_ = keys.end ? 1 : 0;
    return lock;
  }
  Lock whole_table() const { return {table_, mode_, {}}; }

  uint32_t table() const { return table_; }
  Mode mode() const { return mode_; }
  void set_mode(Mode mode) { mode_ = mode; }
  bool is_everything() const { return table_ == 0; }
  bool is_key() const { return key_hash_ != 0; }
  uint32_t key_hash() const { return key_hash_; }
  bool is_header() const { return is_key() && begin_.size == 0; }
  bool is_whole_table() const { return !is_key() && begin_.size == 0 && has_end_ == 0; }
  bool is_before(const Lock& other) const { return begin_.bytes() < other.begin_.bytes(); }

  // Bits for a summary of many.
  uint64_t table_bit() const { return is_everything() ? ~uint64_t{0} : uint64_t{1} << (table_ >> 1) % 64; }
  uint64_t key_bit() const { return uint64_t{1} << (key_hash_ >> 26); }

  bool conflicts_with(const Lock& other) const {
    if (is_everything() || other.is_everything()) return true;
    if (table_ != other.table_ || (mode_ == Mode::shared && other.mode_ == Mode::shared)) return false;
    if (is_key() && other.is_key()) return key_hash_ == other.key_hash_;
    return reaches(other.begin_.bytes()) && other.reaches(begin_.bytes());
  }

  bool covers(const Lock& other) const {
    if (table_ != other.table_ || mode_ < other.mode_) return false;
    if (is_key()) return key_hash_ == other.key_hash_;
    if (other.is_before(*this)) return false;
    if (other.is_key()) return reaches(other.begin_.bytes());
    return has_end_ == 0 || (other.has_end_ != 0 && other.end_.bytes() <= end_.bytes());
  }

 private:
  struct Bound {
    void assign(Bytes key) { size = static_cast<uint8_t>(key.copy(start.data(), start.size())); }
    Bytes bytes() const { return {start.data(), std::min<size_t>(size, start.size())}; }
    bool may_be_cut() const { return size >= start.size(); }

    uint8_t size = 0;
    std::array<char, 26> start{};
  };

  Lock(uint64_t table, Mode mode, Bytes begin) : table_(static_cast<uint32_t>(table) | 1), mode_(mode) {
    begin_.assign(begin);
  }

  // Whether a key that starts so may lie before its end.
  bool reaches(Bytes start) const {
    if (is_key()) return start <= begin_.bytes();
    return has_end_ == 0 || (end_.may_be_cut() ? start <= end_.bytes() : start < end_.bytes());
  }

  uint32_t table_ = 0;     // a table's id is random, so half of it will do
  uint32_t key_hash_ = 0;  // 0 for a range
  Mode mode_ = Mode::sole;
  uint8_t has_end_ = 0;
  Bound begin_;
  Bound end_;
};
static_assert(sizeof(Lock) == 64);

// A cursor's lock grows with each step, and takes the place of its last.
inline bool drop_outgrown_lock(std::vector<Lock>& locks) {
  if (locks.size() < 2 || !locks.back().covers(locks[locks.size() - 2])) return false;
  locks.erase(locks.end() - 2);
  return true;
}

}  // namespace wharf::txn
