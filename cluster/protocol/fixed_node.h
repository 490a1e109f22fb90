// A host of a cluster that has no etcd. The operator names the primary, which waits for no standby and sends only what
// it has confirmed. So nothing is elected or rewound, and the stream of a Leader and a Follower is all there is.
//
// A standby has one link at most, which it makes to a primary. A change of role ends every link.
#pragma once

#include "protocol/follower.h"
#include "protocol/leader.h"
#include "protocol/linked_node.h"

namespace wharf::cluster {

class FixedNode final : public LinkedNode {
 public:
  FixedNode(Name name, const Settings& settings, Engine& engine)
      : LinkedNode(std::move(name), settings, engine) {}

  void connected(const Name& peer, Time now) override;
  void hear(const Name& peer, Time now) override;
  [[nodiscard]] Output step(Time now) override;
  Status status() const override;

  bool leads() const { return leader_.has_value(); }
  bool wants_primary() const { return !leader_ && links_.peers().empty(); }

 private:
  void take_role(const Context& context);
  void dispatch(const Context& context, const Name& peer, const Message& message) override;
  void close_link(const Name& peer) override;

  std::optional<Leader> leader_;
  std::optional<Follower> follower_;
  Refusal refusal_;  // by the peer of a standby's present link
};

}  // namespace wharf::cluster
