// The disk space of the log's segments.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <list>
#include <thread>

#include "checkpoint/load.h"
#include "handle/handle.h"
#include "platform/call_filter.h"
#include "platform/instrumented/hooks.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

class SegmentsTest : public testing::Test {
 protected:
  ~SegmentsTest() override { instrumented::on_step(nullptr); }

  // It orders no commit, so no thread starts to zero the log.
  void open_generation() {
    Appender(handle_.log(), slot_)
        .leave_generation(generation_of(handle_.ordered()), Room::for_commits, handle_.deadline());
  }

  const test::TempDir dir_;
  Handle handle_{dir_.file(), {}};
  const Region& region_ = handle_.log().region();
  const Segments& segments_ = handle_.log().segments();
  const SegmentSpace& space_ = segments_.space();
  const OwnSlot slot_{region_};
};

TEST_F(SegmentsTest, AFirstGenerationZeroesOneSmallStepOfEachCopy) {
  open_generation();
  EXPECT_EQ(space_.zeroed(0), 16 << 10);
  EXPECT_EQ(space_.zeroed(1), 0);
  EXPECT_LT(handle_.log().file().status().allocated, 3 << 20);
}

TEST_F(SegmentsTest, ACrowdsFirstGenerationHasAWholeStepAndItsReserve) {
  std::list<OwnSlot> crowd;
  while (!region_.is_crowded()) crowd.emplace_back(region_);
  open_generation();
  EXPECT_EQ(space_.zeroed(0), space_.step_bytes());
  EXPECT_GT(space_.allocated(reserve_segments_min), 0);
}

// Or the log would grow by only one step in each sync, however many were committing.
TEST_F(SegmentsTest, AStepOfZerosIsLongerOnlyIfSyncsAreSlowAndMuchIsUnflushed) {
  open_generation();
  const auto next_step = [&](platform::Nanos flush) {
    region_->flush.traffic.typical_ns.set(flush);
    const uint32_t before = space_.zeroed(1);
    EXPECT_TRUE(space_.try_zero(1, before + 1, SegmentSpace::Directly{}));
    return space_.zeroed(1) - before;
  };
  Appender(handle_.log(), slot_).await_durable(handle_.ordered(), handle_.deadline());
  EXPECT_EQ(next_step(50 * platform::millisecond), space_.step_bytes());

  const Pair head = region_->log.head.load();
  auto far_ahead = head;
  far_ahead.key = head.key + uint64_t{3} * space_.step_bytes();
  ASSERT_TRUE(region_->log.head.compare_exchange(head, far_ahead));
  EXPECT_EQ(next_step(platform::millisecond), space_.step_bytes());
  EXPECT_EQ(next_step(50 * platform::millisecond), 6 * space_.step_bytes());
  ASSERT_TRUE(region_->log.head.compare_exchange(far_ahead, head));
}

// Otherwise a checkpoint would count on it on a full disk.
TEST_F(SegmentsTest, AnAllocationThatATrimOvertakesNeverCounts) {
  constexpr uint32_t bytes = 1 << 20;
  ASSERT_TRUE(segments_.has_whole_reserve());
  instrumented::on_step([&, calls = 0](std::string_view step) mutable {
    if (step != "segments.allocated") return;
    if (++calls == 2) fail(Errc::io, "test", "stands for the allocator's death");
    EXPECT_TRUE(space_.trim(*slot_, 0, handle_.log().reset().reusable_below()));
  });
  EXPECT_THROW(space_.allocate(0, bytes), Error);
  EXPECT_EQ(space_.allocated(0), 0);
}

TEST_F(SegmentsTest, AnAllocationJustBeforeATrimsPunchNeverCounts) {
  ASSERT_TRUE(segments_.has_whole_reserve());
  instrumented::on_step([&](std::string_view step) {
    if (step != "pool.before_trim") return;
    EXPECT_FALSE(space_.allocate(0, 1 << 20));
  });
  EXPECT_TRUE(space_.trim(*slot_, 0, handle_.log().reset().reusable_below()));
  EXPECT_EQ(space_.allocated(0), 0);
}

// Otherwise a full disk would fail a commit's flush, and leave its outcome unknown.
TEST_F(SegmentsTest, OneThatHasLostItsSpaceGetsItAgainBeforeItIsTaken) {
  ASSERT_TRUE(segments_.has_whole_reserve());
  std::filesystem::resize_file(dir_.file() + "-commits", 0);
  const Generation first = region_.header().first_generation;
  ASSERT_EQ(segments_.assign(first, Room::reserve, 1), Retry::needs_zeros);
  segments_.zero_next(*slot_, 1, handle_.deadline());
  ASSERT_EQ(segments_.assign(first, Room::reserve, 1), Retry::none);
  EXPECT_GE(handle_.log().file().status().allocated,
            log_copies * space_.zeroed(segments_.find(first).value()));
}

// The commit that made the database larger found room in the main file, and the disk filled before the log had followed.
TEST_F(SegmentsTest, ACheckpointUsesAReserveThatCannotGrowWithTheDatabase) {
  open_generation();
  region_->checkpoint.room.pages_wanted.raise(1 << 20);
  region_->checkpoint.room.pages_covered.raise(1 << 20);
  region_->checkpoint.room.groups_covered.raise(1 << 14);
  instrumented::on_step([](std::string_view step) {
    if (step == "segments.allocated") fail(Errc::no_space, "test", "stands for a full disk");
  });
  const Generation current = generation_of(handle_.ordered());
  EXPECT_THROW(open_generation(), Error);
  Appender(handle_.log(), slot_).leave_generation(current, Room::reserve, handle_.deadline());
  EXPECT_EQ(generation_of(handle_.ordered()), current + 1);
}

// A sweep on a full disk logs many roots, and the log would fill before it had ended.
TEST_F(SegmentsTest, ACapThatComesFromTheDiskLeavesHalfASegmentForRoots) {
  const uint64_t segment_bytes = region_.header().segment_bytes;
  EXPECT_EQ(current_load(handle_.log()).cap, (segments_.count_for_commits() - 1) * segment_bytes);
  region_->segments.disk_holds.set(reserve_segments_min + 4);
  EXPECT_EQ(current_load(handle_.log()).cap, 2 * segment_bytes + segment_bytes / 2);
}

TEST_F(SegmentsTest, ACommitOnAFullDiskWaitsForNoSweepIfANewHeaderFreesSegments) {
  const Handle::LanePtr lane = handle_.lane();
  for (int generations = 0; generations < 4; ++generations) open_generation();
  const LogPosition swept_to = handle_.durable();
  for (int generations = 0; generations < 3; ++generations) open_generation();
  const Reset reset = handle_.log().reset();
  reset.aim_at(swept_to);
  reset.raise(swept_to);
  region_->segments.lacks_space.set(1);

  EXPECT_TRUE(
      lane->committer().free_disk_space(Error(Errc::no_space, "the disk is full"), handle_.deadline()));
  EXPECT_EQ(reset.reusable_below(), generation_of(swept_to));
  EXPECT_LE(region_->checkpoint.sweep.awaited.load(), swept_to);
}

TEST_F(SegmentsTest, ZerosWhoseSyncFailedDoNotCount) {
  ASSERT_TRUE(segments_.has_whole_reserve());
  instrumented::on_step([](std::string_view step) {
    if (step == "segments.before_sync") fail(Errc::io, "test", "stands for a failed sync");
  });
  EXPECT_THROW(space_.try_zero(0, 1), Error);
  EXPECT_EQ(space_.zeroed(0), 0);
  instrumented::on_step(nullptr);
  EXPECT_TRUE(space_.try_zero(0, 1));
}

TEST_F(SegmentsTest, DirectZerosCoverOneStepOfEachCopyWithOrWithoutAQueue) {
  ASSERT_TRUE(segments_.has_whole_reserve());
  const uint32_t step = space_.step_bytes();
  int cached_fills = 0;
  instrumented::on_step([&](std::string_view name) {
    if (name == "segments.before_fill") ++cached_fills;
  });
  platform::WriteQueue queue(region_.errors());
  for (const uint32_t segment : {1, 2}) {
    for (const uint32_t copy : {0, 1})
      handle_.log().file().write(segments_.file_offset(segment, copy), std::string(step + 1, 'x'));
    ASSERT_TRUE(space_.try_zero(segment, 1, SegmentSpace::Directly{segment == 1 ? &queue : nullptr}));
    EXPECT_EQ(space_.zeroed(segment), step);
    for (const uint32_t copy : {0, 1}) {
      std::string bytes(step + 1, '?');
      segments_.read(segment, copy, 0, bytes);
      EXPECT_TRUE(bytes == std::string(step, 0) + 'x');
    }
  }
  const int direct = open((dir_.file() + "-commits").c_str(), O_RDONLY | O_DIRECT);
  EXPECT_EQ(cached_fills, direct >= 0 ? 0 : 4);
  if (direct >= 0) close(direct);
}

// Other zeros in their place would let records in, which those could then land on.
TEST_F(SegmentsTest, ZerosThatCannotBeWaitedForDoNotCountAndAreNotWrittenAgainMeanwhile) {
  ASSERT_TRUE(segments_.has_whole_reserve());
  bool is_filtered = false;
  instrumented::on_step([&](std::string_view step) {
    if (step == "zeros.queued")
      is_filtered = test::filter_calls({SYS_io_getevents}, SECCOMP_RET_ERRNO | EPERM);
  });
  platform::WriteQueue queue(region_.errors());
  std::optional<Error> error;
  std::thread([&] {
    error = caught([&] { space_.try_zero(1, 1, SegmentSpace::Directly{&queue}); }, Errc::io);
  }).join();
  if (!is_filtered) GTEST_SKIP() << "this host has no queued direct writes, or no filters";
  EXPECT_TRUE(error.has_value());
  EXPECT_EQ(space_.zeroed(1), 0);
  while (!space_.try_zero(1, 1)) platform::sleep_for(platform::millisecond);
}

struct NamesOfErrors final : ErrorLog {
  void record(const char* name, std::string_view /*message*/) const noexcept override { last = name; }
  mutable std::string_view last;
};

TEST_F(SegmentsTest, AQueuedWriteThatFailsIsRecorded) {
  const NamesOfErrors errors;
  bool was_queued = false;
  instrumented::on_step([&](std::string_view step) { was_queued |= step == "zeros.queued"; });
  platform::File file = handle_.log().file().with_own_sync();
  file.record_errors_in(errors);
  platform::WriteQueue queue(errors);
  const platform::ByteRange past_any_file{(uint64_t{1} << 63) - cache_page_bytes, 2 * cache_page_bytes};
  EXPECT_FALSE(file.try_sync_zeros_directly({&past_any_file, 1}, SegmentSpace::guard_byte(0), &queue));
  if (!was_queued) GTEST_SKIP() << "this host has no queued direct writes";
  EXPECT_EQ(errors.last, "disk.write");
}

// The lock stands for a write that the kernel still has, of a process that has died.
TEST_F(SegmentsTest, ASegmentIsPassedOverWhileADeadKeepersZerosMayLand) {
  ASSERT_TRUE(segments_.has_whole_reserve());
  {
    const platform::File left = handle_.log().file().with_own_sync();
    ASSERT_TRUE(left.try_lock(SegmentSpace::guard_byte(0), 1, platform::LockKind::exclusive));
    open_generation();
    EXPECT_NE(segments_.find(generation_of(handle_.ordered())).value(), 0);
    EXPECT_FALSE(space_.try_zero(0, 1));
  }
  EXPECT_TRUE(space_.try_zero(0, 1));
}

TEST_F(SegmentsTest, LongWorkZeroesMostOfASegmentAheadAndNoMore) {
  for (int generations = 0; generations < 3; ++generations) open_generation();
  const uint32_t current = segments_.find(generation_of(handle_.ordered())).value();
  ASSERT_LT(space_.zeroed(current), 1 << 20);
  for (int chunks = 0; chunks < 2; ++chunks) handle_.lane()->committer().keep_lead_of_zeros();
  EXPECT_GE(space_.zeroed(current), 3 << 20);
  EXPECT_LT(space_.zeroed(current), 4 << 20);
}

TEST_F(SegmentsTest, TheFillerSlowsDownAsItsLeadGrows) {
  for (int generations = 0; generations < 3; ++generations) open_generation();
  SegmentFiller filler(region_, segments_);
  std::vector<platform::Nanos> pauses;
  while (const std::optional<platform::Nanos> pause = filler.step()) pauses.push_back(*pause);
  ASSERT_TRUE(std::ranges::is_sorted(pauses));
  EXPECT_LE(pauses.front(), platform::millisecond);
  EXPECT_LE(pauses.at((3 << 20) / space_.step_bytes()), platform::microsecond) << "direct writes need a lead";
  EXPECT_GE(pauses.back(), 10 * platform::millisecond) << "a step takes 4 ms of a cloud volume's bandwidth";
}

}  // namespace
}  // namespace wharf
