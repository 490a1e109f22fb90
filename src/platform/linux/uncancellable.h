#pragma once

#include <pthread.h>

namespace wharf::platform {

// Holds pthread_cancel off for a scope. Cancelling unwinds the stack from inside a system call, which ends
// the process if a destructor made that call. So it waits for the application's own next cancellation point.
class Uncancellable {
 public:
  Uncancellable() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  Uncancellable(const Uncancellable&) = delete;
  Uncancellable& operator=(const Uncancellable&) = delete;
  ~Uncancellable() { pthread_setcancelstate(before_, nullptr); }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace wharf::platform
