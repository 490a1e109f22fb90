// Who waits for whom, and who is refused.
#include <fcntl.h>
#include <poll.h>

#include <csignal>
#include <deque>
#include <filesystem>
#include <latch>
#include <list>
#include <mutex>
#include <optional>
#include <semaphore>

#include "bindings/sqlite_fixture.h"
#include "wharf/wharf.h"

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

void set_busy_handler(const SqlConnection& sql, std::function<int()>& handler) {
  const auto call = [](void* function, int) { return (*static_cast<std::function<int()>*>(function))(); };
  sqlite3_busy_handler(sql.get(), call, &handler);
}

// While it lives, a busy timeout on this thread calls a function in place of each sleep.
class InPlaceOfSleep {
 public:
  InPlaceOfSleep(const SqlConnection& sql, std::function<void()> function) {
    static std::once_flag once;
    std::call_once(once, [] {
      usual_sleep_ = std::exchange(sqlite3_vfs_find("wharf")->xSleep, [](sqlite3_vfs* vfs, int microseconds) {
        return current_ ? (current_(), microseconds) : usual_sleep_(vfs, microseconds);
      });
    });
    sqlite3_busy_timeout(sql.get(), INT32_MAX);
    current_ = std::move(function);
  }
  InPlaceOfSleep(const InPlaceOfSleep&) = delete;
  InPlaceOfSleep& operator=(const InPlaceOfSleep&) = delete;
  ~InPlaceOfSleep() { current_ = nullptr; }

  static void wait_in_line() { usual_sleep_(sqlite3_vfs_find("wharf"), 60'000'000); }

 private:
  static inline int (*usual_sleep_)(sqlite3_vfs*, int);
  static inline thread_local std::function<void()> current_;
};

// Each reader joins the line, and keeps its turn until it is taken away. In order, they would need 12 s.
// Waiters skip a line that stands still, as on a busy machine, and are then served in any order. So each reader stays
// in its first sleep until the one before it has been served.
void expect_to_pass_readers_by(const auto& connect, const auto& write) {
  constexpr int crowd = 48;
  const SqlConnection writer = connect();
  writer.run("begin; select n from t where id = 1; update t set n = 1; commit");
  std::atomic<int> served = 0;
  std::counting_semaphore<> joined(0);
  std::deque<std::latch> may_go;
  while (may_go.size() <= crowd) may_go.emplace_back(1);
  std::latch started(1), done(1);
  std::list<std::jthread> readers;
  for (int place = 0; place < crowd; ++place) {
    readers.emplace_back([&, place] {
      const SqlConnection sql = connect();
      sql.run("select max(id) from t");  // loads the schema
      bool has_joined = false;
      const InPlaceOfSleep on_busy(sql, [&] {
        if (place == 0) return;
        if (!std::exchange(has_joined, true)) joined.release();
        may_go[place].wait();
        InPlaceOfSleep::wait_in_line();
      });
      sql.run("begin; select n from t where id = 1");
      ++served;
      if (!has_joined) joined.release();
      started.wait();
      may_go[place + 1].count_down();
      done.wait();
    });
    joined.acquire();
  }
  EXPECT_EQ(served, 1);
  started.count_down();
  EXPECT_EQ(write(writer), SQLITE_OK);
  EXPECT_LT(served, crowd);
  if (sqlite3_get_autocommit(writer.get()) == 0) writer.run("rollback");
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
int write_in_query(const SqlConnection& sql) {
  sqlite3_stmt* query = nullptr;
  sqlite3_prepare_v2(sql.get(), "select id from t", -1, &query, nullptr);
  EXPECT_EQ(sqlite3_step(query), SQLITE_ROW);
  signal(SIGUSR1, [](int) { poll(nullptr, 0, 600); });
  const std::jthread pauser([writer = pthread_self()] {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    pthread_kill(writer, SIGUSR1);
  });
  const int code = code_of(sql, "update t set n = 2");
  sqlite3_finalize(query);
  return code;
}

TEST_F(Locks, AWriterWithAnOpenQueryOutwaitsThemToo) {
  expect_to_pass_readers_by([&] { return connect(); }, write_in_query);
  EXPECT_EQ(sum(), 2000);
}

// A series of tries would lose its place each time, and end as it met the other writer.
TEST_F(Locks, OnceTheyHaveHeldItUpItWaitsInItsPlace) {
  const SqlConnection other = connect();
  int calls = 0;
  const auto write = [&](const SqlConnection& sql) {
    const InPlaceOfSleep on_busy(sql, [&] {
      if (++calls <= 2) std::jthread([&] { other.run(calls == 1 ? "begin immediate" : "rollback"); }).join();
    });
    const int code = write_in_query(sql);
    code_of(other, "rollback");
    return code;
  };
  expect_to_pass_readers_by([&] { return connect(); }, write);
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

// Programs guard other things with these locks. On SQLite's own files, no mode means DELETE.
TEST_F(Locks, ARollbackModeExcludesAsOnSqlitesOwnFiles) {
  SqlConnection(dir_.file("plain"), "unix").run("create table t(n); insert into t values(0)");
  const auto story = [](const SqlConnection& writer, const SqlConnection& reader) {
    const std::string read = "select n from t";
    return std::vector{code_of(writer, "begin exclusive"),
                       code_of(reader, read),
                       code_of(writer, "rollback; begin immediate; update t set n = 1"),
                       code_of(reader, "begin;" + read),
                       code_of(writer, "commit"),
                       code_of(reader, "commit"),
                       code_of(reader, read),
                       code_of(writer, "commit"),
                       code_of(reader, "begin;" + read),
                       code_of(writer, "begin exclusive"),
                       code_of(reader, "commit"),
                       code_of(writer, "begin exclusive; commit")};
  };
  for (const std::string mode : {"delete", "truncate", "persist", "memory", "off"}) {
    for (const int setters : {1, 2, 3}) {
      const auto told = [&](const std::string& path, const char* vfs) {
        const SqlConnection writer(path, vfs, 0), reader(path, vfs, 0);
        reader.run("pragma query_only = on");
        if ((setters & 1) != 0) writer.run("pragma journal_mode = " + mode);
        if ((setters & 2) != 0) reader.run("pragma journal_mode = " + mode);
        return story(writer, reader);
      };
      EXPECT_EQ(told(dir_.file(), "wharf"), told(dir_.file("plain"), "unix")) << mode << " " << setters;
    }
  }
}

TEST_F(Locks, ARollbackModeReachesAttachedFiles) {
  const SqlConnection writer(dir_.file("main"));
  SqlConnection reader = connect(0);
  writer.run("attach '" + dir_.file() + "' as app; pragma journal_mode = delete; begin exclusive");
  EXPECT_EQ(code_of(reader, "select n from t"), SQLITE_BUSY);
  EXPECT_EQ(reader.text("pragma journal_mode = no_such_mode"), "wal");
}

TEST_F(Locks, WalModeAndTheRollbackModesKeepEachOtherOutAsOnSqlitesOwnFiles) {
  SqlConnection(dir_.file("plain"), "unix").run("create table t(n); insert into t values(0)");
  const auto story = [&](const std::string& path, const char* vfs) {
    const SqlConnection strict(path, vfs, 0), attacher(dir_.file(std::string(vfs) + "-main"), vfs, 0);
    std::optional<SqlConnection> other(std::in_place, path, vfs, 0);
    const std::string read = "select n from t;", enter = "pragma journal_mode = wal;" + read;
    std::vector codes{code_of(strict, "pragma journal_mode = delete; begin exclusive"),
                      code_of(*other, enter),
                      code_of(*other, read),
                      code_of(strict, "commit; begin;" + read),
                      code_of(*other, enter),
                      code_of(strict, "commit"),
                      code_of(*other, enter),
                      code_of(strict, read + "pragma journal_mode = memory"),
                      code_of(strict, "pragma journal_mode = off"),
                      code_of(attacher, "attach '" + path + "' as app; pragma journal_mode = delete"),
                      code_of(attacher, "detach app"),
                      code_of(strict, "begin;" + read),
                      code_of(*other, "update t set n = 1"),
                      code_of(strict, "commit")};
    other.reset();
    codes.push_back(code_of(strict, "pragma journal_mode = delete"));
    for (int& code : codes) code &= 0xFF;
    return codes;
  };
  EXPECT_EQ(story(dir_.file(), "wharf"), story(dir_.file("plain"), "unix"));
}

TEST_F(Locks, ARollbackModeExcludesAQueryThatWasRunningBeforeItWasSet) {
  for (const std::string mode : {"delete", "off"}) {
    for (const bool has_written : {false, true}) {
      SqlConnection reader = connect(0);
      const SqlConnection writer = connect(0);
      sqlite3_stmt* const query = reader.prepare("select n from t");
      ASSERT_EQ(sqlite3_step(query), SQLITE_ROW);
      if (has_written) reader.run("update t set n = 1 where id = 1");
      writer.run("pragma journal_mode = " + mode);
      EXPECT_EQ(code_of(writer, "begin exclusive"), SQLITE_BUSY) << mode;
      EXPECT_EQ(code_of(writer, "update t set n = n + 1"), SQLITE_BUSY) << mode;
      sqlite3_reset(query);
      EXPECT_EQ(code_of(writer, "update t set n = n + 1"), SQLITE_OK) << mode;
    }
  }
}

TEST_F(Locks, AReaderThatLosesItsTurnBeforeItsLockSeesWhatWasCommittedMeanwhile) {
  SqlConnection reader = connect();
  const SqlConnection writer = connect();
  reader.run("pragma journal_mode = delete; select 1 from t limit 1");
  // The lock of a commit that has passed its turn on, and has yet to unlock.
  const int last_writer = open(dir_.file().c_str(), O_RDONLY | O_CLOEXEC);
  const struct flock range {
    .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = (off_t{1} << 50) + 3, .l_len = 1
  };
  ASSERT_EQ(fcntl(last_writer, F_OFD_SETLK, &range), 0);
  bool has_paused = false;
  const InPlaceOfSleep pause(reader, [&] {
    if (std::exchange(has_paused, true)) return;
    std::jthread([&] { writer.run("update t set n = 1"); }).join();
    close(last_writer);
  });
  reader.run("begin");
  EXPECT_EQ(reader.number("select min(n) from t"), 1);
  EXPECT_TRUE(has_paused);
  reader.run("update t set n = n + 1; commit");
  EXPECT_EQ(sum(), 2000);
}

TEST_F(Locks, AQueryOfAProcessThatHasDiedExcludesNobody) {
  const SqlConnection writer = connect(0);
  EXPECT_TRUE(Child([&] {
                SqlConnection reader = connect(0);
                _exit(sqlite3_step(reader.prepare("select n from t")) == SQLITE_ROW ? 0 : 1);
              }).succeeds());
  EXPECT_EQ(code_of(writer, "pragma journal_mode = delete; begin exclusive"), SQLITE_OK);
}

TEST_F(Locks, AUserWhoMayOnlyReadHoldsUpNoCommit) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can become another user";
  namespace fs = std::filesystem;
  fs::permissions(fs::path(dir_.file()).parent_path(), fs::perms{0755});
  fs::permissions(dir_.file(), fs::perms{0644});
  Child reader([&] {
    ASSERT_EQ(setgid(65534) + setuid(65534), 0);
    const SqlConnection sql = connect(0);
    sql.run("pragma journal_mode = delete; begin; select n from t");
    raise(SIGSTOP);
  });
  ASSERT_TRUE(reader.stops());
  EXPECT_EQ(code_of(connect(0), "update t set n = 1"), SQLITE_OK);
}

TEST_F(Locks, AQueryDoesNotWaitForATurnWhileItsThreadHasAnotherFiles) {
  const SqlConnection holder = connect();
  std::jthread([&] { holder.run("begin immediate"); }).join();
  const SqlConnection writer(dir_.file("other")), reader = connect();
  writer.run("create table own(n); attach '" + dir_.file() + "' as app; begin; insert into own values(1)");
  for (const SqlConnection* const sql : {&reader, &writer}) {
    int waits = 0;
    const InPlaceOfSleep on_busy(*sql, [&] { ++waits; });
    sql->run("savepoint s; select total(id) from t");
    EXPECT_EQ(waits, 0);
  }
}

TEST_F(Locks, AQueryThatHasLedToAWriteJoinsTheLineThoughItsThreadHasAnotherFilesTurn) {
  const SqlConnection holder = connect(), first(dir_.file("other")), second = connect();
  const std::string read_then_write = "begin; select n from t where id = 7; update t set n = n + 1; commit";
  second.run(read_then_write);
  std::jthread([&] { holder.run("begin; update t set n = n + 1"); }).join();
  first.run("begin; create table own(n)");
  const InPlaceOfSleep on_busy(second, [&] { std::jthread([&] { code_of(holder, "commit"); }).join(); });
  EXPECT_EQ(code_of(second, read_then_write), SQLITE_OK);
  EXPECT_EQ(sum(), 3000);
}

TEST_F(Locks, AWriterThatMustWaitGivesUpTheTurnOfItsThreadsQuery) {
  const SqlConnection holder(dir_.file("other")), writer(dir_.file("other"), "wharf", 0), reader = connect();
  std::jthread([&] { holder.run("create table own(n); begin immediate"); }).join();
  Database observer = Database::open(dir_.file());
  const auto is_turn_taken = [&] {
    return std::ranges::any_of(observer.attachments(), [](const Attachment& each) {
      return std::ranges::count(each.roles, "exclusive") != 0;
    });
  };
  reader.run("begin; select avg(id) from t");
  ASSERT_TRUE(is_turn_taken());
  EXPECT_EQ(code_of(writer, "insert into own values(1)"), SQLITE_BUSY);
  EXPECT_FALSE(is_turn_taken());
  EXPECT_EQ(code_of(reader, "update t set n = 1; commit"), SQLITE_OK);
}

TEST_F(Locks, AProgramsHandlerThatGivesUpFailsNoQuery) {
  const SqlConnection holder = connect(), reader = connect();
  std::jthread([&] { holder.run("begin immediate"); }).join();
  int calls = 0;
  std::function<int()> once = [&] { return ++calls, 0; };
  set_busy_handler(reader, once);
  EXPECT_EQ(code_of(reader, "begin; select count(filler) from t; commit"), SQLITE_OK);
  EXPECT_EQ(calls, 1);
}

TEST_F(Locks, AWriterThatWaitsIsNotAbortedByACheckpointThatWasPrepared) {
  const SqlConnection holder = connect();
  SqlConnection sql = connect();
  sql.run("create temp table scratch(n); select 1 from t limit 1");
  sql.prepare("pragma wal_checkpoint");
  holder.run("begin immediate");
  std::function<int()> commit = [&] { return code_of(holder, "commit"), 1; };
  set_busy_handler(sql, commit);
  EXPECT_EQ(code_of(sql, "update t set n = 1"), SQLITE_OK);
}

TEST_F(Locks, WritersInARollbackModeAreNeverRefused) {
  std::list<std::jthread> threads;
  while (threads.size() < 6) {
    threads.emplace_back([&] {
      const SqlConnection sql = connect();
      sql.run("pragma journal_mode = delete");
      for (int round = 0; round < 40; ++round)
        EXPECT_EQ(code_of(sql, "update t set n = n + 1 where id = 1; select sum(n) from t"), SQLITE_OK);
    });
  }
  threads.clear();
  EXPECT_EQ(sum(), 6 * 40);
}

TEST_F(Locks, AForkedChildDoesNotReleaseItsParentsRollbackLock) {
  std::optional<SqlConnection> holder = connect();
  holder->run("pragma journal_mode = delete; begin; select n from t");
  EXPECT_TRUE(Child([&] { holder.reset(); }).succeeds());
  EXPECT_EQ(code_of(connect(0), "update t set n = 1"), SQLITE_BUSY);
}

TEST_F(Locks, AnOpenWorksWhileARollbackLockIsHeld) {
  for (const std::string mode : {"delete", "unset"}) {
    const SqlConnection holder = connect();
    holder.run("pragma journal_mode = " + mode + "; begin exclusive");
    EXPECT_NO_THROW(SqlConnection("file:" + dir_.file() + "?mode=ro")) << mode;
  }
}

TEST_F(Locks, ARollbackModeExcludesAQueryThatHasJustFoundNone) {
  const SqlConnection reader = connect(0);
  for (int round = 0; round < 50; ++round) {
    const SqlConnection writer = connect(0);
    writer.run("select 1 from t limit 1; pragma journal_mode = delete");
    reader.run("select 1 from t limit 1");
    writer.run("begin exclusive");
    ASSERT_EQ(code_of(reader, "select 1 from t limit 1"), SQLITE_BUSY);
  }
}

}  // namespace
}  // namespace wharf::test
