// `import` and `export`: between a SQLite file and the table in which the extension keeps one.
#include <sqlite3.h>

#include <cstdlib>

#include "commands.h"
#include "sql_rows.h"
#include "sqlite/stored_file.h"
#include "sqlite_rows/store/head.h"
#include "wharf/files.h"

namespace wharf::cli {
namespace {

namespace fs = std::filesystem;
using sqlite::StoredFile;

constexpr size_t piece_bytes = 1 << 20;
constexpr int busy_timeout_ms = 10'000;

[[noreturn]] void fail(Errc code, const std::string& file, std::string_view message) {
  throw Error(code, fmt::format("{}: {}", file, message));
}

// Its database is a private file with no name in that directory, which nobody can swap and no kill leaves behind.
const char* scratch_vfs(const fs::path& directory) {
  static sqlite3_vfs* const base = sqlite3_vfs_find("unix-none");
  static sqlite3_vfs vfs = *base;
  vfs.zName = "scratch";
  vfs.xOpen = [](sqlite3_vfs*, const char*, sqlite3_file* file, int, int* granted) {
    constexpr int flags = SQLITE_OPEN_TEMP_DB | SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE |
                          SQLITE_OPEN_EXCLUSIVE | SQLITE_OPEN_DELETEONCLOSE;
    return base->xOpen(base, nullptr, file, flags, granted);
  };
  vfs.xAccess = [](sqlite3_vfs*, const char*, int, int* result) { return *result = 0, SQLITE_OK; };
  vfs.xDelete = [](sqlite3_vfs*, const char*, int) { return SQLITE_OK; };
  sqlite3_vfs_register(&vfs, 0);
  sqlite3_temp_directory = sqlite3_mprintf("%s", directory.c_str());
  return vfs.zName;
}

class Connection {
 public:
  // It may have to write, to finish what a crash left.
  Connection(const std::string& path, const char* vfs = nullptr) : path_(path) {
    sqlite3* opened = nullptr;
    const int code = sqlite3_open_v2(resolve_trusted_links(path).c_str(), &opened,
                                     SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOFOLLOW, vfs);
    connection_.reset(opened);
    check(code);
    sqlite3_busy_timeout(opened, busy_timeout_ms);
  }

  // The first value that it gives, if any.
  uint64_t run(const char* sql) const {
    sqlite3_stmt* statement = nullptr;
    check(sqlite3_prepare_v2(connection_.get(), sql, -1, &statement, nullptr));
    const uint64_t value = sqlite3_step(statement) == SQLITE_ROW ? sqlite3_column_int64(statement, 0) : 0;
    check(sqlite3_finalize(statement));
    return value;
  }

  // Returns the size of the file that it then sees.
  uint64_t begin_reading() const {
    run("begin");
    const uint64_t pages = run("pragma page_count");
    if (pages == 0) fail(Errc::invalid_argument, path_, "is empty, so there is nothing to import");
    return pages * run("pragma page_size");
  }

  bool has_commits_in_log() const {
    const char* const log = sqlite3_filename_wal(sqlite3_db_filename(connection_.get(), "main"));
    return fs::exists(log) && fs::file_size(log) != 0;
  }

  void copy_from(const Connection& source) const {
    run("pragma journal_mode = off");
    run("pragma synchronous = off");
    sqlite3_backup* const backup =
        sqlite3_backup_init(connection_.get(), "main", source.connection_.get(), "main");
    if (backup == nullptr) check(sqlite3_errcode(connection_.get()));
    int code = SQLITE_OK;
    while (code == SQLITE_OK && !stop_requested()) code = sqlite3_backup_step(backup, 1024);
    check(sqlite3_backup_finish(backup));
    check_not_stopped();
    if (code != SQLITE_DONE) check(code);
  }

  void read(uint64_t offset, std::span<char> out) const {
    sqlite3_file* file = nullptr;
    check(sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_FILE_POINTER, &file));
    const int code =
        file->pMethods->xRead(file, out.data(), static_cast<int>(out.size()), static_cast<int64_t>(offset));
    check(code == SQLITE_IOERR_SHORT_READ ? SQLITE_CORRUPT : code);
  }

 private:
  void check(int code) const {
    if (code == SQLITE_OK) return;
    if (code == SQLITE_NOTADB)
      fail(Errc::incompatible, path_, "is not a SQLite file; `wharf load` reads CSV, JSON and dumps");
    const Errc cause = code == SQLITE_BUSY ? Errc::busy : code == SQLITE_CORRUPT ? Errc::corrupt : Errc::io;
    fail(cause, path_, fmt::format("SQLite says \"{}\"; nothing was imported", sqlite3_errstr(code)));
  }

  std::string path_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_{nullptr, sqlite3_close};
};

// A first opener makes a database of an empty file, and keeps its rights.
void create_for_import(const std::string& target, const std::string& source,
                       const std::function<void()>& check_source) {
  ExportFile empty(target, source);
  check_source();  // so that a wrong source leaves no database
  if (fs::exists(target)) return check_may_copy_into(target, source);
  fs::permissions(empty.temporary_path(), fs::perms::owner_write,
                  fs::perm_options::add | fs::perm_options::nofollow);
  empty.publish();
}

Exit import_rows(const Program& program, const std::string& name) {
  create_for_import(program.path(), name, [&] { const RowsCopy readable(name); });
  const Database database = program.open(Program::Use::create);
  RowsCopy(name).into_rows(program.path());
  report_done(fmt::format("imported {} as rows\n", name));
  return success;
}

// While its log is empty, a reader keeps SQLite's main file from changing. Otherwise only a copy has all the pages.
Exit import_file(const Program& program, const std::string& name, bool as_rows) {
  if (!fs::exists(name))
    fail(Errc::not_found, name,
         "there is no such file; name the Wharf database first, and then the SQLite file");
  // The environment may be the service's, whose preloaded extension would then refuse the source.
  unsetenv("WHARF_SQLITE_STRICT");  // NOLINT(concurrency-mt-unsafe): no database is open yet
  if (as_rows) return import_rows(program, name);
  create_for_import(program.path(), name, [&] { Connection(name).begin_reading(); });
  Connection source(name);
  const uint64_t size = source.begin_reading();
  Database database = program.open(Program::Use::create);
  const Table table = database.table(sqlite::table_name);
  if (database.snapshot().scan(table).first())
    fail(Errc::invalid_argument, program.path(), "holds a SQL database already; import to a new name");

  if (source.has_commits_in_log()) {
    Connection copy(program.path(), scratch_vfs(resolve_trusted_links(program.path()).parent_path()));
    copy.copy_from(source);
    source = std::move(copy);
  }
  ProgressBar bar;
  StoredFile::load(database.bulk_load(table), size, [&](uint64_t offset, std::span<char> out) {
    bar.show({"importing", offset, size});
    source.read(offset, out);
  });
  bar.wipe();
  report_done(fmt::format("imported {} from {}\n", size_text(static_cast<double>(size)), name));
  return success;
}

// SQLite would apply a journal or log of that name to the new file.
void check_is_free(const std::string& name) {
  const std::string target = fs::weakly_canonical(name);
  for (const char* suffix : {"", "-journal", "-wal"}) {
    if (fs::exists(target + suffix))
      fail(Errc::invalid_argument, target + suffix, "exists already; export to a new name");
  }
}

// Wharf keeps no journal mode in the file, and a program may have set its mode only once.
void report_export(uint64_t size, const std::string& name) {
  report_done(fmt::format("exported {} to {}; if its programs need WAL mode, set that on it again\n",
                          size_text(static_cast<double>(size)), name));
}

Exit export_rows(const Program& program, Database& database, const std::string& name) {
  check_is_free(name);
  ExportFile output(name, database);
  RowsCopy(program.path()).into_sqlite_file(output.temporary_path());
  const uint64_t size = fs::file_size(output.temporary_path());
  check_is_free(name);
  output.publish();
  report_export(size, name);
  return success;
}

Exit export_file(const Program& program, const std::string& name) {
  Database database = program.open(Program::Use::read);
  Snapshot snapshot = database.snapshot();
  if (sqlite_rows::layout_of(snapshot) == sqlite_rows::Layout::rows)
    return export_rows(program, database, name);
  StoredFile stored(program.path());
  stored.open(snapshot);
  if (stored.size() == 0)
    fail(Errc::not_found, program.path(), "holds no SQL database; `wharf dump` writes out other tables");

  check_is_free(name);
  ExportFile output(name, database);
  ProgressBar bar;
  std::string piece;
  for (uint64_t offset = 0; offset < stored.size(); offset += piece.size()) {
    bar.show({"exporting", offset, stored.size()});
    piece.resize(std::min(piece_bytes, stored.size() - offset));
    stored.read(snapshot, offset, piece);
    output.append(piece);
  }
  check_is_free(name);
  output.publish();
  bar.wipe();
  report_export(stored.size(), name);
  return success;
}

}  // namespace

void add_sqlite_commands(Program& program) {
  const auto name = std::make_shared<std::string>();
  const auto as_rows = std::make_shared<bool>();
  CLI::App& importing =
      program.add("import", "Copy a SQLite file in, for SQL on rows or for the SQLite extension",
                  "  wharf import --rows app.db old.sqlite3\n  wharf import app.db old.sqlite3",
                  [&program, name, as_rows] { return import_file(program, *name, *as_rows); });
  importing.add_flag("--rows", *as_rows, "Store it as rows, so that writers run side by side");
  importing.add_option("FILE", *name, "The SQLite file, which may be in use")
      ->required()
      ->check(path_check());
  CLI::App& exporting = program.add("export", "Write the SQL database as a plain SQLite file",
                                    "  wharf export app.db copy.sqlite3",
                                    [&program, name] { return export_file(program, *name); });
  exporting.add_option("FILE", *name, "The new SQLite file")->required()->check(path_check());
}

}  // namespace wharf::cli
