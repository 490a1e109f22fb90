// The thread that orders one connection's commits, in the order of their coming.
//
// Ordering a commit can wait for other processes, so the JavaScript thread never does it. But an update's body must run
// there, so this thread lends it the transaction, and waits to get it back.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace wharf::node {

// Waking a thread that sleeps takes several times as long as a usual body or commit. So each of the two threads stays awake
// for this long when the other is about to need it, unless they share one core.
std::chrono::microseconds hand_over_wait();

class Writer {
 public:
  Writer() = default;
  Writer(const Writer&) = delete;
  Writer& operator=(const Writer&) = delete;
  ~Writer() { stop(); }

  void add(std::function<void()> job);  // which must not throw
  void stop();                          // drops the jobs that have not begun, and waits for the one that has

  bool await_return();  // for a job that has lent its transaction. False if it is to stop
  bool give_back();     // true if more jobs are waiting

 private:
  void run();

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable has_return_;
  std::deque<std::function<void()>> jobs_;
  std::atomic<bool> is_back_ = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace wharf::node
