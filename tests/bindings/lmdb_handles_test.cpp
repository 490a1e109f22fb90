// Each transaction sees a handle's database, and its key order, as they are in its own snapshot.
#include "bindings/lmdb_fixture.h"

namespace wharf::test {
namespace {

struct DropInHandles : DropIn {
  std::string keys_in(MDB_txn* txn) const {
    std::string keys;
    for (const auto& [key, value] : scan(txn)) keys += std::string(text_of(key)) + ' ';
    return keys;
  }
  std::string keys() const {
    MDB_txn* txn = begin(MDB_RDONLY);
    std::string found = keys_in(txn);
    mdb_txn_abort(txn);
    return found;
  }
  void rebuild(const char* name, const std::vector<std::string>& new_keys) {
    MDB_txn* txn = begin();
    EXPECT_EQ(mdb_drop(txn, open_database(txn, name, MDB_CREATE), 1), 0);
    dbi = open_database(txn, name, MDB_CREATE);
    for (const std::string& key : new_keys) put(txn, key, name);
    EXPECT_EQ(mdb_txn_commit(txn), 0);
  }
};

TEST_F(DropInHandles, ADeletingCursorMeetsEveryRowBesideAReaderOfTheDatabaseBefore) {
  rebuild("jobs", {"old"});
  MDB_txn* reader = begin(MDB_RDONLY);
  elsewhere([&] { rebuild("jobs", {"a", "b", "c", "d"}); });
  MDB_txn* txn = begin();
  MDB_cursor* cursor = nullptr;
  ASSERT_EQ(mdb_cursor_open(txn, dbi, &cursor), 0);
  std::string met;
  for (MDB_val key, value; mdb_cursor_get(cursor, &key, &value, MDB_NEXT) == 0;) {
    met += text_of(key);
    EXPECT_EQ(mdb_cursor_del(cursor, 0), 0);
    EXPECT_EQ(get(reader, "old"), "jobs");
  }
  EXPECT_EQ(met, "abcd");
  mdb_txn_abort(txn);
  mdb_txn_abort(reader);
}

TEST_F(DropInHandles, TheUnnamedOneTakesTheOrderThatAnotherProcessGivesIt) {
  MDB_txn* reader = begin(MDB_RDONLY);
  EXPECT_EQ(keys_in(reader), "");
  mdb_txn_reset(reader);
  elsewhere([&] {
    MDB_txn* txn = begin();
    open_database(txn, nullptr, MDB_REVERSEKEY);
    put(txn, "az", "");
    EXPECT_EQ(mdb_txn_commit(txn), 0);
  });
  store("za", "");
  ASSERT_EQ(mdb_txn_renew(reader), 0);
  EXPECT_EQ(keys_in(reader), "za az ");
  mdb_txn_abort(reader);
}

TEST_F(DropInHandles, ANewOrderCanBeUsedAtOnceAndGoesWithAnAbort) {
  MDB_txn* txn = begin();
  EXPECT_EQ(mdb_drop(txn, open_database(txn, nullptr, MDB_REVERSEKEY), 0), 0);
  for (const char* key : {"az", "za"}) put(txn, key, "");
  EXPECT_EQ(keys_in(txn), "za az ");
  mdb_txn_abort(txn);

  txn = begin();
  open_database(txn, nullptr);
  for (const char* key : {"az", "za"}) put(txn, key, "");
  ASSERT_EQ(mdb_txn_commit(txn), 0);
  EXPECT_EQ(keys(), "az za ");
}

TEST_F(DropInHandles, AnOrderThatAReaderAskedForIsStoredWithTheFirstRow) {
  MDB_txn* txn = begin(MDB_RDONLY);
  open_database(txn, nullptr, MDB_REVERSEKEY);
  ASSERT_EQ(mdb_txn_commit(txn), 0);
  for (const char* key : {"az", "za"}) store(key, "");
  elsewhere([&] { EXPECT_EQ(keys(), "za az "); });
}

TEST_F(DropInHandles, AnOrderIsRefusedOnceAnotherProcessHasStoredRowsWithout) {
  MDB_txn* txn = begin(MDB_RDONLY);
  open_database(txn, nullptr, MDB_REVERSEKEY);
  ASSERT_EQ(mdb_txn_commit(txn), 0);
  elsewhere([&] { store("az", ""); });
  txn = begin();
  EXPECT_EQ(put(txn, "by", ""), MDB_INCOMPATIBLE);
  mdb_txn_abort(txn);
}

TEST_F(DropInHandles, AHandleStaysOpenUntilTheLastTransactionThatOpenedItAborts) {
  for (const char* name : {"alice", "bob"}) elsewhere([&] { rebuild(name, {"k"}); });
  MDB_txn* first = begin(MDB_RDONLY);
  MDB_txn* second = begin(MDB_RDONLY);
  MDB_txn* third = begin(MDB_RDONLY);
  open_database(first, "alice");
  dbi = open_database(second, "alice");
  mdb_txn_abort(first);
  open_database(third, "bob");
  EXPECT_EQ(get(second, "k"), "alice");
  mdb_txn_abort(second);
  unsigned flags = 0;
  EXPECT_EQ(mdb_dbi_flags(third, dbi, &flags), EINVAL);
  mdb_txn_abort(third);
}

TEST_F(DropInHandles, ATransactionIsNotSwitchedToTheNextOwnerOfAClosedHandle) {
  for (const char* name : {"bob", "alice"}) elsewhere([&] { rebuild(name, {"k"}); });
  MDB_txn* first = begin(MDB_RDONLY);
  dbi = open_database(first, "alice");
  EXPECT_EQ(get(first, "k"), "alice");
  mdb_dbi_close(env, dbi);
  MDB_txn* second = begin(MDB_RDONLY);
  ASSERT_EQ(open_database(second, "bob"), dbi);
  MDB_val key = to_lmdb("k");
  MDB_val value{};
  EXPECT_EQ(mdb_get(first, dbi, &key, &value), MDB_BAD_DBI);
  mdb_txn_abort(first);
  EXPECT_EQ(get(second, "k"), "bob");
  mdb_txn_abort(second);
}

TEST_F(DropInHandles, ATransactionThatHasOnlyOpenedItsDatabaseIsNotSwitchedToTheNextOwner) {
  for (const char* name : {"bob", "alice"}) elsewhere([&] { rebuild(name, {"k"}); });
  MDB_txn* reader = begin(MDB_RDONLY);
  dbi = open_database(reader, "alice");
  MDB_txn* writer = begin();
  ASSERT_EQ(mdb_drop(writer, open_database(writer, "alice"), 1), 0);
  ASSERT_EQ(open_database(writer, "bob"), dbi);
  ASSERT_EQ(mdb_txn_commit(writer), 0);
  MDB_val key = to_lmdb("k");
  MDB_val value{};
  EXPECT_EQ(mdb_get(reader, dbi, &key, &value), MDB_BAD_DBI);
  mdb_txn_abort(reader);
}

}  // namespace
}  // namespace wharf::test
