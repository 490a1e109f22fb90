// The *fallback sender* is a second process on the primary's host, with links of its own to the other voters. While the relay does
// not answer it, it carries on the stream of the relay's open term, so that a paused relay stops no commit. It has no
// run of its own, and takes no part in elections or copies.
//
// Both may send at once, since a standby passes over the commits that it has. Three rules keep the rest safe:
//
// 1. It counts the same voters as the relay does, and only their answers in that term. A machine that has been replaced
//    under its name is no voter, so the relay ends its fallback sender before it sends anything to a voter's new run.
// 2. It sends only what it has read before it saw the term still taking writes. The relay forbids those before it
//    promises a later term, so until then this host counts in the majority that answers a round.
// 3. It trusts a link only once the relay has proven that the machine has not been restored since (protocol/links.h).
//    It gives the relay the same proof, for when a pause has cost that all its links.
#pragma once

#include "protocol/leader.h"
#include "protocol/participant.h"

namespace wharf::cluster {

class FallbackSender final : public Participant {
 public:
  // The link to the relay has the name `host`.
  FallbackSender(Name host, const Settings& settings, Engine& engine)
      : host_(std::move(host)), settings_(settings), engine_(&engine) {}

  void connected(const Name& peer, Time now) override;
  void disconnected(const Name& peer) override;
  void receive(const Name& peer, const Message& message, Time now) override;
  void hear(const Name& /*peer*/, Time /*now*/) override {}
  void note_round_trip(const Name& peer, Time time) override {
    links_.note_round_trip(peer, time, settings_.link_timeout);
  }
  [[nodiscard]] Output step(Time now) override;

  Status status() const override;
  std::vector<Voter> voters_to_dial() const;

 private:
  Context context_at(Time now) { return {host_, settings_, *engine_, output_, now}; }
  void take(const Context& context, const Commission& commission);
  void hang_up(const Name& peer);
  bool term_takes_writes() const;
  bool is_tail_short() const;
  void ask_relay(const Context& context);
  void stand_in(const Context& context, Leader& leader, Time asked_at);

  Name host_;
  Settings settings_;
  Engine* engine_;
  Output output_;
  Links links_;
  uint64_t awaited_beat_ = 0;  // from after the opening of its last link
  uint64_t beat_after_relays_ = 0;
  Commission commission_;
  std::optional<Leader> leader_;
  std::optional<Time> asked_at_;  // if the relay has yet to answer
  Time answered_at_{};
  bool stands_in_ = false;
  uint64_t signs_of_restore_ = 0;
  uint64_t work_seen_ = 0;
  Time busy_until_{};
};

}  // namespace wharf::cluster
