// What a backup, a restore or a salvage does to whatever has its name, and whom it shows the rows.
#include "platform/output.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "api/state.h"
#include "operations/bad_sector.h"
#include "operations/fixture.h"
#include "ops/backup/backup_chain.h"

namespace wharf::test {
namespace {

constexpr int alice = 4001, bob = 4002;

class Output : public TinyApi {
 protected:
  Output() : umask_(umask(022)) {}
  ~Output() override { umask(umask_); }

  std::string file(const std::string& name) const { return elsewhere_.file(name); }
  BackupInfo back_up(const std::string& name, Position since = 0) {
    return backup(db(), file(name), {.since = since, .pace = full_speed});
  }
  int mode_of(const std::string& name) const {
    return static_cast<int>(fs::status(file(name)).permissions());
  }
  uint32_t owner_of(const std::string& name) const {
    return platform::File::open(file(name), platform::Access::read).value().status().owner;
  }
  // `meanwhile` runs before each read.
  ReadBytes stream_of(
      const std::string& name, const std::function<void()>& meanwhile = [] {}) const {
    return [bytes = read_file(file(name)), meanwhile](std::span<char> into) mutable {
      meanwhile();
      const size_t count = bytes.copy(into.data(), into.size());
      bytes.erase(0, count);
      return count;
    };
  }
  void give(const std::string& name, int user) const { ASSERT_EQ(lchown(file(name).c_str(), user, user), 0); }

  // Stops `work` just before its rename, and runs `meanwhile`. The work must then be refused.
  static void expect_refusal(const std::function<void()>& work, const std::function<void()>& meanwhile) {
    const auto child = stop_child_at("pending_file.before_rename", [&] { EXPECT_THROW(work(), Error); });
    meanwhile();
    child->resume();
    EXPECT_TRUE(child->succeeds());
  }

  const Contents theirs_ = {{"theirs", {{"a", "b"}}}};
  void make_theirs(const std::string& name) { put_rows(Database::open(file(name)), "theirs", {{"a", "b"}}); }

  // Each writes "target".
  const std::map<std::string, std::function<void()>> writers_ = {
      {"backup", [this] { back_up("target"); }},
      {"restore", [this] { restore({file("full")}, file("target")); }},
      {"salvage", [this] { salvage(path(), file("target")); }}};

 private:
  mode_t umask_;
  TempDir elsewhere_;
};

TEST_F(Output, ADatabaseThatTakesTheNameAtTheLastMomentIsKept) {
  back_up("full");
  for (const auto& [name, write] : writers_) {
    SCOPED_TRACE(name);
    expect_refusal(write, [&] {
      EXPECT_FALSE(fs::exists(file("target")));  // which is also what a kill leaves
      make_theirs("target");
    });
    EXPECT_EQ(contents_of(file("target")), theirs_);
    fs::remove(file("target"));
  }
}

TEST_F(Output, ADatabaseThatIsMovedOverTheTargetIsKept) {
  back_up("full");
  for (const char* name : {"backup", "restore"}) {
    SCOPED_TRACE(name);
    writers_.at(name)();
    make_theirs("other");
    expect_refusal(writers_.at(name), [&] { fs::rename(file("other"), file("target")); });
    EXPECT_EQ(contents_of(file("target")), theirs_);
    fs::remove(file("target"));
  }
}

TEST_F(Output, AnEmptyFileCannotBecomeADatabaseWhileABackupReplacesIt) {
  write_file(file("target"), "");
  const auto child = stop_child_at("pending_file.before_rename", writers_.at("backup"));
  EXPECT_THAT([&] { Database::open(file("target"), {.timeout = {}}); }, FailsWith(Errc::busy));
}

TEST_F(Output, AnothersUnfinishedFileIsNeitherPublishedNorRemoved) {
  back_up("target");
  std::unique_ptr<Child> second;
  expect_refusal(writers_.at("backup"), [&] {
    fs::remove(file("target.wharf-partial"));
    second = stop_child_at("backup.before_end", writers_.at("backup"));
  });
  EXPECT_NO_THROW(verify_backup(fs::path(file("target"))));
  second->resume();
  EXPECT_TRUE(second->succeeds());
}

TEST_F(Output, ARestoreCanBeStoppedOnceItsFileIsWhole) {
  back_up("full");
  make_theirs("target");
  const auto stop_if_whole = [&](const Progress& /*progress*/) {
    if (read_file(file("target.wharf-partial")).starts_with("\x89Wharf"))
      throw Error(Errc::interrupted, "stop");
  };
  EXPECT_THAT(
      [&] {
        restore({file("full")}, file("target"), {true, stop_if_whole});
      },
      FailsWith(Errc::interrupted));
  EXPECT_EQ(contents_of(file("target")), theirs_);
}

TEST_F(Output, ARestoreThatIsRefusedWritesNoRows) {
  back_up("full");
  make_theirs("target");
  const auto look = [&] { EXPECT_FALSE(fs::exists(file("target.wharf-partial"))); };
  const auto restoring = [&] { restore(stream_of("full", look), file("target")); };
  EXPECT_THAT(restoring, FailsWith(Errc::invalid_argument, "another database"));
  write_file(file("target"), "x");
  EXPECT_THAT(restoring, FailsWith(Errc::invalid_argument, "not a Wharf database"));
}

TEST_F(Output, AnUnreadableTargetIsReplacedOnlyOnRequest) {
  back_up("full");
  make_theirs("target");
  const BadSector sector(file("target"), 0);
  EXPECT_THAT(writers_.at("restore"), FailsWith(Errc::invalid_argument, "is damaged"));
  EXPECT_NO_THROW(restore({file("full")}, file("target"), {.replace = true}));
}

TEST_F(Output, ARestoreToANewNameGrantsNoMoreThanAnyOfItsBackups) {
  back_up("next", back_up("full").next_since);
  for (const char* shut : {"full", "next"}) {
    for (const char* name : {"full", "next"}) fs::permissions(file(name), fs::perms{0644});
    fs::permissions(file(shut), fs::perms{0640});
    write_file(file("target"), "");
    restore({file("full"), file("next")}, file("target"));
    EXPECT_EQ(mode_of("target"), 0640) << shut;
    fs::remove(file("target"));
  }
  restore(stream_of("full"), file("target"));
  EXPECT_EQ(mode_of("target"), 0600);
}

TEST_F(Output, ARestoreToANewNameIsTheCallers) {
  if (!may_change_user()) GTEST_SKIP() << "needs root";
  back_up("next", back_up("full").next_since);
  give("next", bob);
  fs::permissions(file("next"), fs::perms{0644});
  for (const auto& [owner, mode] : {std::pair(bob, 0644), {0, 0644}, {0, 0600}}) {
    give("full", owner);
    fs::permissions(file("full"), static_cast<fs::perms>(mode));
    fs::remove(file("target"));
    restore({file("full"), file("next")}, file("target"));
    EXPECT_EQ(owner_of("target"), 0U);
    EXPECT_EQ(mode_of("target"), mode);
  }
  fs::permissions(file("."), fs::perms{0777});
  const auto over_his_file = [&] { restore({file("full"), file("next")}, file("next"), {.replace = true}); };
  EXPECT_THAT(over_his_file, FailsWith(Errc::invalid_argument, "--keep-rights"));
}

TEST_F(Output, ARestoreOverAMoreOpenFileThatOthersCouldHaveRenamedNeedsConsent) {
  fs::permissions(path(), fs::perms{0600});
  back_up("full");
  make_theirs("target");
  fs::permissions(file("."), fs::perms{0770});
  const auto refused = FailsWith(Errc::invalid_argument, "--keep-rights");
  EXPECT_THAT([&] { restore({file("full")}, file("target"), {.replace = true}); }, refused);
  EXPECT_THAT([&] { restore(stream_of("full"), file("target"), {.replace = true}); }, refused);
  EXPECT_EQ(contents_of(file("target")), theirs_);
  restore({file("full")}, file("target"), {.replace = true, .keep_rights = true});
  EXPECT_EQ(mode_of("target"), 0644);

  fs::permissions(file("full"), fs::perms{0644});
  fs::permissions(file("target"),
                  fs::perms{0664});  // as a team's database is, whose backups have lost the umask
  restore({file("full")}, file("target"));
  EXPECT_EQ(mode_of("target"), 0664);
}

TEST_F(Output, ARestoreJudgesTheFileWhoseRightsItWouldKeepAndNotItsName) {
  if (!may_change_user()) GTEST_SKIP() << "needs root";
  back_up("full");
  fs::permissions(file("."), fs::perms{0777});
  for (const char* name : {"target", "roots"}) write_file(file(name), "x");
  give("target", bob);
  const auto swap = [&] {
    if (fs::exists(file("roots"))) fs::rename(file("roots"), file("target"));
  };
  EXPECT_THAT([&] { restore(stream_of("full", swap), file("target"), {.replace = true}); },
              FailsWith(Errc::invalid_argument, "belongs to user"));
  EXPECT_EQ(read_file(file("target")), "x");
}

TEST_F(Output, ASalvageWithNoHeaderGrantsNoMoreThanTheLogDoes) {
  if (!may_change_user()) GTEST_SKIP() << "needs root";
  make_theirs("source");
  crash_after(file("source"), {}, [](Database& database) { put_rows(database, "t", {{"a", "b"}}); });
  overwrite(file("source"), 0, std::string(4096, 0));
  give("source", bob);
  fs::permissions(file("source-commits"), fs::perms{0600});
  for (const int user : {bob, alice}) {
    give("source-commits", user);
    salvage(file("source"), file("target"));
    EXPECT_EQ(owner_of("target"), user == bob ? bob : 0);
    EXPECT_EQ(mode_of("target") & 7, 0);
    EXPECT_TRUE(contents_of(file("target")).contains("t"));
    fs::remove(file("target"));
  }
}

TEST_F(Output, ARestoreKeepsADatabasesRightsButNotThoseOfAStrangersFile) {
  if (!may_change_user()) GTEST_SKIP() << "needs root";
  fs::permissions(path(), fs::perms{0600});
  back_up("full");
  const auto mode_after = [&](int directory_mode) {
    fs::permissions(file("."), static_cast<fs::perms>(directory_mode));
    fs::remove(file("target"));
    write_file(file("target"), "damaged");
    give("target", bob);
    restore({file("full")}, file("target"), {.replace = true});
    return mode_of("target");
  };
  EXPECT_EQ(mode_after(0755), 0644);
  EXPECT_THAT([&] { mode_after(01777); }, FailsWith(Errc::invalid_argument, "belongs to user"));
  EXPECT_EQ(read_file(file("target")), "damaged");
}

TEST_F(Output, ARestoreFillsAUsersCopyInASharedDirectoryOnlyOnRequest) {
  if (!may_change_user()) GTEST_SKIP() << "needs root";
  fs::permissions(path(), fs::perms{0600});
  back_up("full");
  writers_.at("restore")();
  give("target", bob);
  fs::permissions(file("target"), fs::perms{0660});
  fs::permissions(file("."), fs::perms{01777});
  const auto refused = FailsWith(Errc::invalid_argument, "--keep-rights");
  EXPECT_THAT(writers_.at("restore"), refused);
  EXPECT_THAT([&] { restore(stream_of("full"), file("target"), {.replace = true}); }, refused);
  give("full", bob);
  EXPECT_THAT(writers_.at("restore"), refused);
  restore({file("full")}, file("target"), {.keep_rights = true});
  EXPECT_EQ(owner_of("target"), bob);
  EXPECT_EQ(mode_of("target"), 0660);
}

TEST_F(Output, ADamagedDatabaseOfASharedDirectorysOwnerKeepsItsRights) {
  if (!may_change_user()) GTEST_SKIP() << "needs root";
  back_up("full");
  write_file(file("target"), "damaged");
  for (const char* name : {".", "target"}) give(name, alice);
  fs::permissions(file("."), fs::perms{0770});
  for (const char* name : {"full", "target"}) fs::permissions(file(name), fs::perms{0664});
  restore({file("full")}, file("target"), {.replace = true});
  restore(stream_of("full"), file("target"), {.replace = true, .keep_rights = true});
  EXPECT_EQ(owner_of("target"), alice);
  EXPECT_EQ(mode_of("target"), 0664);
}

TEST_F(Output, AUsersLinkLeadsOnlyToThatUsersDirectory) {
  if (!may_change_user()) GTEST_SKIP() << "needs root";
  back_up("full");
  fs::create_directory(file("system"));
  fs::create_directory_symlink("system", file("way"));
  fs::create_symlink("way/file", file("target"));
  for (const char* link : {"target", "way"}) {
    for (const auto& [name, write] : writers_) {
      give(link, alice);
      give("system", 0);
      EXPECT_THAT(write, FailsWith(Errc::invalid_argument, "symbolic link")) << name;
      EXPECT_TRUE(fs::is_empty(file("system")));
      give("system", alice);
      write();
      EXPECT_TRUE(fs::remove(file("system/file")));
    }
    give(link, 0);
  }
}

TEST_F(Output, AnIncrementLeavesTheProgramsLocksOnItsNeighbours) {
  const Position since = back_up("full").next_since;
  write_file(file("other"), std::string(4096, 'x'));
  const int other = open(file("other").c_str(), O_RDWR);
  ASSERT_EQ(lockf(other, F_TLOCK, 0), 0);
  back_up("next", since);
  back_up("next", since);  // which it may replace only if it has seen "full"
  EXPECT_TRUE(Child([&] { EXPECT_NE(lockf(other, F_TEST, 0), 0); }).succeeds());
  close(other);
}

TEST_F(Output, CheckingAChainIsPacedOnlyByWhatItReads) {
  put_rows(db(), "t", {{"key", std::string(1 << 20, 'x')}});
  back_up("next", back_up("full").next_since);
  ops::BackupChain chain;
  for (const char* name : {"full", "next"}) {
    ops::BackupReader reader = ops::read_backup_file(file(name));
    reader.next_backup();
    const bool paced = chain.last().has_value();
    int asked = 0;  // about once a frame, and after every nap
    ops::Meter meter(name, {.bytes_per_second = paced ? 1U : 0U}, [&] { return paced && ++asked > 30; });
    EXPECT_NO_THROW(chain.append(reader, meter, [](ByteSpan /*page*/) {}));
  }
}

TEST_F(Output, ASalvageWritesOnlyToTheFileThatItMade) {
  put_rows(db(), "t", {{"key", "value"}});
  make_theirs("other");
  for (const char* name : {"other", "absent"}) {
    const auto child =
        stop_child_at("salvage.opens_result", [&] { EXPECT_THROW(writers_.at("salvage")(), Error); });
    fs::remove(file("target.wharf-partial"));
    fs::create_symlink(name, file("target.wharf-partial"));
    child->resume();
    EXPECT_TRUE(child->succeeds());
    fs::remove(file("target.wharf-partial"));
  }
  EXPECT_EQ(contents_of(file("other")), theirs_);
  EXPECT_FALSE(fs::exists(file("absent")));
}

TEST_F(Output, ARestoreReadsThroughAUsersLinkOnlyWhatIsThatUsers) {
  if (!may_change_user()) GTEST_SKIP() << "needs root";
  back_up("private");
  give("private", alice);
  fs::create_symlink("private", file("full"));
  give("full", bob);
  EXPECT_THAT(writers_.at("restore"), FailsWith(Errc::invalid_argument, "symbolic link"));
  EXPECT_THAT([&] { platform::open_input_stream(file("full")); },
              FailsWith(Errc::invalid_argument, "symbolic link"));
  give("full", alice);
  EXPECT_NO_THROW(writers_.at("restore")());
}

TEST_F(Output, ATeammatesLinkLeadsOnlyToThatTeammatesDirectory) {
  if (!may_change_user()) GTEST_SKIP() << "needs root";
  back_up("full");
  fs::permissions(file("full"), fs::perms{0644});
  fs::permissions(file("."), fs::perms{0755});
  fs::create_directories(file("hers/below"));
  fs::create_directory_symlink("hers", file("way"));
  give("way", bob);
  for (const char* name : {"hers", "hers/below"}) {
    ASSERT_EQ(chown(file(name).c_str(), alice, bob), 0);
    fs::permissions(file(name), fs::perms{0777});
  }
  const auto restores = [&](const std::string& target) {
    const auto work = [&] { restore({file("full")}, file(target)); };
    EXPECT_TRUE(Child([&] {
                  become_user(alice), unrecorded("a refusal is right too", work, Errc::invalid_argument);
                }).succeeds());
    return fs::remove(file(target));
  };
  EXPECT_FALSE(restores("way/db"));
  EXPECT_FALSE(restores("way/below/db"));
  for (const char* his : {"hers", "hers/below"}) {
    give(his, bob);
    EXPECT_TRUE(restores("way/below/db")) << his;
    give(his, alice);
  }
}

TEST_F(Output, ASandboxWithOneUserFollowsAnUnmappedUsersLinkUnlessItMayBePlanted) {
  if (!may_change_user()) GTEST_SKIP() << "needs root";
  fs::create_directory(file("private"));
  fs::permissions(file("private"), fs::perms{0700});
  fs::create_directory_symlink("private", file("home"));
  give("home", bob);
  const auto enter = [] {
    if (unshare(CLONE_NEWUSER) != 0 || !(std::ofstream("/proc/self/uid_map") << "0 0 1" << std::flush))
      _exit(1);
  };
  if (!Child(enter).succeeds()) GTEST_SKIP() << "user namespaces are not permitted here";
  Child sandbox([&] {
    enter();
    const auto resolving = [&] { platform::resolve_source(file("home/db")); };
    EXPECT_NO_THROW(resolving());
    EXPECT_NO_THROW(platform::open_input_stream(concat("/dev/fd/", open("/dev/null", O_RDONLY))));
    fs::permissions(file("."), fs::perms{0777});
    EXPECT_THAT(resolving, FailsWith(Errc::invalid_argument, "symbolic link"));
  });
  EXPECT_TRUE(sandbox.succeeds());
}

TEST_F(Output, ALinkThatComesAfterAPathWasJudgedIsNotFollowed) {
  fs::create_directory(file("private"));
  for (const auto& [name, link, to] : {std::tuple("db", "db", "private/db"), {"way/db", "way", "private"}}) {
    const Location location = Location::judged(platform::resolve_source(file(name)));
    fs::create_symlink(to, file(link));
    EXPECT_THROW(Database::State::open(location, {}), Error);
    EXPECT_TRUE(fs::is_empty(file("private")));
  }
}

TEST_F(Output, ACopyIsClosedToThoseWhomOnlyADirectoryKeptFromItsSource) {
  fs::create_directories(file("private/below"));
  make_theirs("private/below/db");
  Database database = Database::open(file("private/below/db"));
  backup(database, file("private/below/full"));
  for (const auto& [directory_mode, mode] : {std::pair(0700, 0600), {0750, 0640}, {0711, 0644}}) {
    fs::permissions(file("private"), static_cast<fs::perms>(directory_mode));
    backup(database, file("a"));
    salvage(file("private/below/db"), file("b"));
    restore({file("private/below/full")}, file("c"));
    backup(database, file("private/d"));
    for (const std::string name : {"a", "b", "c", "private/d"}) {
      EXPECT_EQ(mode_of(name), name == "private/d" ? 0644 : mode) << name;
      fs::remove(file(name));
    }
  }
}

TEST_F(Output, AUsersLinkLeadsACommandOnlyToThatUsersFile) {
  if (!may_change_user()) GTEST_SKIP() << "needs root";
  for (const char* name : {"hers", "his"}) fs::create_directory(file(name));
  fs::create_symlink("../hers/db", file("his/db"));
  fs::create_directory_symlink("../hers", file("his/data"));
  for (const char* name : {"his", "his/db", "his/data"}) give(name, bob);
  for (const char* name : {"his/db", "his/data/db"}) {
    const auto resolving = [&] { platform::resolve_source(file(name)); };
    EXPECT_THAT(resolving, FailsWith(Errc::invalid_argument, "symbolic link")) << name;
    make_theirs("hers/db");
    fs::permissions(file("hers/db"), fs::perms{0666});
    EXPECT_THAT(resolving, FailsWith(Errc::invalid_argument, "symbolic link")) << name;
    give("hers/db", bob);
    EXPECT_NO_THROW(resolving());
    fs::remove(file("hers/db"));
  }
}

TEST_F(Output, ASalvageFollowsAUsersLinkOnlyToThatUsersFile) {
  if (!may_change_user()) GTEST_SKIP() << "needs root";
  fs::permissions(file("."), fs::perms{0700});  // which is around the link too
  fs::create_directory(file("private"));
  make_theirs("private/db");
  fs::create_symlink("private/db", file("link"));
  give("link", bob);
  const auto work = [&] { salvage(file("link"), file("target")); };
  fs::permissions(file("private"), fs::perms{0700});
  EXPECT_THAT(work, FailsWith(Errc::invalid_argument, "symbolic link"));
  fs::permissions(file("private"), fs::perms{0770});
  EXPECT_THAT(work, FailsWith(Errc::invalid_argument, "symbolic link"));
  ASSERT_EQ(chown(file("private").c_str(), 0, bob), 0);
  EXPECT_THAT(work, FailsWith(Errc::invalid_argument, "symbolic link"));
  give("private/db", bob);
  EXPECT_NO_THROW(work());
}

TEST_F(Output, WhatAKilledWriterLeftIsRemovedWhateverItsMode) {
  stop_child_at("pending_file.before_rename", writers_.at("backup"))->kill();
  fs::permissions(file("target.wharf-partial"), fs::perms{0777});  // as on a file system that keeps no modes
  fs::copy_file(file("target.wharf-partial"), file("target.0123abcd.wharf-partial"));
  fs::copy_file(file("target.wharf-partial"), file("target.2.wharf-partial"));  // which is for another name
  back_up("target");
  EXPECT_FALSE(fs::exists(file("target.wharf-partial")) || fs::exists(file("target.0123abcd.wharf-partial")));
  EXPECT_TRUE(fs::exists(file("target.2.wharf-partial")));
}

TEST_F(Output, CompactRemovesTheRowsThatAKilledRestoreLeft) {
  back_up("full");
  make_theirs("target");
  stop_child_at("restore.has_pages", [&] {
    restore({file("full")}, file("target"), {.replace = true});
  })->kill();
  ASSERT_TRUE(fs::exists(file("target.wharf-partial")));
  Database database = Database::open(file("target"));
  compact(database);
  EXPECT_FALSE(fs::exists(file("target.wharf-partial")));
}

TEST_F(Output, AProgramMakesNoBackupOfWhatAUsersLinkLedItToInAPrivateDirectory) {
  if (!may_change_user()) GTEST_SKIP() << "needs root";
  fs::create_directory(file("private"));
  fs::permissions(file("private"), fs::perms{0750});
  make_theirs("private/db");
  fs::create_symlink("private/db", file("link"));
  give("link", bob);
  Database linked = Database::open(file("link")), direct = Database::open(file("private/db"));
  fs::remove(file("link"));
  const auto refused = FailsWith(Errc::invalid_argument, "symbolic link");
  EXPECT_THAT([&] { backup(linked, file("target")); }, refused);
  EXPECT_THAT([&] { backup(linked, [](Bytes /*bytes*/) {}); }, refused);
  EXPECT_NO_THROW(backup(direct, file("target")));
}

TEST_F(Output, AFileThatAStrangerHasLinkedToDoesNotChooseWhoReadsARestore) {
  if (!may_change_user()) GTEST_SKIP() << "needs root";
  fs::permissions(path(), fs::perms{0600});
  back_up("full");
  fs::permissions(file("."), fs::perms{01770});
  fs::create_directory(file("bobs"));
  write_file(file("bobs/file"), "x");
  fs::create_symlink("bobs/file", file("target"));
  for (const char* name : {"bobs", "bobs/file", "target"}) give(name, bob);
  EXPECT_THAT([&] { restore({file("full")}, file("target"), {.replace = true}); },
              FailsWith(Errc::invalid_argument, "belongs to user"));
  EXPECT_EQ(read_file(file("target")), "x");
}

TEST_F(Output, AStreamGoesIntoNoStrangersPipe) {
  if (!may_change_user()) GTEST_SKIP() << "needs root";
  ASSERT_EQ(mkfifo(file("pipe").c_str(), 0666), 0);
  const int reader = open(file("pipe").c_str(), O_RDWR);
  const std::string by_number = concat("/proc/self/fd/", reader);
  give("pipe", bob);
  fs::create_symlink(by_number, file("link"));
  give("link", bob);
  const platform::File database = platform::File::open(path(), platform::Access::read).value();
  const auto opening = [&](const std::string& name) {
    return [&database, name] { close(platform::open_output_stream(name, database)); };
  };
  EXPECT_THAT(opening(file("pipe")), FailsWith(Errc::invalid_argument, "would get the rows"));
  EXPECT_THAT(opening(file("link")), FailsWith(Errc::invalid_argument, "symbolic link"));
  EXPECT_NO_THROW(opening(by_number)());
  fs::rename(path(), file("moved"));
  write_file(path(), "");
  ASSERT_EQ(chown(path().c_str(), bob, bob), 0);
  EXPECT_THAT(opening(file("pipe")), FailsWith(Errc::invalid_argument, "would get the rows"));
  fs::rename(file("moved"), path());
  ASSERT_EQ(chown(path().c_str(), bob, bob), 0);
  EXPECT_NO_THROW(opening(file("pipe"))());
  close(reader);
}

}  // namespace
}  // namespace wharf::test
