// Side files that somebody has put there who may not write the database.
#include <fcntl.h>
#include <grp.h>
#include <linux/filter.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <linux/seccomp.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <fstream>

#include "attach/membership.h"
#include "base/fail.h"
#include "files/log_file.h"
#include "operations/fixture.h"
#include "platform/call_filter.h"
#include "platform/calls.h"
#include "replica/recorder.h"
#include "replica/tap.h"
#include "shared/region.h"

namespace wharf::test {
namespace {

using platform::File;

constexpr uid_t alice = 4001, bob = 4002, eve = 4003;
constexpr gid_t team = 4000;  // of Alice and Bob

// Alice's database, which all may read, in a directory like /tmp.
class Planted : public testing::Test {
 protected:
  void SetUp() override {
    if (!may_change_user()) GTEST_SKIP() << "becoming another user is not permitted here";
    commit(open());
    give(dir_.path(), 0, 0, 01777);
    give(path_, alice, team, 0644);
  }

  Database open() const { return Database::open(path_, tiny_options()); }
  static void commit(const Database& database) { put_rows(database, "t", {{"key", "value"}}); }
  BackupInfo back_up(const fs::path& file, Position since = 0) const {
    Database database = open();
    return backup(database, file, {.since = since});
  }
  static void become(uid_t user) {
    ASSERT_EQ(setgroups(user == eve ? 0 : 1, &team), 0);
    ASSERT_EQ(setgid(user) + setuid(user), 0);
  }
  static void as(uid_t user, const std::function<void()>& body) {
    EXPECT_TRUE(Child([&] { become(user), body(); }).succeeds());
  }
  // It opens the database, commits and idles.
  std::unique_ptr<Child> holder(uid_t user) const {
    return idle_child([&](const auto& idle) {
      become(user);
      const Database database = open();
      commit(database);
      idle();
    });
  }

  static void give(const std::string& path, uid_t owner, gid_t group, mode_t mode) {
    ASSERT_EQ(chown(path.c_str(), owner, group) + chmod(path.c_str(), mode), 0);
  }
  // Adds an entry to a list that gives the owner everything.
  static bool list_too(const std::string& path, uint16_t for_group, posix_acl_xattr_entry named,
                       uint16_t for_others = 0) {
    std::array<posix_acl_xattr_entry, 5> entries{{{ACL_USER_OBJ, 7, 0},
                                                  named,
                                                  {ACL_GROUP_OBJ, for_group, 0},
                                                  {ACL_MASK, 7, 0},
                                                  {ACL_OTHER, for_others, 0}}};
    std::ranges::sort(entries, {}, &posix_acl_xattr_entry::e_tag);
    const posix_acl_xattr_header header{POSIX_ACL_XATTR_VERSION};
    std::string list(bytes_of(header).begin(), bytes_of(header).end());
    list.append(bytes_of(entries).begin(), bytes_of(entries).end());
    return setxattr(path.c_str(), "system.posix_acl_access", list.data(), list.size(), 0) == 0;
  }
  // Returns it open, as its planter could keep it.
  File plant_log(uid_t owner, gid_t group, mode_t mode) const {
    write_file(log_, "");
    give(log_, owner, group, mode);
    return File::open(log_, platform::Access::write).value();
  }
  // As any writer of the database can.
  void pass_off_as_log(const std::string& path) const {
    fs::rename(path, log_);
    const uint64_t identity = identity_of_log(File::open(log_, platform::Access::read).value());
    overwrite(memory_path(path_), offsetof(SessionHeader, log_file_identity),
              std::string(bytes_of(identity).data(), sizeof identity));
  }
  void replace_with_copy() const {
    fs::rename(path_, dir_.file("hers"));
    fs::copy_file(dir_.file("hers"), path_);
  }
  void expect_not_joined() const {
    EXPECT_THAT([&] { Database::open(path_, {.timeout = std::chrono::milliseconds(20)}); },
                FailsWith(Errc::busy, "side files"));
  }
  // She commits and is killed, and then finds that commit.
  void expect_passed_over(const File& planted) const {
    as(alice, [&] {
      crash_after(path_, tiny_options(), [](Database& database) {
        put_rows(database, "hers", {{"a", "b"}});
      });
      EXPECT_TRUE(contents_of(path_).contains("hers"));
    });
    EXPECT_EQ(planted.status().size, 0U);
  }
  // As one who may only read that file can.
  File hold_as_log() const {
    File log = File::open(log_, platform::Access::read).value();
    EXPECT_TRUE(try_hold_log(log, File::open(path_, platform::Access::read).value()));
    return log;
  }
  void expect_refused_to_alice(const std::string& text) const {
    as(alice, [&] { EXPECT_THAT([&] { open(); }, FailsWith(Errc::read_only, text)); });
  }
  static uid_t owner_of(const std::string& path) {
    struct stat status {};
    EXPECT_EQ(stat(path.c_str(), &status), 0);
    return status.st_uid;
  }

  TempDir dir_;
  std::string path_ = dir_.file("db"), log_ = path_ + "-commits";
};

TEST_F(Planted, AListThatCannotBeReadLeavesTheLogToItsOwner) {
  if (!list_too(path_, 0, {ACL_USER, 4, eve})) GTEST_SKIP() << "there are no access lists here";
  as(alice, [&] {
    ASSERT_TRUE(filter_calls({SYS_fgetxattr}, SECCOMP_RET_ERRNO | EPERM));
    const Database database = open();
    commit(database);
    EXPECT_EQ(fs::status(log_).permissions() & fs::perms{0077}, fs::perms::none);
  });
}

TEST_F(Planted, ALogWithASecondLinkIsStillNarrowedAndWidened) {
  const Database database = open();
  fs::create_hard_link(log_, dir_.file("second"));
  for (const mode_t mode : {0600, 0660}) {
    give(path_, alice, team, mode);
    commit(database);
    EXPECT_EQ(fs::status(log_).permissions(), fs::perms{mode});
  }
}

TEST_F(Planted, ADoorWithASecondLinkIsReplaced) {
  give(path_, alice, team, 0660);
  const auto alices = holder(alice);
  fs::create_hard_link(dir_.file(".db-door"), dir_.file("second"));
  as(bob, [&] { commit(open()); });
}

TEST_F(Planted, AMainFileThatAloneWasMadeMoreOpenStillTakesItsOwnLog) {
  if (setxattr(path_.c_str(), "user.test", "", 0, 0) != 0) GTEST_SKIP() << "there are no attributes here";
  give(path_, alice, team, 0600);
  holder(alice)->kill();
  give(path_, alice, team, 0640);
  as(alice, [&] { commit(open()); });
}

TEST_F(Planted, WithNoAttributesAMorePrivateLogIsRecoveredOnlyIfNobodyElseCanHavePutItThere) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  EXPECT_TRUE(Child([&] {
                enter_private_mounts();
                ASSERT_EQ(mount("none", dir_.path().c_str(), "ramfs", 0, nullptr), 0);
                commit(open());
                give(dir_.path(), alice, team, 0775);
                give(path_, alice, eve, 0660);
                holder(alice)->kill();
                expect_refused_to_alice("closed to some");
                give(dir_.path(), bob, team, 0755);
                expect_refused_to_alice("closed to some");
                give(dir_.path(), alice, team, 0755);
                give(path_, eve, team, 0666);
                expect_refused_to_alice("closed to some");
                give(path_, alice, eve, 0660);
                as(alice, [&] { commit(open()); });
              }).succeeds());
}

TEST_F(Planted, AReaderWhomTheLogShutsOutIsToldTheCure) {
  give(path_, alice, team, 0660);
  holder(bob)->kill();
  give(path_, alice, team, 0664);
  as(eve, [&] {
    EXPECT_THAT([&] { Database::open(path_, {.read_only = true}); },
                FailsWith(Errc::io, concat("only user ", bob)));
  });
}

// Alice's service has the database open and is paused. She joins it from a namespace in which all groups look alike.
class PlantedInASandbox : public Planted {
 protected:
  void SetUp() override {
    Planted::SetUp();
    if (IsSkipped()) return;
    if (!Child([] { _exit(try_enter() ? 0 : 1); }).succeeds())
      GTEST_SKIP() << "user namespaces are not permitted here";
    give(path_, alice, team, 0660);
  }

  static bool try_enter(uid_t inside = alice) {
    become(alice);
    const auto set = [](const char* file, const std::string& text) {
      return (std::ofstream(concat("/proc/self/", file)) << text << std::flush).good();
    };
    const std::string own = concat(inside, " ", alice, " 1");
    return prctl(PR_SET_DUMPABLE, 1) == 0 && unshare(CLONE_NEWUSER) == 0 && set("uid_map", own) &&
           set("setgroups", "deny") && set("gid_map", own);
  }
  bool bob_reads_log_after(const std::function<void()>& outside,
                           const std::function<void(const Database&)>& inside,
                           uid_t first_opener = alice) const {
    const auto service = holder(first_opener);
    Child sandbox([&] {
      ASSERT_TRUE(enter_());
      calls.file_system_type = file_system_inside_;
      const Database database = open_anywhere();
      raise(SIGSTOP);
      inside(database);
    });
    EXPECT_TRUE(sandbox.stops());
    kill(service->id(), SIGSTOP);
    EXPECT_TRUE(service->stops());
    outside();
    sandbox.resume();
    EXPECT_TRUE(sandbox.succeeds());
    return Child([&] { become(bob), _exit(access(log_.c_str(), R_OK)); }).succeeds();
  }
  Database open_anywhere() const {
    Options options = tiny_options();
    options.allow_network_file_system = file_system_inside_ != 0;
    return Database::open(path_, options);
  }

  std::function<bool()> enter_ = [] { return try_enter(); };
  uint32_t file_system_inside_ = 0;
};

TEST_F(PlantedInASandbox, ACommitAfterAChangeOfGroupIsClosedToTheOldGroup) {
  EXPECT_FALSE(bob_reads_log_after([&] { give(path_, alice, eve, 0660); }, commit));
}

void expect_to_read_but_not_commit(const Database& database) {
  EXPECT_THAT(Database(database).snapshot().table_names(), testing::Contains("t"));
  const auto commit_secret = [&] { put_rows(database, "t", {{"key", "a secret"}}); };
  EXPECT_THAT(commit_secret, FailsWith(Errc::read_only, "user namespace"));
}

TEST_F(PlantedInASandbox, NoCommitGoesToATeammatesLogThatIsOpenToAnUnmappedGroup) {
  bob_reads_log_after([&] { give(path_, alice, eve, 0660); }, expect_to_read_but_not_commit, bob);
  EXPECT_EQ(read_file(log_).find("a secret"), std::string::npos);
}

TEST_F(PlantedInASandbox, NoCommitGoesToSuchALogOnAFuseMount) {
  file_system_inside_ = 0x65735546;
  bob_reads_log_after([&] { give(path_, alice, eve, 0660); }, expect_to_read_but_not_commit, bob);
  EXPECT_EQ(read_file(log_).find("a secret"), std::string::npos);
}

// It maps root, Alice and the id that unmapped ones show as. That group shares her database.
class PlantedInAContainer : public PlantedInASandbox {
 protected:
  static constexpr uid_t nobody = 65534;

  void run_as(uid_t user, const std::vector<gid_t>& groups = {}) {
    give(path_, alice, nobody, 0660);
    enter_ = [=] {
      const Shared<std::atomic<bool>> is_inside;
      Child mapper([&] {
        ASSERT_TRUE(eventually([&] { return is_inside->load(); }));
        for (const char* map : {"/uid_map", "/gid_map"})
          std::ofstream(concat("/proc/", getppid(), map)) << "0 0 1\n4001 4001 1\n65534 65534 1\n";
      });
      *is_inside = setgroups(groups.size(), groups.data()) == 0 && unshare(CLONE_NEWUSER) == 0;
      return mapper.succeeds() && setgid(user) == 0 && setuid(user) == 0;
    };
  }
  // With a commit before the change, so that the handle has found the rights in order.
  void expect_change_of_group_to_be_noticed() {
    const auto service = holder(0);
    Child inside([&] {
      ASSERT_TRUE(enter_());
      const Database database = open();
      commit(database);
      raise(SIGSTOP);
      std::ignore = caught([&] { put_rows(database, "t", {{"key", "a secret"}}); }, Errc::read_only);
    });
    ASSERT_TRUE(inside.stops());
    kill(service->id(), SIGSTOP);
    ASSERT_TRUE(service->stops());
    give(path_, alice, eve, 0660);
    inside.resume();
    EXPECT_TRUE(inside.succeeds());
    as(nobody, [&] {
      EXPECT_TRUE(access(log_.c_str(), R_OK) != 0 || read_file(log_).find("a secret") == std::string::npos);
    });
  }
};

TEST_F(PlantedInAContainer, TheRealNobodyCommitsThroughItsGroupUntilThatChanges) {
  run_as(nobody);
  expect_change_of_group_to_be_noticed();
}

TEST_F(PlantedInAContainer, RootNoticesAChangeFromThatGroupToAnUnmappedOne) {
  run_as(0);
  expect_change_of_group_to_be_noticed();
}

TEST_F(PlantedInAContainer, OneWhoHasTwoGroupsThatLookAlikeIsRefused) {
  run_as(nobody, {team});
  bob_reads_log_after([&] { give(path_, alice, team, 0660); }, expect_to_read_but_not_commit, 0);
}

TEST_F(PlantedInAContainer, TheRealNobodyBecomesAGuestOnceItsLogIsAnUnmappedUsers) {
  run_as(nobody);
  give(path_, nobody, alice, 0666);
  Child inside([&] {
    ASSERT_TRUE(enter_());
    const Database database = open();
    const Handle handle(path_, {});
    const auto& marks = handle.log().region()->marks;
    EXPECT_EQ(marks.has_guest.load(), 0U);
    raise(SIGSTOP);
    commit(database);
    EXPECT_NE(marks.has_guest.load(), 0U);
  });
  ASSERT_TRUE(inside.stops());
  for (const std::string& file : {path_, log_}) give(file, bob, alice, 0666);
  inside.resume();
  EXPECT_TRUE(inside.succeeds());
}

// The log's unmapped owner shows as that same id. Only a period's first commit looks at the rights unless a guest is known.
TEST_F(PlantedInASandbox, OneWhoIsNobodyThereJoinsATeammatesLogAsAGuest) {
  const auto service = holder(bob);
  EXPECT_TRUE(Child([&] {
                ASSERT_TRUE(try_enter(65534));
                const Handle handle(path_, {});
                EXPECT_NE(handle.log().region()->marks.has_guest.load(), 0U);
                expect_to_read_but_not_commit(open());
              }).succeeds());
}

TEST_F(PlantedInASandbox, AnArchiverMayHaveATeammatesLogKept) {
  const auto service = holder(bob);
  EXPECT_TRUE(Child([&] {
                ASSERT_TRUE(try_enter());
                Handle handle(path_, {});
                replica::keep_log_of_lone(handle, 1 << 20);
                replica::keep_log_of_lone(handle, 2 << 20);
                const auto with_pages = [&] { replica::Recorder(handle).local([](auto& /*draft*/) {}, {}); };
                EXPECT_THAT(with_pages, FailsWith(Errc::read_only, "user namespace"));
              }).succeeds());
}

// An archive may need that log, and a copy from there would shut its owner out.
TEST_F(PlantedInASandbox, ARecoveryKeepsSuchALog) {
  give(dir_.path(), 0, 0, 0777);
  give(path_, bob, team, 0660);
  holder(bob)->kill();
  const auto sandbox = idle_child([&](const auto& idle) {
    ASSERT_TRUE(try_enter());
    const Database database = open();
    idle();
  });
  EXPECT_EQ(owner_of(log_), bob);
}

TEST_F(PlantedInASandbox, NoCommitGoesToTheLogOfAnUnmappedUserWhoMayHaveBeenShutOut) {
  give(path_, alice, alice, 0600);
  if (!list_too(path_, 0, {ACL_USER, 6, bob})) GTEST_SKIP() << "there are no access lists here";
  bob_reads_log_after([&] { list_too(path_, 0, {ACL_USER, 6, eve}); }, expect_to_read_but_not_commit, bob);
}

TEST_F(PlantedInASandbox, ATeammatesLogTakesCommitsIfAllMayWriteTheDatabase) {
  give(path_, alice, team, 0666);
  EXPECT_TRUE(bob_reads_log_after([] {}, commit, bob));
}

// From inside, the directory's group looks like the main file's.
TEST_F(PlantedInASandbox, ASetGroupIdDirectoryDoesNotOpenTheLogToItsGroup) {
  give(dir_.path(), alice, team, 02775);
  give(path_, alice, eve, 0660);
  const auto sandbox = idle_child([&](const auto& idle) {
    ASSERT_TRUE(try_enter());
    const Database database = open();
    commit(database);
    idle();
  });
  ASSERT_TRUE(fs::exists(log_));
  as(bob, [&] { EXPECT_NE(access(log_.c_str(), R_OK), 0); });
}

TEST_F(PlantedInASandbox, AReaderLeavesTheLogsListAlone) {
  give(path_, alice, alice, 0600);
  if (!list_too(path_, 0, {ACL_USER, 6, bob})) GTEST_SKIP() << "there are no access lists here";
  EXPECT_TRUE(bob_reads_log_after([] {}, [](const Database&) {}));
}

TEST_F(Planted, AReaderOfALoneMountNoticesThatTheFileWasReplaced) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  const std::string alone = dir_.file("alone");
  write_file(alone, "");
  fs::copy_file(path_, dir_.file("successor"));
  EXPECT_TRUE(
      Child([&] {
        enter_private_mounts();
        ASSERT_EQ(mount(path_.c_str(), alone.c_str(), nullptr, MS_BIND, nullptr), 0);
        ASSERT_EQ(mount(nullptr, alone.c_str(), nullptr, MS_BIND | MS_REMOUNT | MS_RDONLY, nullptr), 0);
        Database reader = Database::open(alone, {.read_only = true});
        fs::rename(dir_.file("successor"), path_);
        EXPECT_THAT([&] { std::ignore = reader.snapshot(); }, FailsWith(Errc::incompatible, "replaced"));
      }).succeeds());
}

TEST_F(Planted, AReadersFileIsNotTakenForTheLog) {
  const File log = plant_log(eve, eve, 0666);
  expect_passed_over(log);
  const Database roots = open();
  commit(roots);
  EXPECT_EQ(log.status().size, 0U);
}

TEST_F(Planted, TheOwnersOwnFileIsNotTakenForTheLogIfOthersCouldOpenIt) {
  const File log = plant_log(alice, team, 0666);
  const auto alices = holder(alice);
  EXPECT_EQ(log.status().size, 0U);
}

TEST_F(Planted, AFileThatGotTheTeamsGroupThroughTheDirectorysListIsNotTakenForTheLog) {
  give(path_, alice, team, 0660);
  give(dir_.path(), 0, team, 03770);
  if (!list_too(dir_.path(), 7, {ACL_USER, 7, eve})) GTEST_SKIP() << "this file system has no access lists";
  expect_passed_over(plant_log(eve, team, 0660));
  give(log_, bob, team, 0660);
  as(alice, [&] { commit(open()); });
}

TEST_F(Planted, AReadersLogIsNotRecoveredFromUntilRootGivesItToTheOwner) {
  holder(alice)->kill();
  give(log_, eve, eve, 0666);
  expect_refused_to_alice("could have forged");
  as(bob, [&] { EXPECT_THAT([&] { contents_of(path_); }, FailsWith(Errc::read_only, "could have forged")); });
  give(log_, alice, team, 0644);
  as(alice, [&] { EXPECT_EQ(contents_of(path_)["t"].size(), 1U); });
}

// Bob's copy, marked as in use, beside the private log of a later session of Alice's.
class PlantedOldCopy : public Planted {
 protected:
  void SetUp() override {
    Planted::SetUp();
    if (IsSkipped()) return;
    give(dir_.path(), 0, 0, 0777);
    fs::copy_file(path_, dir_.file("hers"));
    crash_after(dir_.file("hers"), tiny_options(), commit);
    fs::rename(dir_.file("hers-commits"), log_);
    give(log_, alice, alice, 0600);
    give(path_, bob, bob, 0666);
    const File main = File::open(path_, platform::Access::write).value();
    const FileHeader header = read_file_header(main).value();
    InUseMark mark{header.closed, header.in_use.tag};
    ++mark.number;
    write_in_use_mark(main, header.identity.database_id, mark);
  }
};

TEST_F(PlantedOldCopy, ASalvageGrantsNoMoreThanTheLogDoes) {
  salvage(path_, dir_.file("rescued"));
  EXPECT_EQ(owner_of(dir_.file("rescued")), 0U);
  as(bob, [&] { EXPECT_NE(access(dir_.file("rescued").c_str(), R_OK), 0); });
}

TEST_F(PlantedOldCopy, AnOpenerLeavesTheLogAlone) {
  EXPECT_THAT([&] { open(); }, FailsWith(Errc::read_only, "another copy"));
  EXPECT_EQ(owner_of(log_), alice);
  give(log_, bob, bob, 0666);
  EXPECT_NO_THROW(open());
}

TEST_F(PlantedOldCopy, AReaderDoesNotServeTheLog) {
  EXPECT_THAT([&] { contents_of(path_); }, FailsWith(Errc::read_only, "another copy"));
}

TEST_F(Planted, ALogThatTheMainFilesOwnerCannotReadIsNotRecoveredFromThoughItHasTheTag) {
  give(dir_.path(), 0, 0, 0777);
  holder(alice)->kill();
  replace_with_copy();
  give(path_, bob, team, 0666);
  give(log_, alice, team, 0600);
  const auto refused = FailsWith(Errc::read_only, "another copy");
  EXPECT_THAT([&] { open(); }, refused);
  EXPECT_THAT([&] { contents_of(path_); }, refused);
  expect_refused_to_alice("another copy");
  salvage(path_, dir_.file("rescued"));
  as(bob, [&] { EXPECT_NE(access(dir_.file("rescued").c_str(), R_OK), 0); });
  give(log_, alice, team, 0660);
  EXPECT_THAT([&] { open(); }, refused);
  give(log_, alice, team, 0666);
  EXPECT_NO_THROW(open());
}

TEST_F(Planted, TheSessionOfAPrivateLogIsNotJoinedThroughACopy) {
  give(dir_.path(), 0, 0, 0777);
  give(path_, alice, team, 0600);
  const auto alices = holder(alice);
  replace_with_copy();
  give(path_, bob, bob, 0600);
  EXPECT_THAT([&] { open(); }, FailsWith(Errc::read_only, "another copy"));
  EXPECT_EQ(owner_of(log_), alice);
}

TEST_F(Planted, TheOwnersOwnMoreOpenCopyDoesNotGetHerPrivateLog) {
  holder(alice)->kill();
  replace_with_copy();
  give(path_, alice, team, 0644);
  give(log_, alice, team, 0600);
  EXPECT_THAT([&] { open(); }, FailsWith(Errc::read_only, "chmod --reference=db db-commits"));
  expect_refused_to_alice("another copy");
  EXPECT_EQ(fs::status(log_).permissions(), fs::perms{0600});
}

TEST_F(Planted, NoNewRowGoesToTheLogOfAKilledTeammateWhoMayHaveLeftTheTeam) {
  give(path_, alice, team, 0660);
  holder(bob)->kill();
  expect_passed_over(File::open(log_, platform::Access::read).value());
}

TEST_F(Planted, NoNewRowGoesToALogThatOthersCouldOpenBeforeTheMainFileWasMadePrivate) {
  holder(alice)->kill();
  std::ifstream eves(log_);
  give(path_, alice, team, 0600);
  crash_after(path_, tiny_options(), [](Database& database) {
    put_rows(database, "t", {{"a", "a secret"}});
  });
  EXPECT_EQ(std::string(std::istreambuf_iterator(eves), {}).find("a secret"), std::string::npos);
}

TEST_F(Planted, AContainersRootGivesTheLogToNobodyOnlyIfThatUserIsMapped) {
  constexpr uid_t first = 700'000, nobody = first + 65'534;
  give(dir_.path(), first, first, 0777);
  for (const uid_t owner : {nobody, alice}) {
    give(path_, owner, owner, owner == nobody ? 0660 : 0666);
    Child container([&] {
      become_user(first);
      if (unshare(CLONE_NEWUSER) != 0) return;
      raise(SIGSTOP);
      const Database database = open();
      raise(SIGSTOP);
    });
    if (!container.stops()) GTEST_SKIP() << "user namespaces are not permitted here";
    for (const char* map : {"/uid_map", "/gid_map"})
      std::ofstream(concat("/proc/", container.id(), map)) << "0 " << first << " 65536\n";
    container.resume();
    ASSERT_TRUE(container.stops());
    struct stat log {};
    ASSERT_EQ(stat(log_.c_str(), &log), 0);
    EXPECT_EQ(log.st_uid, owner == nobody ? nobody : first);
    EXPECT_EQ(log.st_gid, log.st_uid);
    container.resume();
    EXPECT_TRUE(container.succeeds());
  }
}

TEST_F(Planted, TheOwnerRecoversFromALogThatOnlyHerGroupOpensToHer) {
  holder(alice)->kill();
  give(dir_.path(), 0, team, 02777);
  give(path_, alice, team, 0660);
  give(log_, bob, team, 0660);
  as(alice, [&] { commit(open()); });
}

TEST_F(Planted, WithNoAttributesAMorePrivateLogIsRefusedUntilItHasTheMainFilesRights) {
  const auto mount_own = [&] {
    if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
        mount("ramfs", dir_.path().c_str(), "ramfs", 0, nullptr) != 0)
      _exit(1);
  };
  if (!Child(mount_own).succeeds()) GTEST_SKIP() << "mounting is not permitted here";
  Child mounted([&] {
    mount_own();
    crash_after(path_, tiny_options(), commit);
    give(path_, alice, alice, 0600);
    give(log_, bob, bob, 0600);
    EXPECT_THAT([&] { open(); }, FailsWith(Errc::read_only, "another copy"));
    give(log_, alice, alice, 0600);
    open();
    give(dir_.path(), 0, 0, 0777);
    give(path_, eve, team, 0640);  // she cannot give her log that group
    holder(eve)->kill();
    EXPECT_THAT([&] { open(); }, FailsWith(Errc::read_only, "chown --reference"));
    give(log_, eve, team, 0640);
    EXPECT_NO_THROW(open());
  });
  EXPECT_TRUE(mounted.succeeds());
}

TEST_F(Planted, ALogFromANamespaceThatCouldNotNameTheOwnerIsUsedOutside) {
  give(dir_.path(), 0, team, 02770);
  give(path_, alice, team, 0660);
  Child container([&] {
    become(bob);
    if (unshare(CLONE_NEWUSER) != 0) return;
    raise(SIGSTOP);
    const Database database = open();
    put_rows(database, "his", {{"key", "value"}});
    raise(SIGSTOP);
  });
  if (!container.stops()) GTEST_SKIP() << "user namespaces are not permitted here";
  for (const char* map : {"/uid_map", "/gid_map"})
    std::ofstream(concat("/proc/", container.id(), map)) << "0 " << bob << " 1\n";
  container.resume();
  ASSERT_TRUE(container.stops());
  container.kill();
  EXPECT_TRUE(contents_of(path_).contains("his"));
}

// The database and a directory that gives the team's group to anyone's files.
class PlantedInTeamsDirectory : public Planted {
 protected:
  void SetUp() override {
    Planted::SetUp();
    if (IsSkipped()) return;
    give(path_, alice, team, 0664);
    give(dir_.path(), 0, team, 03777);
  }
};

TEST_F(PlantedInTeamsDirectory, TeammatesShareThoughAnyoneCouldGetTheirGroup) {
  const auto bobs = holder(bob);
  as(alice, [&] { commit(open()); });
}

TEST_F(PlantedInTeamsDirectory, WhatAKilledTeammateLeavesIsRecovered) {
  holder(bob)->kill();
  for (int round = 0; round < 2; ++round) as(alice, [&] { commit(open()); });
  EXPECT_EQ(owner_of(log_), bob);
}

TEST_F(PlantedInTeamsDirectory, WhatAKilledTeammateLeavesIsRecoveredAfterARestore) {
  back_up(dir_.file("full"));
  holder(bob)->kill();
  as(alice, [&] {
    restore({dir_.file("full")}, path_, {.replace = true});
    commit(open());
  });
}

TEST_F(PlantedInTeamsDirectory, WhatAKilledTeammateLeavesIsRecoveredIfASecondGroupMayCreateFiles) {
  if (!list_too(dir_.path(), 7, {ACL_GROUP, 7, eve}, 5))
    GTEST_SKIP() << "this file system has no access lists";
  holder(bob)->kill();
  as(alice, [&] { commit(open()); });
}

TEST_F(PlantedInTeamsDirectory, WhatAKilledTeammateLeavesIsRecoveredIfOnlyASecondGroupMayWrite) {
  if (!list_too(path_, 4, {ACL_GROUP, 6, eve})) GTEST_SKIP() << "this file system has no access lists";
  holder(eve)->kill();
  as(alice, [&] { commit(open()); });
}

TEST_F(Planted, AGroupThatIsDeniedDoesNotMakeStrangersOfAllOthers) {
  give(path_, alice, team, 0646);
  for (const mode_t mode : {0777, 01777}) {
    give(dir_.path(), 0, 0, mode);
    holder(eve)->kill();
    as(alice, [&] { commit(open()); });
  }
  holder(eve)->kill();
  give(log_, bob, bob, 0666);
  as(alice, [&] { EXPECT_THAT([&] { open(); }, FailsWith(Errc::read_only, "forged")); });
}

TEST_F(Planted, ATeammatesUnfinishedBackupIsRemovedOnceItsWriterIsDead) {
  give(dir_.path(), 0, team, 02775);
  give(path_, alice, team, 0660);
  const auto work = [&] { back_up(dir_.file("nightly")); };
  const auto running = holder(alice);
  const auto bobs = stop_child_at("backup.before_end", [&] { become(bob), umask(022), work(); });
  as(alice, [&] { EXPECT_THAT(work, FailsWith(Errc::busy, "being written")); });
  bobs->kill();
  as(alice, work);
}

TEST_F(Planted, OneThatCannotBeReadOrRemovedIsLeftAloneAndBlocksNobody) {
  give(path_, alice, team, 0660);
  const auto work = [&] { back_up(dir_.file("nightly")); };
  for (const mode_t mask : {077, 022}) {
    give(dir_.path(), 0, team, mask == 077 ? 02775 : 01777);
    for (const uid_t user : {bob, alice})
      stop_child_at("backup.before_end", [&] { become(user), umask(mask), work(); })->kill();
    const auto unfinished = [&] {
      return std::ranges::count(fs::directory_iterator(dir_.path()), ".wharf-partial",
                                [](const auto& entry) { return entry.path().extension(); });
    };
    EXPECT_EQ(unfinished(), 2);
    as(alice, work);
    EXPECT_EQ(unfinished(), 1);
    EXPECT_TRUE(fs::remove(dir_.file("nightly")) && fs::remove(dir_.file("nightly.wharf-partial")));
  }
}

TEST_F(Planted, AReaderWhoTookABackupCannotWriteWhatOthersRestoreFromIt) {
  const std::string full = dir_.file("full"), target = dir_.file("target");
  as(eve, [&] {
    Database database = Database::open(path_, {.read_only = true});
    umask(0);
    backup(database, full);
  });
  for (const uid_t user : {0U, alice}) {
    as(user, [&] { umask(0), restore({full}, target); });
    as(eve, [&] { EXPECT_NE(access(target.c_str(), W_OK), 0); });
    fs::remove(target);
  }
}

TEST_F(PlantedInTeamsDirectory, AnOutsidersLogIsNeitherRecoveredFromNorSalvaged) {
  crash_after(path_, tiny_options(), [](Database& database) { put_rows(database, "forged", {{"a", "b"}}); });
  give(log_, eve, team, 0664);
  expect_refused_to_alice("could have forged");
  const SalvageReport report = salvage(path_, dir_.file("rescued"));
  ASSERT_FALSE(report.losses.empty());
  EXPECT_FALSE(contents_of(dir_.file("rescued")).contains("forged"));
}

TEST_F(Planted, AFileThatIsRenamedIntoALiveSessionKeepsItsRights) {
  give(dir_.path(), 0, 0, 0777);
  const auto alices = holder(alice);
  write_file(dir_.file("private"), read_file(log_));
  give(dir_.file("private"), bob, bob, 0600);
  pass_off_as_log(dir_.file("private"));
  unrecorded("an error is as good an answer as any", [&] { commit(open()); });
  EXPECT_EQ(owner_of(log_), bob);
  EXPECT_EQ(fs::status(log_).permissions(), fs::perms{0600});
}

TEST_F(Planted, NoSessionIsJoinedOnTheStrengthOfAReadersLocks) {
  give(dir_.path(), 0, 0, 0777);
  give(path_, alice, team, 0666);
  const auto alices = holder(alice);
  crash_after(dir_.file("other"), tiny_options(), commit);
  for (const std::string& bytes :
       {std::string("a diary"), std::string(), read_file(dir_.file("other-commits"))}) {
    write_file(dir_.file("private"), bytes);
    give(dir_.file("private"), bob, bob, 0600);
    pass_off_as_log(dir_.file("private"));
    const File held = hold_as_log();
    expect_not_joined();
    EXPECT_EQ(owner_of(log_), bob);
    EXPECT_EQ(read_file(log_), bytes);
  }
}

TEST_F(Planted, NoSessionIsJoinedWithTheLogOfAnotherCopy) {
  give(dir_.path(), 0, 0, 0777);
  fs::copy_file(path_, dir_.file("other"));
  const auto alices = holder(alice);
  crash_after(dir_.file("other"), tiny_options(), commit);
  give(dir_.file("other-commits"), bob, bob, 0600);
  pass_off_as_log(dir_.file("other-commits"));
  const File held = hold_as_log();
  expect_not_joined();
  EXPECT_EQ(owner_of(log_), bob);
}

TEST_F(Planted, ASessionsOwnFilesAreJoinedThoughTheirRightsDiffer) {
  for (const bool blank : {true, false}) {
    const Database first = open();
    if (!blank) put_rows(first, "t", {{"other", "value"}});
    give(path_ + "-note", alice, team, 0640);
    give(log_, alice, team, 0600);
    EXPECT_NO_THROW(open());
    EXPECT_EQ(fs::status(log_).permissions(), fs::perms{0644});
  }
}

TEST_F(Planted, ARestoreEmptiesATeammatesLogThatItCannotRemove) {
  give(path_, alice, team, 0660);
  as(alice, [&] { back_up(dir_.file("backup")); });
  for (const char* step : {"close.left", "close.withdrawn"}) {  // with a log that is needed, and a spent one
    stop_child_at(step, [&] {
      become(bob);
      put_rows(open(), "later", {{"key", "value"}});
    })->kill();
    as(alice, [&] {
      restore({dir_.file("backup")}, path_, {.replace = true});
      EXPECT_EQ(fs::file_size(log_), 0U) << step;
      commit(open());
      EXPECT_FALSE(contents_of(path_).contains("later"));
    });
  }
}

TEST_F(Planted, ATeammatesLogOfAnotherDatabaseIsKeptAndStopsNobody) {
  give(path_, alice, team, 0660);
  commit(Database::open(dir_.file("other"), tiny_options()));
  give(dir_.file("other"), alice, team, 0660);
  holder(bob)->kill();
  const std::string bytes = read_file(log_);
  fs::rename(dir_.file("other"), path_);
  as(alice, [&] { commit(open()); });
  EXPECT_EQ(read_file(log_), bytes);
}

TEST_F(PlantedInTeamsDirectory, AnEntryForOneUserShutsOutNoOther) {
  give(path_, 0, 0, 0666);
  if (!list_too(path_, 6, {ACL_USER, 4, eve}, 6)) GTEST_SKIP() << "this file system has no access lists";
  const auto bobs = holder(bob);
  as(alice, [&] { commit(open()); });
  as(eve, [&] { EXPECT_NE(access(log_.c_str(), W_OK), 0); });
}

TEST_F(Planted, AUserWhomAnEarlierBackupDeniesDoesNotReadARestoreByItsGroup) {
  const std::string full = dir_.file("full"), next = dir_.file("next"), target = dir_.file("target");
  back_up(next, back_up(full).next_since);
  for (const std::string& name : {full, next}) give(name, 0, team, 0640);
  if (!list_too(full, 4, {ACL_USER, 0, bob})) GTEST_SKIP() << "this file system has no access lists";
  restore({full, next}, target);
  as(bob, [&] { EXPECT_NE(access(target.c_str(), R_OK), 0); });
}

TEST_F(Planted, ABackupThatLeavesATeamsDirectoryIsOpenToANamedUserOnlyAsAMember) {
  const TempDir elsewhere;
  const std::string full = elsewhere.file("full");
  give(elsewhere.path(), 0, 0, 0755);
  give(dir_.path(), 0, team, 02770);
  for (const auto& [user, rights] : {std::pair<uid_t, uint16_t>(bob, 6), {bob, 0}, {eve, 6}}) {
    if (!list_too(path_, 6, {ACL_USER, rights, user})) GTEST_SKIP() << "this file system has no access lists";
    back_up(full);
    const bool may_read = user == bob && rights != 0;
    as(user, [&] { EXPECT_EQ(access(full.c_str(), R_OK) == 0, may_read); });
    fs::remove(full);
  }
}

TEST_F(Planted, NoTeammateIsRefusedWhileRootTakesOverAGuestsFiles) {
  give(path_, alice, alice, 0600);
  if (!list_too(path_, 0, {ACL_GROUP, 6, team})) GTEST_SKIP() << "this file system has no access lists";
  const auto bobs = holder(bob);
  Child roots([&] {
    calls.after_change_of_owner = [] { raise(SIGSTOP); };
    open();
  });
  while (roots.stops()) {
    as(alice, [&] { commit(open()); });
    roots.resume();
  }
  EXPECT_TRUE(roots.succeeds());
  EXPECT_EQ(owner_of(log_), alice);
}

TEST_F(Planted, AServiceThatMayNotCallChownOpensADatabaseOfAnotherGroup) {
  const auto serve = [&] {
    std::array<sock_filter, 5> rules{
        {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fchownat, 1, 0),
         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fchown, 0, 1),
         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog program{rules.size(), rules.data()};
    ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
    commit(open());
  };
  // The owner is outside the group; a guest is in it; root is the owner.
  for (const auto& [owner, user] : {std::pair(eve, eve), {alice, bob}, {0, 0}}) {
    give(path_, owner, team, 0660);
    as(user, serve);
  }
}

TEST_F(Planted, ARestoreOverAFileOfAnotherGroupSurvivesAFilterThatKillsForChown) {
  const std::string saved = dir_.file("saved"), target = dir_.file("target");
  back_up(saved);
  if (!list_too(path_, 0, {ACL_GROUP, 6, team})) GTEST_SKIP() << "this file system has no access lists";
  give(saved, alice, team, 0660);
  // Under the second filter it may still give the file its group.
  for (const uint32_t forbidden : {SYS_fchown, SYS_mount}) {
    fs::remove(target);
    restore({saved}, target);
    give(target, alice, team, 0660);
    as(alice, [&] {
      ASSERT_TRUE(filter_calls({forbidden}, SECCOMP_RET_KILL_PROCESS));
      restore({saved}, target);
    });
    struct stat status {};
    ASSERT_EQ(stat(target.c_str(), &status), 0);
    EXPECT_EQ(status.st_gid == team, forbidden != SYS_fchown);
    as(bob, [&] { commit(Database::open(target)); });
    as(eve, [&] { EXPECT_NE(access(target.c_str(), R_OK), 0); });
  }
}

}  // namespace
}  // namespace wharf::test
