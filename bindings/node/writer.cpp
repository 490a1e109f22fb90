#include "node/writer.h"

#include <utility>

namespace wharf::node {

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
  std::unique_lock lock(mutex_);
  has_return_.wait(lock, [&] { return is_back_ || is_stopping_; });
  return std::exchange(is_back_, false);
}

void Writer::give_back() {
  {
    const std::lock_guard lock(mutex_);
    is_back_ = true;
  }
  has_return_.notify_one();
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
