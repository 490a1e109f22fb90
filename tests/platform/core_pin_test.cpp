// Where the flush thread runs when other programs have every core.
#include "log/core_pin.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "platform/linux/affinity.h"

namespace wharf {
namespace {

using platform::millisecond;
using platform::second;

bool cores_stay_taken(platform::Nanos lost_ago, platform::Nanos pause) {
  SpinState state{};
  state.crowded_at.set(platform::now() - lost_ago);
  state.pause_ns.set(pause);
  return Spinner(state).cores_stay_taken();
}

TEST(BusyCores, StayTakenOnlyDuringALongPause) {
  EXPECT_TRUE(cores_stay_taken(0, 100 * second));
  EXPECT_FALSE(cores_stay_taken(0, 8 * millisecond));
  EXPECT_FALSE(cores_stay_taken(2 * second, second));
}

cpu_set_t own_cores() {
  cpu_set_t cores{};
  EXPECT_EQ(sched_getaffinity(0, sizeof cores, &cores), 0);
  return cores;
}

TEST(BusyCores, TheFlushThreadHoldsTheInterruptsCoreUntilItLeaves) {
  const platform::File file =
      platform::File::open(platform::Path("/etc/passwd"), platform::Access::read).value();
  const int core = file.interrupt_core();
  const cpu_set_t before = own_cores();
  if (core == platform::no_core || !CPU_ISSET(core, &before) || platform::has_call_filter())
    GTEST_SKIP() << "the disk's interrupts go to no one core that we may bind to";
  std::jthread([&] {
    platform::allow_binding();
    cpu_set_t held{};
    for (int tries = 0; tries < 50 && CPU_COUNT(&held) != 1; ++tries) {  // it gives up after a slow move
      CorePin core_pin(file);
      core_pin.hold();
      held = own_cores();
      core_pin.leave();
    }
    EXPECT_EQ(CPU_COUNT(&held), 1);
    EXPECT_TRUE(CPU_ISSET(core, &held));
    const cpu_set_t after = own_cores();
    EXPECT_TRUE(CPU_EQUAL(&after, &before));
  }).join();
}

}  // namespace
}  // namespace wharf
