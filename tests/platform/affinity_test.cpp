#include "platform/linux/affinity.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

#include <thread>
#include <vector>

#include "platform/process.h"

namespace wharf::platform {
namespace {

std::vector<int> own_cores() {
  cpu_set_t set;
  EXPECT_EQ(sched_getaffinity(0, sizeof set, &set), 0);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

void move_to(int core) {
  cpu_set_t set{};
  CPU_SET(core, &set);
  ASSERT_EQ(sched_setaffinity(0, sizeof set, &set), 0);
}

class Binding : public testing::Test {
 protected:
  void SetUp() override {
    if (cores_.size() < 2) GTEST_SKIP() << "there is only one core";
    if (has_call_filter()) GTEST_SKIP() << "no thread is bound under a filter of system calls";
  }

  const std::vector<int> cores_ = own_cores();
};

TEST_F(Binding, LeavesTheApplicationsThreadsAlone) {
  const int niceness = getpriority(PRIO_PROCESS, 0);
  EXPECT_FALSE(bind_to_core(cores_[0]));
  lower_priority();
  EXPECT_FALSE(take_precedence());
  EXPECT_EQ(getpriority(PRIO_PROCESS, 0), niceness);
}

TEST_F(Binding, DoesNotPassForALackOfCores) {
  const Thread thread([&] {
    ASSERT_TRUE(bind_to_core(cores_[0]));
    EXPECT_EQ(sched_getcpu(), cores_[0]);
    EXPECT_GT(count_allowed_cores(), 1);
    unbind();
    EXPECT_GT(own_cores().size(), 1);
  });
}

TEST_F(Binding, KeepsToTheCoresThatAnAdministratorHasChosen) {
  const Thread thread([&] {
    ASSERT_TRUE(bind_to_core(cores_[0]));
    move_to(cores_[1]);
    unbind();
    EXPECT_EQ(own_cores(), std::vector{cores_[1]});
    EXPECT_FALSE(bind_to_core(cores_[0]));
  });
}

TEST_F(Binding, PrecedenceIsForOneThreadAndForAWhile) {
  const int usual = getpriority(PRIO_PROCESS, 0);
  const Thread thread([&] {
    const bool is_weightier = take_precedence();
    EXPECT_EQ(getpriority(PRIO_PROCESS, 0) < usual, is_weightier);
    if (usual == 0) std::jthread([] { EXPECT_EQ(getpriority(PRIO_PROCESS, 0), 0); }).join();
    drop_precedence();
    EXPECT_EQ(getpriority(PRIO_PROCESS, 0), usual);
  });
}

TEST_F(Binding, AProgramThatWasMadeNiceStaysSo) {
  const Thread thread([&] {
    ASSERT_EQ(setpriority(PRIO_PROCESS, 0, 19), 0);
    EXPECT_FALSE(take_precedence());
    EXPECT_EQ(getpriority(PRIO_PROCESS, 0), 19);
  });
}

TEST_F(Binding, ACoreThatIsKeptBusyGainsNoIdleTime) {
  std::jthread([&] {
    move_to(cores_[0]);
    const std::optional<Nanos> before = idle_time();
    if (!before) GTEST_SKIP() << "the kernel's figures are hidden";
    for (const Nanos end = now() + 200 * millisecond; now() < end;) spin_once();
    EXPECT_LE(idle_time().value() - *before, 20 * millisecond);
  }).join();
}

}  // namespace
}  // namespace wharf::platform
