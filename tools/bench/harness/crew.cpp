#include "harness/crew.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <future>
#include <thread>

#include "harness/clock.h"
#include "harness/failure.h"
#include "harness/system.h"

namespace bench {
namespace {

constexpr uint64_t start_poll_ns = 10 * millisecond_ns;
constexpr size_t child_result_bytes_max = 1 << 20;

uint64_t to_ns(timeval time) {
  return time.tv_sec * second_ns + time.tv_usec * 1000;
}

}  // namespace

Crew::Crew(size_t size, bool as_threads, Body body)
    : size_(size), as_threads_(as_threads), body_(std::move(body)), processes_(as_threads ? 1 : size) {}

Crew::~Crew() {
  for (const pid_t id : process_ids()) kill(id, SIGKILL);
  for (const pid_t id : process_ids()) waitpid(id, nullptr, 0);
}

uint64_t Crew::start() {
  for (size_t index = 0; index < processes_.size(); ++index) restart(index);
  for (; signals_->ready < size_; sleep_for(millisecond_ns)) reap();
  signals_->start_ns.set(now_ns() + 3 * start_poll_ns);
  sleep_until(signals_->start_ns.get());
  return signals_->start_ns.get();
}

uint64_t Crew::await_start() {
  ++signals_->ready;
  while (signals_->start_ns.get() == 0) sleep_for(start_poll_ns);
  sleep_until(signals_->start_ns.get());
  return signals_->start_ns.get();
}

void Crew::restart(size_t member) {
  const pid_t driver = getpid();
  std::fflush(nullptr);
  const pid_t child = checked(fork(), "start a process");
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != driver) _exit(1);
    prctl(PR_SET_TIMERSLACK, 1);  // the default would add 50 µs to every open-loop wait
    run_process(member);
  }
  processes_.at(member) = {child, false};
}

void Crew::run_process(size_t index) {
  if (as_threads_) {
    std::vector<std::jthread> threads;
    threads.reserve(size_);
    for (size_t member = 0; member < size_; ++member) threads.emplace_back(&Crew::run_member, this, member);
  } else {
    run_member(index);
  }
  _exit(0);
}

void Crew::run_member(size_t member) {
  try {
    body_(member);
    returned_[member].set(true);
  } catch (const std::exception& error) {
    signals_->failure.offer(size_ == 1 ? error.what() : fmt::format("worker {}: {}", member, error.what()));
    _exit(1);
  }
}

void Crew::send(size_t member, int signal) {
  if (as_threads_) throw std::runtime_error("this engine runs as threads, which cannot be stopped or killed");
  signal_process(processes_.at(member), signal);
}

void Crew::signal_process(Process& process, int signal) {
  if (process.id == 0) return;
  process.killed |= signal == SIGKILL;
  kill(process.id, signal);
}

std::vector<size_t> Crew::reap() {
  std::vector<size_t> killed;
  int status = 0;
  rusage usage{};
  for (pid_t ended = 0; (ended = wait4(-1, &status, WNOHANG, &usage)) > 0;) {
    const auto process = std::ranges::find(processes_, ended, &Process::id);
    if (process == processes_.end()) continue;
    const size_t member = process - processes_.begin();
    process->id = 0;
    ended_cpu_ns_ += to_ns(usage.ru_utime) + to_ns(usage.ru_stime);
    if (process->killed && WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) {
      killed.push_back(member);
    } else if (status != 0) {
      signals_->failure.offer(WIFSIGNALED(status)
                                  ? fmt::format("worker {} died: {}", member, strsignal(WTERMSIG(status)))
                                  : fmt::format("worker {} exited with {}", member, WEXITSTATUS(status)));
      throw std::runtime_error(signals_->failure.get());
    }
  }
  return killed;
}

void Crew::join() {
  while (!process_ids().empty()) {
    siginfo_t ended{};
    waitid(P_ALL, 0, &ended, WEXITED | WNOWAIT);
    reap();
  }
}

void Crew::kill_all() {
  for (Process& process : processes_) signal_process(process, SIGKILL);
  join();
  // A member may have been killed between noting its failure and exiting.
  if (const std::string failure = signals_->failure.get(); !failure.empty())
    throw std::runtime_error(failure);
}

std::vector<pid_t> Crew::process_ids() const {
  std::vector<pid_t> ids;
  for (const Process& process : processes_) {
    if (process.id != 0) ids.push_back(process.id);
  }
  return ids;
}

uint64_t Crew::cpu_ns() const {
  uint64_t total_ns = ended_cpu_ns_;
  for (const pid_t id : process_ids()) total_ns += process_cpu_ns(id);
  return total_ns;
}

Json run_in_child(const std::function<Json()>& body) {
  const SharedArray<char> result(child_result_bytes_max);
  Crew crew(1, false, [&](size_t /*member*/) { body().dump().copy(result.data(), result.size() - 1); });
  crew.restart(0);
  crew.join();
  return Json::parse(result.data());
}

void run_in_parallel(size_t parts, const std::function<std::function<void(size_t part)>()>& make_work) {
  std::atomic<size_t> next_part = 0;
  std::vector<std::future<void>> threads(std::min(parts, usable_cores()));
  for (auto& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      const auto work = make_work();
      for (size_t part = 0; (part = next_part++) < parts;) work(part);
    });
  }
  for (auto& thread : threads) thread.get();
}

}  // namespace bench
