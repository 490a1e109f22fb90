// SQLite in WAL mode with full syncs, WITHOUT ROWID tables, prepared statements and a 64 MB cache.
// Tuning: "mutex" queues writers on a process-shared mutex instead of polling; "mmap" maps the file.
#include <fmt/core.h>
#include <pthread.h>

#include <array>

#include "engines/sql/session.h"
#include "harness/shared_memory.h"

namespace bench {
namespace {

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

enum Kind { get_row, put_row, erase_row, scan_from, scan_between, scan_from_end, kind_count };
constexpr std::array<const char*, kind_count> query_texts = {
    "SELECT k, v FROM {} WHERE k = ?",
    "INSERT INTO {} VALUES (?, ?) ON CONFLICT DO UPDATE SET v = excluded.v",
    "DELETE FROM {} WHERE k = ?",
    "SELECT k, v FROM {} WHERE k >= ? ORDER BY k",
    "SELECT k, v FROM {} WHERE k >= ? AND k < ? ORDER BY k",
    "SELECT k, v FROM {} ORDER BY k DESC LIMIT ?"};

class SqliteConnection final : public Connection, Writer {
 public:
  SqliteConnection(const Store& store, Access access)
      : session_(open_sqlite(sql::Library::sqlite, store)),
        names_(store.tables),
        queries_(names_.size()),
        queued_(store.tuning.contains("mutex")) {
    if (access == Access::alone) create_tables();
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
    session_->execute("PRAGMA journal_mode = OFF");
    transact(begin_write_, [&] { rows([&](Bytes key, Bytes value) { put(table, key, value); }); });
    session_->execute("PRAGMA journal_mode = WAL");
  }

 private:
  std::optional<Bytes> get(TableId table, Bytes key) override {
    std::optional<Bytes> found;
    run(table, get_row, {key}, [&](Bytes /*key*/, Bytes value) { found = value_ = value; });
    return found;
  }

  void scan(TableId table, KeyRange range, const Visitor& visit) override {
    if (range.end.empty()) return run(table, scan_from, {range.begin}, visit);
    run(table, scan_between, {range.begin, range.end}, visit);
  }

  void scan_backward(TableId table, uint64_t rows_max, const Visitor& visit) override {
    run(table, scan_from_end, {static_cast<int64_t>(rows_max)}, visit);  // a negative limit is none
  }

  void put(TableId table, Bytes key, Bytes value) override { run(table, put_row, {key, value}); }
  void erase(TableId table, Bytes key) override { run(table, erase_row, {key}); }

  void create_tables() {
    session_->execute("PRAGMA journal_mode = WAL; BEGIN");
    for (const std::string& name : names_)
      session_->execute(
          fmt::format("CREATE TABLE IF NOT EXISTS {} (k BLOB PRIMARY KEY, v BLOB) WITHOUT ROWID", name));
    session_->execute("COMMIT");
  }

  void transact(sql::Query& begin, const std::function<void()>& body) {
    const OnExit roll_back([&] { session_->roll_back(); });
    session_->run(begin);
    body();
    session_->run(commit_);
  }

  void run(TableId table, Kind kind, std::initializer_list<sql::Value> arguments, const Visitor& visit = {}) {
    sql::Query& query = queries_[table][kind];
    if (query.text.empty()) query.text = fmt::format(fmt::runtime(query_texts[kind]), names_[table]);
    session_->run(query, arguments, [&](const sql::Row& row) { visit(row.bytes(0), row.bytes(1)); });
  }

  std::unique_ptr<sql::Session> session_;
  std::vector<std::string> names_;
  std::vector<std::array<sql::Query, kind_count>> queries_;
  sql::Query begin_read_{"BEGIN"};
  sql::Query begin_write_{"BEGIN IMMEDIATE"};
  sql::Query commit_{"COMMIT"};
  std::string value_;
  bool queued_;
};

}  // namespace

Adapter sqlite_adapter() {
  return {"sqlite", version_of(sql::Library::sqlite),
          std::make_unique<SqliteConnection, const Store&, Access>};
}

}  // namespace bench
