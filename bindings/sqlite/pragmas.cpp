#include "sqlite/pragmas.h"

#include <algorithm>
#include <cstring>
#include <initializer_list>

#include "sqlite/checkpoint.h"

namespace wharf::sqlite {
namespace {

thread_local bool is_own_pragma = false;

bool is_word(const char* text, const char* word) {
  return text != nullptr && sqlite3_stricmp(text, word) == 0;
}

bool abbreviates(const char* text, const char* word) {
  return sqlite3_strnicmp(text, word, static_cast<int>(std::strlen(text))) == 0;
}

bool is_one_of(const char* text, std::initializer_list<const char*> words) {
  return std::ranges::any_of(words, [&](const char* word) { return is_word(text, word); });
}

}  // namespace

// SQLite takes the first mode that the value abbreviates, and any other value for a question.
void Pragmas::set_journal_mode(const char* value) {
  for (const char* const mode : {"delete", "persist", "off", "truncate", "memory", "wal"}) {
    if (!abbreviates(value, mode)) continue;
    journal_mode_ = is_word(mode, "wal") ? JournalMode::wal : JournalMode::rollback;
    // Programs ask for these two by habit, and some check the answer. Savepoints need the journal that OFF would drop.
    pretended_journal_mode_ = is_one_of(mode, {"wal", "off"}) ? mode : nullptr;
    return;
  }
}

int Pragmas::answer(sqlite3* connection, char** words, const char* schema) {
  if (is_own_pragma) return SQLITE_NOTFOUND;
  const char* const name = words[1];
  const char* const value = words[2];
  const char* answer = nullptr;
  if (is_word(name, "journal_mode")) {
    if (value != nullptr) set_journal_mode(value);
    answer = pretended_journal_mode_;
  } else if (is_word(name, "locking_mode") && is_word(value, "exclusive")) {
    answer = "normal";
  } else if (is_word(name, "secure_delete") && !is_one_of(value, {"0", "off", "false", "no"})) {
    // SQLite still clears its pages, so that a compaction leaves nothing. Until then the file has their old versions.
    if (const int code = value != nullptr ? apply_pragma(connection, "pragma secure_delete = on") : SQLITE_OK)
      return code;
    answer = "";  // our answers are text, and many languages take "0" for true
  } else if (is_word(name, "wal_checkpoint")) {
    may_have_waiting_checkpoint_ = true;
    const int code = make_files_whole(connection, schema, sqlite3_db_name, sqlite3_file_control);
    // Our answers have one column, so a program could take "busy" for success. But a passive checkpoint promises nothing.
    if (code == SQLITE_BUSY && !is_one_of(value, {"full", "restart", "truncate"})) {
      answer = "1";
    } else if (code != SQLITE_OK) {
      if (code == SQLITE_BUSY)
        words[0] =
            sqlite3_mprintf("%s",
                            "database is locked: its file needs its log while others use it, or while it has "
                            "an archive or standbys; to copy it, use VACUUM INTO or `wharf backup`");
      return code;
    }
  } else if (is_word(name, "wharf_version")) {
    answer = WHARF_VERSION;
  } else if (is_word(name, "query_only") && value != nullptr) {
    query_only_ = is_one_of(value, {"1", "on", "true", "yes"});
  }
  if (answer == nullptr) return SQLITE_NOTFOUND;
  words[0] = sqlite3_mprintf("%s", answer);
  return words[0] != nullptr ? SQLITE_OK : SQLITE_NOMEM;
}

// We hear of a checkpoint only as it is prepared. SQLite prepares a pragma again for each run but its first, and for that
// too if a setting has changed since. That would stop another statement that is running, though.
void Pragmas::expire_waiting_checkpoint(sqlite3* connection) {
  if (!may_have_waiting_checkpoint_) return;
  bool is_waiting = false;
  int running = 0;
  for (sqlite3_stmt* each = nullptr; (each = sqlite3_next_stmt(connection, each)) != nullptr;) {
    const char* const sql = sqlite3_sql(each);
    running += sqlite3_stmt_busy(each);
    if (sql == nullptr || running > 1) return;  // the first is being prepared
    is_waiting |= sqlite3_strlike("%pragma%wal_checkpoint%", sql, 0) == 0 &&
                  sqlite3_stmt_status(each, SQLITE_STMTSTATUS_RUN, 0) == 0;
  }
  may_have_waiting_checkpoint_ = false;
  if (!is_waiting) return;
  int before = 0;
  sqlite3_db_config(connection, SQLITE_DBCONFIG_TRIGGER_EQP, -1, &before);
  for (const int value : {1 - before, before})
    sqlite3_db_config(connection, SQLITE_DBCONFIG_TRIGGER_EQP, value, nullptr);
}

int apply_pragma(sqlite3* connection, const char* pragma) {
  sqlite3_stmt* statement = nullptr;
  is_own_pragma = true;
  const int code = sqlite3_prepare_v2(connection, pragma, -1, &statement, nullptr);
  is_own_pragma = false;
  sqlite3_finalize(statement);
  return code;
}

}  // namespace wharf::sqlite
