// A connection's busy handler, as a source of time to wait in Wharf's line of writers.
//
// SQLite tells a VFS nothing of busy_timeout. But its handler sleeps through the VFS, so each sleep can be skipped, and
// spent in the line instead. A program's own handler sleeps as it likes. On rows it keeps its place meanwhile, and a
// file that has pages calls it between tries instead (programs_handler.h).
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

  void set(void* const* given);  // the argument of SQLITE_FCNTL_BUSYHANDLER

  int (*function)(void*) = nullptr;
  void* argument = nullptr;
  int (*is_programs)(void* argument) = nullptr;  // if it may be
};

}  // namespace wharf::sqlite
