#include <gtest/gtest.h>

#include "tree/memory_pages.h"
#include "tree/run_page.h"
#include "tree/space.h"

namespace wharf::tree {
namespace {

TEST(ParkedTail, IsNotTakenOnceAPartOfItHasBeenLeaked) {
  MemoryPages pages(512);
  const tree::Run all = reserve_run(pages, 400);
  ASSERT_TRUE(set_ceiling(pages, all.first));
  for (const PageId start : {all.first, all.first + 1}) {
    for (PageId id = start; id < all.end(); id += 2) free_run(pages, {id, 1});
  }
  pages.commit();
  const ParkedTail tail = find_parked_tail(pages).value();
  std::vector<PageId> lists;
  walk_free_pages(
      pages, [](tree::Run /*run*/) {}, [&](PageId id) { lists.push_back(id); });
  ASSERT_GE(lists.size(), 3U);

  pages.unreadable = lists.back();
  cut_unreadable_lists(pages);
  pages.commit();
  pages.unreadable = 0;
  EXPECT_FALSE(take_parked_tail(pages, tail));
}

}  // namespace
}  // namespace wharf::tree
