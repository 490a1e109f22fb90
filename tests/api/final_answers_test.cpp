// What a read vouches for is never taken back.
#include <filesystem>

#include "api/fixture.h"
#include "api/state.h"

namespace wharf::test {
namespace {

TEST(FinalAnswers, AwaitDurableInUpdateManyWaitsForTheEarlierTransactions) {
  const TempDir dir;
  Database db = Database::open(dir.file("db"));
  const Table table = db.table("t");
  for (const Bytes key : {"row", "all"}) {
    std::vector<Ticket> tickets;
    bool has_acted = false;
    const auto body = [&](Transaction& transaction, size_t index) {
      if (index == 0) return transaction.put(table, key, "paid");
      key == "row" ? transaction.await_durable(table, key) : transaction.await_durable();
      EXPECT_EQ(db.snapshot().get(table, key), "paid");
      has_acted = true;
    };
    db.update_many(2, body, tickets);
    EXPECT_TRUE(has_acted);
    EXPECT_EQ(tickets.size(), 2U);
  }
}

TEST(FinalAnswers, NoReadShowsACommitInDoubtThatNoRecoveryWouldReach) {
  const TempDir dir;
  Database db = Database::open(dir.file("db"));
  const Table table = db.table("t");
  const auto put = [&](Bytes key) { db.update([&](Transaction& writes) { writes.put(table, key, "v"); }); };
  for (int row = 0; row < 20; ++row) put(std::to_string(row));
  std::filesystem::resize_file(dir.file("db-commits"), 0);
  const std::optional<Error> error = caught([&] { put("in doubt"); }, Errc::outcome_unknown, Errc::corrupt);
  std::optional<std::string> shown;
  unrecorded(
      "a refusal shows no row", [&] { shown = db.snapshot().get(table, "in doubt"); }, Errc::corrupt);
  const bool is_lost = error && Database::State::engine_behind(db).handle().log().reset().has_damage();
  EXPECT_EQ(shown.has_value(), !is_lost);
}

TEST(FinalAnswers, APointOrPositionInUpdateManyCoversWhatItsTransactionSees) {
  const TempDir dir;
  Database db = Database::open(dir.file("db"));
  const Table table = db.table("t");
  std::vector<Ticket> tickets;
  Point point;
  Position position = 0;
  const auto body = [&](Transaction& transaction, size_t index) {
    if (index == 1) point = transaction.point();
    if (index == 3) position = transaction.position();
    transaction.put(table, key_of(index), "v");
  };
  db.update_many(4, body, tickets);
  db.wait(tickets.back());
  EXPECT_EQ(point, db.point_of(tickets[0]));
  EXPECT_GE(position, tickets[2].position);
}

}  // namespace
}  // namespace wharf::test
