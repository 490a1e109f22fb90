#include "commit/write_gate.h"

#include "base/hooks.h"
#include "commit/quorum_wait.h"
#include "shared/confirmed.h"

namespace wharf {
namespace {

constexpr platform::Nanos short_ban = 2 * platform::second;  // an election that keeps its primary takes less
constexpr uint64_t tail_bytes_max = 16 << 20;
constexpr uint64_t tail_share_max = 4;  // of the log's cap, which must have room for an undo too

}  // namespace

void WriteGate::await_roll_call(const Deadline& deadline) const {
  for (const Bell bell(node_.role_bell);;) {
    const uint32_t signal = bell.signal();
    if (node_mode(region_) != NodeMode::shut_primary) return;
    reached("node.awaits_roll_call");
    deadline.check(region_.path(),
                   "this host's relay to hear from each standby that none was promoted; start the relay, "
                   "and see `wharf cluster status`");
    bell.wait(signal, deadline.nap(Deadline::poll_interval));
    log_.catch_up();
  }
}

void WriteGate::await_open(Tenure began_in, const Deadline& deadline) const {
  await_roll_call(deadline);
  const Bell bell(node_.role_bell);
  // The relay's clock may be ahead of ours, in another time namespace.
  for (platform::Nanos began = platform::now();;) {
    const uint32_t signal = bell.signal();
    if (admits(began_in)) return;
    if (!awaits_relay(region_) && tenure() == began_in) {  // it was shut, or its lease ran out, just now
      await_roll_call(deadline);
      began = platform::now();
      continue;
    }
    const uint64_t gate = node_.gate.load();
    if (gate == began_in * states + held) {
      deadline.check(region_.path(), "a second host to join the quorum, which `wharf cluster status` shows");
      bell.wait(signal, deadline.nap(short_ban));
      began = platform::now();
      continue;
    }
    const platform::Nanos left =
        std::min(began, static_cast<platform::Nanos>(node_.banned_at.get())) + short_ban - platform::now();
    if (gate == began_in * states + open) continue;
    if (gate != began_in * states + banned || left <= 0 || deadline.passed())
      fail_not_primary(region_.path());
    reached("node.waits_through_ban");
    deadline.check_interrupted(region_.path(), "the cluster to choose its primary");
    bell.wait(signal, deadline.nap(left));
  }
}

// A process that commits once sees no time pass, so its first look goes by others' first looks. Only the date is the same in
// every time namespace.
platform::Nanos WriteGate::time_unanswered(LogPosition released) const {
  const platform::Nanos now = platform::now();
  const bool is_first_look = unanswered_.since() == 0;
  const platform::Nanos own = unanswered_.unchanged_for(number_of(released), now);
  if (!is_first_look) return own;
  const platform::FileTime date = platform::file_time_now();
  node_.unanswered_since.raise({released + 1, date});
  const auto [position, since] = node_.unanswered_since.load();
  return position == released + 1 ? date - since : own;
}

bool WriteGate::is_tail_too_long() const {
  if (!has_tail(region_)) return false;
  const CommitNumber durable = region_->flush.durable.point().commit;
  const LogPoint answered = node_.released.point();
  const LogPosition released = answered.position;
  // Nobody need be waiting for deferred commits.
  if (durable > answered.commit && time_unanswered(released) >= quorum_stall_time)
    node_.stalled_at.raise(released + 1);
  const uint64_t cap = uint64_t{region_.header().segments_cap} * region_.header().segment_bytes;
  return node_.stalled_at.load() > released || log_.distance(released, region_->log.indexed.load()) >
                                                   std::min(tail_bytes_max, cap / tail_share_max);
}

void WriteGate::set(Tenure tenure, State state) const {
  node_.gate.store(tenure * states + state);
  if (state != open) fence_committers(region_);
  Bell(node_.role_bell).ring();
}

void WriteGate::allow() const {
  set(tenure(), open);
}

// Its last caller may have died before the fence. A lease that has run out does not stop a committer that had looked before.
void WriteGate::ban() const {
  const bool was_opened = is_open() || (!awaits_relay(region_) && is_opened(region_, Opened::as_primary));
  if (!was_opened && node_.gate.load() % states != held) return fence_committers(region_);
  node_.banned_at.set(platform::now());
  set(tenure(), banned);
}

void WriteGate::hold() const {
  set(tenure(), held);
}

void WriteGate::end_tenure() const {
  if (node_.gate.load() % states != shut) set(tenure() + 1, shut);
}

void fail_not_primary(std::string_view path) {
  fail(Errc::not_primary, path,
       "is a standby, or has been one since this work began, so nothing was committed; write on the "
       "cluster's ",
       "primary, which `wharf cluster status` names");
}

}  // namespace wharf
