// Bytes that the page cache has and the disk failed to store.
#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "base/fail.h"
#include "operations/fixture.h"
#include "platform/file.h"
#include "platform/loop_disk.h"

namespace wharf::test {
namespace {

class Unstored : public testing::Test {
 protected:
  void SetUp() override {
    if (!LoopDisk::available(LoopDisk::Type::ext4)) GTEST_SKIP() << "ext4 cannot be made here";
  }

  // Afterwards the disk itself must have every row.
  void expect_rows_kept_after(const std::function<void(const LoopDisk&)>& faults) const {
    Child child([&] {
      enter_private_mounts();
      const LoopDisk disk(LoopDisk::Type::ext4, dir_.path());
      faults(disk);
      disk.mount_again();
      EXPECT_EQ(contents_of(path_, {})["t"], rows_);
    });
    EXPECT_TRUE(child.succeeds());
  }

  static int sync_file(const std::string& path) {
    const int file = open(path.c_str(), O_RDONLY);
    const int result = fsync(file);
    close(file);
    return result;
  }

  // Leaves one byte of the row wrong on the disk, and right in the cache.
  static void unstore(const LoopDisk& disk, const std::string& path, uint64_t at) {
    overwrite(path, at, "#");
    EXPECT_EQ(sync_file(path), 0);
    overwrite(path, at, "<");
    const int file = open(path.c_str(), O_RDONLY | O_DIRECT);
    // The read waits for the write-back, and leaves its failure for the next sync to report.
    disk.fail_during([&] {
      alignas(4096) std::array<char, 4096> block{};
      EXPECT_EQ(pread(file, block.data(), block.size(), static_cast<off_t>(at - at % block.size())), -1);
    });
    close(file);
  }

  platform::File main_file() const { return platform::File::open(path_, platform::Access::read).value(); }

  // Afterwards the file has the times that `copier` leaves.
  void put_back_unstored(const LoopDisk& disk, const char* copier) const {
    const std::string saved = dir_.file("saved");
    std::this_thread::sleep_for(std::chrono::milliseconds(20));  // past a tick of any clock that dates files
    ASSERT_EQ(
        std::system(concat("cp -a ", path_, " ", saved, " && ", copier, " ", saved, " ", path_).c_str()), 0);
    const auto modified = std::filesystem::last_write_time(path_);
    unstore(disk, path_, read_file(path_).find(value));
    std::filesystem::last_write_time(path_, modified);
    EXPECT_NE(sync_file(path_), 0);
  }

  static constexpr const char* value = "<the row>";
  TempDir dir_;
  std::string path_ = dir_.file(), log_ = path_ + "-commits";
  Rows rows_{{"key", value}};
};

TEST_F(Unstored, PagesOfACopyAreStoredBeforeACommitIsConfirmed) {
  expect_rows_kept_after([&](const LoopDisk& disk) {
    put_rows(Database::open(path_), "t", rows_);
    unstore(disk, path_, read_file(path_).find(value));
    crash_after(path_, {}, [](Database& database) { put_rows(database, "u", {{"later", "row"}}); });
  });
}

// The parameter is whether the copy is put over the file that it was taken from.
class UnstoredCopy : public Unstored, public testing::WithParamInterface<bool> {};

TEST_P(UnstoredCopy, IsStoredThoughAnotherProgramHeardOfTheFailure) {
  expect_rows_kept_after([&](const LoopDisk& disk) {
    const std::string saved = dir_.file("saved");
    put_rows(Database::open(path_), "t", rows_);
    ASSERT_EQ(std::system(concat("cp -a ", path_, " ", saved).c_str()), 0);
    put_rows(Database::open(path_), "u", {{"undone", "row"}});
    ASSERT_EQ(std::system(concat(GetParam() ? "cp " : "mv ", saved, " ", path_).c_str()), 0);
    unstore(disk, path_, read_file(path_).find(value));
    EXPECT_NE(sync_file(path_), 0);
    crash_after(path_, {}, [](Database& database) { put_rows(database, "u", {{"later", "row"}}); });
  });
}

INSTANTIATE_TEST_SUITE_P(InPlace, UnstoredCopy, testing::Bool());

// The parameter is how the file is put back over itself.
class UnstoredOwnCopy : public Unstored, public testing::WithParamInterface<const char*> {};

TEST_P(UnstoredOwnCopy, IsStoredThoughNoSessionCameBetween) {
  expect_rows_kept_after([&](const LoopDisk& disk) {
    put_rows(Database::open(path_), "t", rows_);
    put_back_unstored(disk, GetParam());
    crash_after(path_, {}, [](Database& database) { put_rows(database, "u", {{"later", "row"}}); });
  });
}

INSTANTIATE_TEST_SUITE_P(Closed, UnstoredOwnCopy, testing::Values("cp", "cp -a"));

TEST_F(Unstored, ACrashedFileThatIsPutBackWithItsAttributesIsStored) {
  expect_rows_kept_after([&](const LoopDisk& disk) {
    put_rows(Database::open(path_), "t", rows_);
    crash_after(path_, {}, [](Database& database) { put_rows(database, "u", {{"earlier", "row"}}); });
    put_back_unstored(disk, "cp -a");
    crash_after(path_, {}, [](Database& database) { put_rows(database, "u", {{"later", "row"}}); });
  });
}

TEST_F(Unstored, TheFarEndOfALargeCopyIsStored) {
  expect_rows_kept_after([&](const LoopDisk& disk) {
    constexpr uint64_t far = 100 << 20;
    put_rows(Database::open(dir_.file("saved")), "t", rows_);
    std::filesystem::copy_file(dir_.file("saved"), path_);
    unstore(disk, path_, far);
    EXPECT_NE(sync_file(path_), 0);
    const Database database = Database::open(path_);
    EXPECT_TRUE(main_file().is_on_disk(far, std::string_view("<")));
  });
}

TEST_F(Unstored, AFileThatOnlySessionsHaveWrittenIsNotReadWhole) {
  expect_rows_kept_after([&](const LoopDisk& /*disk*/) {
    constexpr uint64_t size = 100 << 20;
    const auto read_by_open = [&] {
      const auto count = [] {
        std::string name;
        uint64_t bytes = 0;
        std::ifstream("/proc/self/io") >> name >> bytes;
        return bytes;
      };
      read_file(path_);
      const uint64_t before = count();
      const Database database = Database::open(path_);
      return count() - before;
    };
    put_rows(Database::open(path_), "t", rows_);
    std::filesystem::resize_file(path_, size);
    put_rows(Database::open(path_), "u", rows_);
    EXPECT_LT(read_by_open(), size);
    crash_after(path_, {}, [&](Database& database) { put_rows(database, "v", rows_); });
    EXPECT_LT(read_by_open(), size);
    EXPECT_LT(read_by_open(), size);
  });
}

TEST_F(Unstored, ACopyOfTheLogIsMendedThoughAnotherProcessHeardOfTheFailure) {
  expect_rows_kept_after([&](const LoopDisk& disk) {
    crash_after(path_, {}, [&](Database& database) { put_rows(database, "t", rows_); });
    const std::string log = read_file(log_);
    unstore(disk, log_, log.rfind(value));
    EXPECT_NE(sync_file(log_), 0);
    crash_after(path_, {}, [](Database& /*database*/) {});
    disk.mount_again();
    overwrite(log_, log.find(value), "#");
  });
}

}  // namespace
}  // namespace wharf::test
