#include <sys/mount.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>
#include <utility>

#include "base/fail.h"
#include "base/scope_exit.h"
#include "operations/fixture.h"

namespace wharf::test {
namespace {

using namespace std::chrono_literals;

class Compact : public TinyApi {
 protected:
  // Leaves rows of every size at the end of a file that is mostly free, in many small holes.
  void SetUp() override {
    put_rows(db(), "bulk", numbered_rows(1500, 900));
    Rows kept = numbered_rows(600, 100);
    for (uint64_t index = 0; index < 24; ++index)
      kept[key_of(index * 25)] = patterned(index * index * 60, index);
    load(kept);
    db().update([&](Transaction& transaction) {
      const Table bulk = transaction.create_table("bulk");
      for (uint64_t index = 0; index < 1500; ++index) {
        if (index % 7 != 0) transaction.erase(bulk, key_of(index));
      }
    });
    db().checkpoint();
    expected_ = now();
    size_before_ = fs::file_size(path());
  }

  Contents now() { return contents_of(db().snapshot()); }
  CompactReport run(CompactOptions options = {}) {
    options.pace = full_speed;
    return compact(db(), options);
  }

  // Our handle comes only once it has stopped.
  std::unique_ptr<Child> stop_lone_compactor_at(const std::string& step) {
    db().close();
    auto compactor = stop_child_at(step, [&] {
      Database database = Database::open(path(), options_);
      compact(database, {.pace = full_speed});
    });
    reopen();
    return compactor;
  }

  uint64_t space_taken() const {
    struct stat status {};
    EXPECT_EQ(stat(path().c_str(), &status), 0);
    return status.st_blocks * 512;
  }

  void expect_intact() {
    EXPECT_TRUE(now() == expected_);
    expect_sound(db());
  }

  void bulk_load(const std::string& name, uint64_t rows) {
    BulkLoader loader = db().bulk_load(db().table(name));
    for (const auto& [key, value] : expected_[name] = numbered_rows(rows, 300, 7)) loader.append(key, value);
    loader.commit();
  }

  Contents expected_;
  uint64_t size_before_ = 0;
};

TEST_F(Compact, ShrinksTheFileAndKeepsEveryRow) {
  const CompactReport report = run();
  const uint64_t size = fs::file_size(path());  // a background sweep may have added a little since
  EXPECT_THAT(report.file_bytes_after, testing::AllOf(testing::Le(size), testing::Gt(size * 9 / 10)));
  EXPECT_LT(less_headroom(size, path()), size_before_ / 2);
  const CheckReport checked = check(db());
  EXPECT_LT(checked.free_pages, checked.pages / 10);
  expect_intact();
  reopen();
  expect_intact();
}

// No sweep falls due, so a background thread seldom makes the file longer meanwhile.
TEST_F(Compact, ReportsTheExactLengths) {
  options_.log_bytes_max = 512 << 20;
  options_.geometry.checkpoint_bytes = 64 << 20;
  reopen();
  const auto disturbed = std::make_shared<std::atomic<bool>>();
  instrumented::on_step([disturbed, compacting = std::this_thread::get_id()](std::string_view step) {
    if (step == "room.before_allocate" && std::this_thread::get_id() != compacting) *disturbed = true;
  });
  for (int round = 0; round < 20; ++round, reopen(), *disturbed = false) {
    const uint64_t before = fs::file_size(path());
    const CompactReport report = run();
    const uint64_t after = fs::file_size(path());
    if (*disturbed) continue;
    EXPECT_EQ(report.file_bytes_before, before);
    EXPECT_EQ(report.file_bytes_after, after);
    return;
  }
  FAIL() << "every round was disturbed";
}

TEST_F(Compact, CanLeaveTheLengthAndStillGiveTheSpaceBack) {
  run({.shorten_file = false});
  EXPECT_LT(space_taken(), size_before_ / 2);
  reopen();
  EXPECT_GE(fs::file_size(path()), size_before_);
  expect_intact();
  EXPECT_LT(less_headroom(run().file_bytes_after, path()), size_before_ / 2);
}

TEST_F(Compact, WorksBesideLiveWriters) {
  const BusyWriter first(path(), options_, 1);
  const BusyWriter second(path(), options_, 2);
  for (int round = 0; round < 3; ++round) {
    await_commits(db(), 300);
    run();
    const Contents contents = now();
    BusyWriter::expect_balanced(contents);
    EXPECT_TRUE(contents.at("main") == expected_.at("main") && contents.at("bulk") == expected_.at("bulk"));
    expect_sound(db());
  }
}

TEST_F(Compact, LeavesAnOlderSnapshotItsPages) {
  {
    Snapshot old = Database::open(path(), options_).snapshot();
    EXPECT_THAT([&] { run({.snapshot_wait = 20ms}); }, FailsWith(Errc::busy, "older snapshot"));
    EXPECT_TRUE(contents_of(std::move(old)) == expected_);
  }
  EXPECT_LT(less_headroom(run().file_bytes_after, path()), size_before_ / 2);
  expect_intact();
}

TEST_F(Compact, ATransactionThatReadAMovedLeafStillConflictsWithALaterChange) {
  Transaction reader = db().begin();
  reader.put(table_, "copy", reader.get(table_, key_of(599)).value_or(""));
  EXPECT_THAT([&] { run({.snapshot_wait = 0s}); }, FailsWith(Errc::busy));
  put(key_of(599), "changed");
  EXPECT_THAT([&] { reader.commit(); }, FailsWith(Errc::conflict));
}

TEST_F(Compact, MovingWhatATransactionReadIsNoConflict) {
  Transaction reader = db().begin();
  reader.put(table_, "count", std::to_string(rows_of(reader, table_).size()));
  EXPECT_THAT([&] { run({.snapshot_wait = 0s}); }, FailsWith(Errc::busy));
  EXPECT_NO_THROW(reader.commit());
}

TEST_F(Compact, DroppedPagesThatComeBackAreNotServedFromCachesOrByRecovery) {
  Options roomy = options_;
  roomy.geometry.cache_pages = 10'000;
  crash_after(path(), roomy, [&](Database& database) {
    compact(database, {.pace = full_speed});
    BulkLoader loader = database.bulk_load(database.table("loaded"));
    for (const auto& [key, value] : expected_["loaded"] = numbered_rows(6000, 300, 7))
      loader.append(key, value);
    loader.commit();
    EXPECT_TRUE(contents_of(database.snapshot()) == expected_);
  });
  expected_["loaded"] = numbered_rows(6000, 300, 7);
  copy_database(path(), path() + "-copy");
  EXPECT_TRUE(contents_of(path() + "-copy") == expected_);
  expect_intact();
}

TEST_F(Compact, WaitsForACheckpointerThatIsPausedBeforeWritingOldBytes) {
  put(key_of(599), expected_["main"][key_of(599)] = "in the tail");
  const auto checkpointer = stop_child_at("checkpoint.before_write", [&] { db().checkpoint(); });
  EXPECT_THAT([&] { run({.snapshot_wait = 50ms}); }, FailsWith(Errc::busy, "paused checkpointer"));
  checkpointer->resume();
  EXPECT_TRUE(checkpointer->succeeds());
  EXPECT_LT(less_headroom(run().file_bytes_after, path()), size_before_ / 2);
  bulk_load("loaded", 6000);
  expect_intact();
}

TEST_F(Compact, BesideAnotherHandleGivesTheSpaceBackAndLeavesTheTruncateToTheLastClose) {
  Child compactor([&] {
    instrumented::on_step([](std::string_view step) {
      if (step == "compact.before_truncate") raise(SIGKILL);
    });
    run();
  });
  EXPECT_TRUE(compactor.succeeds());
  EXPECT_LT(space_taken(), size_before_ / 2);
  EXPECT_GE(fs::file_size(path()), size_before_);
  put(key_of(599), expected_["main"][key_of(599)] = "changed");
  db().close();
  EXPECT_LT(less_headroom(fs::file_size(path()), path()), size_before_ / 2);
  EXPECT_FALSE(fs::exists(path() + "-commits"));
  reopen();
  expect_intact();
}

// Such as another closer, which is a user while it checkpoints.
TEST_F(Compact, TheLastCloserShortensTheFileOnceAPassingUserHasGone) {
  EXPECT_TRUE(Child([&] { run(); }).succeeds());
  Child visitor([&] {
    raise(SIGSTOP);
    const Database database = Database::open(path(), options_);
    raise(SIGSTOP);
    raise(SIGKILL);
  });
  ASSERT_TRUE(visitor.stops());
  int moves = 0;
  instrumented::on_step([&](std::string_view step) {
    if (moves == 2 || !step.starts_with(moves == 0 ? "compact.looks_for_others" : "close.")) return;
    visitor.resume();
    EXPECT_TRUE(++moves == 1 ? visitor.stops() : visitor.is_killed());
  });
  db().close();
  instrumented::on_step(nullptr);
  EXPECT_EQ(moves, 2);
  EXPECT_LT(less_headroom(fs::file_size(path()), path()), size_before_ / 2);
  EXPECT_FALSE(fs::exists(path() + "-commits"));
  reopen();
  expect_intact();
}

TEST_F(Compact, ANewcomersCommitsGoOnWhileItIsPausedBeforeTheTruncateAndOutlastThat) {
  const auto compactor = stop_lone_compactor_at("compact.before_truncate");
  bulk_load("meanwhile", 20);
  expect_intact();
  compactor->resume();
  EXPECT_TRUE(compactor->succeeds());
  db().checkpoint();
  expect_intact();
}

TEST_F(Compact, NoCommitCountsOnRoomThatItsTruncateWillTake) {
  const auto compactor = stop_lone_compactor_at("compact.before_truncate");
  Options impatient = options_;
  impatient.timeout = 1s;
  const auto outgrow_the_headroom = [&] {
    const Database database = Database::open(path(), impatient);
    for (int table = 0; table < 100; ++table) {
      put_rows(database, concat("early ", table), numbered_rows(20, 900));
      expected_[concat("early ", table)] = numbered_rows(20, 900);
    }
  };
  EXPECT_THAT(outgrow_the_headroom, FailsWith(Errc::busy, "a compaction to shorten the file"));
  const auto writer =
      stop_child_at("commit.waits_for_truncate", [&] { put_rows(db(), "more", numbered_rows(150, 900)); });
  expected_["more"] = numbered_rows(150, 900);
  writer->resume();
  compactor->resume();
  EXPECT_TRUE(writer->succeeds());
  EXPECT_TRUE(compactor->succeeds());
  db().checkpoint();
  expect_intact();
}

TEST_F(Compact, AKillBeforeTheTruncateHoldsUpNobody) {
  stop_lone_compactor_at("compact.before_truncate")->kill();
  bulk_load("loaded", 3000);
  expect_intact();
}

TEST_F(Compact, ACheckpointWaitsForItsTruncateAndEndsNoSnapshot) {
  const auto compactor = stop_lone_compactor_at("compact.before_truncate");
  Snapshot old = db().snapshot();
  const Contents before = expected_;
  put(key_of(599), expected_["main"][key_of(599)] = "changed");
  Options impatient = options_;
  impatient.timeout = 300ms;
  EXPECT_THAT([&] { Database::open(path(), impatient).checkpoint(); }, FailsWith(Errc::busy));
  compactor->resume();
  EXPECT_TRUE(compactor->succeeds());
  db().checkpoint();
  EXPECT_TRUE(contents_of(std::move(old)) == before);
  expect_intact();
}

TEST_F(Compact, StillShrinksTheFileIfWritersAddPagesPastItsTail) {
  const auto compactor = stop_child_at("compact.reserved_tail", [&] { run(); });
  bulk_load("loaded", 300);
  compactor->resume();
  EXPECT_TRUE(compactor->succeeds());
  EXPECT_LT(space_taken(), size_before_ * 2 / 3);
  reopen();
  EXPECT_LT(less_headroom(fs::file_size(path()), path()), size_before_ * 2 / 3);
  expect_intact();
}

TEST_F(Compact, ClosesTheHolesThatChangesHaveLeftAndStaysSmall) {
  for (uint64_t round = 0; round < 40; ++round) {
    Rows some;
    for (uint64_t index = round % 7; index < 600; index += 7)
      some[key_of(index)] = expected_["main"][key_of(index)] = patterned(100, round);
    load(some);
    db().checkpoint();
  }
  const uint64_t bytes = run().file_bytes_after;
  backup(db(), path() + "-backup");
  restore({path() + "-backup"}, path() + "-afresh");
  put_rows(Database::open(path() + "-afresh"), "another", {});  // which gives it its room for checkpoints
  EXPECT_LT(bytes, fs::file_size(path() + "-afresh") * 11 / 10);
  for (int round = 0; round < 3; ++round) {
    put(key_of(1), expected_["main"][key_of(1)] = patterned(100, round));
    reopen();
  }
  EXPECT_LT(fs::file_size(path()), bytes * 21 / 20);
  expect_intact();
}

// It sleeps between a checkpoint step that lacked room and its next try, and the disk has room again meanwhile.
TEST_F(Compact, ExpiresNoSnapshotThatBeganAfterItLackedRoom) {
  const Table table = db().table("late");
  const auto compact_and_read = [&] {
    std::optional<Snapshot> late;
    bool moving = false;
    bool failed = false;
    std::optional<std::string> seen;
    instrumented::on_step([&, compacting = std::this_thread::get_id()](std::string_view step) {
      if (std::this_thread::get_id() != compacting) return;
      moving |= step == "compact.moves_blocks";
      if (moving && step == "checkpoint.before_reset" && !std::exchange(failed, true)) {
        Database other = Database::open(path(), options_);
        other.update([&](Transaction& transaction) { transaction.put(table, "key", "seen"); });
        late = Database::open(path(), options_).snapshot();
        other.update([&](Transaction& transaction) { transaction.put(table, "key", "later"); });
        other.checkpoint();
        throw Error(Errc::no_space, "the disk was full");
      }
      if (!late || step != "compact.published") return;
      Snapshot snapshot = std::exchange(late, {}).value();
      seen = snapshot.get(table, "key");
    });
    Database database = Database::open(path(), options_);
    compact(database, {.pace = full_speed});
    EXPECT_EQ(seen, "seen");
  };
  EXPECT_TRUE(Child(compact_and_read).succeeds());
}

class CompactOnAFullDisk : public Compact {
 protected:
  // True if a checkpoint step found no room, which depends on what the background sweeps happened to leave free.
  bool fill_erase_and_compact(const TempDir& small) {
    bool was_tight = false;
    // Another program takes whatever the log gives back, whenever it does.
    const auto fill_disk = [&] {
      std::ofstream(small.file("other"), std::ios::app) << std::string(2 << 20, 'x');
    };
    instrumented::on_step([&](std::string_view step) {
      if (!step.starts_with("compact.") || was_tight) return;
      was_tight = step == "compact.tight";
      fill_disk();
    });
    const ScopeExit unhook([]() noexcept { instrumented::on_step(nullptr); });
    Database database = Database::open(small.file(), options_);
    uint64_t rows = 0;
    const auto put_until_full = [&] {
      for (;; ++rows) put_rows(database, "t", {{key_of(rows), patterned(900, rows)}});
    };
    EXPECT_THAT(put_until_full, FailsWith(Errc::no_space));
    fill_disk();
    Rows kept;
    for (uint64_t row = 0; row < rows; ++row) {
      if (row % 4 == 0)
        kept[key_of(row)] = patterned(900, row);
      else
        database.update([&](Transaction& change) { change.erase(change.create_table("t"), key_of(row)); });
    }
    const CompactReport report = compact(database, {.pace = full_speed});
    EXPECT_LT(less_headroom(report.file_bytes_after, small.file()), report.file_bytes_before / 2);
    EXPECT_TRUE(contents_of(database.snapshot()).at("t") == kept);
    expect_sound(database);
    return was_tight;
  }
};

// Every round must be right, and one must meet the hard case.
TEST_F(CompactOnAFullDisk, WorksEvenWithNoRoomForACheckpointStep) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  const TempDir small;
  const auto rounds = [&] {
    enter_private_mounts();
    for (int round = 0; round < 20; ++round) {
      ASSERT_EQ(mount("none", small.path().c_str(), "tmpfs", 0, "size=6m"), 0);  // over the last
      if (fill_erase_and_compact(small)) return;
    }
    FAIL() << "no piece ever lacked room";
  };
  EXPECT_TRUE(Child(rounds).succeeds());
}

class CompactAtStep : public Compact, public testing::WithParamInterface<const char*> {
 protected:
  void grow() {
    put_rows(db(), "more", expected_["more"] = numbered_rows(1500, 1500));
    bulk_load("loaded", 1000);
    db().checkpoint();
  }
};

TEST_P(CompactAtStep, OthersGrowTheFileWhileItIsPausedAndItWakesHarmlessly) {
  const auto compactor = stop_child_at(GetParam(), [&] { run(); });
  grow();
  compactor->resume();
  EXPECT_TRUE(compactor->succeeds());
  expect_intact();
}

TEST_P(CompactAtStep, KilledItLosesNoPage) {
  stop_child_at(GetParam(), [&] { run(); })->kill();
  expect_intact();
  EXPECT_LT(less_headroom(run().file_bytes_after, path()), size_before_ / 2);
  grow();
  expect_intact();
}

INSTANTIATE_TEST_SUITE_P(Each, CompactAtStep,
                         testing::Values("compact.scrubbed_nodes", "compact.moved", "compact.long_value",
                                         "compact.reserved_tail", "compact.dropped_groups",
                                         "compact.published", "compact.before_punch", "compact.wrote_zeros",
                                         "compact.gave_up_tail", "compact.scrubbed_free_pages"),
                         [](const auto& step) { return std::string(step.param).substr(sizeof "compact"); });

}  // namespace
}  // namespace wharf::test
