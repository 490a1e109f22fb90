// A handle stays with its own database, wherever that is mounted or moved.
#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include "base/fail.h"
#include "operations/fixture.h"
#include "platform/calls.h"
#include "platform/file.h"

namespace wharf::test {
namespace {

TEST(Whereabouts, AForkedChildCommitsToItsParentsDatabaseAfterTheFolderWasSwapped) {
  const TempDir dir;
  for (const char* name : {"live", "copy"}) fs::create_directory(dir.file(name));
  put_rows(Database::open(dir.file("copy/db")), "t", {});
  Database database = Database::open(dir.file("live/db"));
  fs::rename(dir.file("live"), dir.file("moved"));
  fs::rename(dir.file("copy"), dir.file("live"));
  ASSERT_TRUE(Child([&] { put_rows(database, "t", {{"from", "child"}}); }).succeeds());
  EXPECT_EQ(contents_of(database.snapshot())["t"], (Rows{{"from", "child"}}));
}

void where_folders_look_alike(const std::function<void(const TempDir&)>& body) {
  const TempDir dir;
  for (const char* name : {"one", "other"}) fs::create_directory(dir.file(name));
  EXPECT_TRUE(Child([&] {
                calls.file_system_type = 0x794C7630;  // an overlay
                calls.directories_look_alike = true;
                body(dir);
              }).succeeds());
}

TEST(Whereabouts, FoldersWithOneInodeNumberHaveTheirOwnDatabases) {
  where_folders_look_alike([](const TempDir& dir) {
    const Database one = Database::open(dir.file("one/db"));
    put_rows(one, "t", {{"key", "value"}});
    EXPECT_THAT(Database::open(dir.file("other/db")).snapshot().table_names(), testing::IsEmpty());
  });
}

TEST(Whereabouts, APrivateFolderLimitsABackupInAnotherWithItsInodeNumber) {
  where_folders_look_alike([](const TempDir& dir) {
    umask(022);
    fs::permissions(dir.file("one"), fs::perms::owner_all);
    Database database = Database::open(dir.file("one/db"));
    backup(database, dir.file("other/backup"));
    EXPECT_EQ(fs::status(dir.file("other/backup")).permissions(), fs::perms{0600});
  });
}

TEST(Whereabouts, ARerunMayCommitToAnotherDatabaseWithItsInodeNumber) {
  where_folders_look_alike([](const TempDir& dir) {
    calls.files_look_alike = true;
    Database one = Database::open(dir.file("one/db"));
    const Table table = one.table("t");
    const Database other = Database::open(dir.file("other/db"));
    bool has_run = false;
    one.update([&](Transaction& transaction) {
      transaction.put(table, "seen", transaction.get(table, "key").value_or(""));
      if (std::exchange(has_run, true)) return put_rows(other, "t", {{"from", "the rerun"}});
      std::thread([&] { put_rows(one, "t", {{"key", "value"}}); }).join();
    });
    EXPECT_EQ(contents_of(dir.file("other/db"))["t"].size(), 1U);
  });
}

// As an opener of "db" does, since SQLite may have left that empty file.
TEST(Whereabouts, ADatabaseIsNotCreatedInAFileThatWasJustSetAside) {
  const TempDir dir;
  const std::string path = dir.file("db-journal"), aside = dir.file("aside");
  EXPECT_TRUE(Child([&] {
                instrumented::on_step([&](std::string_view step) {
                  if (step == "open.is_first" && !fs::exists(aside)) fs::rename(path, aside);
                });
                put_rows(Database::open(path), "t", {{"key", "value"}});
              }).succeeds());
  EXPECT_EQ(contents_of(path)["t"].size(), 1U);
}

TEST(Whereabouts, ADatabaseGetsTheRightsOfItsEmptyFileThatWasSetAside) {
  for (const std::string name : {"db-journal", "db-wal"}) {
    for (const fs::perms mode : {fs::perms(0600), fs::perms(0640), fs::perms(0644)}) {
      const TempDir dir;
      const std::string path = dir.file(name);
      write_file(path, "");
      fs::permissions(path, mode);
      Database::open(dir.file("db"));
      ASSERT_FALSE(fs::exists(path));
      EXPECT_TRUE(Child([&] {
                    umask(022);
                    put_rows(Database::open(path), "t", {{"key", "value"}});
                  }).succeeds());
      EXPECT_EQ(fs::status(path).permissions(), mode) << name;
      EXPECT_EQ(contents_of(path)["t"].size(), 1U);
    }
  }
}

TEST(Whereabouts, ARestoredDatabaseIsAsPrivateAsItsEmptyFileThatWasSetAside) {
  const TempDir dir;
  const std::string path = dir.file("db-journal"), copy = dir.file("backup");
  write_file(path, "");
  fs::permissions(path, fs::perms(0600));
  Database neighbour = Database::open(dir.file("db"));
  ASSERT_FALSE(fs::exists(path));
  backup(neighbour, copy);
  fs::permissions(copy, fs::perms(0644));
  const mode_t before = umask(022);
  restore({copy}, path);
  umask(before);
  EXPECT_EQ(fs::status(path).permissions(), fs::perms(0600));
}

TEST(Whereabouts, ALateOpenerDoesNotSetAsideADatabaseThatHasSinceGotTheName) {
  for (const std::string_view pause : {"open.finds_sqlite_log", "open.moves_sqlite_log"}) {
    const TempDir dir;
    const std::string path = dir.file("db-journal");
    Database::open(dir.file("db"));
    write_file(path, "");
    Child late([&] {
      instrumented::on_step([&](std::string_view step) {
        if (step == pause) raise(SIGSTOP);
      });
      Database::open(dir.file("db"));
    });
    ASSERT_TRUE(late.stops());
    Database::open(dir.file("db"));
    const bool is_confirmed = !caught(
        [&] {
          put_rows(Database::open(path), "t", {{"key", "value"}});
        },
        Errc::busy);
    late.resume();
    EXPECT_TRUE(late.succeeds());
    EXPECT_EQ(fs::exists(path), is_confirmed) << pause;
  }
}

TEST(Whereabouts, ADaemonKeepsItsOwnDescriptorsOfTheDirectory) {
  const TempDir dir;
  Database database = Database::open(dir.file("db"), tiny_options());
  Child daemon([&] {
    std::vector<int> numbers;
    for (const auto& entry : fs::directory_iterator("/proc/self/fd")) {
      if (std::error_code gone; fs::equivalent(entry, dir.path(), gone))
        numbers.push_back(std::stoi(entry.path().filename()));
    }
    ASSERT_FALSE(numbers.empty());
    const int own = open(dir.path().c_str(), O_RDONLY);
    for (const int number : numbers) dup2(own, number);
    database.close();
    for (const int number : numbers) EXPECT_GE(fcntl(number, F_GETFD), 0);
  });
  EXPECT_TRUE(daemon.succeeds());
}

TEST(Whereabouts, ALogThatIsPassedOverKeepsItsCommitsButNotItsEmptySpace) {
  const TempDir dir;
  const std::string path = dir.file("db"), moved = dir.file("moved");
  crash_after(path, {}, [](Database& database) { put_rows(database, "t", {{"key", "value"}}); });
  fs::rename(path, moved);
  fs::create_hard_link(path + "-commits", moved + "-commits");
  const std::string bytes = read_file(moved + "-commits");
  Database::open(path).close();
  EXPECT_TRUE(read_file(moved + "-commits") == bytes);
  EXPECT_LT(platform::File::open(moved + "-commits", platform::Access::read)->status().allocated,
            bytes.size() / 4);
  EXPECT_EQ(contents_of(moved, {})["t"].size(), 1U);
}

TEST(Whereabouts, AForkedChildRefusesAnotherFileUnderTheSameName) {
  const TempDir dir;
  put_rows(Database::open(dir.file("other")), "t", {});
  const Database database = Database::open(dir.file());
  fs::rename(dir.file("other"), dir.file());
  const auto commit = [&] { put_rows(database, "t", {{"from", "child"}}); };
  EXPECT_TRUE(Child([&] { EXPECT_THAT(commit, FailsWith(Errc::incompatible, "no longer")); }).succeeds());
}

void with_own_mounts(const std::function<void(const TempDir&)>& body) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  const TempDir dir;
  EXPECT_TRUE(Child([&] { enter_private_mounts(), body(dir); }).succeeds());
}

TEST(Whereabouts, AFileThatIsMountedAloneIsRefusedOnAnOlderKernelToo) {
  with_own_mounts([](const TempDir& dir) {
    put_rows(Database::open(dir.file()), "t", {});
    write_file(dir.file("alone"), "");
    ASSERT_EQ(mount(dir.file().c_str(), dir.file("alone").c_str(), nullptr, MS_BIND, nullptr), 0);
    calls.hides_mount_roots = true;
    EXPECT_THAT([&] { Database::open(dir.file("alone")); }, FailsWith(Errc::read_only, "mount"));
  });
}

// The number that processes exchange is the same for two files whose inode and device numbers differ alike.
TEST(Whereabouts, FilesOnTwoVolumesAreToldApart) {
  with_own_mounts([](const TempDir& dir) {
    std::map<uint64_t, std::vector<std::string>> alike;
    for (const std::string volume : {"one", "two"}) {
      fs::create_directory(dir.file(volume));
      ASSERT_EQ(mount("none", dir.file(volume).c_str(), "tmpfs", 0, nullptr), 0);
      for (int number = 0; number < 1024; ++number) {
        const std::string path = dir.file(volume + "/" + std::to_string(number));
        write_file(path, "");
        struct stat status {};
        stat(path.c_str(), &status);
        alike[status.st_ino ^ status.st_dev].push_back(path);
      }
    }
    const auto pair = std::ranges::find_if(alike, [](const auto& files) { return files.second.size() == 2; });
    if (pair == alike.end()) GTEST_SKIP() << "these volumes have no such pair";
    const auto identity = [](const std::string& path) {
      return platform::File::open(path, platform::Access::read).value().status().identity;
    };
    EXPECT_FALSE(identity(pair->second[0]) == identity(pair->second[1]));
  });
}

}  // namespace
}  // namespace wharf::test
