// Lets a test under ThreadSanitizer fork while the engine's threads run, and start threads in the child. The
// sanitizer checks nothing in such a child, but must survive it.
#ifdef __SANITIZE_THREAD__

#include <pthread.h>

namespace wharf::test {
namespace {

// The sanitizer still lists the parent's threads, by the addresses of their stacks, and gives up if a new
// thread has one of them. Those stacks are too small to be reused after this. scripts/test keeps them from
// being unmapped.
void avoid_stacks_of_lost_threads() {
  pthread_attr_t attributes;
  size_t stack_bytes = 0;
  pthread_getattr_default_np(&attributes);
  pthread_attr_getstacksize(&attributes, &stack_bytes);
  pthread_attr_setstacksize(&attributes, stack_bytes + (1 << 20));
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

[[maybe_unused]] const int registered = pthread_atfork(nullptr, nullptr, avoid_stacks_of_lost_threads);

}  // namespace
}  // namespace wharf::test

#endif
