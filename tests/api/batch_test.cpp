#include <sys/wait.h>

#include <random>
#include <thread>

#include "api/fixture.h"
#include "base/fail.h"
#include "base/hooks.h"
#include "base/scope_exit.h"
#include "support/handle_of.h"
#include "wharf/operations.h"

namespace wharf::test {
namespace {

using testing::ElementsAre;
using Body = std::function<void(Transaction&, size_t)>;

class Batches : public Api {
 protected:
  std::vector<Ticket> many(size_t count, const Body& body) {
    std::vector<Ticket> tickets;
    db().update_many(count, body, tickets);
    EXPECT_EQ(tickets.size(), count);
    if (count != 0) db().wait(tickets.back());
    return tickets;
  }
  void increment(Transaction& transaction, Bytes key) {
    transaction.put(table_, key, counter(counter_in(transaction, table_, key) + 1));
  }
  uint64_t number(Ticket ticket) { return db().point_of(ticket).number; }
};

TEST_F(Batches, EachSeesThoseBeforeItAndHasItsOwnNumber) {
  const Point before = db().snapshot().point();
  const uint64_t commits = db().stats().commits;
  const std::vector<Ticket> tickets = many(100, [&](Transaction& transaction, size_t index) {
    EXPECT_EQ(counter_in(transaction, table_, "n"), static_cast<int64_t>(index));
    increment(transaction, "n");
  });
  for (size_t index = 0; index < tickets.size(); ++index)
    EXPECT_EQ(number(tickets[index]), before.number + 1 + index);
  EXPECT_THAT(times_reached("commit.after_order"), testing::AllOf(testing::Ge(4U), testing::Lt(60U)));
  EXPECT_EQ(db().stats().commits, commits + 100);
  reopen();
  EXPECT_EQ(db().snapshot().point(), db().point_of({tickets.back().token}));
  EXPECT_EQ(rows()["n"], counter(100));
  many(0, {});
}

TEST_F(Batches, OneThatWritesNothingHasTheTicketOfWhatItSaw) {
  reopen();  // so that the first saw an earlier epoch
  const Point before = db().snapshot().point();
  const std::vector<Ticket> tickets = many(4, [&](Transaction& transaction, size_t index) {
    if (index != 0) increment(transaction, "n");
    if (index == 2) transaction.rollback();
  });
  EXPECT_EQ(db().point_of(tickets[0]), before);
  EXPECT_EQ(tickets[2].token, tickets[1].token);
  EXPECT_EQ(number(tickets[3]), before.number + 2);
  EXPECT_EQ(many(2, [](Transaction& /*transaction*/, size_t /*index*/) {})[1].token, tickets[3].token);
  EXPECT_EQ(rows()["n"], counter(2));
}

// The ticket lies past a checkpoint's record, which no flush has stored, and its token names the commit before that.
TEST_F(Batches, OnceTheTokenOfOneThatWroteNothingIsConfirmedTheHandleSeesOnlyWhatIsDurable) {
  db().update([&](Transaction& transaction) { transaction.put(table_, "key", "old"); });
  Database other = Database::open(path());
  static std::atomic<bool> holds_flushes;
  holds_flushes = true;
  instrumented::on_step([](std::string_view step) {
    while (step == "flush.before_write" && holds_flushes)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
  });
  std::jthread checkpointer([&] { other.checkpoint(); });
  const ScopeExit release([]() noexcept { holds_flushes = false; });
  ASSERT_TRUE(eventually([&] { return handle_of(other).ordered() > handle_of(other).durable(); }));

  const Ticket token{db().update_deferred([](Transaction& /*transaction*/) {}).token};
  ASSERT_TRUE(db().holds(db().point_of(token)));
  std::ignore =
      other.update_deferred([&](Transaction& transaction) { transaction.put(table_, "key", "new"); });
  EXPECT_EQ(db().begin().get(table_, "key"), "old");
}

TEST_F(Batches, AWatcherHearsOfAChangeThatALaterOneUndoes) {
  const std::string long_value(10'000, 'a');
  db().update([&](Transaction& transaction) {
    transaction.put(table_, "short", "off");
    transaction.put(table_, "long", long_value);
    transaction.add(table_, "n", 5);
  });
  const auto is_heard = [&](Bytes key, const Body& body) {
    const Position seen = db().snapshot().position();
    many(2, body);
    return wait_for_change(db(), table_, Range::prefix(key), seen, {}).kind == Change::Kind::certain;
  };
  EXPECT_TRUE(is_heard("short", [&](Transaction& transaction, size_t index) {
    transaction.put(table_, "short", index == 0 ? "on" : "off");
  }));
  EXPECT_TRUE(is_heard("long", [&](Transaction& transaction, size_t index) {
    transaction.put(table_, "long", index == 0 ? "" : long_value);
  }));
  EXPECT_TRUE(is_heard("n", [&](Transaction& transaction, size_t index) {
    transaction.add(table_, "n", index == 0 ? 1 : -1);
  }));
  EXPECT_TRUE(is_heard("absent", [&](Transaction& transaction, size_t index) {
    index == 0 ? transaction.put(table_, "absent", "") : transaction.erase(table_, "absent");
  }));
}

TEST_F(Batches, AnotherCommitRerunsOnlyTheBodiesThatItDisturbs) {
  load(numbered_rows(3000, 100));
  Database other = Database::open(path());
  const auto meddle = [&](Transaction& transaction) { transaction.put(table_, key_of(1000), "other's"); };
  at_step("commit.rehearsed", [&] { std::thread([&] { other.update(meddle); }).join(); });
  std::vector<int> runs(3);
  const std::vector<Ticket> tickets = many(3, [&](Transaction& transaction, size_t index) {
    ++runs[index];
    transaction.put(table_, key_of(1000 * index),
                    transaction.get(table_, key_of(1000 * index)).value() + "!");
  });
  // A slow machine may have ended the batch early.
  if (tickets[0].position == tickets[2].position) {
    EXPECT_THAT(runs, ElementsAre(1, 2, 1));
  }
  EXPECT_EQ(rows()[key_of(1000)], "other's!");
}

TEST_F(Batches, AnExceptionKeepsTheEarlierOnesAndIsPassedOnOnceTheyAreDurable) {
  for (const size_t failing : {0, 3, 40}) {
    put("n", counter(0));
    std::vector<Ticket> tickets;
    const auto body = [&](Transaction& transaction, size_t index) {
      increment(transaction, "n");
      if (index == failing) throw std::range_error("no");
    };
    EXPECT_THROW(db().update_many(50, body, tickets), std::range_error);
    EXPECT_EQ(tickets.size(), failing);
    EXPECT_EQ(rows()["n"], counter(failing));
  }
}

TEST_F(Batches, AnErrorAtTheCommitIsThatMembersOwn) {
  put("text", "no counter");
  std::vector<Ticket> tickets;
  const auto body = [&](Transaction& transaction, size_t index) {
    transaction.add(table_, index == 2 ? "text" : "n", 1);
  };
  EXPECT_THAT([&] { db().update_many(4, body, tickets); }, FailsWith(Errc::invalid_argument, "counter"));
  ASSERT_EQ(tickets.size(), 2U);
  db().wait(tickets[1]);
  EXPECT_EQ(rows()["n"], counter(2));
}

TEST_F(Batches, LargeOnesAndChangesOfTablesKeepTheirPlaces) {
  const std::vector<Ticket> tickets = many(8, [&](Transaction& transaction, size_t index) {
    EXPECT_EQ(counter_in(transaction, table_, "n"), static_cast<int64_t>(index));
    increment(transaction, "n");
    if (index == 1) transaction.create_table("new");
    if (index == 3) put_all(transaction, transaction.find_table("new").value(), numbered_rows(5000, 500));
    if (index == 4) transaction.put(table_, "large", patterned(20'000, 1));
    if (index == 5) {
      EXPECT_EQ(transaction.get(table_, "large"), patterned(20'000, 1));
    }
    if (index == 6) transaction.drop_table(transaction.find_table("new").value());
  });
  EXPECT_TRUE(std::ranges::is_sorted(tickets, {}, &Ticket::position));
  EXPECT_EQ(rows()["n"], counter(8));
}

TEST_F(Batches, AWatcherMissesNoLaterMemberOfTheSameRecord) {
  const std::vector<Ticket> tickets =
      many(3, [&](Transaction& transaction, size_t index) { increment(transaction, key_of(index)); });
  EXPECT_TRUE(wait_for_commit(db(), tickets[0].token, {}));
  EXPECT_FALSE(wait_for_commit(db(), tickets[2].token, {}));
  many(3, [&](Transaction& transaction, size_t index) { increment(transaction, key_of(index)); });
  EXPECT_EQ(wait_for_commit(db(), tickets[2].token, {}).kind, Change::Kind::certain);
}

TEST_F(Batches, AWatcherIsNeverCertainOfItsOwnTicketsChange) {
  std::vector<Ticket> tickets;
  ASSERT_TRUE(eventually([&] {  // a batch whose thread has lost its core is cut short
    tickets = many(3, [&](Transaction& transaction, size_t index) { increment(transaction, key_of(index)); });
    return tickets.front().position == tickets.back().position;
  }));
  const auto look = [&](size_t index) {
    return wait_for_change(db(), table_, Range::prefix(key_of(index)), tickets[index].token, {}).kind;
  };
  EXPECT_EQ(look(0), Change::Kind::possible);
  EXPECT_EQ(look(1), Change::Kind::possible);
  EXPECT_EQ(look(2), Change::Kind::none);
  db().checkpoint();
  put(key_of(2), "again");
  EXPECT_EQ(look(2), Change::Kind::certain);
}

TEST_F(Batches, AChildThatABodyForksGetsAnErrorAndLeavesTheParentsBatchAlone) {
  pid_t child = -1;
  const auto body = [&](Transaction& transaction, size_t index) {
    increment(transaction, "n");
    if (index == 1 && child == -1) child = fork();
  };
  std::vector<Ticket> tickets;
  const bool failed = caught([&] { db().update_many(3, body, tickets); }, Errc::invalid_argument).has_value();
  if (child == 0) _exit(failed ? 0 : 1);
  ASSERT_GT(child, 0);
  int status = 1;
  EXPECT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  db().wait(tickets.at(2));
  EXPECT_EQ(rows()["n"], counter(3));
}

// Each transaction notes the count that it found, so none may be found twice.
TEST_F(Batches, MembersWithOneRowAndWithSeveralShareLeavesAsThoseSplitAndMerge) {
  Rows expected;
  const auto for_each_write = [](size_t member, const auto& write) {
    std::mt19937 random(member);
    for (uint32_t left = random() % 4 == 0 ? 5 : 1; left > 0; --left) {
      const std::string key = key_of(member / 10 + random() % 8);
      write(key, patterned(random() % 3 * 150, member));  // an empty one stands for an erase
    }
  };
  many(2000, [&](Transaction& transaction, size_t member) {
    for_each_write(member, [&](Bytes key, Bytes value) {
      value.empty() ? transaction.erase(table_, key) : transaction.put(table_, key, value);
    });
  });
  for (size_t member = 0; member < 2000; ++member)
    for_each_write(member, [&](const std::string& key, Bytes value) {
      value.empty() ? void(expected.erase(key)) : void(expected[key] = value);
    });
  EXPECT_TRUE(rows() == expected);
}

TEST_F(Batches, RivalsLoseNoUpdateOfHotKeys) {
  load(numbered_rows(2000, 100));
  const Table seen = db().table("seen");
  constexpr size_t rivals = 4, each = 600;
  std::vector<std::jthread> threads;
  for (size_t rival = 0; rival < rivals; ++rival) {
    threads.emplace_back([&, rival] {
      std::vector<uint64_t> draws(each);
      std::ranges::generate(draws, std::mt19937(rival));
      const auto body = [&](Transaction& transaction, size_t index) {
        const std::string key = key_of(2000 / (1 + draws[index] % 40)) + "n";
        transaction.put(seen, key + counter(counter_in(transaction, table_, key)), "");
        increment(transaction, key);
        if (rival == 0 && index % 100 < 8) std::this_thread::sleep_for(std::chrono::microseconds(200));
      };
      many(each, body);
    });
  }
  threads.clear();
  Snapshot snapshot = db().snapshot();
  EXPECT_EQ(rows_of(snapshot, seen).size(), rivals * each);
}

}  // namespace
}  // namespace wharf::test
