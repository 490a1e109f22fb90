#pragma once

#include "gateway/board.h"
#include "gateway/dataset.h"
#include "gateway/schedule.h"
#include "gateway/timeline.h"
#include "harness/cgroup.h"
#include "harness/crew.h"

namespace bench::gateway {

// One run of the gateway, from starting the workers to checking what they left behind.
class Run {
 public:
  // `schedule` must outlive the run.
  Run(const Settings& settings, Dataset& dataset, Schedule& schedule);

  // The figures. "correct" is false, and "failure" says why, after a wrong answer or a worker's failure.
  Json execute();

  // For faults and situations. Each tells the worker's accounting that it is away, and marks the timeline.
  void stop(size_t member, const std::string& mark);
  void resume(size_t member);
  void kill(size_t member);  // workers are started again, guests are not
  void mark(const std::string& text) { timeline_.mark(text); }

  // The disk's longest sync, log resets and file sizes in part of the run.
  Json figures_between(uint64_t begin_ns, uint64_t end_ns) const;

  Board& board() { return board_; }
  const Board& board() const { return board_; }
  Crew& crew() { return crew_; }
  const Store& store() const { return dataset_.store(); }
  // In a member: waits for the run to start.
  void await_start();

 private:
  void run_member(size_t member);
  void watch_log_syncs(size_t member);
  void monitor();
  void drive();
  void restart_killed();
  void measure(Json& figures);

  const Settings& settings_;
  Dataset& dataset_;
  Schedule& schedule_;
  Board board_;
  Timeline timeline_;
  std::optional<Cgroup> memory_group_;
  Crew crew_;
};

// Loads the data if need be, then makes one run.
Json run_gateway(const Settings& settings);

}  // namespace bench::gateway
