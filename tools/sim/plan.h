// Everything that varies from run to run. Each seed switches most features off and leans on the rest,
// which finds more than running them all at once in equal measure.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "check/history.h"
#include "machine/scheduler.h"
#include "wharf/options.h"

namespace wharf::sim {

// A whole number for each enumerator below `count`.
template <class Enum>
struct Weights {
  std::array<uint32_t, static_cast<size_t>(Enum::count)> values{};

  uint32_t& operator[](Enum which) { return values[static_cast<size_t>(which)]; }
  uint32_t operator[](Enum which) const { return values[static_cast<size_t>(which)]; }
  void set(std::initializer_list<std::pair<Enum, uint32_t>> weights) {
    values = {};
    for (const auto& [which, weight] : weights) (*this)[which] = weight;
  }
  bool any() const { return values != decltype(values){}; }
  Enum draw(Random& random) const { return static_cast<Enum>(random.weighted(values)); }
};

enum class Action {
  update,
  update_deferred,
  update_many,
  begin_and_commit,
  exclusive,
  blind_write,
  large_transaction,
  bulk_load,
  change_tables,
  read,
  read_everything,
  hold_snapshot,
  checkpoint,
  reopen,
  inspect,
  back_up,
  restore,
  read_standby,
  write_standby,
  compact,
  wait_for_change,
  count_one,
  tally,
  visit_old_database,
  follow_feed,
  tend_feed,
  visit_twin,
  interact,
  archive,
  count
};

enum class Fault {
  kill,
  pause,
  cut_power,
  fail_call,
  stall_thread,
  kill_another,
  kill_all,
  fill_disk,
  fail_write_back,
  // Only in scripts:
  fail_sync,
  drop_cache,  // write-back fails, and the pages that it left clean are evicted
  wake,        // the paused go on, and the caller stalls
  count
};
inline constexpr std::array<std::string_view, static_cast<size_t>(Fault::count)> fault_names{
    "kill",     "pause",     "cut_power",       "fail_call", "stall_thread", "kill_another",
    "kill_all", "fill_disk", "fail_write_back", "fail_sync", "drop_cache",   "wake"};

// One line of a script: when some thread next reaches `step`, it meets `fault`.
struct Cue {
  std::string_view step;
  std::optional<Fault> fault;  // with none, the script only waits for the step
  uint32_t one_in = 1;         // visits
  uint32_t delay_min = 1;      // in the thread's steps, of which the named one is the first
  uint32_t delay_max = 1;
};

enum class Ending { close, close_and_keep_main_file, kill_all, cut_power, count };

// The bound on recovering from a dead process. With it as the timeout, a longer wait shows as an error.
inline constexpr Nanos patient_timeout = 2 * second;

struct Plan {
  uint64_t seed = 0;
  std::string focus;  // see focus.h and scenario.h
  Options options;
  Schedule schedule;
  Nanos sync_time = 100 * microsecond;    // the longest; also scales the time that clients think
  Nanos request_time = 0;                 // see machine/disk.h
  uint32_t unusual_one_in = 0;            // for the engine's `sometimes`
  std::vector<std::string_view> choices;  // if any are named, no other is taken
  uint32_t split_one_in = 4;              // copies and writes that are interrupted part-way

  int processes = 3;
  uint32_t containers = 1;
  int threads_max = 1;  // clients on each handle
  uint32_t read_only_one_in = 0;
  uint32_t barred_one_in = 0;  // of those handles, which may not write the database's files
  bool thin_disk = false;      // every sync that fails lacks space, and every reader then becomes an onlooker
  uint32_t interrupt_one_in = 0;  // times that the engine asks Options::interrupted
  int rounds = 1;
  int actions_per_round = 100;
  Weights<Action> actions;
  Weights<Ending> endings;
  uint32_t copy_one_in = 0;           // rounds after which the files are copied, or a copy is put back
  uint32_t rollback_sign_one_in = 0;  // of the director's waits; see rollback_signs.h
  bool checks_nonces = false;         // only where the disk always has room for them

  int tables = 1;
  Key keys = 32;
  uint32_t key_bytes_max = 8;
  uint32_t value_bytes_max = 200;
  uint32_t huge_value_one_in = 0;
  uint32_t operations_max = 4;  // in an ordinary transaction
  uint32_t slow_one_in = 0;     // updates whose every attempt takes many commits' time

  // Random faults come at this many steps' distance on average, or are aimed at named steps.
  Weights<Fault> faults;
  uint32_t fault_steps = 0;
  uint32_t aim_one_in = 0;                // at a name's first visit; later visits are less likely
  uint32_t favourite_one_in = 0;          // the share of names at which every few visits bring a fault
  std::vector<std::string_view> targets;  // names that start with one of these are favourites too
  uint32_t faults_max = 0;
  uint32_t misread_one_in = 0;  // of a checkpoint's reads of images, bundles and pasts, and of scratch files
  uint32_t rot_one_in = 0;      // of the named steps; see log_rot.h
  bool garbles_in_flight = false;
  bool ruins_last_flush = false;
  std::vector<Cue> script;  // followed in order, again and again

  // A sweep's one fault.
  struct Strike {
    uint64_t step;
    Fault fault;
  };
  std::optional<Strike> strike;

  bool impatient() const { return options.timeout.count() < patient_timeout; }
  bool may_have(Fault fault) const {
    return faults[fault] != 0 || (strike && strike->fault == fault) ||
           std::ranges::any_of(script, [&](const Cue& cue) { return cue.fault == fault; });
  }
  bool retention_is_tight() const { return options.retained_bytes_max < Options().retained_bytes_max; }
};

Options smallest_options();

// With no `focus`, the seed chooses one or none.
Plan random_plan(uint64_t seed, const std::string& focus);
void add_onlookers(Plan& plan);  // unless it is of a kind whose checks cannot follow them
std::string to_string(const Plan& plan);

}  // namespace wharf::sim
