// A table that is erased whole and filled again must not pass for the one that a transaction read.
#include "api/fixture.h"
#include "api/state.h"
#include "tree/node.h"
#include "tree/remains.h"
#include "tree/root_record.h"
#include "tree/space.h"
#include "tree/tables.h"
#include "txn/large/chunks.h"
#include "wharf/operations.h"

namespace wharf::test {
namespace {

class EmptiedTable : public Api {
 protected:
  ~EmptiedTable() override { instrumented::always_choose(nullptr); }

  void fail_next_layer() {
    at_step("txn.published", [] { instrumented::always_choose("txn.passes_layer"); });
    at_step("txn.layer_failed", [] { instrumented::always_choose(nullptr); });
  }

  void edit(const std::function<void(PageEditor&, const tree::TableRecord&)>& change) {
    Handle& handle = Database::State::engine_behind(db()).handle();
    txn::Chunker(handle).commit(*handle.lane(), [&](txn::Chunk& pages) {
      change(pages, tree::find_table(pages, table_.id).value());
    });
  }

  // A matcher that fails would commit again, and report that call's error.
  static bool conflicts(Transaction& transaction) {
    return caught([&] { transaction.commit(); }, Errc::conflict).has_value();
  }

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
      EXPECT_TRUE(conflicts(stale)) << round;
    }
  }
};

TEST_F(EmptiedTable, ConflictsWithEarlierReads) {
  expect_conflicts([] {});
  EXPECT_EQ(times_reached("txn.noted_leaks"), 0);
}

TEST_F(EmptiedTable, ConflictsWithEarlierReadsThoughItCouldNotBeRead) {
  expect_conflicts([&] { fail_next_layer(); });
  EXPECT_EQ(times_reached("txn.noted_leaks"), 8);
  compact(db(), {.pace = {.bytes_per_second = 0}});
}

void take_free_page(PageEditor& pages, PageId wanted) {
  std::vector<tree::Run> others;
  while (others.emplace_back(tree::take_free_run(pages, 1).value()).first != wanted) continue;
  others.pop_back();
  for (const tree::Run run : others) tree::free_run(pages, run);
}

// A compaction and the free list can bring that about, if the sizes are just right.
TEST_F(EmptiedTable, ConflictsWithEarlierReadsThoughItsRootComesBack) {
  load(numbered_rows(2500, 900));
  db().checkpoint();
  PageId root = 0;
  edit([&](PageEditor& /*pages*/, const tree::TableRecord& table) { root = table.root; });
  Transaction stale = db().begin();
  stale.put(table_, key_of(1248), std::string(stale.get(table_, key_of(1248)).value()) + ", changed");

  fail_next_layer();
  db().update([&](Transaction& transaction) { transaction.erase(table_, Range{}); });
  db().checkpoint();
  ASSERT_EQ(times_reached("txn.noted_leaks"), 1);
  edit([&](PageEditor& pages, const tree::TableRecord& table) {
    take_free_page(pages, root);
    const tree::HeldNode held = tree::read_node(pages, table.root);
    tree::copy_without_remains(held.node, {pages.create(root), pages.body_bytes()});
    tree::free_run(pages, {table.root, 1});
    tree::update_table(pages, {table.id, root});
  });
  EXPECT_TRUE(conflicts(stale));
  EXPECT_EQ(rows(), Rows{});
  compact(db(), {.pace = {.bytes_per_second = 0}});
}

// Another thread may have done its work. The lane's last commit is then the program's own.
TEST_F(EmptiedTable, AChunkThatOrdersNothingIsNotRecordedAsUpkeep) {
  Handle& handle = Database::State::engine_behind(db()).handle();
  const Handle::LanePtr lane = handle.lane();
  txn::Chunker(handle).commit(*lane, [](txn::Chunk& pages) {
    tree::change_root_record(pages, [](tree::RootRecord& root) { ++root.tables_version; });
  });
  const CommitNumber before = lane->committer().number() - 1;
  txn::CommitRuns upkeep;
  const Deadline deadline = handle.deadline();
  txn::Chunker(handle, deadline, deadline.left(), &upkeep).commit(*lane, [](txn::Chunk& /*pages*/) {});
  EXPECT_EQ(upkeep.last_after(lane->committer().tenure(), before), before);
}

}  // namespace
}  // namespace wharf::test
