// Chosen faults in the simulator's world. All times here are simulated, so load cannot change them.
#include "refusals.h"
#include "sim/run.h"
#include "sim/world.h"

namespace wharf::cluster::test {
namespace {

class Protocol : public testing::Test {
 protected:
  explicit Protocol(size_t hosts = 3, const Settings& settings = {}) : world(1, hosts, settings) {}

  void SetUp() override {
    world.run_for(3s);
    ASSERT_EQ(world.record().voters.size(), world.hosts.size());
    ASSERT_TRUE(commits(a));
  }

  bool commits(Host& host, uint64_t count = 1) {
    const uint64_t goal = host.commits_acknowledged + count;
    while (count-- > 0) world.write(host);
    return world.run_until([&] { return host.commits_acknowledged >= goal; }, 100ms);
  }

  bool reads(Host& host, Time within = 100ms) {
    world.read(host);
    return world.run_until([&] { return host.reads.empty(); }, within);
  }

  // Whether somebody has begun to lead who did not before.
  bool elects(Time within = 30s) {
    const Point opened = world.record().opened;
    return world.run_until([&] { return world.record().opened != opened && world.primary() != nullptr; },
                           within);
  }

  void expect_all_level() {
    world.run_for(10s);
    ASSERT_NE(world.primary(), nullptr);
    EXPECT_TRUE(commits(*world.primary()));
    for (auto& [name, host] : world.hosts) EXPECT_TRUE(reads(host)) << name;
  }

  // Leaves a commit on a and b alone, and then takes a away.
  void commit_without_c_and_lose_a() {
    c.deaf_to = {"a"};
    ASSERT_TRUE(commits(a));
    world.cut_power(a);
    world.heal_network();
  }

  // The image is from before a commit of a and b. No byte passes between the victim and c meanwhile, so that link lives on.
  void restore_at_once_and_lose(Host& victim, Host& other, bool is_told = true) {
    victim.deaf_to = {"c"};
    c.deaf_to = {"a", "b"};
    world.run_for(10ms);
    const Machine image = victim;
    ASSERT_TRUE(commits(a));
    world.cut_power(other);
    world.run_for(1ms);
    static_cast<Machine&>(victim) = image;
    victim.checked = 0;
    if (is_told) victim.engine.show_restore();
    world.heal_network();
  }

  // Its commits are no part of this cluster's order, so the checker is not shown them.
  void start_c_on_foreign(const StandIn& disk) {
    world.replace_disk(c, {});
    c.engine = disk;
    c.checked = disk.confirmed().number;
    a.notes = c.notes = "";
    world.start(c);
  }

  void keep_from_etcd(Host& host) {
    host.reaches_etcd = false;
    world.run_for(3s);
    host.reaches_etcd = true;
  }

  void expect_to_wait_for_a() {
    EXPECT_FALSE(elects());
    EXPECT_FALSE(reads(b));
    world.start(a);
    expect_all_level();
  }

  World world;
  Host& a = world.hosts.at("a");
  Host& b = world.hosts.at("b");
  Host& c = world.hosts.at("c");
};

TEST(Links, OneToAMachineThatWasReplacedMakesNoMoreRoundTrips) {
  const Name self = "a";
  const Settings settings;
  StandIn engine;
  Output output;
  Links links;
  const auto exchange_pulses = [&](Time now, uint64_t run) {
    links.send_pulses({self, settings, engine, output, now}, {});
    const uint64_t beat = std::get<Pulse>(output.messages.back().second).beat;
    links.receive("b", {.beat = beat, .echo = beat, .stance = {.run = run}}, now);
    return links.last_round_trip("b");
  };
  links.learn_run("b", 3);
  links.open("b", 0s);
  EXPECT_EQ(exchange_pulses(1s, 0), 1s);
  EXPECT_EQ(exchange_pulses(2s, 4), 2s);
  links.learn_run("b", 5);
  EXPECT_EQ(exchange_pulses(3s, 4), 2s);
  EXPECT_EQ(exchange_pulses(4s, 0), 2s);
  EXPECT_EQ(exchange_pulses(5s, 5), 5s);
}

// A leader whose one standby lacks a thousand commits.
struct Backlog {
  explicit Backlog(const Settings& chosen) : settings(chosen) {
    links.open("b", 0s);
    links.send_pulses(context, {});
    const uint64_t beat = std::get<Pulse>(output.messages.back().second).beat;
    links.receive("b", {.beat = beat, .echo = beat, .stance = {.run = 1}}, context.now);
    links.trust_until(beat);
    engine.allow_writes(true);
    for (int i = 0; i < 1000; ++i) engine.write(std::string(100, 'v'));
    acknowledge(0, leader.first());
  }

  void step() {
    output = {};
    leader.step(context, links, true);
  }
  void acknowledge(uint64_t round, const Point& matched) {
    leader.receive(context, "b", {.term = 1, .round = round, .matched = matched}, links);
  }

  const Name self = "a";
  const Settings settings;
  StandIn engine;
  Output output;
  Context context{self, settings, engine, output, 1ms};
  Links links;
  Leader leader{context, 1, {"a"}};
};

TEST(Leader, GivesAStandbyThatIsFarBehindOnlyItsShareOfEachStep) {
  Backlog backlog({.step_bytes = 300});
  // Each answer widens its window, which would then let one step send ever more.
  for (Point sent = backlog.leader.first(); sent != backlog.engine.last();) {
    backlog.step();
    ASSERT_EQ(backlog.output.messages.size(), 1U);
    const Append append = std::get<Append>(backlog.output.messages[0].second);
    ASSERT_FALSE(append.commits.empty());
    ASSERT_LE(append.commits.size(), 3U);
    sent = append.commits.back().point;
    backlog.acknowledge(append.round, sent);
  }
}

TEST(Leader, DoesNotSendAWholeBacklogAgainForEachBatchThatIsMissed) {
  Backlog backlog({.message_bytes = 1});
  size_t commits_sent = 0;
  for (Point matched = backlog.leader.first(); matched != backlog.engine.last();) {
    backlog.context.now += backlog.settings.heartbeat;
    backlog.step();
    uint64_t round = 0;
    for (const auto& [peer, message] : backlog.output.messages) {
      const auto& append = std::get<Append>(message);
      if (!append.commits.empty() && ++commits_sent % 10 == 0) continue;
      round = append.round;
      if (!append.commits.empty() && append.after == matched) matched = append.commits.back().point;
    }
    backlog.acknowledge(round, matched);
    ASSERT_LT(commits_sent, 4000U) << "with only " << matched.number << " taken";
    ASSERT_LT(backlog.context.now, 100s);
  }
}

TEST(Leader, CallsNoStandbyReadyThatStaysFarBehindThoughItKeepsSyncing) {
  Backlog backlog({});
  backlog.engine.sync_to(backlog.engine.last().number);
  backlog.step();
  const std::vector<Commit> commits = backlog.engine.read_commits(0, SIZE_MAX);
  const auto is_ready_with = [&](const Point& point) {
    backlog.context.now += 1s;
    backlog.leader.receive(backlog.context, "b",
                           {.term = 1, .matched = point, .synced = point.number, .sure = true},
                           backlog.links);
    Status status;
    backlog.leader.describe(backlog.engine, status);
    return status.standbys.at("b").is_ready;
  };
  EXPECT_TRUE(is_ready_with(commits.at(1).point));
  for (size_t index = 2; index < 10; ++index) is_ready_with(commits.at(index).point);
  EXPECT_FALSE(is_ready_with(commits.at(10).point));
  EXPECT_TRUE(is_ready_with(commits.back().point));
}

TEST(Leader, PlansNoVoteForAHostThatIsSureButFarBehind) {
  Backlog backlog({});
  backlog.engine.sync_to(backlog.engine.last().number);
  backlog.step();
  Record record = Record::found("a", "here", {});
  record.add("b", "there");
  const std::vector<Commit> commits = backlog.engine.read_commits(0, SIZE_MAX);
  const auto plans_vote_with = [&](const Point& point) {
    backlog.context.now += 1s;
    backlog.leader.receive(backlog.context, "b",
                           {.term = 1, .matched = point, .synced = point.number, .sure = true},
                           backlog.links);
    return plan_election(backlog.context, record, backlog.leader, {}).has_value();
  };
  for (size_t index = 1; index < 10; ++index) plans_vote_with(commits.at(index).point);
  EXPECT_FALSE(plans_vote_with(commits.at(10).point));
  EXPECT_TRUE(plans_vote_with(commits.back().point));
}

class Paced : public Protocol {
 protected:
  Paced() : Protocol(4, {.non_voter_gap = 20ms}) {}
};

TEST_F(Paced, AHostWithNoVoteGetsCommitsInBatchesUnlessItsProgramsWait) {
  world.edit_record([](Record& record) { record.move("d", "d", Duty::follow); });
  world.run_for(3s);
  Host& d = world.hosts.at("d");
  const auto count_batches = [&](bool is_read) {
    std::set<uint64_t> ends;
    for (int commit = 0; commit < 100; ++commit) {
      EXPECT_TRUE(commits(a) && (!is_read || reads(d, 30ms)));
      ends.insert(d.engine.last().number);
    }
    return ends.size();
  };
  EXPECT_LT(count_batches(false), 10U);
  world.run_for(45ms);
  EXPECT_EQ(d.engine.confirmed(), a.engine.last());
  EXPECT_EQ(count_batches(true), 100U);
  EXPECT_TRUE(reads(d, 1ms));
}

TEST_F(Protocol, AVoterWhoseEngineLosesItsHistoryIsNoLongerSure) {
  commit_without_c_and_lose_a();
  b.engine = {};
  EXPECT_FALSE(elects());
  EXPECT_THAT(b.notes, HasSubstr("the database needs a fresh copy"));
}

TEST_F(Protocol, ACommitCostsOneRoundTripAndOneSyncAndAFreshReadOneTrip) {
  world.conditions = {.network_delay = 2ms, .sync_delay = 4ms};
  for (int round = 0; round < 200; ++round) {
    const Time start = world.now();
    ASSERT_TRUE(commits(a));
    ASSERT_LT(world.now() - start, 8200us);
    ASSERT_TRUE(reads(a, 4200us));
    world.run_for(10ms);
    ASSERT_TRUE(reads(b, 4200us));
  }
}

TEST_F(Protocol, AVoterOfThreeConfirmsByItselfAndNoFreshReadMissesThat) {
  world.run_for(100ms);
  a.deaf_to = {"b"};
  c.disk_is_stalled = true;
  const uint64_t before = a.engine.confirmed().number;
  ASSERT_FALSE(commits(a));
  EXPECT_EQ(b.engine.confirmed().number, before + 1);
  EXPECT_EQ(a.engine.confirmed().number, before);
  EXPECT_FALSE(reads(a));
  EXPECT_FALSE(reads(c));
  c.disk_is_stalled = false;
  EXPECT_TRUE(reads(a));
}

TEST_F(Protocol, NoFreshReadMissesWhatAVoterConfirmedBeforeItLostItsDisk) {
  world.run_for(100ms);
  const StandIn disk_of_b = b.engine;
  a.deaf_to = {"b"};
  c.disk_is_stalled = true;
  ASSERT_FALSE(commits(a));
  ASSERT_GT(b.engine.confirmed().number, a.engine.confirmed().number);
  world.replace_disk(b, disk_of_b);
  world.reset_link(a, "b");
  b.disk_is_stalled = true;
  world.heal_network();
  world.start(b);
  EXPECT_FALSE(reads(a, 400ms));
}

TEST_F(Protocol, FreshReadsGoOnWhileNoStandbyCanSync) {
  b.disk_is_stalled = c.disk_is_stalled = true;
  ASSERT_FALSE(commits(a));
  EXPECT_TRUE(reads(a));
}

TEST_F(Protocol, AQuietClusterLeavesEtcdsRecordAlone) {
  const Record before = world.record();
  world.run_for(30s);
  EXPECT_TRUE(world.record() == before);
}

TEST_F(Protocol, AFailoverTakesLittleMoreThanTheSilence) {
  world.cut_power(a);
  ASSERT_TRUE(elects(550ms));
  EXPECT_TRUE(commits(*world.primary()));
}

TEST_F(Protocol, APrimaryThatRestartsAtOnceLeadsAgain) {
  for (int round = 0; round < 10; ++round) {
    world.cut_power(a);
    world.start(a);
    ASSERT_TRUE(elects(200ms));
    ASSERT_TRUE(commits(a));
    world.run_for(100ms);
  }
}

TEST_F(Protocol, APrimaryThatIsCutOffAnswersNothingAndThenRewinds) {
  world.isolate(a);
  a.reaches_etcd = false;
  EXPECT_FALSE(commits(a, 5));
  EXPECT_FALSE(reads(a));
  const Point lost = a.engine.last();
  ASSERT_TRUE(elects());
  world.heal_network();
  a.reaches_etcd = true;
  expect_all_level();
  EXPECT_THAT(a.notes, HasSubstr("rewinding from " + to_string(lost)));
  EXPECT_EQ(outcome_of(lost, a.engine), Outcome::never);
}

TEST_F(Protocol, OneStandbyThatCannotHearThePrimaryDoesNotDeposeIt) {
  c.deaf_to = {"a"};
  EXPECT_FALSE(elects(4s));
  EXPECT_TRUE(commits(a));
}

TEST_F(Protocol, APrimaryWhoseDiskStallsIsReplaced) {
  a.disk_is_stalled = true;
  EXPECT_FALSE(commits(a));
  ASSERT_TRUE(elects(1100ms));
  EXPECT_TRUE(commits(*world.primary()));
}

TEST_F(Protocol, ADiskThatLostOneCommitElectsNobodyWithoutTheThirdVoter) {
  world.run_for(10ms);
  const StandIn old_disk = b.engine;
  commit_without_c_and_lose_a();
  world.replace_disk(b, old_disk);
  world.start(b);
  expect_to_wait_for_a();
}

TEST_F(Protocol, AnOldDiskIsSureOnlyOnceItHasSyncedWhatItLost) {
  const StandIn old_disk = b.engine;
  ASSERT_TRUE(commits(a, 5));
  world.replace_disk(b, old_disk);
  world.start(b);
  ASSERT_TRUE(world.run_until([&] { return b.node->status().sure; }));
  EXPECT_EQ(b.engine.durable(), a.engine.last().number);
}

TEST_F(Protocol, ARestoredStandbyElectsNobodyWithoutTheThirdVoter) {
  const Machine image = b;
  commit_without_c_and_lose_a();
  world.restore(b, image);
  expect_to_wait_for_a();
}

TEST_F(Protocol, AStandbyThatIsToldOfItsRestoreElectsNobodyThoughALinkHasOutlivedThat) {
  restore_at_once_and_lose(b, a);
  expect_to_wait_for_a();
}

TEST_F(Protocol, APrimaryThatIsToldOfItsRestoreConfirmsNothingThoughALinkHasOutlivedThat) {
  restore_at_once_and_lose(a, b);
  EXPECT_FALSE(commits(a));
  EXPECT_FALSE(elects());
  world.start(b);
  expect_all_level();
}

TEST_F(Protocol, AFalseSignOfARestoreCostsNoRunWhileEveryVoterAnswers) {
  const Record before = world.record();
  for (const std::vector<Host*>& hosts : {std::vector{&b}, std::vector{&a}, std::vector{&a, &b, &c}}) {
    for (Host* host : hosts) host->engine.show_restore();
    EXPECT_TRUE(commits(a));
    expect_all_level();
  }
  EXPECT_EQ(world.record(), before);
}

TEST_F(Protocol, AFalseSignOfARestoreBesideAHungVoterStopsNothingForLong) {
  c.is_busy = true;
  b.engine.show_restore();
  world.run_for(2s);
  ASSERT_NE(world.primary(), nullptr);
  EXPECT_TRUE(commits(*world.primary()));
}

TEST_F(Protocol, AFalseSignOfARestoreNeedsNeitherEtcdNorAVoterThatIsLongGone) {
  a.reaches_etcd = b.reaches_etcd = false;
  world.cut_power(c);
  world.run_for(4s);
  for (Host* host : {&a, &b}) host->engine.show_restore();
  world.run_for(1s);
  EXPECT_TRUE(commits(a));
}

TEST_F(Protocol, AStandbyThatHearsOfItsRestoreOnlyOnceThePrimarysLinkIsResetElectsNobody) {
  restore_at_once_and_lose(b, a, false);
  world.reset_link(b, "a");
  world.run_for(50ms);
  b.engine.show_restore();
  expect_to_wait_for_a();
}

TEST_F(Protocol, AFallbackSenderThatIsToldOfARestoreConfirmsNothing) {
  restore_at_once_and_lose(a, b);
  a.paused_alone = {"a"};
  EXPECT_FALSE(commits(a));
}

TEST_F(Protocol, ARestoredPrimarysLongerLogDoesNotWin) {
  const Machine image = a;
  commit_without_c_and_lose_a();
  world.kill(b);  // so that the election needs every report
  world.restore(a, image);
  EXPECT_FALSE(commits(a, 5));
  // The first chance to take office is a's.
  world.on_record_change = [&](Host&) { b.reaches_etcd = !world.record().reports.contains("b"); };
  a.reaches_etcd = false;
  world.start(b);
  world.run_for(5s);
  a.reaches_etcd = true;
  world.run_for(500ms);
  world.on_record_change = {};
  b.reaches_etcd = true;
  expect_all_level();
  EXPECT_THAT(a.notes, HasSubstr("rewinding"));
}

TEST_F(Protocol, ARestoredPrimaryConfirmsNothingOnAnAcknowledgementThatItRemembers) {
  world.run_for(100ms);
  const StandIn disk_of_a = a.engine;
  const StandIn disk_of_b = b.engine;
  c.deaf_to = {"a"};
  a.disk_is_stalled = true;
  ASSERT_FALSE(commits(a));
  const Machine image = a;
  world.replace_disk(a, disk_of_a);  // as a power cut does, since the commit was not synced
  world.replace_disk(b, disk_of_b);
  a.disk_is_stalled = false;
  world.heal_network();
  for (Host* host : {&a, &b}) world.start(*host);
  expect_all_level();
  const uint64_t acknowledged = a.commits_acknowledged;
  world.restore(a, image);
  world.run_for(500ms);
  EXPECT_EQ(a.commits_acknowledged, acknowledged);
}

TEST_F(Protocol, ARestoredStandbyConfirmsNothingOnThePrimarysWordThatItRemembers) {
  world.run_for(100ms);
  const StandIn disk_of_a = a.engine;
  const StandIn disk_of_b = b.engine;
  c.deaf_to = {"a"};
  b.disk_is_stalled = true;
  ASSERT_FALSE(commits(a));
  const Machine image = b;
  world.replace_disk(b, disk_of_b);  // as a power cut does, since the commit was not synced
  world.replace_disk(a, disk_of_a);
  b.disk_is_stalled = false;
  world.heal_network();
  for (Host* host : {&a, &b}) world.start(*host);
  expect_all_level();
  world.restore(b, image);
  EXPECT_NO_THROW(world.run_for(500ms));
}

TEST_F(Protocol, ARestoredNodeDoesNotTakeTheOfficeThatItsRunWonLater) {
  const Machine image = b;
  ASSERT_TRUE(commits(a, 5));
  world.edit_record([](Record& record) { record.switch_to("b"); });
  ASSERT_TRUE(world.run_until([&] { return world.record().primary == "b"; }));
  world.restore(b, image);
  world.kill(a);
  world.run_for(500ms);
  EXPECT_EQ(b.engine.last(), image.engine.last());
  world.start(a);
  expect_all_level();
}

TEST_F(Protocol, AnOperatorsWordStandsInForADeadVoter) {
  commit_without_c_and_lose_a();
  world.cut_power(b);
  keep_from_etcd(c);
  world.start(b);
  EXPECT_FALSE(elects());
  world.edit_record([](Record& record) { record.vouch_for("b"); });
  EXPECT_FALSE(elects());  // c had no link for a moment, so it is unsure too
  world.edit_record([](Record& record) { record.vouch_for("c"); });
  ASSERT_TRUE(elects());
  EXPECT_TRUE(commits(b));
}

TEST_F(Protocol, TwoEmptyDisksDoNotElectAThirdThatLags) {
  commit_without_c_and_lose_a();
  for (Host* host : {&a, &b}) {
    world.replace_disk(*host, {});
    world.start(*host);
  }
  EXPECT_FALSE(elects());
  EXPECT_EQ(world.record().reports.size(), 3U);
  EXPECT_THAT(refusal_of([&] { Record(world.record()).vouch_for("b"); }), HasSubstr("empty disk"));
}

TEST_F(Protocol, ALongDeadVoterIsNotNeededAfterARestartAndVotesAgainOnItsReturn) {
  world.cut_power(c);
  world.run_for(6s);
  EXPECT_EQ(world.record().voters, (Names{"a", "b"}));
  for (Host* host : {&a, &b}) {
    world.cut_power(*host);
    world.start(*host);
  }
  EXPECT_TRUE(elects(1s));
  world.start(c);
  expect_all_level();
  EXPECT_EQ(world.record().voters.size(), 3U);
}

TEST_F(Protocol, ASureOneOfTwoVotersGoesOnWithAMemberThatHasReturned) {
  c.disk_is_stalled = true;
  ASSERT_TRUE(commits(a));
  world.run_for(8s);
  ASSERT_EQ(world.record().voters, (Names{"a", "b"}));  // since c syncs nothing
  world.cut_power(a);
  c.disk_is_stalled = false;
  ASSERT_TRUE(elects(2s));
  EXPECT_TRUE(commits(b));
}

TEST_F(Protocol, AnUnsureOneOfTwoVotersGoesOnOnlyIfTheOperatorVouchesForIt) {
  world.cut_power(c);
  world.run_for(6s);
  world.cut_power(b);
  keep_from_etcd(a);
  world.start(c);
  EXPECT_FALSE(elects());
  world.edit_record([](Record& record) { record.vouch_for("a"); });
  ASSERT_TRUE(elects());
  EXPECT_TRUE(commits(a));
}

TEST_F(Protocol, ARelayThatWakesKeepsItsRunByItsFallbackSendersLinksAndSoNeedsNoEtcd) {
  world.run_for(500ms);
  for (auto& [name, host] : world.hosts) host.reaches_etcd = false;
  a.paused_alone = {"a"};
  world.run_for(3s);
  world.resume(a);
  expect_all_level();
}

TEST_F(Protocol, APrimaryWhoseDiskFailsHandsOverIfMostDisksAreSound) {
  a.node.value().take_hints({.failing_disks = {"a", "b"}});
  EXPECT_FALSE(elects());
  a.node.value().take_hints({.failing_disks = {"a"}});
  ASSERT_TRUE(elects());
  EXPECT_TRUE(commits(b));
}

TEST_F(Protocol, NothingFallsBackToALocalCommit) {
  world.cut_power(c);
  world.run_for(20s);
  world.edit_record([](Record& record) { record.remove("b"); });
  world.run_for(20s);
  world.cut_power(b);
  world.run_for(20s);
  EXPECT_FALSE(commits(a));
}

TEST_F(Protocol, ASwitchUnderLoadLosesNoWriteAndStopsThemBriefly) {
  world.edit_record([](Record& record) { record.switch_to("c"); });
  const uint64_t before = a.commits_acknowledged;
  uint64_t refused = 0;
  for (int millisecond = 0; millisecond < 500; ++millisecond, world.run_for(1ms)) {
    refused += !a.engine.allows_writes() && !c.engine.allows_writes();
    world.write(a);
    world.write(c);
  }
  world.run_for(10ms);
  EXPECT_EQ(world.primary(), &c);
  EXPECT_LT(refused, 50U);
  EXPECT_EQ(a.commits_acknowledged + c.commits_acknowledged - before, 500 - refused);
}

TEST_F(Protocol, AnHeirThatIsSlowToReportStillWinsItsElection) {
  world.edit_record([](Record& record) { record.switch_to("c"); });
  ASSERT_TRUE(world.run_until([&] { return world.record().primary.empty(); }));
  c.is_paused = true;
  world.run_for(350ms);
  world.resume(c);
  ASSERT_TRUE(world.run_until([&] { return world.primary() != nullptr; }, 100ms));
  EXPECT_EQ(world.primary()->name, "c");
}

TEST_F(Protocol, AnHeirThatNeverReportsDelaysItsElectionOnlyBriefly) {
  for (const bool dies : {false, true}) {
    world.edit_record([](Record& record) { record.switch_to("c"); });
    ASSERT_TRUE(world.run_until([&] { return world.record().primary.empty(); }));
    const uint64_t term = world.record().term;
    c.reaches_etcd = false;
    if (dies) world.cut_power(c);
    ASSERT_TRUE(elects(dies ? 550ms : 800ms));
    EXPECT_EQ(world.record().term, term);
    c.reaches_etcd = true;
    world.start(c);
    expect_all_level();
  }
}

TEST_F(Protocol, AStandbyCatchesUpFromTheKeptLogAndElseByACopy) {
  world.conditions.commits_kept = 100;
  for (const uint64_t missed : {50, 100'000}) {
    world.cut_power(c);
    c.notes.clear();
    ASSERT_TRUE(commits(a, missed) && commits(a));
    world.start(c);
    EXPECT_TRUE(reads(c, 1500ms));  // its peers first wait out their old links
    EXPECT_EQ(c.notes.find("copied") != std::string::npos, missed > 100);
  }
}

TEST_F(Protocol, ReadsGoOnWhileMostVotersHaveNoRoomForACommit) {
  const uint64_t term = world.record().term;
  b.engine.is_full = c.engine.is_full = true;
  EXPECT_FALSE(commits(a));
  world.run_for(20s);
  EXPECT_TRUE(reads(a) && reads(b) && reads(c));
  EXPECT_THAT(a.node.value().status().trouble, HasSubstr("the disk is full"));
  EXPECT_EQ(world.record().term, term);
  c.engine.is_full = false;
  EXPECT_TRUE(world.run_until([&] { return a.writes.empty(); }, 1s));
}

TEST_F(Protocol, AHostThatReturnsTakesThePlaceOfAVoterWithNoRoom) {
  world.cut_power(c);
  world.run_for(10s);
  ASSERT_EQ(world.record().voters, (Names{"a", "b"}));
  b.engine.is_full = true;
  EXPECT_FALSE(commits(a));
  world.run_for(10s);
  world.start(c);
  world.run_for(3s);
  EXPECT_TRUE(commits(a));
}

// c is a voter whose copy is being installed, for as long as the test likes.
class SlowInstallation : public Protocol {
 protected:
  void SetUp() override {
    Protocol::SetUp();
    world.conditions.commits_kept = 0;
    c.engine.installation_steps = UINT64_MAX;
    c.deaf_to = {"a"};
    for (int round = 0; round < 3; ++round) ASSERT_TRUE(commits(a, 10));
    world.heal_network();
    ASSERT_TRUE(world.run_until([&] { return c.engine.is_installing(); }, 2s));
  }
};

TEST_F(SlowInstallation, HoldsUpNoElectionThatNeedsItsReport) {
  world.kill(a);
  world.start(a);
  ASSERT_TRUE(elects(3s));
  EXPECT_TRUE(commits(*world.primary()));
  EXPECT_TRUE(c.engine.is_installing());
}

TEST_F(SlowInstallation, CostsNoElectionThoughThePrimaryHasNobodyElse) {
  const uint64_t term = world.record().term;
  world.cut_power(b);
  world.write(a);
  world.run_for(60s);
  EXPECT_EQ(world.record().term, term);
  c.engine.hurry_installation();
  EXPECT_TRUE(world.run_until([&] { return a.writes.empty(); }, 1s));
}

TEST_F(SlowInstallation, LetsTheOtherStandbyComeBackFromALongAbsence) {
  world.cut_power(b);
  world.run_for(20s);
  world.start(b);
  world.run_for(3s);
  EXPECT_TRUE(commits(a));
}

TEST_F(SlowInstallation, LeavesItsHostSureWhenThePrimaryDies) {
  world.cut_power(a);
  world.run_for(60s);
  EXPECT_TRUE(c.node.value().status().sure);
  c.engine.hurry_installation();
  ASSERT_TRUE(elects(3s));
  EXPECT_TRUE(commits(b));
}

TEST_F(Protocol, AHistoryThatHasPartedIsRefusedAndKept) {
  for (const uint64_t kept : {UINT64_MAX, uint64_t{0}}) {
    world.conditions.commits_kept = kept;
    ASSERT_TRUE(commits(a, 10) && commits(a));
    const StandIn stranger = StandIn::load("0 6  1 epoch1  1 v  1 w  1 x  1 y  1 z");
    start_c_on_foreign(stranger);
    EXPECT_FALSE(reads(c, 2s));
    EXPECT_THAT(a.notes, HasSubstr("refused 'c': the histories have parted"));
    EXPECT_THAT(c.notes, HasSubstr("'a' refused this node: the histories have parted"));
    EXPECT_EQ(c.engine.save(), stranger.save());
    world.edit_record([](Record& record) { ++record.runs; });  // which ends passing complaints
    world.run_for(1s);
    EXPECT_TRUE(c.node.value().status().has_parted);
    EXPECT_THAT(c.node.value().status().trouble, HasSubstr("the histories have parted"));
  }
}

TEST_F(Protocol, ARefusalIsATroubleOnlyWhileItIsRepeated) {
  for (int round = 0; round < 3; ++round) {
    a.node.value().receive("c", Refusal{"its disk fails"}, a.clock);
    world.run_for(10s);
    EXPECT_EQ(a.node.value().status().trouble, "'c' refused this node: its disk fails");
  }
  world.run_for(6s);
  EXPECT_EQ(a.node.value().status().trouble, "");
}

TEST_F(Protocol, ADiskThatIsNewerThanEtcdIsRefusedAndKept) {
  const StandIn newer = StandIn::load("0 1  99 epoch99");
  start_c_on_foreign(newer);
  EXPECT_FALSE(reads(c, 2s));
  EXPECT_THAT(c.notes, HasSubstr("etcd knows only epoch"));
  EXPECT_EQ(c.engine.save(), newer.save());
}

TEST_F(Protocol, ARecordThatHasGoneBackIsNotActedOn) {
  const Record old = world.record();
  world.cut_power(a);
  world.start(a);
  expect_all_level();
  Host& primary = *world.primary();
  world.edit_record([&](Record& record) { record = old; });
  world.run_for(3s);
  EXPECT_TRUE(world.record() == old);
  EXPECT_THAT(a.notes, HasSubstr("etcd has lost data"));
  EXPECT_TRUE(commits(primary));
}

TEST_F(Protocol, ImpossibleMessagesCloseTheLinkAndChangeNothing) {
  const auto refusal_by = [&](Host& host, const Name& from, const std::function<Message(Point)>& make) {
    world.run_for(1s);
    host.notes.clear();
    const Point last = host.engine.last();
    host.node->receive(from, make(last), host.clock);
    world.run_for(20ms);
    EXPECT_EQ(host.engine.last(), last);
    return host.notes;
  };
  const auto append = [](uint64_t gap) {
    return [gap](Point last) {
      return Append{last.term, 1, last, {{{last.term, last.number + gap, 7}, "x"}}};
    };
  };
  EXPECT_THAT(refusal_by(b, "a", append(1)), HasSubstr("is damaged"));
  EXPECT_THAT(refusal_by(b, "a", append(2)), HasSubstr("is damaged"));
  EXPECT_THAT(refusal_by(b, "a", append(0)), HasSubstr("it sent commit"));
  EXPECT_THAT(refusal_by(b, "c", append(1)), HasSubstr("two primaries"));
  EXPECT_THAT(refusal_by(a, "b",
                         [](Point last) {
                           return Ack{last.term, 1, last, last.number + 1};
                         }),
              HasSubstr("not sent"));
  EXPECT_THAT(refusal_by(a, "b", [](Point) { return Pulse{.echo = UINT64_MAX}; }), HasSubstr("never sent"));
  expect_all_level();
}

TEST_F(Protocol, AVoterWhoseDiskTakesNothingIsDroppedThoughItKeepsMakingNewLinks) {
  c.disk_is_stalled = true;
  for (int second = 0; second < 8; ++second) {
    if (world.primary() != nullptr) world.write(*world.primary());
    world.reset_link(c, "a");
    world.run_for(1s);
  }
  EXPECT_EQ(world.record().voters, (Names{"a", "b"}));
  world.kill(a);
  world.start(a);
  ASSERT_TRUE(elects(2s));
  EXPECT_TRUE(commits(*world.primary()));
}

// The last hosts are dead, and have been for longer than a voter may be away.
class BareMajority : public Protocol {
 protected:
  explicit BareMajority(size_t hosts = 4) : Protocol(hosts) {}

  void SetUp() override {
    Protocol::SetUp();
    size_t seen = 0;
    for (auto& [name, host] : world.hosts) {
      if (++seen > majority_of(world.hosts.size())) world.cut_power(host);
    }
    world.run_for(8s);
    ASSERT_TRUE(commits(a));
  }

  void expect_to_outlast_restarts_of_each_primary() {
    for (int round = 0; round < 3; ++round) {
      Host& primary = *world.primary();
      world.kill(primary);
      world.start(primary);
      ASSERT_TRUE(elects(2s));
      ASSERT_TRUE(commits(*world.primary()));
      world.run_for(1s);
    }
  }

  // d is back and has caught up, but etcd cannot be told.
  void bring_back_d_uncounted() {
    a.reaches_etcd = false;
    world.start(d);
    world.run_for(2s);
    ASSERT_TRUE(d.node->status().sure);
    ASSERT_TRUE(commits(a));
  }

  Host& d = world.hosts.at("d");
};

using ThreeOfFour = BareMajority;

class FourOfSix : public BareMajority {
 protected:
  FourOfSix() : BareMajority(6) {}
};

TEST_F(ThreeOfFour, OutlastRestartsOfEachPrimary) {
  expect_to_outlast_restarts_of_each_primary();
}

TEST_F(FourOfSix, OutlastRestartsOfEachPrimary) {
  expect_to_outlast_restarts_of_each_primary();
}

TEST_F(ThreeOfFour, ReplaceAPausedPrimaryOnceItWakes) {
  a.is_paused = true;
  world.run_for(3s);
  world.resume(a);
  world.run_for(3s);
  ASSERT_NE(world.primary(), nullptr);
  EXPECT_TRUE(commits(*world.primary()));
}

TEST_F(ThreeOfFour, AreStillAllNeededForACommit) {
  c.disk_is_stalled = true;
  EXPECT_FALSE(commits(a));
}

TEST_F(ThreeOfFour, ConfirmNothingByTheFourthUntilANewTerm) {
  bring_back_d_uncounted();
  c.disk_is_stalled = true;
  EXPECT_FALSE(commits(a));
}

TEST_F(ThreeOfFour, NorDoesTheirFallbackSender) {
  bring_back_d_uncounted();
  a.paused_alone = {"a"};
  ASSERT_TRUE(commits(a));
  c.disk_is_stalled = true;
  EXPECT_FALSE(commits(a));
}

TEST_F(ThreeOfFour, CountTheFourthOnceItIsBack) {
  world.start(d);
  world.run_for(2s);
  world.cut_power(c);
  EXPECT_TRUE(commits(a));
}

TEST_F(ThreeOfFour, GoOnIfTheFourthComesBackAfterAnotherHasDied) {
  world.cut_power(c);
  world.run_for(10s);
  world.start(d);
  ASSERT_TRUE(elects(5s));
  EXPECT_TRUE(commits(*world.primary()));
}

TEST_F(ThreeOfFour, GoOnIfTheFourthComesBackJustAsAnotherDies) {
  world.cut_power(c);
  world.start(d);
  ASSERT_TRUE(elects(3s));
  EXPECT_TRUE(commits(*world.primary()));
}

class FiveVoters : public Protocol {
 protected:
  FiveVoters() : Protocol(5) {}
};

TEST_F(FiveVoters, TwoDeathsAndThenARestartStopNothing) {
  for (const char* name : {"d", "e"}) world.cut_power(world.hosts.at(name));
  world.run_for(15s);
  world.kill(a);
  world.start(a);
  ASSERT_TRUE(elects(2s));
  EXPECT_TRUE(commits(*world.primary()));
}

TEST_F(FiveVoters, AFallbackSenderReleasesNoReaderOnceItsTermHasEnded) {
  for (const char* name : {"d", "e"}) {
    world.hosts.at(name).hears_only_fallback = true;
    world.hosts.at(name).reaches_etcd = false;
  }
  a.fallback_is_unanswered = true;
  a.paused_alone = {fallback_of("a")};
  world.edit_record([](Record& record) { record.switch_to("b"); });
  ASSERT_TRUE(world.run_until([&] { return world.primary() == &b; }, 1s));
  world.run_for(5ms);
  world.write(b);
  ASSERT_TRUE(world.run_until([&] { return a.engine.last() == b.engine.last(); }, 10ms));
  const uint64_t before = a.engine.confirmed().number;
  ASSERT_TRUE(world.run_until([&] { return b.engine.confirmed() == b.engine.last(); }, 10ms));
  world.resume(a);
  a.is_busy = true;
  ASSERT_EQ(a.engine.confirmed().number, before);
  EXPECT_FALSE(reads(a));
}

TEST_F(FiveVoters, TheLargerSideOfAPartitionElectsThoughBothReachEtcd) {
  a.deaf_to = b.deaf_to = {"c", "d", "e"};
  for (const Name& name : a.deaf_to) world.hosts.at(name).deaf_to = {"a", "b"};
  EXPECT_FALSE(commits(a, 3));
  ASSERT_TRUE(elects(3s));
  EXPECT_GE(world.primary()->name, "c");
}

// A batch has a few dozen commits, and the window up to a thousand.
class SmallBatches : public Protocol {
 protected:
  SmallBatches() : Protocol(3, {.step_bytes = 300, .window_bytes = 30000}) {}

  bool commits_a_burst_within(Time span) {
    const uint64_t goal = a.commits_acknowledged + 3000;
    for (int i = 0; i < 3000; ++i) world.write(a);
    return world.run_until([&] { return a.commits_acknowledged >= goal; }, span);
  }
};

TEST_F(SmallBatches, ASlowLinkCarriesABurstAtItsOwnSpeedWithNoElection) {
  const uint64_t term = world.record().term;
  world.conditions.network_delay = {};  // so that no message overtakes another
  world.conditions.commit_passage = 2ms;
  EXPECT_TRUE(commits_a_burst_within(6500ms));
  EXPECT_EQ(world.record().term, term);
}

TEST_F(Protocol, ACommitThatFillsTheLinksForAMinuteCausesNoElection) {
  const uint64_t term = world.record().term;
  world.conditions.network_delay = {};
  world.conditions.commit_passage = 60s;
  const uint64_t acknowledged = a.commits_acknowledged;
  world.write(a);
  world.run_for(61s);
  EXPECT_EQ(a.commits_acknowledged, acknowledged + 1);
  EXPECT_EQ(world.record().term, term);
}

TEST_F(Protocol, ATermOpensThoughItsFirstCommitTakesAMinuteToCross) {
  world.conditions.network_delay = {};
  world.conditions.commit_passage = 60s;
  world.cut_power(a);
  EXPECT_TRUE(elects(62s));
}

TEST_F(Protocol, TheFallbackSenderCarriesCommitsAndFreshReadsWhileItsRelayIsPaused) {
  const uint64_t term = world.record().term;
  world.run_for(500ms);
  a.paused_alone = {"a"};
  for (const Time end = world.now() + 800ms; world.now() < end;) {
    ASSERT_TRUE(commits(a, 3));
    ASSERT_TRUE(reads(a) && reads(b));
  }
  world.resume(a);
  expect_all_level();
  EXPECT_EQ(world.record().term, term);
}

TEST_F(Protocol, AFallbackSenderKeepsInOfficeNeitherARelayThatStaysAwayNorAStalledDisk) {
  world.run_for(500ms);
  a.paused_alone = {"a"};
  EXPECT_FALSE(elects(9s));
  ASSERT_TRUE(elects(3s));
  world.resume(a);
  expect_all_level();

  Host& primary = *world.primary();
  primary.paused_alone = {primary.name};
  primary.disk_is_stalled = true;
  world.write(primary);
  EXPECT_TRUE(elects(1500ms));
}

TEST_F(Protocol, AFallbackSenderDoesNotCountAMachineThatWasReplacedUnderItsName) {
  world.run_for(500ms);
  c.reaches_etcd = false;
  world.edit_record([](Record& record) { record.peers.at("c").run = ++record.runs; });
  ASSERT_TRUE(world.run_until([&] { return a.node.value().record() == world.record(); }));
  world.run_for(100ms);
  a.paused_alone = {"a"};
  ASSERT_TRUE(commits(a));
  b.deaf_to = {"a"};
  EXPECT_FALSE(commits(a));
  EXPECT_FALSE(reads(a));
}

TEST_F(Protocol, AFallbackSenderCallsNoStandbyPartedOnceItsTermHasEnded) {
  world.run_for(500ms);
  a.paused_alone = {"a"};
  ASSERT_TRUE(commits(a));
  Point undone = a.engine.last();
  ++undone.number;
  const auto notes_after_ack_from = [&](const Name& standby) {
    a.fallback.value().receive(standby, Ack{.term = undone.term, .matched = undone}, a.clock);
    return a.fallback.value().step(a.clock).notes;
  };
  EXPECT_THAT(notes_after_ack_from("b"), testing::ElementsAre(HasSubstr("refused 'b'")));
  a.engine.allow_writes(false);
  EXPECT_THAT(notes_after_ack_from("c"), testing::IsEmpty());
}

TEST_F(Protocol, ARelayEndsItsFallbackSenderBeforeAVotersNewRunFollowsIt) {
  world.run_for(500ms);
  const uint64_t before = a.engine.fallbacks_ended();
  world.kill(c);
  world.start(c);
  ASSERT_TRUE(world.run_until([&] { return c.node.value().status().role == Role::standby; }));
  EXPECT_EQ(a.engine.fallbacks_ended(), before + 1);
  expect_all_level();
  EXPECT_EQ(a.engine.fallbacks_ended(), before + 1);
}

TEST(Record, TheOperatorsMistakesAreRefused) {
  Record record = Record::found("a", "here", {});
  record.add("b", "there", Duty::follow);
  const Record before = record;
  EXPECT_THAT(refusal_of([&] { record.add("b", "elsewhere"); }), HasSubstr("already has a member"));
  EXPECT_THAT(refusal_of([&] { record.add("c", "there"); }), HasSubstr("the address of 'b'"));
  EXPECT_THAT(refusal_of([&] { record.add("", "elsewhere"); }), HasSubstr("1 to 64"));
  EXPECT_THAT(refusal_of([&] { record.add("c\n", "elsewhere"); }), HasSubstr("1 to 64"));
  EXPECT_THAT(refusal_of([&] { record.remove("c"); }), HasSubstr("no member named 'c'"));
  EXPECT_THAT(refusal_of([&] { record.remove("a"); }), HasSubstr("the last member that may vote"));
  EXPECT_THAT(refusal_of([&] { record.switch_to("b"); }), HasSubstr("not a voter"));
  EXPECT_THAT(refusal_of([&] { record.vouch_for("a"); }), HasSubstr("not waiting"));
  EXPECT_TRUE(record == before);
}

// A commit had a, b and c. Then b was restored with its memory, so that it is sure and lacks the commit, and a died.
TEST(Record, OfFourVotersAnElectionNeedsThreeSureReports) {
  Record record = Record::found("a", "here", {2, 10, 7});
  for (const char* name : {"b", "c", "d"}) record.add(name, name);
  record.voters = {"a", "b", "c", "d"};
  record.reports["b"] = record.reports["d"] = {.last = {2, 10, 7}, .sure = true};
  EXPECT_EQ(record.winners(), Names());
  record.reports["c"] = {.last = {2, 11, 8}, .sure = true};
  EXPECT_EQ(record.winners(), Names{"c"});
  record.reports["c"].sure = false;
  EXPECT_EQ(record.winners(), Names());
}

TEST(Record, TwoSureReportsElectIfTheyAreOfTheThreeVotersThatCounted) {
  Record record = Record::found("a", "here", {2, 10, 7});
  for (const char* name : {"b", "c", "d"}) record.add(name, name);
  record.voters = {"a", "b", "c", "d"};
  record.reports["b"] = record.reports["d"] = {.last = {2, 10, 7}, .sure = true};
  EXPECT_EQ(record.winners({"d"}), Names());
  record.reports.erase("d");
  record.reports["c"] = {.last = {2, 11, 8}, .sure = true};
  EXPECT_EQ(record.winners({"d"}), Names{"c"});
  record.reports["c"].sure = false;
  EXPECT_EQ(record.winners({"d"}), Names());
}

TEST(Record, OneThatHasYetToBeReadAdvisesNoPromotion) {
  EXPECT_THAT(Record().election_problems(), testing::IsEmpty());
  EXPECT_THAT(Record::found("a", "here", {}).election_problems(),
              testing::ElementsAre("the election waits for a"));
}

TEST(Record, ALogThatEndsBeforeTheLastOpeningNeverWins) {
  Record record = Record::found("a", "here", {2, 10, 7});
  record.reports["a"] = {{2, 9, 6}};
  EXPECT_EQ(record.winners(), Names());
  record.reports["a"] = {{2, 10, 7}};
  EXPECT_EQ(record.winners(), Names{"a"});
}

// An engine confirms by itself what a sender had confirmed, so it can get ahead of what a new follower has matched.
TEST(Follower, UndoesNothingThatItsEngineHasConfirmedAndNoLongerKeeps) {
  StandIn primary;
  primary.begin_term(1);
  primary.allow_writes(true);
  for (const char* value : {"x", "y", "z"}) primary.write(value);
  const Append all{.term = 1, .round = 1, .commits = primary.read_commits(0, SIZE_MAX)};
  StandIn standby;
  standby.append(std::span(all.commits).first(3));
  Output output;
  const Name self = "b";
  const Settings settings;
  const Context context{self, settings, standby, output, {}};
  Follower follower(context, "a", all);
  standby.sync_to(2);
  standby.confirm(2);
  standby.sync_to(3);
  standby.keep_only(0);
  ASSERT_EQ(standby.kept().number, 2U);

  follower.receive(context, all);
  follower.receive(context, all);
  EXPECT_EQ(standby.last(), primary.last());
}

TEST(Follower, SaysThatNoCommitIsStillToComeOnlyOnceItHasAllThatThePrimaryHadOrdered) {
  StandIn primary;
  primary.begin_term(1);
  primary.allow_writes(true);
  primary.write("not yet confirmed");
  Append append{.term = 1,
                .round = 1,
                .commits = primary.read_commits(0, SIZE_MAX),
                .confirmed = 1,
                .last = 2,
                .read_index = 1};
  StandIn standby;
  standby.take_read_index();
  Output output;
  const Name self = "b";
  const Settings settings;
  const Context context{self, settings, standby, output, {}};
  Follower follower(context, "a", append);
  for (const uint64_t drained : {0, 1}) {
    follower.receive(context, append);
    standby.sync_to(2);
    follower.step(context, true, true);
    EXPECT_EQ(standby.released_read_index(), 1U);
    EXPECT_EQ(standby.drained_read_index, drained);
    append.confirmed = 2;
  }
}

TEST_F(Protocol, AWinnerMakesNoEmptyHostAVoter) {
  world.replace_disk(c, {});
  world.run_for(6s);
  c.deaf_to = {"a"};
  world.start(c);
  world.run_for(1s);
  world.cut_power(a);
  ASSERT_TRUE(world.run_until([&] { return world.record().next_voters.contains("c"); }));
  EXPECT_GE(c.engine.durable(), world.commits_known());
}

TEST_F(Protocol, AnEmptyHostGetsItsCopyFromTheOneSurvivorAndThenVotes) {
  world.conditions.commits_kept = 0;
  for (const bool primary_dies : {true, false}) {
    ASSERT_TRUE(commits(*world.primary(), 5) && commits(*world.primary()));
    if (world.primary() == &c) world.edit_record([](Record& record) { record.switch_to("a"); });
    world.run_for(1s);
    Host& primary = *world.primary();
    Host& standby = &primary == &a ? b : a;
    world.replace_disk(c, {});
    world.run_for(6s);
    ASSERT_EQ(world.record().voters, (Names{"a", "b"}));
    world.cut_power(primary_dies ? primary : standby);
    world.start(c);
    ASSERT_TRUE(elects(5s));
    EXPECT_TRUE(commits(*world.primary()));
    for (Host* host : {&a, &b}) world.start(*host);
    expect_all_level();
  }
}

TEST_F(Protocol, APrimaryThatOutlivesItsLinksGoesOnWithAStandbyThatHasRestarted) {
  world.run_for(1s);
  for (Host* host : {&b, &c}) world.cut_power(*host);
  world.run_for(20s);
  world.start(c);
  ASSERT_TRUE(elects(2s));
  EXPECT_TRUE(commits(a));
}

TEST_F(Protocol, ARestoredPrimaryIsNotKeptSureByEtcd) {
  world.run_for(1s);
  const Machine image = a;
  c.deaf_to = {"a"};
  ASSERT_TRUE(commits(a));
  for (Host* host : {&b, &c}) world.cut_power(*host);
  world.restore(a, image);
  world.heal_network();
  world.start(c);
  EXPECT_FALSE(elects());
}

TEST_F(Protocol, AStandbyThatIsBusyForAMinuteKeepsItsRunAndThatOfTheOtherSurvivor) {
  world.run_for(1s);
  world.cut_power(a);
  c.is_busy = true;
  b.reaches_etcd = false;
  world.run_for(60s);
  world.resume(c);
  b.reaches_etcd = true;
  ASSERT_TRUE(elects(2s));
  EXPECT_TRUE(commits(*world.primary()));
}

TEST_F(Protocol, APrimaryThatStaysBusyIsReplacedThoughItsLinksAreOpen) {
  world.run_for(1s);
  a.is_busy = true;
  a.paused_alone = {fallback_of("a")};
  ASSERT_TRUE(elects(1s));
  EXPECT_TRUE(commits(*world.primary()));
}

TEST_F(Protocol, ARelayThatWakesCallsNoElection) {
  const uint64_t term = world.record().term;
  for (const Time pause : {1500ms, 3000ms, 8000ms}) {
    world.run_for(1s);
    a.paused_alone = {"a"};
    world.run_for(pause);
    world.resume(a);
    expect_all_level();
    EXPECT_EQ(world.record().term, term);
  }
}

TEST_F(Protocol, TwoHostsThatAwaitCopiesElectTheThirdOnlyIfItHasAllThatTheyHad) {
  const StandIn old_disk = a.engine;
  ASSERT_TRUE(commits(a, 3));
  const StandIn whole_disk = a.engine;
  for (Host* host : {&b, &c}) host->engine.lose_history();
  for (Host* host : {&b, &c}) world.cut_power(*host);
  world.replace_disk(a, old_disk);
  for (auto& [name, host] : world.hosts) world.start(host);
  EXPECT_FALSE(elects());
  world.replace_disk(a, whole_disk);
  world.start(a);
  ASSERT_TRUE(elects());
  expect_all_level();
}

TEST_F(Protocol, StandbysThatArePausedInTurnGoOnWhileEtcdIsDown) {
  for (auto& [name, host] : world.hosts) host.reaches_etcd = false;
  for (Host* host : {&b, &c, &b}) {
    host->is_paused = true;
    world.run_for(2s);
    world.resume(*host);
    world.run_for(2s);
    EXPECT_TRUE(commits(a) && reads(b) && reads(c));
    EXPECT_FALSE(host->node.value().status().sure);
  }
  for (auto& [name, host] : world.hosts) host.reaches_etcd = true;
  expect_all_level();
  world.cut_power(*world.primary());
  EXPECT_TRUE(elects(1s));
}

TEST_F(Protocol, AStandbyThatIsPausedGoesOnThoughEtcdFailedJustAfterAnElection) {
  world.cut_power(c);
  world.run_for(10s);
  world.start(c);
  ASSERT_TRUE(world.run_until([&] { return world.record().voters.size() == 3; }));
  world.run_for(30ms);
  for (auto& [name, host] : world.hosts) host.reaches_etcd = false;
  for (Host* host : {&c, &b}) {
    host->is_paused = true;
    world.run_for(2s);
    world.resume(*host);
    world.run_for(2s);
    EXPECT_TRUE(commits(a) && reads(*host));
  }
}

TEST_F(Protocol, AReportFromBeforeARestoreDoesNotCountOnceItsRunHasResumed) {
  world.run_for(1s);
  const Machine image = b;
  a.deaf_to = c.deaf_to = {"b"};
  a.reaches_etcd = c.reaches_etcd = false;
  world.edit_record([](Record& record) { record.raise_term(); });
  ASSERT_TRUE(world.run_until([&] { return world.record().reports.contains("b"); }, 1s));
  b.reaches_etcd = false;
  world.restore(b, image);
  world.heal_network();
  ASSERT_TRUE(world.run_until([&] { return b.notes.find("without etcd") != std::string::npos; }));
  world.run_for(200ms);
  commit_without_c_and_lose_a();
  c.reaches_etcd = true;
  EXPECT_FALSE(elects());
  a.reaches_etcd = b.reaches_etcd = true;
  world.start(a);
  expect_all_level();
}

TEST(Simulator, ASeedReplaysAndAFewReachEveryFaultAndRemedy) {
  EXPECT_EQ(run_seed(1), run_seed(1));
  Names reached;
  constexpr size_t faults_and_remedies = 24 + 6;
  for (uint64_t seed = 1; seed <= 50 && reached.size() < faults_and_remedies; ++seed) {
    for (const auto& [name, count] : run_seed(seed)) {
      if (count > 0) reached.insert(name);
    }
  }
  EXPECT_EQ(reached.size(), faults_and_remedies) << testing::PrintToString(reached);
}

}  // namespace
}  // namespace wharf::cluster::test
