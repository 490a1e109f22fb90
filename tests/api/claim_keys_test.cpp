#include "txn/priority/claim_keys.h"

#include <gtest/gtest.h>

#include <random>

namespace wharf::txn {
namespace {

class ClaimedKeysTest : public testing::TestWithParam<int> {
 protected:
  uint64_t any_table() { return 1 + random_() % 3; }

  // Long, often a prefix of another, and with the bytes at both ends of the order.
  std::string any_key() {
    std::string key(random_() % 4 == 0 ? 0 : 100, 'p');
    for (size_t left = random_() % 7; left > 0; --left) key += Bytes("\0ab\xff", 4)[random_() % 4];
    return key;
  }

  void read_at_random() {
    for (size_t left = 1 + random_() % 300; left > 0; --left) {
      const std::string key = any_key();
      const auto kind = random_() % 4 != 0     ? Read::Kind::point
                        : random_() % 100 != 0 ? Read::Kind::bounded
                                               : Read::Kind::unbounded;
      reads_.add(any_table(), kind, key).end = key.size() < 103 ? key + '\0' + 'a' : key + 'b';
    }
  }

  bool was_read(uint64_t table, KeyRange keys) const {
    return std::ranges::any_of(reads_.keys, [&](const Read& read) {
      if (read.table != table) return false;
      if (read.is_point()) return keys.contains(read.begin);
      return keys.ends_after(read.begin) && read.range().ends_after(keys.begin);
    });
  }

  // Returns whether they touch anything that was read.
  bool write_at_random(WriteSet& writes) {
    bool touches = false;
    for (size_t left = 1 + random_() % 3; left > 0; --left) {
      const uint64_t table = any_table();
      const std::string key = any_key();
      const bool erases = random_() % 4 == 0;
      const std::string end = key + (erases ? 'a' : '\0');
      erases ? writes.erase(table, KeyRange{key, end}) : writes.put(table, key, "");
      touches = touches || was_read(table, {key, end});
    }
    return touches;
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  ReadSet reads_;
};

TEST_P(ClaimedKeysTest, TheyAreExactlyThoseThatWereRead) {
  read_at_random();
  const ClaimedKeys keys(reads_);
  for (int round = 0; round < 2000; ++round) {
    WriteSet writes;
    const bool touches = write_at_random(writes);
    ASSERT_EQ(overlaps(keys.bytes(), writes), touches) << round;
    ASSERT_TRUE(!touches || (keys.summary() & summary_of(writes)) != 0) << round;
  }
}

TEST_P(ClaimedKeysTest, ShrinkingLeavesNoneOut) {
  read_at_random();
  ClaimedKeys keys(reads_);
  ASSERT_TRUE(keys.shrink_to(400));
  ASSERT_LE(keys.bytes().size(), 400);
  for (int round = 0; round < 2000; ++round) {
    WriteSet writes;
    ASSERT_TRUE(!write_at_random(writes) || overlaps(keys.bytes(), writes)) << round;
  }
}

// The sanitizers see to the reads. With no writes there is one right answer, whatever the bytes.
TEST_P(ClaimedKeysTest, TornOnesAreSafeToRead) {
  read_at_random();
  std::string bytes = ClaimedKeys(reads_).bytes();
  for (int round = 0; round < 200; ++round) {
    bytes[random_() % bytes.size()] = static_cast<char>(random_());
    WriteSet writes;
    EXPECT_FALSE(overlaps(bytes, writes));
    write_at_random(writes);
    EXPECT_NO_THROW(overlaps(bytes, writes));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClaimedKeysTest, testing::Range(0, 5));

}  // namespace
}  // namespace wharf::txn
