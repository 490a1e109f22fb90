// On ext4 with no journal, a file that outgrows its inode's four extents can be lost in a power cut.
#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include "operations/fixture.h"
#include "platform/loop_disk.h"

namespace wharf::test {
namespace {

uint32_t extents_of(const std::string& path) {
  const int file = open(path.c_str(), O_RDONLY);
  fiemap map{.fm_length = FIEMAP_MAX_OFFSET};
  EXPECT_EQ(ioctl(file, FS_IOC_FIEMAP, &map), 0);
  close(file);
  return map.fm_mapped_extents;
}

TEST(NoJournal, BothFilesHaveOutgrownTheirInodesBeforeTheFirstCommit) {
  if (!LoopDisk::available(LoopDisk::Type::ext4)) GTEST_SKIP() << "ext4 cannot be made here";
  const TempDir dir;
  Child child([&] {
    enter_private_mounts();
    const LoopDisk disk(LoopDisk::Type::ext4, dir.path());
    const Database database = Database::open(dir.file());
    for (const char* ending : {"", "-commits"}) EXPECT_GT(extents_of(dir.file() + ending), 4U) << ending;
  });
  EXPECT_TRUE(child.succeeds());
}

}  // namespace
}  // namespace wharf::test
