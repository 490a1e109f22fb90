// A full XFS creates no file, not even an empty one.
#include <fcntl.h>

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

// The parameter is the length of a hole at the file's end, as a session leaves that has put the spare back lower.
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

}  // namespace
}  // namespace wharf::test
