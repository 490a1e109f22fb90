// Berkeley DB with its regions on tmpfs, an 8 GB cache, write locks taken at the read, and snapshots for
// readers. One more process trickles and checkpoints, through maintain.
// Tuning: "late-sync" releases a transaction's locks first, and then flushes the log.
#include <db.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <unistd.h>

#include <cstdlib>
#include <utility>

#include "engines/adapter.h"

namespace bench {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t cache_gb = 8;
constexpr uint32_t private_cache_gb = 1;
constexpr uint32_t log_buffer_bytes = 16 << 20;
constexpr uint32_t log_file_bytes = 128 << 20;
constexpr uint32_t transactions_max = 1 << 20;  // those that a snapshot may still need stay allocated
constexpr uint32_t locks_max = 1 << 20;
constexpr uint32_t checkpoint_log_kb = 64 << 10;
constexpr int clean_percent = 20;
constexpr uint64_t rows_before_bulk = 100;
constexpr uint32_t bulk_bytes = 2 << 20;  // more than the largest value
constexpr uint64_t load_batch_bytes = 256 << 20;

// Whether the row was found.
bool check(int code) {
  if (code == 0 || code == DB_NOTFOUND) return code == 0;
  const std::string message = std::string("Berkeley DB: ") + db_strerror(code);
  if (code == DB_LOCK_DEADLOCK) throw Refused(message);
  throw std::runtime_error(message);
}

DBT to_entry(Bytes bytes) {
  return {.data = const_cast<char*>(bytes.data()), .size = static_cast<uint32_t>(bytes.size())};
}

Bytes to_bytes(const DBT& entry) {
  return {static_cast<const char*>(entry.data), entry.size};
}

// Memory that the library fills and grows.
struct Result : DBT {
  Result() : DBT() { flags = DB_DBT_REALLOC; }
  Result(const Result&) = delete;
  Result& operator=(const Result&) = delete;
  ~Result() { std::free(data); }

  Bytes bytes() const { return to_bytes(*this); }
  void assign(Bytes bytes) {
    size = bytes.size();
    std::free(std::exchange(data, std::malloc(size)));
    bytes.copy(static_cast<char*>(data), size);
  }
};

// Processes open an environment one at a time, or one may map a region that another has yet to size.
class OpeningTurn {
 public:
  explicit OpeningTurn(const fs::path& home) : descriptor_(open(home.c_str(), O_RDONLY | O_CLOEXEC)) {
    if (descriptor_ < 0 || flock(descriptor_, LOCK_EX) != 0) check(errno);
  }
  OpeningTurn(const OpeningTurn&) = delete;
  OpeningTurn& operator=(const OpeningTurn&) = delete;
  ~OpeningTurn() { close(descriptor_); }

 private:
  int descriptor_;
};

struct Environment {
  // Opening alone recovers in private memory, which also clears away the regions of an earlier run.
  Environment(const Store& store, Access access) : alone(access == Access::alone) {
    const fs::path regions = fmt::format("/dev/shm/wharf-bench-bdb-{:x}", fs::hash_value(store.path));
    if (alone) fs::remove_all(regions);
    const fs::path home = alone ? store.path : regions;
    for (const fs::path& directory : {store.path, store.log_path(), home}) fs::create_directories(directory);
    const OpeningTurn turn(home);
    check(db_env_create(&handle, 0));
    configure(store);
    const uint32_t parts = DB_CREATE | DB_THREAD | DB_INIT_LOCK | DB_INIT_LOG | DB_INIT_MPOOL | DB_INIT_TXN;
    check(handle->open(handle, home.c_str(), parts | (alone ? DB_RECOVER | DB_PRIVATE : 0), 0644));
    for (const std::string& name : store.tables) {
      DB*& table = tables.emplace_back();
      check(db_create(&table, handle, 0));
      check(table->open(table, nullptr, name.c_str(), nullptr, DB_BTREE,
                        DB_AUTO_COMMIT | DB_THREAD | (alone ? DB_CREATE : DB_MULTIVERSION), 0644));
    }
  }

  ~Environment() {
    if (alone) handle->txn_checkpoint(handle, 0, 0, DB_FORCE);
    for (DB* table : tables) table->close(table, DB_NOSYNC);
    handle->close(handle, 0);
  }

  void configure(const Store& store) const {
    check(handle->set_data_dir(handle, store.path.c_str()));
    check(handle->set_lg_dir(handle, store.log_path().c_str()));
    check(handle->set_cachesize(handle, alone ? private_cache_gb : cache_gb, 0, 1));
    check(handle->set_lg_bsize(handle, log_buffer_bytes));
    check(handle->set_lg_max(handle, log_file_bytes));
    check(handle->set_lg_regionmax(handle, log_buffer_bytes));
    check(handle->log_set_config(handle, DB_LOG_AUTO_REMOVE | DB_LOG_ZERO, 1));
    check(handle->set_tx_max(handle, transactions_max));
    check(handle->set_lk_max_lockers(handle, locks_max));
    check(handle->set_lk_max_locks(handle, locks_max));
    check(handle->set_lk_max_objects(handle, locks_max));
    check(handle->set_lk_detect(handle, DB_LOCK_DEFAULT));
  }

  bool alone;
  DB_ENV* handle = nullptr;
  std::vector<DB*> tables;
};

class Transaction final : public Writer {
 public:
  Transaction(const Environment& environment, bool writes, uint32_t write_flags = 0)
      : tables_(environment.tables),
        read_flags_(writes ? DB_RMW : 0),
        in_bulk_(environment.alone && !writes) {
    // Without versions, which a private environment does not keep, a reader gives its locks back early.
    const uint32_t reader_flags = environment.alone ? DB_READ_COMMITTED : DB_TXN_SNAPSHOT;
    check(environment.handle->txn_begin(environment.handle, nullptr, &handle_,
                                        writes ? write_flags : reader_flags));
  }
  ~Transaction() override {
    if (handle_ != nullptr) handle_->abort(handle_);
  }

  void commit(uint32_t flags) {
    DB_TXN* ending = std::exchange(handle_, nullptr);
    check(ending->commit(ending, flags));
  }

  std::optional<Bytes> get(TableId table, Bytes key) override {
    DBT wanted = to_entry(key);
    if (!check(tables_[table]->get(tables_[table], handle_, &wanted, &value_, read_flags_)))
      return std::nullopt;
    return value_.bytes();
  }

  void scan(TableId table, KeyRange range, const Visitor& visit) override {
    walk(table, range, range.begin.empty() ? DB_FIRST : DB_SET_RANGE, DB_NEXT, UINT64_MAX, visit);
  }

  void scan_backward(TableId table, uint64_t rows_max, const Visitor& visit) override {
    walk(table, {}, DB_LAST, DB_PREV, rows_max, visit);
  }

  void put(TableId table, Bytes key, Bytes value) override {
    DBT new_key = to_entry(key);
    DBT new_value = to_entry(value);
    check(tables_[table]->put(tables_[table], handle_, &new_key, &new_value, 0));
  }

  void erase(TableId table, Bytes key) override {
    DBT unwanted = to_entry(key);
    check(tables_[table]->del(tables_[table], handle_, &unwanted, 0));
  }

 private:
  void walk(TableId table, KeyRange range, uint32_t first, uint32_t step, uint64_t rows_max,
            const Visitor& visit) {
    DBC* cursor = nullptr;
    check(tables_[table]->cursor(tables_[table], handle_, &cursor, 0));
    const OnExit close([&] { cursor->close(cursor); });
    Result key;
    if (!range.begin.empty()) key.assign(range.begin);
    for (uint64_t rows = 0; rows < rows_max; ++rows) {
      const uint32_t move = rows == 0 ? first : step;
      if (in_bulk_ && move == DB_NEXT && rows == rows_before_bulk) return walk_in_bulk(*cursor, range, visit);
      if (!check(cursor->get(cursor, &key, &value_, move | read_flags_)) || range.ends_before(key.bytes()))
        return;
      visit(key.bytes(), value_.bytes());
    }
  }

  // Takes many rows with each call, so that the threads of a check do not queue for locks.
  static void walk_in_bulk(DBC& cursor, KeyRange range, const Visitor& visit) {
    std::vector<uint32_t> buffer(bulk_bytes / sizeof(uint32_t));
    DBT rows{.data = buffer.data(), .ulen = bulk_bytes, .flags = DB_DBT_USERMEM};
    Result unused;
    while (check(cursor.get(&cursor, &unused, &rows, DB_NEXT | DB_MULTIPLE_KEY))) {
      void* place = nullptr;
      DB_MULTIPLE_INIT(place, &rows);
      while (true) {
        DBT key{};
        DBT value{};
        DB_MULTIPLE_KEY_NEXT(place, &rows, key.data, key.size, value.data, value.size);
        if (place == nullptr) break;
        if (range.ends_before(to_bytes(key))) return;
        visit(to_bytes(key), to_bytes(value));
      }
    }
  }

  const std::vector<DB*>& tables_;
  uint32_t read_flags_;
  bool in_bulk_;
  DB_TXN* handle_ = nullptr;
  Result value_;
};

class BdbConnection final : public Connection {
 public:
  BdbConnection(const Store& store, Access access)
      : environment_(process_handle<Environment>(store, access)),
        late_sync_(store.tuning.contains("late-sync")) {}

  void read(const ReadBody& body) override {
    Transaction transaction(*environment_, false);
    body(transaction);
    transaction.commit(DB_TXN_NOSYNC);
  }

  void try_update(const WriteBody& body) override {
    Transaction transaction(*environment_, true);
    body(transaction);
    transaction.commit(late_sync_ ? DB_TXN_NOSYNC : DB_TXN_SYNC);
    if (late_sync_) check(environment_->handle->log_flush(environment_->handle, nullptr));
  }

  void load(TableId table, const RowSource& rows) override {
    std::optional<Transaction> batch(std::in_place, *environment_, true, DB_TXN_BULK);
    load_in_batches(
        rows, load_batch_bytes, [&](Bytes key, Bytes value) { batch->put(table, key, value); },
        [&] {
          batch->commit(DB_TXN_NOSYNC);
          checkpoint(16 * checkpoint_log_kb);
          batch.emplace(*environment_, true, DB_TXN_BULK);
        });
    batch->commit(DB_TXN_SYNC);
  }

  void maintain() override {
    check(environment_->handle->memp_trickle(environment_->handle, clean_percent, nullptr));
    checkpoint(checkpoint_log_kb);
  }

 private:
  void checkpoint(uint32_t after_log_kb) {
    check(environment_->handle->txn_checkpoint(environment_->handle, after_log_kb, 0, 0));
  }

  std::shared_ptr<Environment> environment_;
  bool late_sync_;
};

}  // namespace

Adapter bdb_adapter() {
  return {"bdb", fmt::format("{}.{}.{}", DB_VERSION_MAJOR, DB_VERSION_MINOR, DB_VERSION_PATCH),
          std::make_unique<BdbConnection, const Store&, Access>};
}

}  // namespace bench
