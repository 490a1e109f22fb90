// Where a lane's page cache keeps its frames.
#include <gtest/gtest.h>

#include <map>

#include "commit/commit_loop.h"
#include "handle/handle.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

TEST(CacheMemory, ACacheInSteadyUseMovesToOneHugePageWithAllItsPagesOnceNoneIsPinned) {
  constexpr PageId first = 10, count = 440;  // enough for any handle to move
  constexpr uintptr_t huge_page_bytes = 2 << 20;
  const test::TempDir directory;
  Handle handle(directory.file(), {});
  const auto build = [&](PageEditor& pages) {
    for (PageId page = first; page < first + count; ++page) store(pages.create(page) + page, page);
    return true;
  };
  order_edits(handle.lane()->committer(), build, handle.deadline());
  PageCache cache(handle.log(), handle.files(), Geometry().cache_pages);
  // Twice, so that they outlast their probation.
  const auto read = [&](PageId pages) {
    std::map<PageId, uintptr_t> addresses;
    for (PageId done = 0; done < 2 * pages; ++done) {
      const PageId page = first + done % pages;
      const PageRef found(cache.read(page, handle.ordered(), false));
      EXPECT_EQ(load<PageId>(found.body() + page), page);
      addresses[page] = reinterpret_cast<uintptr_t>(found.body());
    }
    return addresses;
  };

  const auto scattered = read(count - 20);
  {
    const PageRef pinned(cache.read(first, handle.ordered(), false));
    cache.prepare_memory();
    EXPECT_EQ(read(count - 20), scattered);
  }
  read(count);
  cache.prepare_memory();
  for (PageId page = first; page < first + count; ++page) EXPECT_TRUE(cache.has(page)) << page;
  const auto moved = read(count);
  for (const auto& [page, address] : moved) {
    EXPECT_EQ(address / huge_page_bytes, moved.at(first) / huge_page_bytes) << page;
    EXPECT_FALSE(scattered.contains(page) && scattered.at(page) == address) << page;
  }
}

}  // namespace
}  // namespace wharf
