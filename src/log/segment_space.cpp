#include "log/segment_space.h"

#include "base/hooks.h"
#include "log/second_copy.h"
#include "log/traffic.h"
#include "shared/period.h"
#include "shared/sighting.h"
#include "shared/waiter.h"

namespace wharf {
namespace {

constexpr uint32_t zero_step_bytes = 256 << 10;
constexpr uint32_t zero_steps_min = 4;         // in a small segment
constexpr platform::Nanos time_per_zero = 16;  // in both copies, on a modest disk
constexpr platform::Nanos keeper_patience = 8 * platform::millisecond;
constexpr platform::Nanos keeper_patience_per_slot = 100 * platform::microsecond;  // of a large crowd
constexpr platform::Nanos keeper_nap = 100 * platform::microsecond;

// The value of Block::allocated once the segment has lost its space.
uint64_t after_loss(uint64_t allocated) {
  return (allocated | UINT32_MAX) + 1;
}

}  // namespace

// Makes this handle a segment's keeper for a scope, unless it has a live one.
class SegmentSpace::Keeper {
 public:
  Keeper(const SegmentSpace& space, uint32_t segment) : word_(space.pool_[segment].keeper) {
    const Pair seen = word_.load();
    if (space.is_kept(segment, seen.value)) return;
    const Pair<> own{seen.key + 1, space.region_.incarnation()};
    if (word_.compare_exchange(seen, own)) own_ = own;
  }
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;
  ~Keeper() {
    if (*this) word_.compare_exchange(own_, {own_.key + 1, 0});
  }

  explicit operator bool() const { return own_.key != 0; }
  void show_progress() {
    if (word_.compare_exchange(own_, {own_.key + 1, own_.value})) ++own_.key;
  }

 private:
  AtomicPair<>& word_;
  AtomicPair<>::Words own_;
};

SegmentSpace::SegmentSpace(const Region& region, const platform::File& file, const BlockPool& pool)
    : region_(region), file_(file), pool_(pool), segment_bytes_(region.header().segment_bytes) {}

uint32_t SegmentSpace::step_bytes() const {
  return std::clamp(segment_bytes_ / zero_steps_min, cache_page_bytes, zero_step_bytes);
}

// Each step takes a sync, so on a disk whose syncs are slow the usual step would bound the rate of commits. A longer one there takes
// no longer to write than to sync, and is in proportion to what the flushes themselves write.
uint32_t SegmentSpace::step_for_traffic() const {
  const LogPosition durable = region_->flush.durable.load(), head = region_->log.head.key();
  const uint64_t unflushed =
      (generation_of(head) - generation_of(durable)) * segment_bytes_ + offset_of(head) - offset_of(durable);
  const uint64_t in_a_sync = Traffic(region_->flush.traffic).typical_flush() / time_per_zero;
  const uint32_t step = step_bytes();
  return std::max<uint64_t>(
             std::min({2 * unflushed, in_a_sync, uint64_t{region_.header().usable_bytes}}) / step, 1) *
         step;
}

// A trim changes the word and then punches, all under its announcement. So one that changed the word before we read it is
// either still announced or over, and a later one fails our swap or overwrites it.
bool SegmentSpace::allocate(uint32_t segment, uint32_t bytes) const {
  Atomic<uint64_t>& word = pool_[segment].allocated;
  for (;;) {
    const uint64_t seen = word.load();
    const uint32_t had = seen & UINT32_MAX;
    if (had >= bytes) return true;
    if (had == 0 && pool_.announcers(segment) != 0) return false;
    for (uint32_t copy = 0; copy < log_copies; ++copy)
      file_.allocate(segment_offset(segment, segment_bytes_, copy) + had, bytes - had);
    reached("segments.allocated");
    word.compare_exchange(seen, seen - had + bytes);
  }
}

// Larger writes would leave large folios in the page cache, and every flush would pay for a whole one.
void SegmentSpace::write_zeros(Keeper& keeper, uint32_t segment, uint32_t begin, uint32_t end) const {
  alignas(disk_sector_bytes) static constexpr std::array<char, cache_page_bytes> zeros{};
  const platform::File file =
      file_.with_own_sync();  // or it could use up a failure that a flush must hear of
  for (uint32_t copy = 0; copy < log_copies; ++copy) {
    reached("segments.before_fill");
    for (uint32_t at = begin; at < end; at += zeros.size()) {
      file.write(segment_offset(segment, segment_bytes_, copy) + at, zeros);
      keeper.show_progress();
    }
    file.start_write_back(segment_offset(segment, segment_bytes_, copy) + begin, end - begin);
  }
  reached("segments.before_sync");
  file.sync();
}

bool SegmentSpace::write_zeros_directly(uint32_t segment, uint32_t begin, uint32_t end, Directly how) const {
  std::array<platform::ByteRange, log_copies> ranges;
  for (uint32_t copy = 0; copy < log_copies; ++copy)
    ranges[copy] = {segment_offset(segment, segment_bytes_, copy) + begin, end - begin};
  reached("segments.fills_directly");
  return file_.try_sync_zeros_directly(ranges, guard_byte(segment), how.queue);
}

// The lock may be left from an earlier session, so it counts even with no keeper.
bool SegmentSpace::is_kept(uint32_t segment, Incarnation keeper) const {
  return (keeper != 0 && region_.alive(keeper)) ||
         file_.find_lock(guard_byte(segment), 1, platform::LockKind::shared).has_value();
}

bool SegmentSpace::try_zero(uint32_t segment, uint32_t bytes, std::optional<Directly> directly) const {
  INVARIANT(bytes <= segment_bytes_);
  if (zeroed(segment) >= bytes) return true;
  Keeper keeper(*this, segment);
  if (!keeper) return false;
  const uint32_t begin = zeroed(segment);
  if (begin >= bytes) return true;
  const bool starts_small = segment == 0 && begin == 0 && !region_.is_crowded();
  const uint32_t step = starts_small ? std::min(first_step_bytes, step_bytes()) : step_bytes();
  const uint32_t needed = round_up(bytes, cache_page_bytes);
  const uint32_t step_end =
      std::min<uint64_t>(round_up(bytes, step) + (step_for_traffic() - step_bytes()), segment_bytes_);
  if (!allocate(segment, needed)) return false;
  // A log that has outgrown a first step will probably fill the segment, which one call gives fewer extents.
  if (!is_disk_tight(region_))
    unrecorded(
        "what is needed has been allocated",
        [&] { allocate(segment, begin == 0 ? step_end : region_.header().usable_bytes); }, Errc::no_space);
  const uint32_t end = std::clamp(allocated(segment), needed, step_end);
  if (begin == 0) {
    SectorSums(region_, segment).clear();
    pool_[segment].damage_before_zeros.store(region_->reset.damaged.load());
  }
  if (!directly || end - begin > platform::File::direct_zeros_max ||
      !write_zeros_directly(segment, begin, end, *directly))
    write_zeros(keeper, segment, begin, end);
  reached("segments.filled");
  pool_[segment].zeroed.store(end);
  Waiter::wake_all(region_->for_zeros);
  return true;
}

bool SegmentSpace::zero(uint32_t segment, uint32_t bytes, const Deadline& deadline,
                        const WhileWaiting& while_waiting) const {
  return await_keeper(
      segment, [&] { return try_zero(segment, bytes); }, deadline, while_waiting);
}

// The sums of a whole segment take a 128th of it, and a flush may come between the two records that have them.
uint32_t SegmentSpace::ready(uint32_t segment, uint32_t bytes) const {
  const uint32_t for_sums = segment_bytes_ / disk_sector_bytes * sizeof(SectorSum) + sizeof(RecordHeader) +
                            log_block_bytes(segment_bytes_);
  const bool leaves_no_room =
      bytes + for_sums > region_.header().usable_bytes && !SectorSums(region_, segment).used().empty();
  const bool sums_are_in_doubt = pool_[segment].damage_before_zeros.load() != region_->reset.damaged.load();
  return leaves_no_room || sums_are_in_doubt ? 0 : zeroed(segment);
}

bool SegmentSpace::forget_zeros(Slot& slot, uint32_t segment, Generation free_below, const Deadline& deadline,
                                const WhileWaiting& while_waiting) const {
  bool is_free = false;
  const auto try_forget = [&] {
    const Announcement announcement(slot.segment, segment + 1);
    is_free = pool_.holds_free(segment, free_below);
    if (!is_free) return true;
    const Keeper keeper(*this, segment);
    if (!keeper) return false;
    reached("segments.forgets_zeros");
    pool_[segment].zeroed.store(0);
    return true;
  };
  return await_keeper(segment, try_forget, deadline, while_waiting) && is_free;
}

// A keeper that waits for the disk is as silent as a paused one, and going around it would only add to the disk's work.
// So one waiter first queues at the disk behind it, and then gives it time to wake.
bool SegmentSpace::await_keeper(uint32_t segment, const std::function<bool()>& attempt,
                                const Deadline& deadline, const WhileWaiting& while_waiting) const {
  Block& block = pool_[segment];
  // It may be runnable behind all of a crowd, and each generation that is left early takes a segment of the cap.
  const platform::Nanos patience =
      region_.is_large_crowd() ? region_.slot_count() * keeper_patience_per_slot : keeper_patience;
  Sighting sighting;
  for (Waiter waiter(region_->for_zeros); !attempt();) {
    const Pair keeper = block.keeper.load();
    if (is_stalled(segment) || (allocated(segment) == 0 && pool_.announcers(segment) != 0)) return false;
    reached("segments.waits_for_zeros");
    if (while_waiting) while_waiting();
    if (sighting.unchanged_for(keeper.key, platform::now()) >= patience) {
      if (is_first_in_period(region_->segments.queued_in, keeper_patience)) {
        file_.with_own_sync().sync();
        platform::sleep_for(keeper_patience / 4);
        block.stalled_at.raise(keeper.key);
        continue;
      }
      deadline.check(region_.path(), "the log to grow");
    }
    waiter.sleep(keeper_nap, Deadline(patience));
  }
  return true;
}

bool SegmentSpace::is_stalled(uint32_t segment) const {
  const Pair keeper = pool_[segment].keeper.load();
  return keeper.key == pool_[segment].stalled_at.load() && is_kept(segment, keeper.value);
}

bool SegmentSpace::trim(Slot& slot, uint32_t segment, Generation free_below) const {
  reached("pool.chose_block_to_trim");
  Block& block = pool_[segment];
  const Announcement announcement(slot.segment, segment + 1);
  if (!pool_.holds_free(segment, free_below)) return false;
  const Keeper keeper(*this, segment);
  if (!keeper) return false;
  block.zeroed.store(0);
  block.allocated.raise(after_loss(block.allocated.load()));
  reached("pool.before_trim");
  const uint64_t offset = segment_offset(segment, segment_bytes_);
  return offset >= file_.status().size || region_.errors().attempt("log.give_back", [&] {
    file_.discard(offset, segment_stride(segment_bytes_));
  });
}

bool SegmentSpace::notice_cut(uint32_t segment, uint64_t size) const {
  const uint64_t seen = pool_[segment].allocated.load();
  const uint32_t bytes = std::max<uint32_t>(seen & UINT32_MAX, zeroed(segment));
  const uint64_t end = segment_offset(segment, segment_bytes_, log_copies - 1) + bytes;
  if (bytes == 0 || size >= end || file_.status().size >= end) return false;
  pool_[segment].allocated.compare_exchange(seen, seen & ~uint64_t{UINT32_MAX});
  return true;
}

}  // namespace wharf
