// What the drop-in makes of older formats' files, and what the real LMDB makes of this format's.
#include <filesystem>

#include "bindings/lmdb_fixture.h"

namespace wharf::test {
namespace {

// Programs such as CFEngine delete a file for which they get MDB_INVALID.
TEST_F(DropIn, TheRealLmdbTakesItsFileForOneOfAnotherVersion) {
  store("k", "v");
  mdb_env_close(std::exchange(env, nullptr));
  EXPECT_EQ(std::system(("mdb_stat '" + folder.path() + "' 2>&1 | grep -q MDB_VERSION_MISMATCH").c_str()), 0);
  ASSERT_EQ(open(folder.path()), 0);
  EXPECT_EQ(look_up("k"), "v");
}

TEST_F(DropIn, ACrashedFileOfFormat2IsReadAndThenUpgraded) {
  for (const std::string ending : {"", "-wal"})
    std::filesystem::copy_file(FIXTURES_FOLDER "/format-2/crashed.db" + ending, folder.file("old" + ending));
  for (const unsigned flags : {MDB_RDONLY, 0}) {
    ASSERT_EQ(open(folder.file("old"), MDB_NOSUBDIR | flags), 0);
    MDB_txn* txn = begin(flags);
    dbi = open_database(txn, "crew");
    EXPECT_EQ(get(txn, "mate"), "ashore");
    EXPECT_EQ(put(txn, "cook", "aboard"), flags == 0 ? 0 : EACCES);
    EXPECT_EQ(mdb_txn_commit(txn), 0);
    EXPECT_EQ(std::filesystem::exists(folder.file("old-wal")), flags != 0);
  }
}

}  // namespace
}  // namespace wharf::test
