#include "commit/queue.h"

#include <gtest/gtest.h>

#include <list>

#include "handle/handle.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

class Queue : public testing::Test {
 protected:
  Queue() {
    for (uint64_t count = 0; count < 2 * QueuePlace::awake_max + 1; ++count)
      places_.emplace_back(handle_.log().region());
  }
  uint64_t count_at_front() const { return std::ranges::count_if(places_, &QueuePlace::is_at_front); }

  test::TempDir directory_;
  Handle handle_{directory_.file(), {}};
  std::list<QueuePlace> places_;
};

TEST_F(Queue, EachWhoLeavesLetsTheNextOneIn) {
  for (; places_.size() > QueuePlace::awake_max; places_.pop_front()) {
    EXPECT_EQ(count_at_front(), QueuePlace::awake_max);
    EXPECT_TRUE(places_.front().is_at_front());
    EXPECT_FALSE(places_.back().is_at_front());
  }
}

TEST_F(Queue, OneWhoHasStoppedAndWasPassedTakesNoPlace) {
  places_.erase(std::next(places_.begin()));
  EXPECT_EQ(count_at_front(), QueuePlace::awake_max + 1);
}

TEST_F(Queue, NobodyStaysBehindAFrontThatHasStopped) {
  places_.back().await_front(Deadline(Deadline::forever));
  EXPECT_FALSE(places_.back().is_at_front());
}

}  // namespace
}  // namespace wharf
