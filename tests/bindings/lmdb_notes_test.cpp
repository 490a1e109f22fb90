// The drop-in beside the command and Wharf's own API, which do not keep its notes as it does.
#include <cstdio>

#include "bindings/lmdb_fixture.h"
#include "wharf/wharf.h"

namespace wharf::test {
namespace {

struct DropInNotes : DropIn {
  std::string data_file() const { return folder.file("data.mdb"); }
  std::string command(const std::string& name, const std::string& words = "") const {
    return WHARF_COMMAND " " + name + " '" + data_file() + "' " + words;
  }
  static void send_row(FILE* loader, const std::string& table, const std::string& key) {
    std::fprintf(loader, "{\"table\":\"%s\",\"key\":\"%s\",\"value\":\"v\"}\n", table.c_str(), key.c_str());
  }
  void import(const std::string& table, const std::string& key) const {
    FILE* loader = popen(command("load").c_str(), "w");
    send_row(loader, table, key);
    ASSERT_EQ(pclose(loader), 0);
  }
  void natively(const std::function<void(Transaction&)>& body) const {
    Database::open(data_file()).update(body);
  }
  void create(const char* name) {
    MDB_txn* txn = begin();
    dbi = open_database(txn, name, MDB_CREATE);
    ASSERT_EQ(mdb_txn_commit(txn), 0);
  }
  void drop_natively(const char* name) const {
    natively([&](Transaction& transaction) { transaction.drop_table(*transaction.find_table(name)); });
  }
  size_t rows_that_fit(unsigned flags = 0) const {
    MDB_txn* txn = begin();
    size_t rows = 0;
    while (put(txn, "new " + key_of(rows), value_of(rows), flags) == 0) ++rows;
    mdb_txn_abort(txn);
    return rows;
  }
};

TEST_F(DropInNotes, AnEnvironmentThatAnotherProgramFilledIsNotTemporary) {
  natively([](Transaction& transaction) { transaction.put(transaction.create_table(""), "k", "v"); });
  EXPECT_EQ(look_up("k"), "v");
  std::filesystem::remove(data_file());
  EXPECT_EQ(look_up("k"), "v");
}

TEST_F(DropInNotes, EachCommandThatWritesMovesTheTransactionId) {
  store("k", "v");
  size_t id = info().me_last_txnid;
  import("t", "a");
  EXPECT_EQ(info().me_last_txnid, ++id);
  for (const std::string& line : {command("put", "t b v"), command("del", "t a"), command("drop", "t")}) {
    ASSERT_EQ(std::system(line.c_str()), 0);
    EXPECT_EQ(info().me_last_txnid, ++id) << line;
  }
}

TEST_F(DropInNotes, RowsAreCountedWithoutAWalkUntilAnotherProgramCommits) {
  const auto entries = [&](unsigned flags) {
    MDB_txn* txn = begin(flags);
    MDB_stat stat{};
    EXPECT_EQ(mdb_stat(txn, dbi, &stat), 0);
    mdb_txn_abort(txn);
    return stat.ms_entries;
  };
  store("a", "v");
  store("b", "v");
  store("a", "again");
  EXPECT_EQ(entries(MDB_RDONLY), 2);
  natively(
      [](Transaction& transaction) {  // writing the id too hides this commit, which only a walk would notice
        const Table notes = *transaction.find_table("__lmdb__");
        transaction.put(notes, "commits", *transaction.get(notes, "commits"));
        transaction.put(*transaction.find_table(""), "c", "v");
      });
  EXPECT_EQ(entries(MDB_RDONLY), 2);
  natively([](Transaction& transaction) { transaction.put(*transaction.find_table(""), "d", "v"); });
  EXPECT_EQ(entries(MDB_RDONLY), 4);
  store("e", "v");
  EXPECT_EQ(entries(MDB_RDONLY), 5);
  EXPECT_EQ(entries(0), 5);
}

TEST_F(DropInNotes, EachKindOfNativeCommitMovesTheTransactionIdByOne) {
  Database database = Database::open(data_file());
  size_t id = 0;
  const auto expect_one_more = [&] { EXPECT_EQ(info().me_last_txnid, ++id); };
  const Table table = database.table("native");
  expect_one_more();
  BulkLoader loader = database.bulk_load(table);
  loader.append("loaded", "v");
  loader.commit();
  expect_one_more();
  for (const size_t rows : {1, 5000}) {
    database.update([&](Transaction& transaction) {
      for (size_t row = 0; row < rows; ++row) transaction.put(table, key_of(row), "v");
    });
    expect_one_more();
  }
  database.update([&](Transaction& transaction) { transaction.drop_table(table); });
  expect_one_more();

  database.update([](Transaction& /*transaction*/) {});
  database.checkpoint();
  database.close();
  ASSERT_EQ(open(folder.path()), 0);
  MDB_txn* writer = begin();
  EXPECT_EQ(mdb_txn_id(writer), id + 1);
  mdb_txn_abort(writer);
}

TEST_F(DropInNotes, ACommitThatBeganBeforeTheCountDidMovesItAndDoesNotConflict) {
  const TempDir other;
  Database database = Database::open(other.file("data.mdb"));
  const Table table = database.table("");
  std::array transactions = {database.begin(), database.begin()};
  ASSERT_EQ(open(other.path()), 0);
  size_t id = info().me_last_txnid;
  for (Transaction& transaction : transactions) {
    transaction.put(table, "k", "v");
    transaction.commit();
    EXPECT_EQ(info().me_last_txnid, ++id);
  }
  mdb_env_close(std::exchange(env, nullptr));
}

TEST_F(DropInNotes, TheIdRisesForAReaderOfRowsThatNoLmdbProgramHasWrittenTo) {
  const auto put_natively = [](Transaction& transaction) {
    transaction.put(transaction.create_table(""), "k", "v");
  };
  mdb_env_close(std::exchange(env, nullptr));
  std::filesystem::remove(data_file());
  natively(put_natively);
  ASSERT_EQ(open(folder.path(), MDB_RDONLY), 0);
  size_t id = info().me_last_txnid;
  natively(put_natively);
  EXPECT_LT(id, info().me_last_txnid);
  id = info().me_last_txnid;
  elsewhere([&] { store("k", "later"); });
  EXPECT_LT(id, info().me_last_txnid);
}

TEST_F(DropInNotes, ACopyKeepsTheTransactionId) {
  create("named");
  store("k", "v");
  const TempDir copy;
  ASSERT_EQ(mdb_env_copy(env, copy.path().c_str()), 0);
  ASSERT_EQ(open(copy.path()), 0);
  EXPECT_EQ(info().me_last_txnid, 2);
  mdb_env_close(std::exchange(env, nullptr));
}

TEST_F(DropInNotes, ALoadDoesNotCountATableTwice) {
  load(20);
  const size_t pages = info().me_last_pgno;
  import("", "imported");
  store("k", "v");
  EXPECT_EQ(info().me_last_pgno, pages);
}

TEST_F(DropInNotes, ALoadOutlastsTheCreationOfAnotherDatabase) {
  FILE* loader = popen(command("load").c_str(), "w");
  // More than a pipe holds, so that the load has begun.
  for (size_t row = 0; row < 20'000; ++row) send_row(loader, "loaded", key_of(row));
  create("other");
  EXPECT_EQ(pclose(loader), 0);
  dbi = 1;
  EXPECT_EQ(look_up("loaded"), "");
}

TEST_F(DropInNotes, TwoLoadsCanFillANewEnvironmentTogether) {
  mdb_env_close(std::exchange(env, nullptr));
  std::filesystem::remove(data_file());
  FILE* loader = popen(command("load").c_str(), "w");
  for (size_t row = 0; row < 20'000; ++row) send_row(loader, "long", key_of(row));
  import("short", "k");
  EXPECT_EQ(pclose(loader), 0);
  ASSERT_EQ(open(folder.path(), MDB_RDONLY), 0);
  for (const char* name : {"long", "short"}) EXPECT_EQ(look_up(name), "");
}

TEST_F(DropInNotes, TheFirstCountDoesNotOutgrowAReadersMap) {
  mdb_env_close(std::exchange(env, nullptr));
  natively([](Transaction& transaction) {
    const Table table = transaction.create_table("native");
    for (size_t row = 0; row < 1000; ++row) transaction.put(table, key_of(row), std::string(1000, 'v'));
  });
  map_bytes = 4096;
  ASSERT_EQ(open(folder.path(), MDB_RDONLY), 0);
  elsewhere([] {});
  MDB_txn* txn = nullptr;
  EXPECT_EQ(mdb_txn_begin(env, nullptr, MDB_RDONLY, &txn), 0);
  mdb_txn_abort(txn);
}

TEST_F(DropInNotes, RowsThatAnotherProgramErasedLeaveRoomInTheMap) {
  ASSERT_EQ(mdb_env_set_mapsize(env, 80 * 4096), 0);
  const size_t rows = rows_that_fit();
  load(rows / 2);
  natively([](Transaction& transaction) { transaction.erase(*transaction.find_table(""), Range{}); });
  EXPECT_EQ(rows_that_fit(), rows);
  EXPECT_EQ(rows_that_fit(MDB_RESERVE), rows);
}

TEST_F(DropInNotes, ADatabaseThatAnotherProgramDroppedCanBeCreatedAgain) {
  create("cache");
  store("k", "old");
  import("cache", "imported");
  drop_natively("cache");
  create("cache");
  EXPECT_EQ(look_up("k"), "absent");

  drop_natively("cache");
  ASSERT_EQ(open(folder.path()), 0);
  dbi = 1;
  EXPECT_EQ(look_up("cache"), "absent");
}

TEST_F(DropInNotes, ARowUnderTheNameOfADroppedDatabaseIsKept) {
  create("cache");
  drop_natively("cache");
  dbi = 1;
  store("cache", "");
  ASSERT_EQ(open(folder.path()), 0);
  EXPECT_EQ(look_up("cache"), "");
}

TEST_F(DropInNotes, ACopyCountsOnlyTheRowsThatAreLeft) {
  load(20);
  MDB_txn* txn = begin();
  ASSERT_EQ(mdb_drop(txn, dbi, 0), 0);
  ASSERT_EQ(mdb_txn_commit(txn), 0);
  const TempDir copy;
  ASSERT_EQ(mdb_env_copy2(env, copy.path().c_str(), MDB_CP_COMPACT), 0);
  ASSERT_EQ(open(copy.path()), 0);
  EXPECT_EQ(info().me_last_pgno, 1);
  mdb_env_close(std::exchange(env, nullptr));
}

}  // namespace
}  // namespace wharf::test
