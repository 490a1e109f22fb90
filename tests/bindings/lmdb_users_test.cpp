// The drop-in's own files, for a user who is not root.
#include <fcntl.h>
#include <grp.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <fstream>

#include "bindings/lmdb_fixture.h"
#include "platform/call_filter.h"
#include "support/child.h"

namespace wharf::test {
namespace {

namespace fs = std::filesystem;

struct DropInUsers : DropIn {
  static constexpr uid_t user = 65534;
  static constexpr unsigned own_locking = MDB_NOSUBDIR | MDB_NOLOCK;

  void SetUp() override {
    if (geteuid() != 0 || chown(folder.path().c_str(), user, user) != 0) GTEST_SKIP() << "it needs root";
    ASSERT_EQ(open(folder.file("table"), MDB_NOSUBDIR), 0);
    store("k", "v");
    mdb_env_close(std::exchange(env, nullptr));
    fs::permissions(folder.file("table"), fs::perms{0644});
  }
  // In the folder `place`.
  bool as_user(const std::string& place, const std::function<void()>& steps) const {
    return Child([&] {
             ASSERT_TRUE(chdir(place.c_str()) == 0 && setgroups(0, nullptr) == 0 && setgid(user) == 0 &&
                         setuid(user) == 0);
             steps();
             mdb_env_close(env);
           })
        .succeeds();
  }
  bool can_lock(short type) const {
    struct flock whole {};
    whole.l_type = type;
    return fcntl(descriptor(), F_SETLK, &whole) == 0;
  }
  void close_folder_to_user(unsigned mode) const {
    ASSERT_EQ(chown(folder.path().c_str(), 0, 0), 0);
    fs::permissions(folder.path(), fs::perms{mode});
  }
};

TEST_F(DropInUsers, AReaderGetsADescriptorAndMakesNoStandIn) {
  for (const unsigned mode : {0755, 01777}) {
    close_folder_to_user(mode);
    EXPECT_TRUE(as_user(folder.path(), [&] {
      ASSERT_EQ(open("table", own_locking | MDB_RDONLY), 0);
      EXPECT_TRUE(can_lock(F_RDLCK));
      EXPECT_EQ(status().st_nlink, 1);
      EXPECT_EQ(look_up("k"), "v");
    }));
    EXPECT_FALSE(fs::exists(folder.file("table-wharf-lock")));
  }
}

TEST_F(DropInUsers, TheOwnerCanLockAStandInThatRootMade) {
  ASSERT_EQ(chown(folder.file("table").c_str(), user, user), 0);
  ASSERT_EQ(open(folder.file("table"), own_locking | MDB_RDONLY), 0);
  descriptor();
  mdb_env_close(std::exchange(env, nullptr));
  EXPECT_TRUE(as_user(folder.path(), [&] {
    ASSERT_EQ(open("table", own_locking), 0);
    EXPECT_TRUE(can_lock(F_WRLCK));
  }));
}

TEST_F(DropInUsers, ARelativePathNeedsNoRightsAboveTheCurrentFolder) {
  const std::string home = folder.file("home");
  fs::create_directories(home + "/elsewhere");
  ASSERT_EQ(chown(home.c_str(), user, user), 0);
  close_folder_to_user(0700);
  EXPECT_TRUE(as_user(home, [&] {
    ASSERT_EQ(open("table", own_locking), 0);
    EXPECT_EQ(mdb_env_copy(env, "copy"), 0);
    ASSERT_EQ(chdir("elsewhere"), 0);
    EXPECT_TRUE(can_lock(F_WRLCK));
    store("k", "v");
  }));
  EXPECT_TRUE(fs::exists(home + "/table-wharf-lock"));
}

TEST_F(DropInUsers, ANewDatabaseHasTheModeOfItsEmptyFileThatWasSetAside) {
  const std::string path = folder.file("table-journal");
  std::ofstream(path).close();
  fs::permissions(path, fs::perms{0600});
  ASSERT_EQ(open(folder.file("table"), MDB_NOSUBDIR), 0);
  mdb_env_close(std::exchange(env, nullptr));
  ASSERT_FALSE(fs::exists(path));
  ASSERT_EQ(mdb_env_create(&env), 0);
  const mode_t before = umask(022);
  EXPECT_EQ(mdb_env_open(env, path.c_str(), MDB_NOSUBDIR, 0644), 0);
  umask(before);
  EXPECT_EQ(fs::status(path).permissions(), fs::perms{0600});
}

TEST_F(DropInUsers, ACopyIsClosedToThoseWhoCannotEnterTheSourcesFolder) {
  const TempDir outside;
  fs::permissions(outside.path(), fs::perms{0755});
  close_folder_to_user(0700);
  ASSERT_EQ(open(folder.file("table"), MDB_NOSUBDIR), 0);
  ASSERT_EQ(mdb_env_copy(env, outside.file("copy").c_str()), 0);
  EXPECT_EQ(fs::status(outside.file("copy")).permissions(), fs::perms{0600});
}

TEST_F(DropIn, ACommitFailsIfTheDiskHasNotKeptWhatWasRead) {
  const std::string large(40 << 20, 'v');
  store("large", large);
  EXPECT_TRUE(Child([&] {
                MDB_txn* txn = begin();
                ASSERT_EQ(put(txn, "small", "v"), 0);
                EXPECT_TRUE(get(txn, "large") == large);
                ASSERT_TRUE(filter_calls({SYS_msync}, SECCOMP_RET_ERRNO | EIO));
                EXPECT_EQ(mdb_txn_commit(txn), EIO);
              }).succeeds());
  EXPECT_EQ(look_up("small"), "absent");
}

TEST_F(DropInUsers, AWriterIsToldThatItNeedsTheFolder) {
  ASSERT_EQ(chown(folder.file("table").c_str(), user, user), 0);
  close_folder_to_user(0755);
  EXPECT_TRUE(as_user(folder.path(), [&] {
    EXPECT_EQ(open("table", MDB_NOSUBDIR), EACCES);
    EXPECT_THAT(mdb_strerror(EACCES), testing::HasSubstr("write access to that folder"));
  }));
}

}  // namespace
}  // namespace wharf::test
