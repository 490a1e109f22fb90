// Connections that say they are in WAL mode, whose checkpoints all reach the VFS.
#include <filesystem>

#include "bindings/sqlite_fixture.h"
#include "wharf/wharf.h"

namespace wharf::test {
namespace {

class SqlInWalMode : public Sql {
 protected:
  SqlConnection connect_in_wal_mode(const std::string& name = "") const {
    SqlConnection sql = name.empty() ? connect() : SqlConnection(dir_.file(name));
    sql.run("pragma journal_mode = wal");
    return sql;
  }
  int64_t sum_in_copy_of(const std::string& path) {
    const std::string copy = dir_.file("copy" + std::to_string(++copies_));
    std::filesystem::copy_file(path, copy);
    return SqlConnection(copy).number("select sum(n) from t");
  }
  static int checkpoint(const SqlConnection& sql) {
    return sqlite3_wal_checkpoint_v2(sql.get(), nullptr, SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr);
  }

 private:
  int copies_ = 0;
};

TEST_F(SqlInWalMode, TheCallForACheckpointNeedsNoPreloadAndNoEarlierQuery) {
  const SqlConnection writer = connect(), keeper = connect_in_wal_mode();
  writer.run("update t set n = 1");
  ASSERT_EQ(checkpoint(keeper), SQLITE_OK);
  EXPECT_EQ(sum_in_copy_of(dir_.file()), 1000);
  const Database other = Database::open(dir_.file());
  writer.run("update t set n = 2");
  EXPECT_EQ(checkpoint(keeper), SQLITE_BUSY);
}

TEST_F(SqlInWalMode, ANewFilesFirstCommitIsCheckpointed) {
  const SqlConnection sql = connect_in_wal_mode("new");
  sql.run("create table t as select 7 as n");
  ASSERT_EQ(checkpoint(sql), SQLITE_OK);
  EXPECT_EQ(sum_in_copy_of(dir_.file("new")), 7);
}

TEST_F(SqlInWalMode, ACheckpointThatWasPreparedBeforeOthersCommittedActsWhenItIsRun) {
  const SqlConnection writer = connect();
  for (const bool is_shared : {false, true}) {
    SqlConnection keeper = connect_in_wal_mode();
    keeper.prepare("pragma wal_checkpoint(truncate)");
    std::vector<Database> others;
    if (is_shared) others.push_back(Database::open(dir_.file()));
    writer.run("update t set n = n + 1");
    EXPECT_EQ(keeper.text("pragma wal_checkpoint(truncate)"), is_shared ? "1" : "0");
    if (is_shared) continue;
    EXPECT_EQ(sum_in_copy_of(dir_.file()), 1000);
  }
}

TEST_F(SqlInWalMode, AMainDatabaseInMemoryCheckpointsAnAttachedFile) {
  const SqlConnection sql(":memory:");
  sql.run("attach '" + dir_.file() + "' as app; pragma app.journal_mode = wal; update t set n = 1");
  sql.run("pragma wal_checkpoint(truncate)");
  EXPECT_EQ(sum_in_copy_of(dir_.file()), 1000);
}

TEST_F(SqlInWalMode, OnlyTheProgramsOwnCheckpointsMakeTheFileWhole) {
  const SqlConnection sql = connect_in_wal_mode();
  for (const std::string frames : {"10", "0"}) {
    sql.run("pragma wal_autocheckpoint = " + frames + "; update t set n = n + 1");
    EXPECT_THROW(sum_in_copy_of(dir_.file()), SqlError);
    ASSERT_EQ(checkpoint(sql), SQLITE_OK);
    EXPECT_EQ(sum_in_copy_of(dir_.file()), sum());
  }
}

TEST_F(SqlInWalMode, AQueryOutlivesManyCommitsAndSeesThem) {
  SqlConnection sql = connect_in_wal_mode();
  sql.run("pragma cache_size = 5");
  int64_t total = 0;
  sql.for_each_row("select n, id from t", {}, [&](sqlite3_stmt* row) {
    total += sqlite3_column_int64(row, 0);
    const int64_t id = sqlite3_column_int64(row, 1);
    if (id <= 100) sql.number("update t set n = n + 1 where id > 900 or id = ?", {500 + id});
  });
  EXPECT_EQ(total, 10'100);
  EXPECT_EQ(sum(), 10'100);
}

TEST_F(SqlInWalMode, ATransactionThatReadBeforeAnothersCommitCannotWrite) {
  SqlConnection sql = connect_in_wal_mode();
  sql.for_each_row("select n from t where id < 3", {}, [&](sqlite3_stmt* /*row*/) {
    connect_in_wal_mode().run("update t set n = n + 1");
    EXPECT_EQ(code_of(sql, "update t set n = 100"), SQLITE_BUSY_SNAPSHOT);
  });
  EXPECT_EQ(sql.number("select sum(n) from t"), 2000);
}

TEST_F(SqlInWalMode, LeavingItBringsTheLocksOfRollbackModesBack) {
  for (const std::string mode : {"delete", "off"}) {
    SqlConnection sql = connect_in_wal_mode();
    sql.run("update t set n = n + 1");
    EXPECT_EQ(sql.text("pragma journal_mode = " + mode), mode);
    sql.run("begin exclusive");
    EXPECT_EQ(code_of(connect(0), "select * from t"), SQLITE_BUSY);
    sql.run("update t set n = n + 1; commit");
  }
  EXPECT_EQ(sum(), 4000);
}

TEST_F(SqlInWalMode, TurningTheJournalOffLeavesItWhereverItWasAskedFor) {
  for (const std::string modes : {"pragma journal_mode = wal; pragma app.journal_mode = off",
                                  "pragma app.journal_mode = wal; pragma journal_mode = off"}) {
    const SqlConnection sql(dir_.file("main"));
    sql.run("create table if not exists own(n); attach '" + dir_.file() + "' as app;" + modes);
    sql.run("begin exclusive");
    EXPECT_EQ(code_of(connect(0), "select * from t"), SQLITE_BUSY) << modes;
  }
}

TEST_F(SqlInWalMode, ACheckpointIsHeardIfTheModeWasAskedForInsideATransaction) {
  for (const std::string begin : {"begin", "begin; update t set n = n + 1"}) {
    const SqlConnection sql = connect();
    sql.run(begin + "; pragma journal_mode = wal; commit");
    connect().run("update t set n = n + 1");
    ASSERT_EQ(checkpoint(sql), SQLITE_OK);
    EXPECT_EQ(sum_in_copy_of(dir_.file()), sum());
  }
}

TEST_F(SqlInWalMode, AConnectionThatSetNoModeHasItsCheckpointsHeard) {
  SqlConnection sql = connect();
  sql.run("update t set n = 1");
  ASSERT_EQ(checkpoint(sql), SQLITE_OK);
  EXPECT_EQ(sum_in_copy_of(dir_.file()), 1000);

  sql.prepare("pragma wal_checkpoint(truncate)");
  connect().run("update t set n = 2");
  EXPECT_EQ(sql.text("pragma wal_checkpoint(truncate)"), "0");
  EXPECT_EQ(sum_in_copy_of(dir_.file()), 2000);

  sql.run("pragma page_size = 1024; vacuum");
  EXPECT_EQ(sql.number("pragma page_size"), 1024);
}

TEST_F(SqlInWalMode, AMainDatabaseInMemoryCheckpointsAnAttachedFileThatHasNoMode) {
  const SqlConnection sql(":memory:");
  sql.run("attach '" + dir_.file() + "' as app; attach '" + dir_.file("second") + "' as second");
  sql.run("attach ':memory:' as last; create table second.t as select 7 as n; update app.t set n = 1");
  sql.run("pragma wal_checkpoint(truncate)");
  EXPECT_EQ(sum_in_copy_of(dir_.file()), 1000);
  EXPECT_EQ(sum_in_copy_of(dir_.file("second")), 7);
  const Database other = Database::open(dir_.file("second"));
  sql.run("update second.t set n = 8");
  EXPECT_NE(code_of(sql, "pragma wal_checkpoint(truncate)"), SQLITE_OK);
}

TEST_F(SqlInWalMode, AConnectionThatSetNoModeIsToldOfABusyCheckpointAndKeepsItsLocks) {
  const SqlConnection sql = connect(0), strict = connect(0);
  std::optional<Database> other = Database::open(dir_.file());
  sql.run("update t set n = 1");
  EXPECT_EQ(checkpoint(sql), SQLITE_BUSY);

  strict.run("pragma journal_mode = delete; begin; select * from t");
  EXPECT_EQ(code_of(sql, "update t set n = 2"), SQLITE_BUSY);
  strict.run("commit");
  sql.run("begin exclusive; update t set n = 3");
  EXPECT_EQ(code_of(strict, "select * from t"), SQLITE_BUSY);
  sql.run("commit");

  other.reset();
  ASSERT_EQ(checkpoint(sql), SQLITE_OK);
  EXPECT_EQ(sum_in_copy_of(dir_.file()), 3000);
}

TEST_F(SqlInWalMode, ACheckpointBesideAnExclusiveLockIsNoSuccess) {
  SqlConnection by_call = connect(0), by_pragma = connect(0);
  const SqlConnection holder = connect();
  by_call.run("update t set n = 1");
  by_pragma.run("update t set n = 2");
  holder.run("pragma journal_mode = delete; begin exclusive");
  EXPECT_EQ(checkpoint(by_call), SQLITE_BUSY);
  EXPECT_EQ(by_pragma.text("pragma wal_checkpoint"), "1");
  for (const SqlConnection* const sql : {&by_call, &by_pragma})
    EXPECT_EQ(code_of(*sql, "select * from t") & 0xFF, SQLITE_BUSY);
}

TEST_F(SqlInWalMode, ABusyCheckpointIsToldOfAFileThatWasAttachedInARollbackMode) {
  const SqlConnection sql(dir_.file("main"));
  const Database other = Database::open(dir_.file());
  sql.run("pragma journal_mode = delete; attach '" + dir_.file() + "' as app; update t set n = 1");
  EXPECT_EQ(checkpoint(sql), SQLITE_BUSY);
}

TEST_F(SqlInWalMode, TheModeIsAnsweredUnderSqlitesColumnName) {
  SqlConnection sql = connect();
  for (const char* const pragma :
       {"pragma journal_mode", "pragma journal_mode = wal", "pragma main.journal_mode"}) {
    EXPECT_STREQ(sqlite3_column_name(sql.prepare(pragma), 0), "journal_mode");
    EXPECT_EQ(sql.text(pragma), "wal");
  }
}

}  // namespace
}  // namespace wharf::test
