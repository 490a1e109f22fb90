// Lagging standbys are given a quorum, with the relays started in every order.
#include <thread>

#include "host/glance.h"
#include "refusals.h"
#include "support/roll_call.h"
#include "three_hosts.h"

namespace wharf::cluster::test {
namespace {

class Founding : public ThreeHosts {
 protected:
  Founding() {
    create_small(a_.path()).table("first");
    a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "");
    for (Site* host : {&a_, &b_, &c_}) start(*host);
    for (Site* host : {&c_, &b_, &a_}) host->await_status(0, "following");
  }

  void start(Site& host, Words options = {}) {
    options.insert(options.end(), {"--join", all_addresses()});
    host.relay_options = options;
    host.start();
  }
  void start_with_etcd(Site& host) { start(host, {"--etcd", url()}); }
  void stop_all() {
    for (Site* host : {&a_, &b_, &c_}) host->stop();
  }
  // With every relay stopped, so that only b knows.
  void replace_a_by_b() {
    stop_all();
    Database program = b_.open();
    b_.expect_command({"promote", "--accept-loss"}, 0, "");
    keep_lease(program);
    program.table("second");
  }
  static bool commits(const Site& host) {
    return run({WHARF_COMMAND, "put", host.path(), "first", "k", "v", "--timeout", "0.5"}).status == 0;
  }
  static void expect_both_tables(Site& host, int status, const std::string& voters) {
    host.await_status(status, "voters    " + voters);
    EXPECT_EQ(host.open().snapshot().table_names(), (Words{"first", "second"}));
  }
};

TEST_F(Founding, APromotedPrimaryOustsTheOneThatItReplaced) {
  replace_a_by_b();
  start(a_);
  a_.await_log("listens on", 2);
  start_with_etcd(b_);
  start(c_);
  expect_both_tables(a_, 0, "a, b, c");
}

TEST_F(Founding, APrimaryOustsOneFromTwoPromotionsAgo) {
  replace_a_by_b();
  b_.expect_command({"demote"}, 0, "");
  b_.expect_command({"promote", "--accept-loss"}, 0, "");
  for (Site* host : {&a_, &b_, &c_}) start(*host);
  a_.await_status(0, "primary   b");
}

TEST_F(Founding, AReplacedPrimaryThatStartsFirstWaitsForTheOthers) {
  replace_a_by_b();
  for (Site* host : {&a_, &c_}) start_with_etcd(*host);
  a_.await_status(1, "it waits for b");
  EXPECT_FALSE(commits(a_));
  start_with_etcd(b_);
  expect_both_tables(a_, 0, "a, b, c");
}

TEST_F(Founding, AReplacedPrimaryAnswersNothingWhileItWaitsNorOnceItGivesUpEtcd) {
  replace_a_by_b();
  start_with_etcd(a_);
  a_.await_status(1, "it waits for");
  Database program = Database::open(a_.path(), {.timeout = std::chrono::milliseconds(500)});
  EXPECT_THROW((void)program.snapshot(), Error);
  a_.stop();
  start(a_);
  a_.await_log("listens on", 3);
  EXPECT_FALSE(commits(a_));
}

TEST_F(Founding, AProgramRunsOnWhileItsPrimaryHoldsTheWriters) {
  const std::string log = directory_.file("program");
  const char* script = R"(trap 'echo stopped >"$0"; exit' TERM; echo runs >"$0"; sleep 250 & wait)";
  const wharf::test::Process command([&] {
    execute({WHARF_COMMAND, "cluster", "run", a_.path(), "--", "sh", "-c", script, log});
  });
  await("the program to run", [&] { return file_text(log) == "runs\n"; });
  stop_all();
  keep_lease(a_.open());
  start_with_etcd(a_);
  a_.await_status(1, "it waits for");
  std::this_thread::sleep_for(std::chrono::milliseconds(1300));  // a ban ends it after a second
  EXPECT_EQ(file_text(log), "runs\n");
  b_.promote_while_cut_off();
  start(b_);
  await("the program to stop", [&] { return file_text(log) == "stopped\n"; });
}

TEST_F(Founding, ALaterPrimaryTakesOverAQuorumThatHasConfirmedNothing) {
  replace_a_by_b();
  const Glance founder = glance_at(a_.path());
  Etcd(etcd_.options(), founder.database)
      .create(Record::found("a", a_.address(), {founder.term, founder.commit}));
  start_with_etcd(b_);
  b_.await_status(1, "voters    b");
  start(c_);
  expect_both_tables(c_, 1, "b, c");
}

TEST_F(Founding, ALaterPrimaryTakesItOverThoughOnlyItsPeerWasGivenEtcd) {
  replace_a_by_b();
  for (const char* lost : {"b", "c"}) a_.expect_command({"remove", lost}, 0, "");  // so that it asks nobody
  a_.relay_options = {"--etcd", url()};
  a_.start();
  a_.await_status(1, "this host is the only voter");
  start(b_);
  b_.await_status(1, "voters    b");
  start(c_);
  expect_both_tables(c_, 1, "b, c");
}

TEST_F(Founding, ALaterPrimaryLeavesAQuorumAloneThatHasShrunkToOneVoter) {
  stop_all();
  for (Site* host : {&a_, &b_}) start_with_etcd(*host);
  a_.await_status(1, "it waits for");
  a_.expect_command({"promote", "--accept-loss"}, 0, "once a second host");
  a_.await_status(1, "voters    a, b");
  c_.promote_while_cut_off();
  b_.stop();
  start(b_, {"--no-vote"});
  a_.await_status(1, "this host is the only voter");
  start(c_);
  c_.await_status(1, "etcd has another's cluster");
  a_.await_status(1, "this host is the only voter");
}

TEST_F(Founding, APrimaryThatWaitsSendsItsCommitsAndIsHeard) {
  Database program = a_.open();
  stop_all();
  keep_lease(program);
  program.table("second");
  start_with_etcd(a_);
  start(b_, {"--etcd", url(), "--failover-after", "3600"});
  b_.await_status(1, "following");
  b_.expect_command({"promote", "--accept-loss"}, 2, "is still there");
  EXPECT_TRUE(b_.open().snapshot().find_table("second"));
}

TEST_F(Founding, NeedsNoAnswerFromEtcdsFirstMember) {
  const Port dead;
  a_.stop();
  start(a_, {"--etcd", "http://" + dead.address() + "," + url() + "," + url()});
  a_.await_status(0, "voters    a, b, c");
}

TEST_F(Founding, NothingIsConfirmedWhileEtcdIsAwayThoughTheRelayRestarts) {
  etcd_.kill();
  for (int start = 0; start < 2; ++start) {
    a_.kill();
    start_with_etcd(a_);
    a_.await_status(1, "etcd at");
    EXPECT_FALSE(commits(a_));
  }
  a_.kill();
  EXPECT_FALSE(commits(a_));
  start_with_etcd(a_);
  etcd_.start();
  a_.await_status(0, "voters    a, b, c");
}

TEST_F(Founding, RelaysThatAreStartedWithoutEtcdAgainGoOnAsBefore) {
  const uint64_t term = a_.open().role().epoch;
  etcd_.kill();
  for (Site* host : {&b_, &a_}) {
    host->stop();
    start_with_etcd(*host);
    host->await_status(1, "etcd at");
    host->stop();
    start(*host);
    host->await_status(0, "following");
  }
  EXPECT_EQ(a_.open().role().epoch, term);
  a_.open().table("second");
  EXPECT_TRUE(b_.open().snapshot().find_table("second"));
  const Database program = a_.open();
  a_.kill();
  keep_lease(program);
  a_.open().table("third");
}

TEST_F(Founding, AStandbyWhoseEtcdHasNoQuorumStopsNoCommitAndGoesOnFollowing) {
  b_.stop();
  start_with_etcd(b_);
  b_.await_status(1, "start the primary's relay with --etcd");
  b_.await_status(1, "following");
  a_.open().table("second");
  EXPECT_TRUE(b_.open().snapshot().find_table("second"));
  const Database program = a_.open();
  a_.stop();
  keep_lease(program);
  a_.open().table("third");
}

TEST_F(Founding, AStandbyThatWasGivenEtcdIsPromotedIntoAQuorum) {
  b_.stop();
  start_with_etcd(b_);
  b_.await_status(1, "start the primary's relay with --etcd");
  b_.await_status(1, "following");
  stop_all();
  b_.expect_command({"promote", "--accept-loss"}, 2, "was given etcd");
  start_with_etcd(b_);
  b_.await_status(1, "start the primary's relay with --etcd");
  b_.expect_command({"promote", "--accept-loss"}, 0, "once a second host");
  b_.await_status(1, "this host is the only voter");
  EXPECT_FALSE(commits(b_));
  for (Site* host : {&a_, &c_}) start(*host);
  b_.await_status(0, "voters    a, b, c");
}

TEST_F(Founding, APromotionFallbackSendersThePrimaryTheWaitForALostHost) {
  Database program = a_.open();
  stop_all();
  keep_lease(program);
  program.table("second");
  program.close();
  for (Site* host : {&a_, &b_}) start_with_etcd(*host);
  a_.await_status(1, "it waits for c");
  a_.expect_command({"promote", "--accept-loss"}, 0, "once a second host");
  expect_both_tables(b_, 1, "a, b");
}

TEST_F(Founding, APrimaryThatIsDemotedWhileItWaitsStaysAStandby) {
  stop_all();
  start_with_etcd(a_);
  a_.await_status(1, "it waits for");
  a_.expect_command({"demote"}, 0, "is a standby now");
  a_.stop();
  start(a_);
  a_.await_log("listens on", 3);
  EXPECT_FALSE(commits(a_));
}

}  // namespace
}  // namespace wharf::cluster::test
