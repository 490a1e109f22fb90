// What checkpoints need of the disk, and of handles that do not stay.
#include <sys/mount.h>

#include <fstream>

#include "operations/fixture.h"
#include "pager/pager.h"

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
  EXPECT_LE(fs::file_size(path_ + "-wal"), 8 * options_.geometry.segment_bytes);
  EXPECT_EQ(contents_of(path_, options_)["t"].size(), 40);
}

TEST_F(Checkpoints, ASessionDoesNotAllocateTheWholeFileAgain) {
  load();
  const Pager pager(path_, options_);
  EXPECT_GT(pager.log().region()->checkpoint.room.blocks_allocated.load() * options_.geometry.page_bytes,
            row_count * 100);
}

TEST_F(Checkpoints, ThatKeepOldVersionsLeaveTheReserveAlone) {
  load();
  const Pager witness(path_, options_);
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
};

TEST_F(SmallDisk, TakesOverwritesForEver) {
  on_disk("size=6m", [&] {
    const Database database = open();
    for (uint64_t turn = 0; turn < 6000; ++turn) overwrite(database, turn);
  });
}

TEST_F(SmallDisk, ThatFillsBeforeASessionsFirstCheckpointTakesOverwritesToo) {
  on_disk("size=12m", [&] {
    Database database = open();
    overwrite(database, 0);
    fill_disk();
    for (uint64_t turn = 1; turn < 300; ++turn) overwrite(database, turn);
    database.checkpoint();
  });
}

TEST_F(SmallDisk, ThatIsFullHasRoomInTheLogForTheRootsOfAWholeSweep) {
  options_.geometry.page_bytes = 512;
  options_.geometry.segment_bytes = 16 << 10;
  on_disk("size=16m", [&] {
    Database database = open();
    for (uint64_t turn = 0; turn < 400; ++turn) overwrite(database, turn);
    fill_disk();
    database.checkpoint();
    overwrite(database, 0);
  });
}

}  // namespace
}  // namespace wharf::test
