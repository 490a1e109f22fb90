#include "world.h"

#include <iomanip>
#include <iostream>

#include "check/shared_state.h"

namespace wharf::sim {
namespace {

// Far beyond any run that makes progress.
constexpr uint64_t steps_max = 200'000'000;

}  // namespace

std::vector<platform::Path> door_names(const platform::Path& first) {
  std::vector names{first};
  while (names.size() < 8) names.emplace_back(first.text() + std::to_string(names.size()));
  return names;
}

World::World(const Plan& chosen_plan, const Settings& chosen_settings, Counters& counters)
    : plan(chosen_plan),
      settings(chosen_settings),
      random(plan.seed),
      scheduler(plan.schedule, random.next()),
      history(plan.tables, plan.keys),
      injector(*this, random.next() + (plan.strike ? plan.strike->step : 0)),
      director(scheduler.add_process()),
      counters_(counters) {
  current_ = this;
}

const StoredFile* World::memory_of(const Process& process) {
  for (const int descriptor : process.memories) {
    if (!files.is_open(descriptor)) continue;
    if (const StoredFile& memory = files.description(descriptor).inode->file; !is_an_onlookers(memory))
      return &memory;
  }
  return nullptr;
}

void World::step(Step kind) {
  if (++steps > steps_max) violate("no end after ", steps_max, " steps");
  injector.at_step(kind);
  scheduler.spend(kind == Step::call ? microsecond : 25);
}

void World::count(std::string_view prefix, std::string_view name, uint64_t amount) {
  counter_name_.assign(prefix).append(name);
  counters_[counter_name_] += amount;
}

void World::print(const std::string& line) const {
  const std::string thread = concat("p", scheduler.process().id, ".", scheduler.thread().id);
  std::cout << std::fixed << std::setprecision(3) << std::setw(10)
            << static_cast<double>(now() - second) / millisecond << " ms " << std::setw(6) << thread << "  "
            << line << std::endl;  // NOLINT(performance-avoid-endl): the engine may abort at any time
}

}  // namespace wharf::sim
