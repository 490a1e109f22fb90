// What checkpoints need of the disk, and of handles that do not stay.
#include <sys/mount.h>
#include <sys/stat.h>

#include <deque>
#include <fstream>

#include "checkpoint/doubtful_blocks.h"
#include "handle/again_if_expired.h"
#include "handle/handle.h"
#include "log/second_copy.h"
#include "operations/fixture.h"

namespace wharf::test {
namespace {

constexpr uint64_t row_count = 10'000;

class Checkpoints : public testing::Test {
 protected:
  Database open() const { return Database::open(path_, options_); }

  // Ten rows, all over the table.
  static void overwrite(const Database& database, uint64_t turn) {
    Rows rows;
    for (uint64_t index = 0; index < 10; ++index)
      rows[key_of((turn * 10 + index) * 997 % row_count)] = patterned(100, row_count + turn);
    put_rows(database, "t", rows);
  }

  static void overwrite(const Database& database, uint64_t first_turn, uint64_t end) {
    for (uint64_t turn = first_turn; turn < end; ++turn) overwrite(database, turn);
  }

  static void drop(Database database, const char* table) {
    database.update([&](Transaction& txn) { txn.drop_table(txn.create_table(table)); });
  }

  static void erase(Database database, const char* table, uint64_t first, uint64_t end) {
    database.update([&](Transaction& txn) {
      txn.erase(txn.create_table(table), Range{key_of(first), key_of(end)});
    });
  }

  void load() const {
    const Database database = open();
    const Rows all = numbered_rows(row_count, 100);
    for (auto row = all.begin(); row != all.end(); std::advance(row, 100))
      put_rows(database, "t", {row, std::next(row, 100)});
  }

  TempDir dir_;
  std::string path_ = dir_.file();
  Options options_{.geometry = Geometry::tiny()};
};

TEST_F(Checkpoints, AreFinishedByHandlesThatCommitOnceAndClose) {
  load();
  Database idle = open();
  for (uint64_t turn = 0; turn < 1000; ++turn) {
    overwrite(open(), turn);
    ASSERT_LT(idle.stats().backlog_bytes, 1 << 20) << "after " << turn;
  }
}

TEST_F(Checkpoints, SessionsThatCommitOnceAndDieDoNotAddUp) {
  for (uint64_t turn = 0; turn < 40; ++turn)
    crash_after(path_, options_, [&](Database& database) { put_rows(database, "t", {{key_of(turn), "v"}}); });
  EXPECT_LE(fs::file_size(path_ + "-commits"), 8 * segment_stride(options_.geometry.segment_bytes));
  EXPECT_EQ(contents_of(path_, options_)["t"].size(), 40);
}

// Each session leaves a segment that is mostly unused, so an opener soon checkpoints alone. Its checkpoint steps could take
// any room that is free.
TEST_F(Checkpoints, OfARecoveryStartOnlyOnceTheSideFilesHaveTheirRoom) {
  options_.geometry.checkpoint_bytes = 128 << 20;  // or each first commit would make a late sweep
  Shared<std::atomic<uint64_t>> at_checkpoint;
  instrumented::on_step([&](std::string_view step) {
    if (step == "open.checkpoints_alone") *at_checkpoint = fs::file_size(path_ + "-note");
  });
  for (uint64_t session = 0; *at_checkpoint == 0 && session < 40; ++session) {
    EXPECT_TRUE(Child([&] {
                  const Database database = open();
                  put_rows(database, "t", {{key_of(session), "v"}});
                  raise(SIGKILL);
                }).is_killed());
  }
  instrumented::on_step(nullptr);
  EXPECT_EQ(*at_checkpoint, fs::file_size(path_ + "-note"));
}

TEST_F(Checkpoints, ASessionDoesNotAllocateTheWholeFileAgain) {
  load();
  const Handle handle(path_, options_);
  EXPECT_GT(handle.log().region()->checkpoint.room.blocks_allocated.load() * options_.geometry.page_bytes,
            row_count * 100);
}

TEST_F(Checkpoints, CountOnNoAllocationThatACompactionHasUndone) {
  load();
  const Handle handle(path_, options_);
  const Region& region = handle.log().region();
  restore_reserve(region, handle.files());
  const auto& allocated = region->checkpoint.room.blocks_allocated;
  const auto first = static_cast<uint32_t>(allocated.load());
  instrumented::on_step([&, once = true](std::string_view step) mutable {
    if (step != "room.allocated" || !std::exchange(once, false)) return;
    ASSERT_TRUE(try_give_up(region, {first, UINT32_MAX - first}));
    fs::resize_file(path_, uint64_t{first} * region.page_bytes());
    settle_doubt(region, handle.files());
  });
  grow_ahead(region, handle.files());
  instrumented::on_step(nullptr);
  EXPECT_GT(allocated.load(), first);
  EXPECT_GE(fs::file_size(path_), allocated.load() * region.page_bytes());
}

TEST_F(Checkpoints, ThatKeepOldVersionsLeaveTheReserveAlone) {
  load();
  const Handle witness(path_, options_);
  Database database = open();
  std::vector<Snapshot> snapshots;
  for (uint64_t turn = 0; turn < 1000; ++turn) {
    if (turn % 250 == 0) snapshots.push_back(database.snapshot());
    overwrite(database, turn);
  }
  database.checkpoint();
  constexpr uint64_t image_blocks = 8;
  const uint64_t end = witness.log().region()->checkpoint.room.end.load();
  EXPECT_GE(fs::file_size(path_) / options_.geometry.page_bytes, end + 5 * image_blocks);
}

TEST_F(Checkpoints, TransactionsThatAreOpenTogetherAndCommitInTurnShareTheirStagingSpace) {
  Database database = open();
  const Table table = database.table("t");
  const Handle witness(path_, options_);
  std::deque<Transaction> transactions;
  for (uint64_t turn = 0; turn < 300; ++turn)
    transactions.emplace_back(database.begin()).put(table, "k", patterned(20'000, turn));
  for (; !transactions.empty(); transactions.pop_front()) transactions.front().commit();
  EXPECT_LT(witness.log().region()->handles.staging_bytes.load(), 300 * 20'000 * 37 / 100);
}

TEST_F(Checkpoints, AndManyFillersKeepTheLogWithinItsCap) {
  options_.geometry.segment_bytes = 1 << 20;
  options_.log_bytes_max = 16 << 20;
  const Database database = open();
  const Handle handle(path_, options_);
  SegmentFiller filler(handle.log().region(), handle.log().segments());
  for (uint64_t turn = 0; turn < 100; ++turn) {
    put_rows(database, "t", {{"k", patterned(100'000, turn)}});
    for (int opener = 0; opener < 12; ++opener) filler.step();
  }
  EXPECT_LE(fs::file_size(path_ + "-commits"),
            options_.log_bytes_max + 2 * segment_stride(options_.geometry.segment_bytes));
}

// The parameter is whether each try has a handle of its own.
class WritersThatNeverWait : public Checkpoints, public testing::WithParamInterface<bool> {};

TEST_P(WritersThatNeverWait, GetRoomOnceTheLogHasBeenFull) {
  options_.log_bytes_max = 8 * segment_stride(options_.geometry.segment_bytes);
  options_.timeout = {};
  const Database lasting = open();
  put_rows(lasting, "t", {});
  uint64_t commits = 0;
  const auto commit = [&] {
    return !caught(
        [&] {
          put_rows(GetParam() ? open() : lasting, "t", {{key_of(commits % 10), patterned(10'000, commits)}});
          ++commits;
        },
        Errc::busy, Errc::outcome_unknown);
  };
  for (int spell = 0; spell < 5; ++spell) {
    instrumented::on_step([](std::string_view step) {
      if (step == "checkpoint.before_write") fail(Errc::io, "test", "no checkpoint until the log is full");
    });
    while (commit()) {
    }
    instrumented::on_step(nullptr);
    const uint64_t wanted = commits + 20;
    ASSERT_TRUE(eventually([&] { return commit() && commits >= wanted; }));
  }
}

INSTANTIATE_TEST_SUITE_P(Handles, WritersThatNeverWait, testing::Bool());

// The database has a disk of its own, in a child.
class SmallDisk : public Checkpoints {
 protected:
  SmallDisk() { options_.geometry.checkpoint_bytes = 128 << 20; }

  void SetUp() override {
    if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  }

  void on_disk(const char* size, const std::function<void()>& body) {
    EXPECT_TRUE(Child([&] {
                  enter_private_mounts();
                  ASSERT_EQ(mount("none", dir_.path().c_str(), "tmpfs", 0, size), 0);
                  load();
                  body();
                  expect_sound(open());
                }).succeeds());
  }

  void fill_disk() const {
    std::ofstream other(dir_.file("other"));
    while (other << std::string(4096, 'x') << std::flush) {
    }
  }

  static void insert_until_full(const Database& database, uint64_t rows_each) {
    const auto insert = [&] {
      for (uint64_t next = 0;;) {
        Rows rows;
        for (uint64_t row = 0; row < rows_each; ++row, ++next) rows[key_of(next)] = patterned(900, next);
        put_rows(database, concat("more ", rows_each), rows);
      }
    };
    EXPECT_THAT(insert, FailsWith(Errc::no_space));
  }

  static void fill_last_pages(const Database& database) {
    const auto insert = [&] {
      for (uint64_t row = row_count;; ++row) put_rows(database, "t", {{key_of(row), patterned(100, row)}});
    };
    EXPECT_THAT(insert, FailsWith(Errc::no_space));
  }

  // It has reserved all the pages for a value, and has filled few. They leave a gap once it is killed.
  std::unique_ptr<Child> stopped_load() const {
    return stop_child_at("txn.queued_image", [&] {
      Database database = open();
      database.bulk_load(database.table("loaded")).append("k", patterned(3 << 20, 0));
    });
  }

  void expect_overwrites_on_a_disk_that_fills() const {
    Database database = open();
    overwrite(database, 0);
    fill_disk();
    overwrite(database, 1, 1000);
    database.checkpoint();
  }
};

TEST_F(SmallDisk, TakesOverwritesForEver) {
  on_disk("size=6m", [&] {
    const Database database = open();
    overwrite(database, 0, 6000);
  });
}

TEST_F(SmallDisk, ThatFillsBeforeASessionsFirstCheckpointTakesOverwritesToo) {
  on_disk("size=12m", [&] {
    Database database = open();
    overwrite(database, 0);
    fill_disk();
    overwrite(database, 1, 300);
    database.checkpoint();
  });
}

TEST_F(SmallDisk, ThatFillsWhileTheLogHasPutOffItsReserveTakesOverwritesOrACleanClose) {
  on_disk("size=40m", [&] {
    for (const uint64_t later_commits : {0, 300}) {
      Database database = open();
      put_rows(database, "t", {{key_of(0), concat(later_commits)}});
      EXPECT_LE(fs::file_size(path_ + "-commits"), segment_stride(options_.geometry.segment_bytes));
      fill_disk();
      overwrite(database, 0, later_commits);
      database.close();
      EXPECT_FALSE(fs::exists(path_ + "-commits"));
      fs::remove(dir_.file("other"));
    }
  });
}

// The crashed session has grown into its headroom, so its log had the only room for the next one.
TEST_F(SmallDisk, ThatFillsAfterARecoveryHasEmptiedTheLogTakesAnOverwrite) {
  on_disk("size=24m", [&] {
    crash_after(path_, options_,
                [](Database& database) { put_rows(database, "more", numbered_rows(3000, 900)); });
    instrumented::always_choose("open.without_reserve");
    Database database = open();
    instrumented::always_choose(nullptr);
    fill_disk();
    overwrite(database, 0);
  });
}

TEST_F(SmallDisk, ThatFillsAfterAnOpenerHasRemovedADeadClosersLogTakesAnOverwrite) {
  on_disk("size=12m", [&] {
    fill_disk();
    stop_child_at("close.withdrawn", [&] { overwrite(open(), 0); }).reset();
    const Database database = open();
    fill_disk();
    overwrite(database, 1);
  });
}

// The parameter is how many times the main file has given up space.
class SmallDiskAndADeadLender : public SmallDisk, public testing::WithParamInterface<int> {};

TEST_P(SmallDiskAndADeadLender, TakesAnEraseThoughOthersTookWhatWasFreeAtThatMoment) {
  on_disk("size=12m", [&] {
    fill_disk();
    EXPECT_TRUE(Child([&] {
                  instrumented::on_step([left = GetParam()](std::string_view step) mutable {
                    if (step == "compact.gave_back" && --left == 0) raise(SIGKILL);
                  });
                  overwrite(open(), 0);
                }).is_killed());
    fill_disk();
    erase(open(), "t", 0, 10);
  });
}

INSTANTIATE_TEST_SUITE_P(Pieces, SmallDiskAndADeadLender, testing::Values(1, 3, 5));

TEST_F(SmallDisk, ThatIsFullGetsNoneOfTheHeadroomThatTheLogLeaves) {
  on_disk("size=80m", [&] {
    const std::string path = dir_.file("large");
    put_rows(Database::open(path), "t", numbered_rows(2000, 1000));
    fill_disk();
    const Database database = Database::open(path);
    put_rows(database, "t", {{key_of(0), patterned(1000, 1)}});
    EXPECT_EQ(fs::space(dir_.path()).available, 0);
  });
}

TEST_F(SmallDisk, ThatFillsAfterARestoreTakesOverwrites) {
  on_disk("size=12m", [&] {
    {
      Database database = open();
      backup(database, dir_.file("backup"), {.pace = full_speed});
    }
    restore({dir_.file("backup")}, path_ = dir_.file("restored"));
    expect_overwrites_on_a_disk_that_fills();
  });
}

TEST_F(SmallDisk, ThatFillsAfterASparseCopyTakesOverwrites) {
  on_disk("size=12m", [&] {
    {
      Database database = open();
      overwrite(database, 0, 1000);
      compact(database, {.pace = full_speed});
    }
    const std::string original = std::exchange(path_, dir_.file("copy"));
    ASSERT_EQ(std::system(concat("cp --sparse=always ", original, " ", path_).c_str()), 0);
    expect_overwrites_on_a_disk_that_fills();
    struct stat status {};
    ASSERT_EQ(stat(path_.c_str(), &status), 0);
    EXPECT_GE(status.st_blocks * 512, less_headroom(status.st_size, path_));
  });
}

TEST_F(SmallDisk, TakesOverwritesAfterSessionsThatWereRefusedAndDied) {
  on_disk("size=6m", [&] {
    insert_until_full(open(), 10);
    for (int session = 0; session < 2; ++session)
      crash_after(path_, options_, [&](Database& database) { insert_until_full(database, 40); });
    const Database database = open();
    overwrite(database, 0, 20);
  });
}

// The hook leaves the shared state as a sweep does that gets a segment between a refusal and its cure.
TEST_F(SmallDisk, TakesAnOverwriteThoughAnotherHasFoundRoomInTheLogSinceItsRefusal) {
  on_disk("size=12m", [&] {
    fill_disk();
    const Database database = open();
    const Handle witness(path_, options_);
    instrumented::on_step([&](std::string_view step) {
      if (step == "commit.disk_full") witness.log().region()->segments.lacks_space.set(0);
    });
    EXPECT_NO_THROW(overwrite(database, 0));
    instrumented::on_step(nullptr);
  });
}

TEST_F(SmallDisk, ThatIsFullTakesOverwritesBesideAPausedWriter) {
  on_disk("size=12m", [&] {
    const Database database = open();
    const std::unique_ptr<Child> writer = stop_child_at("flush.before_write", [&] { overwrite(open(), 0); });
    overwrite(database, 1);
    fill_disk();
    overwrite(database, 2, 1000);
  });
}

TEST_F(SmallDisk, ThatALoadHasFilledGetsItsSpaceBack) {
  on_disk("size=12m", [&] {
    Database database = open();
    EXPECT_THAT([&] { database.bulk_load(database.table("loaded")).append("k", patterned(20 << 20, 0)); },
                FailsWith(Errc::no_space));
    const CompactReport report = compact(database, {.pace = full_speed});
    EXPECT_LT(report.file_bytes_after, report.file_bytes_before / 2);
  });
}

// The parameter is the step before its call. Rows are committed while it is paused there.
class SmallDiskAndALateCompaction : public SmallDisk, public testing::WithParamInterface<const char*> {};

TEST_P(SmallDiskAndALateCompaction, ThatDiesAfterItsCallLeavesCommitsTheirRoom) {
  options_.geometry.segment_bytes = 1 << 20;  // one punch then takes all, and no checkpoint falls due
  on_disk("size=32m", [&] {
    {
      Database database = open();
      put_rows(database, "old", numbered_rows(600, 900));
      database.checkpoint();
      drop(database, "old");
    }
    Child compactor([&] {
      instrumented::on_step([is_late = false](std::string_view step) mutable {
        if (step == GetParam() && !std::exchange(is_late, true)) raise(SIGSTOP);
        if (step == "compact.gave_back" && is_late) raise(SIGKILL);
      });
      Database database = open();
      compact(database, {.pace = full_speed});
    });
    ASSERT_TRUE(compactor.stops());
    Database database = open();
    Options brief = options_;
    brief.timeout = std::chrono::milliseconds(500);
    const Database impatient = Database::open(path_, brief);
    unrecorded(
        "only the file's size matters",
        [&] {
          for (uint64_t row = 0; row < 400; ++row)
            put_rows(impatient, "new", {{key_of(row), patterned(900, row)}});
        },
        Errc::busy, Errc::outcome_unknown);
    compactor.resume();
    ASSERT_TRUE(compactor.is_killed());
    const Handle witness(path_, options_);
    EXPECT_GE(witness.files().main().status().allocated / options_.geometry.page_bytes,
              blocks_to_keep(witness.log().region(), {}) * 9 / 10);  // which counts a refused commit too
    fill_disk();
    database.checkpoint();
    overwrite(database, 0, 300);
    database.checkpoint();
  });
}

INSTANTIATE_TEST_SUITE_P(Calls, SmallDiskAndALateCompaction,
                         testing::Values("compact.before_punch", "compact.before_truncate"));

// Old versions take the blocks of the groups that it dropped, and new rows take their pages.
TEST_F(SmallDisk, HasRoomForThePagesThatAKilledCompactionHadDropped) {
  options_.geometry.segment_bytes = 1 << 20;
  on_disk("size=96m", [&] {
    Database database = open();
    put_rows(database, "kept", numbered_rows(2000, 900));
    put_rows(database, "old", numbered_rows(4000, 900));
    database.checkpoint();
    drop(database, "old");
    stop_child_at("compact.dropped_groups", [&] {
      Database own = open();
      compact(own, {.pace = full_speed});
    }).reset();
    std::vector<Snapshot> snapshots;
    for (uint64_t turn = 1; turn < 4; ++turn) {
      snapshots.push_back(database.snapshot());
      for (const auto& row : numbered_rows(2000, 900, turn)) put_rows(database, "kept", {row});
      database.checkpoint();
    }
    for (const auto& row : numbered_rows(3500, 900)) put_rows(database, "new", {row});
    const Handle witness(path_, options_);
    const Region& region = witness.log().region();
    const Root root = read_root(witness.files().main(), grid_of(region), newest_root(region)).value();
    EXPECT_GE(witness.files().main().status().allocated,
              grid_of(region).offset_of_block(root.end) + 3500 * 900);
    fill_disk();
    database.checkpoint();
  });
}

TEST_F(SmallDisk, ThatIsFullIsCompactedThoughAFreeBlockIsAHole) {
  options_.log_bytes_max = 6 * segment_stride(options_.geometry.segment_bytes);
  on_disk("size=12m", [&] {
    Database database = open();
    overwrite(database, 0);
    const uint64_t size = compact(database, {.pace = full_speed}).file_bytes_after;
    fs::resize_file(path_, size - 8192);
    fs::resize_file(path_, size);
    instrumented::on_step([&](std::string_view step) {
      if (step == "room.lowered") fill_disk();
    });
    compact(database, {.pace = full_speed});
    instrumented::on_step(nullptr);
  });
}

TEST_F(SmallDisk, ThatIsFullKeepsAReadersSnapshotBesideACompaction) {
  options_.log_bytes_max =
      6 * segment_stride(options_.geometry.segment_bytes);  // which leaves it little to give back
  on_disk("size=12m", [&] {
    Database database = open();
    put_rows(database, "above", numbered_rows(3000, 100));
    const Table table = database.table("t");
    database.update([&](Transaction& txn) { txn.drop_table(table); });
    database.checkpoint();
    Snapshot snapshot = open().snapshot();
    fill_disk();
    EXPECT_THAT([&] { compact(database, {.snapshot_wait = {}, .pace = full_speed}); },
                FailsWith(Errc::busy, "older snapshot"));
    EXPECT_TRUE(contents_of(std::move(snapshot)).at("above") == numbered_rows(3000, 100));
    EXPECT_GT(compact(database, {.pace = full_speed}).released_bytes, 0);
  });
}

// A closed file that is mostly free pages, with rows at its end.
class SmallDiskThatIsFull : public SmallDisk {
 protected:
  void on_full_disk(const std::function<void()>& body, uint64_t old_rows = 800) {
    on_disk("size=24m", [&] {
      {
        Database database = open();
        for (uint64_t row = 0; row < old_rows; ++row)
          put_rows(database, "old", {{key_of(row), patterned(9000, row)}});
        put_rows(database, "above", numbered_rows(1000, 100));
        drop(database, "old");
        database.checkpoint();
        before_ = contents_of(database.snapshot());
      }
      size_before_ = fs::file_size(path_);
      fill_disk();
      body();
    });
  }

  void expect_compaction() {
    Database database = open();
    EXPECT_LT(compact(database, {.pace = full_speed}).file_bytes_after, size_before_ / 2);
    EXPECT_TRUE(contents_of(database.snapshot()) == before_);
    overwrite(database, 0);
  }

  CompactReport open_and_compact() const {
    Database database = open();
    return compact(database, {.pace = full_speed});
  }

  void free_some(uint64_t bytes) const {
    fs::resize_file(dir_.file("other"), fs::file_size(dir_.file("other")) - bytes);
  }

  void expect_rows_as_before() const {
    EXPECT_TRUE(contents_of(path_, {.read_only = true, .read_alone_if_full = true}) == before_);
  }

  // Each gets further than the last, by one in `share` of its steps.
  void kill_compactions(int share) const {
    for (int steps = 1; steps < 2000; steps += 1 + steps / share) {
      ASSERT_TRUE(Child([&] {
                    std::atomic left = steps;
                    instrumented::on_step([&](std::string_view) {
                      if (--left == 0) raise(SIGKILL);
                    });
                    open_and_compact();
                    raise(SIGKILL);
                  }).is_killed());
      expect_rows_as_before();
    }
  }

  Contents before_;
  uint64_t size_before_ = 0;
};

TEST_F(SmallDiskThatIsFull, GetsRoomForItsLogFromTheHeadroom) {
  on_full_disk([&] { expect_compaction(); });
}

TEST_F(SmallDiskThatIsFull, KeepsItsRowsWhereverWritersDieInMakingThatRoom) {
  on_full_disk([&] {
    for (int steps = 1; steps < 60; steps += 1 + steps / 8) {
      ASSERT_TRUE(Child([&] {
                    std::atomic left = steps;
                    instrumented::on_step([&](std::string_view) {
                      if (--left == 0) raise(SIGKILL);
                    });
                    open().update([&](Transaction& txn) {
                      txn.put(txn.create_table("t"), "passing", "v");
                      txn.erase(txn.create_table("t"), "passing");
                      txn.drop_table(txn.create_table("passing"));
                    });
                    raise(SIGKILL);
                  }).is_killed());
      ASSERT_TRUE(contents_of(path_, {.read_only = true, .read_alone_if_full = true}) == before_);
    }
    expect_compaction();
  });
}

TEST_F(SmallDiskThatIsFull, GetsRoomForTheLogThoughAPartOfItFits) {
  on_full_disk([&] {
    free_some(options_.geometry.segment_bytes);
    expect_compaction();
  });
}

TEST_F(SmallDiskThatIsFull, GetsThatRoomFromARestoredFile) {
  on_full_disk([&] {
    fs::remove(dir_.file("other"));
    Database database = open();
    backup(database, dir_.file("backup"), {.pace = full_speed});
    database.close();
    restore({dir_.file("backup")}, path_, {.replace = true});
    fill_disk();
    expect_compaction();
  });
}

TEST_F(SmallDiskThatIsFull, GetsItEvenFromOneThatHadNoRoomBesideTheFileThatItReplaced) {
  on_full_disk([&] {
    fs::remove(dir_.file("other"));
    Database database = open();
    backup(database, dir_.file("backup"), {.pace = full_speed});
    database.close();
    write_file(dir_.file("ballast"), std::string(1 << 20, 'x'));
    restore({dir_.file("backup")}, path_, {.replace = true});
    fill_disk();
    expect_compaction();
  });
}

TEST_F(SmallDiskThatIsFull, TakesAnEraseFromEachSessionThoughItFillsAgainBetweenThem) {
  const auto body = [&] {
    for (uint64_t row = 0; row < 10; ++row) {
      open().update([&](Transaction& txn) { txn.erase(txn.create_table("t"), key_of(row)); });
      before_["t"].erase(key_of(row));
      fill_disk();
    }
    expect_rows_as_before();
  };
  on_full_disk(body, 0);
}

TEST_F(SmallDisk, ThatIsFullTakesOverwritesFromSessionAfterSession) {
  on_disk("size=24m", [&] {
    {
      Database database = open();
      compact(database, {.pace = full_speed});
    }
    fill_disk();
    for (uint64_t session = 0, turn = 0; session < 200; ++session) {
      Database database = open();
      for (uint64_t commit = 0; commit <= session % 7; ++commit) overwrite(database, turn++);
      database.close();
    }
  });
}

TEST_F(SmallDisk, ThatIsFullRunsAnUpdateAgainWhoseSnapshotHasExpired) {
  on_disk("size=12m", [&] {
    Database database = open();
    const Table table = database.table("t");
    insert_until_full(database, 100);
    fill_disk();
    int runs = 0;
    database.update([&](Transaction& txn) {
      const auto overtake = [&] {
        Database other = open();
        put_rows(other, "t", {{key_of(5000), patterned(100, 1)}});
        other.checkpoint();
      };
      if (runs++ == 0) {
        EXPECT_TRUE(Child(overtake).succeeds());
      }
      txn.put(table, key_of(0), std::string(txn.get(table, key_of(5000)).value()));
    });
    database.close();
    EXPECT_EQ(contents_of(path_, options_)["t"][key_of(0)], patterned(100, 1));
  });
}

TEST_F(SmallDisk, ThatIsFullRunsABodyAgainThatRolledBackAfterAnExpiry) {
  on_disk("size=12m", [&] {
    Database database = open();
    const Table table = database.table("t");
    insert_until_full(database, 100);
    fill_disk();
    int runs = 0;
    database.update([&](Transaction& txn) {
      const auto overtake = [&] {
        Database other = open();
        put_rows(other, "t", {{key_of(5000), patterned(100, 1)}});
        other.checkpoint();
      };
      if (runs++ == 0) {
        EXPECT_TRUE(Child(overtake).succeeds());
      }
      const auto copy = [&] { txn.put(table, key_of(0), txn.get(table, key_of(5000)).value()); };
      if (caught(copy, Errc::snapshot_expired)) txn.rollback();  // as Node and asyncio do
    });
    database.close();
    EXPECT_EQ(contents_of(path_, options_)["t"][key_of(0)], patterned(100, 1));
  });
}

TEST_F(SmallDisk, ThatIsFullRunsNoUpdateAgainPastItsLimit) {
  on_disk("size=12m", [&] {
    Database database = open();
    const Table table = database.table("t");
    insert_until_full(database, 100);
    fill_disk();
    int runs = 0;
    const auto body = [&](Transaction& txn) {
      const auto overtake = [&] {
        Database other = open();
        put_rows(other, "t", {{key_of(5000), patterned(100, 1)}});
        other.checkpoint();
      };
      if (runs++ == 0) {
        EXPECT_TRUE(Child(overtake).succeeds());
      }
      txn.put(table, key_of(0), txn.get(table, key_of(5000)).value());
    };
    EXPECT_THAT([&] { database.update(body, std::chrono::nanoseconds(1)); },
                FailsWith(Errc::busy, "timed out"));
    EXPECT_EQ(runs, 1);
  });
}

TEST_F(SmallDisk, WithNoFreePageTakesTheEraseOfALongRange) {
  on_disk("size=12m", [&] {
    Database database = open();
    for (const uint64_t rows_each : {100, 1}) insert_until_full(database, rows_each);
    fill_disk();
    fill_last_pages(database);
    erase(database, "t", 0, 9000);
    database.close();
    EXPECT_EQ(contents_of(path_, options_)["t"].begin()->first, key_of(9000));
  });
}

// The file lacks the end of its reserve, as when the crashed session had lent that to the log.
TEST_F(SmallDisk, WithPartOfItsReserveTakesTheEraseOfALongRangeAfterACrash) {
  on_disk("size=12m", [&] {
    crash_after(path_, options_, [&](Database& database) {
      insert_until_full(database, 100);
      fill_disk();
      fill_last_pages(database);
      database.checkpoint();
      const Handle witness(path_, options_);
      fs::resize_file(path_,
                      (blocks_to_keep(witness.log().region(), {}) - 32) * options_.geometry.page_bytes);
    });
    Database database = open();
    fill_disk();
    erase(database, "t", 0, 9000);
  });
}

TEST_F(SmallDisk, ThatIsFullTakesLongErasesAndInsertsInTurn) {
  on_disk("size=12m", [&] {
    uint64_t first = 0, end = row_count;
    for (int session = 0; session < 20; ++session) {
      Database database = open();
      fill_disk();
      for (const uint64_t rows_each : {20, 1}) {
        const auto insert = [&](Transaction& txn) {
          for (uint64_t row = end; row < end + rows_each; ++row)
            txn.put(txn.create_table("t"), key_of(row), patterned(100, row));
        };
        while (!caught([&] { database.update(insert); }, Errc::no_space)) end += rows_each;
      }
      ASSERT_NO_THROW(erase(database, "t", first, first + 1000)) << session;
      first += 1000;
    }
    EXPECT_EQ(contents_of(path_, options_)["t"].size(), end - first);
  });
}

// It asks for more pages than it needs, and so is lent the last ones too.
TEST_F(SmallDisk, ThatIsFullTakesALargeTransactionInThePagesThatAnEraseHasFreed) {
  on_disk("size=48m", [&] {
    put_rows(open(), "old", numbered_rows(9000, 950));
    Database database = open();
    fill_disk();
    fill_last_pages(database);
    erase(database, "old", 0, 8000);
    Rows small;
    for (uint64_t row = 0; row < 210'000; ++row) small[key_of(row)] = "abcdefghij";
    ASSERT_NO_THROW(put_rows(database, "new", small));
    EXPECT_TRUE(again_if_expired([&] { return contents_of(database.snapshot()); })["new"] == small);
  });
}

// The last transaction has a row for each of the table's full leaves, so its merging takes far more pages than it frees.
class SmallDiskWithAStuckLayer : public SmallDisk {
 protected:
  void on_full_disk(const std::function<void(Database&)>& body) {
    on_disk("size=32m", [&] {
      constexpr uint64_t count = 40'000;
      put_rows(open(), "large", large_ = numbered_rows(count, 100));
      Rows between;
      for (uint64_t row = 0; row < count; row += 8) between[key_of(row) + "+"] = patterned(100, row);
      large_.insert(between.begin(), between.end());
      Database database = open();
      stop_child_at("txn.published", [&] { put_rows(open(), "large", between); }).reset();
      fill_disk();
      database.checkpoint();
      body(database);
    });
  }

  void note_erased(uint64_t first, uint64_t end) {
    large_.erase(large_.lower_bound(key_of(first)), large_.lower_bound(key_of(end)));
  }

  // On a full disk a sweep in the background may end any snapshot.
  void expect_rows(Database& database) const {
    EXPECT_TRUE(again_if_expired([&] { return contents_of(database.snapshot()); })["large"] == large_);
  }

  Rows large_;
};

TEST_F(SmallDiskWithAStuckLayer, TakesCheckpointsAndDrops) {
  on_full_disk([&](Database& database) {
    expect_rows(database);
    erase(database, "t", 0, 3000);
    drop(database, "large");
    put_rows(database, "new", numbered_rows(1000, 100));
  });
}

TEST_F(SmallDiskWithAStuckLayer, TakesLongErasesOfItsTable) {
  on_full_disk([&](Database& database) {
    for (uint64_t first = 30'000; first < 38'000; first += 1000) {
      erase(database, "large", first, first + 600);
      note_erased(first, first + 600);
    }
    expect_rows(database);
    fs::remove(dir_.file("other"));
    database.checkpoint();
    expect_rows(database);
  });
}

TEST_F(SmallDiskWithAStuckLayer, KeepsARowThatIsPutInARangeWhoseEraserHasDied) {
  on_full_disk([&](Database& database) {
    stop_child_at("txn.published", [&] { erase(open(), "large", 30'000, 38'000); }).reset();
    note_erased(30'000, 38'000);
    for (const std::string& key : {key_of(37'000), key_of(37'000) + "+"})
      put_rows(database, "large", {{key, large_[key] = "later"}});
    database.checkpoint();
    expect_rows(database);
    EXPECT_NO_THROW(put_rows(database, "t", {{key_of(0), patterned(5000, 0)}}));
    fs::remove(dir_.file("other"));
    database.checkpoint();
    expect_rows(database);
  });
}

struct NextCommit {
  uint64_t rows;
  bool is_exclusive;
  bool has_own_session = false;

  friend std::ostream& operator<<(std::ostream& out, const NextCommit& commit) {
    return out << commit.rows << (commit.is_exclusive ? "-exclusive" : "")
               << (commit.has_own_session ? "-first" : "");
  }
};

// A call gives earlier transactions only half of its time, so on a slow machine a drop can stay queued behind them.
class ADropThatIsStillQueued : public SmallDiskWithAStuckLayer,
                               public testing::WithParamInterface<NextCommit> {};

TEST_P(ADropThatIsStillQueued, MakesRoomForTheNextCommit) {
  on_full_disk([&](Database& database) {
    const Table table = database.table("t");
    fill_last_pages(database);
    instrumented::always_choose("txn.leave_cleanup_to_others");
    drop(database, "large");
    instrumented::always_choose(nullptr);
    if (GetParam().has_own_session) {
      database.close();
      fill_disk();
      database = open();
    }
    Transaction txn = GetParam().is_exclusive ? database.begin_exclusive() : database.begin();
    for (uint64_t row = 0; row < GetParam().rows; ++row)
      txn.put(table, concat("z", row), patterned(900, row));
    txn.commit();
    EXPECT_EQ(database.snapshot().get(table, "z0"), patterned(900, 0));
  });
}

INSTANTIATE_TEST_SUITE_P(Kinds, ADropThatIsStillQueued,
                         testing::Values(NextCommit{6, false}, NextCommit{6, true}, NextCommit{500, false},
                                         NextCommit{500, true}, NextCommit{500, false, true}));

// All are built before any is stuck.
TEST_F(SmallDisk, WithNoRoomToMergeManyLargeTransactionsOnOneTableTakesDrops) {
  on_disk("size=64m", [&] {
    constexpr uint64_t count = 20'000;
    put_rows(open(), "large", numbered_rows(count, 100));
    const Database database = open();
    std::vector<std::unique_ptr<Child>> writers;
    while (writers.size() < 6) {
      writers.push_back(stop_child_at("txn.before_publish", [&] {
        Rows rows;
        for (uint64_t row = writers.size(); row < count; row += 8)
          rows[key_of(row) + "+"] = patterned(100, row);
        unrecorded(
            "the disk is meant to fill", [&] { put_rows(open(), "large", rows); }, Errc::no_space);
      }));
    }
    fill_disk();
    insert_until_full(database, 10);
    for (const std::unique_ptr<Child>& writer : writers) {
      fill_disk();
      writer->resume();
      EXPECT_TRUE(writer->succeeds());
    }
    insert_until_full(database, 10);  // takes the pages of the one that was refused
    drop(database, "t");
    drop(database, "large");
  });
}

TEST_F(SmallDisk, ThatTheDatabaseItselfFillsTakesErases) {
  on_disk("size=80m", [&] {
    const std::string path = dir_.file("large"), value(100, 'v');
    for (uint64_t free_kib = 1620; free_kib <= 1940; free_kib += 160) {
      uint64_t rows = 0;
      {
        Database database = Database::open(path);
        BulkLoader loader = database.bulk_load(database.table("t"));
        while (rows < 100'000) loader.append(key_of(rows++), value);
        loader.commit();
      }
      fill_disk();
      fs::resize_file(dir_.file("other"), fs::file_size(dir_.file("other")) - (free_kib << 10));
      Database database = Database::open(path);
      const Table table = database.table("t");
      const auto insert = [&](Transaction& txn) {
        for (uint64_t row = rows; row < rows + 10; ++row) txn.put(table, key_of(row), value);
      };
      while (!caught([&] { database.update(insert); }, Errc::no_space)) rows += 10;
      EXPECT_NO_THROW(database.update([&](Transaction& txn) { txn.erase(table, key_of(5)); })) << free_kib;
      database.close();
      for (const std::string& file : {path, dir_.file("other")}) fs::remove(file);
    }
  });
}

// Each new group needs a block more in each of the log's segments.
TEST_F(SmallDisk, ThatIsFullTakesErasesAfterOverwritesHaveAddedManyGroups) {
  on_disk("size=80m", [&] {
    const std::string path = dir_.file("large");
    put_rows(Database::open(path), "t", numbered_rows(16'000, 1000));
    ASSERT_EQ(std::system(concat("fallocate -l ", fs::file_size(path) + (8 << 20), " ", path).c_str()), 0);
    fill_disk();
    Database database = Database::open(path);
    uint64_t row = 0;
    while (!caught(
        [&] {
          put_rows(database, "t", {{key_of(row), patterned(40'000, row)}});
        },
        Errc::no_space)) {
      if (row++ == 0) fill_disk();
    }
    EXPECT_GT(row, 150);
    erase(database, "t", 0, 1);
    erase(database, "t", 1000, 15'000);
  });
}

TEST_F(SmallDisk, ThatIsFullCompactsADatabaseOfLessThanAGroupAfterALargePutWasRefused) {
  on_disk("size=32m", [&] {
    const auto open_small = [&] { return Database::open(dir_.file("small")); };
    put_rows(open_small(), "t", numbered_rows(1000, 100));
    fill_disk();
    EXPECT_THAT(
        [&] {
          put_rows(open_small(), "t", {{"large", std::string(20 << 20, 'x')}});
        },
        FailsWith(Errc::no_space));
    Database database = open_small();
    compact(database, {.pace = full_speed});
    EXPECT_TRUE(contents_of(database.snapshot())["t"] == numbered_rows(1000, 100));
    expect_sound(database);
  });
}

TEST_F(SmallDisk, ThatIsFullIsCompactedAfterALargePutWasRefused) {
  on_disk("size=12m", [&] {
    Database database = open();
    insert_until_full(database, 100);
    EXPECT_THAT(
        [&] {
          put_rows(database, "t", {{"large", patterned(2 << 20, 0)}});
        },
        FailsWith(Errc::no_space));
    fill_last_pages(database);
    compact(database, {.pace = full_speed});
  });
}

TEST_F(SmallDiskThatIsFull, TakesAnOverwriteBesideAReaderThatOpenedFirst) {
  const auto body = [&] {
    const Database reader = Database::open(path_, {.read_only = true});
    overwrite(open(), 0);
  };
  on_full_disk(body, 0);
}

TEST_F(SmallDiskThatIsFull, KeepsItsTicketsThroughACompaction) {
  on_full_disk([&] {
    fs::remove(dir_.file("other"));
    const Ticket ticket = open().update_deferred([](Transaction& txn) { txn.create_table("new"); });
    fill_disk();
    open_and_compact();
    overwrite(open(), 0);
    EXPECT_TRUE(open().poll(ticket));
  });
}

// Each process but the last dies on the way.
TEST_F(SmallDiskThatIsFull, IsCompactedThoughItHasFewFreePages) {
  const auto body = [&] {
    const auto has_erased_bytes = [&] {
      const std::string file = read_file(path_);
      for (uint64_t row = 0; row < 50; ++row) {
        if (file.find(patterned(9000, row).substr(8900, 24)) != std::string::npos) return true;
      }
      return false;
    };
    EXPECT_TRUE(has_erased_bytes());
    kill_compactions(4);
    EXPECT_LT(open_and_compact().file_bytes_after, size_before_ - (400 << 10));
    EXPECT_FALSE(fs::exists(path_ + "-commits"));
    EXPECT_FALSE(has_erased_bytes());
    expect_rows_as_before();
    fs::remove(dir_.file("other"));
  };
  on_full_disk(body, 50);
}

TEST_F(SmallDiskThatIsFull, KeepsAnEraseWhoseProcessIsKilled) {
  const auto body = [&] {
    EXPECT_TRUE(Child([&] {
                  Database database = open();
                  database.update([](Transaction& txn) { txn.erase(txn.create_table("t"), key_of(7)); });
                  raise(SIGKILL);
                }).is_killed());
    before_["t"].erase(key_of(7));
    expect_rows_as_before();
    fs::remove(dir_.file("other"));
  };
  on_full_disk(body, 0);
}

// It has no hole and only its reserve, and the tables' pages alternate. Each compaction but the last dies on the way.
TEST_F(SmallDiskThatIsFull, TakesCommitsThatChangeMoreGroupsThanTheReserveHolds) {
  on_disk("size=24m", [&] {
    {
      Database database = open();
      drop(database, "t");
      for (uint64_t row = 0; row < 600; ++row) {
        for (const char* table : {"kept", "old"})
          put_rows(database, table, {{key_of(row * 337 % 600), patterned(200, row)}});
      }
      compact(database, {.pace = full_speed});
      before_ = contents_of(database.snapshot());
    }
    size_before_ = less_headroom(fs::file_size(path_), path_);
    fill_disk();
    open().update([](Transaction& txn) {
      for (uint64_t row = 0; row < 600; row += 30) txn.erase(txn.create_table("kept"), key_of(row));
    });
    for (uint64_t row = 0; row < 600; row += 30) before_["kept"].erase(key_of(row));
    drop(open(), "old");
    before_.erase("old");
    kill_compactions(2);
    EXPECT_LT(less_headroom(open_and_compact().file_bytes_after, path_), size_before_ * 3 / 4);
    expect_rows_as_before();
    fs::remove(dir_.file("other"));
  });
}

TEST_F(SmallDisk, ThatIsFullLetsAFileOfLessThanOneGroupDropATable) {
  on_disk("size=80m", [&] {
    const std::string path = dir_.file("small");
    const Rows rows = numbered_rows(2000, 20);
    {
      Database database = Database::open(path);
      for (const auto& row : rows) {
        for (const char* table : {"kept", "old"}) put_rows(database, table, {row});
      }
      compact(database, {.pace = full_speed});
      ASSERT_EQ(check(database).free_pages, 0);
    }
    fill_disk();
    drop(Database::open(path), "old");
    fs::remove(dir_.file("other"));
    EXPECT_TRUE(contents_of(path, {}) == (Contents{{"kept", rows}}));
  });
}

TEST_F(SmallDisk, DoesNotHaveACompactionCallItsOutcomeUnknown) {
  on_disk("size=24m", [&] {
    Database database = open();
    overwrite(database, 0);
    const Snapshot older = database.snapshot();
    fill_disk();
    instrumented::on_step([](std::string_view step) {
      if (step == "flush.before_sync") throw Error(Errc::no_space, "a flush has no room");
    });
    EXPECT_THAT([&] { compact(database); }, FailsWith(Errc::io, "a flush has no room"));
    instrumented::on_step(nullptr);
    fs::remove(dir_.file("other"));
  });
}

// The stored ones are single pages, so the gap fits best.
TEST_F(SmallDisk, ThatIsFullReusesTheFreePagesThatItStores) {
  options_.log_bytes_max =
      6 * segment_stride(options_.geometry.segment_bytes);  // which leaves it little to give back
  on_disk("size=24m", [&] {
    Database database = open();
    for (uint64_t row = 0; row < 4000; ++row) put_rows(database, "old", {{key_of(row), patterned(900, row)}});
    put_rows(database, "new", {{"for the staging buffer", patterned(20'000, 0)}});
    std::unique_ptr<Child> load = stopped_load();
    const Table table = database.table("old");
    for (uint64_t row = 0; row < 4000; row += 2)
      database.update([&](Transaction& txn) { txn.erase(table, key_of(row)); });
    load.reset();
    ASSERT_TRUE(eventually([&] { return database.checkpoint(), check(database).free_pages > 4500; }));
    fill_disk();
    for (uint64_t row = 0; row < 500; ++row) put_rows(database, "new", {{key_of(row), patterned(2000, row)}});
    database.checkpoint();
  });
}

TEST_F(SmallDisk, ThatIsFullIsCompactedThoughAGapLiesAmongItsRows) {
  options_.log_bytes_max = 6 * segment_stride(options_.geometry.segment_bytes);
  on_disk("size=24m", [&] {
    Database database = open();
    std::unique_ptr<Child> load = stopped_load();
    for (uint64_t row = 0; row < 400; ++row)
      put_rows(database, "above", {{key_of(row), patterned(9000, row)}});
    load.reset();
    ASSERT_TRUE(eventually([&] { return database.checkpoint(), check(database).free_pages > 3000; }));
    const Contents before = contents_of(database.snapshot());
    fill_disk();
    compact(database, {.pace = full_speed});
    EXPECT_TRUE(contents_of(database.snapshot()) == before);
  });
}

// A recovery overcounts the log's groups, which must not pass for room in the gap.
TEST_F(SmallDisk, ThatIsFullAfterACrashTakesOnlyWhatItCanCheckpoint) {
  on_disk("size=24m", [&] {
    {
      const Database database = open();
      const std::unique_ptr<Child> load = stopped_load();
      put_rows(database, "above", {{"k", patterned(9000, 0)}});
    }
    crash_after(path_, options_, [&](Database& database) {
      database.checkpoint();
      for (char turn = 1; turn < 100; ++turn)
        put_rows(database, "above", {{"k", turn + std::string(9000, 0)}});
    });
    Database database = open();
    ASSERT_GT(check(database).free_pages, 3000);
    fill_disk();
    insert_until_full(database, 10);
    database.checkpoint();
    overwrite(database, 0, 100);
  });
}

TEST_F(SmallDisk, WithNoFreePageLetsATableBeDropped) {
  on_disk("size=6m", [&] {
    Database database = open();
    const Table table = database.table("t");
    insert_until_full(database, 1);
    EXPECT_THAT(
        [&] {
          for (int name = 0;; ++name) database.table(concat("empty ", name));
        },
        FailsWith(Errc::no_space));
    ASSERT_EQ(check(database, full_speed).free_pages, 0);
    database.update([&](Transaction& txn) { txn.drop_table(table); });
    put_rows(database, "new", numbered_rows(100, 100));
  });
}

TEST_F(SmallDisk, ThatCannotPunchHolesKeepsNoErasedValueAfterACompaction) {
  EXPECT_TRUE(Child([&] {
                enter_private_mounts();
                ASSERT_EQ(mount("none", dir_.path().c_str(), "ramfs", 0, ""), 0);
                Database database = open();
                for (uint64_t row = 0; row < 1000; ++row)
                  put_rows(database, "t", {{key_of(row), "a secret" + patterned(900, row)}});
                database.checkpoint();
                const Table table = database.table("t");
                database.update([&](Transaction& txn) { txn.drop_table(table); });
                EXPECT_EQ(compact(database, {.shorten_file = false, .pace = full_speed}).released_bytes, 0);
                EXPECT_EQ(read_file(path_).find("a secret"), std::string::npos);
              }).succeeds());
}

TEST_F(SmallDisk, ThatIsFullHasRoomInTheLogForTheRootsOfAWholeSweep) {
  options_.geometry.page_bytes = 512;
  options_.geometry.segment_bytes = 16 << 10;
  on_disk("size=16m", [&] {
    Database database = open();
    overwrite(database, 0, 400);
    fill_disk();
    database.checkpoint();
    overwrite(database, 0);
  });
}

}  // namespace
}  // namespace wharf::test
