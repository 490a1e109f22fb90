// Whether a compaction had cause to wait for others, and whether others had cause to wait for it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "machine/scheduler.h"

namespace wharf::sim {

class World;

// Each method is about the calling thread, or its process.
class HoldUps {
 public:
  explicit HoldUps(World& world) : world_(world) {}

  void at_step(std::string_view step);
  void end_action();

  // Whether another has held pages aside since its compaction began to wait for such.
  bool met_held_pages() const;

  // For a process that has announced a truncate: it holds up only handles that came after this time.
  std::optional<Nanos> alone_at(const Process& process) const;
  bool truncate_was_awaited_since(Nanos time) const { return truncate_awaited_at_ >= time; }
  // Commits that raised leaks_version for a table that could not be read, which the choice txn.passes_layer stands for.
  size_t leaks_since(Nanos time) const;

 private:
  World& world_;
  std::set<const Thread*> holders_;  // in their present action
  std::set<const Process*> failed_;  // to let go at the end of one
  std::map<const Thread*, bool> met_holder_;
  std::set<const Thread*> cannot_punch_;
  std::map<const Process*, Nanos> alone_at_;
  Nanos truncate_awaited_at_ = 0;
  std::set<const Thread*> building_leak_, ordering_leak_, displaced_leak_;
  std::vector<Nanos> leaked_at_;
};

}  // namespace wharf::sim
