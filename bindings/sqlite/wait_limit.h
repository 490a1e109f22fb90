// Ends the calling thread's waits in the engine early. The handle's own timeout is for the disk, and is shared with other
// connections.
#pragma once

#include <functional>
#include <utility>

namespace wharf::sqlite {

// It governs the calling thread while it lasts.
class WaitLimit {
 public:
  explicit WaitLimit(std::function<bool()> has_passed)
      : has_passed_(std::move(has_passed)), outer_(std::exchange(current_, this)) {}
  WaitLimit(const WaitLimit&) = delete;
  WaitLimit& operator=(const WaitLimit&) = delete;
  ~WaitLimit() { current_ = outer_; }

  static WaitLimit* exchange_current(WaitLimit* next) { return std::exchange(current_, next); }
  static bool is_over() {
    return current_ != nullptr && current_->has_passed_();
  }  // for Options::interrupted

 private:
  static inline thread_local WaitLimit* current_ = nullptr;

  std::function<bool()> has_passed_;
  WaitLimit* outer_;
};

}  // namespace wharf::sqlite
