// What a folder makes durable.
#include <sys/syscall.h>
#include <unistd.h>

#include "archive/store.h"
#include "fixture.h"

namespace {
thread_local std::vector<std::filesystem::path>* synced = nullptr;
}

extern "C" int fsync(int fd) {
  if (synced != nullptr)
    synced->push_back(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd)));
  return static_cast<int>(syscall(SYS_fsync, fd));
}

namespace wharf::archive::test {
namespace {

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
