#include "files/sqlite_neighbours.h"

#include <array>
#include <tuple>

#include "base/fail.h"
#include "platform/output.h"

namespace wharf {
namespace {

using platform::File;

// These numbers are from https://sqlite.org/fileformat.html.
constexpr platform::ByteRange sqlite_locks{0x40000000, 512};

bool is_sqlite_log(const File& file) {
  std::array<char, 4> bytes{};
  file.read(0, bytes);
  const std::string_view start(bytes.data(), bytes.size());
  return start == "\x37\x7f\x06\x82" || start == "\x37\x7f\x06\x83" || start == "\xd9\xd5\x05\xf9";
}

void set_aside(const File& log) {
  try {
    for (int number = 1;; ++number) {
      if (platform::rename_to_free_name(log.path(),
                                        platform::sibling_path(log.path(), concat("-of-sqlite-", number))))
        return;
    }
  } catch (const Error& error) {
    if (!log.has_its_name()) return;  // another opener was first
    fail(error.code(), log.path(),
         "SQLite left this file, and any SQLite program would write it over the database; move it away (",
         error.what(), ")");
  }
}

}  // namespace

SqliteLockout::SqliteLockout(const File& main) : main_(main) {
  if (!main.try_lock(sqlite_locks.offset, sqlite_locks.size, platform::LockKind::exclusive))
    fail(Errc::busy, main.path(),
         "another program, such as one that uses SQLite, has locked this empty file");
}

SqliteLockout::~SqliteLockout() {
  std::ignore = succeeds([&] { main_.unlock(sqlite_locks.offset, sqlite_locks.size); });
}

void set_sqlite_logs_aside(const File& main) {
  for (const char* const ending : {"-wal", "-journal"}) {
    const std::optional<File> log =
        File::open_found(platform::sibling_path(main.path(), ending), platform::Access::read);
    // If a SQLite file has taken our name, the log is that file's.
    if (!log || !is_sqlite_log(*log) || !main.has_its_name()) continue;
    set_aside(*log);
    main.sync_directory(main.path());
  }
}

}  // namespace wharf
