// A host of a cluster that has no etcd. The operator names the primary, which waits for no standby and sends only what
// it has confirmed. So nothing is elected or rewound, and the stream of a Leader and a Follower is all there is.
//
// A standby has one link at most, which it makes to a primary. A change of role ends every link.
#pragma once

#include "protocol/follower.h"
#include "protocol/leader.h"
#include "protocol/participant.h"

namespace wharf::cluster {

class FixedNode final : public Participant {
 public:
  FixedNode(Name name, const Settings& settings, Engine& engine)
      : name_(std::move(name)), settings_(settings), engine_(&engine) {}

  void connected(const Name& peer, Time now) override;
  void disconnected(const Name& peer) override;
  void receive(const Name& peer, const Message& message, Time now) override;
  void hear(const Name& peer, Time now) override;
  [[nodiscard]] Output step(Time now) override;
  Status status() const override;

  bool leads() const { return leader_.has_value(); }
  bool wants_primary() const { return !leader_ && links_.peers().empty(); }

 private:
  Context context_at(Time now) { return {name_, settings_, *engine_, output_, now}; }

  void take_role(const Context& context);
  void dispatch(const Context& context, const Name& peer, const Message& message);
  void hang_up(const Name& peer);
  void close_link(const Name& peer);

  Name name_;
  Settings settings_;
  Engine* engine_;
  Output output_;
  Links links_;
  std::optional<Leader> leader_;
  std::optional<Follower> follower_;
  Refusal refusal_;  // by the peer of a standby's present link
};

}  // namespace wharf::cluster
