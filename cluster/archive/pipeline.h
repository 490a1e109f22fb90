// Runs a few jobs at once, and takes their results in order on the caller's thread.
#pragma once

#include <deque>
#include <functional>
#include <future>

namespace wharf::archive {

// A job's exception comes out of the call that takes its result. The destructor waits for the jobs that are left.
template <class Result>
class Pipeline {
 public:
  Pipeline(size_t width, std::function<void(Result)> take) : width_(width), take_(std::move(take)) {}

  void add(auto job) {
    if (jobs_.size() == width_) take_first();
    jobs_.push_back(std::async(std::launch::async, std::move(job)));
  }
  void finish() {
    while (!jobs_.empty()) take_first();
  }

 private:
  void take_first() {
    Result result = jobs_.front().get();
    jobs_.pop_front();
    take_(std::move(result));
  }

  size_t width_;
  std::function<void(Result)> take_;
  std::deque<std::future<Result>> jobs_;
};

inline constexpr size_t requests_at_once = 12;

}  // namespace wharf::archive
