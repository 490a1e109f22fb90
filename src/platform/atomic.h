// Words in shared memory. All-zero bytes are a valid initial state for each.
//
// Every access is sequentially consistent, except Counter's, on which nothing depends. So the
// interleavings that the simulator explores are the only ones that hardware can produce.
#pragma once

#include <atomic>
#include <cstdint>
#include <cstring>

#include "platform/thread_sanitizer.h"

namespace wharf::platform {

#ifdef WHARF_SIMULATED
// Called before each access to shared memory. The simulator may switch, pause or kill the caller.
void before_shared_access(const void* address, bool is_write);
// memcpy from or to shared memory or a mapped file. The simulator may interrupt it part-way.
void copy_shared(void* to, const void* from, size_t size);
#else
inline void before_shared_access(const void* /*address*/, bool /*is_write*/) {}
// A copy out of shared memory may race with a writer; the caller checks afterwards that it did not.
// The fences keep the copy between the atomic accesses that surround it.
inline void copy_shared(void* to, const void* from, size_t size) {
  std::atomic_thread_fence(std::memory_order_release);
  may_race([&] { std::memcpy(to, from, size); });
  std::atomic_thread_fence(std::memory_order_acquire);
}
#endif

template <class T>
class Atomic {
 public:
  T load() const {
    before_shared_access(this, false);
    return value_.load();
  }
  void store(T value) {
    before_shared_access(this, true);
    value_.store(value);
  }
  bool compare_exchange(T expected, T desired) {
    before_shared_access(this, true);
    return value_.compare_exchange_strong(expected, desired);
  }
  T fetch_add(T amount) {
    before_shared_access(this, true);
    return value_.fetch_add(amount);
  }
  // Sets the word to `value` if that is an increase, and says whether it was.
  bool raise(T value) {
    for (T seen = load(); seen < value; seen = load()) {
      if (compare_exchange(seen, value)) return true;
    }
    return false;
  }

 private:
  static_assert(std::atomic<T>::is_always_lock_free);  // other processes map this
  std::atomic<T> value_;
};

template <class Key = uint64_t, class Value = uint64_t>
struct Pair {
  Key key{};
  Value value{};
  bool operator==(const Pair&) const = default;
};

// Two words that change together in one step. The key never decreases, which lets a reader get a
// consistent pair with plain loads.
template <class Key = uint64_t, class Value = uint64_t>
class alignas(16) AtomicPair {
 public:
  using Words = Pair<Key, Value>;

  Key key() const {
    before_shared_access(this, false);
    return static_cast<Key>(word(0));
  }
  Words load() const {
    before_shared_access(this, false);
    for (;;) {
      const uint64_t key = word(0);
      const uint64_t value = word(1);
      if (word(0) == key) return {static_cast<Key>(key), static_cast<Value>(value)};
    }
  }
  bool compare_exchange(Words expected, Words desired) {
    before_shared_access(this, true);
    return compare_and_swap(both_, join(expected), join(desired));
  }
  // Sets the pair if that increases the key, and says whether it did.
  bool raise(Words desired) {
    for (Words seen = load(); seen.key < desired.key; seen = load()) {
      if (compare_exchange(seen, desired)) return true;
    }
    return false;
  }

 private:
  using Half [[gnu::may_alias]] = uint64_t;
  static Wide join(Words pair) {
    return Wide{static_cast<uint64_t>(pair.value)} << 64 | static_cast<uint64_t>(pair.key);
  }
  uint64_t word(int index) const {
    return __atomic_load_n(reinterpret_cast<const Half*>(&both_) + index, __ATOMIC_SEQ_CST);
  }
  Wide both_;
};

// A statistic or a hint.
class Counter {
 public:
  uint64_t get() const { return value_.load(std::memory_order_relaxed); }
  void set(uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  void add(uint64_t amount = 1) { value_.fetch_add(amount, std::memory_order_relaxed); }
  uint64_t add_and_get(uint64_t amount) {
    return value_.fetch_add(amount, std::memory_order_relaxed) + amount;
  }
  bool compare_exchange(uint64_t expected, uint64_t desired) {
    return get() == expected && value_.compare_exchange_strong(expected, desired, std::memory_order_relaxed);
  }

 private:
  std::atomic<uint64_t> value_;
};

}  // namespace wharf::platform
