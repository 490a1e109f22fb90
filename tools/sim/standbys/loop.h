// What a relay and its fallback sender do alike, in place of cluster/net/relay.h: they carry a Participant's messages.
#pragma once

#include "standbys/cluster.h"

namespace wharf::sim {

class Loop {
 public:
  Loop(Cluster& cluster, size_t port, HostLinks& links, cluster::RealEngine& engine);
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;
  ~Loop() { is_ending_ = true; }

  cluster::Time now() const { return cluster::Time((world_.now() - clock_lag) / microsecond); }

  // Takes what has arrived, steps the node, and sends what that says.
  void turn(cluster::Participant& node);
  void dial(cluster::Participant& node, const std::function<bool(const Host&)>& is_wanted);
  void wait();
  cluster::Standing standing(const cluster::Participant& node) const;
  bool awaits_etcd() const { return etcd_request_ != 0; }

  cluster::RollCallHost* host = nullptr;  // without a quorum

  // For a machine that is restored with its memory. Nothing tells it that these links are dead.
  HostLinks dead_links{};
  Nanos clock_lag = 0;

 private:
  void watch();
  void receive(cluster::Participant& node, const Network::Arrival& arrival);
  void hear(const cluster::Participant& node, size_t from, const Network::Greeting& greeting);
  bool admits(const cluster::Participant& node, size_t from);
  void send(const cluster::Name& name, decltype(Network::Arrival::what) what);
  void judge_note(const std::string& note);

  Cluster& cluster_;
  World& world_;
  Network& network_;
  const size_t port_;
  HostLinks& links_;
  cluster::RealEngine& engine_;
  Network::LinkId etcd_request_ = 0;
  bool has_link_to_etcd_ = false;  // so a restored machine has none
  cluster::Time step_within_{};
  Nanos dial_at_ = 0;
  bool is_ending_ = false;
  std::optional<platform::Thread> watcher_;
};

}  // namespace wharf::sim
