// Full disks of real file systems. A full XFS creates no file, not even an empty one.
#include <fcntl.h>
#include <sys/mount.h>

#include "operations/fixture.h"
#include "platform/loop_disk.h"

namespace wharf::test {
namespace {

// By allocating, which takes none of the disk's memory.
void fill(const std::string& path) {
  const int file = open(path.c_str(), O_WRONLY | O_CREAT, 0600);
  for (off_t step = 64 << 20; step >= 4096;) {
    if (posix_fallocate(file, lseek(file, 0, SEEK_END), step) != 0) step /= 2;
  }
  close(file);
}

// The parameter is the length of a hole at the file's end, as a session leaves that has put the headroom back lower.
class FullXfs : public testing::TestWithParam<uint64_t> {};

TEST_P(FullXfs, TakesErasesFromAClosedDatabase) {
  if (!LoopDisk::available(LoopDisk::Type::xfs)) GTEST_SKIP() << "XFS cannot be made here";
  const TempDir dir;
  Child child([&] {
    enter_private_mounts();
    const LoopDisk disk(LoopDisk::Type::xfs, dir.path());
    Rows rows = numbered_rows(10, 100);
    put_rows(Database::open(dir.file()), "t", rows);
    fs::resize_file(dir.file(), fs::file_size(dir.file()) + GetParam());
    for (uint64_t row = 0; row < 5; ++row) {
      fill(dir.file("filler"));
      EXPECT_EQ(contents_of(dir.file(), {})["t"], rows);
      Database database = Database::open(dir.file());
      database.update([&](Transaction& txn) { txn.erase(txn.create_table("t"), key_of(row)); });
      rows.erase(key_of(row));
    }
  });
  EXPECT_TRUE(child.succeeds());
}

INSTANTIATE_TEST_SUITE_P(Holes, FullXfs, testing::Values(0, 1 << 20));

class FullDisk : public testing::Test {
 protected:
  static constexpr int owner = 4711;

  void on_disk(LoopDisk::Type type, const std::function<void()>& body) const {
    if (!LoopDisk::available(type) || !may_change_user()) GTEST_SKIP() << "that disk cannot be made here";
    EXPECT_TRUE(Child([&] {
                  enter_private_mounts();
                  const LoopDisk disk(type, dir_.path());
                  fs::current_path(dir_.path());
                  fs::permissions(".", fs::perms::all);
                  body();
                }).succeeds());
  }

  static void erase(uint64_t row) {
    Database::open("db").update([&](Transaction& txn) { txn.erase(txn.create_table("t"), key_of(row)); });
  }

  TempDir dir_;
};

TEST_F(FullDisk, TakesErasesFromAnOwnerWhoIsNotRoot) {
  for (const LoopDisk::Type type : {LoopDisk::Type::ext4, LoopDisk::Type::xfs}) {
    for (const uint64_t rows : {10, 1000, 20'000}) {
      on_disk(type, [&] {
        become_user(owner);
        put_rows(Database::open("db"), "t", numbered_rows(rows, 100));
        for (uint64_t row = 0; row < 5; ++row) fill("filler"), erase(row);
      });
    }
  }
}

TEST_F(FullDisk, GivesAClosedDatabaseBackTheRoomOfItsSideFiles) {
  on_disk(LoopDisk::Type::xfs, [] {
    put_rows(Database::open("db"), "t", numbered_rows(60, 100));
    for (uint64_t row = 0; row < 30; ++row) {
      fill("filler");
      EXPECT_EQ(contents_of("db", {})["t"].size(), 60 - row);
      fill("filler");
      ASSERT_NO_THROW(erase(row)) << row;
    }
  });
}

// Another program takes all that the opens lend. Later there is room for a log, but none whenever the main file would grow.
TEST_F(FullDisk, CheckpointsThoughOthersTookWhatOpensHadLent) {
  on_disk(LoopDisk::Type::xfs, [] {
    const auto fill_at = [](std::string_view wanted) {
      instrumented::on_step([wanted](std::string_view step) {
        if (step == wanted) fill("filler");
      });
    };
    put_rows(Database::open("db"), "t", numbered_rows(10, 100));
    fill("filler");
    fill_at("open.lent_headroom");
    for (int opens = 0; opens < 10; ++opens)
      EXPECT_THAT([] { Database::open("db"); }, FailsWith(Errc::no_space));

    fs::resize_file("filler", 0);
    fill_at("segments.filled");
    Database database = Database::open("db");
    database.update([](Transaction& txn) { txn.erase(txn.create_table("t"), key_of(0)); });
    EXPECT_NO_THROW(database.checkpoint());
  });
}

TEST_F(FullDisk, TakesOverwritesOfAFileThatSharedItsBlocksWithACopy) {
  on_disk(LoopDisk::Type::xfs, [] {
    constexpr uint64_t rows = 20'000;
    put_rows(Database::open("db"), "t", numbered_rows(rows, 1000));
    ASSERT_EQ(std::system("cp --reflink=always db saved"), 0);
    put_rows(Database::open("db"), "t", {{key_of(0), patterned(1000, 1)}});
    fill("filler");
    for (uint64_t session = 0; session < 4; ++session) {
      Database database = Database::open("db");
      for (uint64_t row = session; row < rows; row += 10)
        put_rows(database, "t", {{key_of(row), patterned(1000, rows + row)}});
      database.checkpoint();
      expect_sound(database);
    }
  });
}

TEST_F(FullDisk, LetsADatabaseBeReadThatAnOverlayCannotCopyUp) {
  on_disk(LoopDisk::Type::ext4, [] {
    for (const char* name : {"lower", "upper", "work", "merged"}) fs::create_directory(name);
    const Rows rows = numbered_rows(1000, 100);
    put_rows(Database::open("lower/db"), "t", rows);
    ASSERT_EQ(mount("none", "merged", "overlay", 0, "lowerdir=lower,upperdir=upper,workdir=work"), 0);
    fill("filler");
    EXPECT_EQ(contents_of("merged/db", {.read_only = true, .read_alone_if_full = true})["t"], rows);
  });
}

}  // namespace
}  // namespace wharf::test
