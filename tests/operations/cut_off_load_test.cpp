#include "api/state.h"
#include "operations/fixture.h"
#include "replica/replica.h"
#include "tree/hidden.h"

namespace wharf::test {
namespace {

class CutOffLoad : public testing::Test {
 protected:
  CutOffLoad() { relay_.begin_term(1, replica::Confirming::alone); }

  txn::Engine& engine() { return Database::State::engine_behind(database_); }

  void follow_and_lead_again() {
    relay_.allow_writes(false);
    relay_.append({});
    relay_.begin_term(2, replica::Confirming::alone);
  }

  std::vector<uint64_t> owned_trees() {
    const Handle::LanePtr lane = engine().handle().lane();
    lane->pin(Start::ordered);
    std::vector<uint64_t> ids;
    for (const tree::HiddenTree& hidden : tree::list_hidden(*lane)) {
      if (hidden.owner != tree::HiddenTree::garbage) ids.push_back(hidden.id);
    }
    return ids;
  }

  BulkLoader start_load() {
    BulkLoader load = database_.bulk_load(database_.table("loaded"));
    for (const auto& [key, value] : rows_) load.append(key, value);
    return load;
  }

  TempDir dir_;
  Rows rows_ = numbered_rows(400, 1000);
  Database database_ =
      Database::open(dir_.file(), {.timeout = std::chrono::seconds(30), .local_reads = true});
  replica::Replica relay_{engine().handle()};
};

TEST_F(CutOffLoad, IsGivenUpOnceItsHostLeadsAgain) {
  std::optional load = start_load();
  ASSERT_FALSE(owned_trees().empty());
  follow_and_lead_again();
  load.reset();
  EXPECT_TRUE(eventually([&] { return owned_trees().empty(); }));
}

// The old lane stands for a load whose first commit was taken back, so that a later load has the same id.
TEST_F(CutOffLoad, DoesNotFreeALaterLoadWithItsId) {
  const Handle::LanePtr old = engine().handle().lane();
  follow_and_lead_again();
  BulkLoader load = start_load();
  const std::vector<uint64_t> ids = owned_trees();
  engine().cleanup().note_abandoned(*old, ids.at(0));
  engine().cleanup().release_abandoned(*engine().handle().lane());
  EXPECT_EQ(owned_trees(), ids);
  load.commit();
  EXPECT_TRUE(contents_of(database_.snapshot())["loaded"] == rows_);
}

}  // namespace
}  // namespace wharf::test
