#pragma once

#include <map>

#include "gateway/board.h"

namespace bench::gateway {

class Run;

// Something that happens to a gateway while it runs.
class Situation {
 public:
  // What --situation NAME[@SECONDS][:ARGUMENT] asked for, and its place in the run.
  struct Cue {
    std::string name;
    uint64_t duration_ns = 60 * second_ns;
    std::string argument;
    size_t period = 0;
  };

  virtual ~Situation() = default;

  // Before the workers start. Writers must stay ahead of all other roles.
  virtual void adjust_roles(std::vector<Role>& /*roles*/) {}

  // In every member's process, as it starts. Returns whether it has done all of that member's work.
  virtual bool run_member(Run& /*run*/, size_t /*member*/) { return false; }

  // In the driver: a pause ahead, at its beginning, every millisecond after that, and when its time is up.
  virtual void prepare(Run& /*run*/) {}
  virtual void begin(Run& /*run*/) {}
  virtual void tick(Run& /*run*/) {}
  virtual void end(Run& /*run*/) {}
  // Asked once its time is up. The next pause waits for it.
  virtual bool is_over(Run& /*run*/) const { return true; }

  // Whether the situation should leave this writer alone. Those get figures of their own.
  virtual bool is_bystander(const Board& /*board*/, size_t /*worker*/) const { return true; }
  // Once every process has ended. With a "failure" among them, the run fails.
  virtual Json figures(const Run& /*run*/) const { return Json::object(); }

  uint64_t begin_ns(const Board& board) const { return board.periods.begin_ns(cue.period); }
  uint64_t end_ns(const Board& board) const {
    return std::min(board.end_ns(), begin_ns(board) + cue.duration_ns);
  }

  Cue cue;
};

// The situation that one --situation describes.
std::unique_ptr<Situation> make_situation(const Settings& settings, const std::string& description);
// Each situation's name and what it does.
std::map<std::string, std::string> situation_summaries();

}  // namespace bench::gateway
