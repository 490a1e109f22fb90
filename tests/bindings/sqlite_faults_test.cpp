// SQL beside kills, pauses and a failing disk.
#include <array>
#include <atomic>
#include <filesystem>
#include <fstream>
#include <thread>
#include <utility>

#include "bindings/sqlite_fixture.h"
#include "support/failing_writes.h"

namespace wharf::test {
namespace {

using Faults = Sql;

// Moves a unit between two rows and notes that, for ever. Some transactions are too large for one commit of the engine.
void transfer(SqlConnection sql, int64_t worker, uint64_t seed, std::atomic<int64_t>& acknowledged) {
  for (Random random(seed);;) {
    const auto row = [&] { return static_cast<int64_t>(random.scaled(1, 1000)); };
    sql.number("begin immediate");
    const int64_t serial = sql.number("select count(*) + 1 from notes where worker = ?", {worker});
    if (serial <= acknowledged) throw std::runtime_error("an acknowledged commit is missing");
    sql.number("update t set n = n - 1 where id = ?", {row()});
    sql.number("update t set filler = randomblob(?) where id = 1", {random.one_in(30) ? 2'000'000 : row()});
    sql.number("update t set n = n + 1 where id = ?", {row()});
    sql.number("insert into notes values(?, ?)", {worker, serial});
    sql.number("commit");
    acknowledged = serial;
  }
}

TEST_F(Faults, KillsAndPausesLoseNoCommitAndLeaveTheFileSound) {
  constexpr int64_t count = 4;
  connect().run("create table notes(worker, serial, primary key(worker, serial))");
  const SharedArray<std::atomic<int64_t>> acknowledged(count);
  const auto total = [&] { return std::accumulate(acknowledged.begin(), acknowledged.end(), int64_t{0}); };
  std::array<std::unique_ptr<Child>, count> workers;
  Random random(1);
  for (int round = 1; round <= 15; ++round) {
    for (int64_t worker = 0; worker < count; ++worker) {
      const uint64_t seed = random.next();
      if (!workers.at(worker))
        workers.at(worker) =
            std::make_unique<Child>([&] { transfer(connect(), worker, seed, acknowledged[worker]); });
    }
    const int64_t goal = total() + 20;
    ASSERT_TRUE(eventually([&] { return total() >= goal; }));
    Child& victim = *workers.at(random.below(count));
    victim.signal(SIGSTOP);
    ASSERT_TRUE(victim.stops());
    for (std::unique_ptr<Child>& worker : workers) {
      worker->resume();
      if (round % 3 != 0 && !random.one_in(3)) continue;
      worker->kill();
      EXPECT_TRUE(std::exchange(worker, nullptr)->was_killed());
    }
    SqlConnection sql = connect();
    for (int64_t worker = 0; worker < count; ++worker) {
      const int64_t last = acknowledged[worker];
      ASSERT_EQ(sql.number("select count(*) from notes where worker = ? and serial <= ?", {worker, last}),
                last);
    }
    ASSERT_EQ(sql.number("select sum(n) from t"), 0);
    ASSERT_EQ(sql.text("pragma integrity_check"), "ok");
  }
}

TEST_F(Faults, APausedWriterHoldsUpOnlyWritersAndOnlyUntilItDies) {
  Child writer([&] {
    const SqlConnection sql = connect();
    sql.run("pragma cache_size = 5; begin; update t set n = 1");
    raise(SIGSTOP);
  });
  ASSERT_TRUE(writer.stops());
  const SqlConnection impatient = connect(0);
  EXPECT_EQ(sum(), 0);
  EXPECT_EQ(code_of(impatient, "update t set n = n + 2"), SQLITE_BUSY);
  writer.kill();
  connect().run("update t set n = n + 2");
  EXPECT_EQ(sum(), 2000);
}

TEST_F(Faults, APlainBeginTakesItsTurnOnAStandbyThatMayWrite) {
  Child hosts([&] {
    std::array<int, 2> orders{};
    if (pipe(orders.data()) != 0 || write(orders[1], "\n", 1) != 1 || dup2(orders[0], STDIN_FILENO) < 0 ||
        std::freopen(dir_.file("answers").c_str(), "w", stdout) == nullptr)
      throw std::runtime_error("cannot lead its input and output");
    execl(WHARF_HOST_PAIR, WHARF_HOST_PAIR, dir_.file().c_str(), dir_.file("primary").c_str(), nullptr);
  });
  ASSERT_TRUE(eventually([&] { return std::ifstream(dir_.file("answers")).peek() != EOF; }));
  const std::string increment =
      "begin; select n from t where id = 1; update t set n = n + 1 where id = 1; commit";
  SqlConnection plain = connect(), holder = connect();
  plain.run(increment);
  holder.run("begin immediate; update t set n = n + 1 where id = 1");
  std::jthread waiter([&] { EXPECT_EQ(code_of(plain, increment), SQLITE_OK); });
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  holder.run("commit");
  waiter.join();
  EXPECT_EQ(holder.number("select sum(n) from t"), 3);
}

// Twenty seconds is far above its timeout, and below the 30 for which it waits for a disk.
TEST_F(Faults, AHostThatIsCutOffKeepsToTheBusyTimeout) {
  Child relay([&] { execl(WHARF_SET_ROLE, WHARF_SET_ROLE, dir_.file().c_str(), "cut-off", nullptr); });
  ASSERT_TRUE(relay.succeeds());
  const auto began = std::chrono::steady_clock::now();
  EXPECT_EQ(code_of(connect(100), "select n from t"), SQLITE_BUSY);
  EXPECT_LT(std::chrono::steady_clock::now() - began, std::chrono::seconds(20));
}

TEST_F(Faults, APragmaGivesTheHostsRole) {
  SqlConnection sql = connect();
  EXPECT_EQ(sql.text("pragma wharf_role"), "lone");
  for (const char* role : {"primary", "standby"}) {
    Child relay([&] { execl(WHARF_SET_ROLE, WHARF_SET_ROLE, dir_.file().c_str(), role, nullptr); });
    ASSERT_TRUE(relay.succeeds());
    EXPECT_EQ(sql.text("pragma wharf_role"), role);
  }
}

// A primary whose last handle closes must hear from the other hosts again. That close would remove the socket.
TEST_F(Faults, ACheckpointDoesNotCloseAClustersMember) {
  const SqlConnection sql = connect();
  Child relay([&] { execl(WHARF_SET_ROLE, WHARF_SET_ROLE, dir_.file().c_str(), "primary", nullptr); });
  ASSERT_TRUE(relay.succeeds());
  sql.run("update t set n = 1");
  const std::filesystem::path path = dir_.file(), link = dir_.file("link");
  std::filesystem::create_hard_link(path.parent_path() / ("." + path.filename().string() + "-door"), link);
  EXPECT_EQ(code_of(sql, "pragma wal_checkpoint(truncate)"), SQLITE_BUSY);
  EXPECT_EQ(std::filesystem::hard_link_count(link), 2);
}

TEST_F(Faults, AHostThatHoldsWritesAnswersAPlainBegin) {
  SqlConnection sql = connect(100);
  Child relay([&] { execl(WHARF_SET_ROLE, WHARF_SET_ROLE, dir_.file().c_str(), "held", nullptr); });
  ASSERT_TRUE(relay.succeeds());
  int waits = 0;
  const auto count = [](void* counter, int) { return ++*static_cast<int*>(counter), 0; };
  sqlite3_busy_handler(sql.get(), count, &waits);
  EXPECT_EQ(code_of(sql, "begin; select n from t"), SQLITE_OK);
  EXPECT_EQ(waits, 0);
}

TEST_F(Faults, WithLocalReadsAPrimaryThatIsCutOffAnswersAPlainBegin) {
  Child child([&] {
    setenv("WHARF_LOCAL_READS", "1", 1);
    const SqlConnection sql = connect(100);
    Child relay([&] { execl(WHARF_SET_ROLE, WHARF_SET_ROLE, dir_.file().c_str(), "replaced", nullptr); });
    ASSERT_TRUE(relay.succeeds());
    EXPECT_EQ(code_of(sql, "select n from t"), SQLITE_OK);
    EXPECT_EQ(code_of(sql, "begin; select n from t"), SQLITE_OK);
  });
  EXPECT_TRUE(child.succeeds());
}

TEST_F(Faults, AnOpenDoesNotWaitToHearOfAHostsLastCommits) {
  Child relay([&] { execl(WHARF_SET_ROLE, WHARF_SET_ROLE, dir_.file().c_str(), "in-doubt", nullptr); });
  ASSERT_TRUE(relay.succeeds());
  EXPECT_NO_THROW(connect(100));
}

TEST_F(Faults, AnOnlookerOnAClustersHostIsToldOnceWhyItCannotRead) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can become another user";
  Child relay([&] { execl(WHARF_SET_ROLE, WHARF_SET_ROLE, dir_.file().c_str(), "cut-off", nullptr); });
  ASSERT_TRUE(relay.succeeds());
  ASSERT_EQ(chmod(dir_.path().c_str(), 0755), 0);
  ASSERT_EQ(chmod(dir_.file().c_str(), 0644), 0);
  EXPECT_TRUE(Child([&] {
                ASSERT_EQ(setuid(61001), 0);
                testing::internal::CaptureStderr();
                const SqlConnection sql = connect(0);
                for (int query = 0; query < 3; ++query)
                  EXPECT_EQ(code_of(sql, "select n from t"), SQLITE_BUSY);
                const std::string said = testing::internal::GetCapturedStderr();
                EXPECT_THAT(said, testing::HasSubstr("WHARF_LOCAL_READS=1"));
                EXPECT_EQ(std::ranges::count(said, '\n'), 1) << said;
              }).succeeds());
}

TEST_F(Faults, AnOpenBeforeAStandbysFirstCopyCreatesNothing) {
  std::filesystem::create_directory(dir_.file(".new-relay"));
  std::ofstream(dir_.file(".new-relay/host")).flush();
  EXPECT_ANY_THROW(SqlConnection(dir_.file("new")));
  EXPECT_FALSE(std::filesystem::exists(dir_.file("new")));
}

// With a second file, SQLite would ignore a failure in the phase in which we usually commit.
TEST_F(Faults, AFailedCommitIsReportedAndLeavesNothingInSqlitesCache) {
  for (const std::string more : {"", "insert into second.u values(1);"}) {
    Child child([&] {
      signal(SIGXFSZ, SIG_IGN);
      SqlConnection sql = connect();
      sql.run("attach '" + dir_.file("second") +
              "' as second; create table if not exists second.u(n); update t set n = 1");
      {
        const FailingWrites failing;
        const rlimit room_for_super_journal{1000, RLIM_INFINITY};
        setrlimit(RLIMIT_FSIZE, &room_for_super_journal);
        EXPECT_THAT(code_of(sql, "begin; update t set n = 2;" + more + "commit") & 0xFF,
                    testing::AnyOf(SQLITE_FULL, SQLITE_IOERR));
      }
      EXPECT_EQ(sql.number("select sum(n) from t"), sum());
      sql.run("update t set n = 3");
      EXPECT_EQ(sum(), 3000);
    });
    EXPECT_TRUE(child.succeeds()) << more;
  }
}

// The plain file rolls back first, and deletes the super-journal. The query keeps the lock, so the cache is not checked.
TEST_F(Faults, AFailedCommitBesideAPlainFileIsNotSeenDuringAQuery) {
  Child child([&] {
    signal(SIGXFSZ, SIG_IGN);
    SqlConnection sql(dir_.file("main"));
    sql.run("attach 'file:" + dir_.file("plain") + "?vfs=unix' as plain; attach '" + dir_.file() +
            "' as ours");
    sql.run("pragma plain.page_size = 512; create table plain.u(n); update t set n = 1");
    sqlite3_stmt* query = nullptr;
    sqlite3_prepare_v2(sql.get(), "select n from t", -1, &query, nullptr);
    EXPECT_EQ(sqlite3_step(query), SQLITE_ROW);
    {
      const FailingWrites failing;
      const rlimit room_for_plain_file{4000, RLIM_INFINITY};
      setrlimit(RLIMIT_FSIZE, &room_for_plain_file);
      EXPECT_NE(code_of(sql, "begin; update t set n = 2; insert into u values(1); commit"), SQLITE_OK);
    }
    EXPECT_NE(code_of(sql, "select sum(n) from t"), SQLITE_OK);
    sqlite3_finalize(query);
    EXPECT_EQ(sql.number("select count(*) from u"), 0);
    sql.run("update t set n = 3");
    EXPECT_EQ(sum(), 3000);
  });
  EXPECT_TRUE(child.succeeds());
}

TEST_F(Faults, AFailedCommitOverTwoFilesLeavesNoSuperJournal) {
  for (const std::string kind : {"wharf", "delete", "truncate", "persist"}) {
    Child child([&] {
      signal(SIGXFSZ, SIG_IGN);
      SqlConnection sql = connect();
      sql.run("attach 'file:" + dir_.file(kind) + "?vfs=" + (kind == "wharf" ? kind : "unix") +
              "' as second");
      if (kind != "wharf") sql.run("pragma second.journal_mode = " + kind);
      sql.run("pragma second.page_size = 512; create table second.u(n); update t set n = 1");
      {
        const FailingWrites failing;
        const rlimit room_for_plain_file{4000, RLIM_INFINITY};
        setrlimit(RLIMIT_FSIZE, &room_for_plain_file);
        EXPECT_NE(code_of(sql, "begin; update t set n = 2; insert into u values(1); commit"), SQLITE_OK);
      }
      EXPECT_EQ(sql.number("select count(*) from u"), 0);
    });
    EXPECT_TRUE(child.succeeds()) << kind;
    for (const auto& entry : std::filesystem::directory_iterator(dir_.file(".")))
      EXPECT_THAT(entry.path().filename().string(), testing::Not(testing::HasSubstr("-mj"))) << kind;
  }
}

// Snapshots see only durable commits, so a row that one lacks could still be lost.
TEST_F(Faults, WhatATransactionSawIsDurableHoweverItEnds) {
  const std::jthread counter([&](const std::stop_token& stop) {
    for (SqlConnection sql = connect(); !stop.stop_requested();) sql.number("update t set n = n + 1");
  });
  SqlConnection sql = connect();
  for (int round = 0; round < 200; ++round) {
    sql.number("begin immediate");
    const int64_t seen = sql.number("select n from t where id = 1");
    sql.number(round % 2 == 0 ? "rollback" : "commit");
    ASSERT_GE(sql.number("select n from t where id = 1"), seen);
  }
}

}  // namespace
}  // namespace wharf::test
