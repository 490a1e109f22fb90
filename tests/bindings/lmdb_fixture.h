// An open environment on the drop-in, for each test.
#pragma once

#include <gmock/gmock.h>
#include <lmdb.h>
#include <sys/stat.h>

#include "support/temp_dir.h"

namespace wharf::test {

inline MDB_val to_lmdb(std::string_view text) {
  return {text.size(), const_cast<char*>(text.data())};
}

inline std::string_view text_of(MDB_val value) {
  return {static_cast<const char*>(value.mv_data), value.mv_size};
}

struct DropIn : ::testing::Test {
  void SetUp() override { ASSERT_EQ(open(folder.path()), 0); }
  void TearDown() override { mdb_env_close(env); }

  int open(const std::string& path, unsigned flags = 0) {
    mdb_env_close(env);
    mdb_env_create(&env);
    mdb_env_set_maxdbs(env, 4);
    mdb_env_set_mapsize(env, map_bytes);
    return mdb_env_open(env, path.c_str(), flags, 0600);
  }
  MDB_txn* begin(unsigned flags = 0) const {
    MDB_txn* txn = nullptr;
    EXPECT_EQ(mdb_txn_begin(env, nullptr, flags, &txn), 0);
    return txn;
  }
  MDB_txn* begin_in(MDB_txn* parent) const {
    MDB_txn* txn = nullptr;
    EXPECT_EQ(mdb_txn_begin(env, parent, 0, &txn), 0);
    return txn;
  }
  static MDB_dbi open_database(MDB_txn* txn, const char* name, unsigned flags = 0) {
    MDB_dbi opened = 0;
    const int code = mdb_dbi_open(txn, name, flags, &opened);
    EXPECT_EQ(code, 0) << mdb_strerror(code);
    return opened;
  }
  // Runs `steps` with another environment on the same folder, as another process would.
  void elsewhere(const auto& steps) {
    MDB_env* const own = std::exchange(env, nullptr);
    const MDB_dbi own_dbi = std::exchange(dbi, 1);
    EXPECT_EQ(open(folder.path()), 0);
    steps();
    mdb_env_close(std::exchange(env, own));
    dbi = own_dbi;
  }
  int put(MDB_txn* txn, std::string_view key_text, std::string_view value_text, unsigned flags = 0) const {
    MDB_val key = to_lmdb(key_text);
    MDB_val value = to_lmdb(value_text);
    return mdb_put(txn, dbi, &key, &value, flags);
  }
  std::string_view get(MDB_txn* txn, std::string_view key_text) const {
    MDB_val key = to_lmdb(key_text);
    MDB_val value = to_lmdb("absent");
    EXPECT_THAT(mdb_get(txn, dbi, &key, &value), ::testing::AnyOf(0, MDB_NOTFOUND));
    return text_of(value);
  }

  void store(std::string_view key, std::string_view value) const {
    MDB_txn* txn = begin();
    EXPECT_EQ(put(txn, key, value), 0);
    EXPECT_EQ(mdb_txn_commit(txn), 0);
  }
  std::string look_up(std::string_view key) const {
    MDB_txn* txn = begin(MDB_RDONLY);
    std::string value(get(txn, key));
    mdb_txn_abort(txn);
    return value;
  }
  MDB_envinfo info() const {
    MDB_envinfo info{};
    EXPECT_EQ(mdb_env_info(env, &info), 0);
    return info;
  }
  int descriptor() const {
    int number = -1;
    EXPECT_EQ(mdb_env_get_fd(env, &number), 0);
    return number;
  }
  struct stat status() const {
    struct stat status {};
    EXPECT_EQ(fstat(descriptor(), &status), 0);
    return status;
  }

  static constexpr size_t row_bytes = 16'000;
  static std::string key_of(size_t row) { return std::to_string(1'000'000'000 + row); }
  static std::string value_of(size_t row) {
    return key_of(row) + std::string(row_bytes, static_cast<char>(row));
  }
  void load(size_t rows) const {
    for (size_t row = 0; row < rows;) {
      MDB_txn* txn = begin();
      for (const size_t end = std::min(rows, row + 1000); row < end; ++row) {
        EXPECT_EQ(put(txn, key_of(row), value_of(row), MDB_APPEND), 0);
      }
      ASSERT_EQ(mdb_txn_commit(txn), 0);
    }
  }
  std::vector<std::pair<MDB_val, MDB_val>> scan(MDB_txn* txn) const {
    std::vector<std::pair<MDB_val, MDB_val>> rows;
    MDB_cursor* cursor = nullptr;
    EXPECT_EQ(mdb_cursor_open(txn, dbi, &cursor), 0);
    int code = 0;
    for (MDB_val key, value; (code = mdb_cursor_get(cursor, &key, &value, MDB_NEXT)) == 0;) {
      rows.emplace_back(key, value);
    }
    EXPECT_EQ(code, MDB_NOTFOUND) << mdb_strerror(code);
    mdb_cursor_close(cursor);
    return rows;
  }

  TempDir folder;
  size_t map_bytes = size_t{1} << 36;
  MDB_env* env = nullptr;
  MDB_dbi dbi = 1;
};

}  // namespace wharf::test
