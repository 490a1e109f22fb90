// Loads and large values, which go straight to the main file (checkpoint/placer.h).
#include "api/state.h"
#include "operations/fixture.h"
#include "support/without_nonces.h"
#include "wharf/diagnostics.h"

namespace wharf::test {
namespace {

class Placing : public testing::Test {
 protected:
  static Options options() {
    Options options = tiny_options();
    options.geometry.index_buckets = 4096;
    options.geometry.cache_pages = 4096;
    options.geometry.checkpoint_bytes = 64 << 20;
    return options;
  }

  static void load(Database database, const std::string& table, const Rows& rows) {
    BulkLoader loader = database.bulk_load(database.table(table));
    for (const auto& [key, value] : rows) loader.append(key, value);
    loader.commit();
  }

  static uint64_t bytes_logged_by(Database& database, const std::function<void()>& work) {
    const Handle& handle = Database::State::engine_behind(database).handle();
    const LogPosition before = handle.ordered();
    work();
    return handle.log().distance(before, handle.ordered());
  }

  void drop(const std::string& table) {
    db_.update([&](Transaction& writes) { writes.drop_table(writes.create_table(table)); });
  }

  std::unique_ptr<Child> loader_stopped_at(const std::string& step) {
    return stop_child_at(step, [&] { load(Database::open(path_, options()), "late", rows_); });
  }

  static constexpr uint64_t rows_bytes = 1 << 20;
  TempDir dir_;
  const std::string path_ = dir_.file();
  Database db_ = Database::open(path_, options());
  const Table first_ = db_.table("first");
  const Rows rows_ = numbered_rows(rows_bytes / 200, 200, 1);
  const Rows other_rows_ = numbered_rows(rows_bytes / 200, 200, 2);
};

TEST_F(Placing, ALoadHardlyUsesTheLogAndSurvivesACrash) {
  const std::string path = dir_.file("usual geometry");
  const Rows rows = numbered_rows(100, 200'000);
  crash_after(path, {}, [&](Database& database) {
    database.table("t");
    EXPECT_LT(bytes_logged_by(database, [&] { load(database, "t", rows); }), 2 << 20);
  });
  EXPECT_TRUE(contents_of(path)["t"] == rows);
  expect_sound(Database::open(path));
}

TEST_F(Placing, AValueThatIsOverwrittenHardlyUsesTheLogOrGrowsTheFile) {
  for (uint64_t round = 0; round < 8; ++round) {
    const Rows rows{{"key", patterned(rows_bytes, round)}};
    EXPECT_LT(bytes_logged_by(db_, [&] { put_rows(db_, "t", rows); }), rows_bytes / 8) << round;
    EXPECT_TRUE(contents_of(db_.snapshot())["t"] == rows);
  }
  EXPECT_LT(less_headroom(fs::file_size(path_), path_), 3 * rows_bytes);
  expect_sound(db_);
}

TEST_F(Placing, AReaderThatHasCachedADroppedTableReadsTheOneInItsPages) {
  const WithoutNonces without_nonces;
  Database reader = Database::open(path_, options());
  load(db_, "t", rows_);
  for (int pass = 0; pass < 3; ++pass) contents_of(reader.snapshot());
  drop("t");
  EXPECT_LT(bytes_logged_by(db_, [&] { load(db_, "t", other_rows_); }), rows_bytes / 4);
  EXPECT_TRUE(contents_of(reader.snapshot())["t"] == other_rows_);
}

TEST_F(Placing, ASnapshotKeepsADroppedTableWhosePagesAreLoadedAgain) {
  load(db_, "t", rows_);
  Snapshot old = db_.snapshot();
  drop("t");
  load(db_, "t", other_rows_);
  db_.checkpoint();
  EXPECT_TRUE(contents_of(std::move(old))["t"] == rows_);
  EXPECT_TRUE(contents_of(db_.snapshot())["t"] == other_rows_);
}

// The catalogue takes pages that were placed since the last checkpoint, so the early checkpoint steps can find no version to mirror.
TEST_F(Placing, ACatalogueThatGrowsIntoPlacedPagesRaisesNoFalseAlarm) {
  db_.checkpoint();
  load(db_, "t", rows_);
  drop("t");
  db_.update([](Transaction& writes) {
    for (int table = 0; table < 1000; ++table) writes.create_table(key_of(table) + std::string(150, 'x'));
  });
  instrumented::always_choose("sweep.small_step");
  db_.checkpoint();
  for (const RecordedError& error : diagnose(db_).errors) ADD_FAILURE() << error.name;
}

TEST_F(Placing, ALoaderThatWakesBeforeAWriteHarmsNoLaterLoad) {
  const std::unique_ptr<Child> late = loader_stopped_at("checkpoint.before_write");
  for (int reset = 0; reset < 10; ++reset) {
    drop("t");
    load(db_, "t", other_rows_);
    db_.checkpoint();
  }
  late->resume();
  ASSERT_TRUE(late->succeeds());
  EXPECT_TRUE(contents_of(path_) == (Contents{{"first", {}}, {"late", rows_}, {"t", other_rows_}}));
  expect_sound(db_);
}

// The snapshot keeps the pages from being placed, so they are logged late, when another table is being loaded.
TEST_F(Placing, ALoaderOfTwoTablesThatDiesBetweenThemLeavesNoUnwrittenPageInATree) {
  load(db_, "t", rows_);
  const Table second = db_.table("second");
  const Snapshot old = db_.snapshot();
  drop("t");
  for (uint64_t count = 30; count < 400; count += 30) {
    Child loading([&] {
      Database database = Database::open(path_, options());
      BulkLoader loader = database.bulk_load(first_);
      for (const auto& [key, value] : numbered_rows(100, 1500 + 5 * count)) loader.append(key, value);
      loader.switch_to(second);
      for (const auto& [key, value] : numbered_rows(count, 200)) loader.append(key, value);
      instrumented::on_step([](std::string_view step) {
        static bool is_synced = false;
        if (step == "txn.bulk_synced") is_synced = true;
        if (step == "txn.chunk_ordered" && is_synced) std::_Exit(0);
      });
      loader.commit();
    });
    ASSERT_TRUE(loading.succeeds());
    put_rows(db_, "kept", {{"key", key_of(count)}});
    expect_sound(db_);
    db_.checkpoint();
    expect_sound(db_);
    EXPECT_TRUE(contents_of(db_.snapshot())["first"].empty());
  }
}

TEST_F(Placing, TheSpaceOfKilledLoadersIsUsedAgain) {
  for (int round = 0; round < 6; ++round) {
    loader_stopped_at("txn.bulk_synced").reset();
    ASSERT_TRUE(eventually([&] {
      db_.checkpoint();
      const CheckReport report = check(db_, full_speed);
      return report.pages - report.free_pages < 20;
    }));
  }
  EXPECT_LT(less_headroom(fs::file_size(path_), path_), 3 * rows_bytes);
  compact(db_, {.pace = full_speed});
  EXPECT_LT(less_headroom(fs::file_size(path_), path_), rows_bytes / 2);
}

}  // namespace
}  // namespace wharf::test
