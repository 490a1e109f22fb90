// On ext4 with no journal, a file that outgrows its inode's four extents can be lost in a power cut.
#include "operations/fixture.h"
#include "platform/extents.h"
#include "platform/loop_disk.h"

namespace wharf::test {
namespace {

TEST(NoJournal, BothFilesKeepMoreExtentsThanAnInodeHolds) {
  if (!LoopDisk::available(LoopDisk::Type::ext4)) GTEST_SKIP() << "ext4 cannot be made here";
  const TempDir dir;
  Child child([&] {
    enter_private_mounts();
    const LoopDisk disk(LoopDisk::Type::ext4, dir.path());
    const Database database = Database::open(dir.file());
    put_rows(database, "t", {{"key", "value"}});
    for (const char* ending : {"", "-commits"})
      EXPECT_GT(extents_past_end(dir.file() + ending), 4U) << ending;
  });
  EXPECT_TRUE(child.succeeds());
}

}  // namespace
}  // namespace wharf::test
