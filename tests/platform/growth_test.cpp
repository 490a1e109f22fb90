// On ext4 with no journal, a change to the main file's extents that stays unsynced can cost the whole file.
#include <atomic>

#include "checkpoint/checkpoint_step.h"
#include "handle/handle.h"
#include "operations/fixture.h"
#include "platform/calls.h"
#include "platform/signed_off.h"

namespace wharf::test {
namespace {

// Fills new databases until some thread has reached the step `end` ten times after reaching `change`. Each time it must
// have synced the main file in between.
void expect_sync_between(std::string_view change, std::string_view end, uint64_t rows_each) {
  const TempDir dir;
  const auto grow = [&] {
    static thread_local bool changed = false, synced = false;
    std::atomic<int> times = 0, unsynced = 0;
    calls.on_sync = [&](int descriptor) {
      std::error_code absent;
      synced |= fs::equivalent("/proc/self/fd/" + std::to_string(descriptor), dir.file(), absent);
    };
    instrumented::on_step([&](std::string_view step) {
      if (step == change) changed = true, synced = false;
      if (step != end || !std::exchange(changed, false)) return;
      ++times;
      unsynced += synced ? 0 : 1;
    });
    ASSERT_TRUE(eventually([&] {
      fs::remove(dir.file());
      const Database database = Database::open(dir.file(), tiny_options());
      for (uint64_t row = 0; row < rows_each; ++row)
        put_rows(database, "t", {{key_of(row), patterned(2000, 0)}});
      return times >= 10;
    }));
    EXPECT_EQ(unsynced, 0);
  };
  EXPECT_TRUE(Child(grow).succeeds());
}

TEST(Growth, IsSyncedBeforeTheCommitThatNeedsItIsOrdered) {
  expect_sync_between("room.before_allocate", "commit.before_order", 10);
}

TEST(Growth, IsSyncedBeforeACheckpointRests) {
  expect_sync_between("checkpoint_step.writes_new_blocks", "sweep.rests", 300);
}

TEST(Visit, ThatOnlyReadsMakesNoSync) {
  const TempDir dir;
  const auto visit = [&] {
    put_rows(Database::open(dir.file()), "t", {{"key", "value"}});
    const platform::File main = platform::File::open(dir.file(), platform::Access::read).value();
    // A closer that loses its core four times does not sign off, and some file systems take no label.
    if (!is_signed_off(main)) return;
    std::atomic<int> syncs = 0;
    calls.on_sync = [&](int /*descriptor*/) { ++syncs; };
    EXPECT_EQ(contents_of(dir.file(), {})["t"].size(), 1U);
    EXPECT_EQ(syncs, 0);
  };
  EXPECT_TRUE(Child(visit).succeeds());
}

TEST(Growth, OfTheHeadroomIsSyncedBeforeTheLastCloseReturns) {
  const TempDir dir;
  const auto close = [&] {
    std::atomic<uint64_t> without_headroom = 0, synced = 0;
    instrumented::on_step([&](std::string_view step) {
      if (step != "close.keeps_headroom") return;
      without_headroom = fs::file_size(dir.file()) / 2;
      fs::resize_file(dir.file(), without_headroom);
      synced = 0;
    });
    calls.on_sync = [&](int descriptor) {
      std::error_code absent;
      if (fs::equivalent("/proc/self/fd/" + std::to_string(descriptor), dir.file(), absent))
        synced = fs::file_size(dir.file());
    };
    put_rows(Database::open(dir.file()), "t", {{"key", "value"}});
    EXPECT_GT(without_headroom, 0);
    EXPECT_GT(fs::file_size(dir.file()), without_headroom);
    EXPECT_EQ(fs::file_size(dir.file()), synced);
  };
  EXPECT_TRUE(Child(close).succeeds());
}

// Otherwise its inode stays on the disk, and claims blocks that a growing file is given next.
TEST(Growth, FindsTheBlocksOfADeletedLogDurablyFree) {
  const TempDir dir;
  const auto close = [&] {
    std::atomic<int> syncs_of_emptied_log = 0;
    calls.on_sync = [&](int descriptor) {
      const fs::path file = "/proc/self/fd/" + std::to_string(descriptor);
      if (fs::hard_link_count(file) == 0 && fs::file_size(file) == 0) ++syncs_of_emptied_log;
    };
    put_rows(Database::open(dir.file()), "t", {{"key", "value"}});
    EXPECT_EQ(syncs_of_emptied_log, 1);
  };
  EXPECT_TRUE(Child(close).succeeds());
}

// The allocation stands for a new block of the file's extents.
TEST(Growth, IsSyncedBetweenACheckpointsRequestsOnlyIfTheFilesDiskSpaceHasChanged) {
  const TempDir dir;
  const auto write = [&] {
    const Handle handle(dir.file(), {});
    const Log& log = handle.log();
    const OwnSlot slot(log.region());
    Marks marks(log, handle.files());
    Appender appender(log, slot);
    StepTools tools(log, handle.files(), marks, slot, appender);
    ASSERT_TRUE(tools.fence.try_take(0));
    CheckpointStep checkpoint_step(tools, handle.deadline());
    const Extent block{checkpoint_step.root().end + 1, 1};
    const std::string bytes(log.region().page_bytes(), 'x');
    checkpoint_step.overwrite(block, bytes);
    checkpoint_step.sync();
    log.region()->flush.has_flush_thread.set(1);

    int naps = 0, syncs = 0;
    bool grows = false;
    calls.on_sync = [&](int /*descriptor*/) { ++syncs; };
    instrumented::on_step([&](std::string_view step) {
      if (step != "sweep.spaces_requests") return;
      ++naps;
      if (grows) tools.writer.allocate(64 << 20, 1 << 20);
    });
    const auto write_until_it_naps = [&] {
      EXPECT_TRUE(eventually([&] {
        tools.courtesy.begin_slice(0);
        tools.courtesy.note_request(1 << 20);
        checkpoint_step.overwrite(block, bytes);
        return std::exchange(naps, 0) != 0;
      }));
    };
    write_until_it_naps();
    write_until_it_naps();
    EXPECT_EQ(syncs, 0);
    grows = true;
    write_until_it_naps();
    EXPECT_EQ(syncs, 1);
    calls.on_sync = nullptr;
    instrumented::on_step(nullptr);
    tools.fence.release();
  };
  EXPECT_TRUE(Child(write).succeeds());
}

TEST(Growth, TakesFewStepsWhereSyncsAreSlow) {
  const TempDir dir;
  put_rows(Database::open(dir.file()), "first", {});
  fs::resize_file(dir.file(), 10 << 20);  // as growing ahead leaves it
  const auto load = [&] {
    static thread_local bool is_growing = false;
    std::atomic<int> slow_syncs = 0;
    instrumented::on_step([](std::string_view step) { is_growing = step == "room.before_allocate"; });
    calls.on_sync = [&](int /*descriptor*/) {
      if (!std::exchange(is_growing, false)) return;
      ++slow_syncs;
      std::this_thread::sleep_for(std::chrono::seconds(1));
    };
    Database database = Database::open(dir.file());
    BulkLoader loader = database.bulk_load(database.table("t"));
    for (uint64_t row = 0; row < 1000; ++row) loader.append(key_of(row), patterned(20'000, row));
    loader.commit();
    EXPECT_LE(slow_syncs, 5);
  };
  EXPECT_TRUE(Child(load).succeeds());
}

}  // namespace
}  // namespace wharf::test
