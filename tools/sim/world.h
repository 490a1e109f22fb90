// One run: a simulated machine, the faults that strike it, and the record of what its clients saw.
#pragma once

#include <map>
#include <string>

#include "base/fail.h"
#include "check/history.h"
#include "check/hold_ups.h"
#include "check/live_blocks.h"
#include "check/progress.h"
#include "injector.h"
#include "log_rot.h"
#include "machine/disk.h"
#include "machine/file_system.h"
#include "machine/scheduler.h"
#include "plan.h"
#include "rollback_signs.h"
#include "workload/archivist.h"
#include "workload/follower.h"
#include "workload/upgrades.h"

namespace wharf::sim {

inline const std::string database_path = "/db";
inline const std::string standby_path = "/standby";
inline constexpr const char* memory_ending = "'s memory";

using Counters = std::map<std::string, uint64_t, std::less<>>;

// The same for every run of a search.
struct Settings {
  bool trace = false;
};

// What the operators have made so far; see workload/operations.h.
struct Backups {
  struct Chain {
    std::string bytes;  // a full backup and its increments
    size_t length = 0;
    uint64_t next_since = 0;
    size_t epoch = 0;  // of the last
  };

  Chain chain;
  std::map<std::pair<Position, uint64_t>, Record*> records;  // by position and next_since
  bool standby_exists = false;
};

// A member that answers a door; see seam/door.cpp.
struct Doorman {
  const void* door;
  const Process* process;
  uint64_t socket;
  int memory;               // its descriptor
  std::vector<int> parked;  // those of the main file and the log, if it has locks to lend
};

// The door's usual name, and then its spare ones.
std::vector<platform::Path> door_names(const platform::Path& first);

class World {
 public:
  World(const Plan& chosen_plan, const Settings& chosen_settings, Counters& counters);

  // The platform layer has no argument through which to pass it.
  static World& current() { return *current_; }

  Nanos now() const { return scheduler.now(); }
  // A place where the calling thread may be switched, paused or killed.
  void step(Step kind);
  // The shared state of the database, if that process has it mapped.
  const StoredFile* memory_of(const Process& process);
  // The lowest position that the calling process may be given once `floor` has returned.
  Position least_position(Position floor) const {
    return scheduler.process().looks_on ? history.last_change_up_to(floor) : floor;
  }

  // Whether the calling relay may lose its history now; see standbys/meddler.h.
  std::function<bool()> lets_host_forget = [] { return false; };

  // Ends the run. Call it from a simulated thread.
  template <class... Parts>
  [[noreturn]] void violate(const Parts&... what) {
    violation = concat(what...);
    trace("VIOLATION ", violation);
    scheduler.stop();
  }

  void count(std::string_view prefix, std::string_view name, uint64_t amount = 1);
  template <class... Parts>
  void trace(const Parts&... parts) {
    if (settings.trace) print(concat(parts...));
  }

  const Plan& plan;
  const Settings& settings;
  Random random;
  Scheduler scheduler;
  Disk disk{scheduler, plan.request_time};
  FileSystem files;
  std::vector<Doorman> doormen;
  History history;
  Progress progress{*this};
  HoldUps hold_ups{*this};
  LiveBlocks live_blocks;
  RollbackSigns rollback_signs{*this};
  bool has_had_false_alarm = false;  // of damage to a log
  Backups backups;
  Upgrades upgrades{*this};
  Follower follower{*this};
  Archivist archivist{*this};
  std::vector<DrawnNumber> drawn_numbers;
  std::vector<const Record*> deferred_commits;  // whose tickets any client may ask about
  std::map<Position, Nanos> ticket_times;       // when the first call that gave each began
  bool has_ordered_a_commit = false;
  std::map<Nanos, Nanos> durable_commit_calls;  // when each began, by when it returned
  Nanos copy_put_back_at = 0;
  Nanos recovered_at = 1;  // when the latest recovery began
  Injector injector;
  LogRot log_rot{*this};
  Process& director;  // starts the clients' processes; no fault touches it
  Process kernel;     // has no thread, and owns the descriptions of writes that may outlast their process

  uint64_t steps = 0;
  int64_t actions_left = 0;  // in this round
  std::string violation;

 private:
  void print(const std::string& line) const;

  static inline World* current_ = nullptr;
  Counters& counters_;
  std::string counter_name_;
};

}  // namespace wharf::sim
