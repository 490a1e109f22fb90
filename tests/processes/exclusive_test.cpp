// The one thing that others wait for: a live holder of an exclusive transaction.
#include <gmock/gmock.h>
#include <grp.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <filesystem>
#include <fstream>
#include <numeric>

#include "base/fail.h"
#include "platform/process.h"
#include "processes/bank.h"

namespace wharf::test {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Field;
using testing::HasSubstr;

class Exclusive : public Bank {
 protected:
  // Takes the transaction and writes in it, runs `meanwhile`, and commits if the test allows it.
  void hold(const std::function<void()>& meanwhile = [] {}) {
    Database database = open();
    const Table table = database.table("held");
    Transaction transaction = database.begin_exclusive();
    transaction.put(table, "key", "holder");
    meanwhile();
    flags_->holding = true;
    if (!eventually([&] { return flags_->may_commit.load(); })) return;
    transaction.commit();
  }

  bool is_held() {
    return eventually([&] { return flags_->holding.load(); });
  }

  void expect_recovery_from(Child& holder) {
    ASSERT_TRUE(is_held());
    hire(1);  // already waiting when the holder dies
    Database database = open();
    EXPECT_EQ(error_of([&] { commit_impatiently(); }), Errc::busy);
    holder.kill();
    EXPECT_TRUE(commits_more(0));
    Transaction next = database.begin_exclusive();
    EXPECT_EQ(next.get(next.create_table("held"), "key"), std::nullopt);
  }

  void commit_impatiently() {
    Options options = options_;
    options.timeout = std::chrono::milliseconds(300);
    Database::open(path_, options).update([](Transaction& transaction) {
      transaction.put(transaction.create_table("held"), "other", "refused");
    });
  }

  struct Flags {
    std::atomic<bool> holding;
    std::atomic<bool> may_commit;
    std::atomic<pid_t> orphan;
    std::atomic<pid_t> crashed_thread;
  };
  Shared<Flags> flags_;
};

TEST_F(Exclusive, OthersProceedOnceItsHolderIsKilled) {
  Child holder([&] { hold(); });
  expect_recovery_from(holder);
}

TEST_F(Exclusive, AForkedChildDoesNotKeepADeadHoldersLock) {
  Child holder([&] {
    hold([&] {
      const pid_t orphan = fork();
      if (orphan == 0) {
        alarm(3 * patience.count());  // in case the test dies before it kills this process
        sleep_forever();
      }
      flags_->orphan = orphan;
    });
  });
  expect_recovery_from(holder);
  ASSERT_GT(flags_->orphan, 0);
  EXPECT_EQ(kill(flags_->orphan, SIGKILL), 0) << "the child should have outlived the holder";
}

TEST_F(Exclusive, AForkedChildThatExitsDoesNotFreeALiveHoldersLock) {
  Child holder([&] {
    hold([] {
      if (!Child([] {}).succeeds()) throw std::runtime_error("the holder's child failed");
    });
  });
  expect_recovery_from(holder);
}

// With the next test, this bounds the time to notice a dead holder. A busy machine stretches only some of the sleeps.
TEST_F(Exclusive, AWaiterLooksAtItsHolderMoreOftenThanEvery100Ms) {
  Child holder([&] { hold(); });
  ASSERT_TRUE(is_held());
  std::optional<platform::Nanos> last_look;
  options_.timeout = patience;
  // The timeout cuts the last sleep short.
  const platform::Nanos too_late = platform::now() + patience.count() * platform::second / 2;
  bool is_open = false;
  options_.interrupted = [&] {  // which is asked after each look
    if (!is_open) return false;
    const platform::Nanos now = platform::now();
    const std::optional<platform::Nanos> before = std::exchange(last_look, now);
    return before && now < too_late && now - *before < 100 * platform::millisecond;
  };
  Database database = open();
  is_open = true;
  EXPECT_EQ(error_of([&] { std::ignore = database.begin_exclusive(); }), Errc::interrupted);
  is_open = false;
}

class DumpingHolder : public Exclusive {
 protected:
  void SetUp() override {
    Exclusive::SetUp();
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "the sanitizers keep the address space for themselves";
#endif
    std::string pattern;
    std::getline(std::ifstream("/proc/sys/kernel/core_pattern"), pattern);
    rlimit limit{};
    getrlimit(RLIMIT_CORE, &limit);
    if (pattern.empty() || pattern.find_first_of("|/@") != std::string::npos ||
        limit.rlim_max != RLIM_INFINITY)
      GTEST_SKIP() << "core dumps do not go to the current folder here";
  }

  void crash() {
    hold([&] {
      std::filesystem::current_path(std::filesystem::path(path_).parent_path());
      const rlimit none{RLIM_INFINITY, RLIM_INFINITY};
      setrlimit(RLIMIT_CORE, &none);
      // The dump looks at each page of this, which takes no room and lasts until the kill.
      void* memory = mmap(nullptr, size_t{1} << 40, PROT_READ | PROT_WRITE,
                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
      if (memory != MAP_FAILED) *static_cast<volatile char*>(memory) = 1;
      flags_->crashed_thread = gettid();
      flags_->holding = true;
      std::abort();
    });
  }

  bool is_dumping_core() {
    std::ifstream status(concat("/proc/", flags_->crashed_thread.load(), "/status"));
    for (std::string line; std::getline(status, line);) {
      if (line == "CoreDumping:\t1") return true;
    }
    return false;
  }

  // A waiter with no time at all gets just one look.
  void expect_notice_at_first_look(const std::function<void()>& program) {
    Database database = open();
    Options options = options_;
    options.timeout = {};
    Database impatient = Database::open(path_, options);
    Child holder(program);
    ASSERT_TRUE(is_held());
    if (!eventually([&] { return is_dumping_core() || holder.poll(); }) || holder.has_ended())
      GTEST_SKIP() << "no long core dump can be made here";
    impatient.begin_exclusive().rollback();
    Transaction next = database.begin_exclusive();
    EXPECT_EQ(next.get(next.create_table("held"), "key"), std::nullopt);
    next.commit();
    EXPECT_TRUE(is_dumping_core());
  }
};

TEST_F(DumpingHolder, HoldsUpNobody) {
  expect_notice_at_first_look([&] { crash(); });
}

TEST_F(DumpingHolder, HoldsUpNobodyThoughItsMainThreadHasEnded) {
  expect_notice_at_first_look([&] {
    std::thread([&] {
      if (eventually(platform::main_thread_has_ended)) crash();
    }).detach();
    syscall(SYS_exit, 0);
  });
}

TEST_F(DumpingHolder, HoldsUpNobodyThoughItIsInThousandsOfGroups) {
  const auto join_groups = [] {
    std::vector<gid_t> groups(30'000);
    std::iota(groups.begin(), groups.end(), 1'000'000);
    if (setgroups(groups.size(), groups.data()) != 0) _exit(1);
  };
  if (!Child(join_groups).succeeds()) GTEST_SKIP() << "this user cannot choose its groups";
  expect_notice_at_first_look([&] {
    join_groups();
    crash();
  });
}

bool enter_pid_namespace() {
  return unshare(CLONE_NEWPID) == 0 || unshare(CLONE_NEWUSER | CLONE_NEWPID) == 0;
}

TEST_F(Exclusive, OthersProceedOnceAHolderInAnotherPidNamespaceIsKilled) {
  if (!Child([] { _exit(enter_pid_namespace() ? 0 : 1); }).succeeds()) {
    GTEST_SKIP() << "PID namespaces are not permitted here";
  }
  open();  // an unmapped user cannot create files
  Child outside([&] {
    if (!enter_pid_namespace()) throw std::runtime_error("unshare failed");
    const Child inside([&] { hold(); });  // process 1 there, which is also a live process here
    sleep_forever();
  });
  expect_recovery_from(outside);
}

TEST_F(Exclusive, AStoppedHolderKeepsItAndOthersAreToldWho) {
  Child holder([&] { hold(); });
  ASSERT_TRUE(is_held());
  holder.signal(SIGSTOP);
  ASSERT_TRUE(holder.stops());

  try {
    commit_impatiently();
    ADD_FAILURE() << "committed beside an exclusive transaction";
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Errc::busy);
    EXPECT_THAT(error.what(), HasSubstr(std::to_string(holder.id())));
  }
  Database database = open();
  EXPECT_THAT(database.attachments(), Contains(AllOf(Field(&Attachment::process_id, holder.id()),
                                                     Field(&Attachment::roles, Contains("exclusive")))));
  EXPECT_THAT(database.snapshot().table_names(), Contains("held")) << "readers do not wait";

  flags_->may_commit = true;
  holder.signal(SIGCONT);
  ASSERT_TRUE(holder.succeeds());
  Snapshot snapshot = database.snapshot();
  EXPECT_EQ(read_all(snapshot, database.table("held")), (Contents{{"key", "holder"}}));
}

}  // namespace
}  // namespace wharf::test
