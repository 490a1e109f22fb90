// What keeps background work, the kernel's included, out of the committers' way.
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "commit/commit_loop.h"
#include "pager/pager.h"
#include "platform/instrumented/hooks.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

void commit_page(Pager& pager, PageId page) {
  const Pager::LanePtr lane = pager.lane();
  const auto fill = [&](PageEditor& editor) {
    std::fill_n(editor.create(page), pager.body_bytes(), 'x');
    return true;
  };
  lane->committer().await_durable(order_edits(lane->committer(), fill, pager.deadline()).value(),
                                  pager.deadline());
}

TEST(Stalls, TheFillerSlowsDownAsSegmentsGetReady) {
  const test::TempDir dir;
  Pager pager(dir.file(), {});
  const OwnSlot slot(pager.log().region());
  SegmentFiller filler(pager.log().segments(), *slot);
  std::vector<platform::Nanos> pauses;
  while (filler.step()) pauses.push_back(filler.pause());
  ASSERT_TRUE(std::ranges::is_sorted(pauses));
  EXPECT_LE(pauses.front(), platform::millisecond);
  EXPECT_GE(pauses.back(), 10 * platform::millisecond);
}

// The holder commits only until a sweep is due, and each of its writes is slow, as under a CPU limit.
TEST(Stalls, AHandleThatIsHeldBackHandsTheSweepOn) {
  std::atomic<bool> begun = false, handed_over = false;
  instrumented::on_step([&](std::string_view step) {
    if (step == "sweep.handed_over") handed_over = true;
    if (step != "checkpoint.before_write" || handed_over) return;
    begun = true;
    platform::sleep_for(20 * platform::millisecond);
  });
  {
    const test::TempDir dir;
    Options options{.geometry = Geometry::tiny()};
    options.geometry.checkpoint_bytes = 4 << 20;
    Pager holder(dir.file(), options), other(dir.file(), options);
    PageId page = first_user_page;
    while (!begun) commit_page(holder, page++);
    const LogPosition target = holder.log().reset().target();
    while (!handed_over && holder.log().reset().horizon_position() < target)
      commit_page(other, first_user_page);
    EXPECT_TRUE(handed_over);
  }
  instrumented::on_step(nullptr);
}

bool prefers_huge_pages(const void* address) {
  std::ifstream maps("/proc/self/smaps");
  bool reached_it = false;
  for (std::string line; std::getline(maps, line);) {
    if (const size_t dash = line.find('-'); dash < line.find(' '))
      reached_it = std::stoull(line.substr(dash + 1), nullptr, 16) > reinterpret_cast<uintptr_t>(address);
    if (reached_it && line.starts_with("VmFlags:")) return line.find(" hg") != std::string::npos;
  }
  return false;
}

TEST(Stalls, OnlyALargeDatabaseHasItsIndexInHugePages) {
  if (!std::filesystem::exists("/sys/kernel/mm/transparent_hugepage")) GTEST_SKIP() << "the kernel has none";
  const test::TempDir dir;
  Pager small(dir.file(), {});
  EXPECT_FALSE(prefers_huge_pages(&small.log().region().bucket(10'000)));
  EXPECT_TRUE(prefers_huge_pages(&small.log().region().bucket(500'000)));
  std::filesystem::resize_file(dir.file(), 100 << 20);
  Pager large(dir.file(), {});
  EXPECT_TRUE(prefers_huge_pages(&large.log().region().bucket(10'000)));
}

}  // namespace
}  // namespace wharf
