#include "crowd.h"

#include <array>
#include <atomic>
#include <list>
#include <utility>

#include "harness/clock.h"
#include "support/child.h"

namespace bench {
namespace {

using namespace wharf::test;

constexpr double buckets_per_doubling = 16;

struct Tally {
  std::atomic<size_t> ready;
  std::atomic<uint64_t> end_ns;
  std::atomic<int64_t> commits;
  // Of the first group.
  std::atomic<int64_t> steps;  // that ended in time
  std::atomic<int64_t> refused;
  std::atomic<uint64_t> cpu_ns;
  std::array<std::atomic<int64_t>, 1024> waits;
};

void work(const Store& store, const Group& group, bool is_measured, uint64_t seed, Tally& tally) {
  SqlConnection sql = store.connect();
  Port port(sql, store.rows, seed);
  port.read();
  for (++tally.ready; tally.end_ns == 0;) sleep_for(millisecond_ns);
  const uint64_t cpu_before = now_ns(CLOCK_PROCESS_CPUTIME_ID);
  std::vector<int64_t> waits(tally.waits.size());
  int64_t in_time = 0;
  for (uint64_t began = now_ns(); began < tally.end_ns;) {
    try {
      group.step(store, sql, port);
      const uint64_t now = now_ns();
      ++waits[std::ceil(std::log2(now - std::exchange(began, now) + 1) * buckets_per_doubling)];
      if (now < tally.end_ns) ++in_time;
      if (group.writes) ++tally.commits;
    } catch (const SqlError& error) {
      if ((error.code & 0xFF) != SQLITE_BUSY) throw;
      if (sqlite3_get_autocommit(sql.get()) == 0) sql.run("rollback");
      if (is_measured) ++tally.refused;
      began = now_ns();
    }
  }
  if (!is_measured) return;
  tally.cpu_ns += now_ns(CLOCK_PROCESS_CPUTIME_ID) - cpu_before;
  tally.steps += in_time;
  for (size_t bucket = 0; bucket < waits.size(); ++bucket) tally.waits[bucket] += waits[bucket];
}

// Rounded up, by at most 4.4%.
double quantile_ms(const Tally& tally, double quantile) {
  double left =
      quantile * static_cast<double>(std::accumulate(tally.waits.begin(), tally.waits.end(), int64_t{0}));
  size_t bucket = 0;
  while ((left -= static_cast<double>(tally.waits[bucket])) > 0) ++bucket;
  return std::exp2(static_cast<double>(bucket) / buckets_per_doubling) / 1e6;
}

}  // namespace

SqlConnection Store::connect() const {
  SqlConnection sql(path, name == "wharf" ? "wharf" : "unix", 5000);
  sql.run("pragma journal_mode = wal; pragma synchronous = " + (name == "wharf" ? "full" : name));
  return sql;
}

Figures run_crowd(Store& store, const std::vector<Group>& groups, double seconds) {
  const Shared<Tally> tally;
  std::list<Process> processes;
  for (const Group& group : groups) {
    for (int index = 0; index < group.processes; ++index) {
      const uint64_t seed = mix(store.commits, processes.size());
      processes.emplace_back([&] { work(store, group, &group == groups.data(), seed, *tally); });
    }
  }
  if (!eventually([&] { return tally->ready == processes.size(); }))
    throw std::runtime_error("a worker did not start");
  tally->end_ns = now_ns() + from_seconds(seconds);
  for (Process& process : processes) {
    process.join();
    if (!process.has_succeeded()) throw std::runtime_error("a worker " + process.ending());
  }
  store.commits += tally->commits;
  SqlConnection sql = store.connect();
  if (tally->commits != 0 && Port(sql, store.rows, 0).audit() != store.commits)
    throw std::runtime_error("the commits in the database are not those that were acknowledged");
  const auto steps = static_cast<double>(tally->steps);
  return {steps / seconds, quantile_ms(*tally, 0.99), quantile_ms(*tally, 1),
          static_cast<double>(tally->cpu_ns) / 1e3 / steps, tally->refused};
}

}  // namespace bench
