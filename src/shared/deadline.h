#pragma once

#include <algorithm>
#include <chrono>
#include <functional>
#include <mutex>
#include <utility>

#include "base/fail.h"
#include "platform/process.h"

namespace wharf {

// The Errc::busy of a Deadline, whose message advises trying again.
struct TimedOut : Error {
  using Error::Error;
};

// When a call must give up: at a time, or when the application asks. One serves the whole call, so all its
// waits add up. Work that gets the call nearer to its end is no wait, and the caller discounts it.
class Deadline {
 public:
  // `interrupted` may be null or empty, and must outlive this object.
  explicit Deadline(platform::Nanos timeout, const std::function<bool()>* interrupted = nullptr)
      : timeout_(std::min(timeout, forever)), end_(platform::now() + timeout_), interrupted_(interrupted) {}

  static constexpr platform::Nanos forever = INT64_MAX / 4;
  // For waits that nap in shorter steps or not at all, since asking the application may be dear.
  static constexpr platform::Nanos poll_interval = 50 * platform::millisecond;

  // A second bound from now, which nothing puts off. A flush still gets its time.
  void limit_to(platform::Nanos limit) { limit_ = limit < forever ? platform::now() + limit : forever; }
  void check_limit(std::string_view file, std::string_view what) const {
    if (platform::now() >= limit_) check(file, what);
  }

  void restart() { end_ = platform::now() + timeout_; }
  void discount(platform::Nanos own_work) {
    end_ += own_work;
    discounted_ += own_work;
  }
  platform::Nanos discounted() const { return discounted_; }
  // How long the call and all its steps have waited for exclusive transactions. That is never its own work.
  platform::Nanos held_up() const { return whole_call().held_up_; }
  void note_held_up(platform::Nanos wait) const { whole_call().held_up_ += wait; }
  // See ExclusiveOptions::more_time, which must outlive this object.
  void extend_by(const std::function<std::chrono::nanoseconds()>& more_time) { more_time_ = &more_time; }

  // For one step of the call, with a limit of its own. An interruption of the step is one of the call, so it
  // is heard again even if the step's failure is ignored. It must not outlive this object.
  Deadline for_step(platform::Nanos timeout) const {
    Deadline step(timeout);
    step.call_ = this;
    return step;
  }
  // Giving up on a flush leaves the outcome unknown, which is worse than being late. So a commit that was
  // ordered at the last moment still gets half the timeout.
  Deadline for_flush() const {
    Deadline step = for_step(std::max(left(), timeout_ / 2));
    step.is_for_flush_ = true;
    return step;
  }
  bool is_for_flush() const { return is_for_flush_; }
  platform::Nanos timeout() const { return timeout_; }

  platform::Nanos left() const {
    return std::max<platform::Nanos>(std::min(end_, limit_) - platform::now(), 0);
  }
  // How long to sleep before the next check, given the longest that the caller wants.
  platform::Nanos nap(platform::Nanos longest) const { return std::min({longest, left(), nap_max_}); }
  // For a sleeper who is sure to be woken, unless something has gone wrong. A call that can be interrupted keeps its short naps.
  void allow_long_naps(bool allows) {
    const std::function<bool()>* const ask = whole_call().interrupted_;
    nap_max_ = allows && (ask == nullptr || !*ask) ? long_nap_max : usual_nap_max;
  }

  bool passed() const {
    const platform::Nanos now = platform::now();
    return now >= limit_ || (now >= end_ && !try_extend());
  }
  // Every wait looks more often than this, so one that is this late was paused.
  bool passed_long_ago() const { return platform::now() - end_ > 500 * platform::millisecond; }
  // The application may say so only once, so the answer is kept.
  bool interrupted() const {
    if (call_ != nullptr) return call_->interrupted();
    was_interrupted_ = was_interrupted_ || (interrupted_ != nullptr && *interrupted_ && (*interrupted_)());
    return was_interrupted_;
  }

  template <class... Parts>
  void check_interrupted(std::string_view file, const Parts&... what) const {
    if (interrupted()) fail(Errc::interrupted, file, "interrupted while waiting for ", what...);
  }

  // Throws Errc::interrupted or Errc::busy if it is time to give up waiting for `what`.
  template <class... Parts>
  void check(std::string_view file, const Parts&... what) const {
    check_interrupted(file, what...);
    if (passed()) {
      fail<TimedOut>(Errc::busy, file, "timed out waiting for ", what...,
                     "; nothing was committed, so try again or raise the timeout");
    }
  }

  // For a mutex that another thread may hold through a long step. A short one is waited out in any case.
  [[nodiscard]] std::unique_lock<platform::Mutex> lock(platform::Mutex& mutex, std::string_view file,
                                                       std::string_view what) const {
    if (!mutex.try_lock()) {
      const platform::Nanos check_from = platform::now() + poll_interval;
      while (!mutex.try_lock_within(poll_interval)) {
        if (platform::now() >= check_from) check(file, what);
      }
    }
    return {mutex, std::adopt_lock};
  }

  // Takes back the discount for `work` that others spoilt and that left the call no better placed, and then
  // checks. One piece may outlast the timeout through nobody's fault, so it takes several to end a call.
  void count_setback(platform::Nanos work, std::string_view file, std::string_view what) {
    end_ -= std::min(work, timeout_ / setbacks_min);
    if (++setbacks_ >= setbacks_min) check(file, what);
  }

 private:
  static constexpr platform::Nanos setbacks_min = 8;
  static constexpr platform::Nanos usual_nap_max = 100 * platform::millisecond;
  static constexpr platform::Nanos long_nap_max = 400 * platform::millisecond;

  const Deadline& whole_call() const { return call_ != nullptr ? call_->whole_call() : *this; }

  bool try_extend() const {
    const platform::Nanos more = more_time_ != nullptr ? std::min((*more_time_)().count(), forever) : 0;
    if (more > 0) {
      end_ = platform::now() + more;
    } else {
      more_time_ = nullptr;
    }
    return more > 0;
  }

  platform::Nanos timeout_;
  mutable platform::Nanos end_;
  platform::Nanos limit_ = forever;
  platform::Nanos nap_max_ = usual_nap_max;
  mutable const std::function<std::chrono::nanoseconds()>* more_time_ = nullptr;
  const std::function<bool()>* interrupted_;
  const Deadline* call_ = nullptr;
  platform::Nanos discounted_ = 0;
  mutable platform::Nanos held_up_ = 0;
  platform::Nanos setbacks_ = 0;
  mutable bool was_interrupted_ = false;
  bool is_for_flush_ = false;
};

// Tells a busy loop when to check its deadline: once in each poll_interval, counting from the first call.
class Poller {
 public:
  bool is_due(platform::Nanos now) {
    return now >= due_at_ && std::exchange(due_at_, now + Deadline::poll_interval) != 0;
  }

 private:
  platform::Nanos due_at_ = 0;
};

}  // namespace wharf
