// Where a database's files are, who can read them, and how they look from outside.
#include <fcntl.h>
#include <grp.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <fstream>

#include "base/fail.h"
#include "files/archive_status.h"
#include "handle/handle.h"
#include "operations/fixture.h"
#include "platform/call_filter.h"

namespace wharf::test {
namespace {

using testing::ElementsAre;

class Place : public testing::Test {
 protected:
  static Database open(const std::string& path) { return Database::open(path, tiny_options()); }
  static void commit(const Database& database, const std::string& table) { put_rows(database, table, {}); }
  static std::vector<std::string> tables_of(const std::string& path) {
    return Database::open(path, {.read_only = true}).snapshot().table_names();
  }
  std::string file(const std::string& name) const { return dir_.file(name); }
  std::string directory(const std::string& name) const {
    fs::create_directory(file(name));
    return file(name);
  }

  TempDir dir_;
  std::string path_ = file("db");
};

TEST_F(Place, AMainFileThatIsMountedOnItsOwnIsOnlyRead) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  commit(open(path_), "t");
  const std::string inside = directory("container") + "/db";
  write_file(inside, "");
  EXPECT_TRUE(Child([&] {
                enter_private_mounts();
                ASSERT_EQ(mount(path_.c_str(), inside.c_str(), nullptr, MS_BIND, nullptr), 0);
                EXPECT_THAT([&] { open(inside); }, FailsWith(Errc::read_only, "mount the directory"));
                Database reader = Database::open(inside, {.read_only = true});
                EXPECT_THAT(reader.snapshot().table_names(), ElementsAre("t"));
                EXPECT_FALSE(fs::exists(inside + "-note"));
              }).succeeds());
}

TEST_F(Place, APathThroughAnotherProcessLeadsToItsDatabaseOrIsRefused) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  const std::string data = directory("data"), volume = directory("volume");
  commit(open(data + "/db"), "host's");
  commit(open(volume + "/db"), "container's");
  Child container([&] {
    enter_private_mounts();
    ASSERT_EQ(mount(volume.c_str(), data.c_str(), nullptr, MS_BIND, nullptr), 0);
    ASSERT_EQ(chdir(data.c_str()), 0);
    ASSERT_EQ(dup2(::open("db", O_RDONLY), 200), 200);
    raise(SIGSTOP);
  });
  ASSERT_TRUE(container.stops());
  const std::string process = "/proc/" + std::to_string(container.id());
  commit(open(process + "/root" + data + "/db"), "by root");
  commit(open(process + "/cwd/db"), "by cwd");
  EXPECT_THAT([&] { open(process + "/fd/200"); }, FailsWith(Errc::invalid_argument, "no name here"));
  EXPECT_THAT(tables_of(volume + "/db"), ElementsAre("by cwd", "by root", "container's"));
  EXPECT_THAT(tables_of(data + "/db"), ElementsAre("host's"));
}

TEST_F(Place, ADescriptorsLinkLeadsToItsFileOnlyWhileThatHasAName) {
  commit(open(path_), "t");
  const int descriptor = ::open(path_.c_str(), O_RDONLY | O_CLOEXEC);
  const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
  EXPECT_THAT(tables_of(link), ElementsAre("t"));
  fs::remove(path_);
  EXPECT_THAT([&] { open(link); }, FailsWith(Errc::invalid_argument, "no name here"));
  EXPECT_TRUE(fs::is_empty(dir_.path()));
  close(descriptor);
}

TEST_F(Place, DotsDoNotLeadThroughADirectoryThatIsMissing) {
  EXPECT_THAT([&] { open(file("missing/../db")); }, FailsWith(Errc::not_found, "directory"));
}

TEST_F(Place, AHandleStaysWithItsDirectoryWhenAnotherTakesItsName) {
  {
    const Database old = open(directory("current") + "/db");
    fs::rename(file("current"), file("previous"));
    const Database fresh = open(directory("current") + "/db");
    commit(old, "old");
    commit(fresh, "new");
  }
  for (const char* name : {"current", "previous"})
    EXPECT_EQ(std::distance(fs::directory_iterator(file(name)), {}), 1) << name;
  EXPECT_THAT(tables_of(file("previous/db")), ElementsAre("old"));
  EXPECT_THAT(tables_of(file("current/db")), ElementsAre("new"));
}

TEST_F(Place, ACommitMakesEveryFileLookWritten) {
  const Database first = open(path_);
  commit(first, "first");
  const auto long_ago = fs::file_time_type::clock::now() - std::chrono::hours(1000);
  for (const char* suffix : {"", "-commits", "-note"}) fs::last_write_time(path_ + suffix, long_ago);
  commit(open(path_), "second");  // whose timer has yet to start
  for (const char* suffix : {"", "-commits", "-note"})
    EXPECT_GT(fs::last_write_time(path_ + suffix), long_ago);
}

TEST_F(Place, ACloseThatLeavesTheLogSaysSo) {
  EXPECT_TRUE(Child([&] {
                Database database = open(path_), copy = database, other = open(path_);
                commit(database, "t");
                const rlimit no_room{};
                ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &no_room), 0);
                copy.close();
                other.close();
                EXPECT_THAT([&] { database.close(); }, FailsWith(Errc::no_space, "still needs its log"));
                database.close();
                EXPECT_THAT([&] { database.checkpoint(); }, FailsWith(Errc::invalid_argument));
              }).succeeds());
  open(path_).close();
  EXPECT_FALSE(fs::exists(path_ + "-commits"));
  EXPECT_THAT(tables_of(path_), ElementsAre("t"));
}

void mount_overlay_in(const std::string& top) {
  enter_private_mounts();
  ASSERT_EQ(mount("none", top.c_str(), "tmpfs", 0, nullptr), 0);
  ASSERT_EQ(chdir(top.c_str()), 0);
  for (const char* name : {"lower", "upper", "work", "merged"}) fs::create_directory(name);
  ASSERT_EQ(mount("none", "merged", "overlay", 0, "lowerdir=lower,upperdir=upper,workdir=work"), 0);
}

// Another handle may take a dead one's slot at any moment, even between that one's look at the slot and its store.
TEST_F(Place, OnAnOverlayAHandleWhoseDescriptorsWereClosedStoresToItsSlotOnlyIfItStillLooksAlive) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  const std::string top = directory("top"), path = top + "/merged/db";
  for (const bool has_proc : {true, false}) {
    EXPECT_TRUE(Child([&] {
                  mount_overlay_in(top);
                  if (!has_proc) instrumented::always_choose("open.keeps_incarnation_on_main");
                  Handle handle(path, {.use_socket = false});
                  handle.start_tending();
                  std::unique_ptr<Lane> lane = handle.cold_lane();
                  const LogPosition position = lane->pin(Start::ordered);
                  const Slot& slot = handle.log().region()->slots[lane->slot()];
                  closefrom(STDERR_FILENO + 1);
                  lane->unpin();
                  lane.reset();
                  EXPECT_EQ(slot.snapshot.load(), has_proc ? no_position : position);
                  EXPECT_EQ(slot.owner.load() == 0, has_proc);
                }).succeeds());
  }
}

TEST_F(Place, OnAnOverlayWithNoProcAndNoSocketAHandleWhoseDescriptorsWereClosedKeepsItsSlots) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  const std::string top = directory("top"), path = top + "/merged/db";
  EXPECT_TRUE(Child([&] {
                mount_overlay_in(top);
                Child daemon([&] {
                  instrumented::always_choose("open.keeps_incarnation_on_main");
                  const Database database = Database::open(path, {.use_socket = false});
                  raise(SIGSTOP);
                  closefrom(STDERR_FILENO + 1);
                  raise(SIGSTOP);
                  _exit(0);
                });
                ASSERT_TRUE(daemon.stops());
                const Handle handle(path, {.use_socket = false});
                const Region& region = handle.log().region();
                const Incarnation daemons = region.incarnation() - 1;
                daemon.resume();
                ASSERT_TRUE(daemon.stops());
                EXPECT_TRUE(region.alive(daemons));
                daemon.resume();
                EXPECT_TRUE(daemon.succeeds());
                EXPECT_TRUE(eventually([&] { return !region.alive(daemons); }));
              }).succeeds());
}

TEST_F(Place, OnAnOverlayAnOpenIsRefusedIfNothingButItsDescriptorsWouldKeepItsLocks) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  const std::string top = directory("top"), path = top + "/merged/db";
  EXPECT_TRUE(Child([&] {
                mount_overlay_in(top);
                ASSERT_TRUE(filter_calls({SYS_close_range}, SECCOMP_RET_ERRNO | ENOSYS));
                commit(open(path), "with proc");
                instrumented::always_choose("open.keeps_incarnation_on_main");
                EXPECT_THAT([&] { open(path); }, FailsWith(Errc::io, "/proc"));
                commit(Database::open(path, {.use_socket = false}), "with no socket");
              }).succeeds());
}

TEST_F(Place, OnAnOverlayWithNoProcAFilterMayRefuseSockets) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  const std::string top = directory("top"), path = top + "/merged/db";
  EXPECT_TRUE(Child([&] {
                mount_overlay_in(top);
                ASSERT_TRUE(filter_calls({SYS_socket, SYS_socketpair}, SECCOMP_RET_ERRNO | EPERM));
                instrumented::always_choose("open.keeps_incarnation_on_main");
                commit(open(path), "with no socket");
              }).succeeds());
}

TEST_F(Place, OnAnOverlayAHandleWhoseDescriptorsWereClosedReadsNothingStale) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  const std::string top = directory("top"), path = top + "/merged/db";
  EXPECT_TRUE(Child([&] {
                mount_overlay_in(top);
                // With a socket, the thread that answers it keeps the handle in its session.
                for (const bool use_socket : {false, true}) {
                  const std::string later = concat("after ", use_socket);
                  Child reader([&] {
                    Database database = Database::open(path, {.use_socket = use_socket});
                    commit(database, "before");
                    closefrom(STDERR_FILENO + 1);
                    raise(SIGSTOP);
                    const auto read = [&] {
                      EXPECT_THAT(database.snapshot().table_names(), testing::Contains(later));
                    };
                    EXPECT_TRUE(caught(read, Errc::io) || use_socket);
                  });
                  ASSERT_TRUE(reader.stops());
                  commit(open(path), later);
                  reader.resume();
                  EXPECT_TRUE(reader.succeeds());
                }
              }).succeeds());
}

constexpr uid_t alice = 4001, bob = 4002, stranger = 4003;
constexpr gid_t team = 4000;

// Alice's database, in a directory like /tmp.
class Privacy : public Place {
 protected:
  void SetUp() override {
    if (!may_change_user()) GTEST_SKIP() << "becoming another user is not permitted here";
    ASSERT_EQ(chmod(dir_.path().c_str(), 01777), 0);
    as(alice, [&] { commit(open(path_), "t"); });
    ASSERT_EQ(chown(path_.c_str(), alice, team), 0);
    allow(0600);
  }

  static void become(uid_t user) {
    ASSERT_EQ(setgroups(user == stranger ? 0 : 1, &team), 0);
    ASSERT_EQ(setgid(user) + setuid(user), 0);
  }
  static void as(uid_t user, const std::function<void()>& body) {
    EXPECT_TRUE(Child([&] { become(user), body(); }).succeeds());
  }
  void allow(mode_t mode) const { ASSERT_EQ(chmod(path_.c_str(), mode), 0); }
  void store_secret(const Database& database) const { put_rows(database, "t", {{"k", secret_}}); }

  // Returns a descriptor, such as the stranger could keep.
  int plant_log(mode_t mode, gid_t group = stranger) const {
    const int log = ::open((path_ + "-commits").c_str(), O_RDWR | O_CREAT | O_EXCL, 0600);
    EXPECT_EQ(fchown(log, stranger, group) + fchmod(log, S_ISVTX | mode), 0);
    return log;
  }
  static off_t size_and_close(int descriptor) {
    const off_t size = lseek(descriptor, 0, SEEK_END);
    close(descriptor);
    return size;
  }

  // It opens the database first, and idles. When it is resumed it commits and closes.
  std::unique_ptr<Child> holder(uid_t user) const {
    return idle_child([&](const auto& idle) {
      become(user);
      const Database database = open(path_);
      idle();
      commit(database, "holder's");
    });
  }

  std::string secret_ = "only for Alice";
};

TEST_F(Privacy, AStrangersFileIsNeverTakenForTheLog) {
  const int log = plant_log(0666);
  as(alice, [&] {
    const Database hers = open(path_);
    store_secret(hers);
    EXPECT_EQ(size_and_close(log), 0);
  });
  const Database roots = open(path_);  // which could make that file Alice's, and must not
  store_secret(roots);
  EXPECT_EQ(size_and_close(log), 0);
}

TEST_F(Privacy, AFileThatGotTheTeamsGroupFromTheDirectoryIsNotTakenForTheLog) {
  ASSERT_EQ(chown(dir_.path().c_str(), 0, team) + chmod(dir_.path().c_str(), 02777), 0);
  allow(0660);
  const int log = plant_log(0660, team);
  const auto alices = holder(alice);
  as(bob, [&] { store_secret(open(path_)); });
  EXPECT_EQ(size_and_close(log), 0);
}

TEST_F(Privacy, TheVeryNextCommitFollowsAChangeOfMode) {
  allow(0644);
  const Database database = open(path_);
  commit(database, "public");
  allow(0600);
  store_secret(database);
  for (const char* suffix : {"-commits", "-note"})
    EXPECT_EQ(fs::status(path_ + suffix).permissions() & fs::perms::all, fs::perms{0600});
}

TEST_F(Privacy, NoCommitEntersTheLogOfAGuestWhoHasBeenShutOut) {
  allow(0660);
  const auto bobs = holder(bob);
  Child alices([&] {
    become(alice);
    const Database database = open(path_);
    commit(database, "shared");
    allow(0600);
    for (int round = 0; round < 2; ++round) {  // in the second, Bob has narrowed his files as far as he can
      EXPECT_THAT([&] { store_secret(database); }, FailsWith(Errc::read_only, "close every handle"));
      raise(SIGSTOP);
    }
  });
  ASSERT_TRUE(alices.stops());
  bobs->resume();
  EXPECT_TRUE(bobs->succeeds());
  alices.resume();
  ASSERT_TRUE(alices.stops());
  alices.resume();
  EXPECT_TRUE(alices.succeeds());
  EXPECT_THAT(tables_of(path_), ElementsAre("holder's", "shared", "t"));
}

TEST_F(Privacy, TheStickyBitLetsNoLogIntoAMoreOpenFile) {
  crash_after(path_, {}, [&](Database& database) { store_secret(database); });
  fs::rename(path_, file("original"));
  fs::copy_file(file("original"), path_);
  allow(0644);
  ASSERT_EQ(chmod((path_ + "-commits").c_str(), S_ISVTX | 0600), 0);
  EXPECT_THAT([&] { open(path_); }, FailsWith(Errc::read_only, "closed to some"));
}

// The container cannot name the main file's group.
TEST_F(Privacy, ALogThatHadToBeMorePrivateIsRecoveredIntoItsOwnFileOnly) {
  allow(0660);
  if (setxattr(path_.c_str(), "user.test", "", 0, 0) != 0)
    GTEST_SKIP() << "this file system has no attributes";
  Child container([&] {
    become(alice);
    if (unshare(CLONE_NEWUSER) != 0) return;
    raise(SIGSTOP);
    const Database database = open(path_);
    commit(database, "kept");
    raise(SIGKILL);
  });
  if (!container.stops()) GTEST_SKIP() << "user namespaces are not permitted here";
  for (const char* map : {"/uid_map", "/gid_map"})
    std::ofstream("/proc/" + std::to_string(container.id()) + map) << "0 " << alice << " 1\n";
  container.resume();
  ASSERT_TRUE(container.is_killed());
  fs::rename(path_, file("original"));
  fs::copy_file(file("original"), path_);
  ASSERT_EQ(chown(path_.c_str(), alice, team), 0);
  EXPECT_THAT([&] { open(path_); }, FailsWith(Errc::read_only, "closed to some"));
  fs::rename(file("original"), path_);
  EXPECT_THAT(open(path_).snapshot().table_names(), ElementsAre("kept", "t"));
}

TEST_F(Privacy, NoCommitIsConfirmedInTheLogOfOneWhoHasBecomeAGuest) {
  ASSERT_EQ(chown(path_.c_str(), 0, team), 0);
  for (const bool commits_meanwhile : {true, false}) {
    allow(0664);
    Child service([&] {
      const Database database = open(path_);
      commit(database, "as root");
      become(alice);
      platform::sleep_for(110 * platform::millisecond);  // so that the next commit is its period's first
      if (commits_meanwhile) commit(database, "as guest");
      const auto pause = [] { raise(SIGSTOP); };
      const auto pause_once = [&, is_due = std::make_shared<std::atomic<bool>>(true)](std::string_view step) {
        if (step == "flush.before_sync" && is_due->exchange(false)) pause();
      };
      commits_meanwhile ? pause() : instrumented::on_step(pause_once);
      EXPECT_THAT(
          [&] { store_secret(database); },
          FailsWith(commits_meanwhile ? Errc::read_only : Errc::outcome_unknown, "close every handle"));
    });
    ASSERT_TRUE(service.stops());
    allow(0660);
    service.resume();
    EXPECT_TRUE(service.succeeds());
  }
}

TEST_F(Privacy, AStrangersLogOfSqlitesStopsNoOpen) {
  allow(0660);
  for (const size_t page_bytes : {0, 4096}) {
    as(stranger, [&] { write_file(path_ + "-wal", "\x37\x7f\x06\x82" + std::string(page_bytes, 'p')); });
    ASSERT_EQ(chmod((path_ + "-wal").c_str(), 0644), 0);
    as(alice, [&] { store_secret(open(path_)); });
  }
}

TEST_F(Privacy, AStrangersFileIsNoArchivesStatusAndTakesNoneOfItsNames) {
  const auto write_status = [&](CommitNumber last) {
    const platform::File main = platform::File::open(path_, platform::Access::write).value();
    archive::Status status{.place = "there"};
    status.figures.last.number = last;
    archive::StatusFile(main).write(status);
    const std::vector<archive::Status> found = archive::read_statuses(main.path());
    ASSERT_EQ(found.size(), 1U);
    EXPECT_EQ(found[0].figures.last.number, last);
  };
  as(alice, [&] { write_status(1); });
  fs::path taken;
  for (const fs::directory_entry& entry : fs::directory_iterator(dir_.path())) {
    if (entry.path().filename().string().starts_with(".db-archive-")) taken = entry.path();
  }
  ASSERT_EQ(chown(taken.c_str(), stranger, stranger) + chmod(taken.c_str(), 0666), 0);
  as(stranger, [&] { umask(077), write_file(file(".db-archive-00000000"), ""); });
  const std::string before = read_file(taken);
  as(alice, [&] { write_status(2); });
  EXPECT_EQ(read_file(taken), before);
  fs::remove(taken);
  as(alice, [&] { write_status(3); });
}

TEST_F(Privacy, AnArchivesStatusFollowsAChmod) {
  const platform::File main = platform::File::open(path_, platform::Access::write).value();
  const auto expect_bob_to_read = [&](bool can) {
    as(bob, [&] { EXPECT_NE(archive::read_statuses(path_).at(0).is_unreadable, can); });
  };
  archive::StatusFile status(main);
  status.write({.place = "there"});
  expect_bob_to_read(false);
  allow(0660);
  status.write({.place = "there"});
  expect_bob_to_read(true);
  allow(0600);
  status.write({.place = "there"});
  expect_bob_to_read(false);
}

TEST_F(Privacy, AnotherUsersLogOfSqlitesThatCanHoldAPageStopsTheOpen) {
  allow(0666);
  as(bob, [&] { write_file(path_ + "-wal", "\x37\x7f\x06\x82" + std::string(4096, 'p')); });
  ASSERT_EQ(chmod((path_ + "-wal").c_str(), 0644), 0);
  as(alice, [&] { EXPECT_THAT([&] { open(path_); }, FailsWith(Errc::io, "SQLite left this file")); });
  allow(0660);
  ASSERT_EQ(chown((path_ + "-wal").c_str(), bob, team), 0);
  as(alice, [&] { EXPECT_THAT([&] { open(path_); }, FailsWith(Errc::io, "SQLite left this file")); });
}

TEST_F(Privacy, AGuestsFilesThatCannotBeRemovedAreEmptiedAndUsedAgain) {
  allow(0660);
  holder(bob)->kill();
  for (int round = 0; round < 2; ++round) {
    as(alice, [&] { store_secret(open(path_)); });
    EXPECT_EQ(fs::file_size(path_ + "-commits"), 0U);
  }
}

TEST_F(Privacy, AGuestWhoIsLetInByAListedGroupSharesWithTheOwner) {
  ASSERT_EQ(chown(path_.c_str(), alice, alice), 0);
  const struct {
    posix_acl_xattr_header header{POSIX_ACL_XATTR_VERSION};
    posix_acl_xattr_entry entries[5] = {// NOLINT(modernize-avoid-c-arrays)
                                        {ACL_USER_OBJ, 6, 0},
                                        {ACL_GROUP_OBJ, 6, 0},
                                        {ACL_GROUP, 6, team},
                                        {ACL_MASK, 6, 0},
                                        {ACL_OTHER, 0, 0}};
  } list;
  if (setxattr(path_.c_str(), "system.posix_acl_access", &list, sizeof list, 0) != 0)
    GTEST_SKIP() << "this file system has no access lists";
  const auto bobs = holder(bob);
  as(alice, [&] { store_secret(open(path_)); });
}

TEST_F(Privacy, AGroupThatAUserNamespaceDoesNotMapIsNotTakenForItsNogroup) {
  allow(0660);
  constexpr int nogroup = 700'000;
  Child container([&] {
    become(alice);
    if (unshare(CLONE_NEWUSER) != 0) return;
    raise(SIGSTOP);
    const Database database = open(path_);
    store_secret(database);
    raise(SIGSTOP);
  });
  if (!container.stops()) GTEST_SKIP() << "user namespaces are not permitted here";
  for (const char* map : {"/uid_map", "/gid_map"}) {
    std::ofstream("/proc/" + std::to_string(container.id()) + map)
        << "0 " << alice << " 1\n65534 " << nogroup << " 1\n";
  }
  container.resume();
  ASSERT_TRUE(container.stops());
  EXPECT_TRUE(Child([&] {
                become_user(nogroup);
                for (const char* suffix : {"", "-commits", "-note"})
                  EXPECT_EQ(access((path_ + suffix).c_str(), R_OK) == 0 ? 0 : errno, EACCES) << suffix;
              }).succeeds());
}

}  // namespace
}  // namespace wharf::test
