// Each incident that an operator meets, and what a diagnosis then says.
#include <fstream>
#include <future>
#include <semaphore>

#include "diag/fixture.h"
#include "diag/state.h"
#include "diag/troubles.h"
#include "shared/worker.h"
#include "support/failing_writes.h"
#include "wharf/operations.h"

namespace wharf::test {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST_F(Diagnostics, AHotKeyIsNamedWithItsTableAndItsWriter) {
  Database winner = open_as("winner");
  int conflicts = 0;
  conflict_over("cold", winner);
  ASSERT_TRUE(eventually([&] {
    conflict_over("hot", winner);
    return ++conflicts >= 100 && diagnose(db()).conflicts.at(0).writer;
  }));
  const Diagnosis seen = diagnose(db());
  ASSERT_EQ(seen.conflicts.size(), 2);
  EXPECT_EQ(seen.conflicts[0].conflicts, conflicts);
  EXPECT_EQ(seen.conflicts[0].loser.label, "test");
  EXPECT_EQ(seen.conflicts[1].key, "cold");
  EXPECT_GT(time_in(seen.waits, "lost_attempts"), 0s);
  for (const Attachment& handle : seen.handles)
    EXPECT_EQ(handle.label == "test" ? handle.conflicts : handle.commits, conflicts + 1) << handle.label;
  const Trouble trouble = await_trouble("hot_key", "winner");
  EXPECT_EQ(trouble.table, table_name());
  EXPECT_EQ(trouble.key, "hot");
}

TEST_F(Diagnostics, AConflictsErrorNamesItsTableButNoKey) {
  Transaction loser = db().begin();
  loser.put(table_, "count", std::to_string(rows_of(loser, table_, Range::prefix("secret")).size()));
  put("secret 1", "");
  const std::string message = caught([&] { loser.commit(); }, Errc::conflict).value().what();
  EXPECT_THAT(message, testing::AllOf(HasSubstr("in table \"" + table_name()), Not(HasSubstr("secret"))));
  const ConflictSite site = diagnose(db()).conflicts.at(0);
  EXPECT_TRUE(site.is_range);
  EXPECT_EQ(site.key, "secret");
}

TEST_F(Diagnostics, ACompactionLeavesNothingOfAnErasedKeyThatConflicted) {
  const std::string key = "passport " + std::string(200, '7');
  conflict_over(key, db());
  const auto is_in_memory = [&] {
    return memmem(&recorder_of(db()).state(), offsetof(diag::State, errors), "passport", 8) != nullptr;
  };
  EXPECT_TRUE(is_in_memory());
  EXPECT_TRUE(diagnose(db()).conflicts.at(0).key_is_cut);
  db().update([&](Transaction& transaction) { transaction.erase(table_, key); });
  compact(db());
  EXPECT_FALSE(is_in_memory());
  EXPECT_TRUE(diagnose(db()).conflicts.empty());
}

TEST_F(Diagnostics, ASlowBodyIsBlamedAndThoseWhoWaitForItAreNot) {
  Database slow = open_as("slow"), patient = open_as("patient"), hasty = open_as("hasty", 20ms);
  std::binary_semaphore has_priority(0), may_end(0), lost(0);
  auto job = std::async(std::launch::async, [&, runs = 0]() mutable {
    slow.update([&](Transaction& transaction) {
      transaction.put(table_, "key", transaction.get(table_, "key").value_or("") + "slow");
      if (++runs > 2) return;
      (runs == 1 ? lost : has_priority).release();
      may_end.acquire();
    });
  });
  lost.acquire();
  put("key", "first");
  await_trouble("slow_body", "slow");  // after a second, which earns it three of priority
  may_end.release();
  has_priority.acquire();
  auto victim = std::async(std::launch::async, [&] { put_through(patient, "key", "patient"); });
  EXPECT_TRUE(comes_to_wait("patient", "priority", "slow"));
  const std::vector<Attachment> handles = db().attachments();
  const std::string holder = describe(*std::ranges::find(handles, "slow", &HandleInfo::label));
  EXPECT_THAT(holder, testing::StartsWith("\"slow\" diag-tests["));
  EXPECT_THAT([&] { put_through(hasty, "key", ""); }, FailsWith(Errc::busy, holder));
  may_end.release();
  job.get();
  victim.get();

  const Diagnosis seen = diagnose(db());
  EXPECT_EQ(seen.hold_ups.at(0).holder.label, "slow");
  EXPECT_EQ(seen.hold_ups.at(0).phase, "priority");
  EXPECT_GE(time_in(seen.waits, "priority"), 20ms);
  EXPECT_GE(time_in(seen.waits, "lost_attempts"), 1s);
  EXPECT_EQ(seen.slow_transactions.at(0).handle.label, "slow");
  EXPECT_EQ(seen.slow_transactions.at(0).conflicts, 1);
  EXPECT_EQ(std::ranges::count(seen.troubles, "slow_body", &Trouble::cause), 1);
}

TEST_F(Diagnostics, AWaiterBlamesWhoeverIsAtTheHeadOfTheLine) {
  const Database head = open_as("head"), middle = open_as("middle");
  const auto begin = [](const Database& database) {
    return Database::State::engine_behind(database).begin(txn::Mode::writing, Fresh::with_deferred);
  };
  const auto first = begin(head), second = begin(middle), last = begin(db());
  for (const auto& [waiter, holder] :
       {std::pair(second.get(), first.get()), std::pair(last.get(), second.get())}) {
    waiter->stopwatch().enter(diag::Phase::priority);
    waiter->stopwatch().waits_for(holder->lane().slot());
  }
  std::this_thread::sleep_for(10ms);
  last->stopwatch().enter(diag::Phase::ordering);
  const std::vector<HoldUp> hold_ups = diagnose(db()).hold_ups;
  ASSERT_EQ(hold_ups.size(), 1);
  EXPECT_EQ(hold_ups[0].holder.label, "head");
}

TEST_F(Diagnostics, AStuckExclusiveHolderIsNamedEvenAfterItsDeath) {
  const std::string label = "migration\n\x1b[2J";
  Child holder([&] {
    Database own = open_as(label);
    const Transaction stuck = own.begin_exclusive();
    raise(SIGSTOP);
  });
  ASSERT_TRUE(holder.stops());
  Database hasty = open_as("hasty", 20ms);
  EXPECT_THAT([&] { put_through(hasty, "key", ""); },
              FailsWith(Errc::busy, R"("migration\x0a\x1b[2J" diag-tests[)"));
  EXPECT_THAT([&] { std::ignore = hasty.begin_exclusive(); }, FailsWith(Errc::busy, "migration"));
  EXPECT_EQ(db().stats().busy_errors, 2);
  EXPECT_EQ(error_named("call.busy").handle.label, "hasty");

  auto victim = std::async(std::launch::async, [&] { put("key", ""); });
  EXPECT_TRUE(comes_to_wait("test", "exclusive", label));
  EXPECT_EQ(await_trouble("exclusive_holder", label).handle.value_or(HandleInfo()).local_process_id,
            holder.id());
  holder.kill();
  victim.get();
  ASSERT_TRUE(eventually([&] { return !transaction_of(label); }));
  const HoldUp hold_up = diagnose(db()).hold_ups.at(0);
  EXPECT_EQ(hold_up.holder.label, label);
  EXPECT_FALSE(hold_up.holder.open);
  EXPECT_EQ(hold_up.holder.local_process_id, 0);
}

TEST_F(Diagnostics, ALargeTransactionShowsItsSizeWhileItRunsAndAfterwards) {
  at_step("txn.before_publish", [&] {
    EXPECT_THAT(await_trouble("large_transaction", "test").summary,
                HasSubstr("10000 rows and 10 MiB has been"));
  });
  const Rows rows = numbered_rows(10'000, 1000);
  db().update([&](Transaction& transaction) { put_all(transaction, table_, rows); });
  EXPECT_EQ(times_reached("txn.before_publish"), 1);
  EXPECT_THAT(await_trouble("large_transaction", "test").summary, HasSubstr("10000 rows and 10 MiB took"));
  EXPECT_GT(time_in(diagnose(db()).waits, "large"), 0s);
}

TEST_F(Diagnostics, AnOldSnapshotIsATroubleOnlyOnceOthersCommit) {
  Database reader = open_as("report");
  const Snapshot forgotten = reader.snapshot();
  std::this_thread::sleep_for(2ms);
  const auto blamed_after = [&](std::chrono::seconds time, uint64_t retained_bytes = 0) {
    Diagnosis seen = diagnose(db());
    seen.handles.at(0).oldest_snapshot_age += time;
    seen.handles.at(0).retained_bytes = retained_bytes;
    // Another fault of the same handle must not hide it.
    seen.slow_transactions.push_back({.handle = seen.handles.at(0), .time = seen.time, .longest_body = 2s});
    for (const Trouble& trouble : diag::find_troubles(seen, db().stats().ordered)) {
      if (trouble.cause == "old_snapshot") return trouble.handle.value().label;
    }
    return std::string();
  };
  EXPECT_EQ(blamed_after(2min), "");
  put("key", "");
  EXPECT_EQ(blamed_after(2min), "report");
  EXPECT_EQ(blamed_after(20s, uint64_t{5} << 30), "report");
  EXPECT_EQ(blamed_after(1min), "");  // as a healthy report takes
}

TEST_F(Diagnostics, QuickDeferredCommitsDoNotTakeOnTheTimeOfASlowOneBeforeThem) {
  const diag::Recorder& recorder = recorder_of(db());
  const CommitWaits before = diagnose(db()).waits;
  const uint64_t position = UINT64_MAX;  // which no flush settles
  const platform::Nanos now = platform::now();
  for (const platform::Nanos body : {platform::second, platform::microsecond, platform::microsecond})
    recorder.defer({position, now - body, now, 1, 0, {body}});
  recorder.settle_deferred(position);
  const CommitWaits after = diagnose(db()).waits;
  EXPECT_EQ(after.count - before.count, 3);
  EXPECT_EQ(time_in(after, "body") - time_in(before, "body"), 1s + 2us);
}

TEST_F(Diagnostics, ADeferredCommitsWaitLastsUntilItIsDurable) {
  std::binary_semaphore may_flush(0);
  at_step("flush.before_sync", [&] { may_flush.acquire(); });
  const uint64_t before = diagnose(db()).waits.count;
  std::vector<Ticket> tickets;
  db().update_many(
      3, [&](Transaction& transaction, size_t index) { transaction.put(table_, key_of(index), ""); },
      tickets);
  await_trouble("slow_disk", "test");
  EXPECT_EQ(diagnose(db()).waits.count, before);
  may_flush.release();
  ASSERT_TRUE(eventually([&] { return diagnose(db()).waits.count == before + 3; }));
  EXPECT_GE(time_in(diagnose(db()).waits, "flush"), 3s);
}

TEST_F(Diagnostics, TheHistogramHasOneWaitForEachCommitAndNoneForOtherTransactions) {
  const CommitWaits before = diagnose(db()).waits;
  db().update([&](Transaction& transaction) { std::ignore = transaction.get(table_, "key"); });
  db().begin().put(table_, "rolled back", "");
  db().update([&](Transaction& transaction) {
    std::this_thread::sleep_for(31ms);
    transaction.put(table_, "key", "");
  });
  const CommitWaits after = diagnose(db()).waits;
  EXPECT_EQ(after.count, before.count + 1);
  EXPECT_GE(time_in(after, "body") - time_in(before, "body"), 31ms);
  for (size_t at = 0; after.buckets[at].up_to <= 30ms; ++at)
    EXPECT_EQ(after.buckets[at].count, before.buckets[at].count);
  EXPECT_EQ(after.buckets.back().count, after.count);
}

TEST_F(Diagnostics, WhatABackgroundStepThrewOutlivesItsProcess) {
  Child child([&] {
    Database own = open_as("billing");
    Worker worker(recorder_of(own), "test.step",
                  []() -> std::optional<platform::Nanos> { fail(Errc::io, "db", "it broke"); });
    worker.nudge();
    EXPECT_TRUE(eventually([&] { return own.stats().background_errors != 0; }));
  });
  ASSERT_TRUE(child.succeeds());
  const RecordedError error = error_named("test.step");
  EXPECT_EQ(error.message, "db: it broke");
  EXPECT_EQ(error.handle.process_id, child.id());
  EXPECT_LT(std::chrono::abs(std::chrono::system_clock::now() - error.last_time), patience);
  await_trouble("background_error", "billing");
}

TEST_F(Diagnostics, ALackOfRoomIsNotTakenForAFailingDisk) {
  put("key", "1");
  {
    const FailingWrites failing;
    EXPECT_THROW(put("key", patterned(100'000, 1)), Error);
  }
  EXPECT_EQ(db().stats().failed_writes, 0);
  await_trouble("full_disk", "test");
}

TEST_F(Diagnostics, AProcessInAContainerIsKnownByItsHostAndItsIdOutside) {
  const auto enter_container = [] {
    constexpr int new_time_namespace = 0x80;
    if (unshare(CLONE_NEWPID | CLONE_NEWUTS | new_time_namespace) != 0 || sethostname("web-7", 5) != 0)
      _exit(1);
    if (!(std::ofstream("/proc/self/timens_offsets") << "monotonic 86400 0" << std::flush)) _exit(1);
  };
  if (!Child(enter_container).succeeds()) GTEST_SKIP() << "namespaces are not permitted here";
  const Child container([&] {
    enter_container();
    Child([&] {
      Database own = open_as("contained");
      const Transaction open = own.begin();
      sleep_forever();
    }).join();
  });
  const HandleInfo handle = await_trouble("slow_body", "contained").handle.value_or(HandleInfo());
  EXPECT_EQ(handle.host, "web-7");
  EXPECT_EQ(handle.process_id, 1);
  std::ifstream status(concat("/proc/", handle.local_process_id, "/status"));
  EXPECT_THAT(concat(status.rdbuf()), HasSubstr(concat("PPid:\t", container.id(), "\n")));
  const Diagnosis seen = diagnose(db());
  for (const auto age : {seen.transactions.at(0).age, seen.handles.at(0).oldest_snapshot_age})
    EXPECT_THAT(age, testing::AllOf(testing::Gt(0s), testing::Lt(1h)));
}

}  // namespace
}  // namespace wharf::test
