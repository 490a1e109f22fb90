// Times one round of each operation through one native interface, checking every answer. speed.py runs it,
// and does the same work through Python.
// Usage: wharf-interface-speed cpp|c|lmdb NEW_FILE ROWS VALUE_BYTES. Prints "operation nanoseconds" lines.
#include <lmdb.h>
#include <wharf/wharf.h>
#include <wharf/wharf_c.h>

#include <algorithm>
#include <iostream>
#include <numeric>
#include <random>

namespace {

using wharf::Bytes;

constexpr size_t rows_per_transaction = 100;
constexpr size_t commit_count = 500;

void expect(bool holds) {
  if (!holds) throw std::runtime_error("an answer was wrong");
}

// Each has read(body), write(body), and inside those get, put and scan.

struct Cpp {
  explicit Cpp(const char* path) : db(wharf::Database::open(path)) {}
  void read(const auto& body) {
    reader.emplace(db.snapshot());
    body();
    reader.reset();
  }
  void write(const auto& body) {
    writer.emplace(db.begin());
    body();
    writer->commit();
  }
  Bytes get(Bytes key) { return reader->peek(table, key).value(); }
  void put(Bytes key, Bytes value) { writer->put(table, key, value); }
  void scan(const auto& visit) {
    for (const auto [key, value] : reader->scan(table)) visit(key, value);
  }

  wharf::Database db;
  wharf::Table table = db.table("rows");
  std::optional<wharf::Snapshot> reader;
  std::optional<wharf::Transaction> writer;
};

struct C {
  explicit C(const char* path) {
    expect(wharf_open(path, nullptr, &db) == 0 && wharf_open_table(db, "rows", &table) == 0);
  }
  ~C() { wharf_close(db); }
  void read(const auto& body) {
    expect(wharf_snapshot(db, &txn) == 0);
    body();
    wharf_end(txn);
  }
  void write(const auto& body) {
    expect(wharf_begin(db, &txn) == 0);
    body();
    expect(wharf_commit(txn, nullptr) == 0);
  }
  static Bytes view(wharf_bytes bytes) { return {static_cast<const char*>(bytes.data), bytes.size}; }
  Bytes get(Bytes key) const {
    wharf_bytes value;
    expect(wharf_get(txn, table, {key.data(), key.size()}, &value) == 0);
    return view(value);
  }
  void put(Bytes key, Bytes value) const {
    expect(wharf_put(txn, table, {key.data(), key.size()}, {value.data(), value.size()}) == 0);
  }
  void scan(const auto& visit) const {
    wharf_cursor* cursor = nullptr;
    expect(wharf_scan(txn, table, nullptr, nullptr, &cursor) == 0);
    wharf_bytes key;
    wharf_bytes value;
    for (int status = wharf_cursor_first(cursor, &key, &value); status == 0;
         status = wharf_cursor_next(cursor, &key, &value)) {
      visit(view(key), view(value));
    }
    wharf_cursor_close(cursor);
  }

  wharf_db* db = nullptr;
  wharf_table table = 0;
  wharf_txn* txn = nullptr;
};

struct Lmdb {
  explicit Lmdb(const char* path) {
    expect(mdb_env_create(&env) == 0 && mdb_env_set_mapsize(env, size_t{1} << 38) == 0);
    expect(mdb_env_set_maxdbs(env, 1) == 0 && mdb_env_open(env, path, MDB_NOSUBDIR | MDB_NOTLS, 0600) == 0);
    write([&] { expect(mdb_dbi_open(txn, "rows", MDB_CREATE, &dbi) == 0); });
    expect(mdb_txn_begin(env, nullptr, MDB_RDONLY, &reader) == 0);
    mdb_txn_reset(reader);
  }
  ~Lmdb() {
    mdb_txn_abort(reader);
    mdb_env_close(env);
  }
  void read(const auto& body) {
    expect(mdb_txn_renew(txn = reader) == 0);
    body();
    mdb_txn_reset(txn);
  }
  void write(const auto& body) {
    expect(mdb_txn_begin(env, nullptr, 0, &txn) == 0);
    body();
    expect(mdb_txn_commit(txn) == 0);
  }
  static Bytes view(MDB_val value) { return {static_cast<const char*>(value.mv_data), value.mv_size}; }
  static MDB_val wrap(Bytes bytes) { return {bytes.size(), const_cast<char*>(bytes.data())}; }
  Bytes get(Bytes key) const {
    MDB_val row[] = {wrap(key), {}};
    expect(mdb_get(txn, dbi, &row[0], &row[1]) == 0);
    return view(row[1]);
  }
  void put(Bytes key, Bytes value) const {
    MDB_val row[] = {wrap(key), wrap(value)};
    expect(mdb_put(txn, dbi, &row[0], &row[1], 0) == 0);
  }
  void scan(const auto& visit) const {
    MDB_cursor* cursor = nullptr;
    expect(mdb_cursor_open(txn, dbi, &cursor) == 0);
    for (MDB_val key, value; mdb_cursor_get(cursor, &key, &value, MDB_NEXT) == 0;)
      visit(view(key), view(value));
    mdb_cursor_close(cursor);
  }

  MDB_env* env = nullptr;
  MDB_dbi dbi = 0;
  MDB_txn* txn = nullptr;
  MDB_txn* reader = nullptr;
};

class Rows {
 public:
  Rows(size_t count, size_t value_bytes)
      : shuffled(count), value_bytes_(value_bytes), noise_(value_bytes + 1024, 0) {
    std::mt19937 random(1);
    std::ranges::generate(noise_, random);
    std::iota(shuffled.begin(), shuffled.end(), 0);
    for (const size_t row : shuffled) keys_ += std::to_string(1'000'000'000'000'000 + row);
    std::ranges::shuffle(shuffled, random);
  }
  Bytes key(size_t row) const { return Bytes(keys_).substr(row * 16, 16); }
  Bytes value(size_t row) const { return Bytes(noise_).substr(row % 1024, value_bytes_); }

  std::vector<size_t> shuffled;

 private:
  size_t value_bytes_;
  std::string noise_;
  std::string keys_;
};

// The fastest of some passes.
void report(const char* operation, size_t count, int passes, const auto& work) {
  std::chrono::duration<double, std::nano> fastest = std::chrono::hours(1);
  for (int pass = 0; pass < passes; ++pass) {
    const auto start = std::chrono::steady_clock::now();
    work();
    fastest = std::min<decltype(fastest)>(fastest, std::chrono::steady_clock::now() - start);
  }
  std::cout << operation << ' ' << fastest.count() / static_cast<double>(count) << '\n';
}

template <class Store>
void measure(const char* path, const Rows& rows) {
  const size_t count = rows.shuffled.size();
  std::optional<Store> store(path);
  const auto put = [&](size_t row) { store->put(rows.key(row), rows.value(row)); };
  const auto get = [&](size_t row) { expect(store->get(rows.key(row)) == rows.value(row)); };
  const auto in_batches = [&](const auto& transact, const auto& act) {
    for (size_t done = 0; done < count;) {
      const size_t end = std::min(count, done + rows_per_transaction);
      transact([&] {
        while (done < end) act(rows.shuffled[done++]);
      });
    }
  };

  report("commit", commit_count, 1, [&] {
    for (size_t done = 0; done < commit_count; ++done) {
      store->write([&] { store->put(rows.key(done % count), rows.value(done + 1)); });
    }
  });
  report("put", count, 1, [&] { in_batches([&](const auto& body) { store->write(body); }, put); });
  store.emplace(path);
  report("get", count, 3, [&] { in_batches([&](const auto& body) { store->read(body); }, get); });
  report("snapshot+get", count, 3, [&] {
    for (const size_t row : rows.shuffled) store->read([&] { get(row); });
  });
  report("scan", count, 3, [&] {
    size_t row = 0;
    store->read([&] {
      store->scan([&](Bytes key, Bytes value) {
        expect(key == rows.key(row) && value == rows.value(row));
        ++row;
      });
    });
    expect(row == count);
  });
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) return std::cerr << "run this through tools/interfaces/speed.py\n", 2;
  const Bytes interface = argv[1];
  const Rows rows(std::stoul(argv[3]), std::stoul(argv[4]));
  (interface == "cpp" ? measure<Cpp> : interface == "c" ? measure<C> : measure<Lmdb>)(argv[2], rows);
}
