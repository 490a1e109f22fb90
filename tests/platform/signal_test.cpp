// A signal that is not Wharf's must do what it would do without Wharf. Each test starts a fresh process,
// since the handler for SIGBUS is installed only once.
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "platform/faults.h"
#include "platform/file.h"
#include "platform/process.h"

namespace wharf::test {
namespace {

using platform::Access;
using testing::ExitedWithCode;
using testing::KilledBySignal;

// All of it is past the end of its file. Only a read-only one is guarded.
platform::Mapping missing_page(Access access) {
  return platform::File::anonymous("empty").map(4096, access);
}

char touch(const platform::Mapping& mapping) {
  return *static_cast<volatile char*>(mapping.data());
}

class SignalCalls : public testing::Test {
 protected:
  SignalCalls() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }

  static platform::Mapping guard_after(const struct sigaction& earlier) {
    sigaction(SIGBUS, &earlier, nullptr);
    return missing_page(Access::read);
  }

  static struct sigaction action_of(void (*handler)(int), int flags = 0) {
    struct sigaction action {};
    action.sa_handler = handler;
    action.sa_flags = flags;
    return action;
  }
};

TEST_F(SignalCalls, AnIgnoredBusSignalLeavesTheGuardInPlace) {
  const auto body = [] {
    const platform::Mapping guarded = guard_after(action_of(SIG_IGN));
    raise(SIGBUS);
    _exit(touch(guarded));
  };
  EXPECT_EXIT(body(), ExitedWithCode(0), "");
}

// A crash reporter returns from its handler, and counts on the fault to end the process the second time.
TEST_F(SignalCalls, AHandlerForOneBusErrorIsCalledOnce) {
  const auto body = [] {
    const auto report = [](int) {
      static volatile std::sig_atomic_t reported = 0;
      if (reported != 0) _exit(2);
      reported = 1;
      std::ignore = write(STDERR_FILENO, "reported", 8);
    };
    const platform::Mapping guarded = guard_after(action_of(report, static_cast<int>(SA_RESETHAND)));
    touch(missing_page(Access::write));
  };
  EXPECT_EXIT(body(), KilledBySignal(SIGBUS), "reported");
}

TEST_F(SignalCalls, AnEarlierHandlerRunsWithTheMaskThatItAskedFor) {
  const auto body = [] {
    const auto check_mask = [](int) {
      sigset_t blocked;
      pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
      _exit(sigismember(&blocked, SIGUSR1) == 1 && sigismember(&blocked, SIGBUS) == 0 ? 0 : 2);
    };
    struct sigaction action = action_of(check_mask, SA_NODEFER);
    sigaddset(&action.sa_mask, SIGUSR1);
    const platform::Mapping guarded = guard_after(action);
    touch(missing_page(Access::write));
  };
  EXPECT_EXIT(body(), ExitedWithCode(0), "");
}

// It comes from the kernel, as a fault does, but does not happen again.
TEST_F(SignalCalls, NewsOfFailedMemoryEndsAProcessThatHasNoHandler) {
  const auto body = [] {
    const platform::Mapping guarded = guard_after(action_of(SIG_DFL));
    siginfo_t news{};
    news.si_signo = SIGBUS;
    news.si_code = BUS_MCEERR_AO;
    syscall(SYS_rt_tgsigqueueinfo, getpid(), gettid(), SIGBUS, &news);
  };
  EXPECT_EXIT(body(), KilledBySignal(SIGBUS), "");
}

TEST_F(SignalCalls, OneCallUnblocksTheBusSignalOnceAndTheNextCallDoesAgain) {
  const auto read_unblocks = [] {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGBUS);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    platform::expect_faults();
    platform::before_mapped_read();
    sigset_t blocked;
    pthread_sigmask(SIG_UNBLOCK, &signals, &blocked);
    return sigismember(&blocked, SIGBUS) == 0;
  };
  for (int call = 0; call < 2; ++call) {
    const platform::OwnCodeOnly outer;
    EXPECT_TRUE(read_unblocks());
    const platform::OwnCodeOnly inner;
    EXPECT_FALSE(read_unblocks());
  }
  EXPECT_TRUE(read_unblocks());
}

// The kernel kills a thread that has them blocked when it meets a breakpoint or a trapping seccomp filter.
TEST_F(SignalCalls, BackgroundThreadsBlockTheApplicationsSignalsButNoTraps) {
  sigset_t blocked;
  {
    const platform::Thread thread([&] { pthread_sigmask(SIG_BLOCK, nullptr, &blocked); });
  }
  EXPECT_EQ(sigismember(&blocked, SIGTERM), 1);
  EXPECT_EQ(sigismember(&blocked, SIGTRAP), 0);
  EXPECT_EQ(sigismember(&blocked, SIGSYS), 0);
}

}  // namespace
}  // namespace wharf::test
