#include "shared/snapshots.h"

#include <algorithm>

#include "base/hooks.h"

namespace wharf {
namespace {

using platform::ByteRange;
using platform::Nanos;
using LockVisitor = std::function<void(ByteRange)>;

constexpr int berths_to_try = 64;
// Each question walks all of the file's locks, so to list 4,000 snapshots took over 3 s (journal/many-onlooker-snapshots.md).
constexpr size_t listed_locks_max = 64;
constexpr uint64_t stretch_parts = 8;  // so that the oldest can expire without the rest

// There are as many berths as slots. The last byte of one is its claim.
// The lock's length is the low bits of the position, plus one. Its start in that
// range is the high bits, and above them the time, which wraps after 52 days.
constexpr uint64_t first_lock_byte = uint64_t{3} << 60;
constexpr int low_bits = 45;
constexpr int high_bits = 64 - low_bits;
constexpr int time_bits = low_bits - high_bits;
constexpr int time_unit_bits = 26;
constexpr uint64_t berth_bytes = uint64_t{2} << low_bits;
static_assert(first_lock_byte + limits::slots_max * berth_bytes <= uint64_t{1} << 62);

constexpr ByteRange pin_bytes{uint64_t{5} << 59, uint64_t{1} << 59};
constexpr uint64_t positions_per_pin = 8;                         // which no two records share
constexpr uint64_t pin_lap = pin_bytes.size * positions_per_pin;  // later positions use the pins again
static_assert(pin_bytes.offset + pin_bytes.size <= first_lock_byte);

uint64_t pin_of(LogPosition position) {
  return pin_bytes.offset + number_of(position) % pin_lap / positions_per_pin;
}

constexpr uint64_t lowest(int bits, uint64_t value) {
  return value & ((uint64_t{1} << bits) - 1);
}

uint64_t first_byte_of(uint64_t berth) {
  return first_lock_byte + berth * berth_bytes;
}

ByteRange encode(uint32_t berth, LogPosition position, Nanos now) {
  // With a time of 0 it could touch the claim on the berth before, and the kernel would join the two.
  const uint64_t time = std::max<uint64_t>(lowest(time_bits, now >> time_unit_bits), 1);
  return {first_byte_of(berth) + (time << high_bits | number_of(position) >> low_bits),
          lowest(low_bits, number_of(position)) + 1};
}

OpenSnapshot decode(ByteRange lock, Nanos now) {
  const uint64_t start = lock.offset - first_lock_byte;
  const uint64_t units = lowest(time_bits, (now >> time_unit_bits) - (start >> high_bits));
  return {LogPosition{start << low_bits | (lock.size - 1)}, std::nullopt,
          static_cast<Nanos>(units << time_unit_bits)};
}

void share_bytes(const platform::File& main, ByteRange bytes) {
  if (!main.try_lock(bytes.offset, bytes.size, platform::LockKind::shared))
    fail(Errc::busy, main.path(), "another program has locked the file");
}

// The kernel names any one lock in a range, so the search goes on at both sides of it. False if it has left some out.
bool for_each_lock(const platform::File& main, ByteRange whole, const LockVisitor& visit) {
  size_t allowed = sometimes("snapshot.lists_few_locks") ? 1 : listed_locks_max;
  for (std::vector<ByteRange> left{whole}; !left.empty();) {
    const ByteRange range = left.back();
    left.pop_back();
    const std::optional<ByteRange> lock = main.find_lock(range.offset, range.size);
    if (!lock) continue;
    if (allowed-- == 0) return false;
    reached("snapshot.lock_found");
    visit(*lock);
    if (lock->offset > range.offset) left.push_back({range.offset, lock->offset - range.offset});
    if (lock->end() < range.end()) left.push_back({lock->end(), range.end() - lock->end()});
  }
  return true;
}

// The largest count up to `most` for which `is_free` has said yes, or 0.
uint64_t longest_free(uint64_t most, const auto& is_free) {
  uint64_t free = 0;
  while (free < most) {
    const uint64_t count = most - (most - free) / 2;
    is_free(count) ? free = count : most = count - 1;
  }
  return free;
}

// Visits a few ranges that reach from the first lock in `bytes` to the last.
void cover_locks(const platform::File& main, ByteRange bytes, const LockVisitor& visit) {
  reached("snapshot.covers_locks");
  uint64_t first = bytes.offset, past = bytes.end();
  first += longest_free(past - first, [&](uint64_t count) { return !main.locked_by_another(first, count); });
  past -= longest_free(past - first,
                       [&](uint64_t count) { return !main.locked_by_another(past - count, count); });
  for (const uint64_t step = (past - first) / stretch_parts + 1; first < past; first += step)
    visit({first, std::min(step, past - first)});
}

// If there are too many to list, it covers them. A cover before the horizon only delays the dropping of versions that are
// stored already. One after it has every version there stored, so those pins get another try by themselves.
void for_each_pin(const platform::File& main, const Region& region, const LockVisitor& visit) {
  if (for_each_lock(main, pin_bytes, visit)) return;
  const uint64_t horizon = pin_of(region->reset.horizon.load());
  cover_locks(main, {pin_bytes.offset, horizon - pin_bytes.offset}, visit);
  if (const ByteRange recent{horizon, pin_bytes.end() - horizon}; !for_each_lock(main, recent, visit))
    cover_locks(main, recent, visit);
}

}  // namespace

uint32_t SnapshotLocks::lock(LogPosition position) {
  if (free_.empty()) {
    free_.reserve(claimed_.size() + 1);
    free_.push_back(claimed_.emplace_back(claim_berth()));
  }
  const uint32_t berth = free_.back();
  pins_.insert(pin_of(position));
  free_.pop_back();
  try {
    share_bytes(main_, encode(berth, position, platform::now()));
    share_bytes(main_, {pin_of(position), 1});
  } catch (...) {
    unlock(position, berth);
    throw;
  }
  return berth;
}

// A berth whose lock stays is not used again.
void SnapshotLocks::unlock(LogPosition position, uint32_t berth) noexcept {
  pins_.erase(pins_.find(pin_of(position)));
  main_.errors().attempt("lock.snapshot", [&] {
    if (!pins_.contains(pin_of(position))) main_.unlock(pin_of(position), 1);
    main_.unlock(first_byte_of(berth), berth_bytes - 1);
    free_.push_back(berth);
  });
}

// Of two who claim one berth, at least one sees the other. Under another program's lock on the whole file neither can, but
// no session runs while that lasts, and they seldom draw the same.
uint32_t SnapshotLocks::claim_berth() {
  for (int tries = 0; tries < berths_to_try; ++tries) {
    const uint32_t berth =
        platform::random_u64() % (sometimes("snapshot.few_berths") ? tries + 2 : limits::slots_max);
    if (std::ranges::count(claimed_, berth) != 0) continue;
    const uint64_t claim = first_byte_of(berth + 1) - 1;
    share_bytes(main_, {claim, 1});
    const std::optional<ByteRange> other = main_.find_lock(first_byte_of(berth), berth_bytes);
    if (!other || other->offset < first_lock_byte) return berth;
    main_.unlock(claim, 1);
  }
  fail(Errc::limit_exceeded, main_.path(), "readers without write access have nearly ", limits::slots_max,
       " snapshots open (limits::slots_max); close some");
}

std::vector<OpenSnapshot> find_snapshots(const Region& region, const platform::File& main, LogPosition begin,
                                         LogPosition end) {
  const auto is_wanted = [&](LogPosition position) { return position >= begin && position < end; };
  const Nanos now = platform::now();
  std::vector<OpenSnapshot> found;
  region.for_each_live(&Slot::snapshot, is_wanted, [&](LogPosition position, const Slot& slot) {
    found.push_back({position, static_cast<uint32_t>(&slot - region->slots.data()),
                     now - static_cast<Nanos>(slot.snapshot_since.get())});
  });
  std::set<uint64_t> known_pins;
  for_each_lock(main, {first_lock_byte, limits::slots_max * berth_bytes}, [&](ByteRange lock) {
    if (lock.offset < first_lock_byte || (lock.end() - first_lock_byte) % berth_bytes == 0) return;
    const OpenSnapshot snapshot = decode(lock, platform::now());
    if (!is_wanted(snapshot.position)) return;
    found.push_back(snapshot);
    known_pins.insert(pin_of(snapshot.position));
  });
  // Of the positions that share a pin, it stands for the one that is nearest to the log.
  const uint64_t middle = std::max(number_of(region->reset.horizon.load()), pin_lap / 2);
  const LogPosition earliest = std::max(begin, LogPosition{middle - pin_lap / 2}),
                    latest = std::min(end, LogPosition{middle + pin_lap / 2});
  for_each_pin(main, region, [&](ByteRange lock) {
    const auto position_at = [](uint64_t byte) {
      return LogPosition{(std::clamp(byte, pin_bytes.offset, pin_bytes.end()) - pin_bytes.offset) *
                         positions_per_pin};
    };
    for (const uint64_t lap : {uint64_t{0}, pin_lap}) {
      const LogPosition first = std::max(position_at(lock.offset) + lap, earliest),
                        past = std::min(position_at(lock.end()) + lap, latest);
      if (first < past && (lock.size != 1 || !known_pins.contains(lock.offset)))
        found.push_back({first, std::nullopt, 0, past - 1});
    }
  });
  return found;
}

}  // namespace wharf
