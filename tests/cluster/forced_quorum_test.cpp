// A quorum that has lost most of its hosts for good, or etcd's data.
#include <gtest/gtest.h>

#include "base/fail.h"
#include "etcd_server.h"
#include "host/glance.h"
#include "net/tls.h"
#include "three_hosts.h"
#include "wharf/operations.h"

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

namespace fs = std::filesystem;

// The timeouts are so long that load causes no election.
class LostEtcd : public ThreeHosts {
 protected:
  LostEtcd() {
    create_small(a_.path()).table("first");
    a_.expect_command({"init", "--key-out", key_, "--etcd", url()}, 0, "");
    for (Site* host : {&a_, &b_, &c_}) {
      host->relay_options = {"--join", all_addresses(), "--failover-after", "3600"};
      host->start();
    }
    for (Site* host : {&a_, &b_, &c_}) host->await_status(0, "voters    a, b, c");
    a_.expect_command({"switch", "--to", "a"}, 0, "");
    for (Site* host : {&a_, &b_, &c_}) host->await_status(0, "voters    a, b, c");
    old_id_ = id_of(a_);
    Etcd(etcd_.options(), old_id_).remove();
  }

  static std::string id_of(const Site& host) { return glance_at(host.path()).database; }
  static Words tables_of(const Site& host) { return host.open().snapshot().table_names(); }

  void restart_c_cut_off() {
    c_.stop();
    c_.start_cut_off(etcd_.options().endpoints.front());
    c_.await_status(1, "etcd has not listed this host");
  }

  std::string old_id_;
};

TEST_F(LostEtcd, NobodyIsPromotedWhileItReachesAVoterThatConfirms) {
  c_.stop();
  c_.start();
  c_.await_status(1, "etcd has not listed this host");
  for (Site* host : {&c_, &a_}) host->expect_command({"promote", "--accept-loss"}, 2, "still has a primary");
  EXPECT_FALSE(Etcd(etcd_.options(), old_id_).find());
  a_.open().table("second");
}

TEST_F(LostEtcd, TheDatabaseKeepsItsIdIfEveryOtherVoterHasStopped) {
  for (Site* host : {&b_, &c_}) {
    host->stop();
    host->start();
    host->await_status(1, "etcd has not listed this host");
  }
  a_.expect_command({"promote", "--accept-loss"}, 0, "It is the primary");
  for (Site* host : {&a_, &b_, &c_}) host->await_status(0, "voters    a, b, c");
  EXPECT_EQ(id_of(a_), old_id_);
}

TEST_F(LostEtcd, AHostThatIsCutOffForksAndTheTwoAreNeverMixed) {
  const std::string full = directory_.file("full"), increment = directory_.file("increment");
  Database old = a_.open();
  const BackupInfo before = backup(old, fs::path(full));
  restart_c_cut_off();
  const Ticket ticket =
      old.update_deferred([](Transaction& writes) { writes.create_table("only in the old one"); });
  old.wait(ticket);
  {
    const Database in_use = Database::open(c_.path(), {.local_reads = true});
    c_.expect_command({"promote", "--accept-loss"}, 4, "Stop every program");
    EXPECT_EQ(id_of(c_), old_id_);
  }
  c_.await_status(1, "etcd has not listed this host");
  c_.expect_command({"promote", "--accept-loss"}, 0, "It is the primary");
  EXPECT_NE(id_of(c_), old_id_);
  EXPECT_EQ(tables_of(c_), Words{"first"});

  c_.stop();
  c_.start();
  for (Site* host : {&a_, &b_}) host->await_status(1, "parted");
  a_.stop();
  a_.start();
  a_.await_status(1, "has the new id " + id_of(c_));
  b_.stop();
  b_.remove_database();
  fs::remove_all(b_.state_dir());
  b_.start();
  c_.await_status(1, "voters    b, c");
  EXPECT_EQ(tables_of(b_), Words{"first"});

  Database fork = c_.open();
  fork.table("only in the fork");
  EXPECT_THROW(fork.wait(ticket), Error);
  BackupOptions options;
  options.since = before.next_since;
  EXPECT_THROW((backup(fork, fs::path(increment), options), verify_backups({full, increment})), Error);
}

TEST_F(LostEtcd, AForkHasTheCommitsThatWereStoredAndNotKnownToBeConfirmed) {
  // A primary with no link and no record may give up its office at once, so the commit must come first.
  for (Site* host : {&b_, &c_}) host->signal(SIGSTOP);
  await("a commit in doubt", [&] {
    const auto write = [&] {
      Database::open(a_.path(), {.timeout = std::chrono::seconds(1)}).update([](Transaction& writes) {
        writes.create_table("tail");
      });
    };
    return caught(write, Errc::outcome_unknown, Errc::busy).value().code() == Errc::outcome_unknown;
  });
  for (Site* host : {&b_, &c_}) host->kill();
  a_.expect_command({"promote", "--accept-loss"}, 0, "has the new id");
  EXPECT_EQ(tables_of(a_), (Words{"first", "tail"}));
}

TEST_F(LostEtcd, AForkThatWasCutShortAnswersNobodyUntilItIsFinished) {
  {
    Database old = c_.open();
    backup(old, fs::path(c_.state_dir()) / "fork-backup");
  }
  c_.stop();
  restore({fs::path(c_.state_dir()) / "fork-backup"}, c_.path(), {.replace = true});
  EXPECT_THROW(c_.open(), Error);
  EXPECT_EQ(run({WHARF_COMMAND, "cluster", "promote", c_.path(), "--accept-loss", "--timeout", "0.1"}).status,
            0);
  c_.start();
  c_.await_status(1, "this host is the only voter");
  EXPECT_EQ(tables_of(c_), Words{"first"});
}

}  // namespace
}  // namespace wharf::cluster::test
