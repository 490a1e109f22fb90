#include "txn/forward/remote_locks.h"

#include "base/hooks.h"
#include "txn/forward/sender.h"

namespace wharf::txn::forward {
namespace {

// Most transactions are over by then, and a look at /proc would slow the relay.
constexpr platform::Nanos holder_probe_interval = 10 * platform::millisecond;

uint64_t holder_at(LockTable::Place place) {
  return place.ticket * LockTable::seats_max + place.seat;
}

LockTable::Place place_of_holder(uint64_t holder) {
  return {static_cast<uint32_t>(holder % LockTable::seats_max), holder / LockTable::seats_max};
}

}  // namespace

// Hosts number their tables differently, so an outlook travels as their ids.
std::string RemoteLocks::message(const LockHolder::Terms& terms, uint32_t slot, bool is_out_of_time,
                                 size_t room) const {
  std::vector<uint32_t> later;
  terms.outlook.later.any.for_each([&](uint32_t number) {
    later.push_back((table_.numbers().table_of(number) & ~1U) |
                    (terms.outlook.later.sole.has(number) ? 1 : 0));
  });
  const Wants wants{.slot = slot,
                    .flags = static_cast<uint16_t>((terms.will_show ? Wants::will_show : 0) |
                                                   (terms.is_writer ? Wants::is_writer : 0) |
                                                   (terms.may_only_read ? Wants::may_only_read : 0) |
                                                   (terms.is_novice ? Wants::is_novice : 0) |
                                                   (is_out_of_time ? Wants::is_out_of_time : 0)),
                    .later_tables = static_cast<uint16_t>(later.size()),
                    .holder = holder_at(place_.value()),
                    .thread = terms.thread,
                    .step = terms.outlook.step,
                    .directions = terms.outlook.directions};
  std::string bytes =
      message_of(wants, {reinterpret_cast<const char*>(later.data()), later.size() * sizeof(uint32_t)});
  for (const txn::Lock& lock : std::span(locks_).subspan(granted_)) {
    if (bytes.size() + sizeof lock <= room) bytes.append(reinterpret_cast<const char*>(&lock), sizeof lock);
  }
  return bytes;
}

void RemoteLocks::acquire(Workspace& workspace, const LockHolder::Terms& terms,
                          const LockHolder::MoreTime& more_time) {
  if (has_lost_locks()) release();
  if (locks_.size() == granted_) return;
  if (!place_) place_ = table_.sit(workspace.lane().slot());
  if (!place_) return;
  workspace.forwarding().holder = holder_at(*place_);
  const platform::Nanos began_at = platform::now();
  Deadline granted(0);
  if (more_time) granted.extend_by(more_time);
  for (bool is_out_of_time = false;;) {
    const auto should_ask_again = [&] {
      if (has_lost_locks()) return true;
      if (is_out_of_time || platform::now() - began_at < terms.wait_min) return false;
      return is_out_of_time = granted.passed();
    };
    const auto write = [&](uint32_t slot, size_t room) { return message(terms, slot, is_out_of_time, room); };
    const LockAnswer answer = ask_for_locks(workspace, write, should_ask_again);
    if (has_lost_locks()) return acquire(workspace, terms, more_time);
    if (answer == LockAnswer::no_link) return release();
    if (answer == LockAnswer::none_yet) continue;
    has_given_up_ = answer == LockAnswer::gave_up;
    break;
  }
  reached("locks.granted_by_primary");
  drop_outgrown_lock(locks_);
  granted_ = locks_.size();
}

void RemoteLocks::release() noexcept {
  granted_ = 0;
  if (!place_) return;
  table_.vacate(*std::exchange(place_, std::nullopt));
  Outbox(table_.region()).tell_relay();
}

// Only the primary knows whether anyone waits. So one that this relay cannot watch counts there as doubtful, like one that has only read.
void LockWatch::note_sent(std::string& message) {
  Bytes rest = message;
  if (rest.size() <= sizeof(Wants) || take<MessageKind>(rest) != MessageKind::wants) return;
  auto wants = take<Wants>(rest);
  const uint64_t holder = wants.holder;
  if (process_namespace_ == 0 ||
      table_.seat(place_of_holder(holder).seat).process_namespace.get() != process_namespace_) {
    wants.flags = static_cast<uint16_t>((wants.flags & ~Wants::is_writer) | Wants::is_hidden);
    message = message_of(wants, rest);
  }
  if (std::ranges::count(watched_, holder, &Watched::holder) == 0)
    watched_.push_back({holder, platform::now() + holder_probe_interval});
}

void LockWatch::look(std::vector<std::string>& messages) {
  if (watched_.empty()) return;
  const platform::Nanos now = platform::now();
  for (Watched& each : watched_) {
    const LockTable::Place place = place_of_holder(each.holder);
    if (now < each.probe_at || !table_.is_held(place)) continue;
    each.probe_at = now + holder_probe_interval;
    if (table_.health_of(table_.seat(place.seat)) != LockTable::Health::stopped) continue;
    reached("locks.remote_holder_stopped");
    table_.vacate(place);
  }
  std::erase_if(watched_, [&](const Watched& each) {
    if (table_.is_held(place_of_holder(each.holder))) return false;
    messages.push_back(message_of(Release{each.holder}));
    return true;
  });
}

void ProxyLocks::receive(Bytes wants) {
  const auto head = take<Wants>(wants);
  if (head.slot >= slots_in_all) fail_malformed("it is from no slot");
  const auto has = [&](uint16_t flag) { return (head.flags & flag) != 0; };
  LockHolder::Terms terms{.outlook = {.directions = head.directions, .step = head.step},
                          .will_show = has(Wants::will_show),
                          .is_writer = has(Wants::is_writer),
                          .may_only_read = has(Wants::may_only_read),
                          .is_novice = has(Wants::is_novice),
                          .thread = head.thread,
                          .wait_min = has(Wants::is_out_of_time) ? 0 : Deadline::forever};
  for (size_t index = 0; index < head.later_tables; ++index) {
    const auto table = take<uint32_t>(wants);
    terms.outlook.later.add(table_.numbers().number_of(table | 1), table % 2 == 1);
  }

  const uint32_t seat = place_of_holder(head.holder).seat;
  if (const auto earlier = by_seat_.find(seat);
      earlier != by_seat_.end() && earlier->second.name != head.holder)
    by_seat_.erase(earlier);
  Proxy& proxy = by_seat_.try_emplace(seat, table_, head.holder).first->second;
  while (!wants.empty()) {
    const auto lock = take<txn::Lock>(wants);
    const auto covers = [&](const txn::Lock& had) { return had.covers(lock); };
    if (proxy.locks.size() < LockSeat::locks_max && std::ranges::none_of(proxy.locks, covers))
      proxy.locks.push_back(lock);
  }
  proxy.will_show = terms.will_show;
  proxy.is_hidden = has(Wants::is_hidden);
  proxy.unsent = {.request = head.request, .slot = head.slot};
  // Local transactions prefer the first seats.
  proxy.holder.ask(terms, table_.seat_count() / 2 + seat, proxy.more_time);
}

void ProxyLocks::release(uint64_t holder) {
  const auto found = by_seat_.find(place_of_holder(holder).seat);
  if (found != by_seat_.end() && found->second.name == holder) by_seat_.erase(found);
}

bool ProxyLocks::poll(const std::function<void(const Verdict&)>& answer) {
  bool has_waiters = false;
  for (auto& [seat, proxy] : by_seat_) {
    if (!proxy.unsent) continue;
    if (!proxy.holder.poll()) {
      has_waiters = true;
      continue;
    }
    if (!proxy.will_show) proxy.holder.end_turn();
    if (proxy.is_hidden) proxy.holder.set_busy(false);
    if (proxy.holder.has_given_up()) proxy.unsent->outcome = Outcome::lost;
    answer(*std::exchange(proxy.unsent, std::nullopt));
  }
  return has_waiters;
}

}  // namespace wharf::txn::forward
