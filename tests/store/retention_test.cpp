// A snapshot lasts until the versions that open snapshots need reach the limit.
#include "api/fixture.h"
#include "base/fail.h"

namespace wharf::test {
namespace {

class Retention : public Api {
 protected:
  static constexpr uint64_t limit = 16 << 20;
  static constexpr uint64_t batch_rows = 250;

  Retention() : Api({.retained_bytes_max = limit, .geometry = {.segment_bytes = 1 << 20}}) {
    instrumented::always_choose("sweep.early_rewrite");  // so that old versions reach the pasts at once
  }

  static Rows batch(uint64_t number, uint64_t version) {
    Rows result;
    for (uint64_t row = number * batch_rows; row < (number + 1) * batch_rows; ++row)
      result[key_of(row)] = patterned(900, version * 1'000'000 + row);
    return result;
  }
  void write(uint64_t number, uint64_t version) {
    load(batch(number, version));
    db().checkpoint();
  }
  Rows read(Snapshot& snapshot, uint64_t number) {
    return rows_of(snapshot, table_, {key_of(number * batch_rows), key_of((number + 1) * batch_rows)});
  }
};

TEST_F(Retention, TheVersionsOfEndedSnapshotsDoNotExpireALongOne) {
  write(0, 0);
  Snapshot report = db().snapshot();
  write(0, 1);
  for (uint64_t number = 1; number < 150; ++number) {
    write(number, 0);
    const Snapshot brief = db().snapshot();
    write(number, 1);
  }
  EXPECT_TRUE(read(report, 0) == batch(0, 0));
}

TEST_F(Retention, ASnapshotExpiresOnlyAtTheLimitAndAYoungerOneSurvivesIt) {
  constexpr uint64_t batches = 100;
  for (uint64_t number = 0; number < batches; ++number) write(number, 0);
  Snapshot report = db().snapshot();
  uint64_t most = 0;
  bool expired = false;
  for (uint64_t number = 0; !expired; ++number) {
    ASSERT_LT(number, batches);
    Snapshot young = db().snapshot();
    write(number, 1);
    most = std::max(most, db().stats().retained_bytes);
    const Rows old_rows = batch(number, 0);
    EXPECT_TRUE(read(young, number) == old_rows);
    expired =
        caught([&] { EXPECT_TRUE(read(report, number) == old_rows); }, Errc::snapshot_expired).has_value();
  }
  EXPECT_GT(most, limit - limit / 16);
}

}  // namespace
}  // namespace wharf::test
