// A counter in shared memory for each table, from which transactions draw numbers without a conflict.
//
// A transaction that has no rival starts again from its own floor, so a lone writer's numbers have no gaps. It has none if it is
// the only user, and its snapshot has every commit that was ordered when the last user left. A user that dies stays counted, which
// only leaves gaps.
//
// Where several hosts write, each keeps to the remainder that the primary has given it. Around a failover two may have the same.
#pragma once

#include <vector>

#include "handle/handle.h"

namespace wharf::txn {

struct alignas(32) NumberCounter {
  platform::Atomic<uint64_t> table;  // 0 until it is taken, for good
  platform::Atomic<uint64_t> last;
  platform::Atomic<uint32_t> users;
  platform::Atomic<uint64_t> left_at;  // a commit's number. Each user raises it before it stops being counted
};
using NumberCounters = std::array<NumberCounter, 1024>;

// On the primary, which keeps 0 for itself.
class HostRemainders {
 public:
  static constexpr uint32_t count = 32;

  uint32_t of(uint64_t host);
  bool are_in_use() const { return hosts_[1].get() != 0; }

 private:
  std::array<platform::Counter, count> hosts_;
};

// One transaction's use of them.
class Numbers {
 public:
  Numbers(const Region& region, NumberCounters& counters) : region_(region), counters_(counters) {}

  std::optional<uint64_t> draw(uint64_t table, uint64_t floor, CommitNumber snapshot,
                               std::optional<uint64_t> remainder);
  void leave() noexcept;  // once its commit is ordered, or never will be

 private:
  NumberCounter* join(uint64_t table);

  const Region& region_;
  NumberCounters& counters_;
  std::vector<NumberCounter*> used_;
};

}  // namespace wharf::txn
