// Copies of a database that share its place, and who may give up its kept log.
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "api/state.h"
#include "archive/log_streamer.h"
#include "files/archive_status.h"
#include "fixture.h"
#include "support/roll_call.h"
#include "wharf/operations.h"

namespace wharf::archive::test {
namespace {

class Copies : public Archive {
 protected:
  Copies() {
    fs::create_directory(directory_.file("live"));
    path_ = directory_.file("live/port.db");
  }
  void use(const std::string& path) {
    database_.reset();
    path_ = path;
  }
  void copy(const char* from, const char* to) {
    database_.reset();
    fs::remove_all(directory_.file(to));
    fs::create_directory(directory_.file(to));
    for (const fs::directory_entry& entry : fs::directory_iterator(directory_.file(from))) {
      if (entry.is_regular_file()) fs::copy(entry, directory_.file(to));
    }
  }
};

TEST_F(Copies, OneThatIsPutBackAnswersForNoTimeBeforeThat) {
  write();
  take_base();
  copy("live", "old");
  const State pruned = write();
  write();
  take_base();
  expect_command({"archive", "prune", place_, "--keep", "0s"}, 0);
  const State kept = write();
  Relay(path_, place_).stop();
  copy("old", "live");
  take_base();
  expect_command(restoring(pruned.time), 1);
  expect_restores(kept);
}

TEST_F(Copies, OneThatIsOnlyLookedAtNeitherPassesForTheLatestNorPrunesIt) {
  const State early = write();
  take_base();
  const State last = write();
  Relay(path_, place_).stop();
  const std::string staging = directory_.file("staging.db");
  expect_command({"restore", staging, "--archive", place_, "--until", early.point}, 0);
  expect_command({"archive", "base", staging, place_}, 0);
  expect_command(restoring("latest"), 2, last.point);
  expect_command({"archive", "prune", place_, "--keep", "0s"}, 0);
  expect_restores(last.point, last);
}

TEST_F(Archive, ABaseLeavesTheSizeOfTheKeptLog) {
  write();
  Relay(path_, place_, {"--keep-log", "256KiB"}).stop();
  take_base();
  write(400);
  expect_command({"archive", "base", path_, place_}, 0, "there is a gap");
}

TEST_F(Archive, StatusVouchesForNoDatabaseThatHasReplacedItsOwn) {
  const Words status{"archive", "status", path_, "--max-lag", "3600"};
  write();
  take_base();
  database_.reset();
  expect_command({"restore", path_, "--replace", "--archive", place_}, 0);
  write();
  expect_command(status, 1, "has been replaced");
  take_base();
  expect_command(status, 0);
}

TEST_F(Archive, WhoseStatusCannotBeReadCountsAsBehind) {
  write();
  take_base();
  for (const fs::directory_entry& entry : fs::directory_iterator(fs::path(path_).parent_path())) {
    if (entry.path().filename().string().starts_with(".port.db-archive-")) fs::resize_file(entry, 0);
  }
  const State lacked = write();
  write();
  EXPECT_THAT([&] { compact(database()); },
              testing::ThrowsMessage<Error>(HasSubstr("was compacted, but its log keeps")));
  database_.reset();
  expect_command({"archive", "base", path_, directory_.file("other")}, 0);
  expect_command({"archive", "status", path_}, 1, "cannot be read");
  take_base();
  expect_restores(lacked);
}

TEST_F(Archive, IsNotForgottenWhileItsArchiverLives) {
  write();
  Relay relay(path_, place_);
  await_archived();
  expect_command({"archive", "forget", path_}, 4, "still has an archiver");
  relay.stop();
  expect_command({"archive", "forget", path_}, 0);
}

TEST_F(Archive, InAFolderFollowsNoUsersLinkToRootsFiles) {
  write();
  take_base();
  const std::string link = place_ + "/head", roots = directory_.file("roots");
  fs::rename(link, roots);
  std::ofstream(roots + "/head") << "a program";
  fs::create_symlink(roots, link);
  if (geteuid() != 0 || lchown(link.c_str(), 4001, 4001) != 0) GTEST_SKIP() << "this needs root";
  EXPECT_THAT(run({WHARF_COMMAND, "archive", "base", path_, place_}).output, HasSubstr("symbolic link"));
  EXPECT_EQ(file_text(roots + "/head"), "a program");
}

TEST_F(Archive, GetsTheLastCommitsOfAHostThatLeftItsCluster) {
  write();
  expect_command({"cluster", "init", path_, "--lagging", "--key-out", directory_.file("key")}, 0);
  take_base();
  const State lacked = write();
  database_.reset();
  expect_command({"cluster", "leave", path_}, 0);
  write();
  take_base();
  expect_restores(lacked.point, lacked);
}

TEST_F(Archive, GetsTheCommitsInALogThatMustTakeNoNewRows) {
  write();
  take_base();
  for (const bool is_sticky : {false, true}) {
    const State lacked = write();
    database_.reset();
    if (is_sticky) fs::permissions(directory_.path(), fs::perms::all | fs::perms::sticky_bit);
    const std::string log = path_ + "-commits", theirs = directory_.file(is_sticky ? "open" : "theirs");
    fs::permissions(log, fs::perms::all);
    fs::create_hard_link(log, theirs);
    database().update(
        [&](Transaction& txn) { txn.put(txn.create_table("new"), theirs, "not for " + theirs); });
    EXPECT_THAT(file_text(theirs), Not(HasSubstr("not for " + theirs)));
    take_base();
    expect_restores(lacked);
  }
}

TEST_F(Copies, AnUndoneHistoryDoesNotBecomeTheLatestByPruning) {
  const State good = write();
  take_base();
  write();
  take_base();
  database_.reset();
  expect_command({"restore", path_, "--replace", "--archive", place_, "--until", good.point}, 0);
  take_base();
  expect_command({"archive", "prune", place_, "--keep", "0s"}, 0, "2 histories");
  expect_command(restoring("latest"), 2, good.point);
}

TEST_F(Copies, OneWhoseOwnCommitsAreAllInItsBaseTakesOver) {
  const State good = write();
  take_base();
  const State bad = write(20);
  take_base();
  database_.reset();
  expect_command({"restore", path_, "--replace", "--archive", place_, "--until", good.point}, 0);
  const State mended = write();
  take_base();
  expect_restores("latest", mended);
  expect_command({"archive", "prune", place_, "--keep", "0s"}, 0);
  expect_command(restoring(bad.point), 1);
}

TEST_F(Copies, OneThatWasWrittenBesideTheDatabaseDoesNotTakeOverByALaterBase) {
  const std::string staging = directory_.file("staging.db"), live = path_;
  for (const int commits : {1, 40}) {  // so that its number is below the archive's end, or past it
    const State early = write();
    take_base();
    expect_command({"restore", staging, "--replace", "--archive", place_, "--until", early.point}, 0);
    use(staging);
    write(commits);
    use(live);
    const State last = write(20);
    take_base();
    expect_command({"archive", "base", staging, place_}, 0);
    expect_command(restoring("latest"), 2, last.point);
    expect_command({"archive", "prune", place_, "--keep", "0s"}, 0);
    expect_restores(last.point, last);
    fs::remove_all(place_);
  }
}

TEST_F(Copies, APlainOneWithMoreCommitsNeitherPassesForTheLatestNorPrunesIt) {
  const std::string other = directory_.file("other/port.db"), live = path_;
  for (const bool is_lineage_damaged : {false, true}) {
    write();
    copy("live", "other");
    use(other);
    expect_command({"archive", "forget", other}, 0);
    write(40);
    use(live);
    take_base();
    const State last = write(3);
    take_base();
    expect_command({"archive", "base", other, place_}, 0);
    if (is_lineage_damaged) std::ranges::for_each(files_in("lineage"), spoil);
    expect_command(restoring("latest"), is_lineage_damaged ? 3 : 2, last.point);
    expect_command({"archive", "prune", place_, "--keep", "0s"}, 0, "2 histories");
    expect_restores(last.point, last);
    fs::remove_all(place_);
  }
}

TEST_F(Copies, OneBaseOfOneThatWasRestoredElsewherePrunesNoHistory) {
  const std::string staging = directory_.file("staging.db"), live = path_;
  for (const int commits : {1, 40}) {
    const State early = write();
    take_base();
    const State last = write(20);
    take_base();
    expect_command({"restore", staging, "--replace", "--archive", place_, "--until", early.point}, 0);
    use(staging);
    const State staged = write(commits);
    take_base();
    use(live);
    EXPECT_THAT(expect_command(restoring("latest"), 2, last.point), HasSubstr(staged.point));
    fs::remove_all(place_ + "/original");  // as if the copy were on another host
    expect_restores("latest", staged);
    expect_command({"archive", "prune", place_, "--keep", "0s"}, 0, "2 histories");
    expect_restores(last.point, last);
    fs::remove_all(place_);
  }
}

TEST_F(Copies, OneThatCommitsTakesOverOnlyOnceItsOriginalHasGone) {
  const std::string live = path_, staging = directory_.file("staging/port.db");
  for (const bool is_restored : {true, false}) {
    use(live);
    write();
    take_base();
    const State last = write();
    Relay(path_, place_).stop();
    copy("live", "staging");
    if (is_restored) expect_command({"restore", staging, "--replace", "--archive", place_}, 0);
    use(staging);
    write();
    take_base();
    const State staged = write();
    take_base();
    expect_command(restoring("latest"), 2, last.point);
    expect_command({"archive", "prune", place_, "--keep", "0s"}, 0, "2 histories");
    expect_restores(last.point, last);
    expect_command(restoring("latest"), 2, last.point);

    is_restored ? void(expect_command({"archive", "forget", live}, 0)) : void(fs::remove(live));
    take_base();
    expect_restores("latest", staged);
    fs::remove_all(place_);
  }
}

TEST_F(Copies, OneAtAFormerPathDoesNotTakeOverAndALeftStatusIsNoOriginal) {
  const std::string former = path_, live = directory_.file("moved.db");
  write();
  take_base();
  use(live);
  expect_command({"restore", live, "--archive", place_}, 0);
  for (const char* suffix : {"", "-commits"}) fs::remove(former + suffix);
  write();
  take_base();
  expect_command({"restore", former, "--archive", place_}, 0);
  const State last = write();
  take_base();
  expect_restores("latest", last);

  use(former);
  write();
  take_base();
  write();
  take_base();
  expect_command(restoring("latest"), 2, last.point);
}

TEST_F(Copies, OneDoesNotTakeOverBesideAClustersHost) {
  write();
  expect_command({"cluster", "init", path_, "--lagging", "--key-out", directory_.file("key")}, 0);
  take_base();
  use(directory_.file("staging.db"));
  expect_command({"restore", path_, "--archive", place_}, 0);
  write();
  take_base();
  expect_command(restoring("latest"), 2, "is ambiguous");
}

class Staging : public Copies {
 protected:
  void expect_no_takeover(const State& last) {
    use(staging_);
    for (int round = 0; round < 2; ++round) {
      write();
      take_base();
    }
    expect_command(restoring("latest"), 2, last.point);
    expect_command({"archive", "prune", place_, "--keep", "0s"}, 0, "histories");
    expect_restores(last.point, last);
  }
  State write_and_archive() {
    State last = write();
    take_base();
    return last;
  }

  const std::string live_ = path_, staging_ = directory_.file("staging/port.db");
};

TEST_F(Staging, DoesNotTakeOverFromAnOriginalWhoseStatusLags) {
  write_and_archive();
  copy("live", "staging");
  write_and_archive();
  const Status old = read_statuses(live_).at(0);
  const State last = write_and_archive();
  StatusFile(Database::State::engine_behind(database()).handle().files().main()).write(old);
  expect_no_takeover(last);
}

TEST_F(Staging, DoesNotTakeOverFromAnOriginalThatWasRestoredInPlace) {
  const State first = write_and_archive();
  copy("live", "staging");
  use(staging_);
  take_base();
  use(live_);
  expect_command({"restore", live_, "--replace", "--archive", place_, "--until", first.point}, 0);
  write_and_archive();
  expect_no_takeover(write_and_archive());
}

TEST_F(Staging, DoesNotTakeOverAsAClusterOfItsOwn) {
  write_and_archive();
  copy("live", "staging");
  const State last = write_and_archive();
  expect_command({"cluster", "init", staging_, "--lagging", "--key-out", directory_.file("key")}, 0);
  use(staging_);
  pass_roll_call(database());
  write_and_archive();
  write_and_archive();
  expect_command(restoring("latest"), 2, last.point);
}

TEST_F(Copies, OneThatWasRestoredElsewhereTakesOverAnArchiveOfBasesAlone) {
  const auto pass_a_day = [&](int commits) {
    State state = write(commits);
    take_base();
    database_.reset();
    expect_command({"archive", "forget", path_}, 0);
    return state;
  };
  const State good = pass_a_day(1), bad = pass_a_day(5);
  use(directory_.file("new.db"));
  expect_command({"restore", path_, "--archive", place_, "--until", good.point}, 0);
  for (int days = 0; days < 2; ++days) {
    expect_restores("latest", pass_a_day(20));
    expect_restores(bad.point, bad);
    expect_command({"archive", "prune", place_, "--keep", "0s"}, 0);
  }
  EXPECT_EQ(files_in("base").size(), 1U);
}

TEST_F(Copies, ARestoredOneTakesOverByABaseOnlyOnceItIsWritten) {
  const std::string bad = directory_.file("bad.bak"), live = path_;
  for (const bool writes : {false, true}) {
    const State good = write();
    take_base();
    write(20);
    take_base();
    write(5);
    backup(database(), bad);
    database_.reset();
    expect_command({"restore", path_, "--replace", "--archive", place_, "--until", good.point}, 0);
    const State mended = write();
    take_base();
    use(directory_.file("audit.db"));
    expect_command({"archive", "forget", live}, 0);
    expect_command({"restore", path_, bad, "--replace"}, 0);
    const State audited = writes ? write() : State(database());
    take_base();
    if (writes) {
      expect_restores("latest", audited);
    } else {
      expect_command(restoring("latest"), 2, mended.point);
    }
    use(live);
    fs::remove_all(place_);
    fs::remove(bad);
  }
}

TEST_F(Archive, GivesUpWhatCameBeforeAGapOnlyForABaseThatIsKnownToHaveIt) {
  const State early = write();
  take_base();
  database_.reset();
  expect_command({"archive", "forget", path_}, 0);
  const State last = write(3);
  take_base();
  fs::remove_all(place_ + "/lineage");  // as an earlier release leaves it
  expect_restores("latest", last);
  expect_command({"archive", "prune", place_, "--keep", "0s"}, 0);
  expect_restores(early.point, early);
  take_base();
  expect_command({"archive", "prune", place_, "--keep", "0s"}, 0);
  expect_command(restoring(early.point), 1);
  expect_restores("latest", last);
  EXPECT_EQ(files_in("lineage").size(), 1U);
}

TEST_F(Copies, ABackupFromBeforeTheArchiveTakesOverOnceItHasReplacedTheDatabaseAndIsWritten) {
  const std::string old = directory_.file("old.bak"), staging = directory_.file("staging.db");
  for (const auto& [replaces, writes] : {std::pair(true, true), {true, false}, {false, true}}) {
    write();
    backup(database(), old);
    const State undone = write(20);
    take_base();
    use(replaces ? path_ : staging);
    expect_command({"restore", path_, old, "--replace"}, 0);
    const State last = writes ? write() : State(database());
    take_base();
    if (replaces && writes) {
      expect_restores("latest", last);
    } else {
      expect_command(restoring("latest"), 2, undone.point);
    }
    fs::remove_all(place_);
    fs::remove(old);
  }
}

TEST_F(Copies, OneThatIsPutBackAheadOfTheArchiveAnswersForNoUndoneTime) {
  for (const bool commits_first : {false, true}) {
    write();
    take_base();
    const State copied = write();
    copy("live", "old");
    const State undone = write();
    database_.reset();
    expect_command({"archive", "forget", path_}, 0);
    write();
    take_base();
    copy("old", "live");
    if (commits_first) write();
    take_base();
    expect_command(restoring(undone.time), 1);
    expect_restores(copied.point, copied);
    fs::remove_all(place_);
  }
}

TEST_F(Archive, TakesNoFileOfANeighbourForAStatus) {
  write();
  const Database neighbour = create_small(path_ + "-archive-jan");
  take_base();
  expect_command({"archive", "status", path_, "--max-lag", "3600"}, 0);
}

TEST_F(Copies, AnArchiverDoesNotLeaveItsWorkToAnIdleCopys) {
  write();
  take_base();
  copy("live", "clone");
  const Database clone = Database::open(directory_.file("clone/port.db"));
  const auto handle_of = [](const Database& each) -> Handle& {
    return Database::State::engine_behind(each).handle();
  };
  const std::unique_ptr<Store> store = open_store({.place = place_});
  const platform::Nanos interval = 3600 * platform::second;
  LogStreamer ours(handle_of(database()), *store, interval), clones(handle_of(clone), *store, interval);
  ours.run_round(0, false);
  const State last = write();
  for (int round = 0; round < 2; ++round) {
    const State later(database());  // lets the clock move on
    clones.run_round(0, true);
    ours.run_round(0, false);
  }
  expect_restores("latest", last);
}

TEST_F(Copies, ABackupOfAnUndoneHistoryDoesNotReplaceWhatWasRestored) {
  write();
  copy("live", "old");
  write(30);
  backup(database(), directory_.file("undone.bak"));
  copy("old", "live");
  const State last = write();
  take_base();
  expect_restores("latest", last);
  expect_command({"restore", restored_, directory_.file("undone.bak")}, 2, "ask to replace");
}

TEST_F(Copies, ARestoredCopyThatGaveABaseEndsOnlyWithACommit) {
  const std::string full = directory_.file("full"), next = directory_.file("next");
  write();
  const uint64_t since = backup(database(), full).next_since;
  const State last = write();
  backup(database(), next, {.since = since});
  for (const std::string name : {"spare", "spare, compacted", "written", "written and checkpointed",
                                 "written, log lost", "written, compacted"}) {
    use(directory_.file(name));
    expect_command({"restore", path_, full}, 0);
    take_base();
    if (name.starts_with("written")) expect_command({"put", path_, "own", "key", "value"}, 0);
    if (name.ends_with("checkpointed")) expect_command({"checkpoint", path_}, 0);
    if (name == "spare, compacted") expect_command({"compact", path_}, 0);
    if (name == "written, compacted")
      expect_command({"compact", path_}, 4, "was compacted, but its log keeps");
    if (name.ends_with("lost")) fs::remove(path_ + "-commits");
    expect_command({"restore", path_, next}, name.starts_with("spare") ? 0 : 2);
    fs::remove_all(place_);
  }
  use(directory_.file("spare"));
  EXPECT_EQ(State(database()).rows, last.rows);
}

TEST_F(Archive, RefusesAnIdleTimeThatCameTwice) {
  write();
  take_base();
  const std::unique_ptr<Store> store = open_store({.place = place_});
  Head head = read_head(*store).value();
  head.reach.time += 3'600'000;  // as the clock showed before it was set back
  put_object(*store, head_name, bytes_of(head));
  const State second = write();
  take_base();
  expect_command(restoring(second.time), 2, "a clock was set back");
  expect_restores("latest", second);
}

TEST_F(Archive, InAGroupsFolderStaysOpenToThatGroup) {
  write();
  const mode_t usual = umask(022);
  fs::permissions(path_, fs::perms{0660});
  fs::create_directory(place_);
  fs::permissions(place_, fs::perms{0770});
  take_base();
  umask(usual);
  EXPECT_EQ(fs::status(place_ + "/pages").permissions(), fs::perms{0770});
}

// One database that is written, archived, put back and restored at random. A restore may refuse, but is never wrong.
class Wanderer : public Copies, public testing::WithParamInterface<int> {
 protected:
  bool restores_if_at_all(const std::string& until, const State& state) const {
    Words words = restoring(until);
    words.insert(words.begin(), WHARF_COMMAND);
    const Finished finished = run(words);
    if (finished.status == 0) {
      EXPECT_THAT(finished.output, HasSubstr(state.point)) << until << " after" << steps_;
    }
    EXPECT_LE(finished.status, 2) << finished.output;
    return finished.status == 0;
  }

  void step() {
    const char kind = "wwwaaacpprgx"[random_.below(12)];
    steps_ += concat(' ', kind);
    const State earlier = states_[random_.below(states_.size())];
    database_.reset();
    if (kind == 'w') states_.push_back(write());
    if (kind == 'w' || kind == 'p' || kind == 'r') has_own_commit_ = kind == 'w';
    if (kind == 'a') archive();
    if (kind == 'c') copy("live", "old");
    if (kind == 'p') copy("old", "live");
    if (kind == 'r')
      run({WHARF_COMMAND, "restore", path_, "--replace", "--archive", place_, "--until", earlier.point});
    if (kind == 'g') expect_command({"archive", "forget", path_}, 0);
    if (kind == 'x') expect_command({"archive", "prune", place_, "--since", earlier.time}, 0);
  }

  void archive() {
    const State now(database());
    take_base();
    steps_ += "(" + now.point.substr(0, 6) + ")";
    if (has_own_commit_) restores_if_at_all("latest", now);
    EXPECT_TRUE(restores_if_at_all(now.point, now)) << steps_;
    states_.push_back(now);
    archived_.push_back(now);
  }

  wharf::test::Random random_{static_cast<uint64_t>(GetParam())};
  std::vector<State> states_, archived_;
  bool has_own_commit_ = true;  // without one, it cannot be told from a copy that is only looked at
  std::string steps_;
};

TEST_P(Wanderer, IsNeverRestoredToOtherRows) {
  states_.push_back(write());
  archive();
  copy("live", "old");
  for (int steps = 0; steps < 30; ++steps) step();
  archive();
  for (const State& state : archived_) restores_if_at_all(state.time, state);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Wanderer, testing::Range(48, 76));

}  // namespace
}  // namespace wharf::archive::test
