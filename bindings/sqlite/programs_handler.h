// Waiting for the turn on a connection whose busy handler is the program's own.
//
// Such a handler may never return, as when Ruby raises in it, or may switch to another fiber. So it is not called from inside a
// wait. The try ends, with no place in the line and no lock, and the handler is called from a frame that owns nothing.
#pragma once

#include <chrono>
#include <optional>

#include "sqlite/forecast.h"
#include "wharf/wharf.h"

namespace wharf::sqlite {

bool has_programs_handler(sqlite3* connection);  // and not a busy timeout, or none

inline constexpr int wants_busy_handler = SQLITE_BUSY | 0x7700;  // SQLite never sees it

// What the tries of one lock share. It has no destructor to skip.
class Tries {
 public:
  using Clock = std::chrono::steady_clock;

  Clock::time_point first_at() { return first_at_ ? *first_at_ : first_at_.emplace(Clock::now()); }
  // For ExclusiveOptions::more_time. A try keeps its place only while the line moves, so that it is served in a crowd, and the
  // handler decides how long to wait for one holder.
  std::chrono::nanoseconds more_time(Database& database, Clock::time_point began_at);

  bool may_call_handler = false;  // false once that has given up
  std::optional<Intent> intent;

 private:
  std::optional<Clock::time_point> first_at_;
  std::optional<uint32_t> turns_seen_;
};

}  // namespace wharf::sqlite
