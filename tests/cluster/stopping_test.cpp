// What a relay does between SIGTERM and its end.
#include "net/sockets.h"
#include "silent_bucket.h"
#include "support/error_of.h"
#include "three_hosts.h"

namespace wharf::cluster::test {
namespace {

using namespace std::chrono_literals;

// The bucket is silent, so the archiver is still at its last round when the test ends.
TEST_F(ThreeHosts, AVoterThatStopsConfirmsNothingThatItsArchiversLastRoundCouldMiss) {
  SilentBucket bucket;
  create_small(a_.path()).table("rows");
  for (Site* host : hosts_) host->relay_options = {"--join", all_addresses()};
  b_.relay_options.insert(b_.relay_options.end(), {"--archive", "s3://port"});
  found_quorum();
  a_.expect_command({"switch", "--to", "a"}, 0, "");
  bucket.await_call();
  Database program = Database::open(a_.path(), {.timeout = 500ms});
  c_.kill();
  b_.signal_relay(SIGTERM);
  await("commits to stop", [&] {
    return wharf::test::error_of([&] {
             program.update([](Transaction& writes) { writes.put(writes.create_table("rows"), "k", "v"); });
           })
        .has_value();
  });
  EXPECT_NO_THROW(b_.check());
}

}  // namespace
}  // namespace wharf::cluster::test
