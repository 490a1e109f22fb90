#pragma once

#include "gateway/situation.h"

namespace bench::gateway {

// Plays a run's situations in turn, with a pause before each, and ends the run one pause after the last.
class Schedule {
 public:
  explicit Schedule(const Settings& settings);

  void adjust_roles(std::vector<Role>& roles) const;
  // Returns whether a situation has done all of this member's work.
  bool run_member(Run& run, size_t member) const;
  void tick(Run& run, uint64_t time_ns);
  // An array with each situation's figures.
  Json figures(const Run& run) const;

 private:
  enum class Stage { unplanned, awaited, playing, ending };

  std::vector<std::unique_ptr<Situation>> situations_;
  size_t current_ = 0;
  Stage stage_ = Stage::unplanned;
};

}  // namespace bench::gateway
