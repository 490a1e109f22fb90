// Opening a database where the disk, the file system or the other processes are not as usual.
#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "handle/handle.h"
#include "operations/fixture.h"
#include "platform/calls.h"
#include "platform/instrumented/hooks.h"
#include "platform/signed_off.h"
#include "store/audit.h"

namespace wharf::test {
namespace {

class UnusualHost : public testing::Test {
 protected:
  static void in_child(const std::function<void()>& body) {
    Child child(body);
    EXPECT_TRUE(child.succeeds()) << child.ending();
  }

  void crash() const {
    crash_after(path_, {}, [&](Database& database) { put_rows(database, "t", contents_.at("t")); });
  }

  const TempDir dir_;
  const std::string path_ = dir_.file();
  const Contents contents_ = {{"t", {{"key", "value"}}}};
};

class OtherUser : public UnusualHost {
 protected:
  static constexpr int alice = 4001;

  void SetUp() override {
    if (!may_change_user()) GTEST_SKIP() << "becoming another user is not permitted here";
    fs::permissions(dir_.path(), fs::perms::all);
  }

  // Reads a crashed database, with no right to write it.
  void read_after_a_crash(const std::function<void()>& before) const {
    crash();
    for (const char* suffix : {"", "-commits", "-note"}) chmod((path_ + suffix).c_str(), 0644);
    in_child([&] {
      become_user(alice);
      before();
      EXPECT_EQ(contents_of(path_), contents_);
    });
  }
};

TEST_F(OtherUser, ReadsAfterACrashWhereAnErrorHasTurnedTheFileSystemReadOnly) {
  read_after_a_crash([] { calls.on_sync = [](int) { calls.next_sync_error = EROFS; }; });
}

// As ext4 does if the files still have unwritten pages.
void turn_read_only_and_refuse_direct_reads() {
  calls.on_sync = [](int) { calls.next_sync_error = EROFS; };
  calls.direct_read_error = EROFS;
}

TEST_F(OtherUser, ReadsWhatIsKnownToBeDurableWhereTheDiskWillNotSay) {
  read_after_a_crash(turn_read_only_and_refuse_direct_reads);
}

// The check's first root is gone by the time that it walks the table, so it must find the newest.
TEST_F(UnusualHost, AnOnlookersCheckFindsNoDamageWhileTheLogEndsWithAFailedWrite) {
  put_rows(Database::open(path_, tiny_options()), "t", numbered_rows(100, 200));
  in_child([&] {
    Database reader = open_as_onlooker(path_, tiny_options());
    const auto move_on_and_fail = [&](const Progress& /*progress*/) {
      if (calls.direct_read_error != 0) return;
      crash_after(path_, tiny_options(), [&](Database& writer) {
        for (uint64_t round = 1; round <= 12; ++round) {
          put_rows(writer, "t", numbered_rows(100, 200, round));
          writer.checkpoint();
        }
        instrumented::on_step([&](std::string_view step) {
          if (step == "flush.before_sync" &&
              read_file(path_ + "-commits").find("newest") != std::string::npos)
            _exit(0);
        });
        put_rows(writer, "t", {{"key", "the newest value"}});
      });
      calls.direct_read_error = EIO;
    };
    EXPECT_THAT(check(reader, {0, move_on_and_fail}).damage, testing::IsEmpty());
    EXPECT_THAT([&] { return reader.snapshot(); }, FailsWith(Errc::io));
  });
}

// One fault would take such a commit back after it had been shown.
TEST_F(UnusualHost, AnOnlookerRefusesACommitThatHasOnlyOneCopyUntilAWriterHasOpened) {
  crash_after(path_, {}, [&](Database& writer) {
    put_rows(writer, "t", {{"key", "old"}});
    instrumented::on_step([&](std::string_view step) {
      if (step == "flush.before_second_copy" &&
          read_file(path_ + "-commits").find("newest") != std::string::npos)
        _exit(0);
    });
    put_rows(writer, "t", {{"key", "the newest value"}});
  });
  EXPECT_THAT([&] { return open_as_onlooker(path_).snapshot(); }, FailsWith(Errc::busy, "only one copy"));
  const Database writer = Database::open(path_);
  EXPECT_EQ(contents_of(open_as_onlooker(path_).snapshot())["t"].at("key"), "the newest value");
}

// By whether direct reads still work, which proves nothing there.
class FlushInDoubt : public OtherUser, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, FlushInDoubt, testing::Bool());

TEST_P(FlushInDoubt, IsReadAroundAndBackedUpOnlyIfDamageIsAllowed) {
  in_child([&] {
    Database database = Database::open(path_);
    put_rows(database, "t", contents_.at("t"));
    put_rows(database, "doubt", {{"key", "old"}});
    instrumented::on_step([&](std::string_view step) {
      if (step == "flush.before_sync" && read_file(path_ + "-commits").find("newest") != std::string::npos)
        _exit(0);
    });
    put_rows(database, "doubt", {{"key", "the newest value"}});
  });
  for (const char* suffix : {"", "-commits", "-note"}) chmod((path_ + suffix).c_str(), 0644);
  in_child([&] {
    become_user(alice);
    turn_read_only_and_refuse_direct_reads();
    if (GetParam()) calls.direct_read_error = 0;
    Database database = Database::open(path_, {.read_only = true});
    Snapshot snapshot = database.snapshot();
    EXPECT_EQ(snapshot.get(snapshot.find_table("t").value(), "key"), "value");
    EXPECT_THAT([&] { std::ignore = snapshot.get(snapshot.find_table("doubt").value(), "key"); },
                FailsWith(Errc::io, "was being flushed"));
    calls.on_sync = nullptr;
    EXPECT_THAT([&] { backup(database, dir_.file("backup")); }, FailsWith(Errc::io, "may not have stored"));
    const Point point = backup(database, dir_.file("backup"), {.allow_damage = true}).point;
    EXPECT_THAT([&] { return database.holds(point); }, FailsWith(Errc::outcome_unknown));
  });
  restore({dir_.file("backup")}, dir_.file("restored"));
  EXPECT_EQ(contents_of(dir_.file("restored")), contents_of(path_));
}

TEST_P(FlushInDoubt, IsNotShownByAReaderThatHasItsPageCached) {
  const std::string has_read = dir_.file("has-read"), has_died = dir_.file("has-died");
  crash();
  for (const char* suffix : {"", "-commits", "-note"}) chmod((path_ + suffix).c_str(), 0644);
  Child writer([&] {
    Database database = Database::open(path_);
    put_rows(database, "doubt", {{"key", "old"}});
    ASSERT_TRUE(eventually([&] { return fs::exists(has_read); }));
    instrumented::on_step([&](std::string_view step) {
      if (step == "flush.before_sync" && read_file(path_ + "-commits").find("newest") != std::string::npos)
        _exit(0);
    });
    put_rows(database, "doubt", {{"key", "the newest value"}});
  });
  Child reader([&] {
    become_user(alice);
    Database database = Database::open(path_, {.read_only = true});
    std::optional<Table> table;
    ASSERT_TRUE(eventually([&] { return (table = database.snapshot().find_table("doubt")).has_value(); }));
    const auto get = [&] { return database.snapshot().get(table.value(), "key"); };
    EXPECT_EQ(get(), "old");
    write_file(has_read, "");
    ASSERT_TRUE(eventually([&] { return fs::exists(has_died); }));
    turn_read_only_and_refuse_direct_reads();
    if (GetParam()) calls.direct_read_error = 0;
    for (int again = 0; again < 3; ++again) EXPECT_THAT(get, FailsWith(Errc::io, "was being flushed"));
  });
  EXPECT_TRUE(writer.succeeds());
  write_file(has_died, "");
  EXPECT_TRUE(reader.succeeds());
}

TEST_F(OtherUser, ReadsAfterACrashFromADiskWithLargeSectors) {
  read_after_a_crash([] { calls.sector_bytes = 16 << 10; });
}

TEST_F(OtherUser, PassesOverALogWhoseMakerDiedBeforeGivingItRights) {
  put_rows(Database::open(path_), "t", contents_.at("t"));
  const std::string log = path_ + "-commits";
  write_file(log, "");
  chmod(fs::path(path_).parent_path().c_str(), 0777);
  chmod(path_.c_str(), 0666);
  chmod(log.c_str(), 0600);
  EXPECT_TRUE(Child([&] {
                become_user(alice);
                EXPECT_EQ(contents_of(path_, {}), contents_);
              }).succeeds());
}

TEST_F(UnusualHost, AWriterIsNotServedWhatItCouldNotSync) {
  crash();
  in_child([&] {
    calls.on_sync = [](int) { calls.next_sync_error = EROFS; };
    EXPECT_THAT([&] { Database::open(path_); }, FailsWith(Errc::io, "Read-only file system"));
  });
}

TEST_F(UnusualHost, AMonitorThatStaysOpenDoesNotOverrideTheCapOnOldVersions) {
  Options options = tiny_options();
  put_rows(Database::open(path_, options), "t", numbered_rows(500, 500));
  const Database monitor = Database::open(path_, {.read_only = true});
  options.retained_bytes_max = 16 << 10;
  Database service = Database::open(path_, options);
  const Database later_monitor = Database::open(path_, {.read_only = true});
  const Snapshot snapshot = service.snapshot();
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    put_rows(service, "t", numbered_rows(500, 500, seed));
    service.checkpoint();
  }
  EXPECT_LE(service.stats().retained_bytes, options.retained_bytes_max);
}

TEST_F(UnusualHost, ProgramsThatNeverCloseLeaveFewSlotsBehind) {
  constexpr uint32_t idle = 100;
  const Handle handle(path_, {});
  const Region& region = handle.log().region();
  std::deque<OwnSlot> slots;
  while (region.slot_count() < idle) slots.emplace_back(region);
  for (int program = 0; program < 100; ++program) {
    Child child([&] {
      const Handle own(path_, {});
      const OwnSlot slot(own.log().region());
      raise(SIGKILL);
    });
    ASSERT_TRUE(child.is_killed());
  }
  EXPECT_LE(region.slot_count(), idle + idle / 8);
}

TEST_F(UnusualHost, ProgramsThatCommitAndNeverCloseDoNotGrowTheSharedMemory) {
  std::vector<Database> idle;
  while (idle.size() < 48) idle.emplace_back(Database::open(path_)).table("t");
  const auto memory_after = [&](int programs) {
    for (int program = 0; program < programs; ++program) {
      const Rows rows = {{"row", std::string(300'000, static_cast<char>(program + 1))}};
      crash_after(path_, {}, [&](Database& database) { put_rows(database, "t", rows); });
    }
    struct stat status {};
    EXPECT_EQ(stat(memory_path(path_).c_str(), &status), 0);
    return status.st_blocks * 512;
  };
  const int64_t early = memory_after(20);
  EXPECT_LE(memory_after(80), early + 5'000'000);  // a buffer left by each would make 24 MB
}

TEST_F(UnusualHost, ACheckNamesAFailedCallThatKeptItFromReadingACopy) {
  put_rows(Database::open(path_), "t", contents_.at("t"));
  in_child([&] {
    const auto file = platform::File::open(path_, platform::Access::read).value();
    const RootRef root = read_file_header(file).value().closed.root;
    const Grid grid(Geometry().page_bytes, Geometry().segment_bytes);
    std::vector<std::string> reports;
    for (int call = 1; calls.failing_status == 0; ++call) {
      calls.failing_status = call;
      if (const auto error =
              caught([&] { audit_blocks(file, grid, [&] { return root; }); }, Errc::io, Errc::corrupt))
        reports.emplace_back(error->what());
    }
    calls.failing_status = 0;
    EXPECT_THAT(reports, testing::Contains(testing::HasSubstr("a copy of part of a tray")));
    EXPECT_THAT(reports, testing::Each(testing::HasSubstr("Input/output error")));
  });
}

TEST_F(UnusualHost, AClosedDatabaseOfOneRowTakesUnderAMegabyte) {
  put_rows(Database::open(path_), "t", contents_.at("t"));
  EXPECT_LT(fs::file_size(path_), 1'000'000);
}

bool is_on_ext4_with_no_journal(const std::string& path) {
  struct stat status {};
  EXPECT_EQ(stat(path.c_str(), &status), 0);
  const fs::path disk =
      fs::weakly_canonical(concat("/sys/dev/block/", major(status.st_dev), ":", minor(status.st_dev)));
  std::string task;
  std::ifstream("/sys/fs/ext4" / disk.filename() / "journal_task") >> task;
  return task == "<none>";
}

TEST_F(UnusualHost, OneSmallCommitSyncsNoReserveAndTakesOneSegment) {
  for (const char* value : {"1", "2"}) put_rows(Database::open(path_), "t", {{"key", value}});
  in_child([&] {
    // Opening syncs the main file only if it is not signed off.
    ASSERT_FALSE(fs::exists(path_ + "-commits"));
    const int at_open = is_signed_off(platform::File::open(path_, platform::Access::read).value()) ? 0 : 1;
    int syncs = 0, main_syncs = 0, main_syncs_before_last = 0;
    calls.on_sync = [&, own = gettid()](int descriptor) {
      if (gettid() != own) return;
      ++syncs;
      main_syncs_before_last = main_syncs;
      if (fs::equivalent("/proc/self/fd/" + std::to_string(descriptor), path_)) ++main_syncs;
    };
    const Database database = Database::open(path_);
    EXPECT_EQ(main_syncs, at_open);
    put_rows(database, "t", {{"key", "3"}});
    // The log's zeros and its header, the main file with its in-use mark, and the commit. With no journal, the log's extents too.
    EXPECT_EQ(syncs, at_open + (is_on_ext4_with_no_journal(path_) ? 5 : 4));
    EXPECT_EQ(main_syncs_before_last, at_open + 1);
    const uint64_t one_segment = segment_stride(Geometry().segment_bytes);
    EXPECT_LE(fs::file_size(path_ + "-commits"), one_segment);
    put_rows(database, "t", {{"key", "4"}});
    EXPECT_GT(fs::file_size(path_ + "-commits"), 3 * one_segment);
  });
}

TEST_F(UnusualHost, AReaderLeavesALargeFileInAContainersImageAndFollowsAWriterThatCopiesIt) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  in_child([&] {
    enter_private_mounts();
    ASSERT_EQ(mount("none", dir_.path().c_str(), "tmpfs", 0, nullptr), 0);
    fs::current_path(dir_.path());
    fs::create_directory("lower");
    put_rows(Database::open("lower/db"), "t", {{"key", "0"}});
    fs::copy_file("lower/db", "lower/linked");
    fs::create_hard_link("lower/linked", "lower/second-name");
    for (const char* name : {"lower/db", "lower/linked"}) fs::resize_file(name, 100'000'000);
    if (platform::File::open("lower/db", platform::Access::read).value().provenance().born == 0)
      return;                                         // an old kernel
    platform::sleep_for(30 * platform::millisecond);  // file times are coarse
    for (const char* name : {"upper", "work", "merged"}) fs::create_directory(name);
    ASSERT_EQ(mount("none", "merged", "overlay", 0, "lowerdir=lower,upperdir=upper,workdir=work"), 0);

    instrumented::always_choose("reader.map");
    Database reader = Database::open("merged/db", {.read_only = true});
    Snapshot held = reader.snapshot();
    EXPECT_EQ(contents_of(reader.snapshot())["t"]["key"], "0");
    EXPECT_FALSE(fs::exists("upper/db"));
    // A mapping would go on showing the lower file once a writer has copied it.
    EXPECT_FALSE(Handle("merged/db", {.read_only = true}).files().main_mapping().is_allowed());
    for (int round = 1; round < 5; ++round) {
      put_rows(Database::open("merged/db"), "t", {{"key", std::to_string(round)}});
      EXPECT_EQ(contents_of(reader.snapshot())["t"]["key"], std::to_string(round));
    }
    EXPECT_EQ(contents_of(std::move(held))["t"]["key"], "0");

    // The copy of a file with two names gets another identity, so its reader could not follow.
    reader = Database::open("merged/linked", {.read_only = true});
    put_rows(Database::open("merged/linked"), "t", {{"key", "new"}});
    EXPECT_EQ(contents_of(reader.snapshot())["t"]["key"], "new");
  });
}

}  // namespace
}  // namespace wharf::test
