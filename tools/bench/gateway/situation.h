#pragma once

#include <map>

#include "gateway/board.h"

namespace bench::gateway {

class Run;

// Something that happens to a gateway while it runs. This base class is the plain workload.
class Situation {
 public:
  virtual ~Situation() = default;

  // Before the workers start. Writers must stay ahead of all other roles.
  virtual void adjust_roles(std::vector<Role>& /*roles*/) {}

  // In a member's process: opens the store, calls Run::await_start and works.
  virtual void run_member(Run& run, size_t member);

  // In the driver: at --situation-at, every millisecond after it, and --situation-seconds after it.
  virtual void begin(Run& /*run*/) {}
  virtual void tick(Run& /*run*/) {}
  virtual void end(Run& /*run*/) {}

  // Whether the situation should leave this writer alone. Those get figures of their own.
  virtual bool is_bystander(const Board& /*board*/, size_t /*worker*/) const { return true; }
  // Once every process has ended.
  virtual Json figures(const Board& /*board*/) const { return Json::object(); }
};

// The situation that `settings` names.
std::unique_ptr<Situation> make_situation(const Settings& settings);
// Each situation's name and what it does.
std::map<std::string, std::string> situation_summaries();

}  // namespace bench::gateway
