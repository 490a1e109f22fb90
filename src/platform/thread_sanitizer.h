// All that ThreadSanitizer is told about the engine. In other builds this does nothing.
#pragma once

#if defined(__SANITIZE_THREAD__)
#define WHARF_THREADS_SANITIZED
#elif defined(__has_feature)
#if __has_feature(thread_sanitizer)
#define WHARF_THREADS_SANITIZED
#endif
#endif

#ifdef WHARF_THREADS_SANITIZED
#include <sanitizer/tsan_interface.h>

extern "C" void AnnotateIgnoreReadsBegin(const char* file, int line);
extern "C" void AnnotateIgnoreReadsEnd(const char* file, int line);
#endif

namespace wharf::platform {

__extension__ using Wide = unsigned __int128;

#ifdef WHARF_THREADS_SANITIZED

// Hides a copy that may race, and that its caller verifies afterwards. This hides writes too.
inline void may_race(const auto& copy) {
  AnnotateIgnoreReadsBegin(__FILE__, __LINE__);
  copy();
  AnnotateIgnoreReadsEnd(__FILE__, __LINE__);
}

// The sanitizer would replace the instruction with two stores under a lock of its own, which other processes
// and plain loads do not take. So the instruction stays, and the sanitizer is told what it orders.
[[gnu::noinline, gnu::no_sanitize_thread]] inline bool compare_and_swap(Wide& word, Wide expected,
                                                                        Wide desired) {
  __tsan_release(&word);
  const bool swapped = __sync_bool_compare_and_swap(&word, expected, desired);
  __tsan_acquire(&word);
  return swapped;
}

#else

inline void may_race(const auto& copy) {
  copy();
}

inline bool compare_and_swap(Wide& word, Wide expected, Wide desired) {
  return __sync_bool_compare_and_swap(&word, expected, desired);
}

#endif

}  // namespace wharf::platform
