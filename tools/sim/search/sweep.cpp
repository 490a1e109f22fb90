#include "search/sweep.h"

#include "search/search.h"

namespace wharf::sim {
namespace {

constexpr std::array swept_faults{Fault::kill, Fault::pause, Fault::cut_power, Fault::fail_call};

Plan short_plan(std::initializer_list<std::pair<Action, uint32_t>> actions, Ending ending, int rounds,
                int actions_per_round) {
  Plan plan{.seed = 1,
            .options = smallest_options(),
            .split_one_in = 1,
            .processes = 2,
            .rounds = rounds,
            .actions_per_round = actions_per_round,
            .keys = 12};
  plan.actions.set(actions);
  plan.endings[ending] = 1;
  return plan;
}

Plan in_small_steps(Plan plan) {
  plan.unusual_one_in = 1;
  plan.choices = {"sweep.small_step"};
  return plan;
}

const std::map<std::string, Plan>& scenarios() {
  using enum Action;
  static const std::map<std::string, Plan> plans{
      {"reset", short_plan({{update, 2}, {begin_and_commit, 2}, {checkpoint, 1}}, Ending::close, 1, 20)},
      {"long-reader", short_plan({{update, 3}, {hold_snapshot, 2}, {checkpoint, 1}}, Ending::close, 1, 24)},
      {"pieces", in_small_steps(short_plan({{update, 6}, {hold_snapshot, 3}, {checkpoint, 1}},
                                           Ending::cut_power, 1, 24))},
      {"open-and-close", short_plan({{update, 2}, {reopen, 1}}, Ending::close_and_keep_main_file, 2, 6)},
      {"recovery", short_plan({{update, 1}, {update_deferred, 1}}, Ending::cut_power, 3, 6)},
      {"large", short_plan({{large_transaction, 2}, {bulk_load, 1}, {exclusive, 1}}, Ending::close, 1, 5)},
  };
  return plans;
}

// In a worker, like every other run, in case the engine crashes.
uint64_t count_steps(const Plan& plan) {
  Report report = search({.plan = [&](uint64_t /*number*/) { return plan; }});
  if (!report.violations.empty()) {
    throw std::runtime_error("a scenario fails with no fault at all: " + report.violations.front().what);
  }
  return report.counters["steps"];
}

}  // namespace

std::vector<std::string> Sweep::scenario_names() {
  std::vector<std::string> names{"all"};
  for (const auto& [name, plan] : scenarios()) names.push_back(name);
  return names;
}

Sweep::Sweep(const std::string& scenario) {
  for (const auto& [name, plan] : scenarios()) {
    if (scenario != name && scenario != "all") continue;
    parts_.push_back({plan, count_steps(plan) * swept_faults.size()});
    cases_ += parts_.back().cases;
  }
}

Plan Sweep::plan(uint64_t number) const {
  auto part = parts_.begin();
  while (number >= part->cases) number -= (part++)->cases;
  const uint64_t steps = part->cases / swept_faults.size();
  Plan plan = part->plan;
  plan.strike = {.step = 1 + number % steps, .fault = swept_faults[number / steps]};
  return plan;
}

}  // namespace wharf::sim
