// The last close leaves only the main file, or says that it has not, whatever passes for another user.
#include <fcntl.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include <atomic>

#include "attach/membership.h"
#include "base/fail.h"
#include "base/scope_exit.h"
#include "files/log_file.h"
#include "operations/fixture.h"
#include "platform/door.h"
#include "shared/region.h"

namespace wharf::test {
namespace {

// Another program's shared lock on a whole file.
class StrangersLock {
 public:
  explicit StrangersLock(const std::string& path, off_t length = 0)
      : descriptor_(open(path.c_str(), O_RDONLY)) {
    struct flock lock {};
    lock.l_type = F_RDLCK;
    lock.l_len = length;
    EXPECT_EQ(fcntl(descriptor_, F_OFD_SETLK, &lock), 0);
  }
  StrangersLock(const StrangersLock&) = delete;
  StrangersLock& operator=(const StrangersLock&) = delete;
  ~StrangersLock() { close(descriptor_); }

 private:
  int descriptor_;
};

class LastClose : public testing::Test {
 protected:
  ~LastClose() override { instrumented::on_step(nullptr); }

  void expect_main_file_is_whole() const {
    EXPECT_FALSE(fs::exists(path_ + "-commits"));
    fs::copy_file(path_, dir_.file("copy"));
    EXPECT_EQ(contents_of(dir_.file("copy")), (Contents{{"t", rows_}}));
  }

  // A copy of a descriptor keeps its locks, as a mapping does until a dead process's memory is freed.
  void reap_a_worker_whose_locks_stay() {
    ASSERT_TRUE(Child([&] {
                  instrumented::always_choose("open.keeps_locks_in_descriptor");
                  const Database database = Database::open(path_);
                  put_rows(database, "t", rows_);
                  if (syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0) == 0) {
                    for (int descriptor = 3; descriptor < 256; ++descriptor) {
                      std::error_code closed;
                      if (!fs::equivalent("/proc/self/fd/" + std::to_string(descriptor), path_, closed))
                        close(descriptor);
                    }
                    board_->lingers = true;
                    _exit(eventually([&] { return board_->may_go.load(); }) ? 0 : 1);
                  }
                  raise(SIGKILL);
                }).is_killed());
    ASSERT_TRUE(eventually([&] { return board_->lingers.load(); }));
  }

  struct Board {
    std::atomic<bool> lingers, may_go, has_waited;
  };

  TempDir dir_;
  std::string path_ = dir_.file();
  Rows rows_ = numbered_rows(20, 100);
  Shared<Board> board_;
};

TEST_F(LastClose, LeavesNoLogOfAFirstOpenerThatDiedAfterPassingTwoNames) {
  put_rows(Database::open(path_), "t", rows_);
  const std::array taken{path_ + "-commits", path_ + "-commits-00000001"};
  for (const std::string& name : taken) write_file(name, "the user's");
  ASSERT_TRUE(Child([&] {
                instrumented::on_step([](std::string_view step) {
                  if (step == "open.holds_log") raise(SIGKILL);
                });
                Database::open(path_);
              }).is_killed());
  ASSERT_TRUE(fs::exists(path_ + "-commits-00000002"));
  for (const std::string& name : taken) fs::remove(name);
  Database::open(path_).close();
  EXPECT_FALSE(fs::exists(path_ + "-commits-00000002"));
  expect_main_file_is_whole();
}

TEST_F(LastClose, WaitsForTheLocksOfAReapedWorker) {
  Database database = Database::open(path_);
  reap_a_worker_whose_locks_stay();
  instrumented::on_step([&](std::string_view step) {
    if (step != "close.waits_for_the_dead") return;
    board_->may_go = true;
    std::this_thread::sleep_for(patience / 1000);
  });
  database.close();
  board_->may_go = true;
  expect_main_file_is_whole();
}

TEST_F(LastClose, IsNotLeftToAnotherCloser) {
  Database database = Database::open(path_);
  const auto closer = stop_child_at("close.withdraws", [&] { Database::open(path_); });
  reap_a_worker_whose_locks_stay();
  instrumented::on_step([&](std::string_view step) {
    if (step != "close.waits_for_the_dead") return;
    board_->may_go = true;
    std::this_thread::sleep_for(patience / 1000);
  });
  database.close();
  board_->may_go = true;
  closer->resume();
  EXPECT_TRUE(closer->succeeds());
  expect_main_file_is_whole();
}

TEST_F(LastClose, ReportsLocksThatOutstayItsWait) {
  Database database = Database::open(path_);
  reap_a_worker_whose_locks_stay();
  EXPECT_THAT([&] { database.close(); }, FailsWith(Errc::busy, "still needs its log"));
  board_->may_go = true;
}

TEST_F(LastClose, ReportsAnotherProgramsLock) {
  Database database = Database::open(path_);
  put_rows(database, "t", rows_);
  {
    // A handle's own exclusive locks keep it from going further.
    const StrangersLock on_main(path_, platform::Door::proof_bytes.offset),
        on_log(path_ + "-commits", log_company_bytes + 2);
    EXPECT_THAT([&] { database.close(); }, FailsWith(Errc::busy, "another program"));
  }
  Database::open(path_).close();
  expect_main_file_is_whole();
}

TEST_F(LastClose, IgnoresAnInterruptionFromBeforeItBegan) {
  std::atomic<bool> stopping = false;
  Options options = tiny_options();
  options.log_bytes_max = options.geometry.checkpoint_bytes = 64 << 20;
  options.timeout = patience;
  options.interrupted = [&] { return stopping.load(); };
  Database database = Database::open(path_, options);
  rows_.clear();
  for (uint64_t row = 0; row < 600; ++row) {  // more pages than a checkpoint writes in one step
    put_rows(database, "t", {*rows_.emplace(key_of(row), patterned(400, row)).first});
  }
  stopping = true;
  database.close();
  expect_main_file_is_whole();
}

// The opener forks and ends without closing, as in daemon(3).
class DaemonsClose : public LastClose {
 protected:
  void run_daemon(
      const std::function<void(Database)>& body,
      const std::function<void(Database&)>& before_fork = [](Database&) {}) {
    const Shared<std::atomic<int>> ending;
    ASSERT_TRUE(Child([&] {
                  Database database = Database::open(path_);
                  put_rows(database, "t", rows_);
                  before_fork(database);
                  if (fork() != 0) _exit(0);
                  if (!eventually([&] { return board_->may_go.load(); })) _exit(1);
                  const bool ran = succeeds([&] { body(std::move(database)); });
                  *ending = ran && !HasFailure() ? 1 : -1;
                  _exit(0);
                }).succeeds());
    board_->may_go = true;
    ASSERT_TRUE(eventually([&] { return *ending != 0; }));
    EXPECT_EQ(*ending, 1);
  }
};

TEST_F(DaemonsClose, LeavesOnlyTheMainFileThoughTheHandleWasNeverUsedThere) {
  run_daemon([](Database database) { database.close(); });
  expect_main_file_is_whole();
}

TEST_F(DaemonsClose, ADestructorLeavesOnlyTheMainFile) {
  run_daemon([](Database database) { const Database last = std::move(database); });
  expect_main_file_is_whole();
}

TEST_F(DaemonsClose, ReportsALogThatItCannotGetAt) {
  run_daemon([&](Database database) {
    fs::rename(path_, dir_.file("moved"));
    EXPECT_THAT([&] { database.close(); }, FailsWith(Errc::not_found, "still needs its log"));
  });
}

TEST_F(LastClose, IsLeftToTheParentByAChildThatNeverUsedTheHandle) {
  Database database = Database::open(path_);
  EXPECT_TRUE(Child([&] {
                instrumented::on_step([](std::string_view step) { ADD_FAILURE() << step; });
                database.close();
              }).succeeds());
}

// Its locks on the log have gone, and those on the main file, which it had mapped, have not.
class DyingHandle : public LastClose {
 protected:
  void SetUp() override {
    database_ = Database::open(path_);
    put_rows(*database_, "t", rows_);
    main_ = platform::File::open(path_, platform::Access::read);
    const auto header = load<SessionHeader>(read_file(memory_path(path_)).data());
    for (const uint64_t byte :
         {uint64_t{1} << 61, Region::lock_byte(Incarnation{header.session} << 32 | 1000)})
      ASSERT_TRUE(main_->try_lock(byte, 1, platform::LockKind::shared));
  }

  void end_at(std::string_view wanted) {
    instrumented::on_step([this, wanted](std::string_view step) {
      if (step == wanted) main_.reset();
    });
  }

  std::optional<Database> database_;
  std::optional<platform::File> main_;
};

TEST_F(DyingHandle, IsWaitedForSoThatBothSideFilesGo) {
  end_at("close.waits_for_the_dead");
  database_->close();
  expect_main_file_is_whole();
  EXPECT_FALSE(fs::exists(path_ + "-note"));
}

TEST_F(DyingHandle, ThatOutlastsTheWaitHoldsUpANewcomerUntilItHasGone) {
  database_->close();
  EXPECT_TRUE(fs::exists(path_ + "-commits"));
  end_at("open.unanswered");
  EXPECT_EQ(contents_of(path_), (Contents{{"t", rows_}}));
  EXPECT_FALSE(main_);
}

TEST_F(DaemonsClose, WaitsForTheLocksOfAParentThatIsStillDying) {
  instrumented::always_choose("open.keeps_locks_in_descriptor");
  const ScopeExit as_usual([]() noexcept { instrumented::always_choose(nullptr); });
  run_daemon(
      [&](Database database) {
        instrumented::on_step([&](std::string_view step) {
          if (step == "close.waits_for_the_opener") board_->has_waited = true;
        });
        database.close();
      },
      [&](Database&) {
        if (syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0) == 0)
          _exit(eventually([&] { return board_->has_waited.load(); }) ? 0 : 1);
      });
  EXPECT_TRUE(board_->has_waited.exchange(true));
}

TEST_F(DaemonsClose, DoubtsNoCommitThatItsParentHadConfirmed) {
  for (const bool waits : {true, false}) {
    board_->may_go = false;
    path_ = dir_.file(waits ? "waits" : "commits");
    run_daemon(
        [&](Database database) {
          fs::rename(path_, dir_.file("moved"));
          EXPECT_THAT([&] { database.close(); }, FailsWith(Errc::not_found, "still needs its log"));
        },
        [&](Database& database) {
          const Table table = database.table("t");
          const auto put = [&](Transaction& change) { change.put(table, "kept", "row"); };
          const Ticket ticket = database.update_deferred(put);
          waits ? database.wait(ticket) : database.update(put);
        });
  }
}

// The parent ends before its last commit has been flushed.
class DaemonsLostCommit : public DaemonsClose {
 protected:
  void expect_report_after(
      const std::function<void(Database&)>& prelude, const std::function<void()>& before_fork = [] {}) {
    run_daemon(
        [&](Database database) {
          // Or we would join its session, and flush them.
          EXPECT_TRUE(eventually([&] {
            return !platform::File::open(path_, platform::Access::read)->locked_by_another(0, INT64_MAX);
          }));
          prelude(database);
          EXPECT_THAT([&] { database.close(); }, FailsWith(Errc::outcome_unknown, "deferred commits"));
        },
        [&](Database& database) {
          const Table table = database.table("t");
          instrumented::on_step([parent = getpid()](std::string_view step) {
            if (step == "flush.before_write" && getpid() == parent) sleep_forever();
          });
          lost_ = database.update_deferred(
              [&](Transaction& transaction) { transaction.put(table, "lost", "row"); });
          before_fork();
        });
    expect_main_file_is_whole();
  }

  Ticket lost_;
};

TEST_F(DaemonsLostCommit, IsReportedByItsClose) {
  expect_report_after([](Database&) {});
}

TEST_F(DaemonsLostCommit, IsReportedAfterItHasUsedTheHandle) {
  expect_report_after([](Database& database) { std::ignore = database.snapshot(); });
}

TEST_F(DaemonsLostCommit, IsReportedByTheChildOfOneThatHasUsedTheHandle) {
  expect_report_after([](Database& database) {
    std::ignore = database.snapshot();
    const pid_t parent = getpid();
    if (fork() != 0) _exit(0);
    EXPECT_TRUE(eventually([&] { return getppid() != parent; }));
  });
}

TEST_F(DaemonsLostCommit, IsReportedInAChrootThatHasNoProc) {
  if (!Child([&] { _exit(chroot(dir_.path().c_str()) == 0 ? 0 : 1); }).succeeds())
    GTEST_SKIP() << "chroot is not permitted here";
  expect_report_after([&](Database&) { ASSERT_EQ(chroot(dir_.path().c_str()), 0); });
}

TEST_F(DaemonsLostCommit, IsReportedInANewNamespaceOfProcesses) {
  if (!Child([] { _exit(unshare(CLONE_NEWPID) == 0 ? 0 : 1); }).succeeds())
    GTEST_SKIP() << "namespaces are not permitted here";
  expect_report_after([](Database&) {}, [] { ASSERT_EQ(unshare(CLONE_NEWPID), 0); });
}

TEST_F(DaemonsLostCommit, IsReportedThoughAStrangerSeemsToHaveTheParentsId) {
  const auto hide_proc = [] {
    return unshare(CLONE_NEWNS) == 0 && mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) == 0 &&
           mount("", "/proc", "tmpfs", 0, nullptr) == 0;
  };
  if (!Child([&] { _exit(hide_proc() ? 0 : 1); }).succeeds()) GTEST_SKIP() << "mounts are not permitted here";
  std::string folder;
  expect_report_after(
      [&](Database&) {
        ASSERT_TRUE(hide_proc());
        fs::create_directory(folder);
        write_file(folder + "/stat", "1 (stranger) S 0 0 0 0 0 0");
      },
      [&] { folder = concat("/proc/", getpid()); });
}

TEST_F(DaemonsLostCommit, IsNotHiddenByALaterTicket) {
  expect_report_after([](Database& database) {
    const Table table = database.table("t");
    const auto put = [&](Transaction& change) { change.erase(table, "later"); };
    EXPECT_THAT([&] { database.update(put); }, FailsWith(Errc::outcome_unknown, "earlier deferred commits"));
    database.update(put);
    EXPECT_THAT([&] { std::ignore = database.update_deferred(put); },
                FailsWith(Errc::outcome_unknown, "earlier deferred commits"));
  });
}

TEST_F(DaemonsLostCommit, StopsItsWorkersOnlyUntilItHasAsked) {
  expect_report_after([&](Database& database) {
    const Table table = database.table("t");
    const auto work = [&] {
      database.wait(database.update_deferred([&](Transaction& change) { change.erase(table, "later"); }));
    };
    EXPECT_TRUE(Child([&] { EXPECT_THAT(work, FailsWith(Errc::outcome_unknown)); }).succeeds());
    EXPECT_THAT([&] { database.wait(lost_); }, FailsWith(Errc::outcome_unknown));
    EXPECT_TRUE(Child(work).succeeds());
    EXPECT_TRUE(Child([&] {
                  work();
                  EXPECT_TRUE(Child(work).succeeds());
                }).succeeds());
  });
}

TEST_F(LastClose, IsLeftToTheOpenerByAGrandchildThatCannotAttach) {
  Database database = Database::open(path_);
  put_rows(database, "t", rows_);
  fs::rename(path_, dir_.file("moved"));
  EXPECT_TRUE(Child([&] { EXPECT_TRUE(Child([&] { database.close(); }).succeeds()); }).succeeds());
  fs::rename(dir_.file("moved"), path_);
}

using AnotherProgramsLock = LastClose;

TEST_F(AnotherProgramsLock, VouchesForNoSession) {
  crash_after(path_, {}, [&](Database& database) { put_rows(database, "t", rows_); });
  const StrangersLock lock(path_);
  bool joined = false;
  instrumented::on_step([&](std::string_view step) { joined |= step == "open.joining"; });
  EXPECT_THAT([&] { Database::open(path_, {.timeout = std::chrono::milliseconds(200)}); },
              FailsWith(Errc::busy, "another program"));
  EXPECT_FALSE(joined);
}

}  // namespace
}  // namespace wharf::test
