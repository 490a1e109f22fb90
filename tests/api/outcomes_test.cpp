// Commits that were ordered, and that nobody saw become durable.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "api/fixture.h"
#include "api/state.h"
#include "base/fail.h"
#include "commit/rollback_watch.h"
#include "platform/call_filter.h"
#include "shared/generation.h"
#include "support/failing_writes.h"

namespace wharf::test {
namespace {

// What the processes of one test share.
struct Board {
  std::atomic<bool> failing;
  std::atomic<bool> holds_flush;
  std::atomic<bool> flush_is_held;
  Ticket ticket;
};

thread_local bool next_read_expires = false;

// It keeps no handle open, so a test can end a session.
class Outcome : public testing::Test {
 protected:
  Outcome() {
    table_ = open().table("rows");
    instrumented::on_step([this](std::string_view step) {
      if (step == "tend.flushes") fail(Errc::busy, "the test", "it decides who flushes");
      if (step == "read.mid_copy" && std::exchange(next_read_expires, false))
        fail(Errc::snapshot_expired, "the test", "it ends the snapshot");
      if (step == "flush.outwaits_own_thread" && lets_flush_go_) board_->holds_flush = false;
      if (step == dying_at_) raise(SIGKILL);
      if (step == stopping_at_) raise(SIGSTOP);
      for (; step == "flush.before_write" && board_->holds_flush; usleep(100)) board_->flush_is_held = true;
      if (step == "flush.before_write" && board_->failing) fail(Errc::io, "the log", "the disk is failing");
      while (step == "flush.before_write" && never_flushes_) pause();
    });
  }
  ~Outcome() override { instrumented::on_step(nullptr); }

  Database open() const { return Database::open(dir_.file(), options_); }
  auto putting(const char* key, size_t bytes = 1) const {
    return [=, this](Transaction& txn) { txn.put(table_, key, patterned(bytes, 1)); };
  }
  bool has(Snapshot snapshot, Bytes key) const { return snapshot.get(table_, key).has_value(); }

  // A process that makes a deferred commit, which `prepare` may stop it from flushing, and then is killed.
  Ticket ticket_of_the_dead(const std::function<void(Database&)>& prepare) {
    EXPECT_TRUE(Child([&] {
                  Database database = open();
                  database.update(putting("before"));
                  prepare(database);
                  board_->ticket = database.update_deferred(putting("deferred", 2000));
                  raise(SIGKILL);
                }).is_killed());
    return board_->ticket;
  }
  Ticket unflushed_ticket() {
    return ticket_of_the_dead([&](Database& /*database*/) { never_flushes_ = true; });
  }

  void die_committing(const char* step) {
    ASSERT_TRUE(Child([&] {
                  Database database = open();
                  dying_at_ = step;
                  database.update(putting("orphan"));
                }).is_killed());
  }

  void commit_in_doubt(Database& database) {
    database.update(putting("before"));
    board_->failing = true;
    ASSERT_THAT([&] { database.update(putting("doubt")); }, FailsWith(Errc::outcome_unknown));
  }

  void expect_unconfirmed(Database& database, Ticket ticket) {
    EXPECT_THAT([&] { database.wait(ticket); }, FailsWith(Errc::outcome_unknown, "ticket"));
    EXPECT_THAT([&] { return database.poll(ticket); }, FailsWith(Errc::outcome_unknown, "ticket"));
  }

  TempDir dir_;
  Options options_;
  Table table_;
  Shared<Board> board_;
  std::string_view dying_at_;
  std::string_view stopping_at_;
  std::atomic<bool> never_flushes_ = false;
  std::atomic<bool> lets_flush_go_ = false;  // once a commit outwaits it
};

TEST_F(Outcome, ALostCommitIsNeverConfirmed) {
  const Ticket ticket = unflushed_ticket();
  for (int session = 0; session < 3; ++session) {
    Database database = open();
    expect_unconfirmed(database, ticket);
    database.update(putting("after"));
    expect_unconfirmed(database, ticket);
    EXPECT_FALSE(has(database.snapshot(), "deferred"));
  }
}

TEST_F(Outcome, ALostCommitStaysUnconfirmedIfTheNextSessionDiesBeforeItsMark) {
  const Ticket ticket = unflushed_ticket();
  die_committing("open.before_in_use_mark");
  Database database = open();
  expect_unconfirmed(database, ticket);
}

// The log file then has no trace of the ticket's generation.
TEST_F(Outcome, ALostGenerationIsNotUsedAgain) {
  std::filesystem::remove(dir_.file());
  options_.geometry = {.segment_bytes = 128 << 10};
  table_ = open().table("rows");
  const Ticket ticket = ticket_of_the_dead([&](Database& database) {
    while (offset_of(LogPosition{database.stats().ordered}) < 127 << 10)
      database.update([&](Transaction& txn) { txn.add(table_, "n", 1); });
    never_flushes_ = true;
  });
  Database database = open();
  while (database.update([&](Transaction& txn) { txn.add(table_, "n", 1); }) < ticket.position) {
  }
  expect_unconfirmed(database, ticket);
}

// It saw only the first record of the session, whose writer died before flushing it.
TEST_F(Outcome, TheTicketOfAnEmptyCommitIsNotTakenForMadeUp) {
  ASSERT_TRUE(Child([&] {
                Database database = open();
                die_committing("flush.before_write");
                board_->ticket = database.update_deferred([](Transaction& /*txn*/) {});
                _exit(database.stats().durable >= board_->ticket.position ? 0 : 1);
              }).succeeds());
  Database database = open();
  EXPECT_NO_THROW(unrecorded(
      "a doubt is right too", [&] { database.wait(board_->ticket); }, Errc::outcome_unknown));
}

TEST_F(Outcome, ATicketOutlivesCleanClosesAndTheCrashThatKeptItsCommit) {
  const Ticket ticket = open().update_deferred(putting("deferred"));
  open().update(putting("after"));
  EXPECT_TRUE(open().poll(ticket));
  die_committing("commit.after_order");
  EXPECT_EQ(open().wait(ticket), ticket.position);
  EXPECT_TRUE(open().poll(Ticket{}));
}

TEST_F(Outcome, PollingADeadProcesssTicketGetsItFlushed) {
  Database database = open();
  const Ticket ticket = unflushed_ticket();
  EXPECT_TRUE(eventually([&] { return database.poll(ticket); }));
  EXPECT_TRUE(has(database.snapshot(), "deferred"));
}

TEST_F(Outcome, PollReportsAFailedFlushUntilOneSucceeds) {
  Database database = open();
  database.update(putting("before"));
  board_->failing = true;
  const Ticket ticket = database.update_deferred(putting("deferred"));
  EXPECT_THAT([&] { return eventually([&] { return database.poll(ticket); }); },
              FailsWith(Errc::outcome_unknown, "the disk is failing"));
  EXPECT_THAT([&] { return database.snapshot(); }, FailsWith(Errc::io));
  board_->failing = false;
  database.wait(ticket);
  EXPECT_TRUE(database.poll(ticket));
}

TEST_F(Outcome, PollReportsNoFailureFromBeforeItsCommit) {
  Database database = open();
  database.update(putting("before"));
  board_->failing = true;
  const Ticket earlier = database.update_deferred(putting("earlier"));
  EXPECT_THAT([&] { return eventually([&] { return database.poll(earlier); }); },
              FailsWith(Errc::outcome_unknown));
  board_->holds_flush = true;
  EXPECT_TRUE(eventually([&] { return board_->flush_is_held.load(); }));
  board_->failing = false;
  const Ticket later = database.update_deferred(putting("later"));
  EXPECT_NO_THROW(EXPECT_FALSE(database.poll(later)));
  board_->holds_flush = false;
  EXPECT_EQ(database.wait(later), later.position);
}

TEST_F(Outcome, AReadAfterAnUnknownOutcomeSettlesItOrFails) {
  Database database = open();
  Database sibling = open();
  commit_in_doubt(database);
  for (Database handle : {database, sibling, open()}) {
    EXPECT_THAT([&] { return handle.snapshot(); }, FailsWith(Errc::io, "the disk is failing"));
    EXPECT_THAT([&] { return handle.begin(); }, FailsWith(Errc::io, "the disk is failing"));
  }
  board_->failing = false;
  EXPECT_TRUE(has(sibling.snapshot(), "doubt"));
}

TEST_F(Outcome, AnotherProcesssUnknownOutcomeHoldsUpNoEarlierHandle) {
  Database database = open();
  Child doubter([&] {
    Database own = open();
    commit_in_doubt(own);
    raise(SIGSTOP);
  });
  ASSERT_TRUE(doubter.stops());
  EXPECT_FALSE(has(database.snapshot(), "doubt"));
  EXPECT_THAT([&] { return open().snapshot(); }, FailsWith(Errc::io));
  board_->failing = false;
}

TEST_F(Outcome, EveryHandleSeesTheCommitOfACloseThatFailedToFlushIt) {
  Database bystander = open();
  ASSERT_TRUE(Child([&] {
                Database own = open();
                own.update(putting("before"));
                board_->failing = true;
                board_->ticket = own.update_deferred(putting("doubt"));
                if (caught([&] { own.close(); }, Errc::outcome_unknown)) raise(SIGKILL);
              }).is_killed());
  board_->failing = false;
  EXPECT_TRUE(has(bystander.snapshot(), "doubt"));
}

// At the first step the commit is not even in the index.
TEST_F(Outcome, EveryHandleSeesADeadProcesssLastCommit) {
  Database bystander = open();
  const std::vector<std::function<bool(Database)>> looks = {
      [&](Database database) { return has(database.snapshot(), "orphan"); },
      [&](Database database) { return has(database.begin(), "orphan"); },
      [&](Database database) {
        bool found = false;
        database.update([&](Transaction& txn) { found = txn.get(table_, "orphan").has_value(); });
        return found;
      }};
  for (const char* step : {"commit.after_order", "flush.before_sync"}) {
    for (const auto& look : looks) {
      for (const bool is_kept : {false, true}) {
        bystander.update([&](Transaction& txn) {
          txn.erase(table_, "orphan");
          txn.add(table_, "round", 1);
        });
        die_committing(step);
        EXPECT_LT(bystander.stats().durable, bystander.stats().ordered);
        EXPECT_TRUE(look(is_kept ? bystander : open())) << step;
      }
    }
  }
}

TEST_F(Outcome, ADeathIsRememberedWhenItsSlotIsTaken) {
  Database bystander = open();
  die_committing("commit.after_order");
  std::vector<Snapshot> holders;
  while (holders.size() < 16) holders.push_back(bystander.snapshot());
  EXPECT_TRUE(has(open().snapshot(), "orphan"));
}

TEST_F(Outcome, AKeptHandleNoticesADeathInASandboxThatRefusesRobustFutexes) {
  Database bystander = open();
  ASSERT_TRUE(Child([&] {
                std::array<sock_filter, 4> steps = {
                    {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                     BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_set_robust_list, 0, 1),
                     BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                     BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
                const sock_fprog filter{steps.size(), steps.data()};
                prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
                prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter);
                Database database = open();
                dying_at_ = "commit.after_order";
                database.update(putting("orphan"));
              }).is_killed());
  ASSERT_TRUE(eventually([&] { return bystander.attachments().size() == 1; }));
  EXPECT_TRUE(has(bystander.snapshot(), "orphan"));
}

TEST_F(Outcome, AKeptHandleWaitsForNoPausedCommitterAndNoticesItsDeathBeforeItsLocksGo) {
  Database bystander = open();
  Shared<std::atomic<bool>> done;
  Child writer([&] {
    instrumented::always_choose("open.keeps_locks_in_descriptor");
    Database database = open();
    if (syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0) == 0) _exit(eventually([&] { return done->load(); }) ? 0 : 1);
    stopping_at_ = "commit.after_order";
    database.update(putting("orphan"));
  });
  ASSERT_TRUE(writer.stops());
  EXPECT_FALSE(has(bystander.snapshot(), "orphan"));
  writer.signal(SIGKILL);
  ASSERT_TRUE(writer.is_killed());
  EXPECT_TRUE(has(bystander.snapshot(), "orphan"));
  EXPECT_EQ(bystander.attachments().size(), 2) << "the writer's locks had gone";
  *done = true;
}

TEST_F(Outcome, AKeptHandleNoticesADeathWithNoLivenessFutexBeforeItsLocksGo) {
  Database bystander = open();
  Shared<std::atomic<bool>> done;
  ASSERT_TRUE(Child([&] {
                ASSERT_TRUE(filter_calls({SYS_set_robust_list}, SECCOMP_RET_ERRNO | EPERM));
                instrumented::always_choose("open.keeps_locks_in_descriptor");
                Database database = open();
                if (syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0) == 0)
                  _exit(eventually([&] { return done->load(); }) ? 0 : 1);
                dying_at_ = "commit.after_order";
                database.update(putting("orphan"));
              }).is_killed());
  EXPECT_TRUE(has(bystander.snapshot(), "orphan"));
  EXPECT_EQ(bystander.attachments().size(), 2) << "the writer's locks had gone";
  *done = true;
}

// A dead writer may look the same, since its locks can outlast waitpid.
TEST_F(Outcome, ANewHandleSettlesTheCommitOfAWriterThatLooksAlive) {
  Database bystander = open();
  for (const char* step : {"commit.after_order", "flush.before_sync"}) {
    bystander.update(putting("before"));
    Child writer([&] {
      Database database = open();
      stopping_at_ = step;
      database.update(putting(step));
    });
    ASSERT_TRUE(writer.stops());
    EXPECT_TRUE(has(open().snapshot(), step));
  }
}

TEST_F(Outcome, ANewHandleThatCannotFlushWaitsForTheCommitter) {
  Database bystander = open();
  bystander.update(putting("before"));
  Child writer([&] {
    Database database = open();
    stopping_at_ = "commit.after_order";
    database.update(putting("key"));
    _exit(0);
  });
  ASSERT_TRUE(writer.stops());
  Database reader = open();
  instrumented::on_step([&](std::string_view step) {
    if (step != "txn.leaves_flush_to_another") return;
    writer.resume();
    EXPECT_TRUE(eventually([&] { return bystander.stats().durable == bystander.stats().ordered; }));
  });
  {
    const FailingWrites failing;
    EXPECT_NO_THROW((void)reader.snapshot());
  }
  instrumented::on_step(nullptr);
  EXPECT_TRUE(has(reader.snapshot(), "key"));
}

// Its flush is behind that of a stopped process, so it has to wait, and is paused in that wait.
TEST_F(Outcome, APauseThatOutlastsTheTimeoutLeavesNoCommitInDoubt) {
  bool pauses = false;
  options_.timeout = std::chrono::milliseconds(200);
  options_.interrupted = [&] {
    if (std::exchange(pauses, false)) std::this_thread::sleep_for(std::chrono::seconds(1));
    return false;
  };
  Database bystander = Database::open(dir_.file());
  bystander.update(putting("before"));
  Database database = open();
  Child flusher([&] {
    Database own = Database::open(dir_.file());
    stopping_at_ = "flush.before_sync";
    own.update(putting("theirs"));
  });
  ASSERT_TRUE(flusher.stops());
  pauses = true;
  EXPECT_NO_THROW(database.update(putting("ours")));
}

// A process that shares its descriptors keeps its file locks, as a dead one does while its memory is freed.
TEST_F(Outcome, ADeadExclusiveHolderIsNoticedBeforeItsFileLocksGo) {
  options_.timeout = patience;
  Database database = open();
  Shared<std::atomic<bool>> done;
  Child holder([&] {
    instrumented::always_choose("open.keeps_locks_in_descriptor");
    Database own = open();
    std::optional<Transaction> transaction;
    std::thread([&] { transaction = own.begin_exclusive(); }).join();
    if (syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0) == 0) _exit(eventually([&] { return done->load(); }) ? 0 : 1);
    raise(SIGSTOP);
  });
  ASSERT_TRUE(holder.stops());
  options_.timeout = std::chrono::milliseconds(50);
  EXPECT_THAT([&] { return open().begin_exclusive(); }, FailsWith(Errc::busy));  // only its thread has ended

  holder.signal(SIGKILL);
  ASSERT_TRUE(holder.is_killed());
  database.update(putting("after"));
  EXPECT_EQ(database.attachments().size(), 2) << "the holder's locks had gone";
  *done = true;
}

// A ticket of the session before last is looked up in pages. On a full disk any checkpoint may end that snapshot.
TEST_F(Outcome, ATicketIsLookedUpAgainIfTheSnapshotExpires) {
  const Ticket ticket = open().update_deferred(putting("deferred"));
  open().update(putting("later"));
  for (const bool waits : {false, true}) {
    Database database = open();
    next_read_expires = true;
    EXPECT_NO_THROW(EXPECT_TRUE(waits ? database.wait(ticket) == ticket.position : database.poll(ticket)));
    EXPECT_FALSE(std::exchange(next_read_expires, false));
  }
}

TEST_F(Outcome, ACommitWithNoTimeOutwaitsAFlushByItsOwnHandle) {
  options_.timeout = std::chrono::seconds(0);
  Database database = open();
  database.update(putting("before"));
  lets_flush_go_ = board_->holds_flush = true;
  std::ignore = database.update_deferred(putting("deferred"));
  EXPECT_TRUE(eventually([&] { return board_->flush_is_held.load(); }));
  EXPECT_NO_THROW(database.update(putting("hurried")));
  board_->holds_flush = false;
}

// Each sign of a rollback ends an epoch, and a file that cannot grow lists only the latest.
TEST_F(Outcome, AHandlesLastTicketIsConfirmedThoughAFullDiskHasForgottenItsEpoch) {
  Child child([&] {
    Options options = tiny_options();
    options.log_bytes_max = 1 << 20;  // so that only the main file meets the limit
    Database database = Database::open(dir_.file("small"), options);
    const Table table = database.table("rows");
    const auto put = [&](uint64_t number) {
      database.update([&](Transaction& txn) { txn.put(table, key_of(number), patterned(100, number)); });
    };
    uint64_t rows = 40'000;
    database.update([&](Transaction& txn) { put_all(txn, table, numbered_rows(rows, 100)); });
    database.checkpoint();
    signal(SIGXFSZ, SIG_IGN);
    const rlimit limit{std::filesystem::file_size(dir_.file("small")), RLIM_INFINITY};
    ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
    while (!caught([&] { put(rows++); }, Errc::no_space)) ASSERT_LT(rows, 100'000);

    const auto overwrite = [&](Transaction& txn) { txn.put(table, key_of(0), patterned(100, ++rows)); };
    const Ticket earlier = database.update_deferred(overwrite), last = database.update_deferred(overwrite);
    while (!caught([&] { database.wait(earlier); }, Errc::outcome_unknown)) {
      ASSERT_LT(rows, 100'000);
      renew_epoch(Database::State::engine_behind(database).handle().log().region());
      database.update(overwrite);
    }
    EXPECT_NO_THROW(database.wait(last));
    EXPECT_NO_THROW(EXPECT_TRUE(database.poll(Ticket{last.token})));
    EXPECT_THAT([&] { (void)database.point_of(last); }, FailsWith(Errc::outcome_unknown, "no longer known"));
  });
  EXPECT_TRUE(child.succeeds());
}

}  // namespace
}  // namespace wharf::test
