#include "files/sqlite_neighbours.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "base/fail.h"
#include "base/hooks.h"
#include "platform/output.h"
#include "platform/trust.h"
#include "shared/deadline.h"

namespace wharf {
namespace {

using platform::File;

// These numbers are from https://sqlite.org/fileformat.html.
constexpr platform::ByteRange sqlite_locks{0x40000000, 512};
constexpr uint32_t size_min = 512, size_max = 65536;  // of a sector, and of a page

constexpr uint64_t movers_byte = sqlite_locks.offset + sqlite_locks.size;

// A running process that sets a file aside is done well within this.
constexpr platform::Nanos mover_patience = 200 * platform::millisecond;

constexpr std::array log_endings{"-wal", "-journal"};

bool has_logs_name(const platform::Path& path) {
  return std::ranges::any_of(log_endings, [&](const char* ending) { return path.name().ends_with(ending); });
}

platform::Path aside_path(const platform::Path& log, int number) {
  return platform::sibling_path(log, concat("-of-sqlite-", number));
}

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

// The naps differ, so that two who keep each other out do not meet again.
bool outwait_mover(const std::function<bool()>& attempt) {
  for (const Deadline patience(mover_patience); !attempt();) {
    if (patience.passed()) return false;
    platform::sleep_for(static_cast<platform::Nanos>(platform::random_u64() % platform::millisecond));
  }
  return true;
}

// A second mover would rename whatever had got the name since. The file is open only for reading, so the lock is shared.
bool try_be_only_mover(const File& log) {
  if (log.try_lock(movers_byte, 1, platform::LockKind::shared) && !log.locked_by_another(movers_byte, 1))
    return true;
  log.unlock(movers_byte, 1);
  return false;
}

// In a sticky directory, anyone can leave a file that the database's users cannot move. SQLite uses its pages whoever
// owns it. But a stranger could as well leave it after our commits, so to refuse those would protect nothing.
void set_aside(const File& log, Content content, const platform::Path& main) {
  try {
    for (int number = 1;; ++number) {
      if (platform::rename_to_free_name(log.path(), aside_path(log.path(), number))) return;
    }
  } catch (const Error& error) {
    if (!log.has_its_name()) return;  // another opener was first
    const bool has_pages = content == Content::pages && log.status().size >= size_min;
    if (has_pages ? platform::trust_in(log.path(), main) == platform::Trust::none
                  : platform::may_be_a_strangers(log.path()))
      return;
    fail(error.code(), log.path(),
         "SQLite left this file, and any SQLite program would write it over the database; move it away (",
         error.what(), ")");
  }
}

// Pages must go even if another mover is paused.
bool try_set_aside(const platform::Path& path, const File& main) {
  const std::optional<File> log = File::open_found(path, platform::Access::read);
  const Content content = log ? content_of(*log) : Content::foreign;
  if (!log || content == Content::foreign) return false;
  reached("open.finds_sqlite_log");
  if (!outwait_mover([&] { return try_be_only_mover(*log); }) && content == Content::blank) return false;
  // If a SQLite file has taken our name, the log is that file's.
  if (!main.has_its_name()) return false;
  if (!log->has_its_name()) return true;
  reached("open.moves_sqlite_log");
  set_aside(*log, content, main.path());
  return true;
}

}  // namespace

SqliteLockout::SqliteLockout(const File& main) : main_(main) {
  if (!outwait_mover([&] {
        return main.try_lock(sqlite_locks.offset, sqlite_locks.size, platform::LockKind::exclusive);
      }))
    fail(Errc::busy, main.path(),
         "another program, such as one that uses SQLite, has locked this empty file");
}

SqliteLockout::~SqliteLockout() {
  unrecorded("the file's close unlocks it too",
             [&] { main_.unlock(sqlite_locks.offset, sqlite_locks.size); });
}

void set_sqlite_logs_aside(const File& file, const platform::Path& name) {
  for (const char* const ending : log_endings) {
    if (try_set_aside(platform::sibling_path(name, ending), file)) file.sync_directory(name);
  }
}

SetAside::SetAside(const platform::Path& path) {
  if (!has_logs_name(path)) return;
  for (int number = 1; const auto size = platform::size_of(aside_path(path, number)); ++number) {
    if (*size != 0) continue;
    is_any = true;
    std::optional<File> aside = File::open_found(aside_path(path, number), platform::Access::read);
    if (aside && !platform::may_be_a_strangers(aside->path()))
      models.push_back(&files.emplace_back(std::move(*aside)));
  }
}

// The file itself cannot come back, since it may be SQLite's after all.
bool try_make_up_for_set_aside(const platform::Path& path) {
  const SetAside aside(path);
  if (aside.is_any) File::create_for(path, path, aside.models);
  return aside.is_any;
}

// It looks for such a file only once the name is missing, which is after the rename.
std::optional<File> open_or_create_main(const platform::Path& path) {
  while (has_logs_name(path)) {
    if (std::optional<File> file = File::open(path, platform::Access::write)) return file;
    if (!try_make_up_for_set_aside(path)) break;
  }
  return File::open(path, platform::Access::create);
}

}  // namespace wharf
