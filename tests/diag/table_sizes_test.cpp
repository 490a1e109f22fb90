#include "diag/fixture.h"
#include "wharf/operations.h"

namespace wharf::test {
namespace {

using TableSizes = TinyApi;

TEST_F(TableSizes, OfSmallTablesAreExactAndIncludeLargeValues) {
  load(numbered_rows(300, 20));
  const TableSize before = table_sizes(db()).at(0);
  put("large", patterned(100'000, 1));
  std::ignore = db().table("~empty");
  const std::vector<TableSize> sizes = table_sizes(db());
  ASSERT_EQ(sizes.size(), 2);
  EXPECT_TRUE(sizes[0].exact);
  EXPECT_EQ(sizes[0].rows, 301);
  EXPECT_NEAR(sizes[0].bytes - before.bytes, 103'000, 3000);
  EXPECT_EQ(sizes[1].name, "~empty");
  EXPECT_EQ(sizes[1].rows, 0);
}

TEST_F(TableSizes, OfALargeUnevenTableAreEstimatedClosely) {
  Rows rows;
  for (uint64_t row = 0; row < 60'000; ++row)
    rows[key_of(row)] = patterned(row < 40'000 ? 10 : row * 7919 % 1200, row);
  load(rows);
  const TableSize exact = table_sizes(db(), Counting::exact).at(0), sampled = table_sizes(db()).at(0);
  EXPECT_TRUE(exact.exact);
  EXPECT_EQ(exact.rows, rows.size());
  const CheckReport checked = check(db());
  EXPECT_NEAR(exact.bytes / 1024.0, checked.pages - checked.free_pages, checked.pages / 100.0);
  EXPECT_FALSE(sampled.exact);
  EXPECT_NEAR(sampled.rows, exact.rows, exact.rows * 0.03);
  EXPECT_NEAR(sampled.bytes, exact.bytes, exact.bytes * 0.03);
}

TEST_F(TableSizes, CountARowOnceWhileALargeTransactionReplacesIt) {
  load(numbered_rows(2000, 100));
  TableSize meanwhile;
  at_step("txn.published", [&] {
    Handle& handle = Database::State::engine_behind(db()).handle();
    handle.lane()->committer().await_durable(handle.ordered(), handle.deadline());
    meanwhile = table_sizes(db()).at(0);
  });
  db().update([&](Transaction& transaction) { put_all(transaction, table_, numbered_rows(3000, 100, 1)); });
  EXPECT_TRUE(meanwhile.exact);
  EXPECT_EQ(meanwhile.rows, 3000);
}

}  // namespace
}  // namespace wharf::test
