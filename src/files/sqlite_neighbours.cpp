#include "files/sqlite_neighbours.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "base/fail.h"
#include "platform/output.h"

namespace wharf {
namespace {

using platform::File;

// These numbers are from https://sqlite.org/fileformat.html.
constexpr platform::ByteRange sqlite_locks{0x40000000, 512};
constexpr uint32_t size_min = 512, size_max = 65536;  // of a sector, and of a page

enum class Content { foreign, blank, pages };

// Until a journal is synced, its header lacks the magic number and the count. Once it is spent, the whole header is zeros.
// That fills a sector, and is followed by a page's number.
bool is_idle_journal(const File& file) {
  std::vector<char> bytes(size_max + sizeof(uint32_t));
  file.read(0, bytes);
  const auto is_size = [](uint32_t size) {
    return size >= size_min && size <= size_max && std::has_single_bit(size);
  };
  const auto has_size_at = [&](size_t offset) {
    return is_size(__builtin_bswap32(load<uint32_t>(&bytes[offset])));
  };
  const size_t zeros = std::ranges::find_if(bytes, [](char byte) { return byte != 0; }) - bytes.begin();
  return (zeros >= 12 && has_size_at(20) && has_size_at(24)) || is_size(zeros - zeros % sizeof(uint32_t));
}

// It may be a database that is being created. If it is not, this lock keeps it from becoming one until `file` is closed.
bool stays_empty(const File& file) {
  return file.status().size == 0 &&
         file.try_lock(sqlite_locks.offset, sqlite_locks.size, platform::LockKind::shared) &&
         file.status().size == 0;
}

// A connection to the earlier file may have a blank one open, and fill it later.
Content content_of(const File& file) {
  std::array<char, 4> bytes{};
  file.read(0, bytes);
  const std::string_view start(bytes.data(), bytes.size());
  if (start == "\x37\x7f\x06\x82" || start == "\x37\x7f\x06\x83" || start == "\xd9\xd5\x05\xf9")
    return Content::pages;
  const bool may_be_journal = file.path().name().ends_with("-journal") && bytes == decltype(bytes){};
  return stays_empty(file) || (may_be_journal && is_idle_journal(file)) ? Content::blank : Content::foreign;
}

// In a sticky directory, anyone can leave a file that the database's users cannot move. SQLite uses its pages whoever
// owns it.
void set_aside(const File& log, Content content) {
  try {
    for (int number = 1;; ++number) {
      if (platform::rename_to_free_name(log.path(),
                                        platform::sibling_path(log.path(), concat("-of-sqlite-", number))))
        return;
    }
  } catch (const Error& error) {
    if (!log.has_its_name()) return;  // another opener was first
    const bool has_pages = content == Content::pages && log.status().size >= size_min;
    if (!has_pages && platform::may_be_a_strangers(log.path())) return;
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
