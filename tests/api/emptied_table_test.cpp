// A table that is erased whole and filled again must not pass for the one that a transaction read.
#include "api/fixture.h"
#include "wharf/operations.h"

namespace wharf::test {
namespace {

class EmptiedTable : public Api {
 protected:
  ~EmptiedTable() override { instrumented::always_choose(nullptr); }

  // Which pages the new rows get depends on the free list, hence the rounds.
  void expect_conflicts(const std::function<void()>& before_erasing) {
    const Table other = db().table("other");
    for (uint64_t round = 0; round < 8; ++round) {
      const Rows rows = numbered_rows(2500, 900, round);
      for (auto first = rows.begin(); first != rows.end(); std::advance(first, 250))
        load(Rows(first, std::next(first, 250)));
      Transaction stale = db().begin();
      ASSERT_TRUE(stale.get(table_, key_of(1248)));
      stale.put(other, "saw", "the row");

      before_erasing();
      Database second = Database::open(path(), options_);
      second.update([&](Transaction& transaction) { transaction.erase(table_, Range{}); });
      BulkLoader loader = second.bulk_load(table_);
      loader.append(key_of(0), "reloaded");
      loader.commit();
      EXPECT_THAT([&] { stale.commit(); }, FailsWith(Errc::conflict)) << round;
    }
  }
};

TEST_F(EmptiedTable, ConflictsWithEarlierReads) {
  expect_conflicts([] {});
  EXPECT_EQ(times_reached("txn.leaked_root"), 0);
}

TEST_F(EmptiedTable, AlsoIfItCouldNotBeRead) {
  expect_conflicts([&] {
    at_step("txn.published", [] { instrumented::always_choose("txn.passes_layer"); });
    at_step("txn.layer_failed", [] { instrumented::always_choose(nullptr); });
  });
  EXPECT_EQ(times_reached("txn.leaked_root"), 8);
  compact(db(), {.pace = {.bytes_per_second = 0}});
}

}  // namespace
}  // namespace wharf::test
