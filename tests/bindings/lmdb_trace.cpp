// Makes seeded random LMDB calls and prints every answer, so that two libraries can be compared.
// Usage: lmdb-trace SEED NEW_FOLDER. The first line names the library.
//
// Some of LMDB's answers depend on where its pages split. With an odd seed every database fits in one page,
// and all is compared. With an even one they do not, and those few calls are left out.
#include <lmdb.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <iostream>
#include <random>
#include <thread>
#include <utility>
#include <vector>

namespace {

constexpr int transaction_count = 60;
constexpr int calls_per_stretch = 150;
constexpr size_t roomy_map_bytes = 256 << 20;

struct Database {
  const char* name;
  unsigned flags;
  MDB_dbi dbi = 0;
};

struct Cursor {
  MDB_cursor* handle = nullptr;
  const Database* database = nullptr;
  bool between_pages = false;  // perhaps, after a search that missed
  // LMDB 0.9.24 keeps stale flags. Once a cursor has met the end, MDB_NEXT can miss a row if the cursor's own
  // was deleted or its page has split. MDB_NEXT_DUP remembers a deletion even after the database was emptied.
  bool met_end = false;
  bool saw_deletion = false;
  bool saw_split = false;
};

MDB_val to_lmdb(std::string& text) {
  return {text.size(), text.data()};
}

size_t digest(MDB_val value) {
  return std::hash<std::string_view>()({static_cast<const char*>(value.mv_data), value.mv_size}) %
         1'000'000'007;
}

void must(int code) {
  if (code != MDB_SUCCESS) throw std::runtime_error(mdb_strerror(code));
}

void say(const auto&... words) {
  ((std::cout << words << ' '), ...) << std::endl;
}

class Trace {
 public:
  Trace(unsigned seed, std::string folder)
      : random_(seed),
        folder_(std::move(folder)),
        one_page_(seed % 2 == 1),
        key_count_(one_page_ ? 2 + below(20) : 200),
        write_map_(below(4) == 0) {
    if (below(3) == 0) databases_[0].flags = MDB_REVERSEKEY;
    reopen(roomy_map_bytes);
  }
  ~Trace() { mdb_env_close(env_); }

  void run() {
    for (int round = 0; round < transaction_count; ++round) {
      below(4) == 0 ? run_reader() : run_writer(nullptr, 0);
      if (below(12) == 0) reopen(below(2) * (roomy_map_bytes + (below(8) << 20)));
      if (below(20) == 0) wipe();
      if (below(20) == 0) read_beside_a_writer();
      if (below(30) == 0) move_to_a_copy();
    }
    count_under_the_write_lock();
    fill_the_map();
  }

 private:
  unsigned below(unsigned bound) { return random_() % bound; }
  auto& any(auto& choices) { return choices[below(choices.size())]; }

  MDB_txn* begin(unsigned flags = 0, MDB_txn* parent = nullptr) {
    MDB_txn* txn = nullptr;
    must(mdb_txn_begin(env_, parent, flags, &txn));
    return txn;
  }

  // ---- Environments

  void reopen(size_t map_bytes) {
    mdb_env_close(env_);
    must(mdb_env_create(&env_));
    if (map_bytes != 0) must(mdb_env_set_mapsize(env_, map_bytes));
    must(mdb_env_set_maxdbs(env_, databases_.size()));
    must(mdb_env_open(env_, folder_.c_str(), MDB_NOSYNC | MDB_NOTLS | (write_map_ ? MDB_WRITEMAP : 0), 0600));
    MDB_txn* txn = begin();
    for (Database& database : databases_) {
      must(mdb_dbi_open(txn, database.name, MDB_CREATE | database.flags, &database.dbi));
    }
    must(mdb_txn_commit(txn));
    describe();
  }

  void describe() {
    MDB_envinfo info{};
    must(mdb_env_info(env_, &info));
    int descriptor = -1;
    must(mdb_env_get_fd(env_, &descriptor));
    struct stat opened {};
    struct stat named {};
    must(fstat(descriptor, &opened));
    must(stat((folder_ + "/data.mdb").c_str(), &named));
    say("environment", info.me_mapsize, info.me_last_txnid, mdb_env_get_maxkeysize(env_),
        opened.st_ino == named.st_ino);
  }

  // LMDB's compacting copy starts the transaction ids again, so this one is plain.
  void move_to_a_copy() {
    must(mkdir((folder_ += "/copy").c_str(), 0700));
    say("copy", mdb_env_copy(env_, folder_.c_str()));
    say("again", mdb_env_copy(env_, folder_.c_str()));
    reopen(0);
  }

  void wipe() {
    MDB_txn* txn = begin();
    say("wipe", mdb_drop(txn, databases_[0].dbi, static_cast<int>(below(2))));
    must(mdb_txn_commit(txn));
    reopen(0);
  }

  // The two libraries need not fit the same number of rows, but both must stop, and go on with a larger map.
  void fill_the_map() {
    MDB_envinfo info{};
    must(mkdir((folder_ += "/small").c_str(), 0700));
    reopen(below(2) << 21);
    must(mdb_env_info(env_, &info));
    std::string contents(100 + below(2) * below(9000), 'v');
    MDB_txn* txn = begin();
    size_t bytes = 0;
    int code = MDB_SUCCESS;
    for (; code == MDB_SUCCESS && bytes <= info.me_mapsize; bytes += contents.size()) {
      MDB_val key{sizeof bytes, &bytes};
      MDB_val value = to_lmdb(contents);
      code = mdb_put(txn, databases_[1].dbi, &key, &value, 0);
    }
    say("filled", code, bytes > info.me_mapsize / 4);
    put(txn, databases_[1], nullptr);
    say("commit", mdb_txn_commit(txn));
    must(mdb_env_set_mapsize(env_, roomy_map_bytes));
    run_writer(nullptr, 0);
    describe();
  }

  // Each writer reads the counter in a read transaction of its own.
  void count_under_the_write_lock() {
    std::string name = "counter";
    MDB_val key = to_lmdb(name);
    const auto read = [&] {
      MDB_txn* reader = begin(MDB_RDONLY);
      MDB_val value{};
      mdb_get(reader, databases_[1].dbi, &key, &value);
      mdb_txn_abort(reader);
      return value.mv_size;
    };
    const auto raise = [&] {
      for (int round = 0; round < 20; ++round) {
        MDB_txn* txn = begin();
        std::string longer(read() + 1, 'c');
        MDB_val value = to_lmdb(longer);
        must(mdb_put(txn, databases_[1].dbi, &key, &value, 0));
        must(mdb_txn_commit(txn));
      }
    };
    std::array<std::thread, 3> threads = {std::thread(raise), std::thread(raise), std::thread(raise)};
    for (std::thread& thread : threads) thread.join();
    say("counter", read());
  }

  // ---- Transactions

  void open_cursors(MDB_txn* txn) {
    const Database& favourite = any(databases_);
    for (int count = 0; count < 2; ++count) {
      Cursor& cursor =
          cursors_.emplace_back(Cursor{.database = below(4) != 0 ? &favourite : &any(databases_)});
      must(mdb_cursor_open(txn, cursor.database->dbi, &cursor.handle));
    }
  }

  void run_reader() {
    MDB_txn* txn = begin(MDB_RDONLY);
    open_cursors(txn);
    run_calls(txn, false);
    mdb_txn_reset(txn);
    get(txn, any(databases_));
    say("reset", mdb_cursor_get(any(cursors_).handle, nullptr, nullptr, MDB_NEXT));
    must(mdb_txn_renew(txn));
    if (below(2) == 0) must(mdb_cursor_renew(txn, any(cursors_).handle));
    run_calls(txn, false);
    put(txn, any(databases_), nullptr);
    mdb_txn_abort(txn);
    for (const Cursor& cursor : std::exchange(cursors_, {})) mdb_cursor_close(cursor.handle);
  }

  void read_beside_a_writer() {
    MDB_txn* reader = begin(MDB_RDONLY);
    count(reader, databases_[0]);
    MDB_txn* writer = begin();
    for (int call = 0; call < 20; ++call) put(writer, any(databases_), nullptr);
    must(mdb_txn_commit(writer));
    for (const Database& database : databases_) count(reader, database);
    mdb_txn_abort(reader);
  }

  // A nested one also uses its parent's cursors.
  void run_writer(MDB_txn* parent, int depth) {
    MDB_txn* txn = begin(0, parent);
    const std::vector<Cursor> inherited = cursors_;
    open_cursors(txn);
    run_calls(txn, true);
    if (!write_map_ && depth < 2 && below(3) == 0) run_writer(txn, depth + 1);
    run_calls(txn, true);
    if (below(2) == 0) mdb_cursor_close(cursors_.back().handle);
    cursors_.resize(inherited.size());
    if (below(4) == 0) {
      mdb_txn_abort(txn);
      cursors_ = inherited;
      return;
    }
    if (parent == nullptr && below(10) == 0) recreate(txn, databases_[1 + below(3)]);
    must(mdb_txn_commit(txn));
  }

  static void recreate(MDB_txn* txn, Database& database) {
    must(mdb_drop(txn, database.dbi, 1));
    say("dropped", mdb_dbi_open(txn, database.name, 0, &database.dbi));
    must(mdb_dbi_open(txn, database.name, MDB_CREATE | database.flags, &database.dbi));
  }

  void run_calls(MDB_txn* txn, bool writes) {
    const unsigned erase_share = below(6);
    for (int call = 0; call < calls_per_stretch; ++call) {
      Cursor& cursor = any(cursors_);
      const Database& database = *cursor.database;
      const unsigned kind = below(writes ? 9 + erase_share : 5);
      if (kind == 0) get(txn, database);
      if (kind >= 1 && kind <= 4) move(cursor);
      if (kind >= 5 && kind <= 7) put(txn, database, below(2) == 0 ? &cursor : nullptr);
      if (kind == 8) change_oddly(txn, cursor);
      for (Cursor& other : cursors_) other.saw_split |= !one_page_ && kind >= 5;
      if (kind >= 9) erase(txn, database, below(2) == 0 ? &cursor : nullptr);
    }
    count(txn, *any(cursors_).database);
    compare(txn, any(databases_));
  }

  // ---- Rows

  std::string random_key(const Database& database) {
    const uint32_t number = below(key_count_) * 0x01030507U;
    if (database.flags == MDB_INTEGERKEY) return {reinterpret_cast<const char*>(&number), sizeof number};
    constexpr std::array<size_t, 3> odd_sizes = {0, 511, 512};
    if (below(100) == 0) return std::string(any(odd_sizes), 'z');
    return "k" + std::to_string(number % 1009);
  }

  // A key's values are all large or all small, since LMDB may leave a small one on a large one's pages.
  std::string random_value(std::string& key) {
    const size_t bytes = digest(to_lmdb(key)) % 12 == 0 ? 3000 + below(9000) : below(one_page_ ? 5 : 20) * 8;
    return std::string(bytes, static_cast<char>(below(256)));
  }

  bool is_listing(MDB_val key) const {
    const std::string_view text(static_cast<const char*>(key.mv_data), key.mv_size);
    return std::ranges::any_of(databases_,
                               [&](const Database& it) { return it.name != nullptr && text == it.name; });
  }

  void get(MDB_txn* txn, const Database& database) {
    std::string text = random_key(database);
    MDB_val key = to_lmdb(text);
    MDB_val value{};
    const int code = mdb_get(txn, database.dbi, &key, &value);
    say("get", code, digest(value));
  }

  void compare(MDB_txn* txn, const Database& database) {
    std::array texts = {random_key(database), random_key(database)};
    const std::array keys = {to_lmdb(texts[0]), to_lmdb(texts[1])};
    unsigned flags = 0;
    must(mdb_dbi_flags(txn, database.dbi, &flags));
    say("order", flags, std::clamp(mdb_cmp(txn, database.dbi, &keys[0], &keys[1]), -1, 1));
  }

  // The pages must hold the rows.
  void count(MDB_txn* txn, const Database& database) {
    MDB_cursor* cursor = nullptr;
    must(mdb_cursor_open(txn, database.dbi, &cursor));
    size_t bytes = 0;
    size_t sum = 0;
    for (MDB_val key, value; mdb_cursor_get(cursor, &key, &value, MDB_NEXT) == MDB_SUCCESS;) {
      bytes += key.mv_size + value.mv_size;
      sum += digest(key) + (is_listing(key) ? 0 : digest(value));
    }
    mdb_cursor_close(cursor);
    MDB_stat stat{};
    must(mdb_stat(txn, database.dbi, &stat));
    const size_t room = (stat.ms_leaf_pages + stat.ms_overflow_pages) * stat.ms_psize;
    say("rows", stat.ms_entries, sum, room >= bytes, stat.ms_depth > 0, mdb_txn_id(txn));
  }

  void move(Cursor& cursor) {
    constexpr std::array moves = {MDB_FIRST, MDB_LAST, MDB_SET,        MDB_SET_KEY,     MDB_SET_RANGE,
                                  MDB_PREV,  MDB_PREV, MDB_PREV_NODUP, MDB_GET_CURRENT, MDB_NEXT,
                                  MDB_NEXT,  MDB_NEXT, MDB_NEXT_NODUP, MDB_NEXT_DUP};
    size_t choices = moves.size();
    if (cursor.saw_deletion) choices = 13;
    if (cursor.met_end && (cursor.saw_deletion || cursor.saw_split)) choices = 9;
    if (cursor.between_pages) choices = 2;
    const MDB_cursor_op operation = moves[below(choices)];
    std::string text = random_key(*cursor.database);
    if (text.empty()) text = "k";
    MDB_val key = to_lmdb(text);
    MDB_val value{};
    const int code = mdb_cursor_get(cursor.handle, &key, &value, operation);
    const bool found = code == MDB_SUCCESS;
    say("move", &cursor - cursors_.data(), operation, code, found ? digest(key) : 0,
        found && !is_listing(key) ? digest(value) : 0);
    cursor.saw_deletion = false;
    cursor.between_pages = !one_page_ && !found && (operation == MDB_SET || operation == MDB_SET_KEY);
    if (!found || operation == MDB_LAST) cursor.met_end = true;
    if (found && (operation == MDB_FIRST || operation == MDB_PREV)) cursor.met_end = cursor.saw_split = false;
  }

  void put(MDB_txn* txn, const Database& database, Cursor* cursor) {
    constexpr std::array<unsigned, 6> choices = {0,           0,          MDB_NOOVERWRITE,
                                                 MDB_RESERVE, MDB_APPEND, MDB_RESERVE | MDB_NOOVERWRITE};
    const unsigned flags = any(choices);
    std::string text = random_key(database);
    std::string contents = random_value(text);
    MDB_val key = to_lmdb(text);
    MDB_val value = to_lmdb(contents);
    const int code = cursor != nullptr ? mdb_cursor_put(cursor->handle, &key, &value, flags)
                                       : mdb_put(txn, database.dbi, &key, &value, flags);
    if (code == MDB_SUCCESS && (flags & MDB_RESERVE) != 0)
      contents.copy(static_cast<char*>(value.mv_data), contents.size());
    if (cursor != nullptr) cursor->met_end |= flags == MDB_APPEND || cursor->saw_deletion;
    say("put", cursor != nullptr ? cursor - cursors_.data() : -1, flags, code, digest(value));
  }

  // Whether the cursor can be changed through. It is not moved, so that LMDB's memory of a deletion stays.
  static bool is_usable(const Cursor& cursor) {
    return !cursor.between_pages && cursor.database->name != nullptr;
  }

  void erase(MDB_txn* txn, const Database& database, Cursor* cursor) {
    std::string text = random_key(database);
    MDB_val key = to_lmdb(text);
    const bool by_cursor = cursor != nullptr && is_usable(*cursor);
    say("del", by_cursor ? cursor - cursors_.data() : -1,
        by_cursor ? mdb_cursor_del(cursor->handle, 0) : mdb_del(txn, database.dbi, &key, nullptr));
    for (Cursor& other : cursors_) other.saw_deletion |= other.database == &database;
  }

  // ---- What programs do, whether or not lmdb.h allows it

  void change_oddly(MDB_txn* txn, Cursor& cursor) {
    const Database& database = *cursor.database;
    const unsigned kind = below(40);
    if (kind == 0 && database.name != nullptr) must(mdb_drop(txn, database.dbi, 0));
    if (kind >= 1 && kind < 10 && is_usable(cursor)) replace_current(cursor);
    if (kind >= 10 && kind < 20 && one_page_) reserve_several(txn, database);
    if (kind >= 20 && kind < 30) reserve_part(txn, database);
    if (kind >= 30) edit_in_place(txn, database);
  }

  void replace_current(Cursor& cursor) {
    MDB_val key{};
    MDB_val value{};
    cursor.saw_deletion = false;
    const int code = mdb_cursor_get(cursor.handle, &key, &value, MDB_GET_CURRENT);
    say("current", &cursor - cursors_.data(), code);
    cursor.met_end |= code != MDB_SUCCESS;
    if (code != MDB_SUCCESS) return;
    std::string text(static_cast<const char*>(key.mv_data), key.mv_size);
    std::string contents = random_value(text);
    key = to_lmdb(text);
    value = to_lmdb(contents);
    say("replace", mdb_cursor_put(cursor.handle, &key, &value, MDB_CURRENT));
  }

  // Only new rows, which move no others within LMDB's page.
  void reserve_several(MDB_txn* txn, const Database& database) {
    std::vector<MDB_val> reserved;
    for (int count = 0; count < 3; ++count) {
      std::string text = random_key(database);
      MDB_val key = to_lmdb(text);
      MDB_val value{random_value(text).size(), nullptr};
      if (mdb_put(txn, database.dbi, &key, &value, MDB_RESERVE | MDB_NOOVERWRITE) == 0)
        reserved.push_back(value);
    }
    for (const MDB_val& value : reserved)
      std::memset(value.mv_data, static_cast<int>(below(256)), value.mv_size);
    say("reserved", reserved.size());
  }

  // Only a value that is in its leaf.
  void reserve_part(MDB_txn* txn, const Database& database) {
    std::string text = random_key(database);
    MDB_val key = to_lmdb(text);
    MDB_val value{};
    if (mdb_get(txn, database.dbi, &key, &value) != MDB_SUCCESS || value.mv_size > 1000) return;
    must(mdb_put(txn, database.dbi, &key, &value, MDB_RESERVE));
    std::memset(value.mv_data, 'p', value.mv_size / 2);
    say("part", value.mv_size);
  }

  // Only a value that this transaction has put, so that an abort undoes the edit.
  void edit_in_place(MDB_txn* txn, const Database& database) {
    std::string text = random_key(database);
    std::string contents = random_value(text);
    MDB_val key = to_lmdb(text);
    MDB_val value = to_lmdb(contents);
    if (mdb_put(txn, database.dbi, &key, &value, 0) != MDB_SUCCESS) return;
    must(mdb_get(txn, database.dbi, &key, &value));
    std::memset(value.mv_data, 'e', value.mv_size / 2);
    say("edited", value.mv_size);
  }

  std::mt19937 random_;
  std::string folder_;
  const bool one_page_;
  const unsigned key_count_;
  const bool write_map_;
  MDB_env* env_ = nullptr;
  std::array<Database, 4> databases_{
      {{nullptr, 0}, {"a plain", 0}, {"b reversed", MDB_REVERSEKEY}, {"c integers", MDB_INTEGERKEY}}};
  std::vector<Cursor> cursors_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  say(mdb_version(nullptr, nullptr, nullptr));
  Trace(std::stoi(argv[1]), argv[2]).run();
}
