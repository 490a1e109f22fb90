// What a forked child may do with the transactions that it inherits.
#include "bindings/lmdb_fixture.h"
#include "support/child.h"

namespace wharf::test {
namespace {

struct DropInFork : DropIn {
  static std::string_view next_key(MDB_cursor* cursor) {
    MDB_val key = to_lmdb("");
    EXPECT_EQ(mdb_cursor_get(cursor, &key, nullptr, MDB_NEXT), 0);
    return text_of(key);
  }
  int code_of_get(MDB_txn* txn) const {
    MDB_val key = to_lmdb("a");
    MDB_val value{};
    return mdb_get(txn, dbi, &key, &value);
  }
};

TEST_F(DropInFork, ChildrenReadOnThroughAnInheritedReaderAndItsCursor) {
  for (const char* key : {"a", "b", "c"}) store(key, key);
  for (const unsigned flags : {0, MDB_RDONLY | MDB_NOLOCK}) {
    ASSERT_EQ(open(folder.path(), flags), 0);
    MDB_txn* reader = begin(MDB_RDONLY);
    const size_t id = mdb_txn_id(reader);
    MDB_cursor* cursor = nullptr;
    ASSERT_EQ(mdb_cursor_open(reader, dbi, &cursor), 0);
    const std::string_view first = next_key(cursor);
    for (int worker = 0; worker < 2; ++worker) {
      EXPECT_TRUE(Child([&] {
                    EXPECT_EQ(mdb_txn_id(reader), id);
                    EXPECT_EQ(next_key(cursor), "b");
                    EXPECT_TRUE(Child([&] { EXPECT_EQ(next_key(cursor), "c"); }).succeeds());
                    EXPECT_EQ(get(reader, "c"), "c");
                    EXPECT_EQ(first, "a");
                    mdb_cursor_close(cursor);
                    mdb_txn_abort(reader);
                    mdb_env_close(env);
                  }).succeeds());
    }
    EXPECT_EQ(next_key(cursor), "b");
    mdb_cursor_close(cursor);
    mdb_txn_abort(reader);
  }
}

TEST_F(DropInFork, AnInheritedReaderNeverSeesALaterCommit) {
  store("a", "old");
  MDB_txn* reader = begin(MDB_RDONLY);
  EXPECT_TRUE(Child([&] {
                EXPECT_EQ(get(reader, "a"), "old");
                store("a", "new");
                EXPECT_EQ(get(reader, "a"), "old");
              }).succeeds());
  EXPECT_TRUE(Child([&] {
                EXPECT_EQ(code_of_get(reader), EINVAL);
                mdb_txn_reset(reader);
                ASSERT_EQ(mdb_txn_renew(reader), 0);
                EXPECT_EQ(get(reader, "a"), "new");
              }).succeeds());
  EXPECT_EQ(get(reader, "a"), "old");
  mdb_txn_abort(reader);
}

TEST_F(DropInFork, AnInheritedWriterStaysTheParents) {
  MDB_txn* writer = begin();
  put(writer, "b", "b");
  EXPECT_TRUE(Child([&] {
                EXPECT_EQ(code_of_get(writer), EINVAL);
                EXPECT_EQ(mdb_txn_commit(writer), EINVAL);
              }).succeeds());
  ASSERT_EQ(mdb_txn_commit(writer), 0);
  EXPECT_EQ(look_up("b"), "b");
}

}  // namespace
}  // namespace wharf::test
