// Symbolic links that another user may have made.
#include <sys/stat.h>
#include <unistd.h>

#include "operations/fixture.h"

namespace wharf::test {
namespace {

// The kernel's own check cannot be asked about the very link that was read, so this holds even where that is off.
TEST(Links, AStrangersInADirectoryThatAnyoneMayWriteIsNotFollowed) {
  if (!may_change_user()) GTEST_SKIP() << "becoming another user is not permitted here";
  const TempDir open_to_all, elsewhere;
  const std::string link = open_to_all.file();
  ASSERT_EQ(chmod(open_to_all.path().c_str(), 01777), 0);
  fs::create_symlink(elsewhere.file(), link);
  ASSERT_EQ(lchown(link.c_str(), 4003, 4003), 0);
  EXPECT_THAT([&] { Database::open(link); }, FailsWith(Errc::io, "another user's symbolic link"));
  EXPECT_TRUE(fs::is_empty(elsewhere.path()));

  ASSERT_EQ(lchown(link.c_str(), geteuid(), getegid()), 0);
  Database::open(link);
  EXPECT_TRUE(fs::exists(elsewhere.file()));
}

}  // namespace
}  // namespace wharf::test
