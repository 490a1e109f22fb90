// What the processes of a benchmark keep in shared memory. Every type here starts as zero bytes.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <new>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>

#include "support/shared_memory.h"

namespace bench {

using wharf::test::Shared;
using wharf::test::SharedArray;

// A number with one writer and any readers. No update needs a locked instruction.
template <typename Number = uint64_t>
class Cell {
 public:
  Cell() = default;
  Cell(const Cell& other) : value_(other.get()) {}
  Cell& operator=(const Cell&) = delete;

  Number get() const { return value_.load(std::memory_order_acquire); }
  void set(Number value) { value_.store(value, std::memory_order_release); }
  void add(Number amount) { set(get() + amount); }
  void raise_to(Number value) {
    if (value > get()) set(value);
  }

 private:
  std::atomic<Number> value_{0};
};

// A list with one appender. An appender that is killed leaves whole items only.
template <typename Item, size_t capacity>
class SharedList {
 public:
  void append(const Item& item) {
    if (size() == capacity) throw std::length_error("the run is too long for the benchmark's records");
    new (&items_[size()]) Item(item);
    size_.add(1);
  }
  size_t size() const { return size_.get(); }
  std::span<Item> items() { return {items_.data(), size()}; }
  std::span<const Item> items() const { return {items_.data(), size()}; }

 private:
  Cell<> size_;
  std::array<Item, capacity> items_;
};

// Keeps the first text it is given. Read it once the writers have ended.
class FirstMessage {
 public:
  void offer(std::string_view text) {
    if (!taken_.exchange(true)) text.copy(text_.data(), text_.size() - 1);
  }
  std::string get() const { return text_.data(); }

 private:
  std::atomic<bool> taken_;
  std::array<char, 1024> text_;
};

}  // namespace bench
