#include "node/writer.h"

#include <uv.h>

#include <utility>

namespace wharf::node {

std::chrono::microseconds hand_over_wait() {
  static const std::chrono::microseconds wait{uv_available_parallelism() > 1 ? 100 : 0};
  return wait;
}

void Writer::add(std::function<void()> job) {
  if (!thread_.joinable()) thread_ = std::thread([this] { run(); });
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
  }
  has_work_.notify_one();
}

void Writer::stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_one();
  has_return_.notify_one();
  if (thread_.joinable()) thread_.join();
  jobs_.clear();
}

bool Writer::await_return() {
  const auto awake_until = std::chrono::steady_clock::now() + hand_over_wait();
  while (!is_back_ && std::chrono::steady_clock::now() < awake_until) std::this_thread::yield();
  std::unique_lock lock(mutex_);
  has_return_.wait(lock, [&] { return is_back_ || is_stopping_; });
  return is_back_.exchange(false);
}

bool Writer::give_back() {
  std::unique_lock lock(mutex_);
  const bool has_jobs = !jobs_.empty();
  is_back_ = true;
  lock.unlock();
  has_return_.notify_one();
  return has_jobs;
}

void Writer::run() {
  for (;;) {
    std::unique_lock lock(mutex_);
    has_work_.wait(lock, [&] { return !jobs_.empty() || is_stopping_; });
    if (is_stopping_) return;
    const std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
  }
}

}  // namespace wharf::node
