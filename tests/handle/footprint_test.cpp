// What a handle takes of its process's memory, address space and descriptors.
#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <deque>
#include <fstream>
#include <thread>

#include "checkpoint/load.h"
#include "checkpoint/scratch.h"
#include "commit/commit_loop.h"
#include "handle/handle.h"
#include "platform/instrumented/hooks.h"
#include "support/child.h"
#include "support/shared_memory.h"
#include "support/temp_dir.h"
#include "wharf/wharf.h"

namespace wharf {
namespace {

class Footprint : public testing::Test {
 protected:
  static void put(Database& database, const std::string& key) {
    database.update(
        [&](Transaction& transaction) { transaction.put(transaction.create_table("t"), key, "value"); });
  }

  static int64_t entries_in(const char* folder) {
    return std::distance(std::filesystem::directory_iterator(folder), {});
  }

  test::TempDir directory_;
  const std::string path_ = directory_.file();
};

TEST_F(Footprint, AGigabyteOfAddressSpaceIsEnough) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers keep the address space for themselves";
#endif
  test::Child child([&] {
    rlim_t pages_mapped = 0;
    std::ifstream("/proc/self/statm") >> pages_mapped;
    const rlim_t bytes = pages_mapped * getpagesize() + (1 << 30);
    const rlimit limit{bytes, bytes};
    ASSERT_EQ(setrlimit(RLIMIT_AS, &limit), 0);
    Database database = Database::open(path_);
    put(database, "key");
    database.checkpoint();
    const Table table = database.table("t");
    EXPECT_EQ(database.snapshot().get(table, "key"), "value");
  });
  EXPECT_TRUE(child.succeeds()) << child.ending();
}

TEST_F(Footprint, AHandleReadsAndFlushesARecordThatIsStagedBeyondWhatItHasMapped) {
  Handle early(path_, {}), writer(path_, {});
  std::vector<Handle::LanePtr> lanes;  // each takes a new buffer
  for (const PageId page : {7, 8}) {
    writer.log().region().allocate_staging(uint64_t{1} << 28);
    const auto build = [&](PageEditor& pages) { return pages.create(page), *pages.edit(page) = 'x', true; };
    order_edits(lanes.emplace_back(writer.lane())->committer(), build, writer.deadline());
    const Handle::LanePtr reader = early.lane();
    reader->pin(Start::ordered);
    EXPECT_EQ(*reader->read(page).body(), 'x');
    const OwnSlot slot(early.log().region());
    Flusher(early.log(), slot).await(early.ordered(), early.deadline());
  }
}

TEST_F(Footprint, ASecondDatabaseInADirectoryTakesFiveDescriptors) {
  const Database first = Database::open(path_);
  const int64_t with_one = entries_in("/proc/self/fd");
  const Database second = Database::open(directory_.file("second"));
  EXPECT_LE(entries_in("/proc/self/fd"), with_one + 5);
}

TEST_F(Footprint, ALaneInALargeCrowdCachesFewPages) {
  constexpr PageId first = 10, count = 300;
  Handle handle(path_, {});
  const auto build = [&](PageEditor& pages) {
    for (PageId page = first; page < first + count; ++page) pages.create(page);
    return true;
  };
  order_edits(handle.lane()->committer(), build, handle.deadline());
  const auto pages_cached = [&] {
    PageCache cache(handle.log(), handle.files(), Geometry().cache_pages);
    for (PageId read = 0; read < 3 * count; ++read) cache.read(first + read % count, handle.ordered(), false);
    PageId cached = 0;
    for (PageId page = first; page < first + count; ++page) cached += cache.has(page) ? 1 : 0;
    return cached;
  };
  EXPECT_EQ(pages_cached(), count);
  std::deque<OwnSlot> crowd;
  while (crowd.size() < 1000) crowd.emplace_back(handle.log().region());
  EXPECT_LE(pages_cached(), 64);
}

TEST_F(Footprint, ASweepsListsGoBackToTheSystemThoughTheAllocatorWouldKeepThem) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers have allocators of their own";
#endif
  test::Child child([&] {
    mallopt(M_MMAP_THRESHOLD, 32 << 20);
    mallopt(M_TRIM_THRESHOLD, 64 << 20);
    const auto resident_bytes = [] {
      int64_t pages = 0;
      std::ifstream("/proc/self/statm") >> pages >> pages;
      return pages * getpagesize();
    };
    std::optional<ScratchVector<char>> list(std::in_place, 16 << 20, 'x');
    const int64_t with_list = resident_bytes();
    EXPECT_EQ(std::ranges::count(*list, 'x'), 16 << 20);
    list.reset();
    EXPECT_LT(resident_bytes(), with_list - (8 << 20));
  });
  EXPECT_TRUE(child.succeeds()) << child.ending();
}

TEST_F(Footprint, InALargeCrowdFewHandlesStartThreadsHoweverMuchWorkThereIs) {
  constexpr int writers = 60;
  const Options options{.geometry = {.segment_bytes = 256 << 10, .checkpoint_bytes = 256 << 10}};
  const Handle handle(path_, options);
  std::deque<OwnSlot> crowd;
  while (crowd.size() < 1000) crowd.emplace_back(handle.log().region());
  std::vector<Database> databases;
  while (databases.size() < writers) databases.push_back(Database::open(path_, options));
  const int64_t before = entries_in("/proc/self/task");
  for (int row = 0; row < 50 * writers || databases.front().stats().log_resets < 3; ++row)
    put(databases[row % writers], concat(row, std::string(500, 'k')));
  EXPECT_LT(entries_in("/proc/self/task") - before, writers / 4);
}

TEST_F(Footprint, InALargeCrowdAnotherHandleTakesOnTheWorkOnceTheDeputyIsIdle) {
  const Options options{.geometry = {.segment_bytes = 256 << 10}};
  const Handle handle(path_, options);
  std::deque<OwnSlot> crowd;
  while (crowd.size() < 1000) crowd.emplace_back(handle.log().region());
  Database first = Database::open(path_, options), second = Database::open(path_, options);
  auto looks = [&, row = 0](Database& database) mutable {
    const AtomicLogPoint& looked = handle.log().region()->checkpoint.deputy_looked;
    const LogPosition before = looked.load();
    put(database, concat(row++));
    return looked.load() != before;
  };
  int commits = 0;
  while (!looks(first)) ASSERT_LE(++commits, 2100);
  for (int round = 0; round < 2 * commits; ++round) {
    ASSERT_FALSE(looks(second));
    ASSERT_TRUE(looks(first));
  }
  for (commits = 0; !looks(second);) ASSERT_LE(++commits, 2100);
}

const Options with_short_window{.geometry = {.segment_bytes = 256 << 10, .checkpoint_bytes = 256 << 10}};

// Each dies before its thread can sweep, and some while that has the turn.
void commit_once_and_die(const std::string& path, int writer) {
  test::Child child([&] {
    Database database = Database::open(path, with_short_window);
    instrumented::on_step([committer = gettid()](std::string_view step) {
      while (gettid() != committer && (step.starts_with("sweep.") || step.starts_with("checkpoint_step.")))
        pause();
    });
    database.update([&](Transaction& transaction) {
      transaction.put(transaction.create_table("t"), "key",
                      std::string(30'000, static_cast<char>(writer + 1)));
    });
    raise(SIGKILL);
  });
  ASSERT_FALSE(child.succeeds());
}

TEST_F(Footprint, WritersThatAreKilledAfterTheirOnlyCommitStillMakeCheckpoints) {
  ASSERT_TRUE(test::Child([&] { Database::open(path_, with_short_window).close(); }).succeeds());
  Options options = with_short_window;
  options.read_only = true;
  const Handle looker(path_, options);  // which tends nothing
  const auto is_behind = [&] {
    const Load load = current_load(looker.log());
    return is_late(load, pace(load));
  };
  int writer = 0;
  for (int sweeps = 0; sweeps < 3; ++sweeps) {
    const LogPosition horizon = looker.log().reset().horizon_position();
    for (int late_writers = 0; looker.log().reset().horizon_position() == horizon;) {
      if (is_behind()) {
        ASSERT_LT(++late_writers, 20);
        std::this_thread::sleep_for(std::chrono::milliseconds(30));  // a dead holder of the turn gets 100 ms
      }
      commit_once_and_die(path_, ++writer);
    }
  }
}

// It would take a limit on its own files' size for a full disk, and expire others' snapshots.
TEST_F(Footprint, AHandleThatDoesNotCommitLeavesALateSweepAlone) {
  test::Shared<Atomic<uint32_t>> rounds, is_open;
  const test::Child idle([&] {
    instrumented::on_step([&](std::string_view step) {
      if (step == "tend.round") rounds->fetch_add(1);
    });
    const Database database = Database::open(path_, with_short_window);
    is_open->store(1);
    for (;;) pause();
  });
  ASSERT_TRUE(test::eventually([&] { return is_open->load() != 0; }));
  const Handle looker(path_, with_short_window);
  for (int writer = 0; !is_late(current_load(looker.log()), pace(current_load(looker.log()))); ++writer)
    commit_once_and_die(path_, writer);
  const auto& fence = looker.log().region()->checkpoint.sweep.fence;
  const uint64_t fence_before = fence.load();
  const uint32_t rounds_before = rounds->load();
  ASSERT_TRUE(test::eventually([&] { return rounds->load() >= rounds_before + 3; }));
  EXPECT_EQ(fence.load(), fence_before);
}

TEST_F(Footprint, InALargeCrowdALateSweepTakesPrecedence) {
  bool is_privileged = false;
  {
    const platform::Thread asker([&] { is_privileged = platform::take_precedence(); });
  }
  if (!is_privileged) GTEST_SKIP() << "this process may not lower a niceness";
  test::Child child([&] {
    std::atomic<bool> is_held = false, may_go_on = false;
    std::atomic<int> niceness = 0;
    instrumented::on_step([&](std::string_view step) {
      if (step == "sweep.has_precedence") niceness = getpriority(PRIO_PROCESS, gettid());
      if (step != "sweep.rests") return;
      is_held = true;
      may_go_on.wait(false);
    });
    const Options options{.log_bytes_max = 32 << 20,
                          .geometry = {.segment_bytes = 256 << 10, .checkpoint_bytes = 2 << 20}};
    Database database = Database::open(path_, options);
    const Handle looker(path_, options);
    std::deque<OwnSlot> crowd;
    while (crowd.size() < 1000) crowd.emplace_back(looker.log().region());
    for (int row = 0; !is_held || pace(current_load(looker.log())).delay == 0; ++row) {
      database.update([&](Transaction& transaction) {
        transaction.put(transaction.create_table("t"), concat(row % 1000),
                        std::string(10'000, static_cast<char>('a' + row % 26)));
      });
    }
    may_go_on = true;
    may_go_on.notify_all();
    EXPECT_TRUE(test::eventually([&] { return niceness < 0; }));
  });
  EXPECT_TRUE(child.succeeds()) << child.ending();
}

}  // namespace
}  // namespace wharf
