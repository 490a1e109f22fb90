// A large commit is many chunks, and does not wait for everybody else before each.
#include <atomic>
#include <thread>

#include "api/fixture.h"
#include "api/state.h"

namespace wharf::test {
namespace {

class LongWork : public TinyApi {
 protected:
  ~LongWork() override {
    instrumented::on_step(nullptr);
    instrumented::always_choose(nullptr);
  }

  Transaction large_transaction() {
    Transaction large = db().begin();
    for (uint64_t table = 0; table < 40; ++table)
      put_all(large, large.create_table(key_of(table)), numbered_rows(30, 100));
    return large;
  }
};

TEST_F(LongWork, ItsChunksDoNotQueueForAdmission) {
  Transaction large = large_transaction();
  instrumented::always_choose("commit.in_crowd");
  int chunks = 0, tickets = 0;
  instrumented::on_step([&, own = std::this_thread::get_id()](std::string_view step) {
    if (std::this_thread::get_id() != own) return;
    if (step == "txn.chunk_ordered") ++chunks;
    if (step == "commit.has_ticket") ++tickets;
  });
  large.commit();
  instrumented::on_step(nullptr);
  EXPECT_GT(chunks, 10);
  EXPECT_LE(tickets, 2);  // to try it as a small one, and to publish it
}

// The commit stops after its second chunk, until the second holder has given way to it and then had its turn.
TEST_F(LongWork, OnceHeldUpItGetsARespiteButOnlyWhileItGoesOn) {
  Database rival = Database::open(path(), {.timeout = std::chrono::hours(1)});
  GateState& gate = Database::State::engine_behind(rival).handle().log().region()->gate;
  std::atomic<bool> is_held = false, gave_way = false;
  std::jthread first([&] {
    const Transaction holder = rival.begin_exclusive();
    is_held = true;
    EXPECT_TRUE(eventually([&] { return gate.wakings.load() != 0; }));
  });
  ASSERT_TRUE(eventually([&] { return is_held.load(); }));
  Transaction large = large_transaction();
  int chunks = 0;
  instrumented::on_step([&, own = std::this_thread::get_id()](std::string_view step) {
    if (step == "exclusive.gives_respite") gave_way = true;
    if (std::this_thread::get_id() != own || step != "txn.chunk_ordered" || ++chunks != 2) return;
    first.join();
    gate.last_hold.set(Deadline::forever);
    std::jthread([&] { rival.begin_exclusive().rollback(); }).join();
  });
  large.commit();
  EXPECT_TRUE(gave_way);
}

TEST_F(LongWork, RespitesEndWithItHoweverShortTheyAre) {
  const Region& region = Database::State::engine_behind(db()).handle().log().region();
  region->gate.last_hold.set(platform::millisecond);
  ExclusiveGate::ask_for_respite(region);
  db().begin_exclusive().rollback();
  EXPECT_EQ(region->gate.respite_steps.load(), 0);
}

}  // namespace
}  // namespace wharf::test
