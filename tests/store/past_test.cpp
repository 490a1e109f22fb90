// What stored versions cost, with old snapshots and without.
#include <fstream>
#include <iterator>

#include "api/fixture.h"
#include "support/random.h"

namespace wharf::test {
namespace {

class Past : public Api {
 protected:
  static constexpr uint64_t row_count = 4000;

  Past() : Api({.geometry = {.page_bytes = 1024, .segment_bytes = 512 << 10}}) {
    load(model_);
    db().checkpoint();
  }

  void churn(int sweeps) {
    for (int sweep = 0; sweep < sweeps; ++sweep) {
      Rows changes;
      while (changes.size() < 200) changes[key_of(random_.below(row_count))] = patterned(40, random_.next());
      db().update([&](Transaction& transaction) { put_all(transaction, table_, changes); });
      for (const auto& [key, value] : changes) model_[key] = value;
      db().checkpoint();
    }
  }

  Rows model_ = numbered_rows(row_count, 40);
  Random random_{1};
};

TEST_F(Past, OneSnapshotKeepsOneOldCopyOfEachRowUntilItEnds) {
  const Rows old_rows = model_;
  {
    Snapshot snapshot = db().snapshot();
    churn(160);  // each row eight times
    EXPECT_GT(db().stats().retained_bytes, row_count * 40);
    EXPECT_LT(db().stats().retained_bytes, row_count * 60);
    EXPECT_EQ(rows_of(snapshot, table_), old_rows);
  }
  churn(1);
  EXPECT_EQ(db().stats().retained_bytes, 0);
  EXPECT_EQ(rows(), model_);
}

TEST_F(Past, TheVersionsOfManySnapshotsLeaveTheWayOfNewReaders) {
  std::vector<Snapshot> held;
  for (int round = 0; round < 100; ++round) {
    held.push_back(db().snapshot());
    churn(1);
  }
  // All but a small share of the 20,000 old rows have left the bundles, which new readers read.
  EXPECT_GT(db().stats().retained_bytes, 19'000 * 40);
}

TEST_F(Past, APageThatTheLogHasWholeIsStoredAsASmallChange) {
  const std::string neighbour(40, 'N');
  db().update([&](Transaction& transaction) { transaction.put(table_, key_of(2001), neighbour); });
  db().checkpoint();
  for (uint64_t count = 0; count < 100; ++count)
    db().update(
        [&](Transaction& transaction) { transaction.put(table_, key_of(2000), patterned(40, count)); });
  db().checkpoint();

  std::ifstream file(path(), std::ios::binary);
  const std::string bytes{std::istreambuf_iterator<char>(file), {}};
  ASSERT_NE(bytes.find(neighbour), std::string::npos);
  EXPECT_EQ(bytes.find(neighbour), bytes.rfind(neighbour));
}

TEST_F(Past, EachOfManySnapshotsKeepsItsRowsAsOthersEnd) {
  std::vector<std::pair<Snapshot, Rows>> held;
  for (int round = 0; round < 40; ++round) {
    held.emplace_back(db().snapshot(), model_);
    churn(2);
    if (round % 3 == 2) held.erase(held.begin() + static_cast<int>(random_.below(held.size())));
  }
  for (auto& [snapshot, expected] : held) EXPECT_EQ(rows_of(snapshot, table_), expected);
}

}  // namespace
}  // namespace wharf::test
