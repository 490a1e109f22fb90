#include "tree/epochs.h"

#include <gtest/gtest.h>

#include "tree/check.h"
#include "tree/memory_pages.h"
#include "tree/space.h"

namespace wharf::tree {
namespace {

class Epochs : public testing::Test {
 protected:
  // Each has ten commits.
  void add() {
    const uint64_t first = 10 * added_++;
    add_ended_epoch(pages_, {added_, first, first + 9, LogPosition{first}, LogPosition{first + 9}});
    pages_.commit();
  }
  uint64_t count() {
    uint64_t rows = 0;
    search_ended_epochs(pages_, [&](const Epoch& /*epoch*/) { return ++rows == 0; });
    EXPECT_EQ(rows, read_root_record(pages_).ended_epochs);
    EXPECT_TRUE(check(pages_).damage.empty());
    return rows;
  }

  MemoryPages pages_;
  uint64_t added_ = 0;
};

TEST_F(Epochs, TheNewestAreKeptInBoundedSpace) {
  while (added_ < 70'000) add();
  EXPECT_NEAR(static_cast<double>(count()), 65'536.5, 0.5);
  EXPECT_LT(page_count(pages_) * uint64_t{pages_.page_bytes()}, 65'536U * 45);
  EXPECT_FALSE(find_ended_epoch(pages_, 0));
  for (const uint64_t tag : {added_, added_ - 65'535}) {
    for (const uint64_t commit : {10 * tag - 10, 10 * tag - 1})
      EXPECT_EQ(find_ended_epoch(pages_, commit).value().tag, tag);
  }
  EXPECT_FALSE(find_ended_epoch(pages_, 10 * added_));
}

TEST_F(Epochs, WithNoRoomTheOldestMakeWayForTheNewest) {
  for (const uint64_t before : {50, 1000}) {
    for (uint64_t round = 0; round < before; ++round) add();
    const uint32_t limit = page_count(pages_);
    for (int round = 0; round < 400; ++round) {
      add_ended_epoch(pages_, {1, 10 * added_, 10 * added_ + 9});
      const bool would_grow = page_count(pages_) > limit;
      pages_.roll_back();
      if (would_grow) make_room_for_epoch(pages_);
      add();
      ASSERT_EQ(page_count(pages_), limit);
    }
    EXPECT_GE(count(), before * 4 / 5);
  }
}

}  // namespace
}  // namespace wharf::tree
