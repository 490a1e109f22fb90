#include "shared/lease.h"

#include <gtest/gtest.h>

namespace wharf {
namespace {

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
