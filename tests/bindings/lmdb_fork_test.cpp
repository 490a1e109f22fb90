// What a forked child may do with the transactions that it inherits.
#include <cstring>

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

TEST_F(DropInFork, AnInheritedReaderOutlivesItsFolder) {
  store("a", "old");
  MDB_txn* reader = begin(MDB_RDONLY);
  std::filesystem::remove_all(folder.path());
  EXPECT_TRUE(Child([&] {
                EXPECT_EQ(get(reader, "a"), "old");
                EXPECT_TRUE(Child([&] { EXPECT_EQ(get(reader, "a"), "old"); }).succeeds());
                MDB_txn* writer = nullptr;
                EXPECT_NE(mdb_txn_begin(env, nullptr, 0, &writer), 0);
              }).succeeds());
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

// Past 32 MiB a writer's memory is in files.
TEST_F(DropInFork, NothingThatAChildDoesReachesALargeWriter) {
  const auto reserve = [&](MDB_txn* txn, std::string_view key_text, size_t bytes) {
    MDB_val key = to_lmdb(key_text), value{bytes, nullptr};
    EXPECT_EQ(mdb_put(txn, dbi, &key, &value, MDB_RESERVE), 0);
    return static_cast<char*>(std::memset(value.mv_data, 'p', bytes));
  };
  for (const bool child_commits : {false, true}) {
    MDB_txn* writer = begin();
    reserve(writer, "large", 33 << 20);
    char* const outer = reserve(writer, "outer", 4);
    MDB_txn* nested = begin_in(writer);
    const std::string name = child_commits ? "second" : "first";
    reserve(nested, name, 4);
    EXPECT_TRUE(Child([&] {
                  outer[0] = 'c';
                  EXPECT_EQ(std::string_view(outer, 4), "cppp");
                  EXPECT_EQ(put(nested, name, "child"), EINVAL);
                  if (!child_commits) return mdb_txn_abort(writer);
                  EXPECT_EQ(mdb_txn_commit(writer), EINVAL);
                }).succeeds());
    ASSERT_EQ(mdb_txn_commit(writer), 0);
    EXPECT_EQ(look_up("outer"), "pppp");
    EXPECT_EQ(look_up(name), "pppp");
  }
}

TEST_F(DropInFork, AChildFindsNoLockThatAnotherThreadHeld) {
  store("a", "a");
  MDB_txn* shared = begin(MDB_RDONLY);
  const auto read = [&](MDB_txn* txn) {
    open_database(txn, nullptr);
    EXPECT_EQ(get(txn, "a"), "a");
  };
  {
    const std::jthread busy([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) open_database(shared, nullptr);
    });
    for (int worker = 0; worker < 10; ++worker) {
      ASSERT_TRUE(Child([&] { read(worker % 2 == 0 ? shared : begin(MDB_RDONLY)); }).succeeds());
    }
  }
  mdb_txn_abort(shared);
}

}  // namespace
}  // namespace wharf::test
