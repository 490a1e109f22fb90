// Decides when faults strike, carries them out, and remembers which errors they excuse.
#pragma once

#include <unordered_map>
#include <vector>

#include "plan.h"

namespace wharf::sim {

class World;

enum class Step { load, store, call };

class Injector {
 public:
  Injector(World& world, uint64_t seed);

  void at_step(Step step);
  void at_named_step(const char* name);
  void at_commit();
  void count_named_steps() const;  // once, at the end of the run
  bool has_reached(std::string_view step) const { return named_steps_.contains(step); }
  bool has_reached_since(std::string_view step, Nanos time) const {
    return has_reached(step) && named_steps_.at(step).last_at >= time;
  }

  void heal();                       // ends every pause and disk fault
  void stop();                       // and brings no more
  void start() { enabled_ = true; }  // again
  bool is_enabled() const { return enabled_; }
  void kill(Process& process);
  void kill_all();
  void cut_power();

  // Whether the calling process's system call is to fail. A fault waits for the next call that can.
  bool take_call_failure(bool is_sync);
  bool take_misread() {
    return enabled_ && plan_.misread_one_in != 0 && random_.one_in(plan_.misread_one_in);
  }
  bool disk_full() const;
  void note_io_error();
  bool has_had_io_error() const { return last_io_error_ != 0; }
  // Of the log, at the last I/O error or eviction. Neither can put a later record in doubt.
  uint64_t head_at_last_failure() const { return head_at_last_failure_; }

  // What has happened since a given time, or is still going on.
  bool disk_full_since(Nanos time) const { return disk_full_until_ >= time; }
  bool io_error_since(Nanos time) const { return last_io_error_ >= time; }
  bool killed_since(Nanos time) const { return last_kill_ >= time; }

  Nanos longest_calm_since(Nanos time) const;  // with no new pause or kill
  bool exclusive_paused_since(Nanos time) const;
  bool truncate_paused_since(Nanos time, Nanos joined_at) const;  // one that may hold up who came then
  bool recovery_paused_since(Nanos time) const;

 private:
  struct NamedStep {
    uint32_t visits = 0;
    bool favourite = false;
    Nanos last_at = 0;
  };
  struct Pause {
    Process* process;
    Nanos end;
    int64_t commits_left;  // by others, after which it ends at one of their named steps
    bool in_exclusive;
    bool in_recovery;     // or removing the side files
    Nanos holds_up_from;  // by a truncate, the handles that came then or later
  };

  bool directed() const { return plan_.strike || !plan_.script.empty(); }
  void follow_script(std::string_view step);
  void strike_at_random();
  void strike(Fault fault);
  void kill_another(const Process& caller);
  void pause(Process& process);
  void end_pause(Pause& pause);
  void end_due_pauses();
  void stall();
  void fail_write_back();
  void evict();
  void note_head_at_failure();
  void note_unstored_bytes();
  int64_t draw_distance();

  World& world_;
  const Plan& plan_;
  Random random_;
  bool enabled_ = true;
  uint32_t faults_ = 0;
  int64_t distance_;
  std::unordered_map<std::string_view, NamedStep> named_steps_;
  size_t cue_ = 0;
  struct Cued {
    const Thread* thread;
    uint64_t steps_left;
    Fault fault;
  };
  std::optional<Cued> cued_;
  std::vector<Pause> pauses_;
  const Process* failing_process_ = nullptr;
  bool only_sync_fails_ = false;
  Nanos disk_full_until_ = 0;
  Nanos last_io_error_ = 0;
  uint64_t head_at_last_failure_ = 0;
  Nanos last_kill_ = 0;
  std::vector<Nanos> stops_;  // the time of each pause and kill
};

}  // namespace wharf::sim
