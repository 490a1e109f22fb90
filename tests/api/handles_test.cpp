// What a handle's calls answer while it has deferred commits, other copies, or a parent.
#include <atomic>
#include <filesystem>

#include "api/fixture.h"
#include "api/state.h"
#include "base/fail.h"
#include "wharf/operations.h"

namespace wharf::test {
namespace {

using namespace std::chrono_literals;

// It keeps no handle open. A deferred commit stays undone until the calling thread flushes it.
class Handles : public testing::Test {
 protected:
  ~Handles() override { instrumented::on_step(nullptr); }

  static void fail_background_flushes() {
    instrumented::on_step([caller = std::this_thread::get_id()](std::string_view step) {
      if (step == "flush.before_write" && std::this_thread::get_id() != caller)
        fail(Errc::io, "the log", "only the caller may flush");
    });
  }
  Database open() const { return Database::open(dir_.file()); }

  TempDir dir_;
};

TEST_F(Handles, ClosingOneCopyFlushesDeferredCommits) {
  Database database = open();
  const Table table = database.table("t");
  fail_background_flushes();
  std::ignore = database.update_deferred([&](Transaction& change) { change.put(table, "k", "v"); });
  Database(database).close();
  EXPECT_EQ(database.snapshot().get(table, "k"), "v");
}

TEST_F(Handles, AnInheritedSnapshotDoesNotKeepAChildsHandleOpen) {
  Database database = open();
  const Table table = database.table("t");
  std::optional<Snapshot> snapshot = database.snapshot();
  Child child([&] {
    database.update([&](Transaction& change) { change.put(table, "k", "v"); });
    raise(SIGSTOP);
    database.close();
  });
  ASSERT_TRUE(child.stops());
  snapshot.reset();
  database.close();
  child.resume();
  ASSERT_TRUE(child.succeeds());
  EXPECT_FALSE(std::filesystem::exists(dir_.file() + "-commits"));
}

TEST_F(Handles, ATableThatADeferredCommitDroppedIsMadeAnew) {
  Database database = open();
  const Table dropped = database.table("t");
  fail_background_flushes();
  std::ignore = database.update_deferred([&](Transaction& change) { change.drop_table(dropped); });
  const Table table = database.table("t");
  EXPECT_NE(table, dropped);
  database.update([&](Transaction& change) { change.put(table, "k", "v"); });
}

TEST_F(Handles, ACommitThatChangesNoByteHasAPositionOfItsOwn) {
  Database database = open();
  const Table table = database.table("t");
  const auto renew = [&] {
    return database.update([&](Transaction& change) { change.put(table, "k", "v"); });
  };
  const Position first = renew(), second = renew();
  EXPECT_GT(second, first);
  EXPECT_GT(database.update([&](Transaction& change) { change.erase(table, "absent"); }), second);
  EXPECT_GE(wait_for_commit(database, first, 0s).position, second);
  EXPECT_NE(wait_for_commit(database, first, 0s).kind, Change::Kind::none);
}

TEST_F(Handles, ACommitWhosePagesShareFewBucketsIsNotRefused) {
  Database database = Database::open(
      dir_.file(), {.geometry = {.page_bytes = 512, .segment_bytes = 512 << 10, .index_buckets = 2}});
  const Table table = database.table("t");
  const Rows rows = numbered_rows(900, 155);
  database.update([&](Transaction& change) { put_all(change, table, rows); });
  Snapshot snapshot = database.snapshot();
  EXPECT_EQ(rows_of(snapshot, table), rows);
}

// Validation takes a read for unchanged if its table has the same shape, and its leaves are untouched.
TEST_F(TinyApi, ALayerIsToldFromAnEarlierOneThatHadItsPages) {
  load(numbered_rows(1000, 100));
  std::map<std::pair<PageId, PageId>, txn::Shape> earlier;
  for (uint64_t round = 1; round < 200; ++round) {
    instrumented::always_choose("txn.leave_cleanup_to_others");
    load(numbered_rows(1000, 100, round * 1000));
    instrumented::always_choose(nullptr);
    const txn::Shape shape = [&] {
      const auto workspace = Database::State::engine_behind(db()).begin(txn::Mode::reading, Fresh::usual);
      return workspace->open(table_);
    }();
    db().checkpoint();
    ASSERT_EQ(shape.layer_count, 1);
    const auto [known, is_new] = earlier.try_emplace({shape.base, shape.layers[0].rows}, shape);
    if (is_new) continue;
    EXPECT_FALSE(known->second == shape);
    return;
  }
  FAIL() << "no layer's root was used again";
}

}  // namespace
}  // namespace wharf::test
