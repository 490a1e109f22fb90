// The mdb_env_copy functions, in the surroundings that LMDB's accept.
#include <fcntl.h>

#include "bindings/lmdb_fixture.h"
#include "support/child.h"

namespace wharf::test {
namespace {

namespace fs = std::filesystem;

struct DropInCopies : DropIn {
  void expect_whole_copy(int descriptor) {
    store("k", "v");
    EXPECT_EQ(mdb_env_copyfd(env, descriptor), 0);
    close(descriptor);
    ASSERT_EQ(open(target.path()), 0);
    EXPECT_EQ(look_up("k"), "v");
    mdb_env_close(std::exchange(env, nullptr));
  }
  int create_target(int flags) const {
    return ::open(target.file("data.mdb").c_str(), O_WRONLY | O_CREAT | flags, 0600);
  }

  TempDir target;
};

TEST_F(DropInCopies, ACompactingCopyToAClosedPipeRaisesNoSignal) {
  EXPECT_TRUE(Child([&] {
                std::signal(SIGPIPE, SIG_DFL);
                std::array<int, 2> ends{};
                ASSERT_EQ(pipe(ends.data()), 0);
                close(ends[0]);
                EXPECT_EQ(mdb_env_copyfd2(env, ends[1], MDB_CP_COMPACT), EPIPE);
                sigset_t blocked;
                ASSERT_EQ(pthread_sigmask(SIG_BLOCK, nullptr, &blocked), 0);
                EXPECT_EQ(sigismember(&blocked, SIGPIPE), 0);
              }).succeeds());
}

TEST_F(DropInCopies, TheDescriptorMayBypassTheCache) {
  const int descriptor = create_target(O_DIRECT);
  if (descriptor < 0) GTEST_SKIP() << "this file system has no O_DIRECT";
  expect_whole_copy(descriptor);
}

TEST_F(DropInCopies, ItNeedsNoTemporaryFolder) {
  EXPECT_TRUE(Child([&] {
                setenv("TMPDIR", target.file("missing").c_str(), 1);
                expect_whole_copy(create_target(0));
              }).succeeds());
}

TEST_F(DropInCopies, OneOfAReadOnlyFileIsPrivateAndWritable) {
  fs::permissions(folder.file("data.mdb"), fs::perms{0400});
  ASSERT_EQ(mdb_env_copy(env, target.path().c_str()), 0);
  EXPECT_EQ(fs::status(target.file("data.mdb")).permissions(), fs::perms{0600});
}

}  // namespace
}  // namespace wharf::test
