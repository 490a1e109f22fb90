// Threads that read one snapshot for a check, each through a lane of its own.
#pragma once

#include <deque>

#include "handle/handle.h"
#include "ops/meter.h"
#include "tree/check.h"

namespace wharf::ops {

class ReadingTeam final : public tree::Helpers {
 public:
  // A lane has only just taken that snapshot. The team is smaller if a lane or a thread is not to be had.
  ReadingTeam(Handle& handle, LogPosition snapshot, uint32_t size, Meter& meter);
  ~ReadingTeam() override;

  bool is_empty() const { return members_.empty(); }
  size_t jobs_max() const override { return jobs_per_member * members_.size(); }
  void start(Job job) override;
  void await_oldest() override;

 private:
  static constexpr size_t jobs_per_member = 3;

  struct Task {
    Job job;
    uint64_t pages_read = 0;
    platform::Atomic<uint32_t> is_done{};
  };
  struct Member {
    std::unique_ptr<Lane> lane;
    std::optional<platform::Thread> thread;
  };

  void serve(Lane& lane);
  std::shared_ptr<Task> next_task();

  Meter& meter_;
  uint32_t page_bytes_;
  std::deque<std::shared_ptr<Task>> started_;  // the caller's
  platform::Mutex mutex_;
  std::deque<std::shared_ptr<Task>> waiting_;  // under mutex_
  bool is_ending_ = false;                     // under mutex_
  platform::Atomic<uint32_t> news_{};
  std::deque<Member> members_;
};

}  // namespace wharf::ops
