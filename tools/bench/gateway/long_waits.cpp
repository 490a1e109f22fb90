#include "gateway/long_waits.h"

#include <sys/resource.h>

#include <fstream>
#include <utility>

namespace bench::gateway {
namespace {

constexpr uint64_t long_wait_ns = 20 * millisecond_ns;
constexpr uint64_t long_call_ns = long_wait_ns / 2;
constexpr uint64_t usage_period_ns = 100 * millisecond_ns;
constexpr uint64_t share_to_blame = 3;

constexpr std::array<const char*, cause_count> cause_names = {"queue",        "opening", "sync",   "machine",
                                                              "no_processor", "reading", "blocked"};

}  // namespace

LongWaits::LongWaits(const Board& board, Slot& slot)
    : board_(board), slot_(slot), recent_(usage_now()), opened_ns_(recent_.time_ns) {}

LongWaits::Usage LongWaits::usage_now() {
  rusage used{};
  getrusage(RUSAGE_THREAD, &used);
  Usage usage{.time_ns = now_ns(), .blocks_read = used.ru_inblock};
  uint64_t running_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> running_ns >> usage.runnable_ns;
  return usage;
}

Cause LongWaits::cause_of_call(uint64_t begin_ns, uint64_t end_ns) const {
  const uint64_t enough_ns = (end_ns - begin_ns) / share_to_blame;
  const auto explains = [&](const DelayRecord& delays) {
    return delays.longest_ns(begin_ns - board_.start_ns, end_ns - board_.start_ns) >= enough_ns;
  };
  if (opened_ns_ >= begin_ns + enough_ns) return Cause::opening;
  if (explains(board_.driver_delays)) return Cause::machine;
  if (explains(board_.syncs)) return Cause::sync;
  const Usage usage = usage_now();
  if (usage.runnable_ns - recent_.runnable_ns >= enough_ns) return Cause::no_processor;
  return usage.blocks_read > recent_.blocks_read ? Cause::reading : Cause::blocked;
}

void LongWaits::note(uint64_t due_ns, uint64_t returned_ns) {
  if (due_ns > last_return_ns_) {
    longest_call_ns_ = long_call_ns;
    cause_ = Cause::queue;
  }
  const uint64_t begin_ns = std::max(due_ns, std::exchange(last_return_ns_, returned_ns));
  if (slot_.absences.any_since(due_ns)) return;
  if (returned_ns - begin_ns > longest_call_ns_) {
    longest_call_ns_ = returned_ns - begin_ns;
    cause_ = cause_of_call(begin_ns, returned_ns);
  }
  if (returned_ns - due_ns > long_wait_ns) {
    const Cause cause = longest_call_ns_ >= (returned_ns - due_ns) / share_to_blame ? cause_ : Cause::queue;
    Slot::LongWaits& tally = slot_.long_waits.at(static_cast<size_t>(cause));
    tally.count.add(1);
    tally.longest_ns.raise_to(returned_ns - due_ns);
  }
  if (returned_ns > recent_.time_ns + usage_period_ns) recent_ = usage_now();
}

Json tally_long_waits(const Board& board) {
  Json figures = Json::object();
  for (size_t cause = 0; cause < cause_count; ++cause) {
    uint64_t count = 0;
    uint64_t longest_ns = 0;
    for (const Slot& slot : board.slots) {
      count += slot.long_waits.at(cause).count.get();
      longest_ns = std::max(longest_ns, slot.long_waits.at(cause).longest_ns.get());
    }
    if (count != 0) figures[cause_names.at(cause)] = {{"count", count}, {"max_ms", to_ms(longest_ns)}};
  }
  return figures;
}

}  // namespace bench::gateway
