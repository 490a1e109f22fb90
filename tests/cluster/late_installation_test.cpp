// A copy that is installed only once an election has begun. copies_test.cpp has the installation itself.
#include <gtest/gtest.h>

#include "sim/world.h"

namespace wharf::cluster::test {
namespace {

TEST(LateInstallation, EndsTheElectionThatWaitedForThatHost) {
  World world(1, 3, {});
  world.run_for(3s);
  ASSERT_EQ(world.record().voters.size(), 3U);
  Host &a = world.hosts.at("a"), &b = world.hosts.at("b");
  const StandIn copy = StandIn::load(b.engine.save());
  const Point opened = world.record().opened;
  const auto has_elected = [&] { return world.record().opened != opened && world.primary() != nullptr; };
  for (Host* host : {&a, &b}) world.replace_disk(*host, {});
  for (Host* host : {&a, &b}) world.start(*host);
  ASSERT_FALSE(world.run_until(has_elected, 30s));

  const std::function<void()> on_sync = b.engine.on_sync;
  b.engine = copy;
  b.engine.on_sync = on_sync;
  EXPECT_TRUE(world.run_until(has_elected, 30s));
}

}  // namespace
}  // namespace wharf::cluster::test
