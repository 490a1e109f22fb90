// The line of exclusive transactions, their options, and reading on after a commit.
#include "api/fixture.h"

namespace wharf::test {
namespace {

using namespace std::chrono_literals;

class Exclusive : public Api {
 protected:
  Exclusive() : Api({.timeout = patience}) {}

  void append(const std::string& text) {
    Transaction writer = db().begin_exclusive();
    writer.put(table_, "order", writer.get(table_, "order").value_or("") + text);
    writer.commit();
  }
};

// One who is slow to wake is passed over, so only a round in which nobody was says anything.
TEST_F(Exclusive, WaitersGetTheirTurnsInTheOrderOfTheirComing) {
  const auto is_undisturbed_round = [&] {
    put("order", "");
    const uint64_t passed_over = times_reached("exclusive.line_stood_still");
    std::vector<std::jthread> waiters;
    Transaction holder = db().begin_exclusive();
    for (const char* name : {"a", "b", "c", "d", "e"}) {
      const uint64_t places = times_reached("exclusive.has_place");
      waiters.emplace_back([this, name] { append(name); });
      EXPECT_TRUE(eventually([&] { return times_reached("exclusive.has_place") > places; }));
    }
    holder.rollback();
    waiters.clear();
    return times_reached("exclusive.line_stood_still") == passed_over || rows()["order"] == "abcde";
  };
  ASSERT_TRUE(eventually(is_undisturbed_round));
  EXPECT_EQ(rows()["order"], "abcde");
}

TEST_F(Exclusive, PausedAndDeadWaitersHoldUpNobody) {
  std::vector<std::unique_ptr<Child>> waiters;
  waiters.reserve(8);
  for (int count = 0; count < 8; ++count)
    waiters.push_back(stopped_at("exclusive.has_place", [&] { append("p"); }));
  waiters.resize(2);
  EXPECT_NO_THROW(db().begin_exclusive({.timeout = 0s}).rollback());
  append("a");
  for (const auto& waiter : waiters) {
    waiter->resume();
    EXPECT_TRUE(waiter->succeeds());
  }
  EXPECT_EQ(rows()["order"], "app");
}

TEST_F(Exclusive, ACallHasItsOwnTimeoutAndMayExtendIt) {
  Transaction holder = db().begin_exclusive();
  int asked = 0;
  const auto thrice = [&] { return ++asked <= 3 ? 1ms : 0ms; };
  EXPECT_THAT(([&] { return db().begin_exclusive({.timeout = 0s, .more_time = thrice}); }),
              FailsWith(Errc::busy));
  EXPECT_EQ(asked, 4);
  const auto let_go = [&] { return holder.rollback(), patience; };
  EXPECT_NO_THROW(db().begin_exclusive({.timeout = 0s, .more_time = let_go}).commit());
}

TEST_F(Exclusive, ATentativeOneLetsOthersInAndThenOnlyReads) {
  put("key", "old");
  Transaction tentative = db().begin_exclusive({.tentative = true});
  put("key", "new");
  EXPECT_FALSE(tentative.confirm());
  EXPECT_EQ(tentative.get(table_, "key"), "old");
  tentative.put(table_, "other", "lost");
  EXPECT_THAT([&] { tentative.commit(); }, FailsWith(Errc::conflict));
  EXPECT_EQ(rows(), (Rows{{"key", "new"}}));
}

TEST_F(Exclusive, TentativeOnesThatWaitForAFlushAreNotPassed) {
  put("key", "old");
  const auto take_turn = [&](bool passes) {
    return db().begin_exclusive({.sees = Sees::ordered, .tentative = true, .passes_tentative = passes});
  };
  std::atomic<bool> is_disk_slow = true, has_left = false;
  std::atomic<int> in_line = 0;
  static thread_local bool is_counted = false;
  const auto count = [&] { in_line += std::exchange(is_counted, true) ? 0 : 1; };
  instrumented::on_step([&](std::string_view step) {
    if (step == "flush.before_write") is_disk_slow.wait(true);
    if (step == "exclusive.sleeps_in_line") count();
    if (step == "exclusive.leaves_line") has_left = true;
  });
  const Ticket ticket =
      db().update_deferred([&](Transaction& transaction) { transaction.put(table_, "key", "new"); });
  {
    const Transaction first = take_turn(false);
    std::array<std::optional<Transaction>, 3> others;
    std::vector<std::jthread> threads;
    threads.reserve(others.size());
    for (auto& other : others) threads.emplace_back([&] { other = take_turn(false), count(); });
    while (in_line < std::ssize(others)) std::this_thread::yield();
    take_turn(true).rollback();
  }
  is_disk_slow = false;
  is_disk_slow.notify_all();
  db().wait(ticket);
  db().close();
  instrumented::on_step(nullptr);
  EXPECT_FALSE(has_left);
  reopen();
}

TEST_F(Exclusive, AConfirmedOneIsWaitedFor) {
  Transaction first = db().begin_exclusive({.tentative = true});
  Transaction second = db().begin_exclusive({.tentative = true});
  ASSERT_TRUE(second.confirm());
  first.rollback();
  EXPECT_THAT([&] { return db().begin_exclusive({.timeout = 400ms}); }, FailsWith(Errc::busy));
  second.put(table_, "key", "second");
  EXPECT_NO_THROW(second.commit());
}

TEST_F(Exclusive, CommitAndReadSeesThatCommitAndNoLaterOne) {
  for (const uint64_t count : {0, 3, 5000}) {
    const Rows written = numbered_rows(count, 100, count);
    Transaction writer = db().begin_exclusive(Sees::ordered);
    put_all(writer, table_, written);
    const uint64_t places = times_reached("exclusive.has_place");
    std::jthread next([&] {
      Transaction eraser = db().begin_exclusive(Sees::ordered);
      eraser.erase(table_, Range{});
      eraser.commit();
    });
    EXPECT_TRUE(eventually([&] { return times_reached("exclusive.has_place") > places; }));
    Snapshot after = writer.commit_and_read();
    next.join();
    db().checkpoint();
    EXPECT_EQ(rows_of(after, table_), written);
    EXPECT_EQ(rows(), Rows{});
  }
}

TEST_F(Exclusive, OneThatIsOrderedForAllWaitsOnlyForRowsThatAreNotDurableAndShowsReadersAsMuch) {
  load(numbered_rows(1000, 100));
  Database reader = Database::open(path());
  const auto unflushed = [&](Bytes value) {  // its process stops before it can flush
    return stopped_at("commit.after_order", [&] { put(key_of(0), value); });
  };
  const auto is_flushed = [&] { return db().stats().durable >= db().stats().ordered; };
  const auto first = unflushed("first");
  Transaction writer = db().begin_exclusive(Sees::ordered_for_all);
  writer.await_durable(table_, key_of(999));
  const bool went_ahead = !is_flushed();  // unless a maintenance thread has come by
  EXPECT_EQ(reader.snapshot().get(table_, key_of(0)), "first");
  writer.rollback();

  // That reader had to wait, so for a while writers do.
  const auto second = unflushed("second");
  db().begin_exclusive(Sees::ordered_for_all).rollback();
  EXPECT_TRUE(is_flushed() || !went_ahead);

  const auto third = unflushed("third");
  writer = db().begin_exclusive(Sees::ordered);
  writer.await_durable(table_, key_of(0));
  EXPECT_TRUE(is_flushed());
}

// Or it would wait for the next exclusive transaction, however long that is.
TEST_F(Exclusive, CommitAndReadFinishesALargeCommitBeforeItLetsOthersIn) {
  load(numbered_rows(10, 100));
  Transaction writer = db().begin_exclusive();
  put_all(writer, table_, numbered_rows(5000, 100));
  size_t left_at_release = SIZE_MAX;
  at_step("exclusive.line_moved", [&] { left_at_release = hidden_trees(); });
  std::ignore = writer.commit_and_read();
  EXPECT_EQ(left_at_release, 0);
}

TEST_F(Exclusive, OtherTransactionsCanNeitherConfirmNorReadOn) {
  Transaction ordinary = db().begin();
  EXPECT_THAT([&] { return ordinary.confirm(); }, FailsWith(Errc::invalid_argument, "begin_exclusive"));
  EXPECT_THAT([&] { return ordinary.commit_and_read(); },
              FailsWith(Errc::invalid_argument, "begin_exclusive"));
}

}  // namespace
}  // namespace wharf::test
