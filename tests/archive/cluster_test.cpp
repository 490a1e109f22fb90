// An archive that a cluster's hosts keep.
#include "api/state.h"
#include "archive/catalog.h"
#include "files/archive_status.h"
#include "fixture.h"
#include "net/sockets.h"
#include "support/roll_call.h"

namespace wharf::archive::test {
namespace {

class ClusterArchive : public Archive {
 protected:
  ClusterArchive() { path_ = a_.path(); }

  // It leaves them stopped.
  void archive_both() {
    // As they call themselves, or the primary would make a commit of its own to list them by these.
    const std::string join = "127.0.0.1:" + cluster::Address(a_.address()).port +
                             ",127.0.0.1:" + cluster::Address(b_.address()).port;
    for (Site* host : {&a_, &b_}) {
      host->relay_options = {"--join", join, "--archive", place_, "--archive-every", "20ms"};
      host->start();
    }
    workload_.await_newest(b_);
    await_archived();
    a_.stop();
    b_.stop();
  }

  std::string key_ = directory_.file("key");
  Site a_{"a", key_};
  Site b_{"b", key_};
};

TEST_F(ClusterArchive, GoesOnFromALoneDatabasesAndHasThePrimarysTimesThoughAStandbyLagged) {
  write(5);
  take_base();
  std::vector<State> states{write(5)};
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "is a primary now");
  b_.relay_options = {"--join", a_.address()};
  a_.start();
  b_.start();
  workload_.await_newest(b_);
  b_.stop();
  Relay(path_, place_).stop();

  for (int round = 0; round < 3; ++round) states.push_back(write(5));
  path_ = b_.path();
  const Relay relay(path_, place_);
  await_status("may lack its cluster's latest commits", 1);
  b_.start();
  await_archived();
  for (const State& state : states) expect_restores(state);
  EXPECT_EQ(Database::open(restored_).role().role, Role::lone);
  EXPECT_EQ(files_in("base").size(), 1U);
}

TEST_F(ClusterArchive, HasTheGapThatANewStandbyLeftFilledByAHostThatKeptThoseCommits) {
  write(5);
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "is a primary now");
  a_.start();
  const Relay primarys(path_, place_);
  await_archived();
  primarys.signal(SIGSTOP);
  std::vector<State> states{write(5), write(5)};
  b_.relay_options = {"--join", a_.address(), "--archive", place_, "--archive-every", "10ms"};
  b_.start();
  b_.await_log("there is a gap");
  b_.await_log("took a base");
  primarys.signal(SIGCONT);
  states.push_back(write(5));
  // An archiver that was paused inside a round stores those commits without calling them a gap.
  await("the gap to be filled", [&] {
    return run({WHARF_COMMAND, "archive", "verify", place_}).status == 0;
  });
  await_archived();
  for (const State& state : states) expect_restores(state);
  expect_restores("latest", states.back());
}

TEST_F(ClusterArchive, TakesTheLatestCommitFromThePrimaryThatAnOldOneGaveWayTo) {
  write(5);
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "is a primary now");
  archive_both();
  keep_lease(database());
  const State given_up = write();
  Database program = a_.open();  // so that host has no cause to doubt its place
  database_.reset();
  path_ = b_.path();
  (void)database();  // so that the promotion's session lasts
  b_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
  keep_lease(database());
  const State newest = write();
  take_base();
  expect_command({"archive", "base", a_.path(), place_}, 0);
  program.close();
  expect_command(restoring("latest"), 2, given_up.point);  // either may be a copy for a drill

  b_.start();
  a_.start();
  a_.await_log("parted");
  a_.await_log("archiving", 2);
  a_.stop();
  b_.stop();
  expect_restores("latest", newest);
  expect_command({"archive", "prune", place_, "--keep", "0s"}, 0, "2 histories");
  expect_restores(given_up.point, given_up);
  expect_restores("latest", newest);
}

TEST_F(ClusterArchive, TakesNoReplacedPrimaryForItsSuccessorsSuccessor) {
  write(5);
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "is a primary now");
  archive_both();
  keep_lease(database());
  Database program = a_.open();  // so that host has no cause to doubt its place
  database_.reset();
  path_ = b_.path();
  (void)database();
  b_.expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
  keep_lease(database());
  write();
  take_base();
  database_.reset();
  b_.expect_command({"remove", "a"}, 0, "");
  b_.expect_command({"leave"}, 0, "");
  const State newest = write();
  take_base();

  database_.reset();
  path_ = a_.path();
  keep_lease(database());
  write();
  take_base();
  expect_command(restoring("latest"), 2, newest.point);
  // As if the successor had stepped down for a primary whose clock had given it a higher epoch.
  const std::unique_ptr<Store> store = open_store({place_});
  const Status status = read_statuses(b_.path()).at(0);
  for (const ReignName& reign : names_in<ReignName>(*store))
    put_object(*store, spelled(YieldName{reign.epoch, {status.figures.last.number, status.last_digest}}), {});
  expect_command(restoring("latest"), 2, newest.point);
  expect_command({"archive", "prune", place_, "--keep", "0s"}, 0, "2 histories");
  write();
  take_base();
  expect_command({"archive", "prune", place_, "--keep", "0s"}, 0, "2 histories");
  expect_command(restoring("latest"), 2, newest.point);
  expect_restores(newest.point, newest);
}

TEST_F(ClusterArchive, TellsAnotherClusterOnItsMachineByTheKey) {
  Site other("other", directory_.file("other key"));
  write(5);
  database_.reset();
  fs::copy(a_.path(), other.path());
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "is a primary now");
  archive_both();
  pass_roll_call(database());
  keep_lease(database());
  const State last = write();
  take_base();

  database_.reset();
  path_ = other.path();
  other.expect_command({"init", "--lagging", "--key-out", directory_.file("other key")}, 0,
                       "is a primary now");
  other.start();
  write();
  take_base();
  write();
  take_base();
  expect_command(restoring("latest"), 2, last.point);
}

TEST_F(ClusterArchive, ThatIsAnotherDatabasesStopsNoRelay) {
  const std::string other = directory_.file("other.db");
  create_small(other).table("rows");
  expect_command({"archive", "base", other, place_}, 0);
  write(5);
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "is a primary now");
  a_.relay_options = {"--archive", "s4://mistyped"};
  EXPECT_EQ(a_.run_relay().status, 2);

  a_.relay_options = {"--archive", place_, "--archive-every", "20ms"};
  b_.relay_options = {"--join", a_.address()};
  a_.start();
  a_.await_log("is the archive of another database");
  b_.start();
  b_.await_log("copied the database");  // since to list it is a commit too
  const State state = write(5);
  workload_.await_newest(b_);
  await_status("is the archive of another database", 1);

  fs::rename(place_, directory_.file("moved"));
  await_archived();
  expect_restores("latest", state);
}

TEST_F(ClusterArchive, HasEveryConfirmedCommitAndNoOtherAcrossFailovers) {
  const EtcdServer etcd;
  Site c{"c", key_};
  const std::array hosts{&a_, &b_, &c};
  create_small(path_).table("rows");
  take_base();
  a_.expect_command({"init", "--key-out", key_, "--etcd", etcd.options().endpoints.front()}, 0, "");
  for (Site* host : hosts) {
    host->relay_options = {"--join", a_.address(), "--archive", place_, "--archive-every", "20ms"};
    host->start();
  }
  const auto write_on_primary = [&](const Site* but) {
    std::optional<std::pair<Site*, State>> done;
    await("a commit", [&] {
      for (Site* host : hosts) try {
          Database database = host->open();
          // As on machines of their own, so that each failover is a change of boot.
          Database::State::engine_behind(database).handle().log().region()->node.boot.store(
              checksum(host->path()));
          if (host == but || database.role().role != Role::primary) continue;
          workload_.write(database, 5);
          return done.emplace(host, State(database)), true;
        } catch (const Error& error) {
          EXPECT_THAT(error.code(), testing::AnyOf(Errc::not_primary, Errc::outcome_unknown)) << error.what();
        }
      return false;
    });
    return done.value();
  };

  std::vector<State> states;
  for (int round = 0; round < 2; ++round) {
    for (Site* host : hosts) host->await_status(0, "voters    a, b, c");
    const auto [primary, state] = write_on_primary(nullptr);
    // This archiver sees a commit that is durable on its host, and that the others will never have.
    const Relay beside(primary->path(), place_);
    Database cut_off =
        Database::open(primary->path(), {.timeout = std::chrono::milliseconds(1500), .local_reads = true});
    primary->kill();
    EXPECT_THROW(cut_off.table("never confirmed"), Error);
    states.insert(states.end(), {state, write_on_primary(primary).second});
    primary->start();
  }
  for (Site* host : hosts) host->await_status(0, "voters    a, b, c");
  await_archived();
  for (const State& state : states) expect_restores(state);
  EXPECT_THAT(expect_command({"archive", "verify", place_}, 0), Not(HasSubstr("its own way")));
}

}  // namespace
}  // namespace wharf::archive::test
