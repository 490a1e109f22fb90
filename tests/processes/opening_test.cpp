// A process is stopped or killed while it creates, recovers or closes the database.
#include "platform/instrumented/hooks.h"
#include "processes/bank.h"
#include "wharf/operations.h"

namespace wharf::test {
namespace {

class Opening : public Bank {
 protected:
  // Opens, commits and closes, and sends itself `signal` the first time that it reaches `step`.
  std::function<void()> visit_until(std::string_view step, int signal) {
    return [this, step, signal, sprung = false]() mutable {
      instrumented::on_step([&](std::string_view reached) {
        if (reached == step && !std::exchange(sprung, true)) raise(signal);
      });
      open().table("visited");
    };
  }

  void crash() {
    hire(2);
    for (int turn = 0; turn < 20; ++turn) ASSERT_TRUE(commits_more(turn % 2));
    for (Child& teller : tellers_) teller.kill();
  }
};

TEST_F(Opening, AKilledCreatorLeavesNothingInTheWay) {
  ASSERT_TRUE(Child(visit_until("open.creating", SIGKILL)).is_killed());
  hire(1);
  EXPECT_TRUE(commits_more(0));
  dismiss_all();
  expect_exact_books(open());
}

TEST_F(Opening, RecoveryCanBeKilledAtEachStepInTurn) {
  crash();
  for (const char* step : {"open.first", "open.recovering", "recovery.before_rewrite"}) {
    ASSERT_TRUE(Child(visit_until(step, SIGKILL)).is_killed()) << step;
  }
  expect_exact_books(open());
}

TEST_F(Opening, OthersGetBusyWhileARecoveringOpenerIsStoppedAndTakeOverWhenItDies) {
  crash();
  Child opener(visit_until("open.recovering", SIGSTOP));
  ASSERT_TRUE(opener.stops());
  hire(1);
  Options impatient = options_;
  impatient.timeout = std::chrono::milliseconds(200);
  EXPECT_EQ(error_of([&] { Database::open(path_, impatient); }), Errc::busy);
  opener.kill();
  EXPECT_TRUE(commits_more(2));
  dismiss(2);
  expect_exact_books(open());
}

TEST_F(Opening, AStoppedLastCloserHoldsUpNobodyAndWakesHarmlessly) {
  for (const char* step : {"close.last", "close.before_mark", "close.withdrawn"}) {
    std::filesystem::remove_all(dir_.path());
    std::filesystem::create_directory(dir_.path());
    Child closer(visit_until(step, SIGSTOP));
    ASSERT_TRUE(closer.stops()) << step;
    Child writer([&] {
      Database database = open();
      for (uint64_t draw = 0; draw < 500; ++draw) {
        database.update([&](Transaction& transaction) { transfer(transaction, 0, draw << 16); });
      }
      raise(SIGSTOP);
    });
    ASSERT_TRUE(writer.stops()) << step;
    closer.signal(SIGCONT);
    EXPECT_TRUE(closer.succeeds());
    writer.kill();
    EXPECT_EQ(audit(open().snapshot())[0], 500) << step;
  }
}

TEST_F(Opening, AStoppedCloserFinishesForThoseWhoClosedMeanwhile) {
  Child closer(visit_until("close.before_mark", SIGSTOP));
  ASSERT_TRUE(closer.stops());
  open().update([&](Transaction& transaction) { transfer(transaction, 0, 1 << 16); });
  closer.signal(SIGCONT);
  EXPECT_TRUE(closer.succeeds());
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(dir_.path()), {}), 1);
  EXPECT_EQ(audit(open().snapshot())[0], 1);
}

TEST_F(Opening, AJoinerThatSleptThroughARestoreDoesNotCommitToTheReplacedFile) {
  const std::filesystem::path saved = dir_.file("backup");
  Child member([&] {
    Database database = open();
    database.table("restored");
    backup(database, saved);
    raise(SIGSTOP);
  });
  ASSERT_TRUE(member.stops());
  Child joiner(visit_until("open.joining", SIGSTOP));
  ASSERT_TRUE(joiner.stops());
  member.signal(SIGCONT);
  ASSERT_TRUE(member.succeeds());
  restore({saved}, path_, {.replace = true});
  joiner.signal(SIGCONT);
  EXPECT_TRUE(joiner.succeeds());
  EXPECT_EQ(open().snapshot().table_names(), (std::vector<std::string>{"restored", "visited"}));
}

TEST_F(Opening, AJoinerThatOutlivesItsSessionSeesWhatALoneReaderSawMeanwhile) {
  Child member([&] {
    bool doomed = false;
    instrumented::on_step([&](std::string_view step) {
      if (doomed && step == "flush.before_publish") raise(SIGKILL);
    });
    Database database = open();
    database.table("first");
    raise(SIGSTOP);
    doomed = true;
    database.table("last");
  });
  ASSERT_TRUE(member.stops());
  const auto find_last_table = [&] {
    if (!open().snapshot().find_table("last")) throw std::runtime_error("the last commit is missing");
  };
  Child joiner([&] {
    instrumented::on_step([](std::string_view step) {
      if (step == "open.joining") raise(SIGSTOP);
    });
    find_last_table();
  });
  ASSERT_TRUE(joiner.stops());
  member.signal(SIGCONT);
  ASSERT_TRUE(member.is_killed());

  std::filesystem::permissions(dir_.path(), std::filesystem::perms{0755});
  std::filesystem::permissions(path_, std::filesystem::perms{0444});
  Child reader([&] {
    if (geteuid() == 0 && setuid(65534) != 0) _exit(2);
    options_.read_only = true;
    find_last_table();
  });
  ASSERT_TRUE(reader.succeeds());
  std::filesystem::permissions(path_, std::filesystem::perms{0644});
  joiner.signal(SIGCONT);
  EXPECT_TRUE(joiner.succeeds());
}

}  // namespace
}  // namespace wharf::test
