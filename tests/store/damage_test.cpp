// A checkpoint never makes damage worse.
#include <fstream>
#include <iterator>

#include "api/fixture.h"
#include "support/random.h"
#include "wharf/operations.h"

namespace wharf::test {
namespace {

class Damage : public Api {
 protected:
  static constexpr uint64_t row_count = 3000;
  static constexpr uint64_t victim = 1500;

  // Groups of 64 pages, so that the victim has many neighbours.
  Damage() : Api({.geometry = {.page_bytes = 1024, .segment_bytes = 512 << 10}}) {
    model_[key_of(victim)] = std::string(40, 'I');
    load(model_);
    db().checkpoint();
  }

  void change(const Rows& changes) {
    db().update([&](Transaction& transaction) { put_all(transaction, table_, changes); });
    for (const auto& [key, value] : changes) model_[key] = value;
    db().checkpoint();
  }

  // Enough for many merges and rewrites of every group. It stays off the victim's page.
  void churn() {
    for (int sweep = 0; sweep < 60; ++sweep) {
      Rows changes;
      while (changes.size() < 100) {
        const uint64_t row = random_.below(row_count);
        if (row + 30 < victim || row > victim + 30) changes[key_of(row)] = patterned(40, random_.next());
      }
      change(changes);
    }
  }

  size_t offset_of(char filler) const {
    std::ifstream file(path(), std::ios::binary);
    const std::string bytes{std::istreambuf_iterator<char>(file), {}};
    const size_t offset = bytes.find(std::string(24, filler));
    EXPECT_NE(offset, std::string::npos);
    return offset;
  }

  // Reopening leaves no copy of the page in a cache.
  void write_byte(size_t offset, char byte) {
    std::fstream(path(), std::ios::binary | std::ios::in | std::ios::out)
        .seekp(std::streamoff(offset))
        .put(byte);
    reopen();
  }

  uint64_t unreadable_rows() {
    uint64_t count = 0;
    Snapshot snapshot = db().snapshot();
    for (const auto& [key, value] : model_) {
      try {
        EXPECT_EQ(snapshot.get(table_, key), value);
      } catch (const Error& error) {
        EXPECT_EQ(error.code(), Errc::corrupt);
        ++count;
      }
    }
    return count;
  }

  // The byte comes right again, as after a fault of a cable or a controller.
  void expect_carried(char filler) {
    const size_t offset = offset_of(filler);
    write_byte(offset, '!');
    const uint64_t lost = unreadable_rows();
    EXPECT_GT(lost, 0);
    churn();
    EXPECT_GT(db().stats().damaged_reads, 0);
    EXPECT_EQ(unreadable_rows(), lost);

    write_byte(offset, filler);
    EXPECT_EQ(rows(), model_);
    churn();
    EXPECT_EQ(db().stats().damaged_reads, 0);
    EXPECT_EQ(rows(), model_);
    EXPECT_THAT(check(db()).damage, testing::IsEmpty());
  }

  Rows model_ = numbered_rows(row_count, 40);
  Random random_{1};
};

TEST_F(Damage, InAnImageIsCarriedAndCounted) {
  expect_carried('I');
}

TEST_F(Damage, InBytesThatHaveSinceBeenReplacedDoesNotStopCompaction) {
  change({{key_of(victim), std::string(40, 'B')}});
  write_byte(offset_of('I') + 16, '!');
  EXPECT_EQ(unreadable_rows(), 0);
  compact(db(), {.pace = {.bytes_per_second = 0}});
  EXPECT_EQ(rows(), model_);
}

TEST_F(Damage, InABundleIsCarriedAndLetsNoOlderRowPass) {
  change({{key_of(victim), std::string(40, 'B')}});
  expect_carried('B');
}

TEST_F(Damage, InTheNewestOfAllRunsIsCarriedToo) {
  for (const char filler : {'B', 'C', 'D'}) change({{key_of(victim), std::string(40, filler)}});
  expect_carried('D');
}

}  // namespace
}  // namespace wharf::test
