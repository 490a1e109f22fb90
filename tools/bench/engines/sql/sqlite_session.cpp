#include <dlfcn.h>
#include <sqlite3.h>
#include <wharf/error.h>

#include "engines/sql/session.h"

namespace bench::sql {
namespace {

namespace fs = std::filesystem;

class Calls {
  void* library_;

 public:
  explicit Calls(const fs::path& path) : library_(load(path)) {
    // Counting allocations would take one mutex for all of a process's threads.
    if (config(SQLITE_CONFIG_MEMSTATUS, 0) != SQLITE_OK)
      throw std::runtime_error("SQLite has started already");
  }

// NOLINTBEGIN(bugprone-macro-parentheses): it declares that name
#define CALL(name) \
  decltype(&sqlite3_##name) name = reinterpret_cast<decltype(name)>(dlsym(library_, "sqlite3_" #name))
  // NOLINTEND(bugprone-macro-parentheses)
  CALL(bind_blob64);
  CALL(bind_int64);
  CALL(bind_text64);
  CALL(busy_timeout);
  CALL(close);
  CALL(column_blob);
  CALL(column_bytes);
  CALL(column_int64);
  CALL(config);
  CALL(errmsg);
  CALL(exec);
  CALL(extended_errcode);
  CALL(finalize);
  CALL(get_autocommit);
  CALL(libversion);
  CALL(open_v2);
  CALL(prepare_v3);
  CALL(reset);
  CALL(step);
#undef CALL

 private:
  static void* load(const fs::path& path) {
    void* const library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
    if (library == nullptr) throw std::runtime_error(dlerror());
    return library;
  }
};

const Calls& calls_of(Library library) {
  if (library == Library::sqlite) {
    static const Calls own(BENCH_SQLITE_LIBRARY);
    return own;
  }
  static const Calls rows(
      fs::read_symlink("/proc/self/exe").replace_filename("../sqlite/rows/libsqlite3.so.0"));
  return rows;
}

class SqliteSession final : public Session {
 public:
  SqliteSession(Library library, const Store& store)
      : sqlite_(calls_of(library)), has_rows_(library == Library::rows), database_(nullptr, sqlite_.close) {
    sqlite3* handle = nullptr;
    const int code =
        sqlite_.open_v2(store.path.c_str(), &handle,
                        SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, nullptr);
    database_.reset(handle);
    check(code);
    sqlite_.busy_timeout(handle, static_cast<int>(store.timeout_seconds * 1000));
    execute("PRAGMA synchronous = FULL; PRAGMA cache_size = -65536");
    if (store.tuning.contains("mmap")) execute("PRAGMA mmap_size = 1099511627776");
  }

  void execute(const std::string& statements) override {
    check(sqlite_.exec(database_.get(), statements.c_str(), nullptr, nullptr, nullptr));
  }

  void run(Query& query, std::span<const Value> arguments, const RowVisitor& visit) override {
    const Columns row(sqlite_, prepared(query));
    const OnExit reset([&] { sqlite_.reset(row.statement); });
    for (int index = 0; const Value& value : arguments) check(bind(row.statement, ++index, value));
    while (check(sqlite_.step(row.statement)) == SQLITE_ROW) visit(row);
  }

  void roll_back() noexcept override {
    if (sqlite_.get_autocommit(database_.get()) == 0)
      sqlite_.exec(database_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
  }

 private:
  struct Columns final : Row {
    Columns(const Calls& calls, sqlite3_stmt* of) : sqlite(calls), statement(of) {}
    int64_t integer(int column) const override { return sqlite.column_int64(statement, column); }
    Bytes bytes(int column) const override {
      const auto* const data = static_cast<const char*>(sqlite.column_blob(statement, column));
      return {data, static_cast<size_t>(sqlite.column_bytes(statement, column))};
    }

    const Calls& sqlite;
    sqlite3_stmt* statement;
  };

  sqlite3_stmt* prepared(Query& query) {
    if (query.number == 0) {
      sqlite3_stmt* statement = nullptr;
      check(sqlite_.prepare_v3(database_.get(), query.text.c_str(), -1, SQLITE_PREPARE_PERSISTENT, &statement,
                               nullptr));
      statements_.emplace_back(statement, sqlite_.finalize);
      query.number = statements_.size();
    }
    return statements_[query.number - 1].get();
  }

  int bind(sqlite3_stmt* statement, int index, const Value& value) const {
    if (const auto* const integer = std::get_if<int64_t>(&value))
      return sqlite_.bind_int64(statement, index, *integer);
    const auto* const text = std::get_if<Text>(&value);
    const Bytes bytes = text != nullptr ? text->bytes : std::get<Bytes>(value);
    const char* const start = bytes.empty() ? "" : bytes.data();  // a null pointer would bind NULL
    return text != nullptr
               ? sqlite_.bind_text64(statement, index, start, bytes.size(), SQLITE_STATIC, SQLITE_UTF8)
               : sqlite_.bind_blob64(statement, index, start, bytes.size(), SQLITE_STATIC);
  }

  // A failover is reported as Wharf's own calls report it, so that the situations with standbys serve both.
  int check(int code) const {
    if (code == SQLITE_OK || code == SQLITE_ROW || code == SQLITE_DONE) return code;
    const std::string message = std::string("SQLite: ") + sqlite_.errmsg(database_.get());
    if (code == SQLITE_BUSY) throw Refused(message);
    if (has_rows_ && code == SQLITE_READONLY) throw wharf::Error(wharf::Errc::not_primary, message);
    if (has_rows_ && sqlite_.extended_errcode(database_.get()) == SQLITE_IOERR_FSYNC)
      throw wharf::Error(wharf::Errc::outcome_unknown, message);
    throw std::runtime_error(message);
  }

  const Calls& sqlite_;
  bool has_rows_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
  std::vector<std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>> statements_;
};

}  // namespace

std::string version_of(Library library) {
  return calls_of(library).libversion();
}

std::unique_ptr<Session> open_sqlite(Library library, const Store& store) {
  return std::make_unique<SqliteSession>(library, store);
}

}  // namespace bench::sql
