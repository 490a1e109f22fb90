// Times one round of each operation through one native interface, checking every answer. speed.py runs it,
// and does the same work through Python.
// Usage: wharf-interface-speed cpp|c|lmdb NEW_FILE ROWS VALUE_BYTES. Prints "operation nanoseconds" lines.
// With c/cpp or cpp/cpp it runs the two in alternation, and prints the ratio of their times.
#include <lmdb.h>
#include <wharf/wharf.h>
#include <wharf/wharf_c.h>

#include <algorithm>
#include <iostream>
#include <map>
#include <numeric>
#include <random>
#include <span>

namespace {

using wharf::Bytes;

constexpr size_t rows_per_transaction = 100;
constexpr size_t commit_count = 500;
constexpr int read_passes = 8;
constexpr double comparison_nanoseconds = 150e6;  // for each operation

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

// The operations, on a database of its own. Each takes `count` rows from `first` on, and wraps round.
template <class Store>
class Work {
 public:
  Work(std::string path, const Rows& rows) : path_(std::move(path)), rows_(rows) { reopen(); }
  void reopen() { store_.emplace(path_.c_str()); }

  void commit(size_t first, size_t count) {
    for (size_t at = first; at < first + count; ++at) {
      store_->write([&] { store_->put(rows_.key(at % rows_.shuffled.size()), rows_.value(at + 1)); });
    }
  }
  void put(size_t first, size_t count) {
    in_batches(first, count, rows_per_transaction, [&](auto batch) {
      store_->write([&] {
        for (const size_t row : batch) store_->put(rows_.key(row), rows_.value(row));
      });
    });
  }
  void get(size_t first, size_t count, size_t per_snapshot) {
    in_batches(first, count, per_snapshot, [&](auto batch) {
      store_->read([&] {
        for (const size_t row : batch) expect(store_->get(rows_.key(row)) == rows_.value(row));
      });
    });
  }
  void scan() {
    size_t row = 0;
    store_->read([&] {
      store_->scan([&](Bytes key, Bytes value) {
        expect(key == rows_.key(row) && value == rows_.value(row));
        ++row;
      });
    });
    expect(row == rows_.shuffled.size());
  }

 private:
  void in_batches(size_t first, size_t count, size_t batch_rows, const auto& act) const {
    const std::span all(rows_.shuffled);
    for (size_t at = first % all.size(); count > 0;) {
      const size_t size = std::min({count, batch_rows, all.size() - at});
      act(all.subspan(at, size));
      count -= size;
      at = at + size < all.size() ? at + size : 0;
    }
  }

  std::string path_;
  const Rows& rows_;
  std::optional<Store> store_;
};

double nanoseconds_for(const auto& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - start).count();
}

// The fastest of some passes.
void report(const char* operation, size_t count, int passes, const auto& work) {
  double fastest = nanoseconds_for(work);
  while (--passes > 0) fastest = std::min(fastest, nanoseconds_for(work));
  std::cout << operation << ' ' << fastest / static_cast<double>(count) << '\n';
}

template <class Store>
void measure(const std::string& path, const Rows& rows) {
  const size_t count = rows.shuffled.size();
  Work<Store> work(path, rows);
  report("commit", commit_count, 1, [&] { work.commit(0, commit_count); });
  report("put", count, 1, [&] { work.put(0, count); });
  work.reopen();
  report("get", count, read_passes, [&] { work.get(0, count, rows_per_transaction); });
  report("snapshot+get", count, read_passes, [&] { work.get(0, count, 1); });
  report("scan", count, read_passes, [&] { work.scan(); });
}

// Whole runs differ by more than two interfaces do. Slices of a few milliseconds, in the order ABBA, meet
// the same conditions, and the median leaves out those that were disturbed.
template <class Store>
void compare_with_cpp(const std::string& path, const Rows& rows) {
  const size_t count = rows.shuffled.size();
  Work<Store> tested(path, rows);
  Work<Cpp> base(path + "2", rows);
  const auto report_ratio = [&](const char* operation, const auto& slice) {
    std::vector<double> ratios;
    for (double spent = 0; spent < comparison_nanoseconds;) {
      const size_t index = 2 * ratios.size();
      double tested_time = nanoseconds_for([&] { slice(tested, index); });
      double base_time = nanoseconds_for([&] { slice(base, index); });
      base_time += nanoseconds_for([&] { slice(base, index + 1); });
      tested_time += nanoseconds_for([&] { slice(tested, index + 1); });
      ratios.push_back(tested_time / base_time);
      spent += tested_time + base_time;
    }
    std::ranges::sort(ratios);
    std::cout << operation << ' ' << ratios[ratios.size() / 2] << '\n';
  };
  const size_t share = std::max<size_t>(1, count / 100);
  report_ratio("commit", [&](auto& work, size_t index) { work.commit(index * 5, 5); });
  const size_t put_rows = std::min(share, rows_per_transaction);
  report_ratio("put", [&](auto& work, size_t index) { work.put(index * put_rows, put_rows); });
  const auto prepare_to_read = [&](auto& work) {
    work.put(0, count);
    work.reopen();
    for (int pass = 0; pass < read_passes; ++pass) work.get(0, count, rows_per_transaction);
  };
  prepare_to_read(tested);
  prepare_to_read(base);
  report_ratio("get",
               [&](auto& work, size_t index) { work.get(index * share, share, rows_per_transaction); });
  report_ratio("snapshot+get", [&](auto& work, size_t index) { work.get(index * share, share, 1); });
  report_ratio("scan", [&](auto& work, size_t /*index*/) { work.scan(); });
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) return std::cerr << "run this through tools/interfaces/speed.py\n", 2;
  const std::map<Bytes, void (*)(const std::string&, const Rows&)> runs = {
      {"cpp", measure<Cpp>},
      {"c", measure<C>},
      {"lmdb", measure<Lmdb>},
      {"c/cpp", compare_with_cpp<C>},
      {"cpp/cpp", compare_with_cpp<Cpp>}};
  runs.at(argv[1])(argv[2], Rows(std::stoul(argv[3]), std::stoul(argv[4])));
}
