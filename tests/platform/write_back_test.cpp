// The thread that sends a load, a backup or a restore to the disk, and what happens when there can be none.
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <latch>

#include "operations/fixture.h"
#include "platform/calls.h"
#include "platform/process.h"

namespace wharf::test {
namespace {

constexpr int alice = 4001;
constexpr off_t row_count = 4000;
constexpr off_t value_bytes = 1000;

bool on_main_thread() {
  return gettid() == getpid();
}

class WriteBack : public testing::Test {
 protected:
  static void in_child(const std::function<void()>& body) { EXPECT_TRUE(Child(body).succeeds()); }

  // With no checkpoint in the background, all write-back is that of the call under test.
  Database open() const { return Database::open(path_, {.geometry = {.checkpoint_bytes = 64 << 20}}); }

  BulkLoader start_load(Database& database) const {
    BulkLoader loader = database.bulk_load(database.table("t"));
    for (const auto& [key, value] : expected_.at("t")) loader.append(key, value);
    return loader;
  }

  void expect_every_row_is_sent_by_a_checkpoint_a_backup_and_a_restore() {
    calls.on_write_back = [&](int descriptor, off_t size, unsigned flags) {
      if (flags == SYNC_FILE_RANGE_WRITE) {
        sent_bytes_ += size;
        if (!on_main_thread()) sent_by_thread_ = true;
      } else {
        EXPECT_EQ(fcntl(descriptor, F_GETFL) & O_ACCMODE, O_RDONLY) << "it could use up a sync's failure";
      }
    };
    Database database = open();
    const fs::path backup_path = dir_.file("backup");
    start_load(database).commit();
    database.checkpoint();
    EXPECT_GE(sent_bytes_.exchange(0), row_count * value_bytes);
    backup(database, backup_path, {.pace = full_speed});
    EXPECT_GE(sent_bytes_.exchange(0), row_count * value_bytes);
    restore({backup_path}, dir_.file("restored"));
    EXPECT_GE(sent_bytes_.exchange(0), row_count * value_bytes);
    EXPECT_TRUE(contents_of(dir_.file("restored")) == expected_);
  }

  TempDir dir_;
  std::string path_ = dir_.file();
  Contents expected_ = {{"t", numbered_rows(row_count, value_bytes)}};
  std::atomic<off_t> sent_bytes_ = 0;
  std::atomic<bool> sent_by_thread_ = false;
};

TEST_F(WriteBack, AThreadSendsTheRowsAndWaitsOnAnotherDescription) {
  in_child([&] {
    expect_every_row_is_sent_by_a_checkpoint_a_backup_and_a_restore();
    EXPECT_TRUE(sent_by_thread_);
  });
}

TEST_F(WriteBack, AtTheLimitOnThreadsTheCallerSendsTheRows) {
  const bool change_user = geteuid() == 0;  // since the limit does not bind root
  if (change_user && !may_change_user()) GTEST_SKIP() << "becoming another user is not permitted here";
  fs::permissions(dir_.path(), fs::perms::all);
  in_child([&] {
    if (change_user) become_user(alice);
    const rlimit none{};
    ASSERT_EQ(setrlimit(RLIMIT_NPROC, &none), 0);
    ASSERT_THAT([] { const platform::Thread thread([] {}); }, FailsWith(Errc::io, "cannot start a thread"));
    expect_every_row_is_sent_by_a_checkpoint_a_backup_and_a_restore();
  });
  EXPECT_TRUE(contents_of(path_) == expected_);
}

// The child has the loader, but not its thread.
TEST_F(WriteBack, AChildForkedWhileTheThreadRunsCanDropTheLoaderAndLoadAnotherTable) {
  in_child([&] {
    const pid_t parent = getpid();
    std::atomic<bool> sending = false;
    std::latch child_ended(1);
    calls.on_write_back = [&](int /*descriptor*/, off_t /*size*/, unsigned /*flags*/) {
      if (getpid() != parent || on_main_thread()) return;
      sending = true;
      child_ended.wait();
    };
    Database database = open();
    const Rows rows = numbered_rows(1500, value_bytes);
    const auto filled = [&](const char* table) {
      BulkLoader loader = database.bulk_load(database.table(table));
      for (const auto& [key, value] : rows) loader.append(key, value);
      return loader;
    };
    std::optional<BulkLoader> loader = filled("parent");
    // The load may have done all its write-back itself, and left none to the handle's threads.
    (void)database.table("child");
    std::jthread checkpointer([&] { database.checkpoint(); });
    EXPECT_TRUE(eventually([&] { return sending.load(); }));
    in_child([&] {
      EXPECT_THAT([&] { loader->commit(); }, FailsWith(Errc::invalid_argument, "fork"));
      loader.reset();
      filled("child").commit();
    });
    child_ended.count_down();
    loader->commit();
    EXPECT_TRUE(contents_of(database.snapshot()) == (Contents{{"child", rows}, {"parent", rows}}));
    expect_sound(database);
  });
}

}  // namespace
}  // namespace wharf::test
