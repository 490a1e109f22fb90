// Asks etcd for a quorum's record, on a host of lagging standbys whose relay was given etcd, and makes it if the host may.
#pragma once

#include <future>

#include "host/real_engine.h"
#include "net/relay.h"

namespace wharf::cluster {

// Everything here throws Refused or Error.
class QuorumFounder {
 public:
  QuorumFounder(RealEngine& engine, RelayOptions options, Duty duty);

  // Says whether etcd has a record now, which the host must then join. Call it often. A thread does the waiting.
  // It makes the record if this host is the primary and has just passed a roll call.
  bool tend(bool has_passed_roll_call, Time now);
  // Stores a record with this host as its only voter, whatever the others hold.
  void force();
  const std::string& obstacle() const { return obstacle_; }  // empty if etcd is ready for a record

 private:
  void found(Etcd& etcd, uint64_t term_min);

  RealEngine& engine_;
  RelayOptions options_;
  Duty duty_;
  std::future<std::unique_ptr<Etcd>> answer_;  // null if there is a record
  std::unique_ptr<Etcd> ready_;                // which has found a member that answers, and no record
  Time ask_at_{};
  std::string obstacle_ = "it is asking etcd";
};

}  // namespace wharf::cluster
