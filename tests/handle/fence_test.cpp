// Taking the checkpoint turn from a holder that has asked for patience.
#include "checkpoint/fence.h"

#include <gtest/gtest.h>

#include <deque>

#include "handle/handle.h"
#include "support/child.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

class DeadCheckpointer : public testing::Test {
 protected:
  static constexpr platform::Nanos patience = 100 * platform::millisecond;

  // The holder dies in a step for which it has asked for eight times the patience.
  void SetUp() override {
    ASSERT_TRUE(test::Child([&] {
                  const Handle own(dir_.file(), {});
                  const OwnSlot slot(own.log().region());
                  Fence fence(own.log(), own.files(), slot);
                  ASSERT_TRUE(fence.try_take(patience));
                  fence.renew_for_long_step();
                  raise(SIGKILL);
                }).is_killed());
  }

  bool takes_turn_after_plain_patience() {
    if (fence_.try_take(patience)) return true;
    platform::sleep_for(patience);
    return fence_.try_take(patience);
  }

  const test::TempDir dir_;
  const Handle handle_{dir_.file(), {}};
  const Region& region_ = handle_.log().region();
  const OwnSlot slot_{region_};
  Fence fence_{handle_.log(), handle_.files(), slot_};
};

TEST_F(DeadCheckpointer, IsNotGivenTheTimeThatItAskedFor) {
  EXPECT_TRUE(takes_turn_after_plain_patience());
}

TEST_F(DeadCheckpointer, IsNotMistakenForTheNextOwnerOfItsSlot) {
  std::deque<OwnSlot> slots;
  while (slots.emplace_back(region_).index() != Lease::holder(region_->checkpoint.turn)) continue;
  EXPECT_TRUE(takes_turn_after_plain_patience());
}

}  // namespace
}  // namespace wharf
