#include "files/sqlite_neighbours.h"

#include <array>

#include "base/fail.h"
#include "platform/output.h"

namespace wharf {
namespace {

using platform::File;

// These numbers are from https://sqlite.org/fileformat.html.
constexpr platform::ByteRange sqlite_locks{0x40000000, 512};

enum class Content { foreign, blank, pages };

// A connection to the earlier file may have a blank one open, and fill it later.
Content content_of(const File& file) {
  std::array<char, 4> bytes{};
  file.read(0, bytes);
  const std::string_view start(bytes.data(), bytes.size());
  if (start == "\x37\x7f\x06\x82" || start == "\x37\x7f\x06\x83" || start == "\xd9\xd5\x05\xf9")
    return Content::pages;
  const bool is_spent_journal = file.path().name().ends_with("-journal") && bytes == decltype(bytes){};
  return is_spent_journal || file.status().size == 0 ? Content::blank : Content::foreign;
}

void set_aside(const File& log, Content content) {
  try {
    for (int number = 1;; ++number) {
      if (platform::rename_to_free_name(log.path(),
                                        platform::sibling_path(log.path(), concat("-of-sqlite-", number))))
        return;
    }
  } catch (const Error& error) {
    if (!log.has_its_name()) return;  // another opener was first
    if (content == Content::blank && platform::may_be_a_strangers(log.path())) return;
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
  unrecorded("the file's close unlocks it too",
             [&] { main_.unlock(sqlite_locks.offset, sqlite_locks.size); });
}

void set_sqlite_logs_aside(const File& file, const platform::Path& name) {
  for (const char* const ending : {"-wal", "-journal"}) {
    const std::optional<File> log =
        File::open_found(platform::sibling_path(name, ending), platform::Access::read);
    const Content content = log ? content_of(*log) : Content::foreign;
    // If a SQLite file has taken our name, the log is that file's.
    if (!log || content == Content::foreign || !file.has_its_name()) continue;
    set_aside(*log, content);
    file.sync_directory(name);
  }
}

}  // namespace wharf
