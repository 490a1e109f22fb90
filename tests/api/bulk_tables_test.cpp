// One bulk load that fills several tables.
#include "api/fixture.h"

namespace wharf::test {
namespace {

class BulkTables : public Api {
 protected:
  // The rows of the two tables arrive in turn.
  BulkLoader load_both() {
    BulkLoader loader = db().bulk_load(table_);
    for (const auto& [key, value] : first_) {
      loader.switch_to(table_);
      loader.append(key, value);
      loader.switch_to(other_);
      loader.append(key, second_.at(key));
    }
    return loader;
  }

  Rows other_rows() {
    Snapshot snapshot = db().snapshot();
    return rows_of(snapshot, other_);
  }

  Table other_ = db().table("other");
  Rows first_ = numbered_rows(1500, 300, 1), second_ = numbered_rows(1500, 200, 2);
};

TEST_F(BulkTables, OneCommitFillsEveryTable) {
  BulkLoader loader = load_both();
  EXPECT_EQ(rows(), Rows());
  loader.commit();
  EXPECT_EQ(rows(), first_);
  EXPECT_EQ(other_rows(), second_);
}

TEST_F(BulkTables, ARowThatArrivesInOneTableLeavesAllUnfilled) {
  BulkLoader loader = load_both();
  db().update([&](Transaction& transaction) { transaction.put(other_, "k", "v"); });
  EXPECT_THAT([&] { loader.commit(); }, FailsWith(Errc::conflict));
  EXPECT_EQ(rows(), Rows());
  EXPECT_EQ(other_rows(), (Rows{{"k", "v"}}));
}

TEST_F(BulkTables, ATableWithRowsIsRefusedAndTheLoadGoesOn) {
  put("k", "v");
  BulkLoader loader = db().bulk_load(other_);
  EXPECT_THAT([&] { loader.switch_to(table_); }, FailsWith(Errc::invalid_argument));
  loader.append("a", "b");
  loader.commit();
  EXPECT_EQ(other_rows(), (Rows{{"a", "b"}}));
}

TEST_F(BulkTables, AKillAfterTheCommitLeavesAllFilled) {
  stopped_at("txn.published", [&] { load_both().commit(); }).reset();
  put("later", "row");
  first_["later"] = "row";
  EXPECT_EQ(rows(), first_);
  EXPECT_EQ(other_rows(), second_);
}

}  // namespace
}  // namespace wharf::test
