// Symbolic links that another user may have made.
#include <sys/stat.h>
#include <unistd.h>

#include "operations/fixture.h"
#include "wharf/files.h"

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

TEST(Links, RootChangesNothingThroughOneThatOthersCanRenameUnlessTheyCouldChangeIt) {
  if (geteuid() != 0 || !may_change_user()) GTEST_SKIP() << "this needs root";
  constexpr gid_t team = 4000;
  const TempDir shared, elsewhere;
  const std::string link = shared.file(), copy = elsewhere.file("backup");
  Database database = Database::open(elsewhere.file());
  backup(database, copy);
  database.close();
  fs::create_symlink(elsewhere.file(), link);
  ASSERT_EQ(chown(shared.path().c_str(), 0, team) + chown(elsewhere.file().c_str(), 0, team), 0);
  ASSERT_EQ(chmod(elsewhere.path().c_str(), 0755), 0);
  for (const mode_t mode : {0777, 02770}) {
    ASSERT_EQ(chmod(shared.path().c_str(), mode) + chmod(elsewhere.file().c_str(), 0644), 0);
    const auto refusal = FailsWith(Errc::invalid_argument, "that other users can rename");
    EXPECT_THAT([&] { (void)open_by_trusted_links(link); }, refusal);
    EXPECT_THAT([&] { restore({copy}, link, {.replace = true}); }, refusal);
    EXPECT_NO_THROW((void)open_by_trusted_links(link, {.read_only = true}));
    ASSERT_EQ(chmod(elsewhere.file().c_str(), mode == 0777 ? 0666 : 0664), 0);
    EXPECT_NO_THROW((void)open_by_trusted_links(link));
  }
}

}  // namespace
}  // namespace wharf::test
