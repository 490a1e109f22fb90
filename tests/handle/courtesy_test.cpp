#include "checkpoint/courtesy.h"

#include <gtest/gtest.h>

#include "handle/handle.h"
#include "platform/instrumented/hooks.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

constexpr uint64_t endless_bytes = uint64_t{1} << 40;

class CourtesyTest : public testing::Test {
 protected:
  CourtesyTest() { region_->flush.has_flush_thread.set(1); }
  ~CourtesyTest() override { instrumented::on_step(nullptr); }

  // A step's time may run out on a busy machine, so it tries a few.
  bool gives_way() {
    bool has_offered = false, has_napped = false;
    instrumented::on_step([&](std::string_view step) {
      if (step == "sweep.offers_core") has_offered = true;
    });
    for (int step = 0; step < 20; ++step) {
      courtesy_.begin_slice(0);
      courtesy_.offer_core();
      courtesy_.note_request(endless_bytes);
      has_napped |= courtesy_.nap();
      courtesy_.end_slice();
    }
    instrumented::on_step(nullptr);
    EXPECT_EQ(has_offered, has_napped);
    return has_napped;
  }

  const test::TempDir dir_;
  Handle handle_{dir_.file(), {}};
  const Region& region_ = handle_.log().region();
  Courtesy courtesy_{region_};
};

TEST_F(CourtesyTest, ASweepGivesWayOnlyToAHeavyLoad) {
  EXPECT_TRUE(gives_way());
  region_->flush.has_flush_thread.set(0);
  EXPECT_FALSE(gives_way());
}

TEST_F(CourtesyTest, ASweepThatSomeoneWaitsForGivesNoWay) {
  region_->checkpoint.sweep.awaited.raise(handle_.log().reset().horizon_position() + 1);
  EXPECT_FALSE(gives_way());
}

TEST_F(CourtesyTest, OneStepsNapsEndHoweverMuchItWrote) {
  courtesy_.begin_slice(0);
  courtesy_.note_request(endless_bytes);
  int naps = 0;
  while (naps < 100 && courtesy_.nap()) ++naps;
  EXPECT_LE(naps, 30);
}

TEST_F(CourtesyTest, WritesOutsideASweepsStepAreNotSpaced) {
  courtesy_.begin_slice(0);
  courtesy_.note_request(endless_bytes);
  courtesy_.end_slice();
  EXPECT_FALSE(courtesy_.nap());
}

}  // namespace
}  // namespace wharf
