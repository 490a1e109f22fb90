// A host that is told of a later primary stops, and nobody is promoted beside a live one.
#include <sys/resource.h>
#include <sys/socket.h>

#include <list>
#include <thread>

#include "attach/relay_lock.h"
#include "host/glance.h"
#include "host/inquiry.h"
#include "host/lagging_host.h"
#include "net/connection.h"
#include "net/relay.h"
#include "refusals.h"
#include "silent_bucket.h"
#include "stand_in.h"
#include "support/error_of.h"
#include "support/handle_of.h"
#include "support/roll_call.h"
#include "three_hosts.h"

namespace wharf::cluster::test {
namespace {

using namespace std::chrono_literals;
using wharf::test::error_of;

std::optional<Errc> error_of_a_read(const Site& host) {
  return error_of([&] { (void)Database::open(host.path(), {.timeout = 100ms}).snapshot(); });
}

std::optional<Errc> error_of_a_write(const Site& host) {
  return error_of([&] {
    Database::open(host.path(), {.timeout = 100ms}).update([](Transaction& each) {
      each.put(each.create_table("rows"), "k", "v");
    });
  });
}

// The relay's parts in this process. Nothing tends the host unless the test does, just as if its disk had failed or hung.
class NewsOfASuccessor : public testing::Test {
 protected:
  NewsOfASuccessor() {
    program_.table("rows");
    a_.expect_command({"init", "--lagging"}, 0, "");
    engine_.emplace(a_.path(), a_.state_dir());
    record_.emplace(a_.state_dir());
    host_.emplace(*engine_, *record_, HostOptions{"a", "a:1", {}, {}}, [](const std::string& /*line*/) {});
    tend(now_);
    term_ = engine_->last().term;
  }

  RealEngine& engine() { return engine_.value(); }
  LaggingHost& host() { return host_.value(); }
  void tend(Time now) {
    host().note_callers_served();
    host().tend({}, now);
  }
  void hear_quorum(uint64_t term) {
    host().hear({.from = "b", .is_in_quorum = true, .asked_at = now_, .known_term = term});
  }
  void expect_shut() {
    EXPECT_EQ(error_of_a_read(a_), Errc::busy);
    EXPECT_EQ(error_of_a_write(a_), Errc::busy);
    EXPECT_EQ(program_.role().role, wharf::Role::standby);
    EXPECT_FALSE(RelayLock::is_held(handle_of(program_).files().main(), Opened::as_primary));
  }

  Site a_{"a", ""};
  Database program_ = create_small(a_.path());
  std::optional<RealEngine> engine_;
  std::optional<RecordFile> record_;
  std::optional<LaggingHost> host_;
  uint64_t term_ = 0;
  Time now_ = 1h;
};

TEST_F(NewsOfASuccessor, ShutsThePrimaryBeforeItHasWrittenAnything) {
  ASSERT_TRUE(RelayLock::is_held(handle_of(program_).files().main(), Opened::as_primary));
  const LogPosition end = handle_of(program_).ordered();
  host().hear({.from = "b", .standing = {.leads = true, .is_open = true, .term = term_ + 1}});
  expect_shut();
  EXPECT_EQ(handle_of(program_).ordered(), end);
}

TEST_F(NewsOfASuccessor, CountsAtSecondHandAndIsPassedOnThoughItsBearerForgetsIt) {
  host().hear({.from = "c", .standing = {.is_sure = true, .term = term_}, .known_term = term_ + 1});
  expect_shut();
  host().hear({.from = "c", .standing = {.is_sure = true, .term = term_}});
  EXPECT_EQ(host().known_term(), term_ + 1);
  EXPECT_FALSE(engine().keeps_links(term_));
  tend(now_);
  EXPECT_EQ(error_of_a_write(a_), Errc::not_primary);
}

TEST_F(NewsOfASuccessor, EndsTheWorkThatBeganBeforeItThoughTheHostIsPromotedAgain) {
  Transaction early = program_.begin();
  early.put(early.create_table("early"), "k", "v");
  host().hear({.from = "b", .standing = {.term = term_ + 1}});
  tend(now_);
  engine().append({});
  host().promote(true, platform::uptime());
  EXPECT_EQ(error_of([&] { early.commit(); }), Errc::not_primary);
}

TEST_F(NewsOfASuccessor, AQuorumsGreetingShutsThePrimaryUntilARollCallMeetsNone) {
  hear_quorum(term_);
  tend(now_);
  tend(now_);
  expect_shut();
  EXPECT_FALSE(engine().keeps_links(term_));
  tend(now_ + 1min);
  EXPECT_EQ(error_of_a_write(a_), std::nullopt);
}

TEST_F(NewsOfASuccessor, IsNotWhatTheRelayOfAQuorumThatEndedEarlierSays) {
  hear_quorum(term_ - 1);
  tend(now_);
  EXPECT_EQ(error_of_a_write(a_), std::nullopt);
}

TEST_F(NewsOfASuccessor, APrimaryReleasesNoReaderWhileItSendsItsLastCommits) {
  EXPECT_FALSE(engine().may_be_replaced());
  host().demote({});
  EXPECT_TRUE(engine().allows_writes());
  EXPECT_TRUE(engine().keeps_links(term_));
  EXPECT_TRUE(engine().may_be_replaced());
}

// The same, with a lease that a test can outwait, and a standby that only the list knows of.
class Lease : public NewsOfASuccessor {
 protected:
  static constexpr platform::Nanos length = 1500 * platform::millisecond;

  Lease() {
    host_.emplace(
        *engine_, *record_, HostOptions{"a", "a:1", {}, {}}, [](const std::string& /*line*/) {}, length);
    tend(now_);
  }

  void hear_standby() {
    host().hear(
        {.from = "b", .address = "b:1", .standing = {.is_sure = true, .term = term_}, .asked_at = now_});
  }
  void admit_standby() {
    hear_standby();
    host().admit("b");
  }
  void listen_for(platform::Nanos span) {
    for (const platform::Nanos end = platform::uptime() + span; platform::uptime() < end; tend(now_ += 1min))
      platform::sleep_for(platform::millisecond);
  }
};

TEST_F(Lease, IsEndlessWhileNoOtherHostIsListed) {
  platform::sleep_for(length);
  EXPECT_EQ(error_of_a_write(a_), std::nullopt);
  admit_standby();
  EXPECT_NE(engine().lease_end(), endless_lease);
  host().remove("b");
  host().promote(true, platform::uptime());
  EXPECT_EQ(engine().lease_end(), endless_lease);
}

TEST_F(Lease, ThatHasRunOutShutsProgramsAndOnlookersUntilARollCall) {
  admit_standby();
  platform::sleep_for(length);
  expect_shut();
  listen_for(length / 2);
  expect_shut();
  await("a roll call", [&] {
    hear_standby();
    tend(now_);
    return !error_of_a_write(a_) &&
           RelayLock::is_held(handle_of(program_).files().main(), Opened::as_primary);
  });
}

TEST_F(Lease, ThatHasRunOutEndsTheWorkThatBeganBeforeItOnceTheHostHasFollowedAnother) {
  Transaction early = program_.begin();
  early.put(early.create_table("early"), "k", "v");
  admit_standby();
  platform::sleep_for(length);
  host().hear({.from = "b", .standing = {.term = term_ + 1}});
  tend(now_);
  engine().append({});
  host().promote(true, platform::uptime());
  EXPECT_EQ(error_of([&] { early.commit(); }), Errc::not_primary);
}

TEST(Listening, CountsOnlyFromBeforeSeveralTurns) {
  Listening listening(1000);
  for (const platform::Nanos now : {50, 10'000, 20'000, 30'000, 40'000}) listening.note_turn(now);
  EXPECT_EQ(listening.since(), std::nullopt);
  listening.note_turn(50'000);
  EXPECT_EQ(listening.since(), 50);
  for (platform::Nanos now = 50'001; now <= 50'100; ++now) listening.note_turn(now);
  EXPECT_EQ(listening.since(), 50'000);
}

TEST(Listening, BeginsAgainOnceACallerIsDropped) {
  Listening listening(1000);
  for (const platform::Nanos now : {0, 20, 40, 60, 80}) listening.note_turn(now);
  listening.begin_again();
  for (const platform::Nanos now : {100, 120, 140, 160, 180}) listening.note_turn(now);
  EXPECT_EQ(listening.since(), std::nullopt);
  listening.note_turn(200);
  EXPECT_EQ(listening.since(), 100);
}

// A relay whose turns the test takes, and which tells the test what it would tell its lease.
class Callers : public testing::Test, public RollCallHost {
 protected:
  Callers() {
    create_key_file(directory_.file("key"));
    relay_.emplace(RelayOptions{.name = "a",
                                .listen = port_.address(),
                                .address = port_.address(),
                                .key_file = directory_.file("key"),
                                .log = [](const std::string& /*line*/) {}},
                   engine_);
    relay().report_to(*this);
  }

  Standing standing() const override { return {}; }
  uint64_t known_term() const override { return 0; }
  std::vector<std::string> addresses_to_ask(Time /*now*/) override { return {}; }
  void hear(const Answer& /*answer*/) override {}
  void admit(const Name& /*standby*/) override {}
  void note_callers_served() override { ++served_; }
  void note_caller_dropped() override { ++dropped_; }

  Relay& relay() { return relay_.value(); }
  Descriptor call() const {
    Descriptor socket = dial(look_up(port_.address()).front());
    pollfd wait{socket.number(), POLLOUT, 0};
    await("a connection", [&] { return poll(&wait, 1, 0) == 1; });
    return socket;
  }

  wharf::test::TempDir directory_;
  Port port_;
  StandIn engine_;
  std::optional<Relay> relay_;
  int served_ = 0;
  int dropped_ = 0;
};

TEST_F(Callers, NoTurnCountsUntilTheLastOfABacklogHasBeenAnswered) {
  for (int count = 0; count < 60; ++count) call();  // as health checks do
  const TlsContext tls(read_key_file(directory_.file("key")));
  Connection candidate(tls, call(), {.from = an_inquirer, .to = the_primary});
  ASSERT_FALSE(candidate.greet());
  await("a turn that counts", [&] {
    relay().turn();
    return served_ != 0;
  });
  // The relay takes no further turn.
  await("its part of the handshake",
        [&] { return candidate.greet() || candidate.stream().bytes_arrived() != 0; });
  EXPECT_EQ(dropped_, 0);
}

TEST_F(Callers, IdleOnesCostNothingUntilOneMustMakeWay) {
  std::list<Descriptor> idle;
  const auto add_idle = [&](int count) {
    while (count-- > 0) idle.push_back(call());
    await("a turn that counts", [&, before = served_] {
      relay().turn();
      return served_ != before;
    });
  };
  add_idle(10);
  EXPECT_EQ(dropped_, 0);
  await("one to be dropped", [&] {
    add_idle(10);
    return dropped_ != 0;
  });
}

// The relay is at the second of its name's two addresses. The first drops every packet, since its backlog is full.
class SilentFirstAddress : public Callers {
 protected:
  SilentFirstAddress() {
    EXPECT_EQ(listen(silent_.number(), 0), 0);
    filler_.emplace(dial(look_up(name_).front()));
    pollfd wait{silent_.number(), POLLIN, 0};
    await("a full backlog", [&] { return poll(&wait, 1, 0) == 1; });
  }

  std::vector<std::string> addresses_to_ask(Time /*now*/) override { return {name_}; }
  void hear(const Answer& answer) override {
    if (answer.from == "a") asked_at_.push_back(answer.asked_at);
  }

  RelayOptions callers_options() {
    RelayOptions options = relay().options();
    options.name = "b";
    options.listen = options.address = callers_port_.address();
    options.join = {name_};
    return options;
  }

  std::string name_ = "pair.test:" + Address(port_.address()).port;
  Descriptor silent_ = listen_on(name_);
  std::optional<Descriptor> filler_;
  Port callers_port_;
  std::vector<Time> asked_at_;
};

TEST_F(SilentFirstAddress, HidesNoHostFromAPromotion) {
  for (const bool is_forced : {false, true}) {
    const auto greetings = greet_before_promotion(
        callers_options(), {name_}, {}, [&] { relay().turn(); }, is_forced);
    ASSERT_TRUE(greetings.contains(name_));
    EXPECT_EQ(greetings.at(name_).from, "a");
  }
}

TEST_F(SilentFirstAddress, LetsARelayAskAgainWhileTheLastAnswerStillCounts) {
  StandIn engine;
  Relay caller(callers_options(), engine);
  caller.report_to(*this);
  await("the two rounds of a roll call", [&] {
    caller.turn();
    relay().turn();
    return asked_at_.size() >= 2 &&
           asked_at_.back() - asked_at_.end()[-2] < caller.options().settings.link_timeout;
  });
}

class Promotion : public testing::Test {
 protected:
  Promotion() {
    program_.table("rows");
    a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "");
    for (Site* host : {&a_, &b_, &c_}) {
      host->relay_options = {"--join", a_.address() + "," + b_.address() + "," + c_.address()};
      host->start();
    }
    await("every host to list the others under their addresses in --join", [&] {
      return std::ranges::all_of(std::array{&a_, &b_, &c_}, [&](const Site* host) {
        if (!has_database_at(host->path())) return false;
        const auto list = decode_host_list(host_list_at(host->path()), glance_at(host->path()).term);
        const auto is_settled = [](const ListedHost& each) {
          return each.state != ListedHost::State::joining && each.address.starts_with("localhost");
        };
        return list && list->hosts.size() == 3 && std::ranges::all_of(list->hosts, is_settled);
      });
    });
    for (Site* host : {&b_, &c_}) host->await_status(0, "following");
  }

  // As the primary of that term would, if it could reach only this host. Gives the latest term that the host had heard of.
  uint64_t greet(const Site& host, uint64_t term) const {
    const TlsContext tls(read_key_file(key_));
    const Greeting ours{.database = glance_at(a_.path()).database,
                        .page_format = page_format(),
                        .from = "b",
                        .to = the_primary,
                        .standing = {.leads = true, .is_open = true, .is_sure = true, .term = term}};
    Connection connection(tls, dial(look_up("127.0.0.1:" + Address(host.address()).port).front()), ours);
    std::optional<Greeting> theirs;
    await("a greeting", [&] { return (theirs = connection.greet()).has_value(); });
    return theirs.value().last_term;
  }

  static void force(const Site& host) {
    await("a promotion", [&] { return host.command({"promote", "--accept-loss"}).status == 0; });
  }

  wharf::test::TempDir directory_;
  std::string key_ = directory_.file("key");
  Site a_{"a", key_};
  Site b_{"b", key_};
  Site c_{"c", key_};
  Database program_ = create_small(a_.path());
};

TEST_F(Promotion, AStandbyThatIsToldOfOneLeavesItsPrimaryAndTellsThat) {
  b_.kill();
  const uint64_t later = program_.role().epoch + 1000;
  await("c to be told", [&] { return greet(c_, later) == later; });
  EXPECT_EQ(error_of_a_read(c_), Errc::busy);
  await("a to step down", [&] { return !glance_at(a_.path()).confirms_alone; });
  EXPECT_EQ(error_of_a_write(a_), Errc::not_primary);
}

TEST_F(Promotion, FindsThePrimaryShutIfItsRelayIsDead) {
  a_.kill();
  force(b_);
  EXPECT_EQ(error_of_a_write(a_), Errc::busy);
  EXPECT_EQ(error_of_a_read(a_), Errc::busy);
}

TEST_F(Promotion, FindsThePrimaryShutIfItsRelayIsPausedAndItStaysSoIfItWakesAlone) {
  a_.signal(SIGSTOP);
  force(b_);
  EXPECT_EQ(error_of_a_write(a_), Errc::busy);
  EXPECT_FALSE(RelayLock::is_held(handle_of(program_).files().main(), Opened::as_primary));
  for (Site* host : {&b_, &c_}) host->kill();
  a_.signal(SIGCONT);
  a_.await_status(1, "may have been replaced");
  std::this_thread::sleep_for(1s);  // in which it has listened
  EXPECT_EQ(error_of_a_write(a_), Errc::busy);
  EXPECT_EQ(error_of_a_read(a_), Errc::busy);
}

TEST_F(Promotion, FindsThePrimaryShutIfItsRelayRunsButCanAcceptNobody) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "with no descriptor for its pipe, the sanitizer takes every object for one of a wrong type";
#endif
  for (Site* host : {&b_, &c_}) host->kill();
  const rlimit few_files{.rlim_cur = 8, .rlim_max = 8};  // enough for `poll`, which also heeds the limit
  ASSERT_EQ(prlimit(a_.relay_id(), RLIMIT_NOFILE, &few_files, nullptr), 0);
  force(b_);
  EXPECT_EQ(error_of_a_write(a_), Errc::busy);
  EXPECT_EQ(error_of_a_read(a_), Errc::busy);
  a_.check();
}

TEST_F(Promotion, APrimaryWhoseRelayRunsOutlastsItsLeaseWithNoStandby) {
  for (Site* host : {&b_, &c_}) host->kill();
  platform::sleep_for(silence_outlasting_a_lease);
  EXPECT_EQ(error_of([&] { program_.table("later"); }), std::nullopt);
}

TEST_F(Promotion, IsRefusedByARelayThatWaitsForASilentBucketBeforeItStops) {
  SilentBucket bucket;
  for (Site* host : {&a_, &b_, &c_}) host->kill();
  a_.relay_options.insert(a_.relay_options.end(), {"--archive", "s3://port"});
  a_.start();
  bucket.await_call();
  a_.signal_relay(SIGTERM);
  b_.expect_command({"promote", "--accept-loss"}, 2, "run `wharf cluster demote` on");
}

TEST_F(Promotion, IsRefusedBesideAPrimaryThatHasAnotherKey) {
  for (Site* host : {&b_, &c_}) host->kill();
  create_key_file(directory_.file("old key"));
  b_.use_key(directory_.file("old key"));
  b_.start();
  b_.await_status(1, "does not have this cluster's key");
  b_.expect_command({"promote", "--accept-loss"}, 2, "a relay with another key is still there");
  b_.stop();
  b_.expect_command({"promote", "--accept-loss"}, 2, "a relay with another key is still there");
  EXPECT_FALSE(glance_at(b_.path()).confirms_alone);
}

TEST_F(Promotion, GoesOnBesideARemovedHostThatANewKeyShutsOut) {
  c_.stop();
  await("c to be removed", [&] { return a_.command({"remove", "c"}).status == 0; });
  create_key_file(directory_.file("old key"));
  c_.use_key(directory_.file("old key"));
  c_.start();
  c_.await_status(1, "does not have this cluster's key");
  await("a demotion", [&] { return a_.command({"demote", "--to", "b"}).status == 0; });
  b_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
}

TEST_F(Promotion, GoesOnThoughAServerWithACertificateHasALostHostsAddress) {
  for (Site* host : {&a_, &c_}) host->kill();
  const Certificate certificate;
  const std::string log = directory_.file("server"), address = "127.0.0.1:" + Address(a_.address()).port;
  const wharf::test::Process server([&] {
    execute_into(log, {"openssl", "s_server", "-www", "-accept", address, "-cert", certificate.file(), "-key",
                       certificate.key_file()});
  });
  b_.await_status(1, "certificate verify failed");
  b_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
}

TEST_F(Promotion, APlannedOneNeedsEveryHostsAnswer) {
  await("a demotion", [&] { return a_.command({"demote", "--to", "b"}).status == 0; });
  for (Site* host : {&a_, &b_}) host->kill();
  force(c_);
  c_.open().table("confirmed on c");
  c_.kill();
  for (Site* host : {&a_, &b_}) host->start();
  for (Site* host : {&a_, &b_}) host->await_status(1, " at 127.0.0.1");
  b_.expect_command({"promote"}, 2, "may have commits that this host lacks");
  EXPECT_FALSE(glance_at(b_.path()).confirms_alone);
}

TEST_F(Promotion, IsRefusedOnAHostThatHasPartedFromALivePrimary) {
  for (Site* host : {&a_, &b_, &c_}) host->kill();
  keep_lease(program_);
  program_.table("only on a");
  force(b_);
  b_.expect_command({"remove", "a"}, 0, "");
  for (Site* host : {&b_, &c_}) host->start();
  c_.await_status(0, "primary   b");
  a_.start();
  a_.await_status(1, "parted");
  std::this_thread::sleep_for(2 * Settings().silence);  // in which it is sent no commit
  a_.expect_command({"promote", "--accept-loss"}, 2, "run `wharf cluster demote` on");
  EXPECT_TRUE(glance_at(b_.path()).confirms_alone);
}

TEST_F(Promotion, SucceedsOnOnlyOneOfTwoHostsThatAreToldToAtOnce) {
  a_.kill();
  for (Site* host : {&b_, &c_}) host->await_status(1, "has no link to the primary");
  int promoted = 0;
  await("a promotion", [&] {
    std::list<wharf::test::Process> commands;
    for (const Site* host : {&b_, &c_}) {
      commands.emplace_back([&] {
        execute_into(directory_.file("said"), {WHARF_COMMAND, "cluster", "promote", host->path(),
                                               "--accept-loss", "--timeout", "120"});
      });
    }
    for (wharf::test::Process& command : commands) {
      command.join();
      if (command.has_succeeded()) ++promoted;
    }
    return promoted != 0;
  });
  EXPECT_EQ(promoted, 1) << file_text(directory_.file("said"));
}

TEST_F(Promotion, WithNoRelayIsRefusedBesideALivePrimary) {
  b_.stop();
  b_.expect_command({"promote", "--accept-loss"}, 2, "run `wharf cluster demote` on");
  std::filesystem::remove(key_);
  b_.expect_command({"promote", "--accept-loss"}, 2, "only this host's relay can ask 'a'");
  EXPECT_FALSE(glance_at(b_.path()).confirms_alone);
}

// The command is held in its first greeting, to an address that accepts and says nothing.
TEST_F(Promotion, IsLeftToARelayThatStartsWhileTheCommandWaitsForALostHost) {
  for (Site* host : {&a_, &b_, &c_}) host->kill();
  std::optional<Descriptor> silent = listen_on("127.0.0.1:" + Address(a_.address()).port);
  const Words words{WHARF_COMMAND, "cluster", "promote", b_.path(), "--accept-loss", "--timeout", "120"};
  wharf::test::Process command([&] {
    silent.reset();
    execute_into(directory_.file("said"), words);
  });
  std::optional<Descriptor> call;
  await("the command to ask a", [&] { return (call = accept_from(silent.value())).has_value(); });
  command.signal(SIGSTOP);
  silent.reset();
  b_.start();
  b_.await_status(1, "relay     b at");
  command.signal(SIGCONT);
  command.join();
  ASSERT_TRUE(command.has_succeeded()) << file_text(directory_.file("said"));
  EXPECT_EQ(b_.open().role().role, wharf::Role::primary);
}

TEST_F(Promotion, APrimaryThatItMayHaveReplacedLeavesOnlyOnceTheOthersAreRemoved) {
  a_.stop();
  a_.expect_command({"remove", "b"}, 0, "");
  a_.expect_command({"leave"}, 2, "may have been promoted: c.");
  a_.expect_command({"remove", "c"}, 0, "");
  a_.expect_command({"leave"}, 0, "in no cluster");
}

TEST_F(Promotion, APrimaryThatItHasReplacedCallsNoneOfItsSuccessorsCommitsLost) {
  a_.stop();
  keep_lease(program_);
  const wharf::Point old = program_.snapshot().point();
  program_.close();
  force(b_);
  Database heir = b_.open();
  Transaction writes = heir.begin();
  writes.create_table("on b");
  const Ticket ticket = writes.commit_deferred();
  heir.wait(ticket);
  Database shut = Database::open(a_.path(), {.timeout = 100ms});
  for (const Freshness& wanted : {Freshness::at_least(ticket), Freshness::at_least(heir.point_of(ticket)),
                                  Freshness::at_least(wharf::Point{heir.point_of(ticket).epoch, old.number})})
    EXPECT_EQ(error_of([&] { (void)shut.snapshot(wanted); }), Errc::busy);
  EXPECT_FALSE(shut.poll(ticket));
}

TEST_F(Promotion, AHostThatHasPartedCallsNoneOfItsSuccessorsCommitsLost) {
  for (Site* host : {&a_, &b_, &c_}) host->kill();
  keep_lease(program_);
  for (int row = 0; row < 20; ++row) program_.table("only on a " + std::to_string(row));
  const wharf::Point lost = program_.snapshot().point();
  a_.expect_command({"demote"}, 0, "is a standby now");
  Database heir = b_.open();
  force(b_);
  keep_lease(heir);
  const wharf::Point live = heir.snapshot().point();
  ASSERT_LT(live.number, lost.number);
  Database parted = Database::open(a_.path(), {.timeout = 100ms});
  EXPECT_EQ(error_of([&] { (void)parted.snapshot(Freshness::at_least(live)); }), Errc::busy);
  EXPECT_EQ(error_of([&] { (void)parted.holds(live); }), Errc::busy);

  for (int row = 0; row < 40; ++row) heir.table("on b " + std::to_string(row));
  for (Site* host : {&b_, &c_}) host->start();
  EXPECT_FALSE(c_.open().holds(lost));
}

// Only an operator calls an election.
class ForcedPromotion : public ThreeHosts {
 protected:
  ForcedPromotion() {
    create_small(a_.path()).table("rows");
    for (Site* host : hosts_)
      host->relay_options = {"--join", all_addresses() + "," + silent_.address(), "--failover-after", "3600"};
    found_quorum();
  }

  Record record() const { return Etcd(etcd_.options(), glance_at(a_.path()).database).read().record; }

  Port silent_;
};

TEST_F(ForcedPromotion, CallsNoElectionWhileAHostThatItReachesHasAPrimary) {
  a_.expect_command({"remove", "c"}, 0, "has left");
  c_.stop();
  c_.start();
  c_.await_status(1, "'c' was removed from the cluster");
  a_.await_status(1, "voters    a, b\n");
  await("a commit", [&] { return !error_of_a_write(a_) || !error_of_a_write(b_); });
  const uint64_t term = record().term;
  c_.expect_command({"promote", "--accept-loss"}, 2, "still has a primary");
  EXPECT_EQ(record().term, term);
}

TEST_F(ForcedPromotion, OustsNoPrimaryThatIsElectedWhileItWaitsForTheLastGreetings) {
  for (Site* host : {&a_, &b_}) host->kill();
  c_.stop();
  c_.start();
  c_.await_status(1, "relay     c at");
  std::optional<Descriptor> listener = listen_on(silent_.address());
  const Words words{WHARF_COMMAND, "cluster", "promote", c_.path(), "--accept-loss", "--timeout", "120"};
  wharf::test::Process command([&] { execute_into(directory_.file("said"), words); });
  std::vector<Descriptor> calls;
  await("the second round of greetings", [&] {
    if (std::optional<Descriptor> call = accept_from(listener.value())) calls.push_back(std::move(*call));
    return calls.size() == 2;
  });
  command.signal(SIGSTOP);
  if (record().voters.size() != 3) GTEST_SKIP() << "this process was held up for the whole round";
  c_.await_status(1, "relay     c at");  // so its greetings are over
  for (Site* host : {&a_, &b_}) host->start();
  await_voters();
  command.signal(SIGCONT);
  command.join();
  EXPECT_FALSE(command.has_succeeded()) << file_text(directory_.file("said"));
  EXPECT_EQ(record().voters, (Names{"a", "b", "c"}));
}

}  // namespace
}  // namespace wharf::cluster::test
