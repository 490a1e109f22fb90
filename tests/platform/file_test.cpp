// What the manual pages allow the calls on files to do, and what Wharf makes of it.
#include "platform/file.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/buffer.h"
#include "operations/fixture.h"
#include "platform/calls.h"

namespace wharf::test {
namespace {

using platform::Access;
using platform::File;

constexpr int alice = 4001;

class FileCalls : public testing::Test {
 protected:
  static void in_child(const std::function<void()>& body) { EXPECT_TRUE(Child(body).succeeds()); }

  Database open() const { return Database::open(path_, tiny_options()); }
  File create() const { return File::open(path_, Access::create).value(); }

  // Several times what the log holds, so that checkpoints are needed.
  void outgrow_the_log(Database& database) const {
    for (int round = 0; round < 100; ++round) put_rows(database, "t", numbered_rows(20, 500, round + 1));
    put_rows(database, "t", expected_.at("t"));
    database.checkpoint();
  }

  TempDir dir_;
  std::string path_ = dir_.file();
  Contents expected_ = {{"t", numbered_rows(300, 100)}};
};

// The kernel would take the name of each side file for that of the main file.
TEST_F(FileCalls, APathWithAZeroByteIsRefusedAndMakesNoFile) {
  EXPECT_THAT([&] { Database::open(path_ + '\0'); }, FailsWith(Errc::invalid_argument, "zero byte"));
  EXPECT_TRUE(fs::is_empty(dir_.path()));
}

// A kill can stop a write wherever its source crosses into another page of memory.
TEST_F(FileCalls, NoPageOfMemoryEndsInsideASectorOfASmallWriteOrOfABuffer) {
  in_child([&] {
    constexpr size_t memory_page_bytes = 4096;
    int writes = 0;
    calls.on_write = [&](const void* from, size_t size, off_t offset) {
      const size_t first_part = memory_page_bytes - reinterpret_cast<uintptr_t>(from) % memory_page_bytes;
      EXPECT_TRUE(size <= first_part || (offset + first_part) % 512 == 0) << size << " bytes from " << from;
      ++writes;
    };
    const File file = create();
    Buffer buffer;
    for (size_t size = 512; size <= 1 << 20; size *= 2) {
      std::ranges::fill(buffer.extend(size), 'x');
      file.write(1024, buffer.span());
    }
    for (size_t at = 0; at < memory_page_bytes; at += 8) file.write(64, buffer.span().subspan(at, 24));
    EXPECT_EQ(writes, 12 + 512);
  });
}

TEST_F(FileCalls, AProcessThatGivesUpItsRightsAfterOpeningGoesOnCheckpointing) {
  if (!may_change_user()) GTEST_SKIP() << "becoming another user is not permitted here";
  fs::permissions(dir_.path(), fs::perms::all);
  in_child([&] {
    umask(077);
    Database database = open();
    become_user(alice);
    outgrow_the_log(database);
  });
  fs::remove(path_ + "-commits");
  EXPECT_TRUE(contents_of(path_) == expected_);
}

TEST_F(FileCalls, ADirectoryAtTheOldNameOfARenamedFileStopsNoCheckpoint) {
  {
    Database database = open();
    fs::rename(path_, dir_.file("moved"));
    fs::create_directory(path_);
    outgrow_the_log(database);
  }
  EXPECT_TRUE(contents_of(dir_.file("moved")) == expected_);
}

TEST_F(FileCalls, AProcessThatChangesItsRootAfterOpeningGoesOnCommitting) {
  if (!Child([&] { _exit(chroot(dir_.path().c_str()) == 0 ? 0 : 1); }).succeeds())
    GTEST_SKIP() << "chroot is not permitted here";
  in_child([&] {
    Database database = open();
    ASSERT_EQ(chroot(dir_.path().c_str()), 0);
    outgrow_the_log(database);
    EXPECT_EQ(calls.file_system_syncs, 0);
  });
  EXPECT_FALSE(fs::exists(path_ + "-commits"));
  EXPECT_TRUE(contents_of(path_) == expected_);
}

TEST_F(FileCalls, TheLogsNameIsSyncedThoughAnotherDirectoryHasTakenThePlaceOfItsOwn) {
  in_child([&] {
    fs::create_directory(dir_.file("before"));
    const Database database = Database::open(dir_.file("before/db"), tiny_options());
    fs::rename(dir_.file("before"), dir_.file("after"));
    fs::create_directory(dir_.file("before"));
    bool synced = false;
    calls.on_directory_sync = [&](int directory) {
      synced |= faccessat(directory, "db-commits", F_OK, 0) == 0;
    };
    put_rows(database, "t", expected_["t"]);
    calls.on_directory_sync = nullptr;
    EXPECT_TRUE(synced);
  });
}

TEST_F(FileCalls, AFailedRemovalIsNotBlamedOnRights) {
  fs::create_directory(path_);
  EXPECT_THAT([&] { (void)platform::remove_if_permitted(path_); }, FailsWith(Errc::io, "cannot remove"));
  EXPECT_FALSE(platform::remove_file(path_));
}

TEST_F(FileCalls, TheRemovalOfALogIsSyncedAndAReaderSyncsNothing) {
  in_child([&] {
    Database database = open();
    put_rows(database, "t", expected_["t"]);
    std::vector<size_t> names_at_syncs;
    calls.on_directory_sync = [&](int) {
      names_at_syncs.push_back(std::distance(fs::directory_iterator(dir_.path()), {}));
    };
    database.close();
    EXPECT_TRUE(contents_of(path_) == expected_);
    EXPECT_THAT(names_at_syncs, testing::ElementsAre(1));
  });
}

// Linux reports it once to a description, whoever asks first.
TEST_F(FileCalls, EachWriterThatSharesADescriptionHearsOfAFailedSyncOnce) {
  in_child([&] {
    const File first = create();
    fs::rename(path_, dir_.file("moved"));
    const File second = first.reopen_for_writing();
    calls.next_sync_error = EIO;
    EXPECT_THAT([&] { first.sync(); }, FailsWith(Errc::io));
    EXPECT_NO_THROW(first.reopen_for_writing().sync());
    EXPECT_THAT([&] { second.sync(); }, FailsWith(Errc::io));
    EXPECT_NO_THROW(first.sync());
    EXPECT_NO_THROW(second.sync());
  });
}

// As in a snapshot of a file system, whose files keep their inode numbers.
TEST_F(FileCalls, AFileWithTheSameInodeNumberOnAnotherDeviceIsNotWritten) {
  if (!may_mount()) GTEST_SKIP() << "mounting is not permitted here";
  in_child([&] {
    enter_private_mounts();
    ASSERT_EQ(mount("none", dir_.path().c_str(), "tmpfs", 0, nullptr), 0);
    const File covered = create();
    ASSERT_EQ(mount("none", dir_.path().c_str(), "tmpfs", 0, nullptr), 0);
    const File other = create();
    covered.reopen_for_writing().write(0, std::string("page"));
    EXPECT_EQ(covered.status().size, 4);
    EXPECT_EQ(other.status().size, 0);
  });
}

// A child of posix_spawn has them until its exec, and one of fork until it first runs.
TEST_F(FileCalls, ClosingDropsTheLocksThoughAChildStillHasTheDescriptors) {
  const std::string backup_path = dir_.file("backup");
  std::optional<Database> database = open();
  put_rows(*database, "t", expected_["t"]);
  backup(*database, fs::path(backup_path));
  const pid_t child = _Fork();
  ASSERT_GE(child, 0);
  if (child == 0) sleep_forever();
  database.reset();
  EXPECT_NO_THROW(restore({backup_path}, path_, {.replace = true}));
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

// File servers take leases for their clients.
TEST_F(FileCalls, ALeaseOnTheFileIsBusyUntilItIsGivenUp) {
  put_rows(open(), "t", expected_["t"]);
  in_child([&] {
    std::signal(SIGIO, SIG_IGN);
    const int holder = ::open(path_.c_str(), O_RDONLY);
    if (fcntl(holder, F_SETLEASE, F_RDLCK) != 0) GTEST_SKIP() << "leases are not supported here";
    EXPECT_THAT([&] { open(); }, FailsWith(Errc::busy, "lease"));
    close(holder);
    EXPECT_TRUE(contents_of(path_) == expected_);
  });
}

TEST_F(FileCalls, AWriteProtectedFileCanBeSalvagedAndAWriteProtectedBackupRestored) {
  const bool change_user = geteuid() == 0;  // since no mode stops root
  if (change_user && !may_change_user()) GTEST_SKIP() << "becoming another user is not permitted here";
  fs::permissions(dir_.path(), fs::perms::all);
  in_child([&] {
    if (change_user) become_user(alice);
    const fs::path backup_path = dir_.file("backup");
    {
      Database database = open();
      put_rows(database, "t", expected_["t"]);
      backup(database, backup_path);
    }
    fs::permissions(path_, fs::perms::owner_read);
    fs::permissions(backup_path, fs::perms::owner_read);
    EXPECT_NO_THROW(salvage(path_, dir_.file("salvaged")));
    restore({backup_path}, dir_.file("restored"));
    for (const char* name : {"salvaged", "restored"}) {
      EXPECT_TRUE(contents_of(dir_.file(name), {.create = false}) == expected_) << name;
      EXPECT_EQ(fs::status(dir_.file(name)).permissions(), fs::perms::owner_read | fs::perms::owner_write);
    }
  });
}

TEST_F(FileCalls, ClusterFileSystemsAreRefusedLikeNetworkOnes) {
  in_child([&] {
    for (const uint32_t lustre_gpfs_or_gfs2 : {0x0BD00BD0, 0x47504653, 0x01161970}) {
      calls.file_system_type = lustre_gpfs_or_gfs2;
      EXPECT_THAT([&] { open(); }, FailsWith(Errc::incompatible, "network"));
    }
  });
}

TEST_F(FileCalls, AMappingThatDoesNotFitNamesTheLimit) {
  EXPECT_THAT([&] { create().map(size_t{1} << 60, Access::read); }, FailsWith(Errc::io, "ulimit -v"));
}

}  // namespace
}  // namespace wharf::test
