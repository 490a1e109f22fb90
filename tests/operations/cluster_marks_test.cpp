// Whose marks say that a name belongs to a cluster, and what such a name refuses.
#include <grp.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include "files/quorum_file.h"
#include "operations/fixture.h"
#include "support/error_of.h"
#include "support/handle_of.h"

namespace wharf::test {
namespace {

using platform::File;

constexpr uid_t root = 0, alice = 4001, bob = 4002, eve = 4003;
constexpr gid_t team = 4000;  // of Alice and Bob

class ClusterMarks : public testing::Test {
 protected:
  ClusterMarks() {
    fs::create_directory(folder_);
    id_ = handle_of(open()).log().region().header().database_id;
  }

  Database open() const { return Database::open(path_, {.timeout = std::chrono::milliseconds(20)}); }
  File main_file() const { return File::open(path_, platform::Access::read).value(); }
  std::string shared_mark(const char* kind = "quorum") const {
    return concat("/var/tmp/.wharf-", kind, "-", checksum(path_));
  }
  std::string bytes_of_mark(uint64_t id) const {
    return std::string(bytes_of(id).begin(), bytes_of(id).end()) + path_;
  }

  const TempDir dir_;
  const std::string folder_ = fs::canonical(dir_.path()) / "yard";
  const std::string path_ = folder_ + "/db";
  uint64_t id_ = 0;
};

TEST_F(ClusterMarks, FilesOfNoClusterAnswerNothingAtALaggingHostsName) {
  write_outer_marks(main_file(), id_, false);
  EXPECT_THAT([&] { open(); }, FailsWith(Errc::incompatible, shared_mark("host")));
  Database local = Database::open(path_, {.read_only = true, .local_reads = true});
  EXPECT_EQ(error_of([&] { (void)local.snapshot(); }), Errc::incompatible);
}

TEST_F(ClusterMarks, NothingIsRestoredOrSalvagedToAMembersName) {
  const std::string copy = dir_.file("backup"), other = dir_.file("other");
  Database source = Database::open(other);
  backup(source, copy);
  source.close();
  for (const bool by_quorum : {false, true}) {
    write_outer_marks(main_file(), id_, by_quorum);
    const std::string before = read_file(path_);
    const auto refusal = FailsWith(Errc::invalid_argument, "wharf cluster init");
    EXPECT_THAT([&] { restore({copy}, path_, {.replace = true}); }, refusal);
    EXPECT_EQ(read_file(path_), before);
    fs::rename(path_, dir_.file("away"));
    EXPECT_THAT([&] { restore({copy}, path_); }, refusal);
    EXPECT_THAT([&] { salvage(other, path_); }, refusal);
    fs::rename(dir_.file("away"), path_);
    remove_outer_marks(path_, nullptr);
  }
  EXPECT_NO_THROW(restore({copy}, path_, {.replace = true}));
}

TEST_F(ClusterMarks, ATestsFolderTakesItsOwnMarksWithIt) {
  write_outer_marks(main_file(), id_, true);
  std::string path;
  {
    const TempDir other;
    path = fs::canonical(other.path()) / "db";
    Database::open(path);
    ASSERT_TRUE(write_outer_marks(File::open(path, platform::Access::read).value(), 1, true));
  }
  EXPECT_FALSE(claim_on(path, nullptr));
  EXPECT_TRUE(fs::exists(shared_mark()));
}

// The folder is root's and the team's, in a directory that only root may write. The database is Alice's.
class UsersMarks : public ClusterMarks {
 protected:
  void SetUp() override {
    if (!may_change_user()) GTEST_SKIP() << "becoming another user is not permitted here";
    give(dir_.path(), root, root, 0755);
    give(folder_, root, team, 0770);
    give(path_, alice, alice, 0666);
  }

  static void give(const std::string& path, uid_t owner, gid_t group, mode_t mode) {
    ASSERT_EQ(chown(path.c_str(), owner, group) + chmod(path.c_str(), mode), 0);
  }
  static void as(uid_t user, const std::function<void()>& body) {
    EXPECT_TRUE(Child([&] {
                  ASSERT_EQ(setgroups(user == eve ? 0 : 1, &team), 0);
                  ASSERT_EQ(setgid(user) + setuid(user), 0);
                  body();
                }).succeeds());
  }
  void mark_as(uid_t user) const {
    as(user, [&] { EXPECT_TRUE(write_outer_marks(main_file(), id_, true)); });
  }
  void plant(const std::string& path, const std::string& bytes, uid_t owner, gid_t group, mode_t mode) const {
    write_file(path, bytes);
    give(path, owner, group, mode);
  }
  void expect_shut() const {
    EXPECT_THAT([&] { open(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("a quorum's member")));
  }
};

TEST_F(UsersMarks, AMarkCountsWhoeverOwnsThePresentFile) {
  mark_as(alice);
  give(path_, root, team, 0660);
  for (const uid_t user : {root, bob}) as(user, [&] { expect_shut(); });
  fs::remove(path_);
  for (const uid_t user : {root, bob}) as(user, [&] { expect_shut(); });
}

TEST_F(UsersMarks, AMarkCountsIfItsOwnerCouldReplaceTheFolder) {
  mark_as(alice);
  fs::remove(path_);
  give(folder_, root, root, 0755);  // as `mkdir` leaves it
  give(dir_.path(), alice, alice, 0755);
  expect_shut();
}

TEST_F(UsersMarks, InATeamsStickyFolderAMarkOutlastsItsFileAndShutsNoOtherDatabase) {
  give(folder_, root, team, 01770);
  give(path_, alice, team, 0640);
  mark_as(alice);
  give(path_, root, team, 0640);
  expect_shut();
  fs::remove(path_);
  for (const uid_t user : {root, bob}) as(user, [&] { expect_shut(); });
  Database::open(dir_.file("other"));
  fs::rename(dir_.file("other"), path_);
  give(path_, bob, team, 0600);
  as(bob, [&] { EXPECT_NO_THROW(open()); });
}

TEST_F(UsersMarks, AStrangerHidesNoVersionByGivingItsNameUp) {
  plant(shared_mark("version"), bytes_of_mark(99), eve, eve, 0644);
  as(alice, [&] { write_version_marks(main_file(), 7); });
  fs::remove(shared_mark("version"));
  as(alice, [&] { EXPECT_EQ(read_version_marks(main_file()), 7); });
}

TEST_F(UsersMarks, ARelayThatDoesNotOwnTheFileMarksAndUnmarksIt) {
  mark_as(bob);
  as(alice, [&] { expect_shut(); });
  as(bob, [&] { remove_quorum_file(main_file()); });
  EXPECT_FALSE(fs::exists(shared_mark()));
}

TEST_F(UsersMarks, AStrangersMarkShutsNothing) {
  plant(shared_mark(), bytes_of_mark(id_), eve, eve, 0644);
  as(alice, [&] { EXPECT_NO_THROW(open()); });
  give(folder_, alice, team, 0700);  // which makes one of a teammate
  give(shared_mark(), bob, team, 0644);
  as(alice, [&] { EXPECT_NO_THROW(open()); });
}

TEST_F(UsersMarks, AnotherFileOfTheOwnersPassesForNoMark) {
  give(folder_, alice, alice, 0700);
  plant(shared_mark(), "minutes of the meeting", alice, team, 0644);
  as(alice, [&] { EXPECT_NO_THROW(open()); });
  plant(shared_mark(), bytes_of_mark(id_ + 1), alice, team, 0664);  // as Bob could fill it
  as(alice, [&] { EXPECT_NO_THROW(open()); });
}

TEST_F(UsersMarks, OnlyItsOwnerWritesAMarkAndOnlyTheDatabasesReadersReadIt) {
  give(path_, alice, team, 0666);
  mark_as(alice);
  const auto may = [&](int how) { return access(shared_mark().c_str(), how) == 0; };
  as(bob, [&] { EXPECT_TRUE(may(R_OK) && !may(W_OK)); });
  as(eve, [&] { EXPECT_FALSE(may(R_OK) || may(W_OK)); });
  give(path_, alice, alice, 0600);
  mark_as(alice);
  as(bob, [&] { EXPECT_FALSE(may(R_OK) || may(W_OK)); });
}

TEST_F(UsersMarks, AMarkOfTheLastReleaseCountsAndIsClosedToWriters) {
  give(folder_, alice, alice, 0700);
  plant(shared_mark(), bytes_of_mark(id_), alice, alice, 0666);
  as(alice, [&] { expect_shut(); });
  mark_as(alice);
  as(eve, [&] { EXPECT_NE(access(shared_mark().c_str(), W_OK), 0); });

  fs::remove(shared_mark());
  give(dir_.path(), root, root, 01777);
  plant(dir_.file(concat(".wharf-quorum-", checksum(std::string("yard/db")))),
        bytes_of_mark(id_).substr(0, 8), alice, alice, 0644);
  as(alice, [&] { expect_shut(); });
}

TEST_F(UsersMarks, AStrangerWhoTakesAMarksNamesBlocksNothing) {
  for (const std::string& name : {shared_mark(), shared_mark("version"), shared_mark("version") + "-new"})
    plant(name, bytes_of_mark(99), eve, eve, 0644);
  mark_as(alice);
  as(bob, [&] { expect_shut(); });
  as(alice, [&] {
    for (const uint64_t version : {7, 5}) {
      write_version_marks(main_file(), version);
      EXPECT_EQ(read_version_marks(main_file()), version);
    }
    EXPECT_EQ(find_name_taken_from_marks(main_file(), true), std::nullopt);
    remove_quorum_file(main_file());
    EXPECT_NO_THROW(open());
  });
}

// Another name would never be found there.
TEST_F(UsersMarks, AStrangersFileIsNamedIfItLeavesNoPlaceForAMark) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  if (path_.starts_with("/var/tmp/")) GTEST_SKIP() << "the mount would hide the database";
  EXPECT_TRUE(Child([&] {
                enter_private_mounts();
                ASSERT_EQ(mount("none", "/var/tmp", "tmpfs", 0, "mode=1733"), 0);
                if (fs::exists("/var/lib/wharf")) {
                  ASSERT_EQ(mount("none", "/var/lib/wharf", "tmpfs", 0, "mode=755"), 0);
                }
                plant(shared_mark(), "", eve, eve, 0644);
                as(alice, [&] {
                  EXPECT_FALSE(write_outer_marks(main_file(), id_, true));
                  EXPECT_EQ(find_name_taken_from_marks(main_file(), true).value_or("").text(), shared_mark());
                });
                fs::remove(shared_mark());
                mark_as(alice);
                as(alice, [&] { EXPECT_EQ(find_name_taken_from_marks(main_file(), true), std::nullopt); });
              }).succeeds());
}

TEST_F(UsersMarks, AStrangerWhoGivesAMarksNameUpHidesNothing) {
  for (const bool by_quorum : {true, false}) {
    const std::string name = shared_mark(by_quorum ? "quorum" : "host");
    plant(name, "", eve, eve, 0644);
    as(alice, [&] { EXPECT_TRUE(write_outer_marks(main_file(), id_, by_quorum)); });
    fs::remove(name);
    const auto refusal = testing::ThrowsMessage<Error>(testing::HasSubstr(name + "."));
    as(bob, [&] { EXPECT_THAT([&] { open(); }, refusal); });
    fs::rename(path_, dir_.file("away"));
    as(bob, [&] { EXPECT_THAT([&] { open(); }, refusal); });
    fs::rename(dir_.file("away"), path_);
    as(alice, [&] {
      remove_quorum_file(main_file());
      EXPECT_NO_THROW(open());
    });
  }
}

}  // namespace
}  // namespace wharf::test
