// Where a cursor stands after a call has failed.
#include <fstream>

#include "bindings/lmdb_fixture.h"

namespace wharf::test {
namespace {

struct DropInCursors : DropIn {
  std::string step(MDB_cursor_op operation) const {
    MDB_val key{};
    MDB_val value{};
    const int code = mdb_cursor_get(cursor, &key, &value, operation);
    return code == 0 ? std::string(text_of(key)) : code == MDB_NOTFOUND ? "end" : "error";
  }
  int put_at_cursor(std::string_view key_text, unsigned flags) const {
    MDB_val key = to_lmdb(key_text);
    MDB_val value = key;
    return mdb_cursor_put(cursor, &key, &value, flags);
  }

  MDB_cursor* cursor = nullptr;
};

// The answers are those of LMDB 0.9.24.
TEST_F(DropInCursors, AWriteThatFailsDoesNotForgetADeletion) {
  for (const char* key : {"b", "d", "f"}) store(key, "v");
  for (const bool appends : {false, true}) {
    MDB_txn* txn = begin();
    ASSERT_EQ(mdb_cursor_open(txn, dbi, &cursor), 0);
    step(MDB_LAST);
    EXPECT_EQ(mdb_cursor_del(cursor, 0), 0);
    EXPECT_NE(appends ? put_at_cursor("c", MDB_APPEND) : mdb_cursor_del(cursor, 0), 0);
    EXPECT_EQ(put_at_cursor("b", MDB_NOOVERWRITE), MDB_KEYEXIST);
    EXPECT_EQ(step(MDB_NEXT), "b");

    EXPECT_EQ(mdb_cursor_del(cursor, 0), 0);
    EXPECT_EQ(put_at_cursor("c", MDB_APPEND), MDB_KEYEXIST);
    EXPECT_EQ(step(MDB_NEXT), "end");
    mdb_txn_abort(txn);
  }
}

TEST_F(DropInCursors, AStepThatFailsSkipsNoRow) {
  store("a", "v");
  store("b", std::string(20'000, 'v') + "to damage" + std::string(20'000, 'v'));
  store("c", "v");
  mdb_env_close(std::exchange(env, nullptr));
  std::fstream file(folder.file("data.mdb"), std::ios::in | std::ios::out | std::ios::binary);
  const std::string contents{std::istreambuf_iterator<char>(file), {}};
  const auto offset = static_cast<std::streamoff>(contents.find("to damage"));
  file.seekp(offset).put('T').flush();

  ASSERT_EQ(open(folder.path()), 0);
  MDB_txn* txn = begin(MDB_RDONLY);
  ASSERT_EQ(mdb_cursor_open(txn, dbi, &cursor), 0);
  EXPECT_EQ(step(MDB_NEXT), "a");
  EXPECT_EQ(step(MDB_NEXT), "error");
  file.seekp(offset).put('t').flush();
  EXPECT_EQ(step(MDB_NEXT), "b");
  mdb_cursor_close(cursor);
  mdb_txn_abort(txn);
}

TEST_F(DropIn, OnlyAReaderCanWalkTheFreeListWhichIsEmpty) {
  store("k", "v");
  dbi = 0;
  MDB_txn* reader = begin(MDB_RDONLY);
  EXPECT_EQ(scan(reader).size(), 0);
  mdb_txn_abort(reader);
  MDB_txn* writer = begin();
  MDB_cursor* cursor = nullptr;
  EXPECT_EQ(mdb_cursor_open(writer, dbi, &cursor), EINVAL);
  mdb_txn_abort(writer);
}

}  // namespace
}  // namespace wharf::test
