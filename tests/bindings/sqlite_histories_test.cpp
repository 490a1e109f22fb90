// A connection shows nothing of a commit that was undone, or that may yet be.
#include "bindings/sqlite_fixture.h"
#include "support/failing_writes.h"
#include "wharf/wharf.h"

namespace wharf::test {
namespace {

class Histories : public Sql {
 protected:
  // Leaves the pages as a failover does that undoes the script's commits.
  void run_and_undo(const SqlConnection& sql, const std::string& script) {
    Database database = Database::open(dir_.file());
    const Table pages = database.table("sqlite.pages");
    Snapshot before = database.snapshot();
    sql.run(script);
    database.update([&](Transaction& writer) {
      writer.erase(pages, Range{});
      for (const auto [key, value] : before.scan(pages)) writer.put(pages, key, value);
    });
  }
};

TEST_F(Histories, UndonePagesAreNeitherReadNorWrittenBack) {
  SqlConnection idle = connect();
  run_and_undo(idle, "update t set n = 100 where id = 1");
  connect().run("update t set n = 20 where id = 2");
  EXPECT_EQ(idle.text("select n from t where id < 3"), "0 20");
  idle.run("update t set n = 3 where id = 3");
  EXPECT_EQ(sum(), 23);
}

TEST_F(Histories, AReaderOfUndonePagesCannotGoOnToWrite) {
  const SqlConnection reader = connect();
  run_and_undo(reader, "update t set n = 100 where id = 1; begin; select n from t where id = 1");
  connect().run("update t set n = 20 where id = 2");
  EXPECT_EQ(code_of(reader, "update t set n = 3 where id = 3; commit"), SQLITE_BUSY_SNAPSHOT);
  EXPECT_EQ(sum(), 20);
}

TEST_F(Histories, AnUndoneSchemaIsForgotten) {
  SqlConnection idle = connect();
  run_and_undo(idle, "create table undone(n)");
  connect().run("create table kept(n); insert into kept values(1)");
  EXPECT_EQ(code_of(idle, "delete from undone"), SQLITE_ERROR);
  idle.run("insert into kept values(2); create table later(n); vacuum; insert into later values(3)");
  EXPECT_EQ(connect().text("select n from kept union all select n from later"), "1 2 3");
  EXPECT_EQ(connect().number("pragma schema_version"), 4);
}

TEST_F(Histories, TheCacheIsKeptWhileNobodyElseCommits) {
  SqlConnection sql = connect();
  const int64_t version = sql.number("pragma data_version");
  sql.run("update t set n = 1; create table u(n); begin; delete from t; rollback");
  EXPECT_EQ(sql.number("pragma data_version"), version);
}

TEST_F(Histories, NoAnswerRestsOnACommitWhoseFlushFailed) {
  Child child([&] {
    signal(SIGXFSZ, SIG_IGN);
    const SqlConnection second = connect(0);
    second.run("update t set n = 1");
    const FailingWrites failing;
    const char* const booking = "insert into t(id) values(5000)";
    Child first([&] {
      const SqlConnection sql = connect();
      if (code_of(sql, booking) == SQLITE_IOERR_FSYNC) raise(SIGSTOP);
    });
    ASSERT_TRUE(first.stops());
    EXPECT_THAT(code_of(second, booking) & 0xFF, testing::AnyOf(SQLITE_FULL, SQLITE_IOERR));
    EXPECT_NE(code_of(second, "begin; select 1 from t where id = 5000; commit"), SQLITE_OK);
  });
  EXPECT_TRUE(child.succeeds());
}

}  // namespace
}  // namespace wharf::test
