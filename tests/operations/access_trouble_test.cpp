// Other users, read-only mounts, network file systems and full disks. Mounts are private to a child.
#include <fcntl.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include "api/state.h"
#include "checkpoint/load.h"
#include "feed/settings.h"
#include "handle/handle.h"
#include "operations/bad_sector.h"
#include "operations/fixture.h"
#include "wharf/feed.h"

namespace wharf::test {
namespace {

constexpr int alice = 4001;
constexpr int bob = 4002;

class Access : public testing::Test {
 protected:
  static void as_user(int id, const std::function<void()>& body) {
    EXPECT_TRUE(Child([&] {
                  become_user(id);
                  body();
                }).succeeds());
  }

  static void with_own_mounts(const std::function<void()>& body) {
    EXPECT_TRUE(Child([&] {
                  enter_private_mounts();
                  body();
                }).succeeds());
  }

  Database open() const { return Database::open(path_, tiny_options()); }

  TempDir dir_;
  std::string path_ = dir_.file();
  Contents expected_ = {{"t", numbered_rows(300, 100)}};
};

class Users : public Access {
 protected:
  void SetUp() override {
    if (!may_change_user()) GTEST_SKIP() << "becoming another user is not permitted here";
    fs::permissions(dir_.path(), fs::perms::all);
    as_user(alice, [&] {
      umask(022);
      put_rows(open(), "t", expected_["t"]);
    });
  }

  void expect_side_files(uid_t owner, mode_t mode) const {
    for (const char* suffix : {"-commits", "-note"}) {
      struct stat status {};
      ASSERT_EQ(stat((path_ + suffix).c_str(), &status), 0);
      EXPECT_EQ(status.st_uid, owner) << suffix;
      EXPECT_EQ(status.st_mode & 0777, mode) << suffix;
    }
  }
};

TEST_F(Users, ACompactionThatCannotLookForLeftoversFails) {
  as_user(alice, [&] {
    Database database = open();
    compact(database);
  });
  chmod(dir_.path().c_str(), 0733);
  as_user(alice, [&] {
    Database database = open();
    EXPECT_THAT([&] { compact(database); }, FailsWith(Errc::io, "may hold erased rows"));
  });
}

TEST_F(Users, SideFilesThatRootMakesBelongToTheOwner) {
  chmod(path_.c_str(), 0600);
  const Database database = open();
  put_rows(database, "root's", {});
  expect_side_files(alice, 0600);
  as_user(alice, [&] { put_rows(open(), "alice's", {}); });
  as_user(bob, [&] { EXPECT_THAT([&] { contents_of(path_); }, FailsWith(Errc::io, "Permission denied")); });
}

TEST_F(Users, SideFilesFollowALaterChangeOfModeOrOwner) {
  const Database holder = open();
  chmod(path_.c_str(), 0600);
  as_user(alice, [&] { open(); });
  expect_side_files(alice, 0600);
  ASSERT_EQ(chown(path_.c_str(), bob, bob), 0);
  open();
  expect_side_files(bob, 0600);
}

TEST_F(Users, TwoWhoMayWriteWorkSideBySideWhateverTheirUmask) {
  chmod(path_.c_str(), 0666);
  const auto first = idle_child([&](const auto& idle) {
    become_user(bob);
    umask(077);
    const Database database = open();
    idle();
    EXPECT_EQ(contents_of(Database(database).snapshot()).count("alice's"), 1U);
  });
  as_user(alice, [&] { put_rows(open(), "alice's", {}); });
  first->resume();
  EXPECT_TRUE(first->succeeds());
}

TEST_F(Users, OneWhoMayOnlyReadDoesSoWithOrWithoutWritersAndLeavesNothingInTheWay) {
  as_user(bob, [&] {
    EXPECT_TRUE(contents_of(path_) == expected_);
    EXPECT_THAT([&] { open(); }, FailsWith(Errc::read_only, "open the database read-only"));
  });
  EXPECT_FALSE(fs::exists(path_ + "-commits"));
  const Database writer = open();
  as_user(bob, [&] { EXPECT_TRUE(contents_of(path_) == expected_); });
}

TEST_F(Users, OneWhoMayOnlyReadNeedsNoReadableSharedMemoryAfterACrash) {
  expected_["late"] = numbered_rows(3, 10);
  crash_after(path_, tiny_options(),
              [&](Database& database) { put_rows(database, "late", expected_["late"]); });
  as_user(bob, [&] {
    const BadSector bad(path_ + "-note", 0);
    EXPECT_TRUE(contents_of(path_) == expected_);
  });
}

class Mounts : public Access {
 protected:
  void SetUp() override {
    if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  }

  void expect_readable_on_a_read_only_mount() {
    const TempDir elsewhere;
    with_own_mounts([&] {
      const char* dir = dir_.path().c_str();
      ASSERT_EQ(mount(dir, dir, nullptr, MS_BIND, nullptr), 0);
      ASSERT_EQ(mount(nullptr, dir, nullptr, MS_BIND | MS_REMOUNT | MS_RDONLY, nullptr), 0);
      EXPECT_THAT([&] { open(); }, FailsWith(Errc::read_only, "Read-only file system"));
      Database database = Database::open(path_, {.read_only = true});
      EXPECT_TRUE(contents_of(path_) == expected_);
      expect_sound(database);
      backup(database, elsewhere.file("backup"));
    });
    restore({elsewhere.file("backup")}, elsewhere.file());
    EXPECT_TRUE(contents_of(elsewhere.file()) == expected_);
  }
};

TEST_F(Mounts, AClosedMainFileAloneIsReadableOnAReadOnlyOne) {
  put_rows(open(), "t", expected_["t"]);
  expect_readable_on_a_read_only_mount();
}

TEST_F(Mounts, ACrashedDatabaseIsReadableOnAReadOnlyOneWithAllItsCommits) {
  crash_after(path_, {}, [&](Database& database) { put_rows(database, "t", expected_["t"]); });
  expect_readable_on_a_read_only_mount();
}

TEST_F(Mounts, CheckpointsKeepThePaceThatASmallDiskAllows) {
  with_own_mounts([&] {
    constexpr uint32_t segment_bytes = 256 << 10;
    ASSERT_EQ(mount("tmpfs", dir_.path().c_str(), "tmpfs", 0, "size=8m"), 0);
    Database database = Database::open(path_, {.geometry = {.segment_bytes = segment_bytes}});
    put_rows(database, "t", expected_["t"]);
    const Load load = current_load(Database::State::engine_behind(database).handle().log());
    EXPECT_GE(load.cap, segment_bytes);
    EXPECT_LT(log_copies * load.cap, 8 << 20);
    EXPECT_LE(2 * load.window, load.cap);
  });
}

// FUSE stands for them all: sshfs and the like are built on it.
TEST_F(Mounts, ANetworkFileSystemIsRefusedUnlessAllowed) {
  const TempDir remote;
  const std::string command = "bindfs '" + dir_.path() + "' '" + remote.path() + "' 2>/dev/null";
  const auto on_remote = [&](const std::function<void()>& body) {
    enter_private_mounts();
    if (std::system(command.c_str()) != 0) _exit(1);
    EXPECT_NO_THROW(body());
    umount2(remote.path().c_str(), MNT_DETACH);
  };
  if (!Child([&] { on_remote([] {}); }).succeeds()) GTEST_SKIP() << "needs bindfs and /dev/fuse";
  EXPECT_TRUE(
      Child([&] {
        on_remote([&] {
          EXPECT_THAT([&] { Database::open(remote.file()); }, FailsWith(Errc::incompatible, "network"));
          put_rows(Database::open(remote.file(), {.allow_network_file_system = true}), "t", expected_["t"]);
        });
      }).succeeds());
  EXPECT_TRUE(contents_of(path_) == expected_);
}

// Runs out of room at another point for each amount of it.
class NoRoom : public Access {
 protected:
  static constexpr uint64_t plenty = 200 << 20;

  void run_out_and_recover(const Options& options, const std::function<void()>& make_room) {
    Rows acknowledged;
    std::optional<Database> database;
    std::optional<Snapshot> old;
    try {
      database = Database::open(path_, options);
      for (uint64_t index = 0;; ++index) {
        const Rows rows = {{key_of(index), patterned(index % 16 == 15 ? 100'000 : 3000, index)}};
        put_rows(*database, "t", rows);
        acknowledged.insert(rows.begin(), rows.end());
        if (index == 3) old = database->snapshot();
      }
    } catch (const Error& error) {
      ASSERT_EQ(error.code(), Errc::no_space) << error.what();
    }
    old.reset();
    const Options reader{.read_only = true, .geometry = options.geometry};
    if (database) {
      EXPECT_TRUE(contents_of(database->snapshot())["t"] == acknowledged);
      EXPECT_TRUE(contents_of(path_)["t"] == acknowledged) << "through a new handle";
      if (reopen_) {
        database.reset();
        EXPECT_TRUE(contents_of(path_, reader)["t"] == acknowledged) << "after closing on a full disk";
      }
    }

    make_room();
    if (!database) database = Database::open(path_, options);
    put_rows(*database, "after", numbered_rows(200, 3000));
    expect_sound(*database);
    database.reset();
    EXPECT_TRUE(contents_of(path_, options)["t"] == acknowledged);
    for (const char* suffix : {"", "-commits", "-note"}) fs::remove(path_ + suffix);
  }

  // Each amount has a child of its own, so that no wait is for more than a moment's work.
  void sweep(const std::function<void(uint64_t bytes)>& limit_room, const std::function<void()>& make_room) {
    const auto run = [&](uint64_t bytes, Options options) {
      options.timeout = patience;
      reopen_ = !reopen_;
      EXPECT_TRUE(Child([&] {
                    limit_room(bytes);
                    run_out_and_recover(options, make_room);
                  }).succeeds())
          << "with " << bytes << " bytes";
    };
    for (uint64_t bytes = 4096; bytes < 7 << 20 && !HasFailure();
         bytes += bytes < 32 << 10 ? 4096 : 140 << 10) {
      run(bytes, tiny_options());
    }
    for (uint64_t bytes = 11 << 20; bytes < 40 << 20 && !HasFailure(); bytes += 5 << 20) run(bytes, {});
  }

 private:
  bool reopen_ = false;
};

TEST_F(NoRoom, AFullDiskIsAnErrorReadsGoOnAndWritesResume) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  const auto mount_with = [&](uint64_t bytes, int flags) {
    const std::string size = "size=" + std::to_string(bytes);
    ASSERT_EQ(mount("none", dir_.path().c_str(), "tmpfs", flags, size.c_str()), 0);
  };
  sweep([&](uint64_t bytes) { enter_private_mounts(), mount_with(bytes, 0); },
        [&] { mount_with(plenty, MS_REMOUNT); });
}

TEST_F(NoRoom, AClosedDatabaseIsReadableThoughThereIsNoneForItsSideFiles) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  const TempDir small;
  put_rows(open(), "t", expected_["t"]);
  with_own_mounts([&] {
    const std::string size = "size=" + std::to_string(fs::file_size(path_) + (16 << 10));
    ASSERT_EQ(mount("none", small.path().c_str(), "tmpfs", 0, size.c_str()), 0);
    fs::copy_file(path_, small.file());
    EXPECT_TRUE(contents_of(small.file(), {.read_only = true, .read_alone_if_full = true}) == expected_);
  });
}

TEST_F(NoRoom, AClosedDatabaseIsReadableUnderAnyFileSizeLimit) {
  put_rows(open(), "t", expected_["t"] = numbered_rows(1000, 100));
  EXPECT_TRUE(Child([&] {
                const rlimit none{0, 0};
                ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &none), 0);
                EXPECT_TRUE(contents_of(path_, {.read_only = true, .read_alone_if_full = true}) == expected_);
              }).succeeds());
}

TEST_F(NoRoom, AFileSizeLimitIsAnErrorAndNoSignal) {
  const auto set_limit = [](uint64_t bytes) {
    rlimit limit{};
    getrlimit(RLIMIT_FSIZE, &limit);
    limit.rlim_cur = bytes;
    ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  };
  sweep(set_limit, [&] { set_limit(plenty); });
}

TEST_F(NoRoom, AFeedThatFilledTheDiskStillExpires) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  const TempDir small;
  with_own_mounts([&] {
    ASSERT_EQ(mount("none", small.path().c_str(), "tmpfs", 0, "size=2m"), 0);
    Database database = Database::open(small.file(), tiny_options());
    enable_feed(database);
    const auto overwrite = [&](size_t bytes) { put_rows(database, "t", {{"k", std::string(bytes, 'x')}}); };
    for (const size_t bytes : {300, 10}) {
      while (!caught([&] { overwrite(bytes); }, Errc::no_space)) {
      }
    }
    // A change of the limits through the API would itself try to trim.
    Handle& handle = Database::State::engine_behind(database).handle();
    txn::Chunker(handle).commit(*handle.lane(), [](txn::Chunk& pages) {
      feed::Settings settings = feed::Settings::read(pages);
      settings.keep_milliseconds = 1;
      settings.write(pages);
    });
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    EXPECT_NO_THROW(overwrite(300));
    expect_sound(database);
  });
}

TEST_F(NoRoom, ABackupOrRestoreThatRunsOutLeavesNoFileBehind) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  const TempDir small;
  put_rows(open(), "t", numbered_rows(1000, 500));
  with_own_mounts([&] {
    ASSERT_EQ(mount("none", small.path().c_str(), "tmpfs", 0, "size=100k"), 0);
    Database database = open();
    EXPECT_THAT([&] { backup(database, small.file()); }, FailsWith(Errc::no_space));
    backup(database, dir_.file("backup"));
    EXPECT_THAT([&] { restore({dir_.file("backup")}, small.file()); }, FailsWith(Errc::no_space));
    EXPECT_THAT([&] { salvage(path_, small.file()); }, FailsWith(Errc::no_space));
    EXPECT_TRUE(fs::is_empty(small.path()));
  });
}

}  // namespace
}  // namespace wharf::test
