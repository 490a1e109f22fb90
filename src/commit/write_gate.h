// Whether workers may commit on a node of a cluster. A committer looks at the gate after it has read the head, and the
// relay alters the head after it has shut the gate. So none gets through, wherever it was paused.
//
// A *tenure* ends when the node takes another's commits, or takes back its own. Work that spans commits fails if that
// has happened since it began, since the pages that it reserved may have gone to others.
#pragma once

#include "log/log.h"
#include "shared/deadline.h"
#include "shared/sighting.h"

namespace wharf {

class WriteGate {
 public:
  using Tenure = uint64_t;

  explicit WriteGate(const Log& log) : log_(log), region_(log.region()), node_(region_->node) {}

  Tenure tenure() const { return node_.gate.load() / states; }
  static bool is_open(uint64_t gate) { return gate % states == open; }
  bool is_open() const {
    const NodeMode mode = node_mode(region_);
    return mode >= NodeMode::lagging_standby ? is_open(node_.gate.load()) : mode != NodeMode::shut_primary;
  }
  bool is_shut() const {
    return awaits_relay(region_) && node_.gate.load() % states == shut;
  }  // more than banned
  bool is_held() const { return awaits_relay(region_) && node_.gate.load() % states == held; }
  bool admits(Tenure began_in) const { return !is_node(region_) || (is_open() && tenure() == began_in); }
  // Waits through a short ban. Errc::not_primary if the gate stays shut, or the tenure is another.
  // While writes are held it waits until the deadline, and then gives Errc::busy.
  void await_open(Tenure began_in, const Deadline& deadline) const;
  // Waits while the mode is shut_primary, and gives Errc::busy at the deadline.
  void await_roll_call(const Deadline& deadline) const;
  // Whether writers should wait for the tail to be confirmed, because it is long or no quorum answers.
  bool is_tail_too_long() const;

  // For the relay.
  void allow() const;
  void ban() const;   // for what may be a moment
  void hold() const;  // on a quorum's primary, until a second host votes
  void end_tenure() const;

 private:
  enum State : uint64_t { shut, open, banned, held, states };
  platform::Nanos time_unanswered(LogPosition released) const;
  void set(Tenure tenure, State state) const;

  const Log& log_;
  const Region& region_;
  NodeState& node_;
  mutable Sighting unanswered_;  // of *released*, while a durable commit follows that
};

[[noreturn]] void fail_not_primary(std::string_view path);

}  // namespace wharf
