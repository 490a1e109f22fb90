#include <atomic>
#include <filesystem>
#include <random>
#include <thread>

#include "api/fixture.h"
#include "handle/handle.h"
#include "txn/large/layer_set.h"
#include "wharf/operations.h"

namespace wharf::test {
namespace {

class Large : public TinyApi {
 protected:
  Large() { load(before_); }

  // It erases a range and some single rows, rewrites the rest, and adds a table.
  void change(Transaction& transaction) {
    transaction.erase(table_, Range{key_of(500), key_of(1500)});
    for (uint64_t i = 0; i < 100; ++i) transaction.erase(table_, key_of(i));
    put_all(transaction, table_, after());
    put_all(transaction, transaction.create_table("second"), numbered_rows(200, 50));
  }
  void commit_change() {
    db().update([&](Transaction& transaction) { change(transaction); });
  }
  static Rows after() {
    Rows rows = numbered_rows(2000, 40, 99);
    rows.erase(rows.begin(), rows.find(key_of(100)));
    rows.erase(rows.find(key_of(500)), rows.find(key_of(1500)));
    rows[key_of(1000)] = patterned(100'000, 1);
    return rows;
  }
  bool has_second() { return db().snapshot().find_table("second").has_value(); }

  const Rows before_ = numbered_rows(2000, 60);
};

TEST_F(Large, ItsCommitterLeavesNothingBehind) {
  commit_change();
  EXPECT_EQ(hidden_trees(), 0);
  EXPECT_EQ(rows(), after());
}

TEST_F(Large, KilledBeforePublishingItLeavesNoTrace) {
  const auto child = stopped_at("txn.before_publish", [&] { commit_change(); });
  db().checkpoint();
  EXPECT_GT(hidden_trees(), 0) << "a live owner's trees must stay";
  child->kill();
  EXPECT_EQ(rows(), before_);
  EXPECT_FALSE(has_second());
}

TEST_F(Large, KilledAfterPublishingItIsFinishedByOrdinaryCommits) {
  stopped_at("txn.published", [&] { commit_change(); })->kill();
  Rows expected = after();
  for (uint64_t i = 0; i % 500 != 0 || hidden_trees() != 0; ++i) {
    put(key_of(i * 7 % 2000), expected[key_of(i * 7 % 2000)] = counter(static_cast<int64_t>(i)));
    ASSERT_TRUE(i % 100 != 0 || rows() == expected) << i;
  }
  EXPECT_EQ(rows(), expected);
  EXPECT_TRUE(has_second());
  EXPECT_GT(times_reached("txn.write_through_layer"), 0);
}

TEST_F(Large, KilledAfterPublishingItIsFinishedInFewCommitsIfTheyAreSlow) {
  stopped_at("txn.published", [&] { commit_change(); })->kill();
  const uint64_t chunks_before = times_reached("txn.drained_chunk");
  uint64_t commits = 0;
  for (; commits < 30 && hidden_trees() != 0; ++commits) {
    db().update([&](Transaction& transaction) {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      transaction.put(table_, key_of(1999), after()[key_of(1999)]);
    });
  }
  EXPECT_LT(commits, times_reached("txn.drained_chunk") - chunks_before);
  EXPECT_EQ(rows(), after());
}

TEST_F(Large, KilledAfterPublishingItIsFinishedInTheBackgroundOnceItHasSlowedACommit) {
  stopped_at("txn.published", [&] { commit_change(); })->kill();
  // The commit's own share of time ends with its first chunk.
  instrumented::on_step([committer = std::this_thread::get_id()](std::string_view step) {
    if (step == "txn.drained_chunk" && std::this_thread::get_id() == committer)
      std::this_thread::sleep_for(std::chrono::milliseconds(110));
  });
  for (int look = 0; look < 2; ++look) {  // at the first, the dead one still seems to be at work
    db().update([&](Transaction& transaction) {
      std::this_thread::sleep_for(std::chrono::milliseconds(110));
      transaction.put(table_, key_of(1999), after()[key_of(1999)]);
    });
  }
  instrumented::on_step([](std::string_view /*step*/) {});
  Handle handle(path(), options_);
  EXPECT_TRUE(eventually([&] {
    const Handle::LanePtr lane = handle.lane();
    lane->pin(Start::ordered);
    return txn::PublishedSets::read(*lane).oldest_first().empty();
  }));
  // That thread only drains. Later commits free what it has left of the hidden trees.
  EXPECT_TRUE(eventually([&] {
    put(key_of(1999), after()[key_of(1999)]);
    return hidden_trees() == 0;
  }));
  EXPECT_EQ(rows(), after());
}

TEST_F(Large, PausedWhileDrainingItWakesAndDoesNoHarm) {
  const auto child = stopped_at("txn.drained_chunk", [&] { commit_change(); });
  Rows expected = after();
  put(key_of(700), expected[key_of(700)] = "inside the erased range");
  put(key_of(1900), expected[key_of(1900)] = "over a new row");
  db().checkpoint();
  child->resume();
  EXPECT_TRUE(child->succeeds());
  EXPECT_EQ(rows(), expected);
}

TEST_F(Large, APublishedLayerConflictsWithEarlierReadsOfItsKeys) {
  Transaction reader = db().begin();
  reader.put(table_, "copy", reader.get(table_, key_of(1900)).value_or(""));
  const auto child = stopped_at("txn.published", [&] { commit_change(); });
  EXPECT_THAT([&] { reader.commit(); }, FailsWith(Errc::conflict));
}

TEST_F(Large, DrainingIsNoConflict) {
  stopped_at("txn.published", [&] { commit_change(); })->kill();
  put("wait", "until the layer is durable");
  Transaction reader = db().begin();
  reader.put(table_, "count", std::to_string(rows_of(reader, table_).size()));
  db().checkpoint();
  EXPECT_NO_THROW(reader.commit());
}

TEST_F(Large, ALogThatFailsADrainsCommitIsNotBlamedOnTheLayer) {
  stopped_at("txn.published", [&] { commit_change(); })->kill();
  const auto fail = [] { throw Error(Errc::io, "the log failed"); };
  std::atomic<bool> fails_next_wait = false;
  Options options = options_;
  options.interrupted = [&] { return fails_next_wait.exchange(false) && (fail(), false); };
  const std::function<void()> before_its_steps = [&] { fails_next_wait = true; };
  const std::function<void()> after_its_steps = [&] { at_step("txn.chunk_ordered", fail); };
  for (const auto& arm : {before_its_steps, after_its_steps}) {
    Database drainer = Database::open(path(), options);
    at_step("txn.drained_chunk", arm);
    EXPECT_THAT([&] { drainer.checkpoint(); }, FailsWith(Errc::io, "the log failed"));
  }
  EXPECT_EQ(times_reached("txn.layer_failed"), 0);
}

TEST_F(Large, AConflictFoundAfterStagingCommitsNothing) {
  Transaction transaction = db().begin();
  EXPECT_EQ(transaction.get(table_, "flag"), std::nullopt);
  change(transaction);
  at_step("txn.before_publish", [&] { put("flag", "set"); });
  EXPECT_THAT([&] { transaction.commit(); }, FailsWith(Errc::conflict));
  EXPECT_EQ(hidden_trees(), 0);
  EXPECT_EQ(rows().size(), before_.size() + 1);
  EXPECT_FALSE(has_second());
}

TEST_F(Large, ItsAddsDoNotConflictWithOthersMadeMeanwhile) {
  const auto adds = [&](const char* key) {
    return [this, key] { db().update([&](Transaction& other) { other.add(table_, key, 10); }); };
  };
  Transaction transaction = db().begin();
  change(transaction);
  for (const char* key : {"early", "late", "alone"}) transaction.add(table_, key, 1);
  at_step("txn.wrote_layer_chunk", adds("early"));
  at_step("txn.before_publish", adds("late"));
  transaction.commit();
  Snapshot snapshot = db().snapshot();
  EXPECT_EQ(counter_in(snapshot, table_, "early"), 11);
  EXPECT_EQ(counter_in(snapshot, table_, "late"), 11);
  EXPECT_EQ(counter_in(snapshot, table_, "alone"), 1);
}

TEST_F(Large, MoreUndrainedLayerSetsThanFitAreServedInOrder) {
  std::vector<std::unique_ptr<Child>> sleepers;
  Rows expected = before_;
  for (uint64_t round = 0; round < 8; ++round) {
    const Rows changed = numbered_rows(1800 - round * 100, 30, round);
    for (const auto& [key, value] : changed) expected[key] = value;
    sleepers.push_back(stopped_at("txn.published", [&] { load(changed); }));
    db().update([&](Transaction& reader) { EXPECT_EQ(rows_of(reader, table_), expected); });
  }
}

TEST_F(Large, NewcomersLeaveTheLastPlaceToOneThatHasDrainedTwice) {
  std::vector<std::unique_ptr<Child>> sleepers;
  std::function<void()> crowd_in = [&] {
    for (int round = 0; round < 5; ++round)
      sleepers.push_back(stopped_at("txn.published", [&] { load(numbered_rows(1000, 30, round)); }));
    if (sleepers.size() < 20) at_step("txn.before_publish", crowd_in);
  };
  at_step("txn.before_publish", crowd_in);
  const Rows mine = numbered_rows(2000, 30, 7);
  load(mine);
  EXPECT_EQ(times_reached("txn.too_many_layer_sets"), 2);
  EXPECT_EQ(rows(), mine);
}

TEST_F(Large, AnExclusiveTransactionMayBeLarge) {
  Transaction transaction = db().begin_exclusive();
  change(transaction);
  transaction.commit();
  EXPECT_EQ(rows(), after());
}

TEST_F(Large, ADeadBulkLoadersPagesAreFreed) {
  const Table empty = db().table("empty");
  const auto child = stopped_at("txn.bulk_synced", [&] {
    BulkLoader loader = db().bulk_load(empty);
    for (const auto& [key, value] : before_) loader.append(key, value);
    loader.commit();
  });
  EXPECT_EQ(hidden_trees(), 1);
  child->kill();
  EXPECT_EQ(db().snapshot().get(empty, key_of(0)), std::nullopt);
}

// Otherwise validation is slower than a busy database changes, and never catches up.
TEST_F(Large, ValidatingReadsInRandomOrderLoadsEachLeafAFewTimes) {
  std::vector<uint64_t> order;
  for (uint64_t i = 0; i < before_.size(); ++i) {
    if (i % 10 != 0) order.push_back(i);
  }
  std::ranges::shuffle(order, std::mt19937(1));
  Transaction reader = db().begin();
  for (const uint64_t i : order) std::ignore = reader.get(table_, key_of(i));
  reader.put(table_, "result", "1");
  for (uint64_t i = 0; i < before_.size(); i += 10) put(key_of(i), patterned(60, 7));
  const uint64_t before = times_reached("read.mid_copy");
  reader.commit();
  EXPECT_LT(times_reached("read.mid_copy") - before, order.size() / 2);
}

void bulk_load(Database& database, Table table, const Rows& rows) {
  BulkLoader loader = database.bulk_load(table);
  for (const auto& [key, value] : rows) loader.append(key, value);
  loader.commit();
}

TEST_F(Large, ABulkLoadReservesItsPagesInFewSteps) {
  bulk_load(db(), db().table("loaded"), numbered_rows(50'000, 220));
  EXPECT_LT(times_reached("txn.bulk_reserved"), 25);
}

TEST_F(Large, ALoadIsNotCopiedEvenIfOthersWriteBeforeItIsDrained) {
  const Table table = db().table("loaded");
  Rows expected = numbered_rows(20'000, 100);
  const auto child = stopped_at("txn.published", [&] { bulk_load(db(), table, expected); });
  const uint64_t chunks = times_reached("txn.drained_chunk");
  db().update([&](Transaction& writer) { writer.put(table, "late", expected["late"] = "1"); });
  child->kill();
  db().checkpoint();
  EXPECT_LE(times_reached("txn.drained_chunk") - chunks, 2);
  Snapshot snapshot = db().snapshot();
  EXPECT_TRUE(rows_of(snapshot, table) == expected);
}

TEST_F(Large, ARowPutJustBeforeALoadIsPublishedRefusesIt) {
  const Table table = db().table("loaded");
  at_step("txn.before_publish",
          [&] { db().update([&](Transaction& writer) { writer.put(table, "a", ""); }); });
  EXPECT_THAT([&] { bulk_load(db(), table, before_); }, FailsWith(Errc::conflict, "empty"));
  Snapshot snapshot = db().snapshot();
  EXPECT_EQ(rows_of(snapshot, table), (Rows{{"a", ""}}));
}

TEST_F(Large, LoadingADroppedTableAgainUsesItsPagesAndSparesOldSnapshots) {
  uint64_t first_pages = 0;
  for (uint64_t round = 0; round < 6; ++round) {
    const Rows loaded = numbered_rows(2000, round % 2 == 0 ? 150 : 160, round);
    std::optional<Snapshot> old = db().snapshot();
    const std::optional<Table> dropped = old->find_table("reloaded");
    const Rows old_rows = dropped ? rows_of(*old, *dropped) : Rows();
    if (dropped) db().update([&](Transaction& writer) { writer.drop_table(*dropped); });
    const Table table = db().table("reloaded");
    bulk_load(db(), table, loaded);
    db().checkpoint();
    EXPECT_TRUE(!dropped || rows_of(*old, *dropped) == old_rows);
    old = db().snapshot();
    EXPECT_TRUE(rows_of(*old, table) == loaded);
    if (round == 1) first_pages = check(db()).pages;
  }
  EXPECT_LE(check(db()).pages, first_pages * 11 / 10);
}

TEST_F(Large, ALoadFillsScatteredFreePagesAndADeadOneGivesThemBack) {
  load(numbered_rows(4000, 900));
  db().update([&](Transaction& writer) {
    for (uint64_t i = 0; i < 4000; i += 2) writer.erase(table_, key_of(i));
  });
  const Table table = db().table("loaded");
  const Rows loaded = numbered_rows(20, 60'000);
  db().checkpoint();
  const uint64_t pages = check(db()).pages;
  const auto child = stopped_at("txn.bulk_synced", [&] { bulk_load(db(), table, loaded); });
  EXPECT_EQ(hidden_trees(), 1);
  child->kill();
  db().checkpoint();
  EXPECT_EQ(hidden_trees(), 0);
  bulk_load(db(), table, loaded);
  EXPECT_GT(times_reached("txn.bulk_borrowed"), 10);
  EXPECT_EQ(hidden_trees(), 0);
  reopen();
  Snapshot snapshot = db().snapshot();
  EXPECT_TRUE(rows_of(snapshot, table) == loaded);
  EXPECT_LE(check(db()).pages, pages * 101 / 100);
}

using LargeByDefault = Api;

TEST_F(LargeByDefault, AMegabyteValueTakesOneCommit) {
  const std::string value = patterned(1 << 20, 1);
  put("a", value);
  put("a", value);
  EXPECT_EQ(times_reached("txn.large"), 0);
  put("b", patterned(10 << 20, 2));
  EXPECT_TRUE(rows() == (Rows{{"a", value}, {"b", patterned(10 << 20, 2)}}));
}

TEST_F(LargeByDefault, LargeValuesUseWhatADeadWriterLeftAndThenLengthenTheFile) {
  const Rows values = numbered_rows(100, 100'000);
  const auto child = stopped_at("txn.layer_built", [&] { load(values); });
  child->kill();
  db().checkpoint();
  load(values);
  EXPECT_GT(times_reached("txn.bulk_borrowed"), 0);
  put("more", patterned(20 << 20, 1));
  reopen();
  Rows expected = values;
  expected["more"] = patterned(20 << 20, 1);
  EXPECT_TRUE(rows() == expected);
}

TEST_F(LargeByDefault, ThousandsOfTablesComeAndGoAtomically) {
  constexpr uint64_t count = 3000;
  const auto create_all = [&](Transaction& transaction) {
    for (uint64_t i = 0; i < count; ++i) transaction.put(transaction.create_table(key_of(i)), "i", key_of(i));
  };
  stopped_at("txn.published", [&] { db().update(create_all); })->kill();
  db().update([&](Transaction& transaction) {
    ASSERT_EQ(transaction.table_names().size(), count + 1);
    for (uint64_t i = 0; i < count; ++i) {
      const Table table = transaction.create_table(key_of(i));
      ASSERT_EQ(transaction.get(table, "i"), key_of(i));
      transaction.drop_table(table);
    }
  });
  EXPECT_THAT(db().snapshot().table_names(), testing::ElementsAre("main"));
}

}  // namespace
}  // namespace wharf::test
