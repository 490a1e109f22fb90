// Environments in LMDB's own format, which the drop-in leaves to the real library. Each test has a child load that.
#include <fcntl.h>
#include <syslog.h>

#include "bindings/lmdb_fixture.h"
#include "support/child.h"

namespace wharf::test {
namespace {

struct DropInReal : DropIn {
  void SetUp() override {
    const std::string rows = R"(VERSION=3\nformat=print\nHEADER=END\n k\n v\nDATA=END\n)";
    ASSERT_EQ(std::system(("printf '" + rows + "' | mdb_load '" + real.path() + "'").c_str()), 0);
  }

  TempDir real;
};

TEST_F(DropInReal, AProgramUsesOneAndItKeepsItsFormat) {
  EXPECT_TRUE(Child([&] {
                ASSERT_EQ(open(real.path()), 0);
                EXPECT_EQ(info().me_mapsize, map_bytes);
                MDB_txn* txn = begin();
                dbi = open_database(txn, nullptr);
                EXPECT_EQ(get(txn, "k"), "v");
                dbi = open_database(txn, "named", MDB_CREATE | MDB_DUPSORT);
                for (const char* value : {"first", "second"}) EXPECT_EQ(put(txn, "twice", value), 0);
                EXPECT_EQ(scan(txn).size(), 2);
                EXPECT_EQ(mdb_txn_commit(txn), 0);
                mdb_env_close(env);
              }).succeeds());
  EXPECT_EQ(std::system(("mdb_dump -p -s named '" + real.path() + "' | grep -q second").c_str()), 0);
}

TEST_F(DropInReal, TheRealLibraryMayHaveNoVersionInItsName) {
  EXPECT_EQ(std::system(("HAS_UPSTREAM_LMDB=1 " LMDB_ALONE " '" + real.path() + "' 0").c_str()), 0);
  EXPECT_EQ(access(real.file("data.mdb").c_str(), F_OK), 0);
}

TEST_F(DropInReal, OpeningOneKeepsTheProgramsLockOnItsFile) {
  EXPECT_TRUE(Child([&] {
                const int file = ::open(real.file("data.mdb").c_str(), O_RDWR);
                struct flock lock {};
                lock.l_type = F_WRLCK;
                ASSERT_EQ(fcntl(file, F_SETLK, &lock), 0);
                ASSERT_EQ(open(real.path(), MDB_NOLOCK), 0);
                ASSERT_EQ(fcntl(file, F_OFD_GETLK, &lock), 0);
                EXPECT_EQ(lock.l_type, F_WRLCK);
                mdb_env_close(env);
              }).succeeds());
}

TEST_F(DropInReal, OneWorksBesideOneOfWharfs) {
  EXPECT_TRUE(Child([&] {
                ASSERT_EQ(open(real.path()), 0);
                int context = 0;
                ASSERT_EQ(mdb_env_set_userctx(env, &context), 0);
                MDB_txn* reader = begin(MDB_RDONLY);
                elsewhere([&] {
                  load(3);
                  MDB_txn* own = begin(MDB_RDONLY);
                  EXPECT_EQ(scan(own).size(), 3);
                  EXPECT_EQ(scan(reader).size(), 1);
                  mdb_txn_abort(own);
                  EXPECT_TRUE(std::filesystem::exists(folder.file("data.mdb-commits")));
                });
                EXPECT_EQ(mdb_txn_env(reader), env);
                EXPECT_EQ(mdb_env_get_userctx(mdb_txn_env(reader)), &context);
                mdb_txn_abort(reader);
                mdb_env_close(env);
              }).succeeds());
}

TEST_F(DropInReal, TheSystemLogSaysHowToConvertOne) {
  const auto open_and_exit = [&] {
    openlog(nullptr, LOG_PERROR, LOG_USER);
    _exit(open(real.file("data.mdb"), MDB_NOSUBDIR));
  };
  EXPECT_EXIT(open_and_exit(), testing::ExitedWithCode(0),
              testing::HasSubstr("mdb_dump -n " + real.file("data.mdb") + " | wharf load"));
}

TEST_F(DropInReal, AConfinedProgramCanOpenOne) {
  if (geteuid() != 0) GTEST_SKIP() << "it needs root";
  EXPECT_TRUE(Child([&] {
                ASSERT_EQ(chroot(real.path().c_str()), 0);
                ASSERT_EQ(open("/"), 0);
                MDB_txn* reader = begin(MDB_RDONLY);
                dbi = open_database(reader, nullptr);
                EXPECT_EQ(get(reader, "k"), "v");
                mdb_txn_abort(reader);
                mdb_env_close(env);
              }).succeeds());
}

// This process stands for a program with another build of LMDB, whose lock file has another format.
TEST_F(DropInReal, AnotherBuildsLockFileGivesLmdbsError) {
  const int file = ::open(real.file("lock.mdb").c_str(), O_RDWR);
  struct flock lock {};
  lock.l_type = F_RDLCK;
  ASSERT_EQ(fcntl(file, F_SETLK, &lock), 0);
  ASSERT_EQ(pwrite(file, "next", 4, 4), 4);
  EXPECT_TRUE(Child([&] { EXPECT_EQ(open(real.path()), MDB_VERSION_MISMATCH); }).succeeds());
  close(file);
}

// A lease hides it from the first look, which does not wait.
TEST_F(DropInReal, OneThatArrivesDuringTheOpenIsPassedOnToo) {
  const int file = ::open(real.file("data.mdb").c_str(), O_RDWR);
  ASSERT_EQ(fcntl(file, F_SETSIG, SIGURG), 0);  // which is ignored
  if (fcntl(file, F_SETLEASE, F_WRLCK) != 0) GTEST_SKIP() << "it needs leases";
  Child opener([&] {
    EXPECT_EQ(open(real.path()), 0);
    mdb_env_close(env);
  });
  EXPECT_TRUE(eventually([&] { return fcntl(file, F_GETLEASE) != F_WRLCK; }));
  EXPECT_EQ(fcntl(file, F_SETLEASE, F_UNLCK), 0);
  EXPECT_TRUE(opener.succeeds());
  close(file);
}

TEST_F(DropInReal, OneThatWasCutShortGivesLmdbsError) {
  std::filesystem::resize_file(real.file("data.mdb"), 1000);
  EXPECT_TRUE(Child([&] { EXPECT_EQ(open(real.path()), MDB_INVALID); }).succeeds());
}

TEST_F(DropInReal, WithoutThatLibraryAProgramNeverGetsTheChanceToDeleteOne) {
  for (const unsigned flags : {0, MDB_RDONLY, MDB_FIXEDMAP}) {
    const auto open_or_delete = [&] {
      execl(LMDB_ALONE, LMDB_ALONE, real.path().c_str(), std::to_string(flags).c_str(), nullptr);
    };
    EXPECT_EXIT(open_or_delete(), testing::ExitedWithCode(78), "wharf load");
    EXPECT_EQ(std::system(("mdb_dump -p '" + real.path() + "' | grep -qx ' v'").c_str()), 0);
  }
}

}  // namespace
}  // namespace wharf::test
