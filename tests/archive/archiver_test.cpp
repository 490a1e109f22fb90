// Archivers and databases that are killed, paused, doubled, put back and restored.
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "fixture.h"
#include "wharf/operations.h"

namespace wharf::archive::test {
namespace {

size_t count_of(const std::string& words, const std::string& text) {
  size_t count = 0;
  for (size_t at = 0; (at = text.find(words, at)) != std::string::npos; ++at) ++count;
  return count;
}

class Archivers : public Archive {
 protected:
  size_t periods(size_t gaps = 0) const {
    const std::string output = expect_command({"archive", "verify", place_}, gaps == 0 ? 0 : 1);
    EXPECT_EQ(count_of("GAP  ", output), gaps);
    return count_of("restorable  from", output);
  }
  static void copy_database(const std::string& from, const std::string& to) {
    for (const char* suffix : {"", "-commits", "-note"}) {
      fs::remove(to + suffix);
      if (fs::exists(from + suffix)) fs::copy_file(from + suffix, to + suffix);
    }
  }
};

TEST_F(Archivers, TheStatusAndTheListReachTheVeryPointThatASnapshotHas) {
  const State first = write();
  ASSERT_NE(first.point, first.bare_point) << "its commit has no nonce";
  take_base();
  for (const char* verb : {"list", "verify"})
    expect_command({"archive", verb, place_}, 0, "(" + first.point + "), ");
  expect_command({"archive", "status", path_}, 0, "(" + first.point + ")");
  for (int starts = 0; starts < 2; ++starts) {
    Relay relay(path_, place_);
    await_archived();
    await_status("(" + State(database()).point + ")", 0);
    const State next = write();
    await_status("(" + next.point + ")", 0);
    expect_command({"archive", "status", path_, "--json"}, 0, next.point);
    relay.stop();
    for (const char* verb : {"list", "verify"})
      expect_command({"archive", verb, place_}, 0, "(" + next.point + ")\n");
  }
}

TEST_F(Archivers, TwoThatAreKilledAndPausedAtRandomLeaveNoGap) {
  write(10);
  take_base();
  wharf::test::Random random(1);
  std::array<std::optional<Relay>, 2> relays;
  std::vector<State> states;
  for (int round = 0; round < 80; ++round) {
    std::optional<Relay>& relay = relays.at(random.below(2));
    if (!relay || random.one_in(4)) {
      relay.emplace(path_, place_, Words{"--base-every", "200ms"});
    } else {
      relay->signal(random.one_in(3) ? SIGSTOP : SIGCONT);
    }
    if (const State state = write(4); round % 8 == 7) states.push_back(state);
    std::this_thread::sleep_for(std::chrono::milliseconds(random.below(20)));
  }
  EXPECT_GT(database().stats().log_resets, 3U);
  for (std::optional<Relay>& relay : relays) relay.value().signal(SIGCONT);
  for (std::optional<Relay>& relay : relays) relay.value().stop();
  EXPECT_EQ(periods(), 1U);
  for (const State& state : states) expect_restores(state);
}

TEST_F(Archivers, TakeNoBaseOfTheirOwnForARival) {
  write();
  take_base();
  const std::string saved = directory_.file("saved");
  fs::copy(place_, saved, fs::copy_options::recursive);
  write();
  take_base();
  for (const char* folder : {"/log", "/head"}) {  // as if only the base had been stored
    fs::remove_all(place_ + folder);
    if (fs::exists(saved + folder)) fs::rename(saved + folder, place_ + folder);
  }
  const State idle(database());
  const Relay relay(path_, place_);
  await_archived();
  expect_restores(idle);
}

TEST_F(Archivers, OneThatSleepsPastTheKeptLogReportsAGapAndTakesABase) {
  write();
  const Relay relay(path_, place_, {"--keep-log", "256KiB"});
  await_archived();
  const State before = write();
  await_archived();
  relay.signal(SIGSTOP);
  const State lost = write(100);
  write(300);
  expect_command({"archive", "status", path_, "--max-lag", "0.001"}, 1, "behind");
  relay.signal(SIGCONT);
  await_archived();
  const State after = write();
  await_archived();
  expect_command({"archive", "status", path_}, 0, "gaps         1");
  EXPECT_EQ(periods(1), 2U);
  expect_command(restoring(lost.time), 1, before.point);
  expect_restores(before);
  expect_restores(after);
}

TEST_F(Archivers, GoOnWithoutAGapAfterTheDatabaseHasCrashedAndClosedWithoutThem) {
  write();
  take_base();
  std::vector<State> states;
  for (int round = 0; round < 3; ++round) {
    database_.reset();
    Process([&] {
      write(15);
      raise(SIGKILL);
    }).join();
    states.push_back(write(5));
  }
  database_.reset();
  Relay(path_, place_).stop();
  EXPECT_EQ(files_in("base").size(), 1U);
  for (const State& state : states) expect_restores(state);
}

TEST_F(Archivers, GoOnWithoutAGapAfterCrashesThatFollowACompaction) {
  write();
  take_base();
  database_.reset();
  for (int round = 0; round < 20; ++round) {
    Process([&] {
      if (round == 0) compact(database());
      database().table(std::to_string(round));
      raise(SIGKILL);
    }).join();
  }
  const State state(database());
  Relay relay(path_, place_);
  relay.stop();
  EXPECT_THAT(relay.log(), Not(HasSubstr("there is a gap")));
  expect_restores(state);
}

TEST_F(Archivers, ACompactionWaitsForOneThatIsAtWork) {
  write();
  const Relay relay(path_, place_);
  await_archived();
  const State erased = write(5);
  compact(database());
  expect_restores(erased);
}

TEST_F(Archivers, ACompactionAsksNoneForADatabaseThatKeepsNoLog) {
  write();
  take_base();
  database_.reset();
  expect_command({"restore", path_, "--archive", place_, "--replace"}, 0);
  write(20);
  compact(database());
  database_.reset();
  EXPECT_FALSE(fs::exists(path_ + "-commits"));
}

TEST_F(Archivers, ACompactionSucceedsOnlyIfTheLastCloseCanRemoveTheLog) {
  expect_command({"put", path_, "people", "Ada", "a secret"}, 0);
  take_base();
  expect_command({"del", path_, "people", "Ada"}, 0);
  take_base();
  expect_command({"compact", path_}, 4, "which is behind");  // by the compaction's own commits
  take_base();
  expect_command({"compact", path_}, 0);
  EXPECT_FALSE(fs::exists(path_ + "-commits"));

  expect_command({"put", path_, "people", "Ada", "another"}, 0);
  take_base();
  const std::string moved = directory_.file("moved.db");
  for (const char* ending : {"", "-commits"}) fs::rename(path_ + ending, moved + ending);
  expect_command({"compact", moved}, 4, "whose status is missing");
  expect_command({"archive", "forget", moved}, 0);
  expect_command({"compact", moved}, 0);
  EXPECT_FALSE(fs::exists(moved + "-commits"));
}

TEST_F(Archivers, AStoppedOnesStatusFollowsAChmod) {
  write();
  take_base();
  const auto has_mode = [&](fs::perms mode) {
    return std::ranges::any_of(fs::directory_iterator(directory_.path()),
                               [&](const fs::directory_entry& entry) {
                                 return entry.path().filename().string().starts_with(".port.db-archive-") &&
                                        entry.status().permissions() == mode;
                               });
  };
  for (const fs::perms mode : {fs::perms(0660), fs::perms(0600)}) {
    fs::permissions(path_, mode);
    write();
    await("the status to follow", [&] { return has_mode(mode); });
  }
}

TEST_F(Archivers, ARestoreIsAsPrivateAsItsBaseThoughTheLogIsNot) {
  write();
  take_base();
  write();
  Relay(path_, place_).stop();
  for (const std::string& file : files_in("")) fs::permissions(file, fs::perms(0644));
  for (const std::string& file : files_in("base")) fs::permissions(file, fs::perms(0600));
  const mode_t before = umask(022);
  expect_command(restoring("latest"), 0);
  umask(before);
  EXPECT_EQ(fs::status(restored_).permissions(), fs::perms(0600));
}

TEST_F(Archivers, ACompactedDatabaseKeepsItsLogUntilEveryArchiveHasIt) {
  const std::string other_place = directory_.file("other");
  write();
  take_base();
  expect_command({"archive", "base", path_, other_place}, 0);
  const State before = write(5);
  EXPECT_THAT([&] { compact(database()); },
              testing::ThrowsMessage<Error>(HasSubstr("was compacted, but its log keeps")));
  database_.reset();
  Relay(path_, other_place).stop();
  EXPECT_TRUE(fs::exists(path_ + "-commits"));
  Relay(path_, place_).stop();
  EXPECT_FALSE(fs::exists(path_ + "-commits"));

  const State after = write(5);
  Relay(path_, place_).stop();
  EXPECT_EQ(periods(), 1U);
  expect_restores(before);
  expect_restores(after);
}

// timeout(1) sends it to its child, and then to their whole group.
TEST_F(Archivers, StoreTheLastMomentsThoughSigtermComesTwice) {
  write();
  Relay relay(path_, place_, {"--archive-every", "1h"});
  await("a base", [&] { return count_of("took a base", relay.log()) == 1; });
  const State last = write();
  for (int times = 0; times < 20; ++times) {
    relay.signal(SIGTERM);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  relay.stop();
  expect_restores(last);
}

TEST_F(Archivers, RefuseAMissingDatabaseAndSayHowToMakeIt) {
  const Finished finished = run({WHARF_RELAY, path_, "--archive", place_});
  EXPECT_EQ(finished.status, 1);
  EXPECT_THAT(finished.output, HasSubstr("no such database; check the path, or first run"));
  EXPECT_FALSE(fs::exists(place_));
}

TEST_F(Archivers, GoOnFromABaseIfTheHeadIsLost) {
  write();
  take_base();
  fs::remove(place_ + "/head/head");
  const State state = write(3);
  write(3);
  Relay(path_, place_).stop();
  expect_restores(state);
}

TEST_F(Archivers, WriteALostObjectAgainFromTheKeptLog) {
  write();
  take_base();
  std::vector<State> states;
  for (int round = 0; round < 3; ++round) {
    states.push_back(write(3));
    Relay(path_, place_).stop();
  }
  fs::remove(files_in("log").at(1));
  const Relay relay(path_, place_);
  await("a repair",
        [&] { return count_of("filled a gap", relay.log()) + count_of("took a base", relay.log()) != 0; });
  for (const State& state : states) expect_restores(state);
  EXPECT_EQ(files_in("log").size(), 3U);
}

TEST_F(Archivers, KeepBothHistoriesOfADatabaseThatIsPutBack) {
  write(10);
  database_.reset();
  copy_database(path_, directory_.file("unarchived"));
  take_base();
  const State shared = write(10);
  database_.reset();
  copy_database(path_, directory_.file("archived"));
  std::vector<State> states{shared, write(30)};
  Relay(path_, place_).stop();
  for (const char* copy : {"archived", "unarchived"}) {
    database_.reset();
    copy_database(directory_.file(copy), path_);
    Relay relay(path_, place_);
    await_archived();
    states.push_back(write(5));
    relay.stop();
    expect_restores("latest", states.back());
  }
  EXPECT_EQ(periods(), 3U);
  expect_command({"archive", "list", place_}, 0, "went its own way after " + shared.point);
  for (const State& state : states) expect_restores(state);
}

TEST_F(Archivers, KeepTheIdleTimeAtTheEndOfAHistoryThatIsLeft) {
  write();
  database_.reset();
  copy_database(path_, directory_.file("copy"));
  take_base();
  write();
  Relay(path_, place_).stop();
  const State idle(database());
  Relay(path_, place_).stop();
  database_.reset();
  copy_database(directory_.file("copy"), path_);
  take_base();
  expect_restores(idle);
}

TEST_F(Archivers, KeepTheIdleTimeAfterTheBaseThatEndsAHistory) {
  write();
  database_.reset();
  copy_database(path_, directory_.file("copy"));
  write();
  take_base();
  const State idle(database());
  Relay(path_, place_).stop();
  database_.reset();
  copy_database(directory_.file("copy"), path_);
  take_base();
  expect_restores(idle);
  EXPECT_EQ(files_in("base").size(), 2U);
}

TEST_F(Archivers, SeeNoGapIfTheDatabaseIsRestoredToAnEarlyMomentAndThenToALaterOne) {
  write(5);
  take_base();
  const std::array states{write(5), write(5)};
  write(5);
  Relay(path_, place_).stop();
  for (const State& state : states) {
    database_.reset();
    expect_command({"restore", path_, "--replace", "--archive", place_, "--until", state.point}, 0);
    take_base();
  }
  EXPECT_EQ(periods(), 3U);
}

TEST_F(Archivers, ATimeAtWhichTwoCopiesWereInUseIsAmbiguous) {
  write(10);
  take_base();
  database_.reset();
  const std::string twin_path = directory_.file("twin.db");
  copy_database(path_, twin_path);
  Database twin = Database::open(twin_path);
  workload_.write(twin, 3);
  const State twins(twin), own = write(3);
  Relay(twin_path, place_).stop();
  Relay(path_, place_).stop();
  EXPECT_THAT(expect_command(restoring(own.time), 2, "ambiguous"),
              AllOf(HasSubstr(own.point), HasSubstr(twins.point)));
  expect_restores(own.point, own);
  expect_restores(twins.point, twins);
}

TEST_F(Archivers, ARestoredDatabaseGoesOnInTheSamePlace) {
  write(10);
  take_base();
  std::vector<State> states{write(10)};
  const std::string backup = directory_.file("backup");
  expect_command({"backup", path_, backup}, 0);
  for (const Words& source : {Words{"--archive", place_, "--until", states[0].time}, Words{backup}}) {
    states.push_back(write(20));
    Relay(path_, place_).stop();
    database_.reset();
    Words words{"restore", path_, "--replace"};
    words.insert(words.end(), source.begin(), source.end());
    expect_command(words, 0);
    Relay relay(path_, place_);
    await_archived();
    states.push_back(write(3));
    relay.stop();
    expect_restores("latest", states.back());
  }
  for (const State& state : states) expect_restores(state);
}

TEST_F(Archivers, RefuseAnotherDatabasesArchiveAndChangeNeither) {
  write();
  take_base();
  const std::string other = directory_.file("other.db");
  create_small(other).table("rows");
  const auto before = std::pair(files_in(""), file_text(other));
  const Finished finished = run({WHARF_RELAY, other, "--archive", place_});
  EXPECT_EQ(finished.status, 2);
  EXPECT_THAT(finished.output, HasSubstr("is the archive of another database"));
  EXPECT_TRUE(std::pair(files_in(""), file_text(other)) == before);
}

TEST_F(Archivers, KnowARestoredCopyAgainAfterItHasTakenAnIncrement) {
  const std::string full = directory_.file("full"), next = directory_.file("next"),
                    spare = directory_.file("spare");
  write();
  expect_command({"backup", path_, full}, 0);
  const State later = write();
  expect_command({"backup", path_, next, "--since", full}, 0);
  for (const std::string& backup : {full, next}) {
    expect_command({"restore", spare, backup}, 0);
    expect_command({"archive", "base", spare, place_}, 0, "took a base");
  }
  expect_restores("latest", later);
  expect_command({"archive", "base", path_, place_}, 2, "is the archive of another database");
}

TEST_F(Archivers, StopWritingToAPlaceThatWasGivenToAnotherDatabase) {
  write();
  const std::string other = directory_.file("other.db"), others_place = directory_.file("others");
  create_small(other).table("rows");
  expect_command({"archive", "base", other, others_place}, 0);
  const Relay relay(path_, place_, {"--archive-every", "1h"});
  await("a base", [&] { return count_of("took a base", relay.log()) == 1; });
  fs::remove_all(place_);
  fs::rename(others_place, place_);
  write();
  relay.signal(SIGTERM);
  await_status("is the archive of another database", 1);
  EXPECT_THAT(files_in("log"), testing::IsEmpty());
}

TEST_F(Archivers, ShowAFailureUntilItHasPassed) {
  write();
  take_base();
  std::ofstream(place_ + "/log") << "in the way";
  const State state = write();
  const Relay relay(path_, place_);
  await_status("the archiver is failing", 1);
  expect_command({"archive", "status", path_}, 1, place_ + "/log");
  EXPECT_THAT(expect_command({"archive", "status", path_, "--prometheus"}, 0),
              testing::ContainsRegex("wharf_archive_errors_total.place=.*. [1-9]"));
  fs::remove(place_ + "/log");
  await_archived();
  expect_command({"archive", "status", path_}, 0, "last error");
  expect_restores(state);
}

TEST_F(Archivers, BeginAgainInAPlaceThatWasEmptied) {
  const State state = write(5);
  const Relay relay(path_, place_);
  await_archived();
  fs::rename(place_, directory_.file("moved"));
  await("a new base", [&] { return count_of("took a base", relay.log()) == 2; });
  expect_restores("latest", state);
}

// The archiver itself leaves such a head, if the place is emptied between its look and its write.
TEST_F(Archivers, BeginAgainInAPlaceThatHasOnlyTheirHeadLeft) {
  write(5);
  const Relay relay(path_, place_);
  await_archived();
  for (const char* folder : {"base", "pages", "database"}) fs::remove_all(place_ + "/" + folder);
  const State state = write(5);
  await("a new base", [&] { return count_of("took a base", relay.log()) == 2; });
  await_archived();
  expect_restores("latest", state);
  EXPECT_EQ(files_in("database").size(), 1U);
}

TEST_F(Archivers, ThatAreRootLeaveAnArchiveOfTheDatabasesOwnerToThatUser) {
  constexpr uid_t user = 4001;
  const auto expect_owner = [&](uid_t owner) {
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(place_)) {
      struct stat status {};
      ASSERT_EQ(stat(entry.path().c_str(), &status), 0);
      EXPECT_EQ(status.st_uid, owner) << entry.path();
    }
  };
  write();
  database_.reset();
  if (geteuid() != 0 || chown(path_.c_str(), user, user) != 0) GTEST_SKIP() << "this needs root";
  take_base();
  expect_owner(0);

  fs::remove_all(place_);
  fs::create_directory(place_);
  ASSERT_EQ(chown(place_.c_str(), user, user), 0);
  take_base();
  expect_owner(user);
}

TEST_F(Archivers, MakeNothingMoreReadableThanTheDatabase) {
  database();
  for (const fs::perms mode : {fs::perms(0600), fs::perms(0640)}) {
    fs::permissions(path_, mode);
    fs::remove_all(place_);
    take_base();
    const State state = write();
    take_base();
    expect_restores("latest", state);
    for (const std::string& file : files_in(""))
      EXPECT_EQ(fs::status(file).permissions() & ~mode, fs::perms::none) << file;
    EXPECT_EQ(fs::status(restored_).permissions() & ~mode, fs::perms::none);
  }
}

TEST_F(Archivers, AForgottenArchiveLeavesTheDatabaseOneFile) {
  write();
  take_base();
  database_.reset();
  EXPECT_TRUE(fs::exists(path_ + "-commits"));
  expect_command({"archive", "forget", path_}, 0);
  EXPECT_FALSE(fs::exists(path_ + "-commits"));
  expect_command({"archive", "status", path_}, 1, "has had an archiver");
}

}  // namespace
}  // namespace wharf::archive::test
