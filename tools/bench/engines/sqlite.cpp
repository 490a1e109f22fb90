// SQLite in WAL mode with full syncs, WITHOUT ROWID tables, prepared statements and a 64 MB cache.
// Tuning: "mutex" queues writers on a process-shared mutex instead of polling; "mmap" maps the file.
#include <fmt/core.h>
#include <pthread.h>
#include <sqlite3.h>

#include <array>

#include "engines/adapter.h"
#include "harness/shared_memory.h"

namespace bench {
namespace {

// Counting allocations would take one mutex for all of a process's threads.
const int configured = sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0);

class WriterQueue {
 public:
  WriterQueue() {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&*mutex_, &attributes);
  }
  void lock() {
    if (pthread_mutex_lock(&*mutex_) == EOWNERDEAD) pthread_mutex_consistent(&*mutex_);
  }
  void unlock() { pthread_mutex_unlock(&*mutex_); }

 private:
  Shared<pthread_mutex_t> mutex_;
};

WriterQueue writer_queue;  // made before main, so every forked process shares it

enum Query { get_row, put_row, erase_row, scan_from, scan_between, scan_from_end, query_count };
constexpr std::array<const char*, query_count> query_texts = {
    "SELECT k, v FROM {} WHERE k = ?",
    "INSERT INTO {} VALUES (?, ?) ON CONFLICT DO UPDATE SET v = excluded.v",
    "DELETE FROM {} WHERE k = ?",
    "SELECT k, v FROM {} WHERE k >= ? ORDER BY k",
    "SELECT k, v FROM {} WHERE k >= ? AND k < ? ORDER BY k",
    "SELECT k, v FROM {} ORDER BY k DESC"};

class SqliteConnection final : public Connection, Writer {
 public:
  SqliteConnection(const Store& store, Access access)
      : names_(store.tables), queries_(names_.size()), queued_(store.tuning.contains("mutex")) {
    sqlite3* handle = nullptr;
    const int code =
        sqlite3_open_v2(store.path.c_str(), &handle,
                        SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, nullptr);
    database_.reset(handle);
    check(code);
    check(configured);
    sqlite3_busy_timeout(handle, static_cast<int>(store.timeout_seconds * 1000));
    execute("PRAGMA synchronous = FULL; PRAGMA cache_size = -65536");
    if (store.tuning.contains("mmap")) execute("PRAGMA mmap_size = 1099511627776");
    if (access == Access::alone) create_tables();
    begin_read_ = prepare("BEGIN");
    begin_write_ = prepare("BEGIN IMMEDIATE");
    commit_ = prepare("COMMIT");
  }

  void read(const ReadBody& body) override {
    transact(begin_read_, [&] { body(*this); });
  }

  void try_update(const WriteBody& body) override {
    std::unique_lock turn(writer_queue, std::defer_lock);
    if (queued_) turn.lock();
    transact(begin_write_, [&] { body(*this); });
  }

  // With no journal each page is written once. The mode of the runs comes back at the end.
  void load(TableId table, const RowSource& rows) override {
    execute("PRAGMA journal_mode = OFF");
    transact(begin_write_, [&] { rows([&](Bytes key, Bytes value) { put(table, key, value); }); });
    execute("PRAGMA journal_mode = WAL");
  }

 private:
  struct Closer {
    void operator()(sqlite3* database) const { sqlite3_close(database); }
    void operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }
  };
  using Statement = std::unique_ptr<sqlite3_stmt, Closer>;

  std::optional<Bytes> get(TableId table, Bytes key) override {
    std::optional<Bytes> found;
    run(
        query(table, get_row), {key}, [&](Bytes /*key*/, Bytes value) { found = value_ = value; }, 1);
    return found;
  }

  void scan(TableId table, KeyRange range, const Visitor& visit) override {
    if (range.end.empty()) return run(query(table, scan_from), {range.begin}, visit);
    run(query(table, scan_between), {range.begin, range.end}, visit);
  }

  void scan_backward(TableId table, uint64_t rows_max, const Visitor& visit) override {
    run(query(table, scan_from_end), {}, visit, rows_max);
  }

  void put(TableId table, Bytes key, Bytes value) override { run(query(table, put_row), {key, value}); }
  void erase(TableId table, Bytes key) override { run(query(table, erase_row), {key}); }

  void create_tables() {
    execute("PRAGMA journal_mode = WAL; BEGIN");
    for (const std::string& name : names_) {
      execute(fmt::format("CREATE TABLE IF NOT EXISTS {} (k BLOB PRIMARY KEY, v BLOB) WITHOUT ROWID", name));
    }
    execute("COMMIT");
  }

  void transact(const Statement& begin, const std::function<void()>& body) {
    const OnExit roll_back([&] {
      if (sqlite3_get_autocommit(database_.get()) != 0) return;
      sqlite3_exec(database_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
    });
    run(begin, {});
    body();
    run(commit_, {});
  }

  void run(const Statement& statement, std::initializer_list<Bytes> arguments, const Visitor& visit = {},
           uint64_t rows_max = UINT64_MAX) {
    sqlite3_stmt* handle = statement.get();
    const OnExit reset([&] { sqlite3_reset(handle); });
    int index = 0;
    for (const Bytes bytes : arguments) {
      // A null pointer would bind NULL, not an empty string.
      check(sqlite3_bind_blob64(handle, ++index, bytes.empty() ? "" : bytes.data(), bytes.size(),
                                SQLITE_STATIC));
    }
    const auto column = [&](int number) {
      const auto* data = static_cast<const char*>(sqlite3_column_blob(handle, number));
      return Bytes(data, sqlite3_column_bytes(handle, number));
    };
    while (rows_max-- > 0 && check(sqlite3_step(handle)) == SQLITE_ROW) visit(column(0), column(1));
  }

  const Statement& query(TableId table, Query kind) {
    Statement& statement = queries_[table][kind];
    if (!statement) statement = prepare(fmt::format(fmt::runtime(query_texts[kind]), names_[table]));
    return statement;
  }

  Statement prepare(const std::string& text) {
    sqlite3_stmt* handle = nullptr;
    check(sqlite3_prepare_v3(database_.get(), text.c_str(), -1, SQLITE_PREPARE_PERSISTENT, &handle, nullptr));
    return Statement(handle);
  }

  void execute(const std::string& text) {
    check(sqlite3_exec(database_.get(), text.c_str(), nullptr, nullptr, nullptr));
  }

  int check(int code) const {
    if (code == SQLITE_OK || code == SQLITE_ROW || code == SQLITE_DONE) return code;
    const std::string message = std::string("SQLite: ") + sqlite3_errmsg(database_.get());
    if (code == SQLITE_BUSY) throw Refused(message);
    throw std::runtime_error(message);
  }

  std::vector<std::string> names_;
  std::unique_ptr<sqlite3, Closer> database_;
  std::vector<std::array<Statement, query_count>> queries_;
  Statement begin_read_;
  Statement begin_write_;
  Statement commit_;
  std::string value_;
  bool queued_;
};

}  // namespace

Adapter sqlite_adapter() {
  return {"sqlite", sqlite3_libversion(), std::make_unique<SqliteConnection, const Store&, Access>};
}

}  // namespace bench
