// What a handle takes of its process's memory, address space and descriptors.
#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <deque>
#include <fstream>

#include "checkpoint/load.h"
#include "checkpoint/scratch.h"
#include "commit/commit_loop.h"
#include "handle/handle.h"
#include "support/child.h"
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
  const auto descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const Database first = Database::open(path_);
  const int64_t with_one = descriptors();
  const Database second = Database::open(directory_.file("second"));
  EXPECT_LE(descriptors(), with_one + 5);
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

TEST_F(Footprint, InALargeCrowdAHandleStartsToSweepOnlyOnceTheSweepIsLate) {
  constexpr uint64_t window = 256 << 10;
  const Options options{.geometry = {.segment_bytes = 256 << 10, .checkpoint_bytes = window}};
  for (int session = 0; session < 2; ++session) {  // or the file would grow, which starts the thread too
    Database earlier = Database::open(path_, options);
    put(earlier, concat("key ", session));
  }
  Database database = Database::open(path_, options);
  const Handle handle(path_, options);
  std::deque<OwnSlot> crowd;
  while (crowd.size() < 1000) crowd.emplace_back(handle.log().region());
  int rows = 0;
  const auto commit_until = [&](double share_due) {
    while (pace(current_load(handle.log())).share_due <= share_due && database.stats().log_resets == 0)
      database.update([&](Transaction& transaction) {
        transaction.put(transaction.create_table("t"), "key", concat(rows++));
      });
  };
  const auto has_asked_for_thread = [&] {
    return handle.log().region()->checkpoint.sweep.thread_started_in.load() != 0;
  };
  commit_until(0.1);
  EXPECT_FALSE(has_asked_for_thread());
  commit_until(0.3);
  EXPECT_TRUE(has_asked_for_thread());
}

}  // namespace
}  // namespace wharf
