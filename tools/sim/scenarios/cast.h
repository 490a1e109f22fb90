// What the scenarios share. Each file of this folder lists its own.
#pragma once

#include <map>

#include "plan.h"

namespace wharf::sim {

using Scenarios = std::map<std::string, void (*)(Plan&)>;

Scenarios opening_scenarios();
Scenarios handover_scenarios();
Scenarios onlookers_scenarios();
Scenarios naming_scenarios();
Scenarios log_scenarios();
Scenarios zeroing_scenarios();
Scenarios checkpoints_scenarios();
Scenarios snapshots_scenarios();
Scenarios transactions_scenarios();
Scenarios operations_scenarios();
Scenarios history_scenarios();

using Actions = std::initializer_list<std::pair<Action, uint32_t>>;

struct Size {
  int processes = 2;
  int rounds = 1;
  int actions = 40;  // in each round
};

inline void cast(Plan& plan, Size size, Actions actions, Ending ending = Ending::close) {
  plan.processes = size.processes;
  plan.rounds = size.rounds;
  plan.actions_per_round = size.actions;
  plan.actions.set(actions);
  plan.endings.set({{ending, 1}});
}

inline void open_generations_often(Plan& plan) {
  plan.unusual_one_in = 2;
  plan.choices = {"commit.no_rehearsal", "log.early_generation"};
}

}  // namespace wharf::sim
