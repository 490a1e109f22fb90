// Standbys that may lag, through the programs that users run.
#include <sys/mount.h>

#include <fstream>
#include <future>
#include <thread>

#include "base/scope_exit.h"
#include "files/quorum_file.h"
#include "fleet.h"
#include "host/glance.h"
#include "protocol/host_list.h"
#include "refusals.h"
#include "replica/copy_receiver.h"
#include "replica/copy_sender.h"
#include "support/child.h"
#include "support/error_of.h"
#include "support/failing_writes.h"
#include "support/handle_of.h"
#include "support/roll_call.h"
#include "wharf/operations.h"

namespace wharf::cluster::test {
namespace {

namespace fs = std::filesystem;
using testing::Not;
using wharf::test::error_of;

constexpr const char* copied = "copied the database";

std::optional<Errc> error_of_a_write(const Site& host) {
  return error_of(
      [&] { host.open().update([](Transaction& each) { each.put(each.create_table("stray"), "k", "v"); }); });
}

class Standbys : public testing::Test {
 protected:
  Standbys() {
    workload_.write(primary_, 30);
    a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "is a primary now");
    for (Site* host : {&a_, &b_, &c_})
      host->relay_options = {"--join", a_.address() + "," + b_.address(), "--join", c_.address()};
  }

  void keep_little_log() {
    for (Site* host : {&a_, &b_, &c_})
      host->relay_options.insert(host->relay_options.end(), {"--keep-log", "100kB"});
  }

  void start_and_await(std::initializer_list<Site*> standbys) {
    a_.start();
    for (Site* host : standbys) host->start();
    for (Site* host : standbys) {
      host->await_log(copied);
      workload_.await_newest(*host);
    }
  }

  void pass_resets(Database& database, int count) {
    for (; count > 0; --count) {
      workload_.write(database, 8);
      database.checkpoint();
    }
  }

  wharf::test::TempDir directory_;
  std::string key_ = directory_.file("key");
  Site a_{"a", key_};
  Site b_{"b", key_};
  Site c_{"c", key_};
  Database primary_ = create_small(a_.path());
  Workload workload_{1};
};

TEST_F(Standbys, AreCopiedThenFollowAndRefuseWrites) {
  a_.expect_command({"status"}, 1, "no relay is running");
  a_.start();
  a_.await_status(1, "there is no standby");
  b_.start();
  c_.start();
  for (Site* host : {&b_, &c_}) workload_.await_newest(*host);

  Database standby = b_.open();
  const Position before = standby.snapshot().position();
  workload_.write(primary_, 100);
  EXPECT_TRUE(wait_for_commit(standby, before, std::chrono::minutes(2)));
  for (Site* host : {&b_, &c_}) workload_.await_newest(*host);
  EXPECT_EQ(b_.times_logged(copied), 1U);
  EXPECT_TRUE(check(standby).damage.empty());
  EXPECT_EQ(error_of_a_write(b_), Errc::not_primary);

  a_.await_status(0, "c at 127.0.0.1:" + Address(c_.address()).port + ": following, 0 commits behind");
  a_.await_status(0, "wharf_cluster_standby_lag_commits{standby=\"b\"} 0\n", {"--prometheus"});
  b_.await_status(0, "\"state\": \"following\"", {"--json"});
  a_.expect_command({"remove", "c"}, 2, "stop its relay first");
  c_.stop();
  EXPECT_EQ(error_of_a_write(c_), Errc::not_primary);
  a_.await_status(1, "'c' has no link");
  a_.expect_command({"remove", "d"}, 1, "no standby named 'd'");
  a_.expect_command({"remove", "c"}, 0, "forgotten");
  a_.await_status(0, "b at");

  b_.signal(SIGSTOP);
  workload_.write(primary_);
  a_.await_status(1, "problem   'b'", {"--max-lag", "0.05"});
  b_.expect_command({"status"}, 1, "the relay does not answer");
  b_.signal(SIGCONT);
  a_.kill();
  b_.await_status(1, "has no link to the primary");
}

TEST_F(Standbys, ShowOnlyThePrimarysStatesInOrderWhileRelaysAreKilledAndPaused) {
  keep_little_log();
  start_and_await({&b_});
  c_.start();
  Database standby = b_.open();
  wharf::test::Random random(2);
  size_t state = 0;
  for (int round = 0; round < 25; ++round) {
    Site& victim = *random.pick({&a_, &b_, &c_});
    const bool pauses = random.one_in(2);
    pauses ? victim.signal(SIGSTOP) : victim.kill();
    if (&victim == &a_) keep_lease(primary_);
    workload_.write(primary_, static_cast<int>(random.scaled(1, 40)));
    pauses ? victim.signal(SIGCONT) : victim.start();
    for (int look = 0; look < 10; ++look) {
      workload_.write(primary_);
      Snapshot snapshot = standby.snapshot();
      state = workload_.state_of(snapshot, state);
    }
  }
  for (Site* host : {&b_, &c_}) {
    workload_.await_newest(*host);
    Database database = host->open();
    EXPECT_TRUE(check(database).damage.empty());
  }
}

TEST_F(Standbys, CatchUpFromTheKeptLogAfterManyResetsAndARestartOfEverything) {
  start_and_await({&b_});
  b_.kill();
  pass_resets(primary_, 10);
  a_.stop();
  primary_.close();
  primary_ = create_small(a_.path());
  a_.expect_command({"promote", "--accept-loss"}, 0, "is the primary already");
  pass_resets(primary_, 10);
  start_and_await({&b_});
  EXPECT_EQ(b_.times_logged(copied), 1U);
}

TEST_F(Standbys, OneBehindTheKeptLogIsCopiedAgainUnderItsReaders) {
  keep_little_log();
  start_and_await({&b_});
  await("a landmark", [&] {
    return fs::exists(a_.state_dir() + "/landmarks") && !fs::is_empty(a_.state_dir() + "/landmarks");
  });
  Database standby = b_.open();
  Snapshot held = standby.snapshot();
  const size_t state = workload_.state_of(held);
  for (Site* host : {&a_, &b_})
    host->kill();  // since the primary's relay may still hold the log for the first copy
  keep_lease(primary_);
  pass_resets(primary_, 20);
  for (Site* host : {&a_, &b_}) host->start();
  b_.await_log(copied, 2);
  EXPECT_EQ(a_.times_logged("the pages that have changed"), 1U);
  workload_.write(primary_, 10);
  workload_.await_newest(b_);
  EXPECT_EQ(workload_.state_of(held), state);
  Snapshot fresh = standby.snapshot();
  EXPECT_EQ(workload_.state_of(fresh), workload_.newest());
  EXPECT_TRUE(check(standby).damage.empty());
}

TEST_F(Standbys, AnInstallationThatWasCutShortIsFinishedFromItsSpoolOrElseByAnotherCopy) {
  start_and_await({&b_});
  for (const bool keeps_spool : {true, false}) {
    for (Site* host : {&a_, &b_}) host->kill();
    keep_lease(primary_);
    workload_.write(primary_, 20);
    {
      Database standby = b_.open();
      replica::Replica source(handle_of(primary_));
      replica::Replica target(handle_of(standby));
      const replica::CopyPoint own{target.confirmed(), standby.snapshot(Freshness::local()).point().epoch};
      replica::CopySender sender(handle_of(primary_), source);
      if (keeps_spool)
        replica::CopyReceiver(b_.state_dir(), &handle_of(standby), own)
            .take(0, sender.read(0, {}, 1 << 24).bytes);
      target.begin_copy();
      const std::string rubbish(handle_of(standby).body_bytes(), 'x');
      target.put_pages(std::array{replica::PageBody{first_user_page, rubbish}});
    }
    EXPECT_EQ(
        error_of([&] { (void)Database::open(b_.path(), {.timeout = {}}).snapshot(Freshness::local()); }),
        Errc::busy);
    if (!keeps_spool) {
      b_.expect_command({"promote", "--accept-loss"}, 2, "has no whole copy");
      a_.start();
    }
    b_.start();
    workload_.await_newest(b_);
    await("the spool to go", [&] { return !fs::exists(b_.state_dir() + "/spool"); });
  }
}

TEST_F(Standbys, AFirstCopyGoesOnAfterBothRelaysAreKilled) {
  Transaction filling = primary_.begin();
  for (int row = 0; row < 100; ++row)
    filling.put(filling.create_table("large"), std::to_string(row), std::string(30'000, 'x'));
  filling.commit();
  workload_.write(primary_);
  const Words usual = a_.relay_options;
  a_.relay_options.insert(a_.relay_options.end(), {"--copy-rate", "1"});  // which lets one part through
  for (int parts = 0; parts < 2; ++parts) {
    a_.start();
    b_.start();
    await("a part to be noted", [&] { return fs::exists(b_.state_dir() + "/progress"); });
    b_.await_status(1, "copying");
    for (Site* host : {&a_, &b_}) host->kill();
    keep_lease(primary_);
    workload_.write(primary_, 5);
  }
  EXPECT_FALSE(fs::exists(b_.path()));
  a_.relay_options = usual;
  start_and_await({&b_});
  EXPECT_GE(a_.times_logged("the rest of a copy"), 1U);
}

TEST_F(Standbys, APrimaryThatRestartsDuringAFirstCopyOpensByItself) {
  Transaction filling = primary_.begin();
  for (int row = 0; row < 100; ++row)
    filling.put(filling.create_table("large"), std::to_string(row), std::string(30'000, 'x'));
  filling.commit();
  a_.relay_options = {"--join", b_.address(), "--copy-rate", "1"};  // which lets one part through
  for (Site* host : {&a_, &b_}) host->start();
  await("a part to be noted", [&] { return fs::exists(b_.state_dir() + "/progress"); });
  b_.await_status(1, "copying");
  primary_.close();
  a_.stop();
  a_.start();
  primary_ = a_.open();
  workload_.write(primary_);
  EXPECT_FALSE(fs::exists(b_.path()));
}

TEST_F(Standbys, ACopyThatWasWholeButNotInstalledIsFinishedThoughThePrimaryIsIdle) {
  {
    replica::Replica source(handle_of(primary_));
    fs::create_directory(b_.state_dir());
    replica::CopyReceiver(b_.state_dir(), nullptr, {})
        .take(0, replica::CopySender(handle_of(primary_), source).read(0, {}, 1 << 24).bytes);
  }
  start_and_await({&b_});
}

TEST_F(Standbys, TheOperatorMovesThePrimaryWithNoLoss) {
  start_and_await({&b_, &c_});
  // It ends with 7 on a primary.
  auto on_heir = std::async(std::launch::async, [&] {
    return b_.command({"run", "--", "sh", "-c", "exit 7"});
  });
  b_.expect_command({"promote"}, 2, "--accept-loss");
  b_.expect_command({"demote"}, 2, "is not the primary");
  workload_.write(primary_, 20);
  a_.expect_command({"demote"}, 0, "have them all: b, c.");
  EXPECT_EQ(error_of_a_write(a_), Errc::not_primary);
  EXPECT_EQ(on_heir.wait_for(std::chrono::seconds(0)), std::future_status::timeout);
  await("a promotion", [&] { return b_.command({"promote", "--accept-loss"}).status == 0; });
  EXPECT_EQ(on_heir.get().status, 7);
  Database heir = b_.open();
  Snapshot inherited = heir.snapshot();
  EXPECT_EQ(workload_.state_of(inherited), workload_.newest());
  workload_.write(heir, 20);
  for (Site* host : {&a_, &c_}) workload_.await_newest(*host);
  EXPECT_EQ(a_.times_logged(copied) + c_.times_logged(copied), 1U);

  b_.expect_command({"leave"}, 4, "stop that first");
  b_.stop();
  b_.expect_command({"leave"}, 2, "may have been promoted: a, c.");
  for (const char* other : {"a", "c"}) b_.expect_command({"remove", other}, 0, "forgotten");
  b_.expect_command({"leave"}, 0, "in no cluster");
  workload_.write(heir);
  b_.expect_command({"status"}, 2, "in no cluster");
}

TEST_F(Standbys, OnlyTheNamedSuccessorIsPromotedWithoutAcceptingLossAndOnlyOnce) {
  start_and_await({&b_, &c_});
  a_.await_status(0, "c at");
  a_.expect_command({"demote", "--to", "d"}, 2, "is no standby that follows");
  workload_.write(primary_, 20);
  a_.expect_command({"demote", "--to", "b"}, 0, "'b' has them all");
  for (Site* other : {&a_, &c_}) other->expect_command({"promote"}, 2, "--accept-loss");
  b_.expect_command({"promote"}, 0, "is the primary now");
  Database heir = b_.open();
  Snapshot inherited = heir.snapshot();
  EXPECT_EQ(workload_.state_of(inherited), workload_.newest());
  b_.await_status(0, "c at");
  b_.expect_command({"demote"}, 0, "");
  b_.expect_command({"promote"}, 2, "--accept-loss");
}

TEST_F(Standbys, ASuccessorWhosePromotionFailedIsStillTheSuccessor) {
  start_and_await({&b_});
  a_.await_status(0, "b at");
  a_.expect_command({"demote", "--to", "b"}, 0, "'b' has them all");
  const fs::path obstacle = b_.state_dir() + "/host-new";
  fs::create_directories(obstacle / "in the way");
  EXPECT_NE(b_.command({"promote"}).status, 0);
  fs::remove_all(obstacle);
  b_.expect_command({"promote"}, 0, "is the primary now");
}

TEST_F(Standbys, ASuccessorMustAcceptLossIfItCannotSeeThatThePrimaryHasNotGoneOn) {
  start_and_await({&b_});
  a_.await_status(0, "b at");
  a_.expect_command({"demote", "--to", "b"}, 0, "'b' has them all");
  b_.kill();
  a_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
  workload_.write(primary_);
  a_.kill();
  b_.expect_command({"promote"}, 2, "--accept-loss");
  b_.start();
  b_.await_status(1, "b at");
  b_.expect_command({"promote"}, 2, "'a' does not confirm");
  EXPECT_FALSE(glance_at(b_.path()).confirms_alone);
}

TEST_F(Standbys, ASuccessorThatLacksTheLastCommitMustAcceptLoss) {
  a_.relay_options.insert(a_.relay_options.end(), {"--failover-after", "60"});
  start_and_await({&b_});
  a_.await_status(0, "b at");
  b_.signal(SIGSTOP);
  workload_.write(primary_);
  EXPECT_NE(a_.command({"demote", "--to", "b"}).status, 0);
  b_.kill();
  b_.expect_command({"promote"}, 2, "--accept-loss");
}

// Otherwise b, if it were promoted too, would never ask c.
TEST_F(Standbys, OneThatJoinedWhileAnotherWasAwayIsPromotedOnlyOnceThatKnowsOrIsRemoved) {
  start_and_await({&b_});
  b_.kill();
  c_.start();
  c_.await_status(1, "'c' cannot be promoted until these have caught up or are removed: b");
  a_.kill();
  c_.stop();
  c_.expect_command({"promote", "--accept-loss"}, 2, "may not know of this host");
  c_.expect_command({"remove", "b"}, 0, "forgotten");
  c_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
}

TEST_F(Standbys, OneThatIsNotListedUnderItsNameIsNotPromoted) {
  start_and_await({&b_});
  for (Site* host : {&a_, &b_}) host->kill();
  b_.relay_options.insert(b_.relay_options.end(), {"--name", "other"});
  b_.start();
  b_.await_log("listens on", 2);
  b_.expect_command({"promote", "--accept-loss"}, 2, "is not among the database's hosts");
}

TEST_F(Standbys, ANewPrimaryStartsShutAndOpensOnceEveryAddressInJoinHasAnswered) {
  primary_.close();
  Database hasty = Database::open(a_.path(), {.timeout = std::chrono::milliseconds(200)});
  EXPECT_EQ(error_of([&] { hasty.table("stray"); }), Errc::busy);
  for (Site* host : {&a_, &b_}) host->start();
  a_.await_status(1, "it waits for " + c_.address() + ".");
  EXPECT_EQ(error_of([&] { hasty.table("stray"); }), Errc::busy);
  c_.start();
  EXPECT_EQ(error_of_a_write(a_), std::nullopt);
}

TEST_F(Standbys, ADamagedPageIsReportedAndThenMendedFromThePrimary) {
  const std::string marker = "<the bytes that go bad>";
  primary_.update([&](Transaction& writes) { writes.put(writes.create_table("cold"), "key", marker); });
  workload_.write(primary_);
  start_and_await({&b_});
  for (Site* host : {&a_, &b_}) host->stop();
  keep_lease(primary_);
  {
    std::fstream file(b_.path());
    const std::string bytes(std::istreambuf_iterator<char>(file), {});
    for (size_t at = 0; (at = bytes.find(marker, at)) != std::string::npos; ++at)
      file.seekp(static_cast<std::streamoff>(at)).put('#');
  }
  b_.start();
  b_.await_status(1, "pages are damaged here: 1,");
  a_.start();
  b_.await_status(0, "following");
  workload_.await_newest(b_);
  Database standby = b_.open();
  standby.checkpoint();
  EXPECT_THAT(check(standby).damage, testing::IsEmpty());
}

TEST_F(Standbys, AHistoryThatHasPartedIsRefusedAndKept) {
  keep_little_log();
  start_and_await({&b_});
  b_.kill();
  a_.kill();
  keep_lease(primary_);
  Workload lost(2);
  lost.write(primary_, 3);
  Database heir = b_.open();
  b_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
  keep_lease(heir);
  b_.start();
  // At first the old primary is ahead, then within the kept log, and then behind it.
  for (const int resets : {0, 1, 30}) {
    pass_resets(heir, resets);
    a_.start();
    a_.await_status(1, "the histories have parted");
    b_.await_status(1, "'a' has commits that the primary lacks");
    a_.kill();
    EXPECT_EQ(error_of_a_write(a_), Errc::not_primary);
    Snapshot kept = primary_.snapshot(Freshness::local());
    EXPECT_EQ(lost.state_of(kept), lost.newest());
  }
  primary_.close();
  fs::remove(a_.path());  // and its log stays behind
  a_.start();
  workload_.await_newest(a_);
}

// The primary has had two standbys. Now no relay runs, and nobody has it open.
class ReturningPrimary : public Standbys {
 protected:
  ReturningPrimary() {
    start_and_await({&b_, &c_});
    await("each to be listed under its address in --join", [&] {
      return std::ranges::all_of(std::array{&a_, &b_, &c_}, [&](const Site* host) {
        const auto list = decode_host_list(host_list_at(host->path()), glance_at(host->path()).term);
        const auto is_settled = [](const ListedHost& each) {
          return each.state != ListedHost::State::joining && each.address.starts_with("localhost");
        };
        return list && list->hosts.size() == 3 && std::ranges::all_of(list->hosts, is_settled);
      });
    });
    for (Site* host : {&b_, &c_}) host->await_status(0, "following");
    for (Site* host : {&a_, &b_, &c_}) host->kill();
    primary_.close();
  }

  static fs::path folder_of(const Site& host) { return fs::path(host.path()).parent_path(); }
  // But for its log.
  static void empty(const Site& host) {
    host.remove_database();
    fs::remove_all(host.state_dir());
  }
  static void copy_files(const fs::path& from, const fs::path& to) {
    fs::create_directories(to / ".yard.db-relay");
    for (const char* name : {"yard.db", "yard.db-commits", "yard.db-note", ".yard.db-relay/host"})
      fs::copy_file(from / name, to / name);
  }

  void expect_held() { expect_held(a_); }
  void expect_held(const Site& host) {
    const Database first = host.open();
    Database hasty = Database::open(host.path(), {.timeout = std::chrono::milliseconds(200)});
    EXPECT_EQ(error_of([&] { hasty.update([](Transaction& each) { each.create_table("stray"); }); }),
              Errc::busy);
    EXPECT_EQ(error_of([&] { (void)hasty.snapshot(); }), Errc::busy);
    EXPECT_FALSE(hasty.wait_until_primary({}));
    Snapshot local = hasty.snapshot(Freshness::local());
    EXPECT_NO_THROW(workload_.state_of(local, workload_.newest()));
  }
};

TEST_F(ReturningPrimary, ConfirmsNothingIfAStandbyWasPromotedAndThenFollowsThat) {
  b_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
  expect_held();
  a_.start();
  c_.start();
  a_.await_status(1, "it waits for b.");
  expect_held();
  EXPECT_EQ(
      error_of([&] { (void)Database::open(c_.path(), {.timeout = std::chrono::seconds(1)}).snapshot(); }),
      Errc::busy);
  b_.start();
  EXPECT_EQ(error_of_a_write(a_), Errc::not_primary);
  Database heir = b_.open();
  workload_.write(heir, 3);
  for (Site* host : {&a_, &c_}) workload_.await_newest(*host);
}

TEST_F(ReturningPrimary, GoesOnOnceEveryStandbyAnswersAndThenNeedsNone) {
  primary_ = a_.open();
  for (Site* host : {&a_, &b_, &c_}) host->start();
  workload_.write(primary_, 3);
  for (Site* host : {&b_, &c_}) host->kill();
  EXPECT_EQ(error_of_a_write(a_), std::nullopt);
}

TEST_F(ReturningPrimary, GoesOnOnceItIsPromoted) {
  a_.start();
  a_.await_status(1, "it waits for ");
  a_.expect_command({"promote", "--accept-loss"}, 0, "is the primary already");
  EXPECT_EQ(error_of_a_write(a_), std::nullopt);
}

TEST_F(ReturningPrimary, IsHeldAfterAPromotionWithNoRelay) {
  a_.expect_command({"promote", "--accept-loss"}, 0, "is the primary already");
  b_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
  expect_held();
  for (Site* host : {&a_, &c_}) host->start();
  a_.await_status(1, "it waits for b.");
  expect_held();
}

TEST_F(ReturningPrimary, WaitsForAHostThatNeverFollowedIt) {
  b_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
  b_.expect_command({"remove", "a"}, 0, "forgotten");
  c_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
  b_.relay_options.clear();
  b_.start();
  b_.await_status(1, "it waits for c.");
  expect_held(b_);
  c_.start();
  b_.await_status(1, "role      standby");
}

TEST_F(ReturningPrimary, IsHeldWhereverItsFilesAreMovedAndKnowsWhomToAsk) {
  b_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
  Site moved("a", key_);
  copy_files(folder_of(a_), folder_of(moved));
  fs::remove_all(moved.state_dir());
  expect_held(moved);
  moved.start();
  c_.start();
  moved.await_status(1, "it waits for b.");
  expect_held(moved);
  b_.start();
  moved.await_status(1, "role      standby");
}

TEST_F(ReturningPrimary, ListsAStandbyThoughItCanWriteNoRecord) {
  primary_ = a_.open();
  a_.expect_command({"promote", "--accept-loss"}, 0, "is the primary already");
  fs::create_directories(fs::path(a_.state_dir()) / "host-new" / "in the way");
  Site d("d", key_);
  d.relay_options = {"--join", a_.address()};
  a_.start();
  d.start();
  d.await_log(copied);
  a_.await_status(1, "cannot create");
  for (Site* host : {&a_, &d}) host->kill();
  primary_.close();
  for (Site* host : {&a_, &b_, &c_}) host->start();
  a_.await_status(1, "it waits for d.");
  expect_held();
}

TEST_F(ReturningPrimary, NoStandbyIsPromotedThatCannotRecordIt) {
  fs::create_directories(fs::path(b_.state_dir()) / "host-new" / "in the way");
  b_.expect_command({"promote", "--accept-loss"}, 2, "cannot create");
  EXPECT_FALSE(glance_at(b_.path()).confirms_alone);
}

TEST_F(ReturningPrimary, DoesNotCountAStandbyThatWasEmptiedAndGivesItNoCopy) {
  b_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
  empty(b_);
  for (Site* host : {&a_, &b_, &c_}) host->start();
  a_.await_status(1, "it waits for b (which has an empty disk");
  expect_held();
  EXPECT_FALSE(has_database_at(b_.path()));
  a_.expect_command({"remove", "b"}, 0, "forgotten");
  workload_.await_newest(b_);
}

TEST_F(ReturningPrimary, DoesNotCountAStandbyWhoseFolderWasPutBackToBeforeItsPromotion) {
  copy_files(folder_of(b_), directory_.file("image"));
  b_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
  empty(b_);
  copy_files(directory_.file("image"), folder_of(b_));
  b_.expect_command({"promote", "--accept-loss"}, 2, "may not list every host");
  for (Site* host : {&a_, &b_, &c_}) host->start();
  a_.await_status(1, "it waits for b (which has an empty disk, or one that may have been put back)");
  expect_held();
}

TEST_F(ReturningPrimary, DoesNotCountAStandbyWhoseFolderWasPutBackAtAnotherPath) {
  Site restored("b", key_);
  copy_files(folder_of(b_), folder_of(restored));
  b_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
  restored.trade_addresses(b_);
  restored.relay_options = b_.relay_options;
  for (Site* host : {&a_, &restored, &c_}) host->start();
  a_.await_status(1, "it waits for b (which has an empty disk, or one that may have been put back)");
  expect_held();
  a_.expect_command({"remove", "b"}, 0, "forgotten");
  restored.await_status(0, "following");
}

TEST_F(ReturningPrimary, ACopyOfItStaysShutWhileItsStandbysFollowTheOriginal) {
  Site copy("a", key_);
  copy_files(folder_of(a_), folder_of(copy));
  // Or else a standby could be too long unheard on a busy machine.
  for (Site* host : {&a_, &b_, &c_}) {
    host->relay_options.insert(host->relay_options.end(), {"--failover-after", "60"});
    host->start();
  }
  for (Site* host : {&b_, &c_}) host->await_status(0, "following");
  copy.start();
  copy.await_status(1, "b (which follows another copy of this primary)");
  expect_held(copy);
  EXPECT_EQ(error_of_a_write(a_), std::nullopt);
}

TEST_F(ReturningPrimary, GivesWayToACopyOfItThatWaitsForTheSameStandbys) {
  Site copy("a", key_);
  copy_files(folder_of(a_), folder_of(copy));
  copy.relay_options = a_.relay_options;
  for (Site* host : {&a_, &copy}) host->start();
  await("one of the two to step down",
        [&] { return !glance_at(a_.path()).confirms_alone || !glance_at(copy.path()).confirms_alone; });
  copy.stop();
  for (Site* host : {&b_, &c_}) host->start();
  a_.expect_command({"promote", "--accept-loss"}, 0, "is the primary");
  a_.await_status(0, "c at");
}

TEST_F(ReturningPrimary, StaysShutIfItsOwnFolderWasPutBack) {
  copy_files(folder_of(a_), directory_.file("image"));
  a_.expect_command({"promote", "--accept-loss"}, 0, "is the primary already");
  empty(a_);
  copy_files(directory_.file("image"), folder_of(a_));
  for (Site* host : {&a_, &b_, &c_}) host->start();
  a_.await_status(1, "its files are older than some that it has had");
  expect_held();
  a_.expect_command({"promote", "--accept-loss"}, 0, "is the primary already");
  a_.await_status(0, "c at");
}

TEST_F(ReturningPrimary, AsksAgainAStandbyThatAnsweredWhileAnotherWasAwaited) {
  for (Site* host : {&a_, &b_}) host->start();
  a_.await_status(1, "it waits for c.");
  b_.kill();
  b_.promote_while_cut_off();
  c_.start();
  a_.await_status(1, "it waits for b.");
  expect_held();
}

TEST_F(ReturningPrimary, WaitsForAnUnlistedAddressThatItMayJoinUntilThatIsRemoved) {
  const Port retired;
  a_.relay_options.insert(a_.relay_options.end(), {"--join", retired.address()});
  for (Site* host : {&a_, &b_, &c_}) host->start();
  a_.await_status(1, "it waits for " + retired.address() + ".");
  expect_held();
  a_.expect_command({"remove", retired.address()}, 0, "forgotten");
  a_.await_status(0, "c at");
  a_.stop();
  fs::remove_all(a_.state_dir());
  a_.start();
  EXPECT_EQ(error_of_a_write(a_), std::nullopt);
}

TEST_F(ReturningPrimary, DoesNotWaitForAHostThatAnEarlierPrimaryRemoved) {
  b_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
  b_.expect_command({"remove", "a"}, 0, "forgotten");
  for (Site* host : {&b_, &c_}) host->start();
  b_.await_status(0, "following, 0 commits behind");
  Database heir = b_.open();
  workload_.write(heir);
  workload_.await_newest(c_);
  for (Site* host : {&b_, &c_}) host->kill();
  c_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
  c_.start();
  c_.await_status(1, "it waits for b.");
}

TEST_F(ReturningPrimary, GoesOnOnceItsStandbysAreRemovedAndItsRelayRuns) {
  a_.expect_command({"remove", "b"}, 0, "forgotten");
  a_.start();
  a_.await_status(1, "it waits for c.");
  expect_held();
  a_.expect_command({"remove", "a"}, 2, "is this host");
  a_.expect_command({"remove", "c"}, 0, "forgotten");
  EXPECT_EQ(error_of_a_write(a_), std::nullopt);
  a_.stop();
  EXPECT_FALSE(a_.open().wait_until_primary({}));
  a_.start();
  EXPECT_EQ(error_of_a_write(a_), std::nullopt);
}

TEST_F(Standbys, MistakesAreRefusedWithTheirCauses) {
  const auto expect_end = [](const Site& host, int status, const std::string& says) {
    const Finished finished = host.run_relay();
    EXPECT_EQ(finished.status, status) << finished.output;
    EXPECT_THAT(finished.output, HasSubstr(says));
  };
  a_.expect_command({"init", "--lagging"}, 2, "in a cluster already");
  start_and_await({&b_});
  expect_end(a_, 4, "already has a relay");
  Site other("other", key_);
  expect_end(other, 1, "give --join");
  other.relay_options = {"--join", "nowhere"};
  expect_end(other, 2, "not a host and a port");

  other.relay_options = {"--join", a_.address(), "--name", "b"};
  other.start();
  other.await_status(1, "already has the name 'b'");
  other.kill();

  other.relay_options = {"--join", a_.address()};
  fs::remove_all(other.state_dir());  // beside which no database is created
  Database stranger = create_small(other.path());
  Workload own(3);
  own.write(stranger, 3);
  expect_end(other, 2, "is in no cluster");
  other.expect_command({"init", "--lagging", "--key-out", key_}, 2, "left untouched");
  other.expect_command({"init", "--lagging", "--key-out", directory_.file("wrong")}, 0, "");
  other.expect_command({"demote"}, 0, "");
  other.start();
  other.await_status(1, "it serves the database");
  a_.await_log("it serves the database");
  Snapshot kept = stranger.snapshot(Freshness::local());
  EXPECT_EQ(own.state_of(kept), own.newest());

  c_.use_key(directory_.file("wrong"));
  c_.start();
  c_.await_status(1, "does not have this cluster's key");
  a_.await_log("does not have this cluster's key");
  c_.expect_command({"promote", "--accept-loss"}, 2, "has no whole copy");
  EXPECT_FALSE(fs::exists(c_.path()));
  EXPECT_THAT(a_.command({"status"}).output, Not(HasSubstr("other")));
}

// A sender and a receiver with no relay between them.
class Copy : public testing::Test {
 protected:
  Copy() {
    workload_.write(original_, 60);
    replica_.begin_term(1, replica::Confirming::alone);
  }

  Handle& handle() { return handle_of(original_); }

  wharf::test::TempDir directory_;
  wharf::test::TempDir state_dir_;
  Database original_ = create_small(directory_.file("original"));
  replica::Replica replica_{handle()};
  Workload workload_{4};
};

TEST_F(Copy, GoesOnFromNewSnapshotsAndSendsNoPageThatItNeedNot) {
  wharf::test::Random random(5);
  for (int round = 0; round < 4; ++round) {
    replica::CopyReceiver receiver(state_dir_.path(), nullptr, {});
    std::map<CommitNumber, LogPosition> positions;
    uint64_t bytes = 0;
    int passes = 0;
    wharf::Point sent;
    for (; !receiver.is_whole(); ++passes) {
      workload_.write(original_, 2);
      std::unique_ptr<replica::CopySender> sender;
      do {  // a handle tidies up after large work by itself
        sent = original_.snapshot().point();
        sender = std::make_unique<replica::CopySender>(handle(), replica_);
      } while (sent != original_.snapshot().point());
      positions[sender->source().point.place.number] = sender->source().position;
      replica::CopySince since{.staged_end = static_cast<PageId>(receiver.basis().staged_end)};
      if (passes != 0) since.staged = positions.at(receiver.basis().staged.place.number);
      const uint64_t end = since.staged_end + random.below(sender->source().page_count / 4);
      for (PageId first = 0; first <= end && first < sender->source().page_count; first = receiver.next()) {
        const replica::CopySender::Part part = sender->read(first, since, 8000);
        bytes += part.bytes.size();
        receiver.take(first, part.bytes);
      }
    }
    EXPECT_GT(passes, 3);
    EXPECT_LT(bytes, uint64_t{2} * receiver.source().page_count * receiver.source().page_bytes);
    const std::string path = directory_.file("copy" + std::to_string(round));
    replica::CopyReceiver(state_dir_.path(), nullptr, {}).install_as(path, replica::Confirming::alone);
    Database copy = Database::open(path);
    Snapshot snapshot = copy.snapshot(Freshness::local());
    EXPECT_EQ(workload_.state_of(snapshot), workload_.newest());
    EXPECT_EQ(snapshot.point(), sent);
    EXPECT_TRUE(check(copy).damage.empty());
    EXPECT_TRUE(fs::is_empty(state_dir_.path()));
  }
}

TEST_F(Copy, ADamagedPartIsRefusedAndAnotherFileIsNeverReplaced) {
  replica::CopySender sender(handle(), replica_);
  const std::string whole = sender.read(0, {}, 1 << 24).bytes;
  const auto error_of_taking = [&](PageId first, const std::string& part) {
    return error_of([&] { replica::CopyReceiver(state_dir_.path(), nullptr, {}).take(first, part); });
  };
  std::string flipped = whole;
  flipped[whole.size() - 100] ^= 1;
  const size_t page_bytes = sender.source().page_bytes;
  for (const std::string& part : {flipped, whole.substr(0, 20), whole.substr(0, whole.size() - 1),
                                  whole + whole.substr(whole.size() - page_bytes)})
    EXPECT_EQ(error_of_taking(0, part), Errc::corrupt);
  EXPECT_EQ(error_of_taking(8, whole), Errc::corrupt);

  EXPECT_EQ(error_of_taking(0, whole), std::nullopt);
  std::ofstream(directory_.file("taken")) << "another's";
  replica::CopyReceiver receiver(state_dir_.path(), nullptr, {});
  EXPECT_EQ(error_of([&] { receiver.install_as(directory_.file("taken"), replica::Confirming::alone); }),
            Errc::invalid_argument);
  EXPECT_EQ(fs::file_size(directory_.file("taken")), 9U);
}

// A pipeline such as `while :; do echo; done | head` ends only by SIGPIPE.
TEST_F(Standbys, AProgramThatIsRunIgnoresNoSignalJustBecauseTheCommandDoes) {
  a_.expect_command({"run", "--", "sh", "-c", "kill -PIPE $$"}, 128 + SIGPIPE, "");
  a_.expect_command({"run", "--", "sh", "-c", "ulimit -c 0; kill -XFSZ $$"}, 128 + SIGXFSZ, "");
}

TEST_F(Standbys, TheChildrenOfAProgramThatIsRunHaveTimeToEnd) {
  const char* worker = R"(trap 'sleep 0.2; echo finished; exit' TERM; : >"$0"; sleep 100 & wait)";
  const char* script = R"(sh -c "$1" "$0" & until [ -e "$0" ]; do sleep 0.01; done)";
  a_.expect_command({"run", "--", "sh", "-c", script, directory_.file("ready"), worker}, 0, "finished");
}

TEST_F(Standbys, TheChildrenOfAProgramThatIsRunDieWithTheCommand) {
  const std::string lock = directory_.file("lock");
  const char* script = R"(exec 3>"$0"; flock 3; sleep 250 & kill -9 $PPID; wait)";
  a_.expect_command({"run", "--", "sh", "-c", script, lock}, -1, "");
  EXPECT_EQ(run({"flock", "--wait", "100", lock, "true"}).status, 0);
}

TEST_F(Standbys, AProgramIsRunOnTheCopyThatHasReplacedTheFiles) {
  start_and_await({&b_});
  wharf::test::Process waiting([&] { execute({WHARF_COMMAND, "cluster", "run", b_.path(), "--", "true"}); });
  await("the command to attach", [&] {
    return std::ranges::any_of(b_.open().attachments(), [&](const auto& each) {
      return std::cmp_equal(each.process_id, waiting.id());
    });
  });
  b_.stop();
  b_.remove_database();
  b_.start();
  b_.await_log(copied, 2);
  a_.expect_command({"demote"}, 0, "is a standby now");
  await("a promotion", [&] { return b_.command({"promote", "--accept-loss"}).status == 0; });
  await("the command to end", [&] { return waiting.poll(); });
}

TEST_F(Standbys, ARelayWaitsForADiskThatFailsAsItStarts) {
  start_and_await({&b_});
  b_.kill();
  workload_.write(primary_, 5);
  {
    const wharf::test::FailingWrites failing(4096);  // which leaves room for what the relay logs
    b_.start();
  }
  b_.await_log("waits for its disk");
  rlimit own{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &own), 0);
  ASSERT_EQ(prlimit(b_.relay_id(), RLIMIT_FSIZE, &own, nullptr), 0);
  workload_.await_newest(b_);
}

// Passes one connection on, until either end closes it.
void forward(const Descriptor& listener, const Site& to, const std::stop_token& stop) {
  const std::optional<Descriptor> caller = accept_from(listener);
  if (!caller) return std::this_thread::sleep_for(std::chrono::milliseconds(10));
  const Descriptor callee = dial(look_up("127.0.0.1:" + Address(to.address()).port).front());
  std::array<pollfd, 2> ends{{{caller->number(), POLLIN, 0}, {callee.number(), POLLIN, 0}}};
  std::array<char, 4096> bytes{};
  while (!stop.stop_requested() && poll(ends.data(), ends.size(), 10) >= 0) {
    for (const size_t from : {0, 1}) {
      if (ends[from].revents == 0) continue;
      const ssize_t size = recv(ends[from].fd, bytes.data(), bytes.size(), 0);
      if (size <= 0 || send(ends[1 - from].fd, bytes.data(), size, MSG_NOSIGNAL) != size)
        throw Refused("it has ended");
    }
  }
}

TEST_F(Standbys, AnAddressThatLedToTheRelayItselfIsTriedAgain) {
  const Port floating;
  a_.relay_options = {"--join", floating.address()};
  start_and_await({&b_});
  const Descriptor listener = listen_on(floating.address());
  std::atomic<Site*> leads_to = &a_;
  std::atomic<bool> was_used = false;
  const std::jthread forwarder([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      try {
        forward(listener, *leads_to, stop);
      } catch (const Refused&) {
        was_used = true;
      }
    }
  });
  await("the relay to reach itself", [&] { return was_used.load(); });
  a_.expect_command({"demote"}, 0, "is a standby now");
  await("a promotion", [&] { return b_.command({"promote", "--accept-loss"}).status == 0; });
  leads_to = &b_;
  a_.await_status(0, "following");
}

TEST_F(Standbys, ACloneWithTheSameNameAndAddressIsRefused) {
  start_and_await({&b_});
  c_.relay_options = {"--join", a_.address(), "--name",
                      "b",      "--address",  "127.0.0.1:" + Address(b_.address()).port};
  c_.start();
  await("a verdict", [&] { return a_.times_logged("already has the name") + c_.times_logged(copied) != 0; });
  EXPECT_NE(a_.times_logged("already has the name"), 0U);
}

TEST_F(Standbys, APrimaryWhoseDiskIsFullListsAndRemovesThemForGood) {
  Site full("full", key_);
  const fs::path folder = fs::path(full.path()).parent_path();
  if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
      mount("none", folder.c_str(), "tmpfs", 0, "size=200m,mode=700") != 0)
    GTEST_SKIP() << "this needs the right to mount";
  const ScopeExit unmount([&]() noexcept { umount2(folder.c_str(), MNT_DETACH); });
  Database::open(full.path()).table("rows");
  full.expect_command({"init", "--lagging"}, 0, "");
  full.start();
  ASSERT_EQ(error_of_a_write(full), std::nullopt);
  full.await_status(1, "there is no standby");
  for (std::ofstream filler(folder / "filler"); filler;) filler << std::string(1 << 16, 'x');
  for (Site* host : {&b_, &c_}) {
    host->relay_options = {"--join", full.address()};
    host->start();
    host->await_log(copied);
    host->kill();
  }
  await("a removal", [&] { return full.command({"remove", "c"}).status == 0; });
  full.kill();
  fs::remove(folder / "filler");
  full.start();
  full.await_status(1, "it waits for b.");
}

TEST_F(Standbys, TheKeptLogGivesWayToACopy) {
  const fs::path folder = fs::path(b_.path()).parent_path();
  if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
      mount("none", folder.c_str(), "tmpfs", 0, "size=200m,mode=700") != 0)
    GTEST_SKIP() << "this needs the right to mount";
  const ScopeExit unmount([&]() noexcept { umount2(folder.c_str(), MNT_DETACH); });
  const auto overwrite = [&](char first, char last) {
    for (char letter = first; letter <= last; ++letter) {
      for (int row = 0; row < 200; ++row)
        primary_.update([&](Transaction& each) {
          each.put(each.create_table("wide"), std::to_string(row), std::string(2000, letter));
        });
      primary_.checkpoint();
    }
  };
  const auto await_same_rows = [&] {
    Database standby = b_.open();
    await("the standby to catch up", [&] {
      Snapshot theirs = primary_.snapshot();
      Snapshot own = standby.snapshot();
      return digest_of_rows(own) == digest_of_rows(theirs);
    });
  };
  start_and_await({&b_});
  overwrite('a', 't');
  await_same_rows();
  a_.stop();
  keep_lease(primary_);
  b_.open().checkpoint();
  b_.signal(SIGSTOP);
  keep_little_log();
  a_.start();
  a_.await_log("listens on", 2);
  overwrite('u', 'z');
  for (std::ofstream filler(folder / "filler"); filler;) filler << std::string(1 << 16, 'x');
  b_.signal(SIGCONT);
  await_same_rows();
  EXPECT_GE(a_.times_logged("sending 'b'"), 2U);
}

}  // namespace
}  // namespace wharf::cluster::test
