// Who waits for whom, and who is refused.
#include <poll.h>

#include <csignal>
#include <latch>
#include <list>

#include "bindings/sqlite_fixture.h"

namespace wharf::test {
namespace {

using Locks = Sql;

TEST_F(Locks, ReadersAndAWriterDoNotWaitForEachOther) {
  SqlConnection writer = connect(0);
  SqlConnection reader = connect(INT32_MAX);
  writer.run("begin exclusive; update t set n = 1");
  reader.run("begin");
  EXPECT_EQ(reader.number("select n from t where id = 1"), 0);
  writer.run("commit");
  EXPECT_EQ(reader.number("select sum(n) from t"), 0);
  reader.run("commit");
  EXPECT_EQ(reader.number("select sum(n) from t"), 1000);
}

TEST_F(Locks, AnIdlePlainBeginLetsWritersInAndCannotOverwriteThem) {
  SqlConnection idle = connect();
  idle.run("begin; select n from t where id = 1");
  connect(0).run("update t set n = 1");
  EXPECT_EQ(code_of(idle, "update t set n = n + 5"), SQLITE_BUSY_SNAPSHOT);
  EXPECT_EQ(idle.number("select sum(n) from t"), 0);
  idle.run("rollback; update t set n = n + 5");
  EXPECT_EQ(sum(), 6000);
}

TEST_F(Locks, ItCanStillWriteIfTheyChangedNothing) {
  const SqlConnection idle = connect();
  idle.run("begin; select n from t where id = 1");
  connect(0).run("begin; update t set n = 1; rollback");
  idle.run("update t set n = n + 5; commit");
  EXPECT_EQ(sum(), 5000);
}

// Its handler is the only place where the first writer can commit, so it must have waited before it read.
TEST_F(Locks, APlainBeginWaitsItsTurnUntilItsQueryHasProvedToOnlyRead) {
  SqlConnection first = connect();
  SqlConnection second = connect();
  const auto commit_first = [](void* sql, int) {
    return code_of(*static_cast<SqlConnection*>(sql), "commit"), 1;
  };
  sqlite3_busy_handler(second.get(), commit_first, &first);
  const auto waits = [&](const std::string& query) {
    std::jthread([&] { first.run("begin; update t set n = n + 1 where id = 1"); }).join();
    second.run("begin;" + query + "; commit");
    return code_of(first, "commit") != SQLITE_OK;
  };
  EXPECT_TRUE(waits("select n from t where id = 1; update t set n = n * 10 where id = 1"));
  EXPECT_EQ(sum(), 10);
  for (int count = 0; count < 64; ++count)
    second.run("begin; select max(id) from t; commit; begin; select n from t where id = 2; commit");
  EXPECT_FALSE(waits("select max(id) from t"));
  EXPECT_TRUE(waits("select n from t where id = 3"));
  second.run("pragma query_only = on");
  EXPECT_FALSE(waits("select n from t where id = 3"));
}

// Each reader joins the line, and keeps its turn until it is taken away. In order, they would need 12 s.
void expect_to_pass_readers_by(const auto& connect, const auto& write) {
  constexpr int crowd = 48;
  const SqlConnection writer = connect();
  writer.run("begin; select n from t where id = 1; update t set n = 1; commit");
  std::atomic<int> waiting = 0, served = 0;
  std::latch done(1);
  std::list<std::jthread> readers;
  while (readers.size() < crowd) {
    readers.emplace_back([&] {
      const SqlConnection sql = connect();
      std::function<int()> on_busy = [&, is_counted = false]() mutable {
        if (!std::exchange(is_counted, true)) ++waiting;
        return done.try_wait() ? 0 : 1;
      };
      const auto call = [](void* function, int) { return (*static_cast<std::function<int()>*>(function))(); };
      sqlite3_busy_handler(sql.get(), call, &on_busy);
      sql.run("begin; select n from t where id = 1");
      ++served;
      on_busy();
      done.wait();
    });
  }
  while (waiting < crowd) std::this_thread::yield();
  EXPECT_EQ(write(writer), SQLITE_OK);
  EXPECT_LT(served, crowd);
  done.count_down();
}

void expect_to_pass_readers(const auto& connect, const std::string& write) {
  expect_to_pass_readers_by(connect, [&](const SqlConnection& writer) { return code_of(writer, write); });
}

TEST_F(Locks, AWriterPassesALineOfTransactionsThatOnlyRead) {
  expect_to_pass_readers([&] { return connect(); }, "begin immediate");
}

TEST_F(Locks, AWriterWithATemporaryTablePassesThemToo) {
  const std::string write = "create temp table mine(n); begin; update t set n = 2";
  connect().run(write);  // so that it is known to write
  expect_to_pass_readers([&] { return connect(); }, write);
}

// SQLite calls no busy handler for it. A pause in the line uses up the time that it gets without one.
TEST_F(Locks, AWriterWithAnOpenQueryOutwaitsThemToo) {
  const auto write = [](const SqlConnection& sql) {
    signal(SIGUSR1, [](int) { poll(nullptr, 0, 600); });
    const std::jthread pauser([writer = pthread_self()] {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      pthread_kill(writer, SIGUSR1);
    });
    return code_of(sql, "update t set n = 2");
  };
  const auto write_in_query = [&](const SqlConnection& sql) {
    sqlite3_stmt* query = nullptr;
    sqlite3_prepare_v2(sql.get(), "select id from t", -1, &query, nullptr);
    EXPECT_EQ(sqlite3_step(query), SQLITE_ROW);
    const int code = write(sql);
    sqlite3_finalize(query);
    return code;
  };
  expect_to_pass_readers_by([&] { return connect(); }, write_in_query);
  EXPECT_EQ(sum(), 2000);
}

TEST_F(Locks, AReaderThatLostItsTurnDoesNotWaitForItsOwnThread) {
  const SqlConnection reader = connect();
  const SqlConnection writer = connect();
  reader.run("begin; select min(filler) from t");
  writer.run("begin immediate");
  reader.run("commit");
  int waits = 0;
  const auto count = [](void* counter, int) { return ++*static_cast<int*>(counter), 0; };
  sqlite3_busy_handler(reader.get(), count, &waits);
  reader.run("begin; select min(filler) from t");
  EXPECT_EQ(waits, 0);
}

TEST_F(Locks, ACopyToAnotherFileDoesNotWaitForTheSourcesWriter) {
  const SqlConnection holder = connect();
  std::jthread([&] { holder.run("begin immediate"); }).join();
  int waits = 0;
  const auto count = [](void* counter, int) { return ++*static_cast<int*>(counter), 0; };
  const SqlConnection report = connect();
  const SqlConnection other(dir_.file("other"));
  for (sqlite3* const sql : {report.get(), other.get()}) sqlite3_busy_handler(sql, count, &waits);
  report.run("vacuum into '" + dir_.file("copy") + "'; create temp table mine as select * from t");
  other.run("attach '" + dir_.file() + "' as app; create table mine as select * from t");
  other.run("pragma query_only = on; begin; select * from t; commit");
  EXPECT_EQ(waits, 0);
  EXPECT_EQ(code_of(report, "delete from t where id in (select id from mine)"), SQLITE_BUSY);
}

TEST_F(Locks, APlainBeginThatStartsWithACopyWaitsItsTurn) {
  const SqlConnection holder = connect();
  std::jthread([&] { holder.run("begin immediate; update t set n = 1"); }).join();
  const auto commit = [](void* connection, int) {
    return sqlite3_exec(static_cast<sqlite3*>(connection), "commit", nullptr, nullptr, nullptr), 1;
  };
  SqlConnection sql = connect();
  sql.run("create temp table batch(n)");
  sqlite3_busy_handler(sql.get(), commit, holder.get());
  sql.run("begin; insert into batch select n from t");
  EXPECT_EQ(sql.number("select sum(n) from batch"), 1000);
  EXPECT_EQ(code_of(sql, "update t set n = n + 1; commit"), SQLITE_OK);
}

TEST_F(Locks, TheBusyTimeoutOrHandlerEndsAWait) {
  const SqlConnection holder = connect();
  holder.run("begin immediate");
  EXPECT_EQ(code_of(connect(0), "update t set n = 1"), SQLITE_BUSY);
  const SqlConnection waiter = connect(20);
  EXPECT_EQ(code_of(waiter, "begin immediate"), SQLITE_BUSY);
  int calls = 0;
  const auto thrice = [](void* count, int) { return ++*static_cast<int*>(count) < 3 ? 1 : 0; };
  sqlite3_busy_handler(waiter.get(), thrice, &calls);
  EXPECT_EQ(code_of(waiter, "update t set n = 1"), SQLITE_BUSY);
  EXPECT_EQ(calls, 3);
  holder.run("commit");
  EXPECT_EQ(code_of(waiter, "update t set n = 1"), SQLITE_OK);
}

TEST_F(Locks, ThreadsThatMostlyReadLoseNoUpdate) {
  std::list<std::jthread> threads;
  while (threads.size() < 6) {
    threads.emplace_back([&, reads = threads.size() * 20] {
      SqlConnection sql = connect();
      for (int round = 0; round < 40; ++round) {
        for (size_t count = 0; count < reads; ++count)
          EXPECT_GE(sql.number("select n from t where id = 1"), round);
        sql.run("update t set n = n + 1 where id = 1");
      }
    });
  }
  threads.clear();
  EXPECT_EQ(sum(), 6 * 40);
}

}  // namespace
}  // namespace wharf::test
