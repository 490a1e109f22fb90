#include "sql_rows.h"

#include <dlfcn.h>
#include <sqlite3.h>

#include <fstream>

#include "commands.h"
#include "formats/bytes.h"
#include "wharf/files.h"

namespace wharf::cli {
namespace {

namespace fs = std::filesystem;

constexpr int busy_timeout_ms = 10'000;
constexpr std::string_view sqlite_magic = "SQLite format 3";

void* library() {
  static void* const loaded = [] {
    const fs::path prefix = fs::read_symlink("/proc/self/exe").parent_path().parent_path();
    const fs::path name = "sqlite/rows/libsqlite3.so.0";
    fs::path path = prefix / WHARF_LIBDIR / "wharf" / name;          // installed
    for (const fs::path& root : {prefix / "lib/wharfdb", prefix}) {  // from the wheel, or built
      if (fs::exists(root / name)) path = root / name;
    }
    void* const handle = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
    if (handle == nullptr)
      throw Error(
          Errc::not_found,
          fmt::format("{}; that library is installed separately, as docs/guide/sql.md says", dlerror()));
    return handle;
  }();
  return loaded;
}

// The command is linked with the system's SQLite, whose functions have the same names.
#define ROWS(name) reinterpret_cast<decltype(&(name))>(dlsym(library(), #name))

void check(int code, sqlite3* connection, const fs::path& path) {
  check_not_stopped();
  if (code == SQLITE_OK) return;
  Errc cause = Errc::io;
  for (const auto& [theirs, ours] : {std::pair{SQLITE_ERROR, Errc::invalid_argument},
                                     {SQLITE_NOTADB, Errc::incompatible},
                                     {SQLITE_BUSY, Errc::busy},
                                     {SQLITE_CORRUPT, Errc::corrupt},
                                     {SQLITE_FULL, Errc::no_space},
                                     {SQLITE_READONLY, Errc::read_only}}) {
    if ((code & 0xff) == theirs) cause = ours;
  }
  throw Error(cause, fmt::format("{}: {}", path.string(), escaped(ROWS(sqlite3_errmsg)(connection))));
}

void execute(sqlite3* connection, const char* sql, const fs::path& path) {
  check(ROWS(sqlite3_exec)(connection, sql, nullptr, nullptr, nullptr), connection, path);
}

}  // namespace

// It may have to write even to a source, to finish what a crash left.
RowsCopy::Connection RowsCopy::open(const fs::path& path, const char* parameters) {
  std::string uri = "file:";
  for (const char next : resolve_trusted_links(path).string())
    uri +=
        next == '%' || next == '?' || next == '#' ? fmt::format("%{:02x}", int{next}) : std::string(1, next);
  sqlite3* opened = nullptr;
  const int code =
      ROWS(sqlite3_open_v2)(uri.append("?").append(parameters).c_str(), &opened,
                            SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOFOLLOW | SQLITE_OPEN_URI, nullptr);
  Connection connection(opened, ROWS(sqlite3_close));
  check(code, opened, path);
  ROWS(sqlite3_busy_timeout)(opened, busy_timeout_ms);
  return connection;
}

RowsCopy::RowsCopy(const fs::path& source) : path_(source), source_(nullptr, nullptr) {
  if (fs::file_size(source) == 0)
    throw Error(Errc::invalid_argument, source.string() + ": is empty, so there is nothing to import");
  std::string start(sqlite_magic.size(), '\0');
  std::ifstream(source).read(start.data(), std::ssize(start));
  // The system's VFS is named, since WHARF_SQLITE_STRICT would refuse such a file.
  source_ = open(source, start == sqlite_magic ? "vfs=unix" : "mode=ro");
  execute(source_.get(), "BEGIN; SELECT count(*) FROM sqlite_schema", source);
  ROWS(sqlite3_progress_handler)
  (
      source_.get(), 1000, [](void* /*none*/) { return stop_requested() ? 1 : 0; }, nullptr);
}

void RowsCopy::copy_into(const Connection& target, const fs::path& blamed) const {
  sqlite3_backup* const backup = ROWS(sqlite3_backup_init)(target.get(), "main", source_.get(), "main");
  if (backup == nullptr) check(SQLITE_ERROR, target.get(), blamed);
  ROWS(sqlite3_backup_step)(backup, -1);
  const int code = ROWS(sqlite3_backup_finish)(backup);
  if (code != SQLITE_OK) check(code, target.get(), code == SQLITE_CORRUPT ? path_ : blamed);
}

void RowsCopy::into_rows(const fs::path& database) const {
  const Connection target = open(database, "wharf_only_new=1");
  bool has_rows = false;  // only then is the pragma answered
  const auto note = [](void* flag, int, char**, char**) { return *static_cast<bool*>(flag) = true, 0; };
  check(ROWS(sqlite3_exec)(target.get(), "PRAGMA wharf_writers", note, &has_rows, nullptr), target.get(),
        database);
  if (!has_rows)
    throw Error(Errc::invalid_argument,
                database.string() + ": holds a SQL database already; import to a new name");
  copy_into(target, database);
}

void RowsCopy::into_sqlite_file(const fs::path& empty_file) const {
  const Connection target = open(empty_file, "vfs=unix-none");
  execute(target.get(), "PRAGMA journal_mode = off; PRAGMA synchronous = off", empty_file);
  copy_into(target, path_);
}

}  // namespace wharf::cli
