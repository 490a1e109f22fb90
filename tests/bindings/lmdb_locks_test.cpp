// The locks that a program with MDB_NOLOCK takes for itself, on the descriptor that it is given.
#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "bindings/lmdb_fixture.h"

namespace wharf::test {
namespace {

struct DropInLocks : DropIn {
  int descriptor_of(const std::string& name) {
    int descriptor = -1;
    EXPECT_EQ(open(folder.file(name), MDB_NOSUBDIR | MDB_NOLOCK), 0);
    EXPECT_EQ(mdb_env_get_fd(env, &descriptor), 0);
    return descriptor;
  }
  ino_t inode_of(const std::string& name) {
    struct stat status {};
    EXPECT_EQ(fstat(descriptor_of(name), &status), 0);
    return status.st_ino;
  }
};

TEST_F(DropInLocks, OutlastACommit) {
  const int descriptor = descriptor_of("table");
  struct flock lock {};
  lock.l_type = F_WRLCK;
  ASSERT_EQ(fcntl(descriptor, F_SETLK, &lock), 0);
  store("key", "value");
  ASSERT_EQ(fcntl(descriptor, F_OFD_GETLK, &lock), 0);
  EXPECT_EQ(lock.l_type, F_WRLCK);
}

TEST_F(DropInLocks, AreOnOneFileThroughASymbolicLinkToo) {
  const ino_t direct = inode_of("table");
  std::filesystem::create_symlink("table", folder.file("link"));
  EXPECT_EQ(inode_of("link"), direct);
}

}  // namespace
}  // namespace wharf::test
