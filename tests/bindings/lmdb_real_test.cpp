// Environments in LMDB's own format, which the drop-in leaves to the real library. Each test has a child load that.
#include <fcntl.h>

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
                  EXPECT_TRUE(std::filesystem::exists(folder.file("data.mdb-wal")));
                });
                EXPECT_EQ(mdb_txn_env(reader), env);
                EXPECT_EQ(mdb_env_get_userctx(mdb_txn_env(reader)), &context);
                mdb_txn_abort(reader);
                mdb_env_close(env);
              }).succeeds());
}

TEST_F(DropInReal, WithoutThatLibraryAProgramNeverGetsTheChanceToDeleteOne) {
  if (geteuid() != 0) GTEST_SKIP() << "it needs root";
  for (const unsigned flags : {0, MDB_RDONLY, MDB_FIXEDMAP}) {
    const auto open_or_delete = [&] {
      ASSERT_EQ(chroot(real.path().c_str()), 0);
      if (open("/", flags) != 0) std::filesystem::remove("/data.mdb");
    };
    EXPECT_EXIT(open_or_delete(), testing::ExitedWithCode(78), "wharf load");
    EXPECT_EQ(std::system(("mdb_dump -p '" + real.path() + "' | grep -qx ' v'").c_str()), 0);
  }
}

}  // namespace
}  // namespace wharf::test
