#include "log/staging.h"

#include <bit>
#include <mutex>

#include "base/hooks.h"
#include "base/scope_exit.h"

namespace wharf {
namespace {

constexpr uint64_t size_bits_mask = 63;
constexpr uint32_t smallest_bytes = 512;  // for a few roots and openings
// Of the log's cap. Widening only saves a wait, so it must not take the room that commits cannot do without.
constexpr uint32_t widening_share = 8;

// Values of Slot::staged_to. Its owner's threads move it to either of the last two by a swap, and so exclude each other.
constexpr LogPosition has_no_memory = no_position;
constexpr LogPosition being_filled = last_position;
constexpr LogPosition being_emptied{number_of(last_position) - 1};

uint64_t size_of(uint64_t word) {
  return uint64_t{1} << (word & size_bits_mask);
}

// For a thread of the slot's owner. No record in the buffer ends past `staged_to`, which is durable.
void empty_buffer(const Region& region, Slot& slot, LogPosition staged_to) {
  if (!slot.staged_to.compare_exchange(staged_to, being_emptied)) return;
  const ScopeExit done([&]() noexcept { slot.staged_to.store(has_no_memory); });
  const uint64_t word = slot.staging.load();
  reached("staging.gives_back");
  if (word != 0) region.give_back_staging(word & ~size_bits_mask, size_of(word));
}

}  // namespace

Staging::Staging(const Region& region, Slot& slot) : region_(region), slot_(slot) {
  if (const uint64_t word = slot.staging.load()) inherit(word);
}

void Staging::give_back_idle(const Region& region, LogPosition durable) {
  for (uint32_t index = 0, count = region.slot_count(); index < count; ++index) {
    Slot& slot = region->slots[index];
    const LogPosition seen = slot.staged_to.load();
    if (seen == has_no_memory || (seen > durable && seen < being_emptied)) continue;
    const Incarnation owner = slot.owner.load();
    if (owner != 0 && !is_large(region, slot)) continue;
    if (owner == region.incarnation()) {
      const std::lock_guard lock(region.own_slots_mutex());
      if (seen <= durable && slot.owner.load() == owner) empty_buffer(region, slot, seen);
      continue;
    }
    borrow_slot(region, index, [&] {
      if (slot.staged_to.load() >= being_emptied) slot.staged_to.store(region->log.head.key());
      if (const LogPosition end = slot.staged_to.load(); end <= durable) empty_buffer(region, slot, end);
    });
  }
}

// Until the next call of keep.
void Staging::hold_buffer() {
  const LogPosition seen = slot_.staged_to.load();
  if (seen == being_filled || (seen != being_emptied && slot_.staged_to.compare_exchange(seen, being_filled)))
    return;
  const std::lock_guard lock(region_.own_slots_mutex());
  slot_.staged_to.store(being_filled);
}

// One that cannot be given back only stays charged until the session ends.
void Staging::give_back_outgrown() noexcept {
  std::erase_if(outgrown_, [&](const Pending& buffer) {
    return buffer.end <= region_->flush.durable.load() && region_.errors().attempt("memory.trim", [&] {
      region_.give_back_staging(buffer.begin_offset, buffer.end_offset - buffer.begin_offset);
    });
  });
}

bool Staging::is_large(const Region& region, const Slot& slot) {
  return region.is_large_buffer(size_of(slot.staging.load()));
}

void Staging::inherit(uint64_t word) {
  begin_ = word & ~size_bits_mask;
  end_ = begin_ + size_of(word);
  pending_.clear();
  // Its last owner may have left ordered records anywhere in it.
  pending_.push_back({begin_, end_, region_->log.head.key()});
}

// No two slots ever name one buffer, so a death on the way wastes one at worst.
bool Staging::trade_with_free_slot(uint32_t bytes) {
  const std::lock_guard lock(region_.own_slots_mutex());
  for (uint32_t index = 0, count = region_.slot_count(); index < count; ++index) {
    Slot& other = region_->slots[index];
    if (other.owner.load() != 0 || size_of(other.staging.load()) < bytes ||
        !other.owner.compare_exchange(0, region_.incarnation()))
      continue;
    const ScopeExit let_go([&]() noexcept { other.owner.store(0); });
    const uint64_t theirs = other.staging.load();
    if (size_of(theirs) < bytes) continue;
    const uint64_t ours = slot_.staging.load();
    other.staged_to.store(region_->log.head.key());
    slot_.staging.store(0);
    other.staging.store(ours);
    reached("staging.trades");
    slot_.staging.store(theirs);
    inherit(theirs);
    return true;
  }
  return false;
}

void Staging::grow(uint32_t bytes) {
  reached("staging.grow");
  const uint64_t size = std::bit_ceil(bytes);
  const uint64_t begin = region_.allocate_staging(size);
  if (end_ != begin_) outgrown_.push_back({begin_, end_, region_->log.head.key()});
  begin_ = begin;
  end_ = begin_ + size;
  slot_.staging.store(begin_ | std::countr_zero(size));
  pending_.clear();  // the old buffer is never used again
}

// Addresses are never taken back, so a buffer that only its last owner's records fill is not worth replacing.
bool Staging::widen(uint64_t bytes_max) {
  const uint64_t size = end_ - begin_;
  const uint64_t segment_bytes = region_.header().segment_bytes;
  if (pending_.front().end_offset - pending_.front().begin_offset == size ||
      size >= std::min(bytes_max, 2 * segment_bytes) ||
      region_->handles.staging_bytes.load() >= region_.header().segments_cap * segment_bytes / widening_share)
    return false;
  reached("staging.widen");
  return region_.errors().attempt("memory.allocate", [&] { grow(2 * size); });
}

std::optional<StagedAt> Staging::find_room(uint32_t bytes, Room room) {
  hold_buffer();
  const uint32_t size =
      std::max(bytes, room == Room::for_commits ? region_.usual_staging_bytes() : smallest_bytes);
  if (size > end_ - begin_ && !(region_.is_large_buffer(size) && trade_with_free_slot(size))) grow(size);
  if (!outgrown_.empty()) give_back_outgrown();
  const LogPosition durable = region_->flush.durable.load();
  while (!pending_.empty() && pending_.front().end <= durable) pending_.pop_front();
  if (pending_.empty()) return begin_ / 8;

  const uint64_t oldest = pending_.front().begin_offset;
  const uint64_t next = pending_.back().end_offset;
  const bool wrapped = next <= oldest;
  if (next + bytes <= (wrapped ? oldest : end_)) return next / 8;
  if (!wrapped && begin_ + bytes <= oldest) return begin_ / 8;
  reached("staging.full");
  return std::nullopt;
}

void Staging::keep(StagedAt at, uint32_t bytes, LogPosition end) {
  pending_.push_back({uint64_t{at} * 8, uint64_t{at} * 8 + bytes, end});
  slot_.staged_to.store(end);
}

void Staging::forget_last() noexcept {
  pending_.pop_back();
  hold_buffer();
}

}  // namespace wharf
