// A program that exits with its environment open.
#include <sys/syscall.h>

#include <filesystem>
#include <fstream>

#include "lmdb_fixture.h"
#include "platform/call_filter.h"
#include "platform/calls.h"
#include "support/child.h"

namespace wharf::test {
namespace {

namespace fs = std::filesystem;

class DropInExit : public DropIn {
 protected:
  void SetUp() override {}

  void run_program(const std::function<void()>& body) {
    Child program([&] {
      ASSERT_EQ(open(folder.path()), 0);
      store("key", "value");
      body();
      std::exit(HasFailure() ? 1 : 0);
    });
    EXPECT_TRUE(program.succeeds()) << program.ending();
  }
  bool has_log() const { return fs::exists(folder.file("data.mdb-commits")); }
  void keep_standard_error() const {
    ASSERT_NE(std::freopen(said.file("said").c_str(), "w", stderr), nullptr);
  }
  std::string standard_error() const {
    return {std::istreambuf_iterator<char>(std::ifstream(said.file("said")).rdbuf()), {}};
  }
  void exit_at_next_sync() {
    calls.on_sync = [own = std::this_thread::get_id()](int /*descriptor*/) {
      if (std::this_thread::get_id() == own) std::exit(0);
    };
  }
  std::string stored(std::string_view key) {
    EXPECT_EQ(open(folder.path()), 0);
    return look_up(key);
  }

  TempDir said;
};

TEST_F(DropInExit, LeavesEveryRowInTheDataFile) {
  run_program([&] {
    static MDB_txn* const reader = begin(MDB_RDONLY);
    EXPECT_EQ(get(reader, "key"), "value");
    put(begin(), "key", "never committed");
  });
  std::vector<std::string> names;
  for (const auto& entry : fs::directory_iterator(folder.path())) names.push_back(entry.path().filename());
  EXPECT_THAT(names, testing::UnorderedElementsAre("data.mdb", "lock.mdb"));
  EXPECT_EQ(stored("key"), "value");
}

TEST_F(DropInExit, ComesAfterAHandlerThatWasRegisteredBeforeTheOpen) {
  EXPECT_TRUE(Child([&] {
                on_exit([](int /*status*/, void* test) { static_cast<DropIn*>(test)->store("late", "row"); },
                        static_cast<DropIn*>(this));
                run_program([] {});
              }).succeeds());
  EXPECT_FALSE(has_log());
  EXPECT_EQ(stored("late"), "row");
}

TEST_F(DropInExit, GivesAnotherThreadNoErrorAndLosesNoneOfItsCommits) {
  const Shared<std::atomic<int>> committed;
  run_program([&] {
    std::thread([&] {
      for (; !HasFailure(); ++*committed) store("count", std::to_string(*committed + 1));
      _exit(1);
    }).detach();
    ASSERT_TRUE(eventually([&] { return *committed > 20; }));
  });
  EXPECT_GE(std::stoi(stored("count")), *committed);
}

TEST_F(DropInExit, EndsTheWaitOfAThreadThatWantsToWrite) {
  run_program([&] {
    put(begin(), "key", "never committed");
    static std::atomic<pid_t> waiter;
    std::thread([&] { waiter = gettid(), begin(), _exit(1); }).detach();
    ASSERT_TRUE(eventually([] {
      std::string status;
      std::getline(std::ifstream("/proc/self/task/" + std::to_string(waiter) + "/stat"), status);
      return status.find(") S ") != std::string::npos;
    }));
  });
  EXPECT_FALSE(has_log());
  EXPECT_EQ(stored("key"), "value");
}

TEST_F(DropInExit, StopsAThreadThatResetsItsReader) {
  run_program([&] {
    static std::atomic<bool> is_closing;
    std::thread([reader = begin(MDB_RDONLY)] {
      is_closing.wait(false);
      mdb_txn_reset(reader);
      _exit(1);
    }).detach();
    calls.on_sync = [own = std::this_thread::get_id()](int /*descriptor*/) {
      if (std::this_thread::get_id() != own || is_closing.exchange(true)) return;
      is_closing.notify_one();
      std::this_thread::sleep_for(std::chrono::milliseconds(300));
    };
  });
}

TEST_F(DropInExit, FromInsideACallLeavesTheLogToTheNextOpener) {
  run_program([&] {
    calls.on_sync = [own = std::this_thread::get_id()](int /*descriptor*/) {
      if (std::this_thread::get_id() == own) std::exit(0);
    };
    store("other", "row");
  });
  EXPECT_TRUE(has_log());
  EXPECT_EQ(stored("key"), "value");
}

TEST_F(DropInExit, FromInsideACallSaysThatTheLogStays) {
  run_program([&] {
    keep_standard_error();
    exit_at_next_sync();
    store("other", "row");
  });
  EXPECT_THAT(standard_error(), testing::HasSubstr("commits stay in the log"));
}

// The interrupted call may hold a lock that the close would wait for.
TEST_F(DropInExit, FromInsideACallLetsNoExitHandlerCloseTheEnvironment) {
  run_program([&] {
    keep_standard_error();
    on_exit([](int /*status*/, void* open) { mdb_env_close(static_cast<MDB_env*>(open)), _exit(0); }, env);
    exit_at_next_sync();
    store("other", "row");
  });
  EXPECT_THAT(standard_error(), testing::HasSubstr("from inside a call"));
  EXPECT_TRUE(has_log());
  EXPECT_EQ(stored("key"), "value");
}

#ifndef __SANITIZE_THREAD__  // which reports every free in a handler, the test program's own too
TEST_F(DropInExit, FromASignalHandlerLeavesEveryRowInTheDataFile) {
  run_program([] {
    signal(SIGTERM, [](int /*signal*/) { std::exit(0); });
    raise(SIGTERM);
  });
  EXPECT_FALSE(has_log());
}
#endif

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)  // which wrap fork
// This stack has room for the test program's own exit handlers.
TEST_F(DropInExit, OnASmallSignalStackLeavesTheLogToTheNextOpener) {
  run_program([&] {
    keep_standard_error();
    static std::array<char, 32 << 10> memory;
    const stack_t stack{.ss_sp = memory.data(), .ss_size = memory.size()};
    ASSERT_EQ(sigaltstack(&stack, nullptr), 0);
    struct sigaction action {};
    action.sa_handler = [](int /*signal*/) { std::exit(0); };
    action.sa_flags = SA_ONSTACK;
    sigaction(SIGTERM, &action, nullptr);
    raise(SIGTERM);
  });
  EXPECT_THAT(standard_error(), testing::HasSubstr("small signal stack"));
  EXPECT_TRUE(has_log());
  EXPECT_EQ(stored("key"), "value");
}

TEST_F(DropInExit, BesideAForkEndsTheProgramAndClosesTheFiles) {
  EXPECT_EQ(std::system(("EXITS_BESIDE_FORK=1 " LMDB_ALONE " '" + folder.path() + "' 0").c_str()), 0);
  EXPECT_FALSE(has_log());
}

TEST_F(DropInExit, FromASignalHandlerInsideMallocEndsTheProgram) {
  EXPECT_EQ(std::system(("EXITS_INSIDE_MALLOC=1 " LMDB_ALONE " '" + folder.path() + "' 0").c_str()), 0);
}

TEST_F(DropInExit, InsideMallocWarnsWithoutAllocatingAStreamsBuffer) {
  const std::string settings = "EXITS_INSIDE_MALLOC=1 LOGS_TO='" + said.file("said") + "' ";
  EXPECT_EQ(std::system((settings + LMDB_ALONE " '" + folder.path() + "' 0").c_str()), 0);
  EXPECT_THAT(standard_error(), testing::HasSubstr("inside malloc"));
}

TEST_F(DropInExit, FromASignalHandlerInsideForkEndsTheProgram) {
  EXPECT_EQ(std::system(("EXITS_INSIDE_FORK=1 " LMDB_ALONE " '" + folder.path() + "' 0").c_str()), 0);
  EXPECT_FALSE(has_log());
}
#endif

void seem_to_be_in_a_handler() {
  signal(SIGTERM, [](int /*signal*/) {});
  sigset_t blocked{};
  sigaddset(&blocked, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &blocked, nullptr);
}

TEST_F(DropInExit, WithASignalBlockedNeedsNoTimer) {
  EXPECT_TRUE(Child([&] {
                ASSERT_TRUE(filter_calls({SYS_timer_create, SYS_setitimer}, SECCOMP_RET_KILL_PROCESS));
                seem_to_be_in_a_handler();
                ASSERT_EQ(open(folder.path()), 0);
                store("key", "value");
                std::exit(0);
              }).succeeds());
  EXPECT_FALSE(has_log());
}

#ifndef __SANITIZE_ADDRESS__  // whose search for leaks calls clone
TEST_F(DropInExit, ThatMayBeInsideMallocAndCanStartNoThreadLeavesTheLog) {
  run_program([] {
    seem_to_be_in_a_handler();
    ASSERT_TRUE(filter_calls({SYS_clone, SYS_clone3}, SECCOMP_RET_ERRNO | EAGAIN));
  });
  EXPECT_TRUE(has_log());
  EXPECT_EQ(stored("key"), "value");
}
#endif

TEST_F(DropInExit, OfAForkedChildLeavesItsParentsEnvironmentOpen) {
  ASSERT_EQ(open(folder.path()), 0);
  store("key", "before");
  EXPECT_TRUE(Child([] { std::exit(0); }).succeeds());
  EXPECT_TRUE(Child([&] { store("child's", "row"), std::exit(0); }).succeeds());
  EXPECT_TRUE(has_log());
  store("key", "after");
  EXPECT_EQ(look_up("child's"), "row");
}

}  // namespace
}  // namespace wharf::test
