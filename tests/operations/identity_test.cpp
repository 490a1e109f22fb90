// Whose file is this? Neighbours, copies put back, renames, deletions and rights.
#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <set>

#include "operations/fixture.h"
#include "platform/instrumented/hooks.h"

namespace wharf::test {
namespace {

using testing::ElementsAre;

class Identity : public testing::Test {
 protected:
  static Database open(const std::string& path) { return Database::open(path, tiny_options()); }
  std::string file(const std::string& name) const { return dir_.file(name); }

  static void commit(const Database& database, const std::string& table, int count = 1) {
    for (int index = 0; index < count; ++index)
      put_rows(database, table, {{key_of(index), patterned(200, index)}});
  }
  static void commit_and_crash(const std::string& path, const std::string& table, int count = 1) {
    crash_after(path, tiny_options(), [&](Database& database) { commit(database, table, count); });
  }
  static std::vector<std::string> tables_of(const std::string& path) {
    return open(path).snapshot().table_names();
  }

  std::set<std::string> names() const {
    std::set<std::string> found;
    for (const auto& entry : fs::directory_iterator(dir_.path())) found.insert(entry.path().filename());
    return found;
  }

  TempDir dir_;
  std::string path_ = file("db");
};

TEST_F(Identity, AfterTheLastCloseTheDatabaseIsOneFile) {
  commit(open(path_), "t", 300);
  EXPECT_THAT(names(), ElementsAre("db"));
  Database::open(path_, {.read_only = true});
  EXPECT_THAT(names(), ElementsAre("db"));
  commit_and_crash(path_, "crashed");
  EXPECT_THAT(tables_of(path_), ElementsAre("crashed", "t"));
  EXPECT_THAT(names(), ElementsAre("db"));
}

TEST_F(Identity, AUsersFileWithTheNameOfASideFileIsNeverChanged) {
  commit(open(file("other")), "t");
  for (const bool exists : {false, true}) {
    if (exists) commit(open(path_), "t");
    for (const char* suffix : {"-commits", "-note"}) {
      for (const std::string& bytes :
           {std::string(5000, 0) + "x", std::string("x"), patterned(100'000, 1), read_file(file("other"))}) {
        write_file(path_ + suffix, bytes);
        fs::permissions(path_ + suffix, fs::perms{0640});
        if (suffix == std::string("-note")) {
          EXPECT_THAT([&] { open(path_); }, FailsWith(Errc::incompatible, path_ + suffix));
        } else {
          commit_and_crash(path_, "t");
          EXPECT_THAT(tables_of(path_), ElementsAre("t"));
        }
        EXPECT_TRUE(read_file(path_ + suffix) == bytes);
        EXPECT_EQ(fs::status(path_ + suffix).permissions(), fs::perms{0640});
        EXPECT_THAT(names(), ElementsAre("db", std::string("db") + suffix, "other"));
        fs::remove(path_ + suffix);
      }
    }
  }
}

TEST_F(Identity, AnotherDatabasesEmptyLogIsNotMadeADatabase) {
  const Database database = open(path_);
  EXPECT_THAT([&] { open(path_ + "-commits"); }, FailsWith(Errc::incompatible, "side file"));
  commit(database, "t");
}

TEST_F(Identity, AUsersFileWithTheNameOfAPartialBackupIsNeverChanged) {
  Database database = open(path_);
  write_file(file("out.wharf-partial"), "mine");
  backup(database, file("out"));
  EXPECT_NO_THROW(verify_backup(fs::path(file("out"))));
  EXPECT_EQ(read_file(file("out.wharf-partial")), "mine");
}

TEST_F(Identity, ANameMayBeAsLongAsLeavesRoomForTheLog) {
  const std::string path = file(std::string(251, 'n'));
  commit_and_crash(path, "lost");
  fs::remove(path);
  commit(open(path), "t");
  EXPECT_THAT(tables_of(path), ElementsAre("t"));
  EXPECT_EQ(names().size(), 2U);  // with the lost database's log
}

TEST_F(Identity, ACrashedCopyPutBackWithItsLogHasItsOwnRows) {
  commit_and_crash(path_, "early");
  const std::string main = read_file(path_), log = read_file(path_ + "-commits");
  commit_and_crash(path_, "late");
  write_file(path_, main);
  write_file(path_ + "-commits", log);
  EXPECT_THAT(tables_of(path_), ElementsAre("early"));
}

TEST_F(Identity, ALateOpenerRemovesNoLogButTheOneThatItSaw) {
  stop_child_at("close.withdrawn", [&] { commit(open(path_), "first"); })->kill();
  const auto late = stop_child_at("open.removes_spent_log", [&] { open(path_); });
  commit(open(file("new")), "new");
  fs::rename(file("new"), path_);
  commit_and_crash(path_, "newer");
  late->resume();
  EXPECT_TRUE(late->succeeds());
  EXPECT_THAT(tables_of(path_), ElementsAre("new", "newer"));
}

TEST_F(Identity, ASalvageAndARestoreFindALogThatHasAnotherName) {
  write_file(path_ + "-commits", "mine");
  crash_after(path_, tiny_options(), [&](Database& database) {
    backup(database, file("backup"));
    commit(database, "t");
  });
  EXPECT_THAT(salvage(path_, file("rescued")).losses, testing::IsEmpty());
  EXPECT_THAT(tables_of(file("rescued")), ElementsAre("t"));
  restore({file("backup")}, path_, {.replace = true});
  EXPECT_FALSE(fs::exists(path_ + "-commits-00000001"));
  EXPECT_EQ(read_file(path_ + "-commits"), "mine");
}

TEST_F(Identity, BackupsRestoresAndSalvagesLeaveTheirNeighboursAlone) {
  commit(open(path_), "t");
  const std::array neighbours = {"out-old", "out-partial", "out-partial-commits", "out-note", "db-old"};
  for (const char* name : neighbours) write_file(file(name), name);
  salvage(path_, file("out"));
  fs::remove(file("out"));
  Database database = open(path_);
  backup(database, file("out"));
  backup(database, file("saved"));
  write_file(file("out-commits"), "mine");
  restore({file("saved")}, file("out"), {.replace = true});
  for (const char* name : neighbours) EXPECT_EQ(read_file(file(name)), name);
  EXPECT_EQ(read_file(file("out-commits")), "mine");
}

TEST_F(Identity, ALogWithCommitsOutlivesWhateverTakesItsMainFilesName) {
  commit(open(path_), "early");
  const std::string early = read_file(path_);
  commit(open(file("other")), "other");
  const std::map<std::string, std::vector<std::string>> usurpers = {
      {"", {}}, {early, {"early"}}, {read_file(file("other")), {"other"}}};
  for (const auto& [bytes, tables] : usurpers) {
    write_file(path_, early);
    commit_and_crash(path_, "late", 5);
    fs::rename(path_, file("saved"));
    write_file(path_, bytes);
    EXPECT_EQ(tables_of(path_), tables);
    fs::rename(path_ + "-commits", file("saved-commits"));
    EXPECT_EQ(contents_of(file("saved"))["late"].size(), 5U);
  }
}

TEST_F(Identity, ACopyPutBackHasItsOwnRowsHoweverEachHistoryWent) {
  for (int round = 0; round < 18; ++round) {
    SCOPED_TRACE(round);
    const TempDir dir;
    const std::string home = dir.file("home"), away = dir.file("away");
    commit(open(home), "base");
    fs::copy_file(home, away);
    for (int session = 0; session < round % 3; ++session) commit(open(away), "away", 40);
    for (int session = 0; session < round / 3 % 3; ++session) commit(open(home), "home", 40);
    if (round >= 9) commit_and_crash(home, "home");
    const Contents own = contents_of(away);
    write_file(home, read_file(away));
    EXPECT_TRUE(contents_of(home) == own);
  }
}

TEST_F(Identity, ACrashedCopyRefusesTheLogOfItsTwin) {
  for (const bool copied_after_a_crash : {false, true}) {
    const TempDir dir;
    const std::string home = dir.file("home"), away = dir.file("away");
    copied_after_a_crash ? commit_and_crash(home, "base") : commit(open(home), "base");
    copy_database(home, away);
    commit_and_crash(home, "home");
    commit_and_crash(away, "away");
    write_file(home, read_file(away));
    EXPECT_THAT([&] { open(home); }, FailsWith(Errc::incompatible, "not the log that it was using"));
  }
}

TEST_F(Identity, ALogCutShortAnywhereIsRefusedOrHasEveryCommit) {
  Options options = tiny_options();
  options.geometry.checkpoint_bytes = 64 << 20;
  crash_after(path_, options, [&](Database& database) { commit(database, "t", 300); });
  const std::string log = read_file(path_ + "-commits");
  int refused = 0;
  for (size_t size = 0; size <= log.size(); size += 4096) {
    const TempDir dir;
    write_file(dir.file(), read_file(path_));
    write_file(dir.file() + "-commits", log.substr(0, size));
    try {
      ASSERT_EQ(contents_of(dir.file(), options)["t"].size(), 300U) << size;
    } catch (const Error&) {
      ASSERT_LT(size, log.size());
      ++refused;
    }
  }
  EXPECT_GT(refused, 2 * options.geometry.segment_bytes / 4096);
}

TEST_F(Identity, NoCommitIsAcknowledgedIntoADeletedFile) {
  for (const char* suffix : {"-commits", ""}) {
    Database database = open(path_);
    commit(database, "before");
    fs::remove(path_ + suffix);
    EXPECT_THAT([&] { commit(database, "after"); }, FailsWith(Errc::incompatible, "deleted"));
    EXPECT_THAT(database.snapshot().table_names(), ElementsAre("before"));
  }
}

TEST_F(Identity, NoCommitIsAcknowledgedIfItsFileWasDeletedWhileItWaited) {
  const auto committer = stop_child_at("commit.before_order", [&] {
    EXPECT_THAT([&] { open(path_).table("t"); }, FailsWith(Errc::outcome_unknown, "deleted"));
  });
  fs::remove(path_);
  std::this_thread::sleep_for(std::chrono::milliseconds(5));
  committer->resume();
  EXPECT_TRUE(committer->succeeds());
}

// Behind a commit that is not durable, a busy handle orders its own before it looks.
TEST_F(Identity, NoCommitThatQueuedForItsFlushIsAcknowledgedIntoADeletedFile) {
  Database database = open(path_);
  const Table table = database.table("t");
  const auto put = [&] { database.update([&](Transaction& writer) { writer.put(table, "key", "value"); }); };
  Child ahead([&] {
    Database own = open(path_);
    raise(SIGSTOP);
    instrumented::on_step([](std::string_view step) {
      if (step == "commit.after_order") raise(SIGSTOP);
    });
    commit(own, "t");
  });
  ASSERT_TRUE(ahead.stops());
  commit(database, "recent");
  ahead.signal(SIGCONT);
  ASSERT_TRUE(ahead.stops());
  fs::remove(path_ + "-commits");
  EXPECT_THAT(put, testing::AnyOf(FailsWith(Errc::outcome_unknown, "deleted"),
                                  FailsWith(Errc::incompatible, "deleted")));
  EXPECT_THAT(put, FailsWith(Errc::incompatible, "deleted"));
}

TEST_F(Identity, AfterARenameOverItNewOpensGetTheNewOneAndOldHandlesOnlyRead) {
  for (const bool same_origin : {false, true}) {
    commit(open(path_), "base");
    if (same_origin) fs::copy_file(path_, file("new"));
    commit(open(file("new")), "new");
    const Contents published = contents_of(file("new"));
    std::optional<Database> old = open(path_);
    commit(*old, "old");
    const Contents before = contents_of(old->snapshot());
    if (same_origin) fs::create_hard_link(path_, file("previous"));
    fs::rename(file("new"), path_);

    crash_after(path_, tiny_options(), [&](Database& fresh) {
      EXPECT_TRUE(contents_of(fresh.snapshot()) == published);
      commit(fresh, "newer");
    });
    EXPECT_THAT([&] { commit(*old, "late"); }, FailsWith(Errc::incompatible, "replaced"));
    EXPECT_TRUE(contents_of(old->snapshot()) == before);
    old.reset();
    EXPECT_EQ(contents_of(path_).size(), published.size() + 1);
    fs::remove(path_);
  }
}

TEST_F(Identity, AnOldReaderOfAReplacedDatabaseLeavesNothingBehind) {
  commit(open(path_), "old");
  commit(open(file("new")), "new");
  {
    const Database old = open(path_);
    fs::rename(file("new"), path_);
    EXPECT_THAT(tables_of(path_), ElementsAre("new"));
  }
  EXPECT_THAT(names(), ElementsAre("db"));
}

TEST_F(Identity, AnOldWriterLeavesItsLogForAMainFileThatWasMovedToAnotherDisk) {
  {
    const Database old = open(path_);
    commit(old, "acknowledged");
    fs::copy_file(path_, file("moved"));
    fs::remove(path_);
    commit(open(path_), "new");
  }
  fs::rename(path_ + "-commits", file("moved-commits"));
  EXPECT_THAT(tables_of(file("moved")), ElementsAre("acknowledged"));
}

TEST_F(Identity, TheLastWriterOfADeletedMainFileLeavesOnlyTheLog) {
  {
    const Database old = open(path_);
    commit(old, "acknowledged");
    fs::remove(path_);
  }
  EXPECT_THAT(names(), ElementsAre("db-commits"));
}

TEST_F(Identity, ARemoverThatWakesLateTakesNothingFromTheNextSession) {
  const auto closer = stop_child_at("close.withdrawn", [&] { commit(open(path_), "first"); });
  commit(open(path_), "second");
  commit_and_crash(path_, "third");
  closer->resume();
  EXPECT_TRUE(closer->succeeds());
  EXPECT_THAT(tables_of(path_), ElementsAre("first", "second", "third"));
  EXPECT_THAT(names(), ElementsAre("db"));
}

// On a full disk a session gives the log's free segments back, which may take their headers.
TEST_F(Identity, ASpentLogGoesThoughItNoLongerShowsWhoseItIs) {
  stop_child_at("close.withdrawn", [&] { commit(open(path_), "t"); })->kill();
  Database database = open(path_);
  overwrite(path_ + "-commits", 0, std::string(512, 0));
  database.close();
  EXPECT_THAT(names(), ElementsAre("db"));
}

TEST_F(Identity, NobodyWaitsForAPausedRemover) {
  for (const char* step : {"close.locked_side_files", "close.before_removal"}) {
    for (const bool wakes : {true, false}) {
      const auto closer = stop_child_at(step, [&] { commit(open(path_), "closer's"); });
      commit(open(path_), "next");
      commit_and_crash(path_, "third");
      wakes ? closer->resume() : closer->kill();
      EXPECT_TRUE(!wakes || closer->succeeds());
      EXPECT_THAT(tables_of(path_), ElementsAre("closer's", "next", "third"));
      open(path_);
      EXPECT_THAT(names(), ElementsAre("db"));
      fs::remove(path_);
    }
  }
}

TEST_F(Identity, AProgramThatClosesItsDescriptorsHarmsNeitherItsOwnFilesNorTheDatabase) {
  commit(open(file("other")), "other");
  EXPECT_TRUE(Child([&] {
                std::optional<Database> database = open(path_);
                commit(*database, "before");
                closefrom(STDERR_FILENO + 1);
                const Database other = open(file("other"));
                write_file(file("own"), "mine");
                std::vector<int> own(32);
                for (int& descriptor : own) descriptor = ::open(file("own").c_str(), O_RDWR);
                EXPECT_THAT([&] { commit(*database, "after"); }, FailsWith(Errc::io, "descriptor"));
                database.reset();
                for (const int descriptor : own) EXPECT_NE(fcntl(descriptor, F_GETFD), -1);
                commit(other, "still open");
              }).succeeds());
  EXPECT_EQ(read_file(file("own")), "mine");
  EXPECT_THAT(tables_of(path_), ElementsAre("before"));
  EXPECT_THAT(tables_of(file("other")), ElementsAre("other", "still open"));
}

TEST_F(Identity, ACheckTakesNoClosedDescriptorForDamage) {
  commit(open(path_), "t", 300);
  for (const bool midway : {false, true}) {
    EXPECT_TRUE(Child([&] {
                  Database database = open(path_);
                  const auto close_all = [](const Progress& /*progress*/) { closefrom(STDERR_FILENO + 1); };
                  if (!midway) close_all({});
                  EXPECT_THAT([&] { check(database, {.bytes_per_second = 0, .on_progress = close_all}); },
                              FailsWith(Errc::io, "descriptor"));
                }).succeeds());
  }
}

TEST_F(Identity, AnOlderCopyThatGotTheNumbersOfClosedDescriptorsIsNotRead) {
  commit(open(path_), "t", 300);
  fs::copy_file(path_, file("copy"));
  put_rows(open(path_), "t", {{key_of(299), "newer"}});
  EXPECT_TRUE(Child([&] {
                Database database = open(path_);
                closefrom(STDERR_FILENO + 1);
                for (int count = 0; count < 32; ++count) ::open(file("copy").c_str(), O_RDONLY);
                EXPECT_THAT([&] { contents_of(database.snapshot()); }, FailsWith(Errc::io, "descriptor"));
              }).succeeds());
}

TEST_F(Identity, AHandleWhoseDescriptorsWereClosedIsNotLeftInAnEndedSession) {
  Child reader([&] {
    Database database = open(path_);
    commit(database, "before");
    closefrom(STDERR_FILENO + 1);
    raise(SIGSTOP);
    try {
      EXPECT_THAT(database.snapshot().table_names(), ElementsAre("after", "before"));
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), Errc::io);
    }
  });
  ASSERT_TRUE(reader.stops());
  commit(open(path_), "after");
  reader.resume();
  EXPECT_TRUE(reader.succeeds());
}

TEST_F(Identity, TheOtherSideOfAnOverlayIsRefusedWhileItIsOpen) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  EXPECT_TRUE(
      Child([&] {
        enter_private_mounts();
        ASSERT_EQ(mount("none", dir_.path().c_str(), "tmpfs", 0, nullptr), 0);
        for (const char* name : {"lower", "upper", "work", "merged"}) fs::create_directory(file(name));
        const std::string layers =
            "lowerdir=" + file("lower") + ",upperdir=" + file("upper") + ",workdir=" + file("work");
        if (mount("none", file("merged").c_str(), "overlay", 0, layers.c_str()) != 0) return;
        Database other = open(file("other"));
        backup(other, file("saved"));
        for (const auto& sides : {std::pair("merged/db", "upper/db"), std::pair("upper/db2", "merged/db2")}) {
          const Database database = open(file(sides.first));
          EXPECT_THAT([&] { open(file(sides.second)); }, FailsWith(Errc::incompatible, "overlay"));
          EXPECT_THAT([&] { restore({file("saved")}, file(sides.second), {.replace = true}); },
                      FailsWith(Errc::incompatible, "overlay"));
          commit(database, "t");
        }
        EXPECT_THAT(tables_of(file("upper/db")), ElementsAre("t"));
      }).succeeds());
}

class Rights : public Identity {
 protected:
  static constexpr int owner = 4001, guest = 4002,
                       member = 4003;  // become_user gives each a group of that number

  void SetUp() override {
    if (!may_change_user()) GTEST_SKIP() << "becoming another user is not permitted here";
    fs::permissions(dir_.path(), fs::perms::all);
    commit(open(path_), "t");
    ASSERT_EQ(chown(path_.c_str(), owner, member), 0);
  }

  // As `setfacl -m u:GUEST:rw` does on a file of mode 600.
  static bool let_guest_in(const std::string& path, const char* attribute = "system.posix_acl_access") {
    const std::array<uint32_t, 11> list = {2,          0x6'0001, UINT32_MAX, 0x6'0002, guest,     0x0'0004,
                                           UINT32_MAX, 0x6'0010, UINT32_MAX, 0x0'0020, UINT32_MAX};
    return setxattr(path.c_str(), attribute, list.data(), sizeof list, 0) == 0;
  }

  void expect_files_open_to(const std::set<int>& users) const {
    for (const int user : {owner, guest, member}) {
      EXPECT_TRUE(Child([&] {
                    become_user(user);
                    for (const std::string& name : names())
                      EXPECT_TRUE(fs::is_socket(file(name)) ||
                                  (access(file(name).c_str(), R_OK) == 0) == users.contains(user))
                          << name << " for " << user;
                  }).succeeds());
    }
  }
};

TEST_F(Rights, SideFilesAndBackupsGetTheAccessListWhoeverMakesThem) {
  if (!let_guest_in(path_)) GTEST_SKIP() << "this file system has no access lists";
  for (const int user : {0, guest}) {
    Child holder([&] {
      if (user != 0) become_user(user);
      Database database = open(path_);
      backup(database, file("backup"));
      salvage(path_, file("salvaged" + std::to_string(user)));
      raise(SIGSTOP);
    });
    ASSERT_TRUE(holder.stops());
    expect_files_open_to({owner, guest});
    holder.resume();
    EXPECT_TRUE(holder.succeeds());
  }
}

TEST_F(Rights, AnotherUsersKilledRemoverHoldsUpNobodyInAStickyDirectory) {
  fs::permissions(dir_.path(), fs::perms::sticky_bit, fs::perm_options::add);
  fs::permissions(path_, fs::perms{0666});
  stop_child_at("close.before_removal", [&] {
    become_user(owner);
    umask(077);
    open(path_);
  })->kill();
  EXPECT_TRUE(Child([&] {
                become_user(guest);
                commit_and_crash(path_, "guest's");
              }).succeeds());
  EXPECT_THAT(tables_of(path_), ElementsAre("guest's", "t"));
}

TEST_F(Rights, TheyInheritNothingFromTheDirectory) {
  fs::permissions(path_, fs::perms{0660});
  if (!let_guest_in(dir_.path(), "system.posix_acl_default"))
    GTEST_SKIP() << "this file system has no access lists";
  Database database = open(path_);
  backup(database, file("backup"));
  expect_files_open_to({owner, member});
}

TEST_F(Rights, AChangeUnderARunningWriterIsPassedOn) {
  const Database database = open(path_);
  expect_files_open_to({owner, guest, member});
  fs::permissions(path_, fs::perms{0600});
  commit(database, "next");
  expect_files_open_to({owner});
}

}  // namespace
}  // namespace wharf::test
