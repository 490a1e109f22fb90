// A call cleans up its own work at once, and others' while it has time.
#include "api/state.h"
#include "operations/fixture.h"
#include "tree/space.h"

namespace wharf::test {
namespace {

using namespace std::chrono_literals;

class CleaningUp : public TinyApi {
 protected:
  // Returns how many chunks of others' work `call` does, on a handle whose time is up after the first.
  uint64_t chunks_done_by(const std::string& chunk_step, const std::function<void(Database&)>& call) {
    Options hasty = options_;
    hasty.timeout = 1s;
    Database database = Database::open(path(), hasty);
    const uint64_t before = times_reached(chunk_step);
    at_step(chunk_step, [&] { std::this_thread::sleep_for(hasty.timeout); });
    try {
      call(database);
    } catch (const Error& error) {
      EXPECT_THAT(error.code(), testing::AnyOf(Errc::busy, Errc::outcome_unknown));
    }
    return times_reached(chunk_step) - before;
  }

  std::unique_ptr<Child> publisher() {
    return stopped_at("txn.published", [&] { load(numbered_rows(4000, 100)); });
  }

  void expect_reuse_after_kills(const std::string& step, const std::function<void()>& work) {
    const auto pages_after_a_kill = [&] {
      stopped_at(step, work)->kill();
      const Handle::LanePtr lane = Database::State::engine_behind(db()).handle().lane();
      lane->pin(Start::ordered);
      return tree::page_count(*lane);
    };
    const uint64_t first = pages_after_a_kill();
    for (int kills = 0; kills < 4; ++kills) EXPECT_LT(pages_after_a_kill(), 2 * first);
  }
};

TEST_F(CleaningUp, CreatingATableMergesAnothersTransactionOnlyWhileItHasTime) {
  put("z", "so that the layer must be merged");
  const auto paused = publisher();
  EXPECT_LE(chunks_done_by("txn.drained_chunk", [](Database& database) { database.table("new"); }), 1U);
  paused->kill();
}

TEST_F(CleaningUp, OneWithNoPlaceForItsLayerSetMergesAnothersOnlyWhileItHasTime) {
  put("z", "so that the layers must be merged");
  for (int sets = 0; sets < 5; ++sets) publisher()->kill();
  EXPECT_LE(chunks_done_by("txn.drained_chunk", [](Database& database) { database.table("new"); }), 1U);
}

TEST_F(CleaningUp, ALoadTakesThePagesOfThoseThatWereKilled) {
  expect_reuse_after_kills("txn.bulk_synced", [&] {
    BulkLoader loader = db().bulk_load(table_);
    for (const auto& [key, value] : numbered_rows(4000, 100)) loader.append(key, value);
    loader.commit();
  });
}

TEST_F(CleaningUp, ALargeTransactionTakesThePagesOfThoseThatWereKilled) {
  expect_reuse_after_kills("txn.before_publish", [&] { load(numbered_rows(4000, 100)); });
}

TEST_F(CleaningUp, ACommitFreesGarbageBeforeItGivesUpForLackOfRoom) {
  stopped_at("txn.before_publish", [&] { load(numbered_rows(4000, 100)); })->kill();
  std::function<void()> refuse = [&] {
    if (times_reached("txn.freed_chunk") != 0 || times_reached("txn.found_orphan") != 0) return;
    at_step("commit.rehearsed", refuse);
    throw Error(Errc::no_space, "the disk is full");
  };
  at_step("commit.rehearsed", refuse);
  put("key", "value");
  EXPECT_EQ(rows(), (Rows{{"key", "value"}}));
}

}  // namespace
}  // namespace wharf::test
