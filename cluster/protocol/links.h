// A node's links, which are also its proof that it has not been put back to an earlier state.
//
// A machine that is restored with its memory believes that it has forgotten nothing. But its peers have moved on,
// or have timed out, so nothing new arrives on any link that it remembers. An echo on a trusted link therefore
// proves that the node had not been restored when it sent that beat. A link is trusted once a beat from after its
// opening is proven, or a run has begun since. Until then it carries only pulses.
//
// The connection to etcd is one more such link, whose answers are its echoes. So a node that outlives all its peers stays sure.
#pragma once

#include "protocol/context.h"

namespace wharf::cluster {

class Links {
 public:
  void open(const Name& peer, Time now);
  void close(const Name& peer) { links_.erase(peer); }
  // Throws Refused for an echo of a beat that was never sent.
  void receive(const Name& peer, const Pulse& pulse, Time now);
  void send_pulses(const Context& context, const Stance& stance);

  // Pulses queue behind commits and copies, so a slow link can be at work and yet bring no echo in time.
  bool is_pulse_overdue(const Context& context, const Name& peer) const;
  // Takes something else for a pulse and a round trip, unless the link has already timed out. It proves no beat.
  void keep_alive(const Context& context, const Name& peer);
  // Likewise, but it does not show that the peer's state machine runs.
  void note_round_trip(const Name& peer, Time time, Time timeout);

  // `asked_at_beat` was the last beat when the request was made. See EtcdAnswer for `is_on_same_link`.
  void hear_etcd(const Context& context, uint64_t asked_at_beat, bool is_on_same_link);
  bool trusts_etcd(const Context& context) const;

  // Returns a beat that stands for this moment, and asks every peer for an echo.
  uint64_t mark() { return marked_ = ++beat_; }
  uint64_t last_mark() const { return marked_; }
  uint64_t last_beat() const { return beat_; }
  bool is_proven(uint64_t beat) const { return beat <= proven_; }
  void trust_until(uint64_t beat) { proven_ = beat; }
  void trust_all() { proven_ = beat_; }
  bool trusts_any() const;  // link to a peer
  bool has_echoed(const Name& peer, uint64_t beat, Time opened_by) const;

  // Two machines may claim one name. Only the one with the newest run is listened to.
  void learn_run(const Name& peer, uint64_t run);
  uint64_t newest_run(const Name& host) const { return runs_.at(host); }

  Names peers() const;
  bool is_open(const Name& peer) const { return links_.contains(peer); }
  Time last_round_trip(const Name& peer) const {
    return std::max(last_answer(peer), links_.at(peer).kept_at);
  }
  Time last_answer(const Name& peer) const { return links_.at(peer).echoed_at; }  // by its state machine
  // Whether both ends trust the link, and the peer's run is its newest.
  bool is_usable(const Name& peer) const;
  const Stance& stance_of(const Name& peer) const { return links_.at(peer).heard.stance; }

 private:
  struct Link {
    uint64_t opened = 0;  // a beat
    Time opened_at{};
    uint64_t run = 0;  // the peer's newest at the opening, or a later one that it has shown
    uint64_t echoed = 0;
    Time echoed_at{};
    Time kept_at{};  // by note_round_trip
    Pulse heard;
    Time heard_at{};
    Pulse sent;
    Time sent_at{};
    bool owes_echo = false;
  };

  struct EtcdLink {
    uint64_t opened = 0;
    Time answered_at{};
  };

  std::map<Name, Link> links_;
  std::optional<EtcdLink> etcd_;
  std::map<Name, uint64_t> runs_;
  uint64_t beat_ = 0;
  uint64_t marked_ = 0;
  uint64_t proven_ = 0;
};

}  // namespace wharf::cluster
