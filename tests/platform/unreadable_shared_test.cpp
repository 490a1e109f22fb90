// A crashed database whose "-shm" the disk will not give back.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "operations/fixture.h"
#include "platform/instrumented/hooks.h"
#include "platform/loop_disk.h"

namespace wharf::test {
namespace {

// The kernel keeps a page that is dirty, or still mapped by a process that has just ended.
bool try_evict_start(const std::string& path) {
  const int file = open(path.c_str(), O_RDONLY);
  EXPECT_EQ(syncfs(file), 0);
  evict(path);
  void* const page = mmap(nullptr, 1, PROT_READ, MAP_SHARED, file, 0);
  unsigned char cached = 1;
  EXPECT_EQ(mincore(page, 1, &cached) + munmap(page, 1) + close(file), 0);
  return (cached & 1) == 0;
}

TEST(UnreadableSharedMemory, IsNotNeededAfterACrash) {
  if (!LoopDisk::available(LoopDisk::Type::ext4)) GTEST_SKIP() << "such a file system cannot be made here";
  const TempDir dir;
  const std::string path = dir.file();
  const Rows rows = numbered_rows(10, 10);
  EXPECT_TRUE(Child([&] {
                enter_private_mounts();
                const LoopDisk disk(LoopDisk::Type::ext4, dir.path());
                crash_after(path, tiny_options(), [&](Database& database) { put_rows(database, "t", rows); });
                Child opener([&] {
                  instrumented::on_step([](std::string_view step) {
                    if (step == "open.holds_side_files" || step == "open.shared_unreadable") raise(SIGSTOP);
                  });
                  EXPECT_TRUE(contents_of(path)["t"] == rows);
                });
                ASSERT_TRUE(opener.stops());
                ASSERT_TRUE(eventually([&] { return try_evict_start(path + "-shm"); }));
                bool noticed = false;
                disk.fail_during([&] { opener.resume(), noticed = opener.stops(); });
                ASSERT_TRUE(noticed);
                opener.resume();
                ASSERT_TRUE(opener.stops());  // with new side files
                opener.resume();
                EXPECT_TRUE(opener.succeeds());
              }).succeeds());
}

}  // namespace
}  // namespace wharf::test
