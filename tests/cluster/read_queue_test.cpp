#include "protocol/read_queue.h"

#include <gtest/gtest.h>

namespace wharf::cluster {
namespace {

TEST(ReadQueue, NoReaderWaitsForALaterRoundThanItsOwn) {
  ReadQueue reads;
  for (uint64_t round = 1; round <= 50; ++round) EXPECT_TRUE(reads.add(10 * round, round));
  EXPECT_FALSE(reads.add(500, 99));
  for (uint64_t round = 0; round <= 50; ++round) {
    reads.reach(round);
    EXPECT_EQ(reads.released(), 10 * round);
  }
  EXPECT_FALSE(reads.add(500, 99));
}

TEST(ReadQueue, WhenItIsFullOnlyTheLastWaitIsPutOff) {
  ReadQueue reads;
  const uint64_t last = 2 * ReadQueue::waits_max;
  for (uint64_t round = 1; round <= last; ++round) reads.add(round, round);
  reads.reach(last - 1);
  EXPECT_EQ(reads.released(), ReadQueue::waits_max - 1);
  reads.reach(last);
  EXPECT_EQ(reads.released(), last);
}

}  // namespace
}  // namespace wharf::cluster
