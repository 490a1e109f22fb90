// What the body of an update may not be, and may not do.
#include <thread>

#include "api/fixture.h"
#include "wharf/operations.h"

namespace wharf::test {
namespace {

struct Task {
  struct promise_type;  // NOLINT(readability-identifier-naming): the language chooses the name
};

template <class Body>
concept Accepted = requires(Database database, Body body) {
  database.update(body);
}
|| requires(Database database, Body body) {
  database.update_deferred(std::move(body));
};

static_assert(Accepted<void (*)(Transaction&)> && Accepted<int (*)(Transaction&)>);
static_assert(!Accepted<Task (*)(Transaction&)> && !Accepted<std::function<Task(Transaction&)>>);

class Nesting : public Api {
 protected:
  void count(Database& handle) {
    handle.update([&](Transaction& transaction) { transaction.add(table_, "count", 1); });
  }
  int64_t counted() {
    Snapshot snapshot = db().snapshot();
    return counter_in(snapshot, table_, "count");
  }
  static auto refused() { return FailsWith(Errc::invalid_argument, "in the body of an update"); }
};

TEST_F(Nesting, NoKindOfCommitThroughAnyHandleIsMadeFromInsideARerun) {
  std::filesystem::create_symlink(path(), path() + ".link");
  const Table empty = db().table("empty");
  for (Database handle : {db(), Database::open(path() + ".link")}) {
    const auto written = [&](Transaction transaction) {
      transaction.add(table_, "count", 100);
      return transaction;
    };
    Transaction earlier = written(handle.begin());
    BulkLoader loader = handle.bulk_load(empty);
    loader.append("key", "value");
    const std::vector<std::function<void()>> commits = {
        [&] { count(handle); },
        [&] { std::ignore = handle.update_deferred([](Transaction& /*unused*/) {}); },
        [&] { earlier.commit(); },
        [&] { std::ignore = written(handle.begin()).commit_deferred(); },
        [&] { written(handle.begin_exclusive()).commit(); },
        [&] { handle.table("new"); },
        [&] { std::ignore = handle.bulk_load(empty); },
        [&] { loader.commit(); },
        [&] { compact(handle); }};
    bool has_run = false;
    db().update([&](Transaction& transaction) {
      transaction.put(table_, "seen", counter(counter_in(transaction, table_, "count")));
      if (!std::exchange(has_run, true)) return std::thread([&] { count(db()); }).join();
      for (const auto& commit : commits) EXPECT_THAT(commit, refused());
      transaction.add(table_, "count", 1);
    });
  }
  EXPECT_EQ(counted(), 4);
  EXPECT_THAT(db().snapshot().table_names(), testing::Not(testing::Contains("new")));
  db().checkpoint();
}

TEST_F(Nesting, ACommitThroughAnotherHandleIsMadeAtMostOnce) {
  Database other = Database::open(path());
  const auto body = [&](Transaction& transaction) {
    transaction.put(table_, "seen", counter(counter_in(transaction, table_, "count")));
    count(other);
  };
  EXPECT_THAT([&] { db().update(body); }, refused());
  EXPECT_EQ(counted(), 1);
}

TEST_F(Nesting, ABodyMayReadAndMayCommitToAnotherDatabase) {
  Database other = Database::open(path() + ".other");
  db().update([&](Transaction& /*unused*/) {
    EXPECT_EQ(counted(), 0);
    db().begin().commit();
    other.update([&](Transaction& transaction) {
      transaction.create_table("made");
      EXPECT_THAT([&] { count(db()); }, refused());
    });
  });
  EXPECT_TRUE(other.snapshot().find_table("made"));
}

TEST_F(Nesting, ABodyThatThrewNoLongerCounts) {
  EXPECT_THAT([&] { db().update([&](Transaction& /*unused*/) { count(db()); }); }, refused());
  count(db());
  EXPECT_EQ(counted(), 1);
}

TEST_F(Nesting, OtherThreadsProcessesAndFibersCommitMeanwhile) {
  uint64_t fiber = 1;
  Database handle = Database::open(path(), {.current_fiber = [&] { return fiber; }});
  handle.update([&](Transaction& /*unused*/) {
    std::thread([&] { count(handle); }).join();
    Child child([&] {
      count(handle);
      raise(SIGSTOP);
    });
    EXPECT_TRUE(child.stops());
    fiber = 2;
    count(handle);
    fiber = 1;
    EXPECT_THAT([&] { count(handle); }, refused());
  });
  EXPECT_EQ(counted(), 3);
}

// The holder could not run until the wait was over, and would then ask for a longer claim.
TEST_F(Nesting, AFiberDoesNotWaitForThePriorityOfOneOnItsOwnThread) {
  uint64_t fiber = 1;
  Database holder = Database::open(path(), {.current_fiber = [&] { return fiber; }});
  Database rival = Database::open(path(), {.current_fiber = [&] { return fiber; }});
  int64_t rivals = 0;
  bool lost_with_priority = false;
  holder.update([&](Transaction& transaction) {
    transaction.put(table_, "count", counter(counter_in(transaction, table_, "count") + 1));
    if (std::exchange(lost_with_priority, times_reached("txn.has_priority") != 0)) return;
    fiber = 2;
    count(rival);
    ++rivals;
    fiber = 1;
  });
  EXPECT_EQ(times_reached("txn.gave_way"), 0);
  EXPECT_EQ(counted(), rivals + 1);
}

}  // namespace
}  // namespace wharf::test
