// Transactions that lock what they have shown, and move to later snapshots.
#include "wharf/interactive.h"

#include <latch>
#include <thread>

#include "api/fixture.h"

namespace wharf::test {
namespace {

using namespace std::chrono_literals;

class Interactive : public Api {
 protected:
  Interactive() : Api({.timeout = patience}) {}

  InteractiveTransaction begin(uint64_t kind = 1) {
    InteractiveTransaction transaction(db().begin_durable(), [] { return 1s; });
    transaction.set_kind(kind);
    return transaction;
  }

  static void step(InteractiveTransaction& transaction, const std::function<void()>& work) {
    for (;;) {
      transaction.mark();
      work();
      if (transaction.secure()) return;
      transaction.retract();
      if (!transaction.advance()) return transaction.mark(), work();
    }
  }

  void increment(InteractiveTransaction& transaction, Bytes key) {
    step(transaction,
         [&] { transaction.put(table_, key, counter(counter_in(transaction, table_, key) + 1)); });
  }

  int64_t look(InteractiveTransaction& transaction, Bytes key) {
    int64_t found = 0;
    step(transaction, [&] { found = counter_in(transaction, table_, key); });
    return found;
  }

  void increment_and_commit(std::initializer_list<Bytes> keys, uint64_t kind = 1) {
    InteractiveTransaction transaction = begin(kind);
    for (const Bytes key : keys) increment(transaction, key);
    transaction.commit();
  }

  // Returns once the thread waits for a lock.
  std::jthread waiting(const std::function<void()>& body) {
    const uint64_t before = times_reached("locks.begins_waiting");
    std::jthread thread(body);
    EXPECT_TRUE(eventually([&] { return times_reached("locks.begins_waiting") > before; }));
    return thread;
  }
};

TEST_F(Interactive, ACrowdOnOneRowMeetsNoConflict) {
  {
    std::vector<std::jthread> crowd;
    crowd.reserve(6);
    for (int thread = 0; thread < 6; ++thread) {
      crowd.emplace_back([&] {
        for (int count = 0; count < 50; ++count) increment_and_commit({"n"});
      });
    }
  }
  EXPECT_EQ(rows()["n"], counter(300));
}

TEST_F(Interactive, WaitersGetALockInTheOrderOfTheirComing) {
  InteractiveTransaction holder = begin();
  step(holder, [&] { holder.put(table_, "order", "-"); });
  std::vector<std::jthread> waiters;
  for (const char* name : {"a", "b", "c", "d", "e"}) {
    waiters.push_back(waiting([this, name] {
      InteractiveTransaction waiter = begin();
      step(waiter, [&] { waiter.put(table_, "order", waiter.get(table_, "order").value_or("") + name); });
      waiter.commit();
    }));
  }
  holder.commit();
  waiters.clear();
  EXPECT_EQ(rows()["order"], "-abcde");
}

TEST_F(Interactive, AnInsertWaitsForWhoeverHasScannedThere) {
  InteractiveTransaction scanner = begin();
  step(scanner, [&] { scanner.put(table_, "z", counter(std::ssize(rows_of(scanner, table_, {"a", "c"})))); });
  std::jthread([&] { increment_and_commit({"c"}, 2); }).join();
  EXPECT_EQ(times_reached("locks.begins_waiting"), 0);
  std::jthread inserter = waiting([&] { increment_and_commit({"b"}, 2); });
  scanner.commit();
  inserter.join();
  EXPECT_EQ(rows(), (Rows{{"b", counter(1)}, {"c", counter(1)}, {"z", counter(0)}}));
}

TEST_F(Interactive, PausedAndDeadHoldersHoldUpNobody) {
  const auto hold = [&] { increment_and_commit({"n"}); };
  std::unique_ptr<Child> paused = stopped_at("commit.rehearsed", hold);
  stopped_at("commit.rehearsed", hold).reset();
  increment_and_commit({"n"});
  EXPECT_EQ(rows()["n"], counter(1));
  EXPECT_EQ(times_reached("locks.holder_stopped"), 1);
}

TEST_F(Interactive, KindsThatHaveDeadlockedTakeTurns) {
  InteractiveTransaction older = begin(1);
  increment(older, "a");
  // The younger stands still, or both might find the one deadlock, and each count it.
  std::latch is_broken(1);
  at_step("locks.begins_waiting", [&] { is_broken.wait(); });
  std::jthread younger = waiting([&] {
    EXPECT_THAT([&] { increment_and_commit({"b", "a"}, 2); }, FailsWith(Errc::conflict));
  });
  EXPECT_NO_THROW(increment(older, "b"));
  is_broken.count_down();
  older.commit();
  younger.join();

  InteractiveTransaction again = begin(1);
  increment(again, "a");
  younger = waiting([&] { increment_and_commit({"b", "a"}, 2); });
  increment(again, "b");
  ASSERT_TRUE(again.secure_for_commit());
  again.commit();
  younger.join();
  EXPECT_EQ(rows(), (Rows{{"a", counter(3)}, {"b", counter(3)}}));

  // A turn ends as the commit begins.
  again = begin(1);
  increment(again, "a");
  younger = waiting([&] { increment_and_commit({"b"}, 2); });
  ASSERT_TRUE(again.secure_for_commit());
  younger.join();
  again.commit();
  EXPECT_EQ(times_reached("locks.deadlock"), 1);
}

TEST_F(Interactive, SoDoKindsThatNearlyHave) {
  for (int run = 0; run < 3; ++run) increment_and_commit({"b", "a"}), increment_and_commit({"a", "b"});
  InteractiveTransaction holder = begin();
  increment(holder, "b");
  std::jthread waiter = waiting([&] { increment_and_commit({"a", "b"}); });
  holder.commit();
  waiter.join();
  EXPECT_GT(times_reached("locks.nearly_deadlocked"), 0);

  InteractiveTransaction first = begin();
  increment(first, "a");
  waiter = waiting([&] { increment_and_commit({"b", "a"}); });
  increment(first, "b");
  first.commit();
  waiter.join();
  EXPECT_EQ(times_reached("locks.deadlock"), 0);
}

TEST_F(Interactive, InOneTableOnlyHoldersOfHotRowsTakeTurnsUntilAColdOneDeadlocks) {
  const auto deadlock = [&](Bytes one, Bytes other) {
    InteractiveTransaction older = begin();
    increment(older, one);
    std::latch is_broken(1);
    at_step("locks.begins_waiting", [&] { is_broken.wait(); });
    const std::jthread younger = waiting([&] {
      EXPECT_THAT([&] { increment_and_commit({other, one}); }, FailsWith(Errc::conflict));
    });
    EXPECT_NO_THROW(increment(older, other));
    is_broken.count_down();
    older.commit();
  };
  const auto waits_for_turn = [&](Bytes held, Bytes wanted) {
    InteractiveTransaction holder = begin();
    increment(holder, held);
    const uint64_t before = times_reached("locks.begins_waiting");
    std::atomic<bool> is_done = false;
    const std::jthread other([&] { increment_and_commit({wanted}), is_done = true; });
    EXPECT_TRUE(eventually([&] { return is_done || times_reached("locks.begins_waiting") > before; }));
    const bool has_waited = !is_done;
    holder.commit();
    return has_waited;
  };
  deadlock("a", "b");
  for (int run = 0; run < 1100; ++run) increment_and_commit({run % 2 == 0 ? "a" : "b", "z"});
  EXPECT_TRUE(waits_for_turn("a", "b"));
  // A few keys share their counts with hot ones.
  int turns = 0;
  for (const std::string key : {"c", "d", "e", "f"})
    turns += (waits_for_turn("a", key) ? 1 : 0) + (waits_for_turn(key + key, "a") ? 1 : 0);
  EXPECT_LT(turns, 4);
  deadlock("g", "h");
  EXPECT_TRUE(waits_for_turn("i", "j"));
}

// Two programs that begin alike, and then use two tables in opposite orders. Somebody has waited in each.
class OppositeOrders : public Interactive {
 protected:
  enum Code : uint64_t { left_first = 1, right_second, right_first, left_second };

  OppositeOrders() {
    db().update([&](Transaction& transaction) { right_ = transaction.create_table("right"); });
    for (int run = 0; run < 8; ++run) go(left_first, "old"), go(right_first, "old");
    for (const Code code : {left_first, right_first}) {
      InteractiveTransaction holder = start(code, "old");
      const std::jthread waiter = waiting([&] { go(code, "old"); });
      holder.commit();
    }
  }

  void add(InteractiveTransaction& transaction, Code code, Bytes key) {
    const Table table = code == left_first || code == left_second ? table_ : right_;
    transaction.note_step(code);
    step(transaction, [&] { transaction.put(table, key, counter(counter_in(transaction, table, key) + 1)); });
  }
  InteractiveTransaction start(Code first, Bytes key) {
    InteractiveTransaction transaction = begin();
    step(transaction, [] {});
    add(transaction, first, key);
    return transaction;
  }
  void go(Code first, Bytes key) {
    InteractiveTransaction transaction = start(first, key);
    add(transaction, Code{first + 1}, key);
    transaction.commit();
  }

  Table right_;
};

TEST_F(OppositeOrders, TheyTakeTurnsWithNoDeadlockUntilTheLastLockThatCouldMakeOne) {
  InteractiveTransaction first = start(left_first, "a");
  std::jthread rival = waiting([&] { go(right_first, "b"); });
  add(first, right_second, "c");
  rival.join();
  first.commit();
  EXPECT_EQ(times_reached("locks.deadlock"), 0);
}

TEST_F(OppositeOrders, SoDoNewKindsOfWhichNothingIsKnown) {
  InteractiveTransaction first = begin(2);
  increment(first, "a");
  std::jthread rival = waiting([&] {
    InteractiveTransaction second = begin(3);
    add(second, right_first, "b");
    add(second, left_second, "a");
    second.commit();
  });
  add(first, right_second, "b");
  first.commit();
  rival.join();
  EXPECT_EQ(times_reached("locks.deadlock"), 0);
}

TEST_F(OppositeOrders, ThoseThatGoTheSameWayRunSideBySide) {
  const uint64_t waits = times_reached("locks.begins_waiting");
  InteractiveTransaction first = start(left_first, "a");
  std::jthread([&] { go(left_first, "b"); }).join();
  EXPECT_EQ(times_reached("locks.begins_waiting"), waits);
  first.commit();
}

TEST_F(OppositeOrders, AGroupSharesATurnThoughARivalCameBetweenItsMembers) {
  InteractiveTransaction first = start(left_first, "a");
  std::latch are_all_in(2);
  const auto join_group = [&](Bytes key) {
    return waiting([&, key] {
      InteractiveTransaction member = start(right_first, key);
      are_all_in.arrive_and_wait();
    });
  };
  const std::jthread one = join_group("b");
  const std::jthread between = waiting([&] { go(left_first, "c"); });
  const std::jthread other = join_group("d");
  first.commit();
}

// Programs that each go through some of three tables. Somebody has waited in each.
class ThreeTables : public Interactive {
 protected:
  using Route = std::vector<size_t>;

  void learn(std::initializer_list<Route> routes) {
    db().update([&](Transaction& transaction) {
      tables_ = {table_, transaction.create_table("second"), transaction.create_table("third")};
    });
    for (const Route& route : routes) {
      for (int run = 0; run < 8; ++run) go(route, "old");
    }
    for (size_t table = 0; table < tables_.size(); ++table) {
      for (int run = 0; run < 8; ++run) go({table}, "old");
      InteractiveTransaction holder = start({table}, "old");
      const std::jthread waiter = waiting([&] { go({table}, "old"); });
      holder.commit();
    }
  }

  void add(InteractiveTransaction& transaction, const Route& route, size_t at, const std::string& key) {
    if (at != 0) transaction.note_step(at);
    step(transaction, [&] { transaction.put(tables_[route[at]], key + std::to_string(at), ""); });
  }
  InteractiveTransaction start(const Route& route, const std::string& key) {
    InteractiveTransaction transaction = begin(10 * route.size() + route[0]);
    add(transaction, route, 0, key);
    return transaction;
  }
  void finish(InteractiveTransaction transaction, const Route& route, size_t from, const std::string& key) {
    for (size_t at = from; at < route.size(); ++at) add(transaction, route, at, key);
    transaction.commit();
  }
  void go(const Route& route, const std::string& key) { finish(start(route, key), route, 1, key); }

  std::array<Table, 3> tables_;
};

TEST_F(ThreeTables, OneThatCouldCloseARingWaitsThoughNoTwoGoOppositeWays) {
  const Route first{0, 1}, second{1, 2}, third{2, 0};
  learn({first, second, third});
  InteractiveTransaction one = start(first, "a"), two = start(second, "b");
  const std::jthread three = waiting([&] { go(third, "c"); });
  finish(std::move(two), second, 1, "b");
  one.commit();
}

TEST_F(ThreeTables, OfTwoThatWaitForEachOthersTurnTheOneWithMoreLocksGoesOn) {
  const Route route{0, 1, 0, 1};
  learn({route});
  InteractiveTransaction behind = start(route, "a"), ahead = start(route, "b");
  step(ahead, [&] { ahead.put(table_, "more", ""); });
  std::atomic<bool> has_gone_on = false;
  const std::jthread other = waiting([&] {
    add(ahead, route, 1, "b");
    has_gone_on = true;
    finish(std::move(ahead), route, 2, "b");
  });
  add(behind, route, 1, "a");
  EXPECT_TRUE(has_gone_on);
  behind.commit();
}

TEST_F(Interactive, AHighMarkKeepsTheHigherNumberAndConflictsWithAnyOtherChange) {
  const auto raise = [&](Bytes own, Bytes rivals) {
    put("mark", "n=3");
    InteractiveTransaction transaction = begin();
    transaction.treat_reads(table_, InteractiveTransaction::Reads::unnoted);
    transaction.put(table_, "mark", own);
    if (!transaction.keep_highest(table_, "mark", 1)) return std::string("declined");
    put("mark", rivals);
    transaction.commit();
    return rows()["mark"];
  };
  EXPECT_EQ(raise("n=5", "n=4"), "n=5");
  EXPECT_EQ(raise("n=5", "n=6"), "n=6");
  EXPECT_EQ(raise("n=10", "n=4"), "declined");
  for (const Bytes other : {"n=2", "m=4", "n=44", "n=\xff"})
    EXPECT_THAT([&] { raise("n=5", other); }, FailsWith(Errc::conflict));
}

TEST_F(Interactive, ARowThatTheFlushUnderWayLacksIsShownOnlyAfterTheNext) {
  increment_and_commit({"n"});
  InteractiveTransaction transaction = begin();
  std::latch has_begun(1), may_end(1);
  at_step("flush.before_sync", [&] { has_begun.count_down(), may_end.wait(); });
  const std::jthread flusher(
      [&] { db().update([&](Transaction& other) { other.put(table_, "other", ""); }); });
  has_begun.wait();
  std::ignore = db().update_deferred([&](Transaction& other) { other.put(table_, "n", counter(7)); });
  at_step("interactive.awaits_flush", [&] { may_end.count_down(); });
  increment(transaction, "n");
  Snapshot durable = db().snapshot();
  EXPECT_EQ(counter_in(durable, table_, "n"), 7);
}

TEST_F(Interactive, WhoeverBeginsAfterAReadersFirstResultSeesAllThatTheReaderWill) {
  InteractiveTransaction reader = begin();
  put("a", counter(1));
  std::ignore = db().update_deferred([&](Transaction& other) { other.put(table_, "b", counter(1)); });
  look(reader, "a");
  Snapshot later = db().snapshot();
  const int64_t seen_later = counter_in(later, table_, "b");
  EXPECT_EQ(look(reader, "b"), seen_later);
}

TEST_F(Interactive, AKindThatKeptAnOldViewAndThenWroteLocksTheTableAtItsFirstStep) {
  InteractiveTransaction refused = begin();
  look(refused, "a");
  put("b", counter(1));
  EXPECT_EQ(look(refused, "b"), 0);
  increment(refused, "b");
  EXPECT_THAT([&] { refused.commit(); }, FailsWith(Errc::conflict));

  InteractiveTransaction again = begin();
  put("b", counter(2));
  look(again, "a");
  // The rival stands still, since it would not wait long for one that has only read.
  std::latch has_written(1);
  at_step("locks.begins_waiting", [&] { has_written.wait(); });
  std::jthread rival = waiting([&] { increment_and_commit({"b"}, 2); });
  EXPECT_EQ(look(again, "b"), 2);
  increment(again, "b");
  has_written.count_down();
  again.commit();
  rival.join();
  EXPECT_EQ(rows()["b"], counter(4));
}

TEST_F(Interactive, AKindThatOnlyReadsStopsLocking) {
  for (int run = 0; run < 64; ++run) {
    InteractiveTransaction reader = begin(2);
    step(reader, [&] { std::ignore = reader.get(table_, "n"); });
  }
  InteractiveTransaction reader = begin(2);
  step(reader, [&] { std::ignore = reader.get(table_, "n"); });
  increment_and_commit({"n"});
  EXPECT_EQ(times_reached("locks.begins_waiting"), 0);
  EXPECT_EQ(reader.get(table_, "n"), std::nullopt);
}

TEST_F(Interactive, ARetractedStepKeepsWhatItsCursorHadReadBefore) {
  load({{"a", "1"}, {"b", "1"}, {"c", "1"}});
  for (const char* changed : {"b", "a"}) {
    InteractiveTransaction transaction = begin();
    Cursor cursor = transaction.scan(table_);
    step(transaction, [&] { cursor.first(); });
    transaction.mark();
    cursor.next();
    transaction.put(table_, "c", "retracted");
    put(changed, "2");
    transaction.retract();
    EXPECT_THAT([&] { cursor.next(); }, FailsWith(Errc::invalid_argument));
    EXPECT_EQ(transaction.advance(), changed == Bytes("b"));
    EXPECT_EQ(transaction.get(table_, "c"), "1");
  }
}

TEST_F(Interactive, OneThatCouldNotAdvanceReadsOnButCommitsNothing) {
  load({{"a", "1"}, {"b", "1"}});
  InteractiveTransaction transaction = begin();
  EXPECT_EQ(transaction.get(table_, "a"), "1");
  load({{"a", "2"}, {"b", "2"}});
  EXPECT_FALSE(transaction.make_exclusive());
  EXPECT_FALSE(transaction.advance());
  put("a", "1");
  EXPECT_EQ(transaction.get(table_, "b"), "1");
  transaction.put(table_, "c", "1");
  EXPECT_THAT([&] { transaction.commit(); }, FailsWith(Errc::conflict));
}

TEST_F(Interactive, ItBecomesExclusiveWithItsWrites) {
  InteractiveTransaction transaction = begin();
  increment(transaction, "n");
  put("other", "1");
  ASSERT_TRUE(transaction.make_exclusive());
  EXPECT_EQ(transaction.get(table_, "other"), "1");
  EXPECT_THAT([&] { std::ignore = db().begin_exclusive({.timeout = 0s}); }, FailsWith(Errc::busy));
  put_all(transaction, table_, numbered_rows(5000, 100));
  transaction.commit();
  EXPECT_EQ(rows().size(), 5002);
}

TEST_F(Interactive, OnlyUnnotedReadsMayChange) {
  for (const auto reads : {InteractiveTransaction::Reads::unnoted, InteractiveTransaction::Reads::hidden}) {
    InteractiveTransaction transaction = begin();
    transaction.treat_reads(table_, reads);
    const std::string before = transaction.get(table_, "a").value_or("");
    transaction.put(table_, "a", "own");
    EXPECT_EQ(transaction.get_committed(table_, "a").value_or(""), before);
    put("a", before + "+");
    EXPECT_EQ(transaction.advance(), reads == InteractiveTransaction::Reads::unnoted);
  }
}

TEST_F(Interactive, NumbersHaveGapsOnlyAmongRivals) {
  EXPECT_EQ(begin().draw_number(table_, 7), 8);
  InteractiveTransaction first = begin(), second = begin(), third = begin();
  EXPECT_EQ(first.draw_number(table_, 3), 4);
  EXPECT_EQ(second.draw_number(table_, 3), 5);
  second.rollback();
  first.put(table_, "4", "");
  first.commit();
  EXPECT_EQ(third.draw_number(table_, 3), 6);
  third.rollback();
  EXPECT_EQ(begin().draw_number(table_, 4), 5);
}

TEST_F(Interactive, MisuseIsRefused) {
  EXPECT_THAT(
      [&] {
        Transaction used = db().begin();
        used.put(table_, "a", "");
        InteractiveTransaction{std::move(used)};
      },
      FailsWith(Errc::invalid_argument));
  InteractiveTransaction transaction = begin();
  EXPECT_THAT([&] { transaction.retract(); }, FailsWith(Errc::invalid_argument));
  transaction.commit();
  EXPECT_THAT([&] { transaction.mark(); }, FailsWith(Errc::invalid_argument));
}

}  // namespace
}  // namespace wharf::test
