// What a Node and a FixedNode share: their links, and how those end.
#pragma once

#include "protocol/links.h"
#include "protocol/participant.h"

namespace wharf::cluster {

class LinkedNode : public Participant {
 public:
  void disconnected(const Name& peer) final;
  void receive(const Name& peer, const Message& message, Time now) override;
  void note_round_trip(const Name& peer, Time time) final {
    links_.note_round_trip(peer, time, settings_.link_timeout);
  }

 protected:
  LinkedNode(Name name, const Settings& settings, Engine& engine)
      : name_(std::move(name)), settings_(settings), engine_(&engine) {}

  Context context_at(Time now) { return {name_, settings_, *engine_, output_, now}; }
  void hang_up(const Name& peer);
  void close_if_silent(const Context& context, const Name& peer);
  void tend_installation(const Context& context, const Name& primary);  // which may be empty

  // For a message on an open link. If it throws Refused, the peer is told why, and the link ends.
  virtual void dispatch(const Context& context, const Name& peer, const Message& message) = 0;
  virtual void close_link(const Name& peer) = 0;

  Name name_;
  Settings settings_;
  Engine* engine_;
  Output output_;
  Links links_;
};

}  // namespace wharf::cluster
