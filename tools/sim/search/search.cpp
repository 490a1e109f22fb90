#include "search/search.h"

#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <iostream>
#include <list>

#include "run.h"
#include "support/process.h"
#include "support/shared_memory.h"

namespace wharf::sim {
namespace {

using Clock = std::chrono::steady_clock;

constexpr long worker_kib_max = 400 << 10;
constexpr unsigned run_seconds_max = 600;  // a loop with no step in it never returns to the scheduler

class Pool {
 public:
  explicit Pool(const Search& search) : search_(search) {}

  Report run() {
    while (!finished() || !workers_.empty()) {
      while (!finished() && workers_.size() < search_.jobs) workers_.emplace_back(*this);
      collect_worker();
    }
    return total_;
  }

 private:
  struct Progress {
    std::atomic<uint64_t> taken;
    std::atomic<uint64_t> violations;
  };
  struct Worker {
    explicit Worker(Pool& pool) : process([&] { pool.work(*this); }) {}

    test::Shared<uint64_t> number;  // what it is running
    std::shared_ptr<FILE> report{std::tmpfile(), std::fclose};
    test::Process process;  // last, since it uses the others
  };

  uint64_t last_index() const { return (search_.last - search_.first) / search_.stride; }

  bool finished() const {
    const std::chrono::duration<double> elapsed = Clock::now() - start_;
    return search_.first > search_.last || progress_->taken > last_index() ||
           progress_->violations >= search_.violations_max ||
           (search_.seconds > 0 && elapsed.count() >= search_.seconds);
  }

  void note_violation(Report& report, uint64_t number, const std::string& what) {
    ++progress_->violations;
    // The report may be hours away.
    if (search_.violations_max > 1) std::cerr << concat("found at ", number, ": ", what, "\n");
    report.violations.push_back({number, what, concat(search_.replay, number)});
  }

  void work(const Worker& worker) noexcept {
    // Otherwise each run gives its memory back and the next one faults it in again.
    mallopt(M_MMAP_THRESHOLD, 32 << 20);
    mallopt(M_TRIM_THRESHOLD, 1 << 30);
    Report report;
    for (rusage usage{}; !finished() && usage.ru_maxrss < worker_kib_max; getrusage(RUSAGE_SELF, &usage)) {
      const uint64_t index = progress_->taken++;
      if (index > last_index()) break;
      *worker.number = search_.first + index * search_.stride;
      alarm(run_seconds_max);
      const Outcome outcome = sim::run(search_.plan(*worker.number), search_.settings, report.counters);
      ++report.runs;
      if (!outcome.violation.empty()) note_violation(report, *worker.number, outcome.violation);
    }
    const bool saved = std::fputs(nlohmann::json(report).dump().c_str(), worker.report.get()) >= 0;
    if (!saved || std::fflush(worker.report.get()) != 0) _exit(1);
  }

  void collect_worker() {
    const auto worker = test::Process::join_any(
        workers_, [](Worker& each) { return &each.process; }, true);
    if (worker == workers_.end()) return;
    Report report;
    if (worker->process.has_succeeded()) {
      std::rewind(worker->report.get());
      report = nlohmann::json::parse(worker->report.get());
    } else {
      report.runs = 1;
      note_violation(report, *worker->number, worker->process.ending());
    }
    report.core_seconds += std::chrono::duration<double>(worker->process.cpu_time()).count();
    total_.merge(report);
    workers_.erase(worker);
  }

  const Search& search_;
  Clock::time_point start_ = Clock::now();
  test::Shared<Progress> progress_;
  std::list<Worker> workers_;
  Report total_;
};

}  // namespace

Report search(const Search& search) {
  return Pool(search).run();
}

}  // namespace wharf::sim
