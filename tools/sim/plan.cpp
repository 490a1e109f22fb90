#include "plan.h"

#include <algorithm>

#include "base/fail.h"
#include "focus.h"
#include "log/second_copy.h"
#include "scenario.h"
#include "standbys/director.h"

namespace wharf::sim {
namespace {

// Gives each enumerator its usual weight, a few times more, or none.
template <class Enum>
Weights<Enum> vary(Random& random, std::initializer_list<std::pair<Enum, uint32_t>> usual) {
  Weights<Enum> weights;
  for (const auto& [which, weight] : usual) weights[which] = weight * random.pick({0, 0, 0, 1, 1, 4});
  return weights;
}

void choose_options(Plan& plan, Random& random) {
  Geometry& geometry = plan.options.geometry = Geometry::tiny();
  geometry.page_bytes = random.pick({512, 512, 1024, 1024, 1024, 2048});
  geometry.segment_bytes = geometry.page_bytes * random.pick({32, 32, 32, 64});
  geometry.index_buckets = random.pick({1, 4, 16, 256});
  geometry.checkpoint_bytes = geometry.segment_bytes / random.pick({1, 2, 4, 8}) * 8 / 3;
  geometry.cache_pages = random.pick({8, 8, 64});
  plan.options.log_bytes_max = segment_stride(geometry.segment_bytes) * random.pick({8, 8, 16, 1024});
  if (random.one_in(6)) plan.options.retained_bytes_max = random.scaled(4 << 10, 1 << 20);
  const Nanos timeout = random.one_in(12) ? random.pick({1, 20}) * millisecond : patient_timeout;
  plan.options.timeout = std::chrono::nanoseconds(timeout);
}

void choose_workload(Plan& plan, Random& random) {
  plan.processes = random.pick({1, 2, 2, 3, 3, 3, 4, 4, 6});
  plan.containers = random.pick({1, 1, 2, 4});
  plan.threads_max = random.pick({1, 1, 1, 2, 3});
  plan.read_only_one_in = random.pick({0, 0, 0, 4});
  plan.interrupt_one_in = random.one_in(10) ? random.pick({3, 30}) : 0;
  plan.rounds = random.pick({1, 1, 2, 3, 5});
  plan.actions_per_round = static_cast<int>(random.scaled(40, 300)) / plan.rounds;
  plan.actions = vary<Action>(random, {{Action::update, 20},
                                       {Action::update_deferred, 10},
                                       {Action::update_many, 4},
                                       {Action::begin_and_commit, 20},
                                       {Action::exclusive, 3},
                                       {Action::blind_write, 20},
                                       {Action::large_transaction, 1},
                                       {Action::bulk_load, 1},
                                       {Action::change_tables, 1},
                                       {Action::read, 10},
                                       {Action::read_everything, 2},
                                       {Action::hold_snapshot, 6},
                                       {Action::checkpoint, 6},
                                       {Action::reopen, 3},
                                       {Action::inspect, 1}});
  plan.actions[random.pick({Action::update, Action::begin_and_commit, Action::blind_write})] += 20;
  plan.endings.values = {1, 1, 1, 2};
  plan.tables = random.pick({1, 1, 2, 3});
  plan.keys = static_cast<Key>(random.scaled(4, 200));
  plan.key_bytes_max = random.pick({4U, 4U, 24U, plan.options.geometry.page_bytes / 8});
  plan.value_bytes_max = random.pick({16, 120, 120, 400, 400, 1500});
  plan.huge_value_one_in = random.pick({0, 0, 0, 40, 200});
  plan.operations_max = random.pick({1, 3, 3, 6, 12});
}

void choose_faults(Plan& plan, Random& random) {
  plan.faults = vary<Fault>(random, {{Fault::kill, 6},
                                     {Fault::pause, 16},
                                     {Fault::cut_power, 4},
                                     {Fault::stall_thread, 12},
                                     {Fault::kill_another, 3},
                                     {Fault::kill_all, 1}});
  if (random.one_in(4)) {
    plan.faults[Fault::fail_call] = random.pick({0, 8, 16});
    plan.faults[Fault::fail_write_back] = random.pick({0, 0, 8});
    plan.faults[Fault::fill_disk] = random.pick({0, 0, 4});
    plan.misread_one_in = random.pick({0, 0, 3, 20});
  }
  if (!random.one_in(8)) plan.faults[random.pick({Fault::pause, Fault::pause, Fault::stall_thread})] += 8;
  plan.fault_steps = random.pick({0, 300, 1000, 5000});
  plan.aim_one_in = random.pick({0, 3, 10});
  plan.favourite_one_in = random.pick({0, 4, 10, 10, 20});
  plan.faults_max = random.pick({4, 16, 64, 64});
}

template <class Enum>
std::string weights_text(const Weights<Enum>& weights) {
  std::string text;
  for (const uint32_t weight : weights.values) text += concat(" ", weight);
  return text;
}

}  // namespace

Options smallest_options() {
  Options options;
  options.geometry = {.page_bytes = 512,
                      .segment_bytes = 16 << 10,
                      .index_buckets = 4,
                      .checkpoint_bytes = (32 << 10) / 3,
                      .cache_pages = 8};
  options.timeout = std::chrono::nanoseconds(patient_timeout);
  return options;
}

Plan random_plan(uint64_t seed, const std::string& focus) {
  Random random(seed);
  Plan plan{.seed = random.next()};
  choose_options(plan, random);
  choose_workload(plan, random);
  choose_faults(plan, random);
  plan.schedule = {.by_priority = random.one_in(2),
                   .turn_steps = static_cast<uint32_t>(random.scaled(2, 1000))};
  plan.sync_time = random.pick({10, 100, 100, 2000}) * microsecond;
  plan.unusual_one_in = random.pick({0, 3, 10, 50});
  plan.split_one_in = random.pick({0, 2, 8});
  plan.barred_one_in = plan.seed % 3;
  plan.copy_one_in = plan.seed % 4 == 0 ? 1 : 0;
  plan.rollback_sign_one_in = plan.seed % 7 == 0 ? 8 : 0;
  static const std::vector<std::string> focuses = focus_names();
  static const std::vector<std::string> scenarios = scenario_names();
  const std::vector<std::string>& names = random.one_in(4) ? scenarios : focuses;
  const uint64_t drawn = random.below(2 * names.size());
  plan.focus = focus.empty() && drawn < names.size() ? names[drawn] : focus;
  plan.rot_one_in = Random(plan.seed).pick({0, 0, 0, 0, 40, 400});
  if (std::ranges::binary_search(scenarios, plan.focus)) {
    apply_scenario(plan);
  } else if (!plan.focus.empty()) {
    apply_focus(plan, random);
  }
  if (std::ranges::count(plan.targets, "checkpoint.") != 0)
    plan.targets.insert(plan.targets.end(), {"checkpoint_step.", "room."});
  return plan;
}

void add_onlookers(Plan& plan) {
  if (is_cluster(plan) || plan.focus == "twins") return;
  plan.read_only_one_in = 2;
  plan.barred_one_in = 1;
  ++plan.processes;
}

std::string to_string(const Plan& plan) {
  const Geometry& geometry = plan.options.geometry;
  return concat(
      "pages of ", geometry.page_bytes, " bytes, segments of ", geometry.segment_bytes, ", ",
      geometry.index_buckets, " buckets, a checkpoint every ", geometry.checkpoint_bytes, ", log cap ",
      plan.options.log_bytes_max, ", retention cap ", plan.options.retained_bytes_max, ", timeout ",
      plan.options.timeout.count() / millisecond, " ms\n", plan.processes, " processes of up to ",
      plan.threads_max, " clients, ", plan.rounds, " rounds of ", plan.actions_per_round, " actions, ",
      plan.tables, " tables of ", plan.keys, " keys, ", plan.schedule.by_priority ? "priority" : "uniform",
      " turns of ", plan.schedule.turn_steps, " steps\naction weights", weights_text(plan.actions),
      ", fault weights", weights_text(plan.faults),
      plan.request_time == 0 ? "" : concat(", disk requests of ", plan.request_time / microsecond, " us"),
      plan.rot_one_in == 0 ? "" : ", one copy of the log rots", plan.focus.empty() ? "" : ", focus on ",
      plan.focus);
}

}  // namespace wharf::sim
