#include "sqlite/pragmas.h"

#include <algorithm>
#include <initializer_list>

#include "sqlite/files.h"
#include "wharf/error.h"

namespace wharf::sqlite {
namespace {

thread_local bool is_own_pragma = false;

bool is_word(const char* text, const char* word) {
  return text != nullptr && sqlite3_stricmp(text, word) == 0;
}

bool is_one_of(const char* text, std::initializer_list<const char*> words) {
  return std::ranges::any_of(words, [&](const char* word) { return is_word(text, word); });
}

// For those that take effect as they are prepared. They are never run, so the program's traces do not show them.
int apply(sqlite3* connection, const char* pragma) {
  sqlite3_stmt* statement = nullptr;
  is_own_pragma = true;
  const int code = sqlite3_prepare_v2(connection, pragma, -1, &statement, nullptr);
  is_own_pragma = false;
  sqlite3_finalize(statement);
  return code;
}

bool asked_for_exclusive_locks(sqlite3* connection) {
  bool is_exclusive = false;
  const auto note = [](void* answer, int, char** row, char**) {
    *static_cast<bool*>(answer) = is_word(row[0], "exclusive");
    return SQLITE_OK;
  };
  sqlite3_exec(connection, "pragma locking_mode", note, &is_exclusive, nullptr);
  return is_exclusive;
}

}  // namespace

int Pragmas::answer(sqlite3* connection, char** words) {
  if (is_own_pragma) return SQLITE_NOTFOUND;
  const char* const name = words[1];
  const char* const value = words[2];
  const char* answer = nullptr;
  if (is_word(name, "journal_mode")) {
    // Programs ask for these two by habit, and some check the answer. Savepoints need the journal that OFF would drop.
    if (value != nullptr)
      pretended_journal_mode_ = is_word(value, "wal") ? "wal" : is_word(value, "off") ? "off" : nullptr;
    answer = pretended_journal_mode_;
  } else if (is_word(name, "locking_mode") && is_word(value, "exclusive")) {
    answer = "normal";
  } else if (is_word(name, "secure_delete") && !is_one_of(value, {"0", "off", "false", "no"})) {
    // SQLite still clears its pages, so that a compaction leaves nothing. Until then the file has their old versions.
    if (const int code = value != nullptr ? apply(connection, "pragma secure_delete = on") : SQLITE_OK)
      return code;
    answer = "0";
  } else if (is_word(name, "wharf_version")) {
    answer = WHARF_VERSION;
  } else if (is_word(name, "query_only") && value != nullptr) {
    query_only_ = is_one_of(value, {"1", "on", "true", "yes"});
  }
  if (answer == nullptr) return SQLITE_NOTFOUND;
  words[0] = sqlite3_mprintf("%s", answer);
  return words[0] != nullptr ? SQLITE_OK : SQLITE_NOMEM;
}

void keep_locking_normal(sqlite3* connection) {
  constexpr int first_attached = 2;
  if (sqlite3_db_name(connection, first_attached) == nullptr) return;
  sqlite3_file* main = nullptr;
  sqlite3_file_control(connection, nullptr, SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&main));
  if (is_on_wharf(main)) return;
  for (int index = first_attached; const char* const name = sqlite3_db_name(connection, index); ++index) {
    if (sqlite3_file_control(connection, name, set_locking_normal_control, const_cast<char*>(name)) ==
        SQLITE_MISUSE)
      throw Error(
          Errc::invalid_argument,
          std::string(name) +
              ": a database on Wharf cannot have locking_mode=EXCLUSIVE; set main.locking_mode instead");
  }
}

// SQLite takes no pragma that names a file while it is reading a schema, as in ATTACH.
int set_locking_normal(sqlite3* connection, const char* name) {
  char* const pragma = sqlite3_mprintf("pragma \"%w\".locking_mode = normal", name);
  const int code = pragma != nullptr ? apply(connection, pragma) : SQLITE_NOMEM;
  sqlite3_free(pragma);
  return code != SQLITE_OK && asked_for_exclusive_locks(connection) ? SQLITE_MISUSE : SQLITE_OK;
}

}  // namespace wharf::sqlite
