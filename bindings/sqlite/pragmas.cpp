#include "sqlite/pragmas.h"

#include <algorithm>
#include <cstring>
#include <initializer_list>

#include "sqlite/checkpoint.h"
#include "sqlite/files.h"
#include "sqlite/vfs.h"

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

int run_pragma(sqlite3* connection, const char* schema, const char* text) {
  char* const pragma = schema != nullptr ? sqlite3_mprintf(R"(pragma "%w".%s)", schema, text)
                                         : sqlite3_mprintf("pragma %s", text);
  const int code =
      pragma != nullptr ? sqlite3_exec(connection, pragma, nullptr, nullptr, nullptr) : SQLITE_NOMEM;
  sqlite3_free(pragma);
  return code;
}

// A file enters that mode as a transaction begins, and a checkpoint may come before the program's next. An empty file cannot,
// so it gets its first page, as on SQLite, from a pragma that begins a write and changes nothing.
int enter_wal(sqlite3* connection, const char* schema) {
  sqlite3_vfs* vfs = nullptr;
  sqlite3_file* file = nullptr;
  sqlite3_file_control(connection, schema, SQLITE_FCNTL_VFS_POINTER, static_cast<void*>(&vfs));
  sqlite3_file_control(connection, schema, SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file));
  if (!is_wharf_vfs(vfs) || !is_main_file(file)) return SQLITE_OK;
  sqlite3_int64 size = 0;
  if (const int code = file->pMethods->xFileSize(file, &size)) return code;
  if (const int code = size == 0 ? run_pragma(connection, schema, "incremental_vacuum") : SQLITE_OK)
    return code == SQLITE_READONLY ? SQLITE_OK : code;
  return read_once(connection, schema);
}

int enter_wal_in_all(sqlite3* connection, const char* only) {
  if (only != nullptr) return enter_wal(connection, only);
  for (int index = 0; const char* const name = sqlite3_db_name(connection, index); ++index) {
    if (const int code = enter_wal(connection, name)) return code;
  }
  return SQLITE_OK;
}

int refuse(int code, char** words, const char* reason) {
  if (code == SQLITE_BUSY) words[0] = sqlite3_mprintf("database is locked: %s", reason);
  return code;
}

}  // namespace

// SQLite takes the first mode that the value abbreviates, and any other value for a question.
int Pragmas::set_journal_mode(sqlite3* connection, const char* schema, char** words) {
  for (const char* const mode : {"delete", "persist", "off", "truncate", "memory", "wal"}) {
    if (!abbreviates(words[2], mode)) continue;
    const bool is_wal = is_word(mode, "wal");
    if (const int code = is_wal ? SQLITE_OK
                                : control_files(connection, schema, control_leaving_wal, nullptr,
                                                sqlite3_db_name, sqlite3_file_control))
      return refuse(code, words, "another connection has it open in WAL mode");
    if (is_word(mode, "off")) {  // SQLite will not hear of it, and any of the files may have a WAL
      if (const int code = run_pragma(connection, schema, "journal_mode = delete")) return code;
    }
    const JournalMode before = journal_mode_.exchange(is_wal ? JournalMode::wal : JournalMode::rollback);
    if (const int code = is_wal && sqlite3_get_autocommit(connection) != 0
                             ? enter_wal_in_all(connection, schema)
                             : SQLITE_OK) {
      journal_mode_ = before;
      return code;
    }
    // Programs ask for these two by habit, and some check the answer. Savepoints need the journal that OFF would drop.
    pretended_journal_mode_ = is_one_of(mode, {"wal", "off"}) ? mode : nullptr;
    break;
  }
  return SQLITE_OK;
}

void Pragmas::note_end_of_wal() {
  if (journal_mode_ != JournalMode::wal) return;
  journal_mode_ = JournalMode::rollback;
  pretended_journal_mode_ = nullptr;
}

int Pragmas::answer(sqlite3* connection, char** words, const char* schema) {
  if (is_own_pragma) return SQLITE_NOTFOUND;
  const char* const name = words[1];
  const char* const value = words[2];
  const char* answer = nullptr;
  if (is_word(name, "journal_mode")) {
    if (const int code = value != nullptr ? set_journal_mode(connection, schema, words) : SQLITE_OK)
      return code;
    answer = pretended_journal_mode_;
  } else if (is_word(name, "locking_mode") && is_word(value, "exclusive")) {
    answer = "normal";
  } else if (is_word(name, "secure_delete") && !is_one_of(value, {"0", "off", "false", "no"})) {
    // SQLite still clears its pages, so that a compaction leaves nothing. Until then the file has their old versions.
    if (const int code = value != nullptr ? apply_pragma(connection, "pragma secure_delete = on") : SQLITE_OK)
      return code;
    answer = "";  // our answers are text, and many languages take "0" for true
  } else if (is_word(name, "wal_checkpoint")) {
    // Our answers have one column, which a program could take for success. So "busy" is SQLite's own row, or an error.
    PreparedCheckpoint checkpoint{.is_passive = !is_one_of(value, {"full", "restart", "truncate"})};
    if (const int code = control_files(connection, schema, control_making_whole, &checkpoint, sqlite3_db_name,
                                       sqlite3_file_control))
      return refuse(
          code, words,
          "its file needs its log while others use it, or while it has an archive or standbys; to copy "
          "it, use VACUUM INTO or `wharf backup`");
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

// Opening a blob begins a transaction, and does not show in the program's traces.
int read_once(sqlite3* connection, const char* schema) {
  sqlite3_blob* blob = nullptr;
  const int code = sqlite3_blob_open(connection, schema, "sqlite_master", "sql", 0, 0, &blob);
  sqlite3_blob_close(blob);
  return code == SQLITE_ERROR ? SQLITE_OK : code;  // there is no such row
}

size_t automatic_checkpoint_frames(sqlite3* connection) {
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection, "pragma wal_autocheckpoint", -1, &statement, nullptr);
  const int frames =
      statement != nullptr && sqlite3_step(statement) == SQLITE_ROW ? sqlite3_column_int(statement, 0) : 0;
  sqlite3_finalize(statement);
  return frames;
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
