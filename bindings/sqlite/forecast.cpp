#include "sqlite/forecast.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <string_view>
#include <utility>

namespace wharf::sqlite {
namespace {

// After so many transactions that only read, the next is expected to do the same.
constexpr uint16_t reads_of_a_reader = 64;
constexpr uint16_t has_written = UINT16_MAX;

// What has followed a query that began a transaction. It is the process's, since many programs connect for each
// request. Races and collisions only make it forget.
struct alignas(4) Habit {
  uint16_t tag;
  uint16_t reads;  // or has_written
};
std::array<std::atomic<Habit>, 1 << 14> habits;

uint16_t reads_after(uint32_t query) {
  const Habit habit = habits[query % habits.size()].load(std::memory_order_relaxed);
  return habit.tag == query >> 16 ? habit.reads : 0;
}

void set_reads_after(uint32_t query, uint16_t reads) {
  habits[query % habits.size()].store({static_cast<uint16_t>(query >> 16), reads}, std::memory_order_relaxed);
}

// FNV-1a of its letters, leaving out numbers and strings.
uint32_t hash_of(const char* sql) {
  uint32_t hash = 2166136261;
  for (bool is_quoted = false; sql != nullptr && *sql != '\0'; ++sql) {
    if (*sql == '\'') is_quoted = !is_quoted;
    if (!is_quoted && *sql >= 'A') hash = (hash ^ *sql) * 16777619;
  }
  return hash;
}

sqlite3_stmt* running_statement(sqlite3* connection) {
  sqlite3_stmt* query = nullptr;
  for (sqlite3_stmt* statement = nullptr;
       (statement = sqlite3_next_stmt(connection, statement)) != nullptr;) {
    if (sqlite3_stmt_busy(statement) == 0) continue;
    if (sqlite3_stmt_readonly(statement) == 0) return statement;
    query = statement;
  }
  return query;
}

// VACUUM attaches its copy under such a name, and runs a BEGIN of its own.
bool is_vacuuming(sqlite3* connection) {
  int last = 0;
  while (sqlite3_db_name(connection, last + 1) != nullptr) ++last;
  return std::string_view(sqlite3_db_name(connection, last)).starts_with("vacuum_");
}

bool is_vacuum(const char* sql) {
  for (std::string_view rest = sql != nullptr ? sql : ""; !rest.empty();) {
    if (rest.front() >= 'A') return sqlite3_strnicmp(rest.data(), "vacuum", 6) == 0;
    const std::string_view end = rest.starts_with("--")   ? "\n"
                                 : rest.starts_with("/*") ? "*/"
                                                          : rest.substr(0, 1);
    if (rest.find(end) == std::string_view::npos) break;
    rest.remove_prefix(rest.find(end) + end.size());
  }
  return false;
}

bool has_other_files(sqlite3* connection) {
  constexpr int first_attached = 2;
  return sqlite3_db_name(connection, first_attached) != nullptr ||
         sqlite3_db_readonly(connection, "temp") != -1;
}

}  // namespace

Intent Forecast::begin(sqlite3* connection) {
  first_query_.reset();
  beside_other_turn_.reset();
  is_unsure_ = false;
  const bool stands_alone = sqlite3_get_autocommit(connection) != 0;
  // The search costs a reader 20 ns for each statement that it has prepared. SQLite retries a lone one by itself.
  if (stands_alone && reads_in_a_row_ >= reads_of_a_reader) return Intent::reads;
  sqlite3_stmt* const statement = running_statement(connection);
  const bool was_refused = std::exchange(was_refused_, false);
  if (statement == nullptr) {
    is_unsure_ = true;
    return was_refused ? Intent::may_write : Intent::reads;
  }
  if (sqlite3_stmt_readonly(statement) == 0) {
    is_unsure_ = has_other_files(connection);
    // Before its BEGIN it only loads the schema.
    if (stands_alone && is_vacuum(sqlite3_sql(statement))) return Intent::reads;
    if (!is_unsure_ || was_refused) return Intent::writes;
    if (is_vacuuming(connection)) return Intent::reads;
  }
  if (stands_alone) return Intent::reads;
  const uint16_t reads = reads_after(first_query_.emplace(hash_of(sqlite3_sql(statement))));
  if (reads == has_written) return Intent::writes;
  return reads < reads_of_a_reader ? Intent::may_write : Intent::reads;
}

bool Forecast::note_other_turn() {
  return reads_after(beside_other_turn_.emplace(~first_query_.value_or(0))) != reads_of_a_reader;
}

void Forecast::note_write() {
  if (const auto hash = std::exchange(beside_other_turn_, {})) set_reads_after(*hash, has_written);
  reads_in_a_row_ = 0;
  if (first_query_) set_reads_after(*first_query_, has_written);
  first_query_.reset();
}

void Forecast::end(bool held_others_up) {
  if (const auto hash = std::exchange(beside_other_turn_, {})) set_reads_after(*hash, reads_of_a_reader);
  reads_in_a_row_ = std::min<uint32_t>(reads_in_a_row_ + 1, reads_of_a_reader);
  if (!first_query_) return;
  const uint16_t reads = reads_after(*first_query_);
  if (reads == has_written && held_others_up) set_reads_after(*first_query_, reads_of_a_reader);
  if (reads < reads_of_a_reader)
    set_reads_after(*first_query_, reads + (held_others_up ? reads_of_a_reader / 2 : 1));
  first_query_.reset();
}

}  // namespace wharf::sqlite
