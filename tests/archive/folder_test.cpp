// What a folder makes durable, and what may happen while it does.
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "archive/archiver.h"
#include "archive/store.h"
#include "files/pending_file.h"
#include "fixture.h"
#include "support/shared_memory.h"

namespace {
thread_local std::vector<std::filesystem::path>* synced = nullptr;
thread_local int removals_synced = 0;
thread_local std::function<void()> at_next_sync;  // once
thread_local std::function<void()> at_next_head;  // once, as it is synced

std::filesystem::path path_of(int fd) {
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd));
}
}  // namespace

extern "C" int fsync(int fd) {
  if (at_next_sync) std::exchange(at_next_sync, {})();
  if (struct stat status{}; fstat(fd, &status) == 0 && status.st_nlink == 0) {
    ++removals_synced;
  } else if (synced != nullptr) {
    synced->push_back(path_of(fd));
  }
  return static_cast<int>(syscall(SYS_fsync, fd));
}

extern "C" int fdatasync(int fd) {
  constexpr off_t empty_object_bytes = 33;  // as the guard against older releases, which is no head
  if (at_next_head && path_of(fd).parent_path().filename() == "head" &&
      lseek(fd, 0, SEEK_END) != empty_object_bytes)
    std::exchange(at_next_head, {})();
  return static_cast<int>(syscall(SYS_fdatasync, fd));
}

namespace wharf::archive::test {
namespace {

TEST_F(Archive, InAFolderThatIsMovedAwayAWriteStillEnds) {
  fs::create_directory(place_);
  const std::unique_ptr<Store> store = open_store({place_});
  store->put(head_name, std::string_view("old"));
  at_next_head = [&] { fs::rename(place_, directory_.file("moved")); };
  store->put(head_name, std::string_view("new"));
  EXPECT_EQ(file_text(directory_.file("moved/head/head")), "new");
}

TEST_F(Archive, InAFolderAWriteOutlastsAPruningOfItsFolderOrItsPartialFile) {
  fs::create_directory(place_);
  const std::unique_ptr<Store> store = open_store({place_});
  at_next_sync = [&] {
    at_next_sync = [&] { EXPECT_TRUE(fs::remove(place_ + "/log/shelf")); };
  };  // as each folder is made
  store->put("log/shelf/object", std::string_view("rows"));
  EXPECT_FALSE(at_next_sync);
  EXPECT_EQ(store->get("log/shelf/object"), "rows");

  at_next_head = [&] { fs::remove(files_in("head").at(0)); };
  store->put(head_name, std::string_view("new"));
  EXPECT_EQ(store->get(head_name), "new");
}

TEST_F(Archive, InAFolderThatIsMovedAwayABaseFails) {
  write();
  // A base that is ahead of the log asks for a round between its parts and its manifest.
  at_next_head = [&] {
    write();
    at_next_head = [&] { fs::rename(place_, directory_.file("moved")); };
  };
  Archiver archiver(
      {.database = path_, .store = {.place = place_}, .log = [](const std::string& /*line*/) {}});
  EXPECT_TRUE(caught([&] { archiver.take_base_now(); }, Errc::io));
  EXPECT_THAT(files_in("base"), testing::IsEmpty());
}

TEST_F(Archive, GetsNoBaseThatIsAheadOfItsLog) {
  write();
  std::atomic<bool> has_base = false;
  const auto look_at_base = [&](const std::string& line) {
    if (!line.starts_with("took a base")) return;
    const std::unique_ptr<Store> store = open_store({place_});
    EXPECT_EQ(Catalog(*store).ends().size(), 1U);
    has_base = true;
  };
  at_next_head = [&] { write(); };
  Archiver({.database = path_,
            .store = {.place = place_, .interrupted = [&] { return has_base.load(); }},
            .interval = std::chrono::hours(1),
            .log = look_at_base})
      .run();
  EXPECT_FALSE(at_next_head);
}

TEST_F(Archive, InAFolderARemovalIsSynced) {
  fs::create_directory(place_);
  const fs::path pages = fs::canonical(place_) / "pages";
  const std::unique_ptr<Store> store = open_store({place_});
  for (const char* name : {"pages/a/0", "pages/a/1"}) store->put(name, std::string_view("bytes"));
  std::vector<fs::path> folders;
  synced = &folders;
  for (const char* name : {"pages/a/0", "pages/a/1", "pages/a/absent"})
    EXPECT_NO_THROW(store->remove({name}));
  synced = nullptr;
  EXPECT_THAT(folders, testing::ElementsAre(pages / "a", pages / "a", pages));
}

TEST_F(Archive, OnExt4WithNoJournalLeavesNoRemovedInodeLiveOnTheDisk) {
  const std::string image = directory_.file("image");
  fs::create_directory(place_);
  const wharf::test::Shared<std::optional<int>> count;
  Process child([&] {
    if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
        run({"mkfs.ext4", "-q", "-O", "^has_journal", image, "8M"}).status != 0 ||
        run({"mount", "-o", "loop", image, place_}).status != 0)
      return;
    removals_synced = 0;
    const std::unique_ptr<Store> store = open_store({place_});
    for (const char* name : {head_name, head_name, "pages/a/0", "pages/a/1"})
      store->put(name, std::string_view("bytes"));
    store->remove({"pages/a/0", "pages/a/1"});
    {
      const PendingFile abandoned(platform::resolve_path(place_ + "/abandoned"),
                                  std::span<const platform::File* const>(), platform::GivenTo::caller);
    }
    *count = removals_synced;
  });
  child.join();
  ASSERT_TRUE(child.has_succeeded());
  if (!*count) GTEST_SKIP() << "ext4 cannot be mounted here";
  EXPECT_EQ(*count, 5);  // the first head, both parts, their folder, and the abandoned file
}

TEST_F(Archive, InAFolderManyRemovalsShareOneSync) {
  fs::create_directory(place_);
  const fs::path pages = fs::canonical(place_) / "pages";
  const std::unique_ptr<Store> store = open_store({place_});
  for (const char* name : {"pages/a/0", "pages/a/1", "pages/b/0", "pages/b/1", "pages/b/2"})
    store->put(name, std::string_view("bytes"));
  std::vector<fs::path> folders;
  synced = &folders;
  EXPECT_NO_THROW(store->remove({"pages/a/0", "pages/b/0", "pages/a/1", "pages/b/1"}));
  synced = nullptr;
  EXPECT_THAT(folders, testing::ElementsAre(pages / "a", pages, pages / "b"));
  EXPECT_EQ(files_in("").size(), 1U);
}

}  // namespace
}  // namespace wharf::archive::test
