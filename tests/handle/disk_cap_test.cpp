// Flushes that follow each other without a break, on a model of a disk and by a clock of the test's own.
#include "log/disk_cap.h"

#include <gtest/gtest.h>

#include <array>
#include <functional>
#include <utility>

namespace wharf {
namespace {

using platform::microsecond;
using platform::millisecond;
using platform::Nanos;
using platform::second;

class Flushes : public testing::Test {
 protected:
  static constexpr Nanos quick = 200 * microsecond;
  static constexpr Nanos period = 100 * millisecond;

  // Returns the time lost in stalls of over 15 ms.
  Nanos run_for(Nanos duration, const std::function<Nanos()>& stall) {
    Nanos lost = 0;
    for (const Nanos end = now_ + duration; now_ < end;) {
      const Nanos took = flush_ + stall();
      lost += took > 15 * millisecond ? took : 0;
      cap_.note({static_cast<uint64_t>(now_ + took), took, flush_, write_interval_});
      now_ += std::max(took, cap_.spacing());
    }
    return lost;
  }

  std::function<Nanos()> capped_at(int flushes_a_period) {
    return [this, flushes_a_period, last = Nanos{0}, used = 0]() mutable -> Nanos {
      if (std::exchange(last, now_ / period) != now_ / period) used = 0;
      return ++used > flushes_a_period ? period - now_ % period : 0;
    };
  }

  DiskCapState state_{};
  DiskCap cap_{state_};
  Nanos flush_ = quick;
  Nanos write_interval_ = 0;
  Nanos now_ = 1000 * second;
};

TEST_F(Flushes, ACapIsLearntInFourStallsAndNeverCostsALongOneAgain) {
  for (const int allowed : {25, 70, 150, 300}) {
    run_for(121 * second, [] { return 0; });
    ASSERT_EQ(cap_.spacing(), 0) << "a cap that was lifted is forgotten";
    EXPECT_GT(run_for(5 * period, capped_at(allowed)), 0);
    EXPECT_EQ(run_for(600 * second, capped_at(allowed)), 0) << allowed;
    EXPECT_LE(cap_.spacing(), period / allowed * 3 / 2);
  }
}

TEST_F(Flushes, AKnownLimitIsBelievedAtTheFirstStallAndNotBefore) {
  write_interval_ = period / 300;
  run_for(second, [] { return 0; });
  EXPECT_EQ(cap_.spacing(), 0);
  EXPECT_LT(run_for(600 * second, capped_at(120)), period);
}

TEST_F(Flushes, ThatAreSlowAnywayAreNotSpaced) {
  flush_ = 1500 * microsecond;
  EXPECT_GT(run_for(second, capped_at(50)), 0);
  EXPECT_EQ(cap_.spacing(), 0);
}

TEST_F(Flushes, StallsAtOddTimesOrFarApartAreNoCap) {
  const std::array gaps{500, 350, 420, 900, 800, 150, 560};
  for (const int gap : gaps) {
    run_for(gap * quick, [] { return 0; });
    run_for(quick, [] { return 30 * millisecond; });
    EXPECT_EQ(cap_.spacing(), 0);
  }
  run_for(60 * second, [&] { return now_ % (5 * second) < quick ? 30 * millisecond : 0; });
  EXPECT_EQ(cap_.spacing(), 0);
}

}  // namespace
}  // namespace wharf
