// Keeps things that hold a slot and a warm cache between uses, and lets go of them when they are not needed.
//
// Slots are shared by every process, so what a burst leaves here would count against everyone's limit for as
// long as the handle lived. Hence all but one go within two periods of their last use. A paused process
// cannot do even that, so only the first quarter of the slots may ever be held idle. And only a few are kept
// for the sake of one with a large staging buffer, which others can take once its slot is free.
#pragma once

#include <algorithm>
#include <memory>
#include <mutex>
#include <vector>

#include "shared/worker.h"
#include "wharf/limits.h"

namespace wharf {

// Thread-safe.
template <class Item>
class IdlePool {
 public:
  explicit IdlePool(size_t items_max) : items_max_(items_max) { items_.reserve(items_max); }

  // The one that was used last, or null.
  std::unique_ptr<Item> take() {
    const std::lock_guard lock(mutex_);
    if (items_.empty()) return nullptr;
    std::unique_ptr<Item> item = std::move(items_.back());
    items_.pop_back();
    unused_ = std::min(unused_, items_.size());
    return item;
  }

  // Keeps the item, or destroys it.
  void put(std::unique_ptr<Item> item, uint32_t slot, bool has_large_buffer = false) noexcept {
    std::unique_lock lock(mutex_);
    if (items_.size() >= (has_large_buffer ? few : items_max_)) return;
    if (slot >= idle_slots_max && !items_.empty()) return;
    items_.push_back(std::move(item));
    if (items_.size() == 1) return;
    lock.unlock();
    trimmer_.nudge();
  }

  // For good.
  void close() noexcept {
    trimmer_.stop();
    items_.clear();
  }

 private:
  static constexpr uint32_t idle_slots_max = limits::slots_max / 4;
  static constexpr size_t few = 8;
  static constexpr platform::Nanos period = 500 * platform::millisecond;

  std::optional<platform::Nanos> trim() {
    std::vector<std::unique_ptr<Item>> surplus;  // destroyed after the unlock, since caches are large
    const std::lock_guard lock(mutex_);
    const auto end = items_.begin() + (unused_ > 0 && unused_ == items_.size() ? unused_ - 1 : unused_);
    surplus.assign(std::make_move_iterator(items_.begin()), std::make_move_iterator(end));
    items_.erase(items_.begin(), end);
    unused_ = items_.size() > 1 ? items_.size() : 0;
    return unused_ > 0 ? std::optional(period) : std::nullopt;
  }

  size_t items_max_;
  platform::Mutex mutex_;                     // for the next two
  std::vector<std::unique_ptr<Item>> items_;  // a stack
  size_t unused_ = 0;                         // those at its bottom that nobody has taken since the last trim
  Worker trimmer_{[this] { return trim(); }};
};

}  // namespace wharf
