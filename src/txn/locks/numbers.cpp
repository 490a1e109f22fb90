#include "txn/locks/numbers.h"

#include "base/hooks.h"

namespace wharf::txn {

uint32_t HostRemainders::of(uint64_t host) {
  for (uint32_t remainder = 1; remainder < count; ++remainder) {
    hosts_[remainder].compare_exchange(0, host | 1);
    if (hosts_[remainder].get() == (host | 1)) return remainder;
  }
  return platform::random_u64() % count;
}

NumberCounter* Numbers::join(uint64_t table) {
  for (NumberCounter* const counter : used_) {
    if (counter->table.load() == table) return counter;
  }
  for (size_t step = 0; step < counters_.size(); ++step) {
    NumberCounter& counter = counters_[(table + step) % counters_.size()];
    if (counter.table.load() == 0) counter.table.compare_exchange(0, table);
    if (counter.table.load() != table) continue;
    used_.push_back(&counter);
    counter.users.fetch_add(1);
    return &counter;
  }
  return nullptr;
}

// A rival that comes after the loads, and draws, fails the swap. While this one is counted, nobody else lowers the counter.
std::optional<uint64_t> Numbers::draw(uint64_t table, uint64_t floor, CommitNumber snapshot,
                                      std::optional<uint64_t> remainder) {
  NumberCounter* const counter = join(table);
  if (counter == nullptr) return std::nullopt;
  for (;;) {
    const uint64_t last = counter->last.load();
    const bool is_alone = counter->users.load() == 1 && counter->left_at.load() <= snapshot;
    const uint64_t least = (is_alone && !remainder ? floor : std::max(floor, last)) + 1;
    const uint64_t number = remainder ? least + (*remainder - least) % HostRemainders::count : least;
    reached("locks.drawing");
    if (counter->last.compare_exchange(last, number)) return number;
  }
}

void Numbers::leave() noexcept {
  for (NumberCounter* const counter : used_) {
    counter->left_at.raise(region_->log.indexed.point().commit);
    counter->users.fetch_add(~uint32_t{0});
  }
  used_.clear();
}

}  // namespace wharf::txn
