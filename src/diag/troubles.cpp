#include "diag/troubles.h"

#include <algorithm>
#include <iomanip>

#include "base/fail.h"
#include "diag/activity.h"

namespace wharf::diag {
namespace {

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;

constexpr Duration remembered_for = 60s;
constexpr Duration stuck_after = 1s;
constexpr Duration harmful_hold_up = 100ms;
constexpr Duration slow_mean_wait = 50ms;
// A healthy service has reports that keep a snapshot for a minute.
constexpr Duration old_snapshot_age = 2min;
constexpr uint64_t costly_snapshot_bytes = uint64_t{4} << 30;  // a quarter of the default limit
constexpr Duration large_and_long = 250ms;
constexpr uint64_t hot_conflicts_min = 50;
constexpr uint64_t hot_share = 50;  // one conflict in so many commits
constexpr int culprits_max = 3;     // for one cause

std::string time_text(Duration time) {
  if (time < 1s) return concat(time / 1ms, " ms");
  return concat(std::fixed, std::setprecision(1), std::chrono::duration<double>(time).count(), " s");
}

class Detective {
 public:
  Detective(const Diagnosis& diagnosis, Position ordered) : seen_(diagnosis), ordered_(ordered) {}

  std::vector<Trouble> conclude() && {
    lack_of_access();
    failing_disk();
    exclusive_holders();
    slow_phase(Phase::flush, "slow_disk", "the disk to sync the log",
               "Look at the disk's load and limits, and at the kernel's log.");
    slow_phase(Phase::quorum, "slow_quorum", "a majority of the cluster",
               "Run `wharf cluster status`, and look at the standbys and the network.");
    large_transactions();
    slow_bodies();
    slow_phase(Phase::log_room, "log_full", "checkpoints to make room in the log",
               "Write less, give the disk more bandwidth, or raise log_bytes_max to ride out bursts.");
    hot_keys();
    old_snapshots();
    background_errors();
    return std::move(troubles_);
  }

 private:
  bool is_remembered(WallTime time) const { return seen_.time - time <= remembered_for; }

  bool is_accused(const HandleInfo& handle) const {
    return std::ranges::find(accused_, handle.number) != accused_.end();
  }

  // One transaction may look exclusive, large, slow and old at once. Only the first of those is reported.
  void accuse(const HandleInfo& handle, const char* cause, const std::string& summary, const char* advice) {
    if (is_accused(handle)) return;
    accused_.push_back(handle.number);
    if (std::ranges::count(troubles_, cause, &Trouble::cause) < culprits_max)
      troubles_.push_back({cause, summary + harm_done_by(handle), advice, handle});
  }

  Duration recent_hold_ups_by(const HandleInfo& handle) const {
    Duration longest{};
    for (const HoldUp& hold_up : seen_.hold_ups) {
      if (hold_up.holder.number == handle.number) longest = std::max(longest, hold_up.recent_total);
    }
    return longest;
  }

  // On a machine that is short of processors everyone holds up others a little.
  bool does_harm(const HandleInfo& handle) const {
    return recent_hold_ups_by(handle) >= std::max(harmful_hold_up, seen_.recent_waits.total / 50);
  }

  ptrdiff_t waiters_for(const HandleInfo& handle) const {
    return std::ranges::count_if(seen_.transactions, [&](const OpenTransaction& one) {
      return one.waits_for && one.waits_for->number == handle.number &&
             (one.phase == name_of(Phase::priority) || one.phase == name_of(Phase::exclusive));
    });
  }

  std::string harm_done_by(const HandleInfo& handle) const {
    const ptrdiff_t waiters = waiters_for(handle);
    const Duration waited = recent_hold_ups_by(handle);
    return concat(
        waiters == 0 ? "" : concat(" Transactions that wait for it now: ", waiters, "."),
        waited == 0s ? "" : concat(" Others have recently waited ", time_text(waited), " in all for it."));
  }

  const RecordedError* recent_error(std::initializer_list<std::string_view> names) const {
    for (const RecordedError& error : seen_.errors) {
      if (is_remembered(error.last_time) && std::ranges::find(names, error.name) != names.end())
        return &error;
    }
    return nullptr;
  }

  void report_error(const RecordedError* error, const char* cause, const char* what, const char* advice) {
    if (error == nullptr) return;
    troubles_.push_back({cause,
                         concat(what, " The count of ", error->name, " is ", error->count,
                                ", and the last was ", time_text(seen_.time - error->last_time), " ago."),
                         advice, error->handle});
  }

  // Or an onlooker, which sees nothing of the others, would find all well.
  void lack_of_access() {
    if (!has_role(seen_.own_handle, "onlooker")) return;
    troubles_.push_back(
        {"cannot_see", "This handle has no write access, so it sees nothing of what the writers do.",
         "Look again as a user who may write the main file, and not through a read-only mount."});
  }

  void failing_disk() {
    report_error(recent_error({"disk.sync", "disk.write", "disk.read", "disk.allocate"}), "failing_disk",
                 "The disk or its file system gives errors.",
                 "Read the kernel's log, take a backup, and move the database to a sound disk. The process "
                 "that is named only met the error.");
    report_error(recent_error({"disk.full", "call.no_space"}), "full_disk", "The files cannot grow.",
                 "Free some disk space, or raise the quota or the limit on the size of files.");
    report_error(recent_error({"read.damaged", "call.corrupt", "disk.mended"}), "damage",
                 "Stored bytes were found damaged.", "Run `wharf check`, and look at the disk.");
  }

  void background_errors() {
    for (const RecordedError& error : seen_.errors) {
      if (!is_remembered(error.last_time) || !is_background_error(error.name)) continue;
      return report_error(&error, "background_error", "Work that no caller waits for has failed.",
                          "Read its message among the errors, and look up its name in troubleshooting.md.");
    }
  }

  bool has_role(uint32_t handle, const char* role) const {
    const auto found = std::ranges::find(seen_.handles, handle, &Attachment::number);
    return found != seen_.handles.end() && std::ranges::count(found->roles, role) != 0;
  }

  void exclusive_holders() {
    const char* const advice =
        "Have that process end its transaction sooner. If it is stuck, resume it or kill it, which is safe.";
    for (const OpenTransaction& one : seen_.transactions) {
      if (!one.exclusive || !has_role(one.handle.number, "exclusive") || one.time_in_phase < stuck_after)
        continue;
      accuse(one.handle, "exclusive_holder",
             concat("An exclusive transaction has kept all other writers out for at least ",
                    time_text(one.time_in_phase), "."),
             advice);
    }
    for (const SlowTransaction& one : seen_.slow_transactions) {
      if (!one.exclusive || !is_remembered(one.time) ||
          (one.longest_body < stuck_after && !does_harm(one.handle)))
        continue;
      accuse(one.handle, "exclusive_holder",
             concat("An exclusive transaction, whose body took ", time_text(one.longest_body), ", ended ",
                    time_text(seen_.time - one.time), " ago."),
             advice);
    }
  }

  void slow_phase(Phase phase, const char* cause, const char* awaited, const char* advice) {
    for (const OpenTransaction& one : seen_.transactions) {
      if (one.phase != name_of(phase) || one.time_in_phase < stuck_after) continue;
      return troubles_.push_back(
          {cause, concat("A commit has been waiting ", time_text(one.time_in_phase), " for ", awaited, "."),
           advice, one.waits_for.value_or(one.handle)});
    }
    const CommitWaits& recent = seen_.recent_waits;
    const Duration mean(recent.phases[index_of(phase)].time.count() / std::max<uint64_t>(recent.count, 1));
    if (mean >= slow_mean_wait)
      troubles_.push_back(
          {cause, concat("Recent commits waited ", time_text(mean), " on average for ", awaited, "."),
           advice});
  }

  void large_transactions() {
    const char* const advice =
        "If it slows the others too much, split it into smaller transactions or run it at a quiet time.";
    const auto size_of = [](const auto& one) {
      return concat("A large transaction of ", one.rows, " rows and ", (one.bytes + (1 << 19)) >> 20, " MiB");
    };
    for (const OpenTransaction& one : seen_.transactions) {
      if (one.large && one.age >= large_and_long)
        accuse(one.handle, "large_transaction",
               concat(size_of(one), " has been running for ", time_text(one.age), "."), advice);
    }
    for (const SlowTransaction& one : seen_.slow_transactions) {
      if (!one.large || one.duration < large_and_long || !is_remembered(one.time)) continue;
      accuse(one.handle, "large_transaction",
             concat(size_of(one), " took ", time_text(one.duration), ", and ended ",
                    time_text(seen_.time - one.time), " ago."),
             advice);
    }
  }

  void slow_bodies() {
    const char* const advice =
        "Move slow work, such as a call to another service, out of the transaction. Or the process may "
        "be paused, or short of processor time.";
    for (const OpenTransaction& one : seen_.transactions) {
      const Duration patience = waiters_for(one.handle) == 0 ? stuck_after : harmful_hold_up;
      if (one.phase != name_of(Phase::body) || one.time_in_phase < patience) continue;
      accuse(one.handle, "slow_body",
             concat("A transaction has been in the program's own code for ", time_text(one.time_in_phase),
                    ", in attempt ", one.conflicts + 1, "."),
             advice);
    }
    for (const SlowTransaction& one : seen_.slow_transactions) {
      if (!is_remembered(one.time) || (one.longest_body < harmful_hold_up && !does_harm(one.handle)))
        continue;
      if (one.longest_body < stuck_after && one.conflicts < 2 && recent_hold_ups_by(one.handle) == 0s)
        continue;
      accuse(one.handle, "slow_body",
             concat("A transaction spent ", time_text(one.longest_body),
                    " in the program's own code, and ended ", time_text(seen_.time - one.time),
                    " ago, in attempt ", one.conflicts + 1, "."),
             advice);
    }
  }

  void hot_keys() {
    const uint64_t commits = seen_.recent_waits.count;
    for (int found = 0; const ConflictSite& site : seen_.conflicts) {
      if (site.recent_conflicts < std::max(hot_conflicts_min, commits / hot_share) || ++found > culprits_max)
        return;
      const char* const what = !site.table     ? "The list of tables"
                               : site.is_range ? "One range of keys"
                                               : "One key";
      troubles_.push_back(
          {"hot_key",
           concat(what, " caused ", site.recent_conflicts, " conflicts during the last ", commits,
                  " transactions."),
           "Change a counter with add(), which never conflicts. Otherwise spread the work over more keys, or "
           "read less.",
           site.writer.value_or(site.loser), site.table,
           site.table ? std::optional(site.key) : std::nullopt});
    }
  }

  void old_snapshots() {
    for (const Attachment& one : seen_.handles) {
      const bool is_costly = one.retained_bytes >= costly_snapshot_bytes;
      if ((one.oldest_snapshot_age < old_snapshot_age && !is_costly) || one.oldest_snapshot >= ordered_)
        continue;
      // A writer keeps its snapshot while it waits for another, and is not to blame for that.
      const bool is_a_writers = std::ranges::any_of(seen_.transactions, [&](const OpenTransaction& writer) {
        return writer.handle.number == one.number && writer.age + stuck_after >= one.oldest_snapshot_age;
      });
      if (is_a_writers) continue;
      std::erase(accused_, one.number);  // whatever else it did, it did in another transaction
      accuse(
          one, "old_snapshot",
          concat("A snapshot has been open for ", time_text(one.oldest_snapshot_age), ", and keeps ",
                 one.retained_bytes >> 20, " MiB of old versions so far."),
          "Unless it is a backup or a report, have that process close it. The main file grows until then.");
    }
  }

  const Diagnosis& seen_;
  Position ordered_;
  std::vector<Trouble> troubles_;
  std::vector<uint32_t> accused_;  // by the handle's number
};

}  // namespace

bool is_background_error(std::string_view name) {
  return !name.starts_with("call.") && !name.starts_with("read.") && !name.starts_with("disk.");
}

std::vector<Trouble> find_troubles(const Diagnosis& diagnosis, Position ordered) {
  return Detective(diagnosis, ordered).conclude();
}

}  // namespace wharf::diag
