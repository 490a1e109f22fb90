// A child of _Fork or clone runs no fork handlers, and so keeps copies of its parent's descriptors.
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "base/scope_exit.h"
#include "operations/fixture.h"
#include "platform/call_filter.h"
#include "platform/file.h"

namespace wharf::test {
namespace {

class RawFork : public testing::Test {
 protected:
  void SetUp() override {
    put_rows(Database::open(path_), "t", rows_);
    if (!platform::File::open(path_, platform::Access::read)->mappings_keep_locks())
      GTEST_SKIP() << "on this file system only a descriptor keeps a lock";
  }
  ~RawFork() override { *may_go_ = true; }

  // It has a snapshot open, and a child that outlives it.
  void run_parent() {
    instrumented::take_unusual_paths(0);
    Database database = Database::open(path_);
    put_rows(database, "later", rows_);
    const Snapshot snapshot = database.snapshot();
    if (syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0) == 0)
      _exit(eventually([&] { return may_go_->load(); }) ? 0 : 1);
    raise(SIGSTOP);
  }

  TempDir dir_;
  std::string path_ = dir_.file();
  Rows rows_ = numbered_rows(20, 100);
  Shared<std::atomic<bool>> may_go_;
};

TEST_F(RawFork, AParentIsAttachedUntilItDiesAndNoLonger) {
  Database database = Database::open(path_);
  Child parent([&] { run_parent(); });
  ASSERT_TRUE(parent.stops());
  EXPECT_EQ(database.attachments().size(), 2);
  parent.kill();
  EXPECT_TRUE(eventually([&] { return database.attachments().size() == 1; }));
  ASSERT_FALSE(may_go_->load());

  database.close();
  fs::copy_file(path_, dir_.file("copy"));
  EXPECT_EQ(contents_of(dir_.file("copy")), (Contents{{"t", rows_}, {"later", rows_}}));
}

TEST_F(RawFork, ADeadParentsCommitsAreRecoveredBesideItsChild) {
  Child parent([&] { run_parent(); });
  ASSERT_TRUE(parent.stops());
  parent.kill();
  put_rows(Database::open(path_), "last", rows_);
  fs::copy_file(path_, dir_.file("copy"));
  EXPECT_EQ(contents_of(dir_.file("copy")), (Contents{{"t", rows_}, {"later", rows_}, {"last", rows_}}));
}

// Its lock would be dropped if Wharf closed a descriptor of that file.
TEST_F(RawFork, AParentWithALockOfItsOwnLeavesNothingToItsChild) {
  Child parent([&] {
    struct flock lock {};
    lock.l_type = F_WRLCK;
    lock.l_len = 1;
    ASSERT_EQ(fcntl(open(path_.c_str(), O_RDWR), F_SETLK, &lock), 0);
    run_parent();
  });
  ASSERT_TRUE(parent.stops());
  parent.kill();
  Database::open(path_).close();
  EXPECT_FALSE(fs::exists(path_ + "-commits"));
}

TEST_F(RawFork, GuardingAgainstOneCostsTheProgramNoLockOfItsOwn) {
  struct flock lock {};
  lock.l_type = F_WRLCK;
  lock.l_len = 1;
  const int descriptor = open(path_.c_str(), O_RDWR | O_CLOEXEC);
  ASSERT_EQ(fcntl(descriptor, F_SETLK, &lock), 0);
  const Database database = Database::open(path_);
  ASSERT_EQ(fcntl(descriptor, F_OFD_GETLK, &lock), 0);
  EXPECT_EQ(lock.l_type, F_WRLCK);
  close(descriptor);
}

TEST_F(RawFork, AnOpenWithNoSocketDropsNoLockThatAnotherThreadTakes) {
  std::vector<Database> handles{Database::open(path_)};
  const int descriptor = open(path_.c_str(), O_RDWR | O_CLOEXEC);
  int dropped = 0;
  std::jthread locker([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      for (const short type : {short{F_WRLCK}, short{F_UNLCK}}) {
        struct flock lock = {.l_type = type, .l_len = 1};
        fcntl(descriptor, F_SETLK, &lock);
        for (int look = 0; look < 100; ++look) {
          lock = {.l_type = F_WRLCK, .l_len = 1};
          fcntl(descriptor, F_OFD_GETLK, &lock);
          dropped += lock.l_type != type ? 1 : 0;
        }
      }
    }
  });
  while (handles.size() < 40) handles.push_back(Database::open(path_, {.use_socket = false}));
  locker = {};
  EXPECT_EQ(dropped, 0);
  close(descriptor);
}

TEST_F(RawFork, AChildMadeDuringAnOpenWithNoSocketHoldsUpNoClose) {
  for (int round = 0; round < 40; ++round) {
    std::vector<pid_t> helpers;
    const ScopeExit end_helpers([&] {
      for (const pid_t helper : helpers) kill(helper, SIGKILL);
      for (const pid_t helper : helpers) waitpid(helper, nullptr, 0);
    });
    std::jthread starter([&](const std::stop_token& stop) {
      std::this_thread::sleep_for(std::chrono::microseconds(round * 40));
      while (!stop.stop_requested() && helpers.size() < 20) {
        const auto helper = static_cast<pid_t>(syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0));
        timespec lifetime{.tv_sec = 30};
        if (helper == 0) syscall(SYS_exit_group, syscall(SYS_nanosleep, &lifetime, nullptr));
        if (helper > 0) helpers.push_back(helper);
      }
    });
    Database database = Database::open(path_, {.use_socket = false});
    starter = {};
    put_rows(database, "later", rows_);
    ASSERT_NO_THROW(database.close());
  }
}

class RawForkInACrowd : public RawFork {
 protected:
  void SetUp() override {
    Database::open(path_, {.geometry = {.segment_bytes = 256 << 10}}).close();  // for less address space
    RawFork::SetUp();
    if (!Child([] { _exit(listen_for_advice() < 0 ? 1 : 0); }).succeeds())
      GTEST_SKIP() << "calls cannot be held here";
  }

  // Holds each call of madvise that keeps a mapping from children.
  static int listen_for_advice() {
    std::array<sock_filter, 6> steps{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_madvise, 0, 3),
                                      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[2])),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, MADV_DONTFORK, 0, 1),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog filter{steps.size(), steps.data()};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    return static_cast<int>(
        syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter));
  }

  // During that open, another thread makes a child whenever the door's thread has a mapping that it would inherit.
  void expect_crowd_to_close_after_forks_in_open(size_t chosen) {
    EXPECT_TRUE(Child([&] {
                  instrumented::take_unusual_paths(0);
                  static std::atomic<bool> forks;
                  std::thread([this, listener = listen_for_advice()] {
                    for (seccomp_notif call{};; call = {}) {
                      if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) continue;
                      if (forks && std::cmp_not_equal(call.pid, getpid()) &&
                          syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0) == 0) {
                        const timespec nap{.tv_nsec = 10'000'000};
                        for (int naps = 0; naps < 6000 && !*may_go_; ++naps)
                          syscall(SYS_nanosleep, &nap, nullptr);
                        syscall(SYS_exit_group, 0);
                      }
                      seccomp_notif_resp answer{.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
                      ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &answer);
                    }
                  }).detach();
                  std::vector<Database> crowd;
                  while (crowd.size() < 150) {
                    forks = crowd.size() == chosen;
                    crowd.push_back(Database::open(path_));
                    if (forks.exchange(false)) instrumented::always_choose("open.borrows_locks");
                  }
                  put_rows(crowd.back(), "later", rows_);
                  for (Database& database : crowd) database.close();
                  EXPECT_FALSE(fs::exists(path_ + "-commits"));
                }).succeeds());
  }
};

TEST_F(RawForkInACrowd, AChildMadeDuringTheLastOpenHoldsUpNoClose) {
  expect_crowd_to_close_after_forks_in_open(149);
}

TEST_F(RawForkInACrowd, AChildMadeDuringALendersOpenHoldsUpNoClose) {
  expect_crowd_to_close_after_forks_in_open(0);
}

}  // namespace
}  // namespace wharf::test
