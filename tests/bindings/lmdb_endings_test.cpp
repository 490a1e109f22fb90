// Transactions and temporary environments that a program does not end or use as lmdb.h says.
#include <fcntl.h>
#include <sys/file.h>

#include <fstream>
#include <thread>

#include "bindings/lmdb_fixture.h"
#include "platform/calls.h"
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
  EXPECT_FALSE(fs::exists(folder.file("data.mdb-commits")));
  mdb_txn_abort(reader);
}

TEST_F(DropInEndings, ACloseEndsAWriter) {
  MDB_txn* writer = begin();
  open_database(begin_in(writer), "named", MDB_CREATE);
  mdb_env_close(std::exchange(env, nullptr));
  ASSERT_FALSE(fs::exists(folder.file("data.mdb-commits")));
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

TEST_F(DropInEndings, AWriterOutlastsAHelperThatUsedItLast) {
  MDB_txn* writer = nullptr;
  std::atomic<int> step = 0;
  std::thread helper([&] {
    store("own", "v");
    step = 1;
    EXPECT_TRUE(eventually([&] { return step == 2; }));
    put(writer, "k", "v");
  });
  EXPECT_TRUE(eventually([&] { return step == 1; }));
  writer = begin();
  step = 2;
  helper.join();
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

TEST_F(DropInEndings, AKilledProgramLeavesNothingOfATemporaryEnvironment) {
  ASSERT_TRUE(with_new_environment([&] {
                fs::remove_all(doomed);
                store("key", "value");
                raise(SIGKILL);
              }).is_killed());
  EXPECT_EQ(scratch_folders(), 0);
}

TEST_F(DropInEndings, DeletingLmdbsTwoFilesLeavesNothingOfATemporaryEnvironment) {
  for (const bool stores : {false, true}) {
    Child program = with_new_environment([&] {
      for (const char* name : {"/data.mdb", "/lock.mdb"}) fs::remove(doomed + name);
      if (!stores) return;
      store("key", "value");
      if (look_up("key") == "value") raise(SIGKILL);
    });
    ASSERT_TRUE(stores ? program.is_killed() : program.succeeds());
    EXPECT_TRUE(fs::is_empty(doomed));
  }
}

TEST_F(DropInEndings, ATemporaryEnvironmentNeedsNoTemporaryFolder) {
  EXPECT_TRUE(with_new_environment([&] {
                setenv("TMPDIR", temporary.file("missing").c_str(), 1);
                fs::remove(doomed + "/data.mdb");
                store("key", "value");
                EXPECT_EQ(look_up("key"), "value");
              }).succeeds());
}

TEST_F(DropInEndings, ADeletedEnvironmentThatHasRowsKeepsItsLog) {
  ASSERT_TRUE(with_new_environment([&] {
                store("key", "value");
                fs::remove(doomed + "/data.mdb");
              }).succeeds());
  EXPECT_TRUE(fs::exists(doomed + "/data.mdb-commits"));
}

TEST_F(DropInEndings, ATemporaryEnvironmentLeavesTheLogOfItsSuccessor) {
  const auto use_successor = [&] {
    ASSERT_EQ(open(doomed), 0);
    store("key", "value");
    fs::remove(doomed + "/data.mdb");
    mdb_env_close(env);
  };
  ASSERT_TRUE(with_new_environment([&] {
                fs::remove(doomed + "/data.mdb");
                MDB_env* const first = std::exchange(env, nullptr);
                use_successor();
                env = first;
                store("key", "value");
              }).succeeds());
  EXPECT_TRUE(fs::exists(doomed + "/data.mdb-commits-00000001"));
}

TEST_F(DropInEndings, WithoutProcATemporaryEnvironmentRemovesThoseOfKilledProgramsOnly) {
  if (geteuid() != 0) GTEST_SKIP() << "it needs root";
  const auto use_and_raise = [&](int signal) {
    return with_new_environment([&] {
      fs::remove_all(doomed);
      ASSERT_EQ(chroot(temporary.path().c_str()), 0);
      setenv("TMPDIR", "/", 1);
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

TEST_F(DropInEndings, ACopyRemovesTheFoldersOfKilledProgramsOnly) {
  store("key", "value");
  const auto copy_and_raise = [&](int signal) {
    return Child([&] {
      EXPECT_EQ(look_up("key"), "value");
      std::atomic<bool> is_due = true;
      calls.on_sync = [&](int descriptor) {
        const fs::path file = fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
        if (file.string().find("wharf-scratch-") != std::string::npos && is_due.exchange(false))
          raise(signal);
      };
      EXPECT_EQ(mdb_env_copy(env, temporary.path().c_str()), 0);
      mdb_env_close(env);
    });
  };
  fs::create_directory(temporary.file("wharf-scratch-unmarked"));
  Child paused = copy_and_raise(SIGSTOP);
  ASSERT_TRUE(paused.stops());
  for (int round = 0; round < 3; ++round) ASSERT_TRUE(copy_and_raise(SIGKILL).is_killed());
  EXPECT_EQ(scratch_folders(), 3);
  paused.resume();
  EXPECT_TRUE(paused.succeeds());
}

TEST_F(DropInEndings, AProgramThatIsKilledAsItSendsACopyLeavesNothing) {
  ASSERT_TRUE(with_new_environment([&] {
                store("key", "value");
                std::array<int, 2> ends{};
                ASSERT_EQ(pipe(ends.data()), 0);
                ASSERT_EQ(fcntl(ends[1], F_SETPIPE_SZ, 4096), 4096);
                const std::jthread killer([&] {
                  if (char byte = 0; read(ends[0], &byte, 1) == 1) kill(getpid(), SIGKILL);
                });
                mdb_env_copyfd(env, ends[1]);
                close(ends[1]);
              }).is_killed());
  EXPECT_EQ(scratch_folders(), 0);
}

// The first child commits and then closes or dies, with no other handle open. So the second is a first opener.
TEST_F(DropInEndings, ATemporaryEnvironmentLastsAsLongAsAnyForkedProcess) {
  for (const bool dies : {false, true}) {
    EXPECT_TRUE(with_new_environment([&] {
                  fs::remove_all(doomed);
                  Child heir([&] {
                    raise(SIGSTOP);
                    EXPECT_EQ(look_up("first"), "parent");
                    EXPECT_EQ(look_up("second"), "child");
                    store("third", "heir");
                  });
                  Child writer([&] {
                    raise(SIGSTOP);
                    store("second", "child");
                    dies ? void(raise(SIGKILL)) : mdb_env_close(env);
                  });
                  ASSERT_TRUE(heir.stops() && writer.stops());
                  store("first", "parent");
                  mdb_env_close(std::exchange(env, nullptr));
                  writer.resume();
                  EXPECT_TRUE(dies ? writer.is_killed() : writer.succeeds());
                  heir.resume();
                  EXPECT_TRUE(heir.succeeds());
                }).succeeds());
  }
}

TEST_F(DropInEndings, AScratchFolderRemovesThoseOfKilledProgramsOnly) {
  for (const std::string name : {"unmarked", "in-use", "abandoned"}) {
    const std::string path = temporary.file("wharf-scratch-" + name);
    fs::create_directory(path);
    std::ofstream(path + (name == "unmarked" ? "/data.mdb" : "/removed-once-unlocked")) << "";
  }
  const int in_use = ::open(temporary.file("wharf-scratch-in-use").c_str(), O_RDONLY);
  ASSERT_EQ(flock(in_use, LOCK_EX), 0);
  EXPECT_TRUE(with_new_environment([&] {
                fs::remove_all(doomed);
                store("key", "value");
              }).succeeds());
  EXPECT_EQ(scratch_folders(), 2);
  EXPECT_FALSE(fs::exists(temporary.file("wharf-scratch-abandoned")));
  close(in_use);
}

}  // namespace
}  // namespace wharf::test
