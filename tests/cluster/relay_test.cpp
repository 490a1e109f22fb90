// A wrong answer ends the process that got it, which the next wait reports (processes.h).
#include <thread>

#include "processes.h"
#include "refusals.h"
#include "stand_in.h"

namespace wharf::cluster::test {
namespace {

Names all_but(const Name& name) {
  Names names{"a", "b", "c"};
  names.erase(name);
  return names;
}

Names all() {
  return all_but("");
}

TEST(Relay, AKilledPrimaryIsReplacedAndReturnsWithItsOwnAnOldOrAnEmptyDisk) {
  Processes cluster;
  std::map<Name, std::string> old_disks;
  for (const Name& name : all()) old_disks[name] = cluster.servers.at(name).disk();
  for (const std::string_view disk : {"own", "old", "empty"}) {
    const Name name = cluster.await_primary();
    Server& victim = cluster.servers.at(name);
    victim.kill();
    cluster.await_progress(all_but(name));
    EXPECT_NE(cluster.await_primary(), name);
    if (disk != "own") victim.set_disk(disk == "old" ? old_disks[name] : "");
    victim.start();
    cluster.await_progress(all());
    EXPECT_TRUE(disk == "own" || victim.has_logged("copied the database"));
  }
}

TEST(Relay, APausedPrimaryWakesAsAStandby) {
  Processes cluster;
  const Name name = cluster.await_primary();
  cluster.servers.at(name).pause();
  cluster.await_progress(all_but(name));
  EXPECT_NE(cluster.await_primary(), name);
  cluster.servers.at(name).resume();
  cluster.await_progress(all());
}

TEST(Relay, ALoopThatIsHeldUpForLongerThanALinksTimeoutKeepsItsLinks) {
  constexpr std::chrono::seconds link_timeout{8};  // which no load explains
  Processes cluster;
  for (auto& [name, server] : cluster.servers) server.kill();
  for (auto& [name, server] : cluster.servers) {
    server.options.settings.link_timeout = link_timeout;
    server.start();
  }
  cluster.await_progress(all());
  const uint64_t runs = cluster.etcd().read().record.runs;
  Server& held = cluster.servers.at(*all_but(cluster.await_primary()).begin());
  held.progress->is_held = true;
  std::this_thread::sleep_for(link_timeout + std::chrono::seconds(1));
  held.progress->is_held = false;
  cluster.await_progress(all());
  EXPECT_EQ(cluster.etcd().read().record.runs, runs);
}

TEST(Relay, CommitsAndFreshReadsNeedNoEtcdAndEverythingSurvivesAnOutage) {
  Processes cluster;
  for (auto& [name, server] : cluster.servers) server.kill();
  for (auto& [name, server] : cluster.servers) {
    server.options.settings.silence =
        std::chrono::hours(1);  // so that no election is under way when etcd dies
    server.start();
  }
  cluster.await_progress(all());
  cluster.etcd_server.kill();
  for (const Name& name : all())
    cluster.await("a complaint", [&] { return cluster.servers.at(name).has_logged("etcd at"); });
  cluster.await_progress(all());

  for (auto& [name, server] : cluster.servers) server.kill();
  for (auto& [name, server] : cluster.servers) server.start();
  cluster.etcd_server.start();
  cluster.await_progress(all());
  EXPECT_EQ(cluster.etcd().read().record.voters, all());
}

TEST(Relay, ThePrimaryIsReplacedByANewMember) {
  Processes cluster;
  cluster.add("d").start();
  cluster.await_voters({"a", "b", "c", "d"});
  const Name leaver = cluster.await_primary();
  cluster.etcd().update([&](Record& record) { record.remove(leaver); });
  Names rest = all_but(leaver);
  rest.insert("d");
  cluster.await_voters(rest);
  cluster.await("it to leave", [&] { return cluster.servers.at(leaver).has_logged("is not a member"); });
  EXPECT_EQ(cluster.etcd().read().record.peers.size(), 3U);
}

TEST(Relay, AWrongKeyGetsNothingAndStrangersKeepNobodyOut) {
  Processes cluster;
  const wharf::test::TempDir directory;
  Server& newcomer = cluster.add("0");  // first by name, so it does the dialling
  const std::string right_key = std::exchange(newcomer.options.key_file, directory.file("key"));
  create_key_file(newcomer.options.key_file);
  newcomer.start();
  for (const char* name : {"0", "a"})
    cluster.await("a refusal",
                  [&] { return cluster.servers.at(name).has_logged("does not have this cluster's key"); });
  newcomer.kill();
  EXPECT_EQ(newcomer.disk(), "");

  Server& crowded = cluster.servers.at(cluster.await_primary());
  std::list<Descriptor> idle;
  while (idle.size() < 100) idle.push_back(dial(look_up(crowded.options.listen).front()));
  cluster.await("a crowd", [&] { return crowded.has_logged("too many connections"); });
  newcomer.options.key_file = right_key;
  newcomer.start();
  cluster.await_voters({"0", "a", "b", "c"});
}

TEST(Relay, TwoMachinesWithOneNameGiveNoWrongAnswer) {
  Processes cluster;
  const uint64_t runs = cluster.etcd().read().record.runs;
  Server& twin = cluster.add_twin("a");
  twin.start();
  cluster.await("each to oust the other", [&] { return cluster.etcd().read().record.runs >= runs + 4; });
  twin.kill();
  cluster.await_progress(all());
  EXPECT_EQ(cluster.etcd().read().record.voters, all());
}

// The first by name dials the others, and the last is dialled.
class Replaced : public testing::TestWithParam<Name> {};
INSTANTIATE_TEST_SUITE_P(Relay, Replaced, testing::Values("a", "c"),
                         [](const auto& each) { return each.param; });

TEST_P(Replaced, AMachineThatReachesItsPeersButNotEtcdDoesNotStarveItsSuccessor) {
  const Name& name = GetParam();
  Processes cluster;
  const Port way_to_etcd;
  wharf::test::Process gateway([&] {
    execute({"etcd", "gateway", "start", "--listen-addr=" + way_to_etcd.address(),
             "--endpoints=" + cluster.etcd_server.options().endpoints.front()});
  });
  for (auto& [each, server] : cluster.servers) {
    server.kill();
    server.options.settings.link_timeout = std::chrono::seconds(2);
  }
  Server& successor = cluster.add_twin(name);
  cluster.servers.at(name).options.etcd.endpoints = {"http://" + way_to_etcd.address()};
  for (const Name& each : all()) cluster.servers.at(each).start();
  cluster.await_progress(all());

  gateway.kill();
  cluster.etcd().update([&](Record& record) { record.move(name, successor.options.listen, Duty::vote); });
  successor.start();
  Names peers = all_but(name);
  peers.insert("twin of " + name);
  cluster.await_progress(peers);
  if (name == "a")
    cluster.await("a refusal",
                  [&] { return cluster.servers.at(name).has_logged("already has the name 'a'"); });
  cluster.await_progress(peers);
}

TEST(Relay, BadSettingsAreRefused) {
  StandIn engine;
  const auto refusal_for = [&](const Settings& settings) {
    return refusal_of(
        [&] { const Relay relay({.settings = settings, .log = [](const std::string&) {}}, engine); });
  };
  EXPECT_THAT(refusal_for({.heartbeat = {}}), HasSubstr("heartbeat"));
  EXPECT_THAT(refusal_for({.silence = std::chrono::milliseconds(60)}), HasSubstr("heartbeat"));
  EXPECT_THAT(refusal_for({.window_bytes = 0}), HasSubstr("window"));
  EXPECT_THAT(refusal_for({}), HasSubstr("key file"));
}

}  // namespace
}  // namespace wharf::cluster::test
