// Bytes that the page cache has and the disk failed to store.
#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/fail.h"
#include "files/file_header.h"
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

  void make_large_database() const {
    put_rows(Database::open(path_), "t", rows_);
    std::filesystem::resize_file(path_, large);
  }

  void expect_open_to_read_less_than(uint64_t limit) const {
    const auto bytes_read = [] {
      std::string name;
      uint64_t bytes = 0;
      std::ifstream("/proc/self/io") >> name >> bytes;
      return bytes;
    };
    ASSERT_GE(read_file(path_).size(), large);
    const uint64_t before = bytes_read();
    const Database database = Database::open(path_);
    EXPECT_LT(bytes_read() - before, limit);
  }

  static constexpr uint64_t sample = 64 << 20, large = 160 << 20;  // a comparison reads its bytes twice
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

// Its label fits, since it has the same birthmark and tag.
TEST_F(Unstored, ACopyThatIsPutBackUnchangedIsStored) {
  expect_rows_kept_after([&](const LoopDisk& disk) {
    const std::string saved = dir_.file("saved");
    put_rows(Database::open(path_), "t", rows_);
    ASSERT_EQ(std::system(
                  concat("cp -a ", path_, " ", saved, " && sleep 0.05 && cp -a ", saved, " ", path_).c_str()),
              0);
    unstore(disk, path_, read_file(path_).find(value));
    EXPECT_NE(sync_file(path_), 0);
    crash_after(path_, {}, [](Database& database) { put_rows(database, "u", {{"later", "row"}}); });
  });
}

TEST_F(Unstored, TheFarEndOfAFileThatAStrangerHasWrittenIsReadFromTheDisk) {
  expect_rows_kept_after([&](const LoopDisk& disk) {
    constexpr uint64_t far = 100 << 20;
    make_large_database();
    put_rows(Database::open(path_), "u", rows_);
    std::this_thread::sleep_for(std::chrono::milliseconds(50));  // past a tick of the clock that dates files
    unstore(disk, path_, far);
    EXPECT_NE(sync_file(path_), 0);
    const Database database = Database::open(path_);
    char byte = 0;
    main_file().read(far, {&byte, 1});
    EXPECT_TRUE(main_file().is_on_disk(far, {&byte, 1}));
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
    make_large_database();
    put_rows(Database::open(path_), "u", rows_);
    expect_open_to_read_less_than(sample);
    crash_after(path_, {}, [&](Database& database) { put_rows(database, "v", rows_); });
    expect_open_to_read_less_than(sample);
    expect_open_to_read_less_than(sample);
  });
}

TEST_F(Unstored, NorIsOneWhoseWriterDiedBeforeItSetTheLabel) {
  expect_rows_kept_after([&](const LoopDisk& /*disk*/) {
    make_large_database();
    const uint64_t earlier = main_file().label();
    crash_after(path_, {}, [&](Database& database) { put_rows(database, "u", rows_); });
    main_file().set_label(earlier);
    expect_open_to_read_less_than(large);
  });
}

TEST_F(Unstored, NorIsOneWithAnEarlierReleasesLabel) {
  expect_rows_kept_after([&](const LoopDisk& /*disk*/) {
    make_large_database();
    const platform::File main = main_file();
    const HistoryTag tag = read_file_header(main).value().in_use.tag;
    main.set_label(checksum(bytes_of(tag), main.provenance().birthmark));
    expect_open_to_read_less_than(sample);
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
