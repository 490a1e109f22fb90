// A connection's busy handler, as a source of time to wait in Wharf's line of writers.
//
// SQLite tells a VFS nothing of busy_timeout. But its handler sleeps through the VFS, so each sleep can be skipped, and
// spent in the line instead. On a file that has pages, a program's own handler is called otherwise (programs_handler.h).
#pragma once

#include <chrono>
#include <optional>

namespace wharf::sqlite {

struct BusyHandler {
  // Calls it. Zero once it gives up.
  std::chrono::nanoseconds more_time() const;
  // Takes time that was spent in another wait off the busy timeout. Returns how much it took, or nothing once that is up.
  std::optional<std::chrono::nanoseconds> charge(std::chrono::nanoseconds waited) const;
  // For the VFS's xSleep. False if this thread is to sleep after all.
  static bool skips_sleep(int microseconds);

  // As SQLITE_FCNTL_BUSYHANDLER gives them.
  int (*function)(void*) = nullptr;
  void* argument = nullptr;
};

}  // namespace wharf::sqlite
