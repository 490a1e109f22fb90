// The one thing that others wait for: a live holder of an exclusive transaction.
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mman.h>

#include <filesystem>
#include <fstream>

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

bool is_dumping_core(pid_t process) {
  std::ifstream status("/proc/" + std::to_string(process) + "/status");
  for (std::string line; std::getline(status, line);) {
    if (line == "CoreDumping:\t1") return true;
  }
  return false;
}

TEST_F(Exclusive, OthersProceedWhileItsHolderDumpsCore) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers keep the address space for themselves";
#endif
  std::string pattern;
  std::getline(std::ifstream("/proc/sys/kernel/core_pattern"), pattern);
  rlimit limit{};
  getrlimit(RLIMIT_CORE, &limit);
  if (pattern.empty() || pattern.find_first_of("|/@") != std::string::npos || limit.rlim_max != RLIM_INFINITY)
    GTEST_SKIP() << "core dumps do not go to the current folder here";

  Database database = open();
  Child holder([&] {
    hold([&] {
      std::filesystem::current_path(std::filesystem::path(path_).parent_path());
      limit.rlim_cur = RLIM_INFINITY;
      setrlimit(RLIMIT_CORE, &limit);
      // The dump looks at each page of this, which takes no room and lasts until the kill.
      void* memory = mmap(nullptr, size_t{1} << 40, PROT_READ | PROT_WRITE,
                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
      if (memory != MAP_FAILED) *static_cast<volatile char*>(memory) = 1;
      flags_->holding = true;
      std::abort();
    });
  });
  ASSERT_TRUE(is_held());
  if (!eventually([&] { return is_dumping_core(holder.id()) || holder.poll(); }) || holder.has_ended())
    GTEST_SKIP() << "no long core dump can be made here";
  Transaction next = database.begin_exclusive();
  EXPECT_EQ(next.get(next.create_table("held"), "key"), std::nullopt);
  next.commit();
  EXPECT_TRUE(is_dumping_core(holder.id()));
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
