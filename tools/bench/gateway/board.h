// What the driver and its workers tell each other. It is shared memory, so it survives SIGKILL. Each
// worker writes only to its own Slot, so measuring adds no contention.
#pragma once

#include <vector>

#include "gateway/schema.h"
#include "gateway/settings.h"
#include "harness/clock.h"
#include "harness/histogram.h"

namespace bench::gateway {

enum class Role {
  scanner,
  billing,
  customs,
  report,
  guest,    // added by a situation
  monitor,  // publishes the engine's statistics; never faulted
};

// The times when one worker was stopped or dead. Only the driver writes them.
class Absences {
 public:
  void begin(uint64_t time_ns) {
    if (ongoing()) return;
    Absence absence{time_ns};
    absence.end_ns.set(never_ns);
    list_.append(absence);
  }
  void end(uint64_t time_ns) { list_.items().back().end_ns.set(time_ns); }

  bool ongoing() const { return any_since(never_ns - 1); }
  bool any_since(uint64_t time_ns) const {
    const auto all = list_.items();
    return !all.empty() && all.back().end_ns.get() > time_ns;
  }
  bool cover(uint64_t time_ns) const {
    if (!any_since(time_ns)) return false;
    const auto all = list_.items();
    const auto later = std::ranges::upper_bound(all, time_ns, {}, &Absence::begin_ns);
    return later != all.begin() && std::prev(later)->end_ns.get() > time_ns;
  }

 private:
  struct Absence {
    uint64_t begin_ns;
    Cell<> end_ns;
  };
  SharedList<Absence, 1 << 17> list_;
};

// A worker numbers its event or ledger rows in the order it commits them, across restarts. So every row
// below `acknowledged_end` was acknowledged, except those that were in flight at a kill.
struct Sequences {
  struct Range {
    uint32_t begin;
    uint32_t end;
  };

  Cell<uint32_t> begun_end;
  Cell<uint32_t> acknowledged_end;
  Cell<> acknowledged_clock_ns;                   // stored last, so never that of a row past acknowledged_end
  SharedList<Range, 1 << 16> in_flight_at_kills;  // written by the driver

  void acknowledge(const Stamp& stamp) {
    acknowledged_end.set(stamp.sequence + 1);
    acknowledged_clock_ns.set(stamp.clock_ns);
  }
};

// What a report's snapshots saw, for checking against the events once the run is over.
struct Sightings {
  struct Sample {
    uint64_t container;
    uint64_t moves;
    uint64_t frontier;  // where its snapshot's entries start in `frontiers`
    auto operator<=>(const Sample&) const = default;
  };
  // For each snapshot and each worker: the snapshot holds that worker's events below this number.
  SharedList<uint32_t, 1 << 26> frontiers;
  SharedList<Sample, 1 << 26> samples;
};

// Of a long wait. docs/reference/benchmarks.md explains them.
enum class Cause { queue, opening, sync, machine, no_processor, reading, blocked };
inline constexpr size_t cause_count = static_cast<size_t>(Cause::blocked) + 1;

struct alignas(4096) Slot {
  // The intended start of the oldest arrival that is neither committed nor dropped.
  Cell<> due_ns;
  Cell<> committed;
  Cell<> dropped;
  Cell<> left_out;
  Cell<> retries;
  Cell<> refusals;
  Histogram waits;
  struct LongWaits {
    Cell<> count;
    Cell<> longest_ns;
  };
  std::array<LongWaits, cause_count> long_waits;

  Cell<> reports_finished;
  Cell<> best_report_rows;
  Cell<> scanned_rows;
  Cell<> scan_ns;

  Sequences sequences;
  Absences absences;
  Cell<bool> throttled;  // by the driver; its syncs then say nothing about the disk
};

// Which tenths of a millisecond saw each worker commit, for finding gaps in all commits together.
class Activity {
 public:
  Activity(size_t workers, uint64_t duration_ns)
      : words_per_worker_(duration_ns / tick_ns / 64 + 1), words_(workers * words_per_worker_) {}

  void mark(size_t worker, uint64_t elapsed_ns) {
    if (words_.empty()) return;
    const uint64_t tick = elapsed_ns / tick_ns;
    words_[worker * words_per_worker_ + tick / 64] |= uint64_t{1} << tick % 64;
  }
  // Both are rounded up. Times count from the run's start.
  uint64_t longest_gap_ns(uint64_t begin_ns, uint64_t end_ns) const;
  uint64_t first_gap_ns(uint64_t begin_ns, uint64_t end_ns) const;

 private:
  static constexpr uint64_t tick_ns = 100'000;
  bool any_commit_in(uint64_t tick) const;

  size_t words_per_worker_;
  SharedArray<uint64_t> words_;
};

// The longest delay of some kind in each hundredth of a second. Times count from the run's start.
class DelayRecord {
 public:
  explicit DelayRecord(uint64_t duration_ns) : longest_ns_(duration_ns / tick_ns + 1) {}

  // Whether recording this delay would change anything.
  bool is_news(uint64_t begin_ns, uint64_t end_ns) const;
  void record(uint64_t begin_ns, uint64_t end_ns);
  uint64_t longest_ns(uint64_t begin_ns, uint64_t end_ns) const;

 private:
  static constexpr uint64_t tick_ns = 10 * millisecond_ns;
  std::span<std::atomic<uint64_t>> ticks(uint64_t begin_ns, uint64_t end_ns) const;

  SharedArray<std::atomic<uint64_t>> longest_ns_;
};

// Situations cut a run into periods: a pause, the first situation, a pause, and so on. A wait belongs to
// the period of its intended start, and a commit to that of its return.
class Periods {
 public:
  struct Tally {
    Cell<> committed;
    Histogram waits;
  };

  Periods(size_t situations, size_t writers)
      : writers_(writers), begins_ns_(2 * situations + 1), tallies_(begins_ns_.size() * writers) {}

  void begin(size_t period, uint64_t time_ns) { begins_ns_[period].set(time_ns); }  // by the driver
  // never_ns until it is known.
  uint64_t begin_ns(size_t period) const {
    return period < begins_ns_.size() && begins_ns_[period].get() != 0 ? begins_ns_[period].get() : never_ns;
  }
  size_t at(uint64_t time_ns) const {
    size_t period = 0;
    while (begin_ns(period + 1) <= time_ns) ++period;
    return period;
  }
  Tally& tally(size_t period, size_t writer) const { return tallies_[period * writers_ + writer]; }

 private:
  size_t writers_;
  SharedArray<Cell<>> begins_ns_;
  SharedArray<Tally> tallies_;
};

inline constexpr const char* slots_file_name = "slots";

struct Board {
  // With --record, the slots are a file in that directory.
  Board(const Settings& run_settings, std::vector<Role> member_roles, uint64_t containers_loaded);

  uint64_t duration_ns() const { return shared_duration_ns->get(); }
  uint64_t end_ns() const { return start_ns + duration_ns(); }
  void end_by(uint64_t time_ns) { shared_duration_ns->set(std::min(end_ns(), time_ns) - start_ns); }
  uint64_t period_end_ns(size_t period) const { return std::min(end_ns(), periods.begin_ns(period + 1)); }
  // The clock in keys runs only during runs, so that keys are dense and a check can split them evenly.
  uint64_t clock_at(uint64_t time_ns) const { return first_clock_ns + (time_ns - start_ns); }
  bool is_writer(size_t member) const { return roles[member] < Role::report; }
  // The report of --hold-snapshot. Only the monitor comes after it.
  size_t holder() const { return settings.hold_snapshot ? roles.size() - 2 : SIZE_MAX; }
  // A member's number in keys, which no other host's has.
  uint32_t worker_of(size_t member) const {
    return static_cast<uint32_t>(member * settings.hosts + settings.host);
  }
  // None if that worker is another host's, which checks its rows there.
  std::optional<size_t> member_of(uint32_t worker) const {
    return worker % settings.hosts == settings.host ? std::optional(worker / settings.hosts) : std::nullopt;
  }
  // The arrival after the one due at `due_ns`. It depends on nothing else, so a restart loses no state.
  uint64_t next_arrival_ns(size_t worker, uint64_t due_ns) const;
  uint64_t oldest_unserved_ns(size_t worker) const;
  Sightings& sightings_of(size_t member) const;

  // Each process has its own copy of these.
  const Settings& settings;
  std::vector<Role> roles;
  size_t writer_count;
  uint64_t container_count;
  uint64_t first_clock_ns = 0;
  uint64_t start_ns = 0;

  SharedArray<Slot> slots;
  SharedArray<Sightings> sightings;  // one for each report
  Shared<Cell<>> shared_duration_ns;
  Activity activity;
  DelayRecord syncs;          // of the log, by any worker
  DelayRecord driver_delays;  // how late it woke
  Periods periods;
  Shared<FirstMessage> first_refusal;
  // Written by the monitor. A reader may see fields from two consecutive copies.
  Shared<std::optional<wharf::Stats>> stats;
};

// The roles of `processes` workers, in the workload's shares.
std::vector<Role> standard_roles(size_t processes, bool with_report);

}  // namespace bench::gateway
