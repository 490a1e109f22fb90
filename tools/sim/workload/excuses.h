// Which errors the faults of a run justify. Any other is a violation: this is how waiting for a paused or
// dead process, a false conflict or a report of corruption shows.
#pragma once

#include <optional>

#include "wharf/error.h"
#include "world.h"

namespace wharf::sim {

// What a client was doing when a call failed.
struct Attempt {
  Nanos start = 0;
  Tick called = 0;
  Record* record = nullptr;
  std::optional<Nanos> ticket_time{};  // when the commit began that it asks about, unless that is its own
  bool opening = false;
  bool starting_bulk_load = false;
  bool asks_about_what_was_seen = false;  // by the ticket of a transaction that wrote nothing
  bool may_conflict = false;
  bool may_wait_for_exclusive = false;
  uint64_t remembered_table = 0;  // an id from an earlier transaction
};

// Marks the process as one that others may have to wait for.
class ExclusiveScope {
 public:
  ExclusiveScope(Process& process, bool exclusive) : process_(process), count_(exclusive ? 1 : 0) {
    process_.exclusive_transactions += count_;
  }
  ~ExclusiveScope() { process_.exclusive_transactions -= count_; }

 private:
  Process& process_;
  int count_;
};

// Returns only if the error is justified.
void require_excuse(World& world, const Error& error, const Attempt& attempt);

// If the error is that a compaction has left erased rows in a log, whether there can be such a log.
std::optional<bool> judge_kept_rows(const World& world, const Error& error, Nanos since);

// The two final answers that a ticket can get in place of a confirmation.
bool says_forgotten(const Error& error);
bool says_lost(const Error& error);
// Whether a full or failing disk has kept an epoch out of the history. Only a later commit can do that to a commit's epoch.
bool has_forgotten_epochs(const World& world, Nanos since = 0);

}  // namespace wharf::sim
