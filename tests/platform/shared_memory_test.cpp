// What it gains and costs that the shared state is memory, and the note that outlives it.
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <fstream>

#include "operations/fixture.h"
#include "platform/call_filter.h"
#include "platform/file.h"
#include "platform/mappings.h"

namespace wharf::test {
namespace {

class SharedMemory : public testing::Test {
 protected:
  void TearDown() override { instrumented::always_choose(nullptr); }

  uint64_t bytes_charged() const {
    struct stat status {};
    EXPECT_EQ(stat(memory_path(path_).c_str(), &status), 0);
    return status.st_blocks * 512;
  }

  TempDir dir_;
  std::string path_ = dir_.file();
  std::string note_ = path_ + "-note";
  Rows rows_ = numbered_rows(1000, 100);
};

// The sanitizers make calls of their own.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
TEST_F(SharedMemory, ACachedSnapshotAndGetMakeNoSystemCall) {
  Child reader([&] {
    instrumented::stop_shaking();
    Database database = Database::open(path_);
    put_rows(database, "t", rows_);
    const Table table = database.table("t");
    const auto reads_right = [&] {
      return std::ranges::all_of(
          rows_, [&](const auto& row) { return database.snapshot().get(table, row.first) == row.second; });
    };
    ASSERT_TRUE(reads_right());
    ASSERT_TRUE(filter_calls({SYS_exit_group}, SECCOMP_RET_ALLOW, SECCOMP_RET_KILL_PROCESS));
    _exit(reads_right() ? 0 : 1);
  });
  EXPECT_TRUE(reader.succeeds()) << reader.ending();
}
#endif

TEST_F(SharedMemory, CannotBeCutShort) {
  Database database = Database::open(path_);
  put_rows(database, "t", rows_);
  EXPECT_NE(truncate(memory_path(path_).c_str(), 4096), 0);
  EXPECT_TRUE(contents_of(database.snapshot())["t"] == rows_);
}

TEST_F(SharedMemory, ThatLargeCommitsTookComesBackFromHandlesThatAreIdleClosedOrDead) {
  constexpr uint64_t commit_bytes = 900'000;
  Database database = Database::open(path_);
  const auto commit = [&](const Database& handle, uint64_t round) {
    put_rows(handle, "t", numbered_rows(200, 900, round));  // in a buffer that is then outgrown
    put_rows(handle, "t", numbered_rows(1000, commit_bytes / 1000, round + 1));
  };
  put_rows(database, "t", {{"key", "value"}});
  const uint64_t before = bytes_charged();
  std::vector<Database> handles;
  for (uint64_t round = 0; round < 16; round += 2) commit(handles.emplace_back(Database::open(path_)), round);
  crash_after(path_, {}, [&](Database& /*dying*/) {
    static std::vector<Database> theirs;
    for (uint64_t round = 20; round < 28; round += 2)
      commit(theirs.emplace_back(Database::open(path_)), round);
  });
  handles.erase(handles.begin() + 4, handles.end());
  constexpr uint64_t hot_page_bytes = 2 << 20;
  EXPECT_TRUE(eventually([&] { return bytes_charged() < before + hot_page_bytes + commit_bytes / 2; }))
      << bytes_charged() - before;
  commit(handles[0], 100);
  EXPECT_EQ(contents_of(path_)["t"][key_of(7)], numbered_rows(1000, commit_bytes / 1000, 101)[key_of(7)]);
}

uint64_t huge_kibibytes() {
  std::ifstream status("/proc/self/smaps_rollup");
  std::string word;
  while (status >> word && word != "ShmemPmdMapped:") {
  }
  uint64_t size = 0;
  status >> size;
  return size;
}

bool makes_huge_pages() {
  constexpr int collapse = 25;
  const platform::File file = platform::File::anonymous("probe");
  file.allocate(0, 2 << 20);
  const platform::Mapping probe = file.map(2 << 20, platform::Access::write);
  return madvise(probe.data(), probe.size(), collapse) == 0;
}

TEST_F(SharedMemory, ALargeDatabasesIndexComesToLieInHugePages) {
  if (!makes_huge_pages()) GTEST_SKIP() << "this kernel makes no such page";
  put_rows(Database::open(path_), "t", rows_);
  fs::resize_file(path_, 1 << 30);
  instrumented::always_choose("tend.often");
  Database database = Database::open(path_);
  EXPECT_TRUE(
      eventually([&] { return contents_of(database.snapshot())["t"] == rows_ && huge_kibibytes() != 0; }));
}

// The kernel may refuse one huge page for the moment, so the crowd is large enough for several.
TEST_F(SharedMemory, ACrowdsBuffersLieInHugePagesWhichReadersDoNotPayFor) {
  if (!makes_huge_pages()) GTEST_SKIP() << "this kernel makes no such page";
  constexpr uint64_t crowd = 100;
  Database first = Database::open(path_);
  put_rows(first, "t", {{key_of(0), "value"}});
  const uint64_t before = bytes_charged();
  std::vector<Database> handles;
  while (handles.size() < crowd) handles.push_back(Database::open(path_, {.read_only = true}));
  EXPECT_LT(bytes_charged(), before + (2 << 20));
  handles.clear();
  while (handles.size() < crowd) handles.push_back(Database::open(path_));
  for (uint64_t index = 0; index < crowd; ++index) put_rows(handles[index], "t", {{key_of(index), "value"}});
  EXPECT_NE(huge_kibibytes(), 0U);
  EXPECT_LT(bytes_charged(), before + (10 << 20));
  EXPECT_EQ(contents_of(first.snapshot())["t"].size(), crowd);
}

// Only the mappings of the files can fault now.
TEST_F(SharedMemory, AProgramMayBeginToBlockEverySignalJustBeforeAMappedFileIsCut) {
  rows_ = numbered_rows(3000, 200);
  for (const std::string suffix : {"", "-commits"}) {
    Child reader([&] {
      const std::string path = concat(path_, suffix.size());
      Database writer = Database::open(path);
      put_rows(writer, "t", rows_);
      if (suffix.empty()) writer.checkpoint();
      Snapshot snapshot = Database::open(path, {.geometry = {.cache_pages = 8}}).snapshot();
      const Table table = snapshot.find_table("t").value();
      const auto read = [&](uint64_t count) {
        for (uint64_t row = 0; row < count; ++row)
          ASSERT_EQ(snapshot.get(table, key_of(row * 97 % 3000)), rows_[key_of(row * 97 % 3000)]);
      };
      read(20'000);
      ASSERT_GT(mappings_of(path + suffix).size(), suffix.empty() ? 2U : 0U);  // two only keep locks
      fs::resize_file(path + suffix, 0);
      sigset_t all;
      sigfillset(&all);
      pthread_sigmask(SIG_BLOCK, &all, nullptr);
      EXPECT_THROW(read(100), Error);
      _exit(HasFailure() ? 1 : 0);
    });
    EXPECT_TRUE(reader.succeeds()) << suffix << " " << reader.ending();
  }
}

using Note = SharedMemory;

// The commit's own process never gets to run again after its flush.
TEST_F(Note, RefusesAnOlderLogAsSoonAsAnyoneCanSeeACommit) {
  Child writer([&] {
    const Database database = Database::open(path_, tiny_options());
    put_rows(database, "t", {{"key", "older"}});
    write_file(dir_.file("older"), read_file(path_ + "-commits"));
    instrumented::on_step([](std::string_view step) {
      if (step == "flush.before_publish") raise(SIGKILL);
    });
    put_rows(database, "t", {{"key", "newer"}});
  });
  ASSERT_TRUE(writer.is_killed());
  overwrite(path_ + "-commits", 0, read_file(dir_.file("older")));
  EXPECT_THAT([&] { contents_of(path_); }, FailsWith(Errc::corrupt, note_));
}

TEST_F(Note, AFileOfTheUsersUnderItsNameIsLeftAlone) {
  write_file(note_, "buy milk");
  EXPECT_THAT([&] { Database::open(path_); }, FailsWith(Errc::incompatible, "left untouched"));
  EXPECT_EQ(read_file(note_), "buy milk");
}

TEST_F(Note, ThatAStrangerPlantsInAStickyDirectoryKeepsNobodyOut) {
  if (!may_change_user()) GTEST_SKIP() << "this process cannot give a file away";
  crash_after(path_, tiny_options(), [&](Database& database) {
    put_rows(database, "t", {{"key", "value"}});
  });
  overwrite(note_, 0, std::string(7, '\x7f'));
  EXPECT_THAT([&] { contents_of(path_); }, FailsWith(Errc::corrupt, note_));
  ASSERT_EQ(chmod(dir_.path().c_str(), 01777) + chown(note_.c_str(), 4003, 4003), 0);
  EXPECT_EQ(contents_of(path_)["t"]["key"], "value");
}

}  // namespace
}  // namespace wharf::test
