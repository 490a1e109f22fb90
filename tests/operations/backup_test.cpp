#include <sys/resource.h>
#include <sys/stat.h>

#include <fstream>
#include <random>

#include "base/fail.h"
#include "handle/handle.h"
#include "operations/fixture.h"
#include "tree/cursor.h"
#include "tree/tables.h"

namespace wharf::test {
namespace {

class Backup : public TinyApi {
 protected:
  std::string file(const std::string& name) const { return elsewhere_.file(name); }

  BackupInfo back_up(const std::string& name, Position since = 0) {
    return backup(db(), file(name), {.since = since, .pace = full_speed});
  }

  // Through a stream, so that it is not tried on the backups beside it.
  void back_up_unchecked(Database& database, const std::string& name, Position since) {
    std::string bytes;
    backup(database, [&](Bytes more) { bytes += more; }, {.since = since});
    write_file(file(name), bytes);
  }

  BackupInfo restore_to(const std::string& target, const std::vector<std::string>& names,
                        bool replace = false) {
    std::vector<fs::path> files;
    files.reserve(names.size());
    for (const std::string& name : names) files.emplace_back(file(name));
    return restore(files, file(target), {.replace = replace});
  }

  void expect_holds(const std::string& name, const Contents& expected) {
    EXPECT_TRUE(contents_of(file(name)) == expected);
    expect_sound(Database::open(file(name)));
  }

  Contents now() { return contents_of(db().snapshot()); }

 private:
  TempDir elsewhere_;
};

ReadBytes reading(std::string bytes) {
  return [bytes = std::move(bytes), done = size_t{0}](std::span<char> into) mutable {
    const size_t count = bytes.copy(into.data(), std::min<size_t>(into.size(), 777), done);
    done += count;
    return count;
  };
}

TEST_F(Backup, IsTheSnapshotAtItsStartWhateverIsCommittedAndCheckpointedMeanwhile) {
  load(numbered_rows(3000, 300));
  const Contents before = now();
  std::string bytes;
  uint64_t rounds = 0;
  const BackupInfo info = backup(db(), [&](Bytes more) {
    bytes += more;
    load(numbered_rows(3000, 200, ++rounds));
    db().checkpoint();
  });
  ASSERT_GE(rounds, 3U);
  EXPECT_EQ(info.bytes, bytes.size());
  restore(reading(bytes), file("copy"));
  expect_holds("copy", before);
}

TEST_F(Backup, IncrementsTakenBesideLiveWritersEachRestoreToAConsistentState) {
  load(numbered_rows(3000, 300));
  const BusyWriter first(path(), options_, 1);
  const BusyWriter second(path(), options_, 2);
  std::vector<std::string> chain;
  BackupInfo last;
  for (int round = 0; round < 6; ++round) {
    await_commits(db(), 100);
    last = back_up(chain.emplace_back(std::to_string(round)), last.next_since);
    if (round > 0) {
      EXPECT_LT(last.bytes, fs::file_size(file("0")) / 2);
    }
    EXPECT_EQ(restore_to("copy", chain).position, last.position);
    BusyWriter::expect_balanced(contents_of(file("copy")));
    expect_sound(Database::open(file("copy")));
  }
}

TEST_F(Backup, AnIncrementReadsLittleMoreThanItStores) {
  load(numbered_rows(20'000, 100));
  const uint64_t since = back_up("full").next_since;
  for (const bool is_in_main_file : {false, true}) {
    for (uint64_t row = 0; row < 20'000; row += 1000)
      put(key_of(row), patterned(100, is_in_main_file ? 1 : 2));
    if (is_in_main_file) reopen();
    uint64_t read_bytes = 0;
    const auto count = [&](const Progress& progress) { read_bytes = progress.done_bytes; };
    const BackupInfo info = backup(db(), file("more"), {.since = since, .pace = {0, count}});
    EXPECT_LE(info.pages, 25);
    EXPECT_LE(read_bytes, 3 * info.pages * options_.geometry.page_bytes);
    restore_to("copy", {"full", "more"}, true);
    expect_holds("copy", now());
  }
}

// The full backup narrows the separators of the rows that are gone. They come back with no change to any branch.
TEST_F(Backup, ARestoreRenewsASeparatorThatALaterRowHasPassed) {
  Rows sevenths;
  for (uint64_t row = 0; row < 1000; row += 7) sevenths[key_of(row)] = patterned(60, row);
  load(numbered_rows(1000, 60));
  for (const auto& row : sevenths)
    db().update([&](Transaction& transaction) { transaction.erase(table_, row.first); });
  const uint64_t since = back_up("full").next_since;
  load(sevenths);
  back_up("more", since);
  restore_to("copy", {"full", "more"});
  expect_holds("copy", now());
}

// The keys of each family share a long prefix, so a branch fits only if its first and last separators keep it.
TEST_F(Backup, ARestoreFindsSeparatorsThatFitHoweverTheKeysHaveChanged) {
  std::mt19937_64 random(3);
  const auto any_key = [&] {
    return std::string(150, static_cast<char>(0xFD + random() % 3)) + key_of(random() % 900);
  };
  std::vector<std::string> chain;
  uint64_t since = 0;
  for (int round = 0; round < 12; ++round) {
    db().update([&](Transaction& transaction) {
      for (int row = 0; row < (round == 0 ? 1500 : 60); ++row)
        transaction.put(table_, any_key(), patterned(200, row));
      const std::string begin = any_key();
      transaction.erase(table_, Range{begin, begin.substr(0, 150) + key_of(random() % 900)});
      const std::string family = any_key().substr(0, 150);
      transaction.erase(table_, Range{family, family + key_of(random() % 300)});
    });
    since = back_up(chain.emplace_back(std::to_string(round)), since).next_since;
    restore_to("chain", chain, true);
    expect_holds("chain", now());
    restore_to("standby", {chain.back()});
    EXPECT_TRUE(contents_of(file("standby")) == now());
  }
  expect_sound(Database::open(file("standby")));
  EXPECT_GT(times_reached("restore.lengthens_prefix"), 0);
}

TEST_F(Backup, AnIncrementDoesNotTakeACopyOfALeafInAValueForALeaf) {
  load(numbered_rows(3000, 100));
  put(key_of(2000), std::string(100, '#'));
  db().update([&](Transaction& transaction) { transaction.erase(table_, key_of(2000)); });
  const uint64_t since = back_up("full").next_since;
  Handle handle(path(), options_);
  const Handle::LanePtr lane = handle.lane();
  lane->pin(Start::durable);
  const PageRef leaf = tree::find(*lane, tree::find_table(*lane, table_.id).value().root, key_of(2001)).leaf;
  const std::string body(leaf.body(), lane->body_bytes());
  ASSERT_THAT(body, testing::HasSubstr("#####"));
  put("copy of a leaf", body);
  back_up("more", since);
  restore_to("copy", {"full", "more"});
  expect_holds("copy", now());
}

TEST_F(Backup, AnIncrementHoldsABulkLoadThatWasUnderWayAtItsBase) {
  BulkLoader loader = db().bulk_load(table_);
  for (const auto& [key, value] : numbered_rows(500, 100)) loader.append(key, value);
  const BackupInfo base = back_up("full");
  loader.commit();
  back_up("next", base.next_since);
  restore_to("copy", {"full", "next"});
  expect_holds("copy", now());
}

TEST_F(Backup, ABulkLoadAtItsBaseCostsAnIncrementOnlyWhatChangedSinceThatBegan) {
  put_rows(db(), "other", numbered_rows(5000, 100));
  const BackupInfo earlier = back_up("earlier");
  BulkLoader loader = db().bulk_load(table_);
  for (const auto& [key, value] : numbered_rows(500, 100)) loader.append(key, value);
  const BackupInfo base = back_up("full");
  loader.commit();
  for (const Position since : {base.next_since, earlier.next_since}) {
    EXPECT_LT(backup(db(), file("next"), {.since = since}).pages, earlier.pages / 2);
    restore_to("copy", {"full"}, true);
    restore_to("copy", {"next"});
    expect_holds("copy", now());
  }
}

TEST_F(Backup, ALargeTransactionThatWasAboutToCommitCostsAnIncrementNoOlderPages) {
  put_rows(db(), "other", numbered_rows(20'000, 100));
  const uint64_t all_pages = back_up("earlier").pages;
  for (const bool commits : {true, false}) {
    Transaction large = db().begin();
    std::ignore = large.get(table_, "flag");
    put_all(large, table_, numbered_rows(500, 100, commits ? 1 : 2));
    large.put(table_, "long", patterned(20'000, 1));
    BackupInfo base;
    at_step("txn.before_publish", [&] {
      if (!commits) put("flag", "set");
      base = back_up("full");
    });
    ASSERT_EQ(!caught([&] { large.commit(); }, Errc::conflict), commits);
    ASSERT_NE(base.next_since, 0);
    EXPECT_LT(back_up("next", base.next_since).pages, all_pages / 2);
    restore_to("copy", {"full"}, true);
    restore_to("copy", {"next"});
    expect_holds("copy", now());
  }
}

TEST_F(Backup, AnUnfinishedDropCostsAnIncrementNoPagesOfOtherTables) {
  put_rows(db(), "dropped", numbered_rows(5000, 100));
  put_rows(db(), "other", numbered_rows(20'000, 100));
  const auto drop = [&](const char* name) {
    db().update([&](Transaction& txn) { txn.drop_table(txn.create_table(name)); });
  };
  put_rows(db(), "small", numbered_rows(200, 100));
  drop("small");
  Child child([&] {
    instrumented::always_choose("txn.leave_cleanup_to_others");
    drop("dropped");
    instrumented::always_choose("backup.commits_no_cleanup");
    static std::atomic<bool> has_freed;
    instrumented::on_step([](std::string_view step) {
      if (step == "backup.freed_privately") has_freed = true;
    });
    const BackupInfo base = back_up("full");
    EXPECT_TRUE(has_freed);
    for (const bool is_finished : {false, true}) {
      if (is_finished) db().checkpoint();
      put_rows(db(), "new", numbered_rows(is_finished ? 200 : 1, 100));
      EXPECT_LT(back_up("next", base.next_since).pages, base.pages / 2);
      restore_to("copy", {"full", "next"}, true);
      expect_holds("copy", now());
    }
  });
  EXPECT_TRUE(child.succeeds());
}

TEST_F(Backup, IncrementsOutOfOrderAreRefused) {
  BackupInfo last;
  for (const char* name : {"full", "first", "second"}) {
    put(name, "x");
    last = back_up(name, last.next_since);
  }
  EXPECT_THAT(
      [&] {
        restore_to("copy", {"full", "second"});
      },
      FailsWith(Errc::invalid_argument, "out of order"));
  EXPECT_THAT(
      [&] {
        restore_to("copy", {"full", "first", "second", "first"});
      },
      FailsWith(Errc::invalid_argument, "out of order"));
  EXPECT_THAT(
      [&] {
        restore_to("copy", {"first", "full"});
      },
      FailsWith(Errc::invalid_argument, "no full backup"));
  EXPECT_FALSE(fs::exists(file("copy")) || fs::exists(file("copy.wharf-partial")));
}

TEST_F(Backup, AChainOfMoreFilesThanMayBeOpenIsRestoredWithTheRightsOfAll) {
  constexpr rlim_t descriptors = 160;
  std::vector<fs::path> chain;
  for (BackupInfo last; chain.size() <= descriptors;) {
    const std::string name = key_of(chain.size());
    put(name, "x");
    std::ofstream stream(chain.emplace_back(file(name)));
    last = backup(db(), [&](Bytes more) { stream << more; }, {.since = last.next_since, .pace = full_speed});
  }
  fs::permissions(chain[descriptors - 10], fs::perms{0600});
  const Contents expected = now();
  Child child([&] {
    const rlimit limit{descriptors, descriptors};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
    verify_backups(chain);
    restore(chain, file("copy"));
  });
  ASSERT_TRUE(child.succeeds());
  expect_holds("copy", expected);
  EXPECT_EQ(fs::status(file("copy")).permissions(), fs::perms{0600});
}

TEST_F(Backup, AStandbyTakesIncrementsOneByOneUntilItIsWritten) {
  load(numbered_rows(500, 100));
  BackupInfo last;
  for (const char* name : {"full", "first", "second"}) {
    put(name, "x");
    last = back_up(name, last.next_since);
    restore_to("standby", {name});
    expect_holds("standby", now());
  }
  put_rows(Database::open(file("standby")), "own", {{"a", "b"}});
  back_up("third", last.next_since);
  EXPECT_THAT([&] { restore_to("standby", {"third"}); }, FailsWith(Errc::invalid_argument));
}

TEST_F(Backup, AnIncrementFromACopyThatWentItsOwnWayIsRefused) {
  load(numbered_rows(500, 100));
  db().checkpoint();  // so that nothing is being written during the copy
  const Position shared = back_up("shared").next_since;
  copy_database(path(), file("twin"));
  put(key_of(0), "ours");
  back_up("full");
  Database twin = Database::open(file("twin"));
  put_rows(twin, "main", {{key_of(499), "theirs"}});
  back_up_unchecked(twin, "next", shared);
  EXPECT_THAT([&] { restore_to("copy", {"full", "next"}); }, FailsWith(Errc::corrupt, "went its own way"));
}

TEST_F(Backup, VerifyingAndRestoringAgreeOnEveryChainOfUpToThree) {
  load(numbered_rows(500, 100));
  db().checkpoint();  // so that nothing is being written during the copy
  const Position shared = back_up("shared").next_since;
  copy_database(path(), file("twin"));
  put(key_of(0), "ours");
  const Position after_full = back_up("full").next_since;
  put("a", "x");
  const Position after_first = back_up("first", after_full).next_since;
  put("b", "x");
  back_up("second", after_first);
  Database twin = Database::open(file("twin"));
  put_rows(twin, "main", {{key_of(499), "theirs"}});
  back_up_unchecked(twin, "parted", shared);
  Database other = Database::open(file("other"));
  backup(other, file("foreign"));

  const auto outcome = [](const auto& work) -> std::string {
    try {
      return "position " + std::to_string(work().position);
    } catch (const Error& error) {
      return error.what();
    }
  };
  const auto restored = [&](const auto& input) {
    fs::remove(file("copy"));
    return outcome([&] { return restore(input, file("copy")); });
  };
  const std::array names = {"full", "first", "second", "parted", "foreign"};
  std::vector<std::vector<fs::path>> chains;
  for (const char* a : names) {
    for (const char* b : names) {
      chains.push_back({file(a), file(b)});
      for (const char* c : names) chains.push_back({file(a), file(b), file(c)});
    }
  }
  int accepted = 0;
  for (const std::vector<fs::path>& chain : chains) {
    SCOPED_TRACE(testing::PrintToString(chain));
    EXPECT_EQ(outcome([&] { return verify_backups(chain); }), restored(chain));
    std::string joined;
    for (const fs::path& part : chain) joined += read_file(part);
    EXPECT_EQ(outcome([&] { return verify_backup(reading(joined)); }), restored(reading(joined)));
    accepted += fs::exists(file("copy")) ? 1 : 0;
  }
  EXPECT_EQ(accepted, 3);  // full and first, then nothing, first again, or second
}

TEST_F(Backup, AnIncrementReplacesNoBackupThatItBuildsOn) {
  const std::vector<std::string> week = {"monday", "tuesday", "wednesday", "thursday"};
  for (int weeks = 0; weeks < 2; ++weeks) {
    Position since = 0;
    for (const std::string& day : week) {
      put(day, std::to_string(weeks));
      since = back_up(day, since).next_since;
    }
    // Neither another name for a backup nor a part of a copy stands in for it.
    fs::remove(file("first"));
    fs::create_symlink("monday", file("first"));
    write_file(file("cut short"), read_file(file("monday")).substr(0, 1000));
    for (const std::string& day : week)
      EXPECT_THAT([&] { back_up(day, since); }, FailsWith(Errc::invalid_argument, "builds on")) << day;
    restore_to("copy", week);
    expect_holds("copy", now());
  }
  // Each night's changes since the full backup may take the place of the last night's.
  put("friday", "x");
  back_up("tuesday", describe_backup(file("monday")).next_since);
  restore_to("copy", {"monday", "tuesday"});
  expect_holds("copy", now());
}

TEST_F(Backup, GrantsNoMoreThanTheDatabaseTheUmaskOrTheFileThatItReplaces) {
  const auto mode_under = [&](mode_t mask, const std::string& name) {
    const mode_t before = umask(mask);
    back_up(name);
    umask(before);
    return static_cast<int>(fs::status(file(name)).permissions());
  };
  fs::permissions(fs::path(path()).parent_path(), fs::perms{0755});
  fs::permissions(path(), fs::perms{0664});
  EXPECT_EQ(mode_under(0, "open"), 0664);
  EXPECT_EQ(mode_under(027, "open"), 0640);
  EXPECT_EQ(mode_under(0, "open"), 0640);
  EXPECT_EQ(mode_under(077, "private"), 0600);
}

TEST_F(Backup, IsNotWrittenIntoAPartialFileThatSomeoneHoldsOpen) {
  write_file(file("out.wharf-partial"), "");
  fs::permissions(file("out.wharf-partial"), fs::perms{01666});
  std::ifstream held(file("out.wharf-partial"));
  back_up("out");
  EXPECT_EQ(held.get(), EOF);
}

TEST_F(Backup, AKilledOneNeverLooksCompleteAndSparesTheLastGoodOne) {
  const Contents old = now();
  back_up("nightly");
  load(numbered_rows(3000, 300));
  stop_child_at("backup.before_end", [&] { back_up("nightly"); })->kill();
  EXPECT_THAT([&] { verify_backup(fs::path(file("nightly.wharf-partial"))); },
              FailsWith(Errc::corrupt, "incomplete"));
  restore_to("copy", {"nightly"});
  expect_holds("copy", old);
  back_up("nightly");
  EXPECT_FALSE(fs::exists(file("nightly.wharf-partial")));
}

TEST_F(Backup, EveryFlippedByteAndEveryCutIsNoticed) {
  put("key", "value");
  back_up("full");
  const std::string bytes = read_file(file("full"));
  for (size_t at = 0; at < bytes.size(); ++at) {
    std::string flipped = bytes;
    flipped[at] = static_cast<char>(flipped[at] ^ 1 << at % 8);
    ASSERT_THROW(verify_backup(reading(flipped)), Error) << at;
    ASSERT_THROW(verify_backup(reading(bytes.substr(0, at))), Error) << at;
  }
}

TEST_F(Backup, KeepsToItsRateAndReportsProgress) {
  load(numbered_rows(3000, 300));
  constexpr uint64_t rate = 4 << 20;
  Progress last;
  const auto start = std::chrono::steady_clock::now();
  backup(db(), file("full"), {.pace = {rate, [&](const Progress& progress) { last = progress; }}});
  const std::chrono::duration<double> seconds = std::chrono::steady_clock::now() - start;
  EXPECT_EQ(last.done_bytes, last.total_bytes);
  EXPECT_GT(seconds.count(), 0.75 * static_cast<double>(last.total_bytes) / rate);
}

TEST_F(Backup, IsNoMoreReadableThanItsDatabaseAndNeverOverwritesOne) {
  fs::permissions(path(), fs::perms::owner_read | fs::perms::owner_write);
  back_up("full");
  restore_to("copy", {"full"});
  for (const char* name : {"full", "copy"}) {
    EXPECT_EQ(fs::status(file(name)).permissions(), fs::status(path()).permissions());
  }
  for (const char* suffix : {"", "-commits", "-note"}) {
    EXPECT_THAT([&] { backup(db(), path() + suffix); }, FailsWith(Errc::invalid_argument, "left untouched"));
  }
}

using Restore = Backup;

TEST_F(Restore, OutwaitsTheLocksOfAProcessThatIsDying) {
  back_up("full");
  const auto holder = stop_child_at("open.recovering", [&] { Database::open(file("target")); });
  const auto restorer =
      stop_child_at("restore.waits_for_holder", [&] { restore_to("target", {"full"}, true); });
  holder->kill();
  restorer->resume();
  EXPECT_TRUE(restorer->succeeds());
  expect_holds("target", now());
}

TEST_F(Restore, RefusesATargetInUseOrWithNewerOrOtherData) {
  back_up("full");
  const Contents old = now();
  EXPECT_THAT([&] { restore({file("full")}, path(), {.replace = true}); }, FailsWith(Errc::busy, "in use"));

  put("newer", "data");
  reopen();
  fs::copy_file(path(), file("newer"));
  put_rows(Database::open(file("other")), "t", {{"a", "b"}});
  write_file(file("letter"), "Dear all");
  for (const char* target : {"newer", "other", "letter"}) {
    const std::string before = read_file(file(target));
    EXPECT_THAT([&] { restore_to(target, {"full"}); }, FailsWith(Errc::invalid_argument, "ask to replace"));
    EXPECT_EQ(read_file(file(target)), before);
    restore_to(target, {"full"}, true);
    expect_holds(target, old);
  }
}

TEST_F(Restore, LeavesOutThePagesThatAnIncrementFreed) {
  put_rows(db(), "secrets", {{"a", std::string(20'000, 'Q')}});
  put_rows(db(), "later", {{"b", std::string(20'000, 'x')}});
  const BackupInfo full = back_up("full");
  db().update([](Transaction& change) { change.erase(change.create_table("secrets"), "a"); });
  back_up("increment", full.next_since);
  restore_to("target", {"full", "increment"});
  expect_holds("target", now());
  EXPECT_NE(read_file(file("full")).find("QQQQQQQQ"), std::string::npos);
  EXPECT_EQ(read_file(file("target")).find("QQQQQQQQ"), std::string::npos);
}

TEST_F(Restore, KilledAtAnyStepLeavesTheOldDatabaseWithAllItsCommits) {
  load(numbered_rows(500, 100));
  back_up("full");
  Contents old;
  for (const char* step : {"restore.has_pages", "pending_file.before_rename"}) {
    crash_after(file("target"), options_, [&](Database& database) {
      put_rows(database, step, {{"a", "b"}});
    });
    old[step] = {{"a", "b"}};
    stop_child_at(step, [&] { restore_to("target", {"full"}, true); })->kill();
    expect_holds("target", old);
  }
  restore_to("target", {"full"}, true);
  expect_holds("target", now());
}

TEST_F(Restore, AnOpenerThatWaitedForItDoesNotWriteToTheReplacedFile) {
  back_up("full");
  put_rows(Database::open(file("target")), "old", {{"a", "b"}});
  const auto restorer =
      stop_child_at("pending_file.before_rename", [&] { restore_to("target", {"full"}, true); });
  Options options;
  options.interrupted = [&] { return restorer->resume(), false; };
  put_rows(Database::open(file("target"), options), "new", {{"c", "d"}});
  EXPECT_TRUE(restorer->succeeds());
  Contents expected = now();
  expected["new"] = {{"c", "d"}};
  expect_holds("target", expected);
}

}  // namespace
}  // namespace wharf::test
