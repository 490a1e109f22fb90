// SQL gives the same answers on Wharf as on SQLite's own files.
#include <fstream>
#include <thread>

#include "bindings/sqlite_fixture.h"
#include "wharf/operations.h"

namespace wharf::test {
namespace {

std::string random_statement(Random& random, const std::vector<std::string>& modes) {
  const auto below = [&](uint64_t end) { return std::to_string(random.below(end)); };
  const std::string some = " where id % " + std::to_string(random.between(2, 9)) + " = 1";
  const std::string filler =
      "printf('%.*c', " + std::to_string(random.scaled(1, 9000)) + ", '" + below(9) + "')";
  const std::string ids = below(500);
  return random.pick<std::string>(
      {numbers_to(random.scaled(1, 100)) + "insert or replace into t select i + " + ids + ", i, " + filler +
           " from n",
       numbers_to(20) + "insert into t select 7 * i + " + ids + ", i, " + filler + " from n",
       "update t set n = n + 1, filler = " + filler + some, "delete from t" + some, "begin", "commit",
       "commit", "rollback", "savepoint s", "rollback to s", "release s", "create index i on t(n, filler)",
       "drop index i", "pragma incremental_vacuum",
       "pragma page_size = " + std::to_string(512 << random.below(8)) + "; pragma auto_vacuum = " + below(3) +
           "; vacuum",
       "pragma journal_mode = " + modes[random.below(modes.size())]});
}

// The small cache makes SQLite write pages before it knows whether they will be committed.
TEST_F(Sql, RandomStatementsGiveWhatSqlitesOwnFilesGive) {
  const std::string start = "pragma cache_size = 5; create table t(id integer primary key, n int, filler)";
  const char* const contents =
      "select id || ':' || n || ':' || length(filler) || substr(filler, -1) from t order by id";
  for (const uint64_t seed : {1, 2, 3, 4, 5, 6}) {
    const bool is_in_wal_mode = seed > 3;
    const auto modes = is_in_wal_mode ? std::vector<std::string>{"wal"}
                                      : std::vector<std::string>{"delete", "truncate", "persist", "memory"};
    SqlConnection plain(dir_.file("plain" + std::to_string(seed)), "unix");
    SqlConnection ours(dir_.file(std::to_string(seed)));
    SqlConnection other(dir_.file(std::to_string(seed)));
    plain.run("pragma synchronous = off;" + start);
    ours.run(start);
    if (is_in_wal_mode) {
      for (const SqlConnection* sql : {&plain, &ours, &other}) sql->run("pragma journal_mode = wal");
    }
    Random random(seed);
    for (int step = 0; step < 200; ++step) {
      const std::string statement = random_statement(random, modes);
      ASSERT_EQ(code_of(ours, statement), code_of(plain, statement)) << statement;
      SqlConnection& reader = sqlite3_get_autocommit(ours.get()) != 0 ? other : ours;
      ASSERT_EQ(ours.text(contents), plain.text(contents)) << statement;
      ASSERT_EQ(reader.text(contents), plain.text(contents)) << statement;
      ASSERT_EQ(reader.text("pragma integrity_check"), "ok") << statement;
    }
  }
}

TEST_F(Sql, AQueryOutlivesItsCommitOrRollbackAndSeesNoLaterCommit) {
  for (const std::string ending : {"commit", "rollback"}) {
    SqlConnection sql = connect();
    sql.run("pragma cache_size = 5; update t set n = 0");
    int64_t rows = 0;
    int64_t total = 0;
    sql.for_each_row("select n from t", {}, [&](sqlite3_stmt* row) {
      total += sqlite3_column_int64(row, 0);
      if (++rows != 1) return;
      sql.run("begin; update t set n = 1 where id > 500;" + ending);
      connect(0).run("update t set n = 1000");
    });
    EXPECT_EQ(rows, 1000);
    EXPECT_EQ(total, ending == "commit" ? 500 : 0);
    EXPECT_EQ(sql.number("select min(n) from t"), 1000);
  }
}

TEST_F(Sql, HabitualPragmasAreAnsweredAndLockNobodyOut) {
  SqlConnection sql = connect();
  EXPECT_EQ(sql.text("pragma journal_mode = WAL"), "wal");
  EXPECT_EQ(sql.text("pragma locking_mode = exclusive"), "normal");
  EXPECT_THAT(sql.text("pragma wharf_version"), testing::MatchesRegex("[0-9.]+"));
  sql.run(
      "pragma synchronous = normal; pragma mmap_size = 1000000; update t set n = 1; pragma "
      "wal_checkpoint(truncate)");
  connect(0).run("update t set n = n + 1");
  sql.run("pragma journal_mode = off; pragma cache_size = 5; begin; update t set n = 9; rollback");
  EXPECT_EQ(sql.number("select sum(n) from t"), 2000);
}

TEST_F(Sql, SavepointsWorkWithTheJournalOff) {
  SqlConnection sql = connect();
  EXPECT_EQ(sql.text("pragma journal_mode = off"), "off");
  sql.run("begin; update t set n = 1; savepoint s; update t set n = 9; rollback to s; commit");
  EXPECT_EQ(sum(), 1000);
}

TEST_F(Sql, SecureDeleteClaimsNothingAndLeavesNothingAfterACompaction) {
  EXPECT_EQ(connect().text("pragma secure_delete = on"), "");
  int answers = 0;  // that text is empty for no row too
  connect().for_each_row("pragma secure_delete = on", {}, [&](sqlite3_stmt* /*row*/) { ++answers; });
  EXPECT_EQ(answers, 1);
  connect().run(
      "pragma secure_delete = off; update t set n = 'SECRET'; pragma secure_delete = on; delete from t");
  Database database = Database::open(dir_.file());
  compact(database);
  database.close();
  std::ostringstream bytes;
  bytes << std::ifstream(dir_.file()).rdbuf();
  EXPECT_EQ(bytes.str().find("SECRET"), std::string::npos);
}

// That is over 2 GiB in all.
TEST_F(Sql, APageThatIsWrittenManyTimesCountsOnce) {
  const SqlConnection sql = connect();
  sql.run("begin immediate");
  sqlite3_file* file = nullptr;
  sqlite3_file_control(sql.get(), "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file));
  constexpr int size = 1 << 16;
  std::string pages(size, '\0');
  ASSERT_EQ(file->pMethods->xRead(file, pages.data(), size, size), SQLITE_OK);
  for (int count = 0; count < 33'000; ++count)
    ASSERT_EQ(file->pMethods->xWrite(file, pages.data(), size, size), SQLITE_OK);
  sql.run("update t set n = 1; commit");
  EXPECT_EQ(sum(), 1000);
}

TEST_F(Sql, TheBackupInterfaceCopiesAFileInWalModeInAndOut) {
  const auto copy = [](const SqlConnection& from, const SqlConnection& to) {
    sqlite3_backup* const backup = sqlite3_backup_init(to.get(), "main", from.get(), "main");
    EXPECT_EQ(sqlite3_backup_step(backup, -1), SQLITE_DONE);
    sqlite3_backup_finish(backup);
  };
  const SqlConnection plain(dir_.file("plain"), "unix");
  copy(connect(), plain);
  plain.run("pragma journal_mode = wal; update t set n = 3; delete from t where id > 10; vacuum");
  copy(plain, connect());
  EXPECT_EQ(sum(), 30);
  EXPECT_EQ(connect().text("pragma integrity_check"), "ok");
}

TEST_F(Sql, OneTransactionWritesAttachedFilesOfBothKinds) {
  connect().run("attach '" + dir_.file("second") + "' as second; attach 'file:" + dir_.file("plain") +
                R"(?vfs=unix' as plain;
      pragma second.auto_vacuum = full; create table second.t as select * from t; create table plain.t(n);
      begin; update main.t set n = 1; delete from second.t where id > 2; insert into plain.t values(7); commit)");
  EXPECT_EQ(sum(), 1000);
  EXPECT_EQ(SqlConnection(dir_.file("second")).text("select id from t"), "1 2");
  EXPECT_EQ(SqlConnection(dir_.file("second")).text("pragma integrity_check"), "ok");
  EXPECT_EQ(SqlConnection(dir_.file("plain"), "unix").text("select n from t"), "7");
}

TEST_F(Sql, AJournalOrLogOfTheSameNameIsLeftAlone) {
  for (const char* suffix : {"-journal", "-wal"})
    std::ofstream(dir_.file() + suffix) << "from before the import";
  connect().run("update t set n = 1");
  EXPECT_EQ(sum(), 1000);
  for (const char* suffix : {"-journal", "-wal"})
    EXPECT_EQ(std::filesystem::file_size(dir_.file() + suffix), 22);
}

TEST_F(Sql, WaysToOpenAreObeyedOrRefused) {
  const auto refusal = [](int code) {
    return testing::Throws<SqlError>(testing::Field(&SqlError::code, code));
  };
  SqlConnection(dir_.file("plain"), "unix").run("create table t(n)");
  std::ofstream(dir_.file("text")) << std::string(9000, 'x');
  EXPECT_THAT([&] { return SqlConnection(dir_.file("plain")); }, refusal(SQLITE_CANTOPEN));
  EXPECT_THAT([&] { return SqlConnection(dir_.file("text")); }, refusal(SQLITE_CANTOPEN));
  EXPECT_THAT([&] { return SqlConnection("file:" + dir_.file("absent?mode=rw")); }, refusal(SQLITE_CANTOPEN));
  EXPECT_THAT([&] { return SqlConnection("file:" + dir_.file() + "?nolock=1"); }, refusal(SQLITE_CANTOPEN));
  for (const char* way : {"?mode=ro", "?immutable=1"}) {
    SqlConnection reader("file:" + dir_.file() + way);
    EXPECT_EQ(reader.number("select count(*) from t"), 1000);
    EXPECT_EQ(code_of(reader, "delete from t"), SQLITE_READONLY);
  }
}

TEST_F(Sql, WharfsOwnTablesAndOperationsWorkBesideIt) {
  SqlConnection sql = connect();
  Database database = Database::open(dir_.file());
  const Table own = database.table("own");
  database.update([&](Transaction& writer) { writer.put(own, "key", "value"); });
  sql.run("delete from t where id > 10; vacuum; update t set n = 2");
  compact(database);
  backup(database, dir_.file("backup"));
  restore({dir_.file("backup")}, dir_.file("restored"));
  EXPECT_EQ(SqlConnection(dir_.file("restored")).number("select sum(n) from t"), 20);
  EXPECT_EQ(check(database).rows, sql.number("pragma page_count") + 2);
}

TEST_F(Sql, RowsThatItDidNotWriteAreRefused) {
  Database database = Database::open(dir_.file());
  const SqlConnection sql = connect();
  const Table pages = database.table("sqlite.pages");
  database.update([&](Transaction& writer) { writer.erase(pages, ""); });
  EXPECT_EQ(code_of(sql, "create table u(n)"), SQLITE_IOERR_LOCK);
}

TEST_F(Sql, MmapSizeAnswersZero) {
  EXPECT_EQ(connect().text("pragma mmap_size = 1000000"), "0");
  EXPECT_EQ(connect().text("pragma mmap_size"), "0");
}

TEST_F(Sql, AfterACheckpointTheMainFileAloneIsAWholeCopy) {
  SqlConnection sql = connect(), idle = connect();
  sql.run("attach '" + dir_.file("second") + "' as second; create table second.u(n)");
  int64_t round = 0;
  for (const std::string mode : {"passive", "full", "restart", "truncate"}) {
    idle.run("update t set n = n + 1");
    sql.run("insert into u values(1)");
    EXPECT_EQ(sql.text("pragma wal_checkpoint(" + mode + ")"), "0");
    std::filesystem::copy_file(dir_.file(), dir_.file(mode));
    std::filesystem::copy_file(dir_.file("second"), dir_.file(mode + "2"));
    EXPECT_EQ(SqlConnection(dir_.file(mode + "2")).number("select count(*) from u"), ++round);
    EXPECT_EQ(SqlConnection(dir_.file(mode)).number("select sum(n) from t"), round * 1000);
  }
}

TEST_F(Sql, AnIdleReadOnlyConnectionHoldsUpNoCheckpoint) {
  SqlConnection sql = connect(), reader("file:" + dir_.file() + "?mode=ro");
  for (int64_t round = 1; round <= 3; ++round) {
    sql.run("update t set n = n + 1");
    reader.run("begin");
    EXPECT_EQ(reader.number("select sum(n) from t"), round * 1000);
    EXPECT_EQ(code_of(sql, "pragma wal_checkpoint(truncate)"), SQLITE_BUSY);
    reader.run("commit");
    ASSERT_EQ(code_of(sql, "pragma wal_checkpoint(truncate)"), SQLITE_OK);
    const std::string copy = dir_.file("copy" + std::to_string(round));
    std::filesystem::copy_file(dir_.file(), copy);
    EXPECT_EQ(SqlConnection(copy).number("select sum(n) from t"), round * 1000);
  }
}

TEST_F(Sql, ACheckpointThatCannotMakeTheFileWholeSaysSo) {
  SqlConnection sql = connect();
  sql.run("update t set n = 1");
  Database other = Database::open(dir_.file());
  EXPECT_EQ(code_of(sql, "pragma wal_checkpoint(truncate)"), SQLITE_BUSY);
  EXPECT_EQ(sql.text("pragma wal_checkpoint"), "1");
  other.close();
  const SqlConnection writer = connect();
  writer.run("begin; update t set n = 2");
  EXPECT_EQ(code_of(sql, "pragma wal_checkpoint(full)"), SQLITE_BUSY);
  writer.run("commit");
  EXPECT_EQ(code_of(sql, "pragma wal_checkpoint(full)"), SQLITE_OK);
  EXPECT_EQ(sum(), 2000);
}

TEST_F(Sql, APassiveCheckpointThatCannotIsBusyInSqlitesOwnRowOrFails) {
  const Database other = Database::open(dir_.file());
  connect().run("update t set n = 1");
  for (const std::string mode : {"", "pragma journal_mode = wal"}) {
    SqlConnection sql = connect();
    sql.run(mode);
    sqlite3_stmt* const checkpoint = sql.prepare("pragma wal_checkpoint(passive)");
    ASSERT_EQ(sqlite3_step(checkpoint), SQLITE_ROW);
    EXPECT_EQ(sqlite3_column_count(checkpoint), 3);
    EXPECT_STREQ(sqlite3_column_name(checkpoint, 0), "busy");
    EXPECT_EQ(sqlite3_column_type(checkpoint, 0), SQLITE_INTEGER);
    EXPECT_EQ(sqlite3_column_int(checkpoint, 0), 1);
    sqlite3_reset(checkpoint);
    sql.run("update t set n = n + 1");
  }
  EXPECT_EQ(code_of(connect(), "pragma journal_mode = delete; pragma wal_checkpoint"), SQLITE_BUSY);
  EXPECT_EQ(sum(), 3000);
}

TEST_F(Sql, APreparedCheckpointCoversAnAttachedFileInARollbackMode) {
  SqlConnection sql(dir_.file("main"));
  sql.run("attach '" + dir_.file() + "' as app; create table own(n)");
  sql.run("pragma main.journal_mode = delete; pragma app.journal_mode = delete");
  sql.prepare("pragma wal_checkpoint(truncate)");
  sql.run("update app.t set n = 1");
  EXPECT_EQ(sql.text("pragma wal_checkpoint(truncate)"), "0");
  std::filesystem::copy_file(dir_.file(), dir_.file("copy"));
  EXPECT_EQ(SqlConnection(dir_.file("copy")).number("select sum(n) from t"), 1000);
}

TEST_F(Sql, CheckpointsBesideWritingThreadsLoseNothing) {
  {
    const std::jthread keeper([&](const std::stop_token& stop) {
      for (const SqlConnection sql = connect(); !stop.stop_requested();)
        EXPECT_EQ(code_of(sql, "pragma wal_checkpoint"), SQLITE_OK);
    });
    const auto write = [&] {
      const SqlConnection sql = connect();
      for (int count = 0; count < 30; ++count)
        EXPECT_EQ(code_of(sql, "update t set n = n + 1 where id = 1"), SQLITE_OK);
    };
    const std::jthread first(write), second(write);
  }
  EXPECT_EQ(sum(), 60);
}

TEST_F(Sql, ACheckpointThatWasPreparedEarlierActsWhenItIsRun) {
  SqlConnection sql = connect();
  const char* const checkpoint = "pragma wal_checkpoint(truncate)";
  sql.prepare(checkpoint);
  for (const int round : {1, 2}) {
    sql.run("update t set n = n + 1");
    EXPECT_EQ(sql.text(checkpoint), "0");
    const std::string copy = dir_.file(std::to_string(round));
    std::filesystem::copy_file(dir_.file(), copy);
    EXPECT_EQ(SqlConnection(copy).number("select sum(n) from t"), round * 1000);
  }
}

}  // namespace
}  // namespace wharf::test
