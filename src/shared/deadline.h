#pragma once

#include <algorithm>
#include <functional>

#include "base/fail.h"
#include "platform/process.h"

namespace wharf {

// When a wait must give up: at a time, or when the application asks.
class Deadline {
 public:
  // `interrupted` may be null or empty, and must outlive this object.
  explicit Deadline(platform::Nanos timeout, const std::function<bool()>* interrupted = nullptr)
      : timeout_(std::min(timeout, forever)), end_(platform::now() + timeout_), interrupted_(interrupted) {}

  static constexpr platform::Nanos forever = INT64_MAX / 4;

  void restart() { end_ = platform::now() + timeout_; }

  // How long to sleep before the next check, given the longest that the caller wants.
  platform::Nanos nap(platform::Nanos longest) const {
    const platform::Nanos limit = std::min(longest, 100 * platform::millisecond);
    return std::clamp<platform::Nanos>(end_ - platform::now(), 0, limit);
  }

  bool passed() const { return platform::now() >= end_; }
  // The application may say so only once, so the answer is kept.
  bool interrupted() const {
    was_interrupted_ = was_interrupted_ || (interrupted_ != nullptr && *interrupted_ && (*interrupted_)());
    return was_interrupted_;
  }

  // Throws Errc::interrupted or Errc::busy if it is time to give up waiting for `what`.
  template <class... Parts>
  void check(std::string_view file, const Parts&... what) const {
    if (interrupted()) fail(Errc::interrupted, file, "interrupted while waiting for ", what...);
    if (passed()) {
      fail(Errc::busy, file, "timed out waiting for ", what...,
           "; nothing was committed, so try again or raise the timeout");
    }
  }

 private:
  platform::Nanos timeout_;
  platform::Nanos end_;
  const std::function<bool()>* interrupted_;
  mutable bool was_interrupted_ = false;
};

}  // namespace wharf
