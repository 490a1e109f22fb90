#include "machine/scheduler.h"

#include <algorithm>
#include <cstdlib>

namespace wharf::sim {

Process& Scheduler::add_process() {
  Process& process = processes_.emplace_back();
  process.id = static_cast<int>(processes_.size()) - 1;
  return process;
}

Thread& Scheduler::add_thread(Process& process, std::function<void()> body) {
  Thread& thread = threads_.emplace_back();
  thread.process = &process;
  thread.id = process.threads_started++;
  thread.priority = random_.next();
  thread.fiber.emplace(std::move(body));
  live_.push_back(&thread);
  return thread;
}

void Scheduler::run() {
  while (!stopped_) {
    current_ = choose();
    current_->fiber->resume();
    if (current_->fiber->finished()) wake(current_, platform::all_waiters);
    if (current_->fiber->finished() || !current_->process->alive) {
      std::erase_if(live_, [](Thread* thread) {
        if (thread->fiber->finished() || !thread->process->alive) thread->fiber.reset();
        return !thread->fiber;
      });
    }
  }
}

void Scheduler::stop() {
  stopped_ = true;
  yield();
  std::abort();
}

void Scheduler::collect_runnable() {
  for (runnable_.clear();; now_ = next_wake_) {
    next_wake_ = INT64_MAX;
    for (Thread* thread : live_) {
      if (!thread->process->alive) continue;
      const Nanos ready = std::max(thread->asleep_until, thread->process->paused_until);
      if (ready <= now_) {
        runnable_.push_back(thread);
      } else {
        next_wake_ = std::min(next_wake_, ready);
      }
    }
    if (!runnable_.empty()) return;
  }
}

Thread* Scheduler::choose() {
  collect_runnable();
  if (const Process* favoured = std::exchange(favoured_, nullptr)) {
    std::erase_if(runnable_, [&](Thread* thread) { return thread->process != favoured; });
    if (runnable_.empty()) return choose();
    turn_steps_left_ = favoured_steps_;
    next_wake_ = INT64_MAX;
  }
  const bool turn_ended = turn_steps_left_ <= 0;
  if (turn_ended) turn_steps_left_ = static_cast<int64_t>(random_.between(1, 2 * schedule_.turn_steps));
  if (!schedule_.by_priority) return runnable_[random_.below(runnable_.size())];
  if (turn_ended && current_ != nullptr) current_->priority = random_.below(current_->priority / 2 + 1);
  if (turn_ended) runnable_[random_.below(runnable_.size())]->priority = random_.next();
  return *std::ranges::max_element(runnable_, {}, &Thread::priority);
}

void Scheduler::wait(const void* address, Nanos timeout, uint32_t channels) {
  Thread& thread = *current_;
  thread.awaited = address;
  thread.channels = channels;
  thread.asleep_until = now_ + timeout;
  yield();
  thread.awaited = nullptr;
}

// A paused waiter can use up a wake, as a real one does when it is stopped on its way out of the call.
int Scheduler::wake(const void* address, int waiters, uint32_t channels) {
  int woken = 0;
  const size_t first = random_.below(live_.size());
  for (size_t index = 0; index < live_.size() && woken < waiters; ++index) {
    Thread& thread = *live_[(first + index) % live_.size()];
    if (thread.awaited != address || (thread.channels & channels) == 0 || !thread.process->alive) continue;
    thread.awaited = nullptr;
    thread.asleep_until = 0;
    next_wake_ = std::min(next_wake_, now_);
    ++woken;
  }
  return woken;
}

void Scheduler::join(const Thread& thread) {
  while (thread.fiber) wait(&thread, second);
}

void Scheduler::resume_first(Process& process, int64_t steps) {
  process.paused_until = now_;
  favoured_ = &process;
  favoured_steps_ = steps;
  next_wake_ = now_;
}

}  // namespace wharf::sim
