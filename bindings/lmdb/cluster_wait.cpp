#include "lmdb/cluster_wait.h"

#include <utility>

#include "api/for_bindings.h"

namespace wharf::lmdb {
namespace {

using Clock = std::chrono::steady_clock;

// It governs the calling thread while it lasts. Most snapshots do not wait, and so never read the clock.
struct Wait {
  Wait() : outer(std::exchange(current, this)) {}
  Wait(const Wait&) = delete;
  Wait& operator=(const Wait&) = delete;
  ~Wait() { current = outer; }

  static inline thread_local Wait* current = nullptr;
  Wait* outer;
  std::optional<Clock::time_point> ends_at;
};

}  // namespace

Snapshot timely_snapshot(Database& database) {
  for (;;) {
    try {
      Wait wait;
      return database.snapshot();
    } catch (const Error& error) {
      if (error.code() != Errc::interrupted) throw;
      if (presumed_role(database) == Role::lone) continue;
      throw Error(Errc::busy, std::string(error.what()) +
                                  ", which took too long; see that this host's relay runs and reaches the "
                                  "others, or set WHARF_LOCAL_READS=1 for reads that may be out of date");
    }
  }
}

bool is_snapshot_overdue() {
  Wait* const wait = Wait::current;
  if (wait == nullptr) return false;
  if (!wait->ends_at) wait->ends_at = Clock::now() + Options().timeout;
  return Clock::now() >= wait->ends_at;
}

}  // namespace wharf::lmdb
