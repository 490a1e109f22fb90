#include "sqlite/trial.h"

#include <mutex>

namespace wharf::sqlite {
namespace {

thread_local bool is_trying = false;

}  // namespace

Trial::Trial() {
  const char* const name = vfs().zName;
  is_trying = true;
  constexpr int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_PRIVATECACHE | SQLITE_OPEN_URI;
  is_open_ = sqlite3_open_v2(":memory:", &connection_, flags, name) == SQLITE_OK;
}

Trial::~Trial() {
  sqlite3_close(connection_);
  is_trying = false;
}

// What an automatic extension attaches to the trial inherits this. Being a copy, it shares no cache with the calling file.
const sqlite3_vfs& Trial::vfs() {
  static sqlite3_vfs copy;
  static std::once_flag once;
  std::call_once(once, [] {
    const sqlite3_vfs* const usual = sqlite3_vfs_find(nullptr);
    copy = usual == sqlite3_vfs_find("wharf") ? *usual : *sqlite3_vfs_find("unix");
    copy.zName = "wharf-trial";
    sqlite3_vfs_register(&copy, 0);
  });
  return copy;
}

bool is_in_trial() {
  return is_trying;
}

}  // namespace wharf::sqlite
