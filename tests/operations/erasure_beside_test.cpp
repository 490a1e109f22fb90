// Work that failed, or that runs beside a compaction or a backup, keeps no erased row in the files.
#include "operations/fixture.h"

namespace wharf::test {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view secret = "<secret>";

Rows secret_rows(uint64_t count) {
  Rows rows;
  for (uint64_t number = 0; number < count; ++number)
    rows[key_of(number)] = std::string(secret) + std::string(200, '.');
  return rows;
}

bool holds_secrets(const std::string& file) {
  return read_file(file).find(secret) != std::string::npos;
}

class ErasureBeside : public TinyApi {
 protected:
  Database another() { return Database::open(path(), options_); }

  static BulkLoader start_load(Database& database, const Rows& rows) {
    BulkLoader loader = database.bulk_load(database.table("loaded"));
    for (const auto& [key, value] : rows) loader.append(key, value);
    return loader;
  }

  // Leaves them in free pages, below rows that stay if there are `rows_above`.
  void drop_secrets(uint64_t rows_above, uint64_t secrets = 1500) {
    put_rows(db(), "secrets", secret_rows(secrets));
    load(numbered_rows(rows_above, 200));
    db().update(
        [](Transaction& transaction) { transaction.drop_table(transaction.create_table("secrets")); });
    db().checkpoint();
    ASSERT_TRUE(holds_secrets(path()));
  }

  void compact_from_outside(std::chrono::nanoseconds wait = 100s) {
    Database outside = another();
    compact(outside, {.snapshot_wait = wait, .pace = full_speed});
  }

  void expect_held_up() {
    EXPECT_THAT([&] { compact_from_outside(0s); }, FailsWith(Errc::busy, "may contain erased rows"));
  }

  // The load borrows pages at that step, fills few of them, and commits when the compaction waits for it.
  void compact_beside_a_load_from(std::string_view start) {
    const auto compact_beside = [&] {
      std::optional<BulkLoader> loader;
      bool committed = false;
      instrumented::on_step([&](std::string_view step) {
        if (step == start && !loader) loader = start_load(db(), numbered_rows(5, 200));
        if (step == "compact.awaits_others" && !std::exchange(committed, true)) loader.value().commit();
      });
      compact_from_outside();
      if (committed) raise(SIGSTOP);
    };
    Child compactor(compact_beside);
    ASSERT_TRUE(compactor.stops());
    compactor.kill();
    expect_cleared();
  }

  void expect_cleared() {
    reopen();
    EXPECT_FALSE(holds_secrets(path()));
  }
};

TEST_F(ErasureBeside, AnotherHandleCompactsAwayAnAbandonedLoad) {
  start_load(db(), secret_rows(1500));
  compact_from_outside();
  expect_cleared();
}

TEST_F(ErasureBeside, AnotherHandleCompactsAwayARefusedLoad) {
  BulkLoader loader = start_load(db(), secret_rows(1500));
  put_rows(another(), "loaded", {{"first", "row"}});
  EXPECT_THAT([&] { loader.commit(); }, FailsWith(Errc::conflict));
  compact_from_outside();
  expect_cleared();
}

TEST_F(ErasureBeside, AnotherHandleCompactsAwayAFailedLargeTransaction) {
  at_step("txn.before_publish", [] { throw Error(Errc::io, "a fault"); });
  EXPECT_THAT([&] { load(secret_rows(3000)); }, FailsWith(Errc::io));
  compact_from_outside();
  expect_cleared();
}

TEST_F(ErasureBeside, ALoadThatIsAbandonedWhileNobodyCanCommitIsReleasedLater) {
  std::optional loader = start_load(db(), secret_rows(1500));
  Transaction exclusive = another().begin_exclusive();
  loader.reset();
  EXPECT_EQ(times_reached("txn.disowns_later"), 1U);
  exclusive.rollback();
  compact_from_outside();
  expect_cleared();
}

TEST_F(ErasureBeside, CompactionSaysSoIfALoadKeepsBorrowedPages) {
  drop_secrets(1500);
  BulkLoader loader = start_load(db(), numbered_rows(300, 200));
  expect_held_up();
  loader.commit();
  compact_from_outside();
  expect_cleared();
}

TEST_F(ErasureBeside, CompactionSaysSoIfAnotherKeepsItsTail) {
  drop_secrets(0);
  const auto other = stop_child_at("compact.reserved_tail", [&] { compact_from_outside(); });
  expect_held_up();
  other->kill();
  compact_from_outside();
  expect_cleared();
}

TEST_F(ErasureBeside, CompactionSaysSoIfAFinishedTreeIsNeitherPublishedNorFreed) {
  const auto writer = stopped_at("txn.before_publish", [&] { load(secret_rows(3000)); });
  expect_held_up();
  writer->kill();
  compact_from_outside();
  expect_cleared();
}

TEST_F(ErasureBeside, CompactionWaitsForBorrowedPagesAndClearsThoseThatComeBackUnused) {
  drop_secrets(1500);
  compact_beside_a_load_from("compact.planned");
}

// Too few pages are free for a tail, so they are listed once.
TEST_F(ErasureBeside, SoItDoesForPagesThatAreBorrowedAfterItHasListedThem) {
  db().table("loaded");
  drop_secrets(10'000, 60);
  compact_beside_a_load_from("compact.listed_free_pages");
}

}  // namespace
}  // namespace wharf::test
