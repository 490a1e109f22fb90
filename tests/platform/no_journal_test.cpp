// On ext4 with no journal, a file that outgrows its inode's four extents can be lost in a power cut.
#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include "operations/fixture.h"
#include "platform/instrumented/hooks.h"
#include "platform/loop_disk.h"

namespace wharf::test {
namespace {

uint32_t extents_past_end(const std::string& path) {
  const int file = open(path.c_str(), O_RDONLY);
  fiemap map{.fm_start = fs::file_size(path), .fm_length = FIEMAP_MAX_OFFSET};
  EXPECT_EQ(ioctl(file, FS_IOC_FIEMAP, &map), 0);
  close(file);
  return map.fm_mapped_extents;
}

TEST(NoJournal, BothFilesOutgrowTheirInodesBeforeTheFirstCommitIsWritten) {
  if (!LoopDisk::available(LoopDisk::Type::ext4)) GTEST_SKIP() << "ext4 cannot be made here";
  const TempDir dir;
  const auto expect_outgrown = [&] {
    for (const char* ending : {"", "-commits"})
      EXPECT_GT(extents_past_end(dir.file() + ending), 4U) << ending;
  };
  std::atomic<int> flushes = 0;
  Child child([&] {
    instrumented::on_step([&](std::string_view step) {
      if (step == "flush.before_write" && flushes++ == 0) expect_outgrown();
    });
    enter_private_mounts();
    const LoopDisk disk(LoopDisk::Type::ext4, dir.path());
    const Database database = Database::open(dir.file());
    EXPECT_GT(extents_past_end(dir.file()), 4U);
    put_rows(database, "t", {{"key", "value"}});
    EXPECT_GT(flushes, 0);
    expect_outgrown();
  });
  EXPECT_TRUE(child.succeeds());
}

}  // namespace
}  // namespace wharf::test
