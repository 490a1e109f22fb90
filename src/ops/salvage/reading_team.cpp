#include "ops/salvage/reading_team.h"

#include <mutex>

#include "base/hooks.h"

namespace wharf::ops {

using platform::millisecond;

ReadingTeam::ReadingTeam(Handle& handle, LogPosition snapshot, uint32_t size, Meter& meter)
    : meter_(meter), page_bytes_(handle.log().region().page_bytes()) {
  while (members_.size() < size) {
    Member& member = members_.emplace_back();
    handle.errors().attempt("thread.start", [&] {
      member.lane = handle.cold_lane();
      if (member.lane->pin_at(snapshot)) member.thread.emplace([this, &member] { serve(*member.lane); });
    });
    if (!member.thread) {
      members_.pop_back();
      return;
    }
  }
}

void ReadingTeam::start(Job job) {
  reached("check.starts_job");
  started_.emplace_back(std::make_shared<Task>())->job = std::move(job);
  const std::lock_guard lock(mutex_);
  waiting_.push_back(started_.back());
  news_.fetch_add(1);
  platform::futex_wake(news_, 1);
}

void ReadingTeam::await_oldest() {
  const Task& task = *started_.front();
  while (task.is_done.load() == 0) {
    meter_.check_interrupted();
    platform::futex_wait(task.is_done, 0, 100 * millisecond);
  }
  const uint64_t pages = task.pages_read;
  started_.pop_front();
  meter_.add(pages * page_bytes_);
}

ReadingTeam::~ReadingTeam() {
  {
    const std::lock_guard lock(mutex_);
    is_ending_ = true;
    news_.fetch_add(1);
  }
  platform::futex_wake(news_);
  members_.clear();
}

std::shared_ptr<ReadingTeam::Task> ReadingTeam::next_task() {
  for (;;) {
    std::unique_lock lock(mutex_);
    if (is_ending_) return nullptr;
    if (!waiting_.empty()) {
      std::shared_ptr<Task> task = std::move(waiting_.front());
      waiting_.pop_front();
      return task;
    }
    const uint32_t news = news_.load();
    lock.unlock();
    platform::futex_wait(news_, news, platform::second);
  }
}

// The caller does again what a job has left undone, and so meets its error.
void ReadingTeam::serve(Lane& lane) {
  while (const std::shared_ptr<Task> task = next_task()) {
    unrecorded("the caller does the job again, and meets it itself",
               [&] { task->pages_read = task->job(lane); });
    task->is_done.store(1);
    platform::futex_wake(task->is_done);
  }
}

}  // namespace wharf::ops
