// The work from which scripts/optimize takes the engine's profile. It is none of the benchmarks: tables of several shapes are
// loaded, changed by many handles at once, read, scanned and checkpointed.
//
//   wharf-training FOLDER
#include <wharf/wharf.h>

#include <array>
#include <future>
#include <iostream>
#include <random>

namespace {

struct Shape {
  const char* name;
  uint64_t rows;
  size_t key_bytes;
  size_t value_bytes_max;
};

constexpr std::array shapes{Shape{"small", 400'000, 8, 40}, Shape{"medium", 300'000, 24, 600},
                            Shape{"named", 40'000, 90, 150}, Shape{"large", 2'000, 12, 30'000}};
constexpr uint64_t writers = 24, commits_each = 1'500, gets = 1'500'000, scans = 4'000;

std::string key_of(const Shape& shape, uint64_t row) {
  std::string key(shape.key_bytes, '/');
  for (size_t at = 0; at < sizeof row; ++at) key[key.size() - 1 - at] = static_cast<char>(row >> (8 * at));
  return key;
}

// One handle's work.
class Client {
 public:
  Client(const std::filesystem::path& file, uint64_t seed)
      : database_(wharf::Database::open(file)), random_(seed) {
    for (size_t table = 0; table < shapes.size(); ++table)
      tables_[table] = database_.table(shapes[table].name);
  }

  void load() {
    for (size_t table = 0; table < shapes.size(); ++table) {
      wharf::BulkLoader loader = database_.bulk_load(tables_[table]);
      for (uint64_t row = 0; row < shapes[table].rows; ++row)
        loader.append(key_of(shapes[table], row), value_for(table));
      loader.commit();
    }
  }

  void write(uint64_t writer) {
    for (uint64_t commit = 0; commit < commits_each; ++commit) {
      const auto body = [&](wharf::Transaction& txn) {
        for (uint64_t steps = below(100) == 0 ? 200 : 1 + below(3); steps > 0; --steps) change(txn);
        const size_t table = below(2);
        txn.put(tables_[table], key_of(shapes[table], shapes[table].rows + commit * writers + writer),
                value_for(table));
      };
      below(10) == 0 ? void(database_.update_deferred(body)) : void(database_.update(body));
    }
  }

  void read() {
    for (uint64_t done = 0; done < gets;) {
      wharf::Snapshot snapshot = database_.snapshot();
      for (uint64_t count = below(4) == 0 ? 10 : 1; count > 0; --count, ++done) {
        const size_t table = any_table();
        below(2) == 0 ? void(snapshot.get(tables_[table], any_key(table)))
                      : void(snapshot.peek(tables_[table], any_key(table)));
      }
    }
    for (uint64_t done = 0; done < scans; ++done) {
      wharf::Snapshot snapshot = database_.snapshot();
      walk(snapshot, any_table(), 500);
    }
    database_.checkpoint();
  }

 private:
  uint64_t below(uint64_t bound) { return random_() % bound; }
  size_t any_table() { return below(50) == 0 ? shapes.size() - 1 : below(shapes.size() - 1); }
  // A few rows are far busier than the rest.
  std::string any_key(size_t table) {
    const uint64_t rows = shapes[table].rows;
    return key_of(shapes[table], below(1 + (rows >> below(8))) * 7919 % rows);
  }
  std::string value_for(size_t table) {
    return std::string(1 + below(shapes[table].value_bytes_max), static_cast<char>(below(256)));
  }

  void walk(wharf::Snapshot& view, size_t table, uint64_t rows) {
    wharf::Cursor cursor = view.scan(tables_[table]);
    const bool forwards = below(4) != 0;
    for (bool found = cursor.seek(any_key(table)); found && rows > 0; --rows) {
      (void)cursor.key(), (void)cursor.value();
      found = forwards ? cursor.next() : cursor.previous();
    }
  }

  void change(wharf::Transaction& txn) {
    const size_t table = any_table();
    const std::string key = any_key(table);
    const uint64_t kind = below(10);
    if (kind == 0) return txn.erase(tables_[table], key);
    if (kind == 1) return txn.add(tables_[0], "count " + std::to_string(below(100)), 1);
    if (kind == 2) return walk(txn, table, 3);
    if (kind == 3) return txn.put(tables_[table], key, value_for(table));
    std::string value = txn.get(tables_[table], key).value_or("new");
    ++value.front();
    txn.put(tables_[table], key, value);
  }

  wharf::Database database_;
  std::mt19937_64 random_;
  std::array<wharf::Table, shapes.size()> tables_;
};

}  // namespace

int main(int count, char** words) try {
  if (count != 2) throw std::invalid_argument("give it an empty folder");
  const std::filesystem::path file = std::filesystem::path(words[1]) / "training.db";
  Client first(file, 0);
  first.load();
  std::vector<std::future<void>> work;
  for (uint64_t writer = 0; writer < writers; ++writer)
    work.push_back(std::async(std::launch::async, [=] { Client(file, 1 + writer).write(writer); }));
  for (std::future<void>& one : work) one.get();
  first.read();
} catch (const std::exception& error) {
  std::cerr << "wharf-training: " << error.what() << '\n';
  return 1;
}
