#include "txn/forward/host_claims.h"

#include <unordered_map>

#include "base/hooks.h"
#include "txn/forward/outbox.h"

namespace wharf::txn::forward {
namespace {

using platform::Nanos;

// A loser that writes or reads more is a group by itself.
constexpr size_t shared_writes_max = 16;
constexpr size_t shared_reads_max = 128;
// A turn lasts until its requests come again, so these bound only what a paused or dead worker costs.
constexpr Nanos wake_allowance = 10 * platform::millisecond;
constexpr Nanos first_allowance_max = 400 * platform::millisecond;
constexpr uint64_t doublings_max = 12;

// Only a turn that was too short earns a longer one. Losses come cheaply in a crowd, and their worker may then die.
Nanos duration_for(const Terms& terms, uint64_t expiries) {
  const auto thrice = [](Nanos time) { return 3 * std::clamp<Nanos>(time, 0, first_allowance_max / 3); };
  const Nanos first = wake_allowance + thrice(terms.trip) + thrice(terms.rerun);
  return std::min(first << std::min(expiries, doublings_max), Claims::duration_max);
}

std::vector<uint64_t> shared_keys(const ReadSet& reads, const WriteSet& writes) {
  std::vector<uint64_t> keys;
  if (writes.row_count() > shared_writes_max || reads.keys.size() > shared_reads_max) return keys;
  for (const auto& [id, table] : writes.tables()) {
    for (const auto& [key, write] : table.rows) keys.push_back(KeyFilter::hash_of(id, key));
  }
  return keys;
}

}  // namespace

HostClaims::~HostClaims() {
  for (Group& group : groups_) give_up_seat(group);
}

uint64_t HostClaims::own_seats() const {
  uint64_t seats = 0;
  for (const Group& group : groups_) {
    if (group.held && claims_.holds(*group.held)) seats |= uint64_t{1} << group.held->seat;
  }
  return seats;
}

bool HostClaims::must_wait(uint32_t slot, const WriteSet* writes, LogPosition arrived_at,
                           Claims::Cleared& cleared) {
  Claims::Rank rank{.began_at = arrived_at};
  if (const auto found = losers_.find(slot); found != losers_.end()) {
    const Loser& loser = found->second;
    rank = std::min(rank, loser.group ? (*loser.group)->rank() : Claims::Rank{.began_at = loser.began_at});
  }
  // The host's own requests join its losers' chain. Its exclusive transactions do not, and would spoil their turn.
  return claims_.has_elder_besides(writes != nullptr ? own_seats() : 0, writes, rank, cleared);
}

// It has the loser's keys, but not yet its slot.
HostClaims::Groups::iterator HostClaims::group_for(const ListKeys& list_keys) {
  Groups own(1);
  list_keys(own.front().reads, own.front().writes);
  const std::vector<uint64_t> keys = shared_keys(own.front().reads, own.front().writes);
  auto group = std::ranges::find_if(groups_, [&](const Group& other) {
    return !other.has_turn && other.slots.size() < group_max &&
           std::ranges::find_first_of(keys, other.keys) != keys.end();
  });
  if (group == groups_.end()) {
    groups_.splice(groups_.end(), own);
    group = std::prev(groups_.end());
  } else {
    reached("forward.joins_group");
    list_keys(group->reads, group->writes);
  }
  for (const uint64_t key : keys) {
    if (std::ranges::count(group->keys, key) == 0) group->keys.push_back(key);
  }
  return group;
}

void HostClaims::join_line(uint32_t slot, const ListKeys& list_keys, const Terms& terms,
                           LogPosition arrived_at) {
  reached("forward.claims");
  leave_line(slot);
  Loser& loser = losers_.try_emplace(slot, Loser{.began_at = arrived_at}).first->second;
  Group& group = *loser.group.emplace(group_for(list_keys));
  group.began_at = group.slots.empty() ? loser.began_at : std::min(group.began_at, loser.began_at);
  group.slots.push_back(slot);
  group.duration = std::max(group.duration, duration_for(terms, loser.expiries));
  if (terms.losses >= 2) group.breadth = Breadth::courses_too;
  group.has_grown = true;
}

bool HostClaims::grant_turns(uint32_t own_slot) {
  if (std::ranges::all_of(groups_, &Group::has_turn)) return false;
  groups_.sort([](const Group& one, const Group& other) {
    return std::pair(!one.has_turn, one.began_at) < std::pair(!other.has_turn, other.began_at);
  });
  std::unordered_map<uint64_t, size_t> losers_ahead;  // by key
  bool has_granted = false;
  for (Group& group : groups_) {
    size_t longest = 0;
    for (const uint64_t key : group.keys)
      longest = std::max(longest, losers_ahead[key] += group.slots.size());
    if (group.has_turn) continue;
    if (longest > group_max) {
      give_up_seat(group);
    } else {
      has_granted |= try_grant(group, own_slot);
    }
  }
  return has_granted;
}

// With no seat free it waits and runs all the same, but holds up nobody.
bool HostClaims::try_grant(Group& group, uint32_t own_slot) {
  if (group.has_grown || !group.held) {
    group.held = claims_.claim(own_slot, group.reads, group.breadth, group.began_at, group.duration,
                               group.held, Claims::Kind::place_in_line, Claims::For::another_host);
    group.renewed_at = platform::now();
  }
  if (std::exchange(group.has_grown, false)) group.cleared = claims_.join_line();
  if (claims_.has_elder_besides(own_seats(), &group.writes, group.rank(), group.cleared)) return false;
  group.has_turn = true;
  if (platform::now() - group.renewed_at > group.duration / 8) renew(group);
  if (group.held) claims_.grant(*group.held);
  return true;
}

bool HostClaims::has_turn(uint32_t slot) const {
  const auto found = losers_.find(slot);
  return found != losers_.end() && found->second.group && (*found->second.group)->has_turn;
}

void HostClaims::renew(Group& group) {
  if (group.held) group.held = claims_.renew(*group.held);
  group.renewed_at = platform::now();
}

void HostClaims::give_up_seat(Group& group) {
  if (const std::optional<Claims::Held> held = std::exchange(group.held, std::nullopt))
    claims_.release(*held);
  group.has_grown = true;
}

void HostClaims::leave_line(uint32_t slot) {
  const auto found = losers_.find(slot);
  if (found == losers_.end()) return;
  const std::optional<Groups::iterator> group = std::exchange(found->second.group, std::nullopt);
  if (!group) return;
  std::erase((*group)->slots, slot);
  if (!(*group)->slots.empty()) return;
  give_up_seat(**group);
  groups_.erase(*group);
}

void HostClaims::forget(uint32_t slot) {
  leave_line(slot);
  losers_.erase(slot);
}

bool HostClaims::tend() {
  if (groups_.empty()) return false;
  const Nanos now = platform::now();
  std::vector<uint32_t> late;
  for (Group& group : groups_) {
    const Nanos age = now - group.renewed_at;
    if (!group.has_turn && age > group.duration / 2) renew(group);
    if (group.has_turn && age > group.duration)
      late.insert(late.end(), group.slots.begin(), group.slots.end());
  }
  for (const uint32_t slot : late) {
    ++losers_.at(slot).expiries;
    leave_line(slot);
  }
  return !groups_.empty();
}

}  // namespace wharf::txn::forward
