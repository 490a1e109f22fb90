// Keeps things that hold a slot and a warm cache between uses, and lets go of them when they are not needed.
//
// Slots are shared by every process, so what a burst leaves here would count against everyone's limit for as
// long as the handle lived. Hence all but one go within two periods of their last use. A paused process
// cannot do even that, so only the first quarter of the slots may ever be held idle. And only a few are kept
// for the sake of one with a large staging buffer, which others can take once its slot is free.
//
// While several threads use it in turn, each also has a *seat* for one item. That spares them the lock, and keeps each
// item in one processor's cache.
#pragma once

#include <algorithm>
#include <memory>
#include <mutex>
#include <vector>

#include "base/fail.h"
#include "base/hooks.h"
#include "platform/per_thread.h"
#include "shared/worker.h"
#include "wharf/limits.h"

namespace wharf {

// Thread-safe.
template <class Item>
class IdlePool {
 public:
  IdlePool(size_t items_max, const ErrorLog& errors) : errors_(errors), items_max_(items_max) {
    items_.reserve(items_max);
  }
  IdlePool(const IdlePool&) = delete;
  IdlePool& operator=(const IdlePool&) = delete;
  ~IdlePool() { close(); }

  std::unique_ptr<Item> take_from_own_seat() {
    return has_seats_.load() ? take_from(seats_->own()) : nullptr;
  }

  // Whether it took the item.
  bool try_seat(Item* item, uint32_t slot) noexcept {
    if (slot >= idle_slots_max || (!has_seats_.load() && !opens_seats())) return false;
    Seat& seat = seats_->own();
    if (!seat.compare_exchange(nullptr, item)) return false;
    reached("pool.seated");
    return has_seats_.load() || !seat.compare_exchange(item, nullptr);  // a trim may have passed this seat
  }

  // The one that was used last, or else another thread's, or null.
  std::unique_ptr<Item> take() {
    const std::lock_guard lock(mutex_);
    if (items_.empty()) {
      std::unique_ptr<Item> seated;
      if (has_seats_.load())
        seats_->for_each([&](Seat& seat) { seated = seated ? std::move(seated) : take_from(seat); });
      return seated;
    }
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
    if (has_seats_.load()) seats_->for_each(take_from);
    items_.clear();
  }

 private:
  static constexpr uint32_t idle_slots_max = limits::slots_max / 4;
  static constexpr size_t few = 8;
  static constexpr platform::Nanos period = 500 * platform::millisecond;
  static constexpr uint64_t turns_for_seats = 64;

  using Seat = platform::Atomic<Item*>;

  static std::unique_ptr<Item> take_from(Seat& seat) {
    Item* item = seat.load();
    return std::unique_ptr<Item>(item != nullptr && seat.compare_exchange(item, nullptr) ? item : nullptr);
  }

  // They last for a period, and only the trimmer's thread can end them.
  bool opens_seats() noexcept {
    const uint32_t thread = platform::thread_number();
    if (last_thread_.get() == thread) return false;
    last_thread_.set(thread);
    turns_.add();
    if (turns_.get() < turns_for_seats && !sometimes("pool.opens_seats")) return false;
    turns_.set(0);
    const std::lock_guard lock(mutex_);
    if (!seats_)
      errors_.attempt("memory.allocate", [&] { seats_ = std::make_unique<platform::PerThread<Seat>>(); });
    if (!seats_ || !trimmer_.try_nudge()) return false;
    if (has_seats_.compare_exchange(false, true)) seats_until_ = platform::now() + period;
    return true;
  }

  std::optional<platform::Nanos> trim() {
    std::vector<std::unique_ptr<Item>> surplus;  // destroyed after the unlock, since caches are large
    const std::lock_guard lock(mutex_);
    if (has_seats_.load()) {
      if (const platform::Nanos left = seats_until_ - platform::now(); left > 0) return left;
      has_seats_.store(false);
      seats_->for_each([&](Seat& seat) {
        if (std::unique_ptr<Item> item = take_from(seat)) items_.push_back(std::move(item));
      });
    }
    const auto end = items_.begin() + (unused_ > 0 && unused_ == items_.size() ? unused_ - 1 : unused_);
    surplus.assign(std::make_move_iterator(items_.begin()), std::make_move_iterator(end));
    items_.erase(items_.begin(), end);
    unused_ = items_.size() > 1 ? items_.size() : 0;
    return unused_ > 0 ? std::optional(period) : std::nullopt;
  }

  const ErrorLog& errors_;
  size_t items_max_;
  std::unique_ptr<platform::PerThread<Seat>> seats_;  // made when they first open
  platform::Atomic<bool> has_seats_{};
  platform::Counter last_thread_{};
  platform::Counter turns_{};  // from one thread to another
  platform::Mutex mutex_;      // for the next three
  platform::Nanos seats_until_ = 0;
  std::vector<std::unique_ptr<Item>> items_;  // a stack
  size_t unused_ = 0;                         // those at its bottom that nobody has taken since the last trim
  Worker trimmer_{errors_, "memory.trim", [this] { return trim(); }};
};

}  // namespace wharf
