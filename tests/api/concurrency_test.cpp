#include <atomic>
#include <list>
#include <random>
#include <thread>

#include "api/fixture.h"
#include "base/bytes.h"
#include "commit/queue.h"

namespace wharf::test {
namespace {

void in_threads(int count, const std::function<void(int)>& body) {
  std::vector<std::jthread> threads;
  threads.reserve(count);
  for (int i = 0; i < count; ++i) threads.emplace_back([&body, i] { EXPECT_NO_THROW(body(i)); });
}

class Concurrency : public Api {
 protected:
  using Api::Api;
  void increment(const std::string& key) {
    db().update(
        [&](Transaction& writer) { writer.put(table_, key, counter(counter_in(writer, table_, key) + 1)); });
  }
  int64_t value_of(const std::string& key) {
    Snapshot snapshot = db().snapshot();
    return counter_in(snapshot, table_, key);
  }

  // An update of "hot" that loses to a rival until it has priority.
  void lose_until_priority(std::chrono::milliseconds work) {
    const uint64_t before = times_reached("txn.has_priority");
    db().update([&](Transaction& writer) {
      writer.put(table_, "hot", counter(counter_in(writer, table_, "hot") + 1000));
      if (times_reached("txn.has_priority") != before) return;
      std::this_thread::sleep_for(work);
      std::jthread([&] { increment("hot"); }).join();
    });
  }

  // On a busy machine a claim could otherwise run out before the test has looked at it.
  static void make_claims_last() { instrumented::always_choose("txn.claim_ends_late"); }

  bool gives_way(const std::function<void(Transaction&)>& body) {
    const uint64_t before = times_reached("txn.gave_way");
    try {
      std::ignore = Database::open(path(), {.interrupted = [] { return true; }}).update_deferred(body);
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), Errc::interrupted);
    }
    return times_reached("txn.gave_way") != before;
  }
  bool put_gives_way(const std::string& key) {
    return gives_way([&](Transaction& writer) { writer.put(table_, key, counter(1)); });
  }
  static void create_or_drop(Transaction& writer, const std::string& name) {
    const auto found = writer.find_table(name);
    found ? writer.drop_table(*found) : void(writer.create_table(name));
  }
  bool naming_gives_way(const std::string& name) {
    return gives_way([&](Transaction& writer) { create_or_drop(writer, name); });
  }
};

TEST_F(Concurrency, NoIncrementOfOneKeyIsLost) {
  in_threads(8, [&](int /*thread*/) {
    for (int i = 0; i < 200; ++i) increment("hot");
  });
  EXPECT_EQ(value_of("hot"), 1600);
}

TEST_F(Concurrency, ATransactionMovesBetweenThreads) {
  Transaction transaction = db().begin();
  std::jthread([&] { transaction.put(table_, "a", "1"); }).join();
  std::jthread([&] { transaction.commit(); }).join();
  EXPECT_EQ(rows(), (Rows{{"a", "1"}}));
}

TEST_F(Concurrency, ALargeTransactionIsNotStarvedBySmallOnes) {
  constexpr uint64_t keys = 10'000;
  std::atomic<bool> done = false;
  std::atomic<int64_t> small_commits = 0;
  in_threads(4, [&](int thread) {
    if (thread == 0) {
      db().update([&](Transaction& writer) {
        const int64_t seen = small_commits;
        for (uint64_t i = 0; i < keys; ++i) {
          writer.put(table_, key_of(i), counter(counter_in(writer, table_, key_of(i)) + 1));
        }
        // Without priority, it is sure to lose.
        while (times_reached("txn.has_priority") == 0 && small_commits < seen + 4) std::this_thread::yield();
      });
      done = true;
    }
    for (std::mt19937 random(thread); !done; ++small_commits) increment(key_of(random() % keys));
  });
  int64_t total = 0;
  for (uint64_t i = 0; i < keys; ++i) total += value_of(key_of(i));
  EXPECT_EQ(total, keys + small_commits);
  EXPECT_GT(times_reached("txn.claimed"), 0);
}

TEST_F(Concurrency, APausedHolderOfPriorityDelaysOnlyItsKeysAndThenLosesIt) {
  const auto child =
      stopped_at("txn.has_priority", [&] { lose_until_priority(std::chrono::milliseconds(100)); });
  increment("cold");
  EXPECT_EQ(times_reached("txn.gave_way"), 0);
  increment("hot");
  EXPECT_EQ(times_reached("txn.claim_expired"), 1);
  const int64_t before = value_of("hot");
  child->resume();
  EXPECT_TRUE(child->succeeds());
  EXPECT_EQ(value_of("hot"), before + 1000);
}

TEST_F(Concurrency, WideCommitsThatArePausedInTheQueueRefuseNobody) {
  const Rows wide = numbered_rows(100, 10);
  const auto write = [&](Transaction& writer) { put_all(writer, table_, wide); };
  std::list<Child> paused;
  while (paused.size() < QueuePlace::awake_max) {
    Child& child = paused.emplace_back([&] {
      instrumented::on_step([](std::string_view step) {
        if (step == "commit.has_place") raise(SIGSTOP);
      });
      db().update(write);
    });
    ASSERT_TRUE(child.stops());
  }
  Database impatient = Database::open(path(), {.timeout = {}});
  EXPECT_NO_THROW(std::ignore = impatient.update_deferred(write));
}

// Three times the stalled run would outlast the waiter's timeout.
TEST_F(Concurrency, OneStalledRunDoesNotEarnALongPriority) {
  const auto child =
      stopped_at("txn.has_priority", [&] { lose_until_priority(std::chrono::milliseconds(1200)); });
  Database waiter = Database::open(path(), {.timeout = std::chrono::seconds(3)});
  EXPECT_NO_THROW(std::ignore =
                      waiter.update_deferred([&](Transaction& writer) { writer.put(table_, "hot", "1"); }));
  EXPECT_EQ(times_reached("txn.claim_expired"), 1);
}

TEST_F(Concurrency, AnExclusiveTransactionGivesWayToPriority) {
  const auto child =
      stopped_at("txn.has_priority", [&] { lose_until_priority(std::chrono::milliseconds(20)); });
  db().begin_exclusive().rollback();
  EXPECT_EQ(times_reached("txn.claim_expired"), 1);
}

TEST_F(Concurrency, PriorityCoversTheNamesOfTables) {
  make_claims_last();
  for (const bool lists : {false, true}) {
    const std::string wanted = lists ? "listed" : "sought";
    const auto child = stopped_at("txn.has_priority", [&] {
      db().update([&](Transaction& writer) {
        writer.put(table_, "seen",
                   lists ? writer.table_names().back() : counter(writer.find_table(wanted) ? 1 : 0));
        std::this_thread::sleep_for(std::chrono::milliseconds(100));
        std::jthread([&] { db().update([&](Transaction& rival) { create_or_drop(rival, wanted); }); }).join();
      });
    });
    EXPECT_FALSE(put_gives_way("other"));
    EXPECT_EQ(naming_gives_way("not " + wanted), lists);
    EXPECT_TRUE(naming_gives_way(wanted));
  }
}

TEST_F(Concurrency, ALargeClaimCoversItsKeysAndNotThoseBetween) {
  make_claims_last();
  const auto child = stopped_at("txn.has_priority", [&] {
    db().update([&](Transaction& writer) {
      for (uint64_t i = 0; i < 20'000; i += 2)
        writer.put(table_, key_of(i), counter(counter_in(writer, table_, key_of(i))));
      rows_of(writer, table_, Range::prefix("range"));
      std::jthread([&] { increment(key_of(0)); }).join();
    });
  });
  EXPECT_TRUE(put_gives_way("range of keys"));
  for (uint64_t i = 0; i < 20'000; i += 1001) EXPECT_EQ(put_gives_way(key_of(i)), i % 2 == 0) << i;
  EXPECT_FALSE(put_gives_way("ranks"));
}

TEST_F(Concurrency, ADeadHoldersPriorityEndsEarly) {
  make_claims_last();
  stopped_at("txn.has_priority", [&] { lose_until_priority(std::chrono::milliseconds(300)); })->kill();
  increment("hot");
  EXPECT_EQ(times_reached("txn.claim_of_dead_holder"), 1);
}

TEST_F(Concurrency, AHandleWorksInAForkedChildAndTransactionsDoNot) {
  put("a", "1");
  std::optional<Transaction> transaction = db().begin();
  transaction->put(table_, "parent", "1");
  Cursor cursor = transaction->scan(table_);
  Child child([&] {
    const auto refused = FailsWith(Errc::invalid_argument, "fork");
    EXPECT_THAT([&] { transaction->commit(); }, refused);
    EXPECT_THAT([&] { cursor.first(); }, refused);
    transaction.reset();
    in_threads(2, [&](int /*thread*/) { increment("child"); });
    reopen();
  });
  EXPECT_TRUE(child.succeeds());
  EXPECT_TRUE(cursor.first());
  transaction->commit();
  EXPECT_EQ(rows(), (Rows{{"a", "1"}, {"child", counter(2)}, {"parent", "1"}}));
}

class TinyConcurrency : public Concurrency {
 protected:
  TinyConcurrency() : Concurrency(tiny_options()) {}
};

TEST_F(TinyConcurrency, TransfersOfEverySizeKeepTheSumAtZero) {
  instrumented::take_unusual_paths(10);
  in_threads(4, [&](int thread) {
    std::mt19937 random(thread);
    for (int round = 0; round < 100; ++round) {
      const uint64_t transfers = random() % 10 == 0 ? 1200 : 1;
      db().update([&](Transaction& writer) {
        for (uint64_t i = 0; i < transfers; ++i) {
          const std::string from = key_of(random() % 3000);
          const int64_t balance = counter_in(writer, table_, from);
          writer.put(table_, from, counter(-7));
          writer.add(table_, key_of(random() % 3000), balance + 7);
        }
      });
      uint64_t sum = 0;
      Snapshot snapshot = db().snapshot();
      for (auto [key, value] : snapshot.scan(table_)) sum += wharf::load<uint64_t>(value.data());
      ASSERT_EQ(sum, 0);
    }
  });
}

}  // namespace
}  // namespace wharf::test
