#include "shared/snapshots.h"

#include <algorithm>

#include "base/hooks.h"

namespace wharf {
namespace {

using platform::ByteRange;
using platform::Nanos;

constexpr int berths_to_try = 64;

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

}  // namespace

uint32_t SnapshotLocks::lock(LogPosition position) {
  if (free_.empty()) {
    free_.reserve(claimed_.size() + 1);
    free_.push_back(claimed_.emplace_back(claim_berth()));
  }
  const uint32_t berth = free_.back();
  const ByteRange range = encode(berth, position, platform::now());
  if (!main_.try_lock(range.offset, range.size, platform::LockKind::shared))
    fail(Errc::busy, main_.path(), "another program has locked the file");
  free_.pop_back();
  return berth;
}

// A berth whose lock stays is not used again.
void SnapshotLocks::unlock(uint32_t berth) noexcept {
  if (main_.errors().attempt("lock.snapshot", [&] { main_.unlock(first_byte_of(berth), berth_bytes - 1); }))
    free_.push_back(berth);
}

// Of two who claim one berth, at least one sees the other. Under another program's lock on the whole file neither can, but
// no session runs while that lasts, and they seldom draw the same.
uint32_t SnapshotLocks::claim_berth() {
  for (int tries = 0; tries < berths_to_try; ++tries) {
    const uint32_t berth =
        platform::random_u64() % (sometimes("snapshot.few_berths") ? tries + 2 : limits::slots_max);
    if (std::ranges::count(claimed_, berth) != 0) continue;
    const uint64_t claim = first_byte_of(berth + 1) - 1;
    if (!main_.try_lock(claim, 1, platform::LockKind::shared))
      fail(Errc::busy, main_.path(), "another program has locked the file");
    const std::optional<ByteRange> other = main_.find_lock(first_byte_of(berth), berth_bytes);
    if (!other || other->offset < first_lock_byte) return berth;
    main_.unlock(claim, 1);
  }
  fail(Errc::limit_exceeded, main_.path(), "readers without write access have nearly ", limits::slots_max,
       " snapshots open (limits::slots_max); close some");
}

// The kernel names any one lock in a range, so the search goes on at both sides of it.
std::vector<OpenSnapshot> find_snapshots(const Region& region, const platform::File& main, LogPosition begin,
                                         LogPosition end) {
  const auto is_wanted = [&](LogPosition position) { return position >= begin && position < end; };
  const Nanos now = platform::now();
  std::vector<OpenSnapshot> found;
  region.for_each_live(&Slot::snapshot, is_wanted, [&](LogPosition position, const Slot& slot) {
    found.push_back({position, static_cast<uint32_t>(&slot - region->slots.data()),
                     now - static_cast<Nanos>(slot.snapshot_since.get())});
  });
  for (std::vector<ByteRange> left{{first_lock_byte, limits::slots_max * berth_bytes}}; !left.empty();) {
    const ByteRange range = left.back();
    left.pop_back();
    const std::optional<ByteRange> lock = main.find_lock(range.offset, range.size);
    if (!lock) continue;
    reached("snapshot.lock_found");
    const bool is_ours =
        lock->offset >= first_lock_byte && (lock->end() - first_lock_byte) % berth_bytes != 0;
    if (const OpenSnapshot snapshot = decode(*lock, platform::now()); is_ours && is_wanted(snapshot.position))
      found.push_back(snapshot);
    if (lock->offset > range.offset) left.push_back({range.offset, lock->offset - range.offset});
    if (lock->end() < range.end()) left.push_back({lock->end(), range.end() - lock->end()});
  }
  return found;
}

}  // namespace wharf
