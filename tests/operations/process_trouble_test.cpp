// What processes do to themselves and to each other.
#include <fcntl.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <deque>

#include "operations/fixture.h"

namespace wharf::test {
namespace {

using namespace std::chrono_literals;

void increment(Database database, int times = 1) {
  const Table table = database.table("main");
  for (int done = 0; done < times; ++done) {
    database.update([&](Transaction& transaction) {
      transaction.put(table, "count", counter(counter_in(transaction, table, "count") + 1));
    });
  }
}

int64_t count_in(Database database) {
  const Table table = database.table("main");
  Snapshot snapshot = database.snapshot();
  return counter_in(snapshot, table, "count");
}

using Processes = TinyApi;

TEST_F(Processes, AForkedChildUsesTheHandleAndLeavesItsParentsTransactionsAlone) {
  load(numbered_rows(300, 100));
  std::optional<Snapshot> snapshot = db().snapshot();
  std::optional<Transaction> transaction = db().begin();
  transaction->put(table_, "parent", "x");
  Child child([&] {
    EXPECT_THAT([&] { transaction->commit(); }, FailsWith(Errc::invalid_argument, "fork"));
    transaction.reset();
    snapshot.reset();
    increment(db(), 100);
    load(numbered_rows(300, 100, 1));
    db().checkpoint();
    reopen();
  });
  increment(db(), 100);
  EXPECT_TRUE(child.succeeds());
  EXPECT_TRUE(rows_of(*snapshot, table_) == numbered_rows(300, 100));
  transaction->commit();
  EXPECT_EQ(count_in(db()), 200);
}

TEST_F(Processes, ADaemonOutlivesTheParentThatOpenedTheDatabase) {
  const std::string other = path() + "2";
  std::array<int, 2> finished{};
  ASSERT_EQ(pipe(finished.data()), 0);
  crash_after(other, options_, [](Database& database) {
    increment(database);
    const pid_t parent = getpid();
    if (fork() != 0) return;
    while (getppid() == parent) std::this_thread::sleep_for(1ms);
    increment(database, 100);
  });
  close(finished[1]);
  char byte = 0;
  EXPECT_EQ(read(finished[0], &byte, 1), 0);
  close(finished[0]);
  EXPECT_EQ(count_in(Database::open(other)), 101);
}

TEST_F(Processes, OpeningTwiceAndStrayClosesDropNoLock) {
  load(numbered_rows(300, 100));
  Snapshot snapshot = db().snapshot();
  {
    Transaction exclusive = db().begin_exclusive();
    EXPECT_THAT([&] { increment(Database::open(path(), {.timeout = 20ms})); }, FailsWith(Errc::busy));
    for (const char* suffix : {"", "-commits", "-note"}) {
      const int descriptor = open((path() + suffix).c_str(), O_RDWR);
      EXPECT_EQ(flock(descriptor, LOCK_EX | LOCK_NB), 0);
      close(descriptor);
    }
    EXPECT_TRUE(Child([&] {
                  EXPECT_THAT([&] { increment(Database::open(path(), {.timeout = 20ms})); },
                              FailsWith(Errc::busy));
                }).succeeds());
  }
  EXPECT_TRUE(Child([&] {
                load(numbered_rows(300, 100, 1));
                db().checkpoint();
              }).succeeds());
  EXPECT_TRUE(rows_of(snapshot, table_) == numbered_rows(300, 100));
}

TEST_F(Processes, ClosedStandardStreamsDoNotLetOutputIntoTheFiles) {
  EXPECT_TRUE(Child([&] {
                for (const int stream : {0, 1, 2}) close(stream);
                increment(db());
                for (const int stream : {0, 1, 2}) EXPECT_EQ(write(stream, "stray output", 12), -1);
              }).succeeds());
  EXPECT_EQ(count_in(db()), 1);
}

TEST_F(Processes, SignalsNeitherFailNorShortenAWait) {
  std::optional<Transaction> exclusive = db().begin_exclusive();
  Child child([&] {
    struct sigaction action {};
    action.sa_handler = [](int /*signal*/) {};
    sigaction(SIGALRM, &action, nullptr);
    const itimerval every{{0, 200}, {0, 200}};
    setitimer(ITIMER_REAL, &every, nullptr);
    const auto start = std::chrono::steady_clock::now();
    EXPECT_THAT([&] { increment(Database::open(path(), {.timeout = 50ms})); }, FailsWith(Errc::busy));
    EXPECT_FALSE(wait_for_change(db(), table_, {}, db().snapshot().position(), 50ms));
    EXPECT_GE(std::chrono::steady_clock::now() - start, 100ms);
    raise(SIGSTOP);
    increment(db(), 500);
  });
  ASSERT_TRUE(child.stops());
  child.resume();
  exclusive.reset();
  increment(db(), 500);
  EXPECT_TRUE(child.succeeds());
  EXPECT_EQ(count_in(db()), 1000);
}

TEST_F(Processes, ExitWithEverythingOpenLosesOnlyWhatWasNotCommitted) {
  const std::string other = path() + "2";
  for (int round = 1; round <= 5; ++round) {
    EXPECT_TRUE(Child([&] {
                  static Database database = Database::open(other, options_);
                  increment(database, 100);
                  static Transaction open = database.begin_exclusive();
                  open.put(database.table("main"), "count", counter(0));
                  std::exit(0);
                }).succeeds());
    EXPECT_EQ(count_in(Database::open(other)), round * 100);
  }
}

// Each is process 1 of its own namespace.
TEST_F(Processes, ContainersThatShareOnlyTheDirectoryLoseNoUpdate) {
  const auto contained = [](const std::function<void()>& body) {
    if (unshare(CLONE_NEWPID | CLONE_NEWIPC | CLONE_NEWNET) != 0) _exit(1);
    _exit(Child(body).succeeds() ? 0 : 1);
  };
  if (!Child([&] { contained([] {}); }).succeeds()) GTEST_SKIP() << "namespaces are not permitted here";
  const std::string other = path() + "2";
  std::deque<Child> containers;
  for (int index = 0; index < 4; ++index) {
    containers.emplace_back([&] {
      contained([&] {
        EXPECT_EQ(getpid(), 1);
        Database database = Database::open(other, options_);
        increment(database, 200);
        const Transaction dies_holding = database.begin_exclusive();
        _exit(HasFailure() ? 1 : 0);
      });
    });
  }
  for (Child& container : containers) EXPECT_TRUE(container.succeeds());
  EXPECT_EQ(count_in(Database::open(other)), 800);
}

class ShortLived : public TinyApi, public testing::WithParamInterface<bool> {};

TEST_P(ShortLived, ThousandsOfProcessesThatCloseOrAreKilledLeaveNothingBehind) {
  constexpr int processes = 1200;
  const std::string other = path() + "2";
  std::vector<Database> anchors;
  if (GetParam()) anchors.push_back(Database::open(other, options_));
  std::deque<Child> running;
  for (int index = 0; index < processes; ++index) {
    running.emplace_back([&] {
      Database database = Database::open(other, options_);
      increment(database);
      const Snapshot held = database.snapshot();
      if (index % 3 == 0) raise(SIGKILL);
    });
    if (running.size() < 4) continue;
    EXPECT_EQ(running.front().succeeds(), (index - 3) % 3 != 0);
    running.pop_front();
  }
  for (int index = processes - 3; !running.empty(); ++index, running.pop_front())
    EXPECT_EQ(running.front().succeeds(), index % 3 != 0);
  Database database = Database::open(other, options_);
  EXPECT_EQ(count_in(database), processes);
  EXPECT_EQ(database.attachments().size(), anchors.size() + 1);
  EXPECT_LT(fs::file_size(memory_path(other)) + fs::file_size(other + "-commits"), 16U << 20);
}

INSTANTIATE_TEST_SUITE_P(BesideALongLivedOneOrNot, ShortLived, testing::Bool());

TEST_F(Processes, RacersToCreateTheFileAllGetTheSameDatabase) {
  for (int round = 0; round < 30; ++round) {
    const std::string other = path() + std::to_string(round);
    std::deque<Child> racers;
    for (int index = 0; index < 6; ++index) {
      racers.emplace_back([&] {
        raise(SIGSTOP);
        increment(Database::open(other, options_));
      });
    }
    for (Child& racer : racers) ASSERT_TRUE(racer.stops());
    for (const Child& racer : racers) racer.resume();
    for (Child& racer : racers) EXPECT_TRUE(racer.succeeds());
    EXPECT_EQ(count_in(Database::open(other, options_)), 6);
    for (const char* suffix : {"", "-commits", "-note"}) fs::remove(other + suffix);
  }
}

}  // namespace
}  // namespace wharf::test
