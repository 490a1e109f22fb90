// Transactions and temporary environments that a program does not end or use as lmdb.h says.
#include <thread>

#include "bindings/lmdb_fixture.h"
#include "support/child.h"
#include "wharf/limits.h"

namespace wharf::test {
namespace {

namespace fs = std::filesystem;

struct DropInEndings : DropIn {
  // Runs `steps` in a child, on a new environment that they are to delete.
  Child with_new_environment(const std::function<void()>& steps) {
    return Child([&] {
      setenv("TMPDIR", temporary.path().c_str(), 1);
      fs::create_directory(doomed);
      ASSERT_EQ(open(doomed), 0);
      steps();
      mdb_env_close(env);
    });
  }
  size_t scratch_folders() const { return std::distance(fs::directory_iterator(temporary.path()), {}); }

  TempDir temporary;
  std::string doomed = folder.file("short-lived");
};

TEST_F(DropInEndings, ACloseEndsAReaderAndLeavesNoLog) {
  store("k", "v");
  MDB_txn* reader = begin(MDB_RDONLY);
  mdb_env_close(std::exchange(env, nullptr));
  EXPECT_FALSE(fs::exists(folder.file("data.mdb-wal")));
  mdb_txn_abort(reader);
}

TEST_F(DropInEndings, ACloseEndsAWriter) {
  MDB_txn* writer = begin();
  open_database(begin_in(writer), "named", MDB_CREATE);
  mdb_env_close(std::exchange(env, nullptr));
  ASSERT_FALSE(fs::exists(folder.file("data.mdb-wal")));
  ASSERT_EQ(open(folder.path()), 0);
  store("k", "v");
  EXPECT_EQ(mdb_txn_commit(writer), MDB_BAD_TXN);
}

TEST_F(DropInEndings, AWriterEndsWithItsThreadUnlessTheProgramDoesTheLocking) {
  for (const unsigned flags : {0, MDB_NOLOCK}) {
    ASSERT_EQ(open(folder.path(), flags), 0);
    MDB_txn* writer = nullptr;
    std::thread([&] { put(writer = begin(), "k", "v"); }).join();
    EXPECT_EQ(mdb_txn_commit(writer), flags == 0 ? MDB_BAD_TXN : 0);
    EXPECT_EQ(look_up("k"), flags == 0 ? "absent" : "v");
  }
}

TEST_F(DropInEndings, AWriterThatAnotherThreadHasTakenOverOutlastsItsFirst) {
  MDB_txn* writer = nullptr;
  std::atomic<int> step = 0;
  std::thread first([&] {
    writer = begin();
    step = 1;
    EXPECT_TRUE(eventually([&] { return step == 2; }));
  });
  EXPECT_TRUE(eventually([&] { return step == 1; }));
  put(writer, "k", "v");
  step = 2;
  first.join();
  EXPECT_EQ(mdb_txn_commit(writer), 0);
}

TEST_F(DropInEndings, AWriteThroughAReadersPointerStopsTheProgram) {
  store("hits", "0");
  const auto read = [&](bool edits) {
    ASSERT_EQ(open(folder.path(), MDB_WRITEMAP), 0);
    MDB_txn* reader = begin(MDB_RDONLY);
    *const_cast<char*>(get(reader, "hits").data()) += edits ? 1 : 0;
    mdb_txn_abort(reader);
    mdb_env_close(std::exchange(env, nullptr));
  };
  read(false);
  EXPECT_EXIT(read(true), testing::ExitedWithCode(70), "Use a write transaction");
}

TEST_F(DropInEndings, ReadersLeaveRoomForAWriter) {
  std::vector<MDB_txn*> readers;
  int code = 0;
  for (MDB_txn* txn = nullptr; (code = mdb_txn_begin(env, nullptr, MDB_RDONLY, &txn)) == 0;)
    readers.push_back(txn);
  EXPECT_EQ(code, MDB_READERS_FULL);
  EXPECT_GT(readers.size(), limits::slots_max * 9 / 10);
  store("k", "v");
  for (MDB_txn* reader : readers) mdb_txn_abort(reader);
  EXPECT_EQ(look_up("k"), "v");
}

TEST_F(DropInEndings, AnEnvironmentDeletedDuringItsFirstTransactionIsTemporary) {
  EXPECT_TRUE(with_new_environment([&] {
                MDB_txn* txn = begin();
                dbi = open_database(txn, "named", MDB_CREATE | MDB_REVERSEKEY);
                put(txn, "key", "value");
                fs::remove_all(doomed);
                ASSERT_EQ(mdb_txn_commit(txn), 0);
                store("next", "value");
                EXPECT_EQ(look_up("key"), "value");
              }).succeeds());
  EXPECT_EQ(scratch_folders(), 0);
}

TEST_F(DropInEndings, AChildCanMakeATemporaryEnvironmentsFirstCommit) {
  EXPECT_TRUE(with_new_environment([&] {
                fs::remove_all(doomed);
                EXPECT_TRUE(Child([&] { store("key", "value"); }).succeeds());
                EXPECT_EQ(look_up("key"), "value");
              }).succeeds());
}

TEST_F(DropInEndings, ATemporaryEnvironmentRemovesThoseOfKilledProgramsOnly) {
  const auto use_and_raise = [&](int signal) {
    return with_new_environment([&] {
      fs::remove_all(doomed);
      store("key", "value");
      raise(signal);
      store("key", "later");
    });
  };
  fs::create_directory(temporary.file("wharf-scratch-unmarked"));
  Child paused = use_and_raise(SIGSTOP);
  ASSERT_TRUE(paused.stops());
  for (int round = 0; round < 3; ++round) ASSERT_TRUE(use_and_raise(SIGKILL).is_killed());
  EXPECT_EQ(scratch_folders(), 3);
  paused.resume();
  EXPECT_TRUE(paused.succeeds());
}

}  // namespace
}  // namespace wharf::test
