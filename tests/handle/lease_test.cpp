#include "shared/lease.h"

#include <gtest/gtest.h>

namespace wharf {
namespace {

TEST(Sighting, AHolderIsStuckOnlyForAsLongAsItsWordHasBeenSeenUnchanged) {
  Sighting sighting;
  EXPECT_EQ(sighting.unchanged_for(0, 100), 0);
  EXPECT_EQ(sighting.unchanged_for(0, 130), 30);
  EXPECT_EQ(sighting.unchanged_for(1, 150), 0);
  sighting.backdate(160);
  EXPECT_EQ(sighting.unchanged_for(1, 170), 20);
  sighting.backdate(140);
  EXPECT_EQ(sighting.unchanged_for(1, 170), 30);
}

TEST(Lease, ADeadHolderIsReplacedWithinTwoSecondsHoweverMuchItAskedFor) {
  constexpr platform::Nanos patience = 100 * platform::millisecond;
  LeaseWord word{};
  ASSERT_EQ(Lease(word, 0).try_take(patience, Lease::doublings_max), Lease::Attempt::taken);

  const platform::Nanos wait = Lease(word, 1).wait_left(patience);
  EXPECT_GT(wait, patience);
  EXPECT_LT(wait, 2 * platform::second);
}

}  // namespace
}  // namespace wharf
