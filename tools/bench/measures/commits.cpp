#include "gateway/dataset.h"
#include "harness/clock.h"
#include "harness/floor.h"
#include "harness/store_crew.h"
#include "harness/system.h"
#include "measures/measures.h"

namespace bench {
namespace {

using gateway::Dataset;

void repeat_timed(uint64_t end_ns, Histogram& waits, const std::function<void()>& action) {
  for (uint64_t time_ns = now_ns(); time_ns < end_ns;) {
    action();
    const uint64_t begin_ns = std::exchange(time_ns, now_ns());
    waits.record(time_ns - begin_ns);
  }
}

struct Usage {
  uint64_t cpu_ns;
  uint64_t wake_ups;
};

std::vector<Usage> usage_of(const std::vector<pid_t>& processes) {
  std::vector<Usage> usages(processes.size());
  std::ranges::transform(processes, usages.begin(), [](pid_t process) {
    return Usage{process_cpu_ns(process), process_wake_ups(process)};
  });
  return usages;
}

}  // namespace

Json measure_single_writer(const CommonSettings& settings) {
  const Dataset dataset(settings.directory, settings.store, settings.gb);
  return run_in_child([&] {
    const auto connection = dataset.store().connect(Access::alone);
    Counter counter("single-writer");
    Histogram waits;
    const uint64_t begin_ns = now_ns();
    repeat_timed(begin_ns + from_seconds(settings.seconds), waits,
                 [&] { counter.commit_increment(*connection); });
    Json figures = {{"commits_per_s", per_second(waits.count(), now_ns() - begin_ns)}};
    figures.update(waits.figures());
    figures["ideal_per_s"] =
        std::round(measure_floor(settings.directory, 1, 0, settings.seconds / 10).ideal_per_s);
    return figures;
  });
}

void visit_briefly(const Store& store, Access access, uint64_t end_ns, Histogram& waits) {
  Counter counter("visits");
  repeat_timed(end_ns, waits, [&] { counter.commit_increment(*store.connect(access)); });
}

Json measure_open_commit_close(const CommonSettings& settings) {
  const Dataset dataset(settings.directory, settings.store, settings.gb);
  return run_in_child([&] {
    Histogram waits;
    visit_briefly(dataset.store(), Access::alone, now_ns() + from_seconds(settings.seconds), waits);
    Json figures = {{"commits", waits.count()}};
    figures.update(waits.figures());
    return figures;
  });
}

// Every worker commits once, so that whatever a commit sets going is there, and then holds its handle.
Json measure_idle(const CommonSettings& settings) {
  constexpr uint64_t settle_ns = second_ns;
  const Dataset dataset(settings.directory, settings.store, settings.gb);
  const uint64_t duration_ns = from_seconds(settings.seconds);
  Usage most{};
  const auto rest = [&](Crew& crew, size_t worker, Connection& connection) {
    Counter counter(fmt::format("idle-{}", worker));
    counter.commit_increment(connection);
    sleep_until(crew.await_start() + duration_ns + 2 * settle_ns);
    counter.commit_increment(connection);
  };
  run_on_store(dataset.store(), settings.processes, rest, [&](Crew& crew) {
    sleep_for(settle_ns);
    const std::vector<Usage> before = usage_of(crew.process_ids());
    sleep_for(duration_ns);
    const std::vector<Usage> after = usage_of(crew.process_ids());
    for (size_t index = 0; index < before.size(); ++index) {
      most.cpu_ns = std::max(most.cpu_ns, after[index].cpu_ns - before[index].cpu_ns);
      most.wake_ups = std::max(most.wake_ups, after[index].wake_ups - before[index].wake_ups);
    }
  });
  return {{"processes", settings.processes},
          {"most_cpu_percent", ratio(most.cpu_ns * 100, duration_ns)},
          {"most_wake_ups_per_s", ratio(most.wake_ups, settings.seconds)}};
}

}  // namespace bench
