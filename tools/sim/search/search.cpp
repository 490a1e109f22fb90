#include "search/search.h"

#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <iostream>

#include "run.h"

namespace wharf::sim {
namespace {

using Clock = std::chrono::steady_clock;

constexpr long worker_kib_max = 400 << 10;
constexpr unsigned run_seconds_max = 600;  // a loop with no step in it never returns to the scheduler

// In memory that the workers share with their parent.
template <class T>
std::shared_ptr<T> make_shared_with_workers() {
  void* memory = mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  return {new (memory) T{}, [](T* object) { munmap(object, sizeof(T)); }};
}

class Pool {
 public:
  explicit Pool(const Search& search) : search_(search) {}

  Report run() {
    while (!finished() || !workers_.empty()) {
      while (!finished() && workers_.size() < search_.jobs) start_worker();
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
    std::shared_ptr<uint64_t> number = make_shared_with_workers<uint64_t>();  // what it is running
    std::shared_ptr<FILE> report{std::tmpfile(), std::fclose};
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
    report.violations.push_back({number, what, concat(search_.replay, number)});
  }

  void start_worker() {
    const Worker worker;
    std::cout.flush();
    const pid_t child = fork();
    if (child < 0) throw std::system_error(errno, std::generic_category(), "fork");
    if (child == 0) work(worker);
    workers_.emplace(child, worker);
  }

  [[noreturn]] void work(const Worker& worker) noexcept {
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
    std::cout.flush();
    _exit(saved && std::fflush(worker.report.get()) == 0 ? 0 : 1);
  }

  void collect_worker() {
    int status = 0;
    rusage usage{};
    const auto ended = workers_.extract(wait4(-1, &status, 0, &usage));
    if (ended.empty()) return;
    const Worker& worker = ended.mapped();
    Report report;
    if (status == 0) {
      std::rewind(worker.report.get());
      report = nlohmann::json::parse(worker.report.get());
    } else {
      report.runs = 1;
      note_violation(report, *worker.number,
                     WIFSIGNALED(status) ? concat("crashed: ", strsignal(WTERMSIG(status)))
                                         : concat("exited with status ", WEXITSTATUS(status)));
    }
    for (const timeval& time : {usage.ru_utime, usage.ru_stime}) {
      report.core_seconds += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
    }
    total_.merge(report);
  }

  const Search& search_;
  Clock::time_point start_ = Clock::now();
  std::shared_ptr<Progress> progress_ = make_shared_with_workers<Progress>();
  std::map<pid_t, Worker> workers_;
  Report total_;
};

}  // namespace

Report search(const Search& search) {
  return Pool(search).run();
}

}  // namespace wharf::sim
