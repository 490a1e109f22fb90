#include "harness/crew.h"

#include <linux/futex.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <csignal>
#include <future>
#include <thread>

#include "harness/clock.h"
#include "harness/failure.h"
#include "harness/system.h"

namespace bench {
namespace {

// Time for every member to hear of the start, and to go back to sleep.
constexpr uint64_t notice_ns = 30 * millisecond_ns, notice_per_member_ns = millisecond_ns / 10;
constexpr size_t child_result_bytes_max = 1 << 20;

}  // namespace

Crew::Crew(size_t size, bool as_threads, Body body)
    : size_(size), as_threads_(as_threads), body_(std::move(body)), seats_(as_threads ? 1 : size) {}

Crew::~Crew() {
  for (Seat& seat : seats_) seat.signal(SIGKILL);  // so that they die side by side
}

uint64_t Crew::start(uint64_t not_before_ns) {
  for (size_t index = 0; index < seats_.size(); ++index) restart(index);
  for (; signals_->ready < size_; sleep_for(millisecond_ns)) reap();
  signals_->start_ns.set(std::max(now_ns() + notice_ns + size_ * notice_per_member_ns, not_before_ns));
  signals_->has_start = 1;
  syscall(SYS_futex, &signals_->has_start, FUTEX_WAKE, INT_MAX);
  sleep_until(signals_->start_ns.get());
  return signals_->start_ns.get();
}

// Thousands that polled would leave no core to those that are still opening.
uint64_t Crew::await_start() {
  ++signals_->ready;
  while (signals_->has_start == 0) syscall(SYS_futex, &signals_->has_start, FUTEX_WAIT, 0, nullptr);
  sleep_until(signals_->start_ns.get());
  return signals_->start_ns.get();
}

void Crew::restart(size_t member) {
  seats_.at(member) = {std::make_unique<wharf::test::Process>([&] { run_process(member); })};
}

void Crew::run_process(size_t index) {
  prctl(PR_SET_TIMERSLACK, 1);  // the default would add 50 µs to every open-loop wait
  if (as_threads_) {
    std::vector<std::jthread> threads;
    threads.reserve(size_);
    for (size_t member = 0; member < size_; ++member) threads.emplace_back(&Crew::run_member, this, member);
  } else {
    run_member(index);
  }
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
  seats_.at(member).signal(signal);
}

void Crew::Seat::signal(int number) {
  if (!process) return;
  killed |= number == SIGKILL;
  process->signal(number);
}

std::optional<size_t> Crew::reap_one(bool wait) {
  const auto seat = wharf::test::Process::join_any(
      seats_, [](Seat& each) { return each.process.get(); }, wait);
  if (seat == seats_.end()) return std::nullopt;
  const size_t member = seat - seats_.begin();
  const auto process = std::move(seat->process);
  ended_cpu_ns_ += std::chrono::nanoseconds(process->cpu_time()).count();
  seat->killed &= process->was_killed();
  if (seat->killed || process->has_succeeded()) return member;
  signals_->failure.offer(fmt::format("worker {} {}", member, process->ending()));
  throw std::runtime_error(signals_->failure.get());
}

std::vector<size_t> Crew::reap() {
  std::vector<size_t> killed;
  while (const auto member = reap_one(false)) {
    if (seats_[*member].killed) killed.push_back(*member);
  }
  return killed;
}

void Crew::join() {
  while (!process_ids().empty()) reap_one(true);
}

void Crew::kill_all() {
  for (Seat& seat : seats_) seat.signal(SIGKILL);
  join();
  // A member may have been killed between noting its failure and exiting.
  if (const std::string failure = signals_->failure.get(); !failure.empty())
    throw std::runtime_error(failure);
}

std::vector<pid_t> Crew::process_ids() const {
  std::vector<pid_t> ids;
  for (const Seat& seat : seats_) {
    if (seat.process) ids.push_back(seat.id());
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
