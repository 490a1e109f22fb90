#include "shared/snapshots.h"

#include <mutex>
#include <utility>

#include "base/hooks.h"

namespace wharf {
namespace {

using platform::ByteRange;
using platform::Nanos;

constexpr Nanos quick_post_max = 50 * platform::microsecond;  // apart; beside more, a lock costs little
constexpr uint64_t quick_posts_to_keep = 64;
constexpr Nanos kept_for = 10 * platform::millisecond;

// Each slot has a range of bytes. The lock's length is the low bits of the position, plus one. Its start in that
// range is the high bits, and above them the time, which wraps after 52 days.
constexpr uint64_t first_lock_byte = uint64_t{3} << 60;
constexpr int low_bits = 45;
constexpr int high_bits = 64 - low_bits;
constexpr int time_bits = low_bits - high_bits;
constexpr int time_unit_bits = 26;
constexpr uint64_t slot_bytes = uint64_t{2} << low_bits;
static_assert(first_lock_byte + limits::slots_max * slot_bytes <= uint64_t{1} << 62);

constexpr uint64_t lowest(int bits, uint64_t value) {
  return value & ((uint64_t{1} << bits) - 1);
}

uint64_t first_byte_of(uint64_t slot) {
  return first_lock_byte + slot * slot_bytes;
}

ByteRange encode(uint32_t slot, LogPosition position, Nanos now) {
  const uint64_t time = lowest(time_bits, now >> time_unit_bits);
  return {first_byte_of(slot) + (time << high_bits | number_of(position) >> low_bits),
          lowest(low_bits, number_of(position)) + 1};
}

OpenSnapshot decode(ByteRange lock, Nanos now) {
  const uint64_t start = lock.offset - first_lock_byte;
  const uint64_t units = lowest(time_bits, (now >> time_unit_bits) - (start >> high_bits));
  return {LogPosition{start << low_bits | (lock.size - 1)}, static_cast<uint32_t>(start / slot_bytes),
          static_cast<Nanos>(units << time_unit_bits)};
}

}  // namespace

std::optional<Nanos> SnapshotLocks::unlock_idle() {
  const std::lock_guard lock(mutex_);
  bool all_idle = true;
  for (SnapshotNotice* notice : notices_) all_idle &= notice->unlock_if_idle();
  return all_idle ? std::nullopt : std::optional(kept_for);
}

SnapshotNotice::SnapshotNotice(const OwnSlot& slot, SnapshotLocks& locks)
    : slot_(slot), locks_(locks.main_ != nullptr && sometimes("snapshot.by_lock") ? &locks : nullptr) {
  if (locks_ == nullptr) return;
  const std::lock_guard lock(locks_->mutex_);
  locks_->notices_.push_back(this);
}

SnapshotNotice::~SnapshotNotice() {
  if (locks_ == nullptr) return;
  const std::lock_guard lock(locks_->mutex_);
  std::erase(locks_->notices_, this);
  try_unlock();
}

void SnapshotNotice::post(LogPosition position, bool reader) {
  const Nanos now = platform::now();
  if (locks_ != nullptr) {
    withdraw();
    if (reader && try_lock(position, now)) return;
  }
  slot_.check_not_lost();
  slot_->snapshot.store(position);
  slot_->snapshot_since.set(now);
  stored_ = true;
}

void SnapshotNotice::withdraw() noexcept {
  if (std::exchange(stored_, false)) {
    if (!slot_.is_lost()) slot_->snapshot.store(no_position);
    return;
  }
  if (locks_ == nullptr) return;
  const std::lock_guard lock(mutex_);
  if (!std::exchange(in_use_, false)) return;
  const bool keeps = quick_posts_ >= quick_posts_to_keep || sometimes("snapshot.keeps_lock");
  if (!keeps || !locks_->unlocker_.try_nudge()) try_unlock();
}

// It is exclusive, so that none can hide behind another. Two of one handle's would merge if they touched.
bool SnapshotNotice::try_lock(LogPosition position, Nanos now) {
  const std::lock_guard lock(mutex_);
  quick_posts_ = now - std::exchange(posted_at_, now) < quick_post_max ? quick_posts_ + 1 : 0;
  if (locked_ == position) {
    reached("snapshot.lock_used_again");
  } else if (try_unlock()) {
    const ByteRange range = encode(slot_.index(), position, now);
    locks_->main_->errors().attempt("lock.snapshot", [&] {
      if (locks_->main_->try_lock(range.offset, range.size, platform::LockKind::exclusive))
        locked_ = position;
    });
  } else {
    return false;
  }
  return in_use_ = locked_ == position;
}

bool SnapshotNotice::try_unlock() noexcept {
  if (locked_ == no_position) return true;
  const bool done = locks_->main_->errors().attempt(
      "lock.snapshot", [&] { locks_->main_->unlock(first_byte_of(slot_.index()), slot_bytes); });
  locked_ = done ? no_position : last_position;
  return done;
}

bool SnapshotNotice::unlock_if_idle() {
  const std::lock_guard lock(mutex_);
  if (platform::now() < posted_at_ + kept_for) return false;
  if (!in_use_) try_unlock();
  return true;
}

// The kernel names any one lock in a range, so the search goes on at both sides of it.
std::vector<OpenSnapshot> find_snapshots(const Region& region, const platform::File& onlooker,
                                         LogPosition begin, LogPosition end) {
  const auto is_wanted = [&](LogPosition position) { return position >= begin && position < end; };
  const Nanos now = platform::now();
  std::vector<OpenSnapshot> found;
  region.for_each_live(&Slot::snapshot, is_wanted, [&](LogPosition position, const Slot& slot) {
    found.push_back({position, static_cast<uint32_t>(&slot - region->slots.data()),
                     now - static_cast<Nanos>(slot.snapshot_since.get())});
  });
  for (std::vector<ByteRange> left{{first_lock_byte, limits::slots_max * slot_bytes}}; !left.empty();) {
    const ByteRange range = left.back();
    left.pop_back();
    const std::optional<ByteRange> lock = onlooker.find_lock(range.offset, range.size);
    if (!lock) continue;
    reached("snapshot.lock_found");
    const bool is_ours =
        lock->offset >= first_lock_byte;  // ours are exclusive, so another program's hides none
    if (const OpenSnapshot snapshot = decode(*lock, platform::now()); is_ours && is_wanted(snapshot.position))
      found.push_back(snapshot);
    if (lock->offset > range.offset) left.push_back({range.offset, lock->offset - range.offset});
    if (lock->end() < range.end()) left.push_back({lock->end(), range.end() - lock->end()});
  }
  return found;
}

}  // namespace wharf
