#include "sqlite/programs_handler.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <type_traits>
#include <utility>

#include "api/for_bindings.h"
#include "common/at_exit.h"
#include "sqlite/ruby.h"
#include "sqlite/trial.h"

namespace wharf::sqlite {
namespace {

using namespace std::chrono_literals;

static_assert(std::is_trivially_destructible_v<Tries>);

constexpr auto stay_for_one_holder = 100ms;
constexpr auto polling_with_global_lock = 50ms;  // since a stay in the line stops the program's other threads

// As in SQLite's connection.
struct Handler {
  int (*function)(void*, int);
  void* argument;
  bool operator==(const Handler&) const = default;
};

Handler handler_at(const sqlite3* connection, size_t place) {
  Handler handler{};
  std::memcpy(&handler, reinterpret_cast<const char*>(connection) + place, sizeof handler);
  return handler;
}

std::atomic<size_t> handlers_place;  // zero if the trial found none
std::atomic<decltype(Handler::function)> function_of_timeouts;

// No call tells a connection's handler, and `PRAGMA busy_timeout` would start its count again. So a trial shows where it is kept.
bool try_to_find_place() {
  const Trial trial;
  if (trial.get() == nullptr) return false;
  const Handler probe{[](void*, int) { return 0; }, &handlers_place};
  sqlite3_busy_handler(trial.get(), probe.function, probe.argument);
  for (size_t place = 0; place + sizeof probe <= sqlite3_msize(trial.get()); place += sizeof(void*)) {
    if (handler_at(trial.get(), place) != probe) continue;
    sqlite3_busy_timeout(trial.get(), 1);
    function_of_timeouts = handler_at(trial.get(), place).function;
    handlers_place = place;
    break;
  }
  return true;
}

}  // namespace

bool has_programs_handler(sqlite3* connection) {
  static std::atomic<bool> was_tried;
  if (!was_tried && !is_in_trial() && try_to_find_place()) was_tried = true;
  if (handlers_place == 0) return false;
  const auto function = handler_at(connection, handlers_place).function;
  return function != nullptr && function != function_of_timeouts;
}

// No stay is much longer than the wait before it, so a handler's own deadline is not far overrun.
std::chrono::nanoseconds Tries::more_time(Database& database, Clock::time_point began_at) {
  const uint32_t turns = exclusive_transactions_begun(database);
  const bool has_moved = std::exchange(turns_seen_, turns).value_or(turns) != turns;
  const Clock::duration before = began_at - first_at();
  const bool stays = has_moved && may_call_handler &&
                     Clock::now() - began_at <= before + stay_for_one_holder &&
                     (before >= polling_with_global_lock || !holds_global_lock());
  return stays && time_before_exit() != 0ns ? stay_for_one_holder : 0ns;
}

}  // namespace wharf::sqlite
