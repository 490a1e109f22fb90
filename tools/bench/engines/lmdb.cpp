// LMDB with its default syncs, no read-ahead, a large map and one renewed read transaction.
#include <lmdb.h>

#include <utility>

#include "engines/adapter.h"

namespace bench {
namespace {

constexpr size_t map_bytes = size_t{1} << 40;
constexpr unsigned readers_max = 4096;
constexpr uint64_t load_batch_bytes = 128 << 20;

// Whether the row was found.
bool check(int code) {
  if (code != MDB_SUCCESS && code != MDB_NOTFOUND) {
    throw std::runtime_error(std::string("LMDB: ") + mdb_strerror(code));
  }
  return code == MDB_SUCCESS;
}

MDB_val to_value(Bytes bytes) {
  return {bytes.size(), const_cast<char*>(bytes.data())};
}

Bytes to_bytes(MDB_val value) {
  return {static_cast<const char*>(value.mv_data), value.mv_size};
}

struct Environment {
  Environment(const Store& store, Access access) {
    check(mdb_env_create(&handle));
    check(mdb_env_set_mapsize(handle, map_bytes));
    check(mdb_env_set_maxdbs(handle, store.tables.size()));
    check(mdb_env_set_maxreaders(handle, readers_max));
    check(mdb_env_open(handle, store.path.c_str(), MDB_NOSUBDIR | MDB_NORDAHEAD | MDB_NOTLS, 0644));
    check(mdb_reader_check(handle, nullptr));
    const bool create = access == Access::alone;
    MDB_txn* transaction = nullptr;
    check(mdb_txn_begin(handle, nullptr, create ? 0 : MDB_RDONLY, &transaction));
    for (const std::string& name : store.tables) {
      check(mdb_dbi_open(transaction, name.c_str(), create ? MDB_CREATE : 0, &tables.emplace_back()));
    }
    check(mdb_txn_commit(transaction));
  }
  ~Environment() { mdb_env_close(handle); }

  MDB_env* handle = nullptr;
  std::vector<MDB_dbi> tables;
};

class Transaction final : public Writer {
 public:
  Transaction(const Environment& environment, unsigned flags) : tables_(environment.tables) {
    check(mdb_txn_begin(environment.handle, nullptr, flags, &handle_));
  }
  ~Transaction() override { mdb_txn_abort(handle_); }

  void commit() { check(mdb_txn_commit(std::exchange(handle_, nullptr))); }
  void reset() { mdb_txn_reset(handle_); }
  void renew() { check(mdb_txn_renew(handle_)); }

  std::optional<Bytes> get(TableId table, Bytes key) override {
    MDB_val wanted = to_value(key);
    MDB_val value{};
    if (!check(mdb_get(handle_, tables_[table], &wanted, &value))) return std::nullopt;
    return to_bytes(value);
  }

  void scan(TableId table, KeyRange range, const Visitor& visit) override {
    walk(table, range, range.begin.empty() ? MDB_FIRST : MDB_SET_RANGE, MDB_NEXT, UINT64_MAX, visit);
  }

  void scan_backward(TableId table, uint64_t rows_max, const Visitor& visit) override {
    walk(table, {}, MDB_LAST, MDB_PREV, rows_max, visit);
  }

  void put(TableId table, Bytes key, Bytes value) override { put(table, key, value, 0); }

  void put(TableId table, Bytes key, Bytes value, unsigned flags) {
    MDB_val new_key = to_value(key);
    MDB_val new_value = to_value(value);
    check(mdb_put(handle_, tables_[table], &new_key, &new_value, flags));
  }

  void erase(TableId table, Bytes key) override {
    MDB_val unwanted = to_value(key);
    check(mdb_del(handle_, tables_[table], &unwanted, nullptr));
  }

 private:
  void walk(TableId table, KeyRange range, MDB_cursor_op first, MDB_cursor_op step, uint64_t rows_max,
            const Visitor& visit) {
    MDB_cursor* cursor = nullptr;
    check(mdb_cursor_open(handle_, tables_[table], &cursor));
    const OnExit close([&] { mdb_cursor_close(cursor); });
    MDB_val key = to_value(range.begin);
    MDB_val value{};
    for (MDB_cursor_op move = first; rows_max-- > 0; move = step) {
      if (!check(mdb_cursor_get(cursor, &key, &value, move)) || range.ends_before(to_bytes(key))) return;
      visit(to_bytes(key), to_bytes(value));
    }
  }

  const std::vector<MDB_dbi>& tables_;
  MDB_txn* handle_ = nullptr;
};

class LmdbConnection final : public Connection {
 public:
  LmdbConnection(const Store& store, Access access)
      : environment_(process_handle<Environment>(store, access)), reader_(*environment_, MDB_RDONLY) {
    reader_.reset();
  }

  void read(const ReadBody& body) override {
    reader_.renew();
    const OnExit reset([&] { reader_.reset(); });
    body(reader_);
  }

  void try_update(const WriteBody& body) override {
    Transaction transaction(*environment_, 0);
    body(transaction);
    transaction.commit();
  }

  void load(TableId table, const RowSource& rows) override {
    std::optional<Transaction> batch(std::in_place, *environment_, 0);
    load_in_batches(
        rows, load_batch_bytes, [&](Bytes key, Bytes value) { batch->put(table, key, value, MDB_APPEND); },
        [&] {
          batch->commit();
          batch.emplace(*environment_, 0);
        });
    batch->commit();
  }

 private:
  std::shared_ptr<Environment> environment_;
  Transaction reader_;
};

}  // namespace

Adapter lmdb_adapter() {
  // From the library that was loaded, which may be Wharf's drop-in.
  return {"lmdb", mdb_version(nullptr, nullptr, nullptr),
          std::make_unique<LmdbConnection, const Store&, Access>};
}

}  // namespace bench
