// Which commit a restore gives, and what it says when it cannot.
#include <thread>

#include "archive/catalog.h"
#include "archive/objects.h"
#include "fixture.h"
#include "formats/points.h"
#include "history/tokens.h"

namespace wharf::archive::test {
namespace {

TEST_F(Archive, RestoresEachMomentByItsTimePointNumberOrPosition) {
  database();
  Relay relay(path_, place_, {"--base-every", "100ms"});
  await_archived();
  std::vector<State> states{State(database())};
  for (int round = 0; round < 10; ++round) states.push_back(write(12));
  relay.stop();
  EXPECT_EQ(database().role().role, Role::lone);
  for (const State& state : states) {
    expect_restores(state);
    expect_restores("position:" + std::to_string(state.position), state);
  }
  expect_restores("commit:" + states[3].point.substr(0, states[3].point.find('@')), states[3]);
  expect_restores("latest", states.back());
  expect_command(restoring("2001-01-01 00:00Z"), 1, "The earliest moment to be had is");
  expect_command(restoring("2201-01-01 00:00Z"), 1, states.back().point);
  expect_command(restoring("1799420520"), 2, "could be a position or a time");
}

TEST_F(Archive, RestoresToATicketOrToThePositionThatACommitReturned) {
  const Table table = database().table("rows");
  take_base();
  const auto put = [&](const char* value) { return [=](Transaction& txn) { txn.put(table, "key", value); }; };
  const Position position = database().update(put("first"));
  const State first(database());
  const Ticket ticket = database().update_deferred(put("second"));
  const State second(database());
  write();
  take_base();
  expect_restores("position:" + std::to_string(position), first);
  expect_restores(std::to_string(ticket.token), second);
  // As if it were of a commit that was undone when the machine was rolled back with its memory.
  Point namesake = cli::try_parse_point(second.point).value();
  namesake.epoch ^= 1;
  fs::remove(restored_);
  expect_command(restoring(cli::point_text(namesake)), 1, "rolled back");
  EXPECT_FALSE(fs::exists(restored_));
}

TEST_F(Archive, StartsBesideBusyWritersAndTheRestoredDatabaseTakesWrites) {
  const Table counts = database().table("busy");
  std::optional<Relay> relay;
  {
    const auto count = [&](const std::stop_token& stop) {
      while (!stop.stop_requested())
        database().update([&](Transaction& txn) { txn.add(counts, "count", 1); });
    };
    relay.emplace(path_, place_);
    const std::jthread one(count), other(count);
    await_archived();
    await_archived();
  }
  const State last(database());
  expect_restores("now", last);
  Database restored = Database::open(restored_);
  workload_.write(restored, 40);
}

TEST_F(Archive, LeavesAFileThatExistsOrIsInUse) {
  write();
  take_base();
  expect_command({"restore", path_, "--archive", place_, "--replace"}, 4, "is in use");
  database_.reset();
  expect_command({"restore", path_, "--archive", place_}, 2, "exists");
  expect_command({"restore", restored_, "--archive", directory_.file("")}, 1, "holds no archive");
  expect_command({"restore", restored_, "--archive", "gs://bucket"}, 2, "is no place for an archive");
}

class ThreeObjects : public Archive {
 protected:
  ThreeObjects() {
    write(20);
    take_base();
    for (int object = 0; object < 3; ++object) {
      states_.push_back(write(3));
      states_.push_back(write(3));
      Relay(path_, place_).stop();
    }
    logs_ = files_in("log");
    EXPECT_EQ(logs_.size(), 3U);
  }

  std::vector<State> states_;
  std::vector<std::string> logs_;
};

TEST_F(ThreeObjects, AMissingOneIsAGapWhoseEdgesAreNamed) {
  take_base();
  fs::remove(logs_[1]);
  for (const State& lost : {states_[2], states_[4]}) {
    const std::string ticket = std::to_string(token_of(cli::try_parse_point(lost.bare_point).value(), 0));
    for (const std::string& until :
         {lost.time, lost.point, ticket, "position:" + std::to_string(lost.position)})
      EXPECT_THAT(expect_command(restoring(until), 1, states_[1].point), HasSubstr(states_[5].point));
  }
  EXPECT_FALSE(fs::exists(restored_));
  expect_restores(states_[1]);
  expect_restores(states_[5]);
}

TEST_F(ThreeObjects, ABaseThatLastedForNoMillisecondIsNamedByItsPointAlone) {
  fs::remove(logs_[0]);
  const BaseName base = parse<BaseName>(fs::relative(files_in("base").at(0), place_).string()).value();
  if (base.times.high != base.times.low)
    move_to_reach(*open_store({.place = place_}), base, {.time = base.times.low}, 1);
  const std::string point =
      cli::point_text(Catalog(*open_store({.place = place_})).point_of(base.commit, base.tag));
  expect_command(restoring(states_[0].time), 1, "to be had is " + point);
  expect_command(restoring(point), 0);
}

TEST_F(ThreeObjects, AnyMissingOneFailsAVerificationThoughALaterBaseIsWhole) {
  take_base();
  for (const std::string& log : logs_) {
    fs::rename(log, directory_.file("aside"));
    EXPECT_THAT(expect_command({"archive", "verify", place_}, 1),
                testing::ContainsRegex("GAP .* to .*" + states_[5].point));
    expect_command({"archive", "list", place_, "--json"}, 0, "\"gaps\": [\n");
    fs::rename(directory_.file("aside"), log);
  }
  expect_command({"archive", "verify", place_}, 0);
}

TEST_F(ThreeObjects, AMissingLastOneIsNotTakenForTheEnd) {
  fs::remove(logs_[2]);
  expect_command(restoring("latest"), 1, states_[3].point);
  expect_command({"archive", "verify", place_}, 1, "gap");
}

TEST_F(ThreeObjects, ADamagedOneIsNamedWithTheLastMomentBeforeIt) {
  spoil(logs_[1]);
  for (const std::string& until : {states_[2].time, states_[3].point, std::string("latest")})
    EXPECT_THAT(expect_command(restoring(until), 3, logs_[1]), HasSubstr(states_[1].point));
  expect_command({"archive", "verify", place_}, 3, logs_[1]);
  expect_restores(states_[1]);
}

TEST_F(ThreeObjects, OneUnderAnothersNameIsDamaged) {
  fs::copy_file(logs_[0], logs_[1], fs::copy_options::overwrite_existing);
  expect_command(restoring("latest"), 3, logs_[1]);
}

TEST_F(ThreeObjects, AnOlderBaseStandsInForADamagedOneAndIsNotPruned) {
  const std::vector<std::string> older = files_in("pages");
  take_base();
  for (const std::string& part : files_in("pages")) {
    if (std::ranges::count(older, part) == 0) spoil(part);
  }
  expect_command({"archive", "prune", place_, "--keep", "0s"}, 0, "removed 0 objects");
  expect_command(restoring("latest"), 0, "did without");
  expect_restores("latest", states_[5]);
}

TEST_F(ThreeObjects, ADamagedHeadCostsNothing) {
  spoil(place_ + "/head/head");
  expect_restores("latest", states_[5]);
  const State next = write();
  Relay(path_, place_).stop();
  expect_restores(next);
  EXPECT_EQ(files_in("log").size(), 4U);
}

TEST_F(Archive, VerifyReadsTheHeadAndTheDatabasesName) {
  write();
  take_base();
  for (const char* folder : {"head", "database"}) {
    const std::string file = files_in(folder).at(0);
    spoil(file);
    expect_command({"archive", "verify", place_}, 3, file);
  }
  take_base();
  expect_command({"archive", "verify", place_}, 0);
}

TEST_F(Archive, VerifyReadsTheNotesOfClocks) {
  write();
  take_base();
  const std::string file = files_in("boot").at(0);
  spoil(file);
  expect_command({"archive", "verify", place_}, 3, file);
}

TEST_F(Archive, TakesNoZoneAfterASlashForUtc) {
  write();
  take_base();
  expect_command(restoring("2020-01-08 14:02/CET"), 2, "time zone");
}

}  // namespace
}  // namespace wharf::archive::test
