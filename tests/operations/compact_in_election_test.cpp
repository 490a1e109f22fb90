#include "api/state.h"
#include "operations/fixture.h"
#include "replica/replica.h"

namespace wharf::test {
namespace {

TEST(CompactInElection, DoesNotSucceedWithoutClearingErasedRows) {
  const TempDir dir;
  Database database = Database::open(dir.file(), {.timeout = std::chrono::seconds(30), .local_reads = true});
  for (const std::string& value : {patterned(20'000, 0), std::string()})
    put_rows(database, "t", {{"key", value}});
  replica::Replica relay(Database::State::engine_behind(database).handle());
  relay.begin_term(1, replica::Confirming::by_quorum);
  relay.confirm(relay.last().number);
  relay.allow_writes(true);
  relay.allow_writes(false);
  EXPECT_THAT([&] { compact(database, {.pace = full_speed}); }, FailsWith(Errc::not_primary));
}

}  // namespace
}  // namespace wharf::test
