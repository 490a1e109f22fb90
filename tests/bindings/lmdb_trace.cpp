// Makes seeded random LMDB calls and prints every answer, so that two libraries can be compared.
// Usage: lmdb-trace SEED NEW_FOLDER. The first line names the library.
#include <lmdb.h>

#include <array>
#include <cstring>
#include <iostream>
#include <random>
#include <vector>

namespace {

constexpr int transaction_count = 60;
constexpr int calls_per_transaction = 150;

MDB_val to_lmdb(std::string& text) {
  return {text.size(), text.data()};
}

size_t digest(MDB_val value) {
  return std::hash<std::string_view>()({static_cast<const char*>(value.mv_data), value.mv_size});
}

void must(int code) {
  if (code != MDB_SUCCESS) throw std::runtime_error(mdb_strerror(code));
}

class Trace {
 public:
  Trace(unsigned seed, const char* folder) : random_(seed) {
    must(mdb_env_create(&env_));
    must(mdb_env_set_mapsize(env_, 1 << 30));
    must(mdb_env_set_maxdbs(env_, 4));
    must(mdb_env_open(env_, folder, MDB_NOSYNC, 0600));
    MDB_txn* txn = nullptr;
    must(mdb_txn_begin(env_, nullptr, 0, &txn));
    must(mdb_dbi_open(txn, "plain", MDB_CREATE, &databases_[0]));
    must(mdb_dbi_open(txn, "reversed", MDB_CREATE | MDB_REVERSEKEY, &databases_[1]));
    must(mdb_dbi_open(txn, "integers", MDB_CREATE | MDB_INTEGERKEY, &databases_[2]));
    must(mdb_txn_commit(txn));
  }
  ~Trace() { mdb_env_close(env_); }

  void run_transaction(MDB_txn* parent, int depth) {
    const bool writes = parent != nullptr || below(4) != 0;
    MDB_txn* txn = nullptr;
    must(mdb_txn_begin(env_, parent, writes ? 0 : MDB_RDONLY, &txn));
    run_calls(txn, writes);
    if (writes && depth < 2 && below(3) == 0) run_transaction(txn, depth + 1);
    run_calls(txn, writes);
    if (below(4) == 0) return mdb_txn_abort(txn);
    must(mdb_txn_commit(txn));
  }

 private:
  unsigned below(unsigned bound) { return random_() % bound; }

  std::string random_key(MDB_dbi dbi) {
    const uint32_t number = below(120) * 0x01030507U;
    if (dbi != databases_[2]) return std::to_string(number % 1009);
    return {reinterpret_cast<const char*>(&number), sizeof number};
  }

  std::string random_value() {
    const size_t bytes = below(20) == 0 ? below(9000) : below(40);
    return std::string(bytes, static_cast<char>(below(256)));
  }

  void run_calls(MDB_txn* txn, bool writes) {
    const MDB_dbi dbi = databases_[below(3)];
    if (writes && below(30) == 0) must(mdb_drop(txn, dbi, 0));
    MDB_cursor* cursor = nullptr;
    must(mdb_cursor_open(txn, dbi, &cursor));
    placed_ = false;
    for (int call = 0; call < calls_per_transaction; ++call) {
      std::string key = random_key(dbi);
      const unsigned kind = below(writes ? 10 : 5);
      if (kind == 0) get(txn, dbi, key);
      if (kind >= 1 && kind <= 4) move(cursor, key);
      if (kind >= 5 && kind <= 7) put(cursor, key);
      if (kind >= 8) erase(cursor, key);
    }
    mdb_cursor_close(cursor);
    MDB_stat stat{};
    must(mdb_stat(txn, dbi, &stat));
    std::cout << "entries " << stat.ms_entries << '\n';
  }

  static void get(MDB_txn* txn, MDB_dbi dbi, std::string& text) {
    MDB_val key = to_lmdb(text);
    MDB_val value{};
    const int code = mdb_get(txn, dbi, &key, &value);
    std::cout << "get " << code << ' ' << digest(value) << '\n';
  }

  // LMDB does not say where a cursor is after a call that fails, so the next move is then an absolute one.
  void move(MDB_cursor* cursor, std::string& text) {
    constexpr std::array moves = {MDB_FIRST, MDB_LAST, MDB_SET,  MDB_SET_KEY,    MDB_SET_RANGE,  MDB_NEXT,
                                  MDB_NEXT,  MDB_PREV, MDB_PREV, MDB_NEXT_NODUP, MDB_GET_CURRENT};
    const MDB_cursor_op operation = moves[below(placed_ ? moves.size() : 5)];
    MDB_val key = to_lmdb(text);
    MDB_val value{};
    const int code = mdb_cursor_get(cursor, &key, &value, operation);
    placed_ = code == MDB_SUCCESS;
    std::cout << "move " << operation << ' ' << code << ' ' << (placed_ ? digest(key) ^ digest(value) : 0)
              << '\n';
  }

  void put(MDB_cursor* cursor, std::string& text) {
    constexpr std::array<unsigned, 5> choices = {0, 0, MDB_NOOVERWRITE, MDB_RESERVE, MDB_APPEND};
    const unsigned flags = choices[below(choices.size())];
    std::string contents = random_value();
    MDB_val key = to_lmdb(text);
    MDB_val value = to_lmdb(contents);
    const int code = below(2) == 0 ? mdb_cursor_put(cursor, &key, &value, flags)
                                   : put_elsewhere(cursor, key, value, flags);
    if (code == MDB_SUCCESS && flags == MDB_RESERVE)
      std::memcpy(value.mv_data, contents.data(), contents.size());
    placed_ &= code == MDB_SUCCESS;
    std::cout << "put " << flags << ' ' << code << ' ' << digest(value) << '\n';
  }

  // Whether a cursor meets a row that is put beside it, after it has lost its own, is not defined.
  int put_elsewhere(MDB_cursor* cursor, MDB_val& key, MDB_val& value, unsigned flags) {
    placed_ = false;
    return mdb_put(mdb_cursor_txn(cursor), mdb_cursor_dbi(cursor), &key, &value, flags);
  }

  void erase(MDB_cursor* cursor, std::string& text) {
    MDB_val key = to_lmdb(text);
    if (!placed_ || below(2) == 0) {
      placed_ = false;
      std::cout << "del " << mdb_del(mdb_cursor_txn(cursor), mdb_cursor_dbi(cursor), &key, nullptr) << '\n';
      return;
    }
    // LMDB 0.9.24 remembers that a cursor has been at the end, and may then miss the last row. MDB_FIRST
    // resets that.
    MDB_val value{};
    must(mdb_cursor_get(cursor, &key, &value, MDB_GET_CURRENT));
    must(mdb_cursor_get(cursor, &value, nullptr, MDB_FIRST));
    must(mdb_cursor_get(cursor, &key, &value, MDB_SET));
    std::cout << "cursor_del " << mdb_cursor_del(cursor, 0) << '\n';
    constexpr std::array moves = {MDB_NEXT, MDB_PREV, MDB_GET_CURRENT};
    placed_ = mdb_cursor_get(cursor, &key, &value, moves[below(moves.size())]) == MDB_SUCCESS;
    std::cout << "beside " << (placed_ ? digest(key) ^ digest(value) : 0) << '\n';
  }

  std::mt19937 random_;
  MDB_env* env_ = nullptr;
  std::array<MDB_dbi, 3> databases_{};
  bool placed_ = false;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  std::cout << mdb_version(nullptr, nullptr, nullptr) << '\n';
  Trace trace(std::stoi(argv[1]), argv[2]);
  for (int transaction = 0; transaction < transaction_count; ++transaction) trace.run_transaction(nullptr, 0);
}
