// Compaction needs no long snapshot of its own, and plans for the values that it must move.
#include <thread>

#include "base/fail.h"
#include "operations/fixture.h"

namespace wharf::test {
namespace {

class CompactMoving : public TinyApi {
 protected:
  void drop_bulk() {
    db().update([](Transaction& transaction) { transaction.drop_table(transaction.create_table("bulk")); });
  }
};

TEST_F(CompactMoving, AValueOnBothSidesOfTheCeilingDoesNotKeepTheFileLong) {
  put("value", patterned(20'000, 1));
  for (const auto& row : numbered_rows(1000, 2000)) put_rows(db(), "bulk", {row});
  db().update([&](Transaction& transaction) { transaction.erase(table_, "value"); });
  put("value", patterned(22'000, 2));
  drop_bulk();
  compact(db(), {.pace = full_speed});
  EXPECT_LT(check(db()).pages * options_.geometry.page_bytes, 200'000U);
  EXPECT_EQ(rows(), (Rows{{"value", patterned(22'000, 2)}}));
}

// It then tidies up, which must not wait for a timeout of its own.
TEST_F(CompactMoving, OneInterruptionEndsItBehindAnExclusiveTransaction) {
  put_rows(db(), "bulk", numbered_rows(1500, 900));
  load(numbered_rows(1500, 200));
  drop_bulk();
  std::optional<Transaction> holder;
  bool has_interrupted = false;
  Options options = options_;
  options.timeout = std::chrono::hours(1);
  options.interrupted = [&] { return holder && !std::exchange(has_interrupted, true); };
  Database compactor = Database::open(path(), options);
  instrumented::on_step([&, own = std::this_thread::get_id()](std::string_view step) {
    if (step == "compact.moved" && std::this_thread::get_id() == own && !holder)
      holder.emplace(db().begin_exclusive());
  });
  EXPECT_TRUE(caught([&] { compact(compactor, {.pace = full_speed}); }, Errc::interrupted));
  instrumented::on_step(nullptr);
  holder.reset();
  compact(db(), {.pace = full_speed});
  EXPECT_EQ(rows(), numbered_rows(1500, 200));
}

TEST_F(CompactMoving, ItHoldsNoSnapshotWhileItMoves) {
  put_rows(db(), "bulk", numbered_rows(1500, 900));
  load(numbered_rows(1500, 200));
  drop_bulk();
  const auto compactor = stop_child_at("compact.moved", [&] { compact(db(), {.pace = full_speed}); });
  for (const Attachment& attachment : db().attachments()) EXPECT_EQ(attachment.snapshots, 0U);
  compactor->resume();
  EXPECT_TRUE(compactor->succeeds());
}

TEST_F(CompactMoving, ItReadsAgainIfAShortSnapshotExpires) {
  put_rows(db(), "bulk", numbered_rows(1500, 900));
  load(numbered_rows(1500, 200));
  drop_bulk();
  const auto compact_with_expiries = [&] {
    uint64_t reads = 0;
    instrumented::on_step([&](std::string_view step) {
      if (step == "compact.took_snapshot" && ++reads % 2 == 0) throw Error(Errc::snapshot_expired, "expired");
    });
    const CompactReport report = compact(db(), {.pace = full_speed});
    instrumented::on_step(nullptr);
    EXPECT_GT(reads, 2U);
    EXPECT_GT(report.moved_pages, 0U);
  };
  EXPECT_TRUE(Child(compact_with_expiries).succeeds());
  EXPECT_EQ(rows(), numbered_rows(1500, 200));
}

}  // namespace
}  // namespace wharf::test
