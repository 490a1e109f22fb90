// Asks etcd for a quorum's record, on a host of lagging standbys whose relay was given etcd, and makes it if the host may.
#pragma once

#include "host/real_engine.h"
#include "net/relay.h"

namespace wharf::cluster {

// Everything here throws Refused or Error.
class QuorumFounder {
 public:
  QuorumFounder(RealEngine& engine, RelayOptions options, Duty duty);

  // Says whether etcd has a record now, which the host must then join. Call it often. It does not wait for that answer.
  // It makes the record if this host is the primary and has just passed a roll call.
  bool tend(bool has_passed_roll_call, Time now);
  // Stores a record with this host as its only voter, whatever the others hold.
  void force(uint64_t known_term);
  const std::string& obstacle() const { return obstacle_; }  // empty if etcd is ready for a record

 private:
  void found(Etcd& etcd, uint64_t term_min);

  RealEngine& engine_;
  RelayOptions options_;
  Duty duty_;
  // They take turns, so that a record can be made while the next question is on its way.
  std::unique_ptr<Etcd> asking_;
  std::unique_ptr<Etcd> answered_;
  bool is_ready_ = false;  // the second has found a member that answers, and no record
  Time ask_at_{};
  std::string obstacle_ = "it is asking etcd";
};

}  // namespace wharf::cluster
