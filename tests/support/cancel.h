#pragma once

#include <pthread.h>

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#endif

namespace wharf::test {

// Ends the thread if it has been cancelled. AddressSanitizer does not notice that kind of unwinding, and
// would take the frames that it leaves for live ones.
inline void cancellation_point() {
#ifdef __SANITIZE_ADDRESS__
  __asan_handle_no_return();
#endif
  pthread_testcancel();
}

}  // namespace wharf::test
