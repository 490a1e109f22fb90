// Under heavy load one handle's background thread makes every flush. Nobody may depend on it.
#include "handle/handle.h"
#include "platform/instrumented/hooks.h"
#include "processes/bank.h"

namespace wharf::test {
namespace {

class FlushThread : public Bank, public testing::WithParamInterface<int> {
 protected:
  static void commit(Database& database) {
    database.update([](Transaction& transaction) { transfer(transaction, 0, uint64_t{1} << 16); });
  }
};

TEST_P(FlushThread, ThatIsStoppedOrKilledInAFlushHoldsUpNobody) {
  if (platform::usable_cores() < Spinner::cores_min) GTEST_SKIP() << "no thread stays awake on so few cores";
  const int signal = GetParam();
  const Database bystander = open();  // so that the session outlives the flush thread
  Child flush_thread([&] {
    instrumented::on_step([&](std::string_view step) {
      if (step == "flush.by_flush_thread") raise(signal);
    });
    const Handle handle(path_, options_);  // a child does not inherit the shared memory
    FlushState& flush = handle.log().region()->flush;
    for (Database database = open();; commit(database)) flush.traffic.heavy.set(1);
  });
  ASSERT_TRUE(signal == SIGKILL ? flush_thread.is_killed() : flush_thread.stops());

  Database database = open();
  const uint64_t before = audit(database.snapshot())[0];
  commit(database);
  EXPECT_GT(audit(database.snapshot())[0], before);
}

INSTANTIATE_TEST_SUITE_P(Signals, FlushThread, testing::Values(SIGSTOP, SIGKILL));

}  // namespace
}  // namespace wharf::test
