// A quorum that has lost most of its hosts for good.
#include <gtest/gtest.h>

#include "base/fail.h"
#include "etcd_server.h"
#include "fleet.h"

namespace wharf::cluster::test {
namespace {

TEST(ForcedQuorum, ItsOpenHandlesCommitAndReadAgainOnceANewHostHasJoined) {
  const EtcdServer etcd;
  const wharf::test::TempDir directory;
  const std::string key = directory.file("key"), url = etcd.options().endpoints.front();
  Site a("a", key), b("b", key), c("c", key), d("d", key);
  create_small(a.path()).table("first");
  a.expect_command({"init", "--key-out", key, "--etcd", url}, 0, "");
  for (Site* host : {&a, &b, &c, &d})
    host->relay_options = {"--join", a.address() + "," + b.address() + "," + c.address()};
  for (Site* host : {&a, &b, &c}) host->start();
  for (Site* host : {&a, &b, &c}) host->await_status(0, "voters    a, b, c");
  Database survivor = a.open();
  for (Site* host : {&b, &c}) host->kill();
  await("a promotion", [&] { return a.command({"promote", "--accept-loss"}).status == 0; });

  d.start();
  for (Site* host : {&d, &a}) host->await_status(1, "voters    a, d");  // two are too few for health
  Database newcomer = d.open();
  await("a commit", [&] {
    return !caught([&] { survivor.table("second"); }, Errc::not_primary, Errc::outcome_unknown, Errc::busy) ||
           !caught([&] { newcomer.table("second"); }, Errc::not_primary, Errc::outcome_unknown, Errc::busy);
  });
  for (Database* database : {&survivor, &newcomer})
    EXPECT_EQ(database->snapshot().table_names(), (Words{"first", "second"}));
}

}  // namespace
}  // namespace wharf::cluster::test
