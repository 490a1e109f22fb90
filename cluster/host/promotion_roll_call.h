// Asks the other hosts of a cluster without etcd before this one is promoted, with or without its relay.
#pragma once

#include "host/lagging_host.h"
#include "net/relay.h"

namespace wharf::cluster {

// Everything here throws Refused or Error.
class PromotionRollCall {
 public:
  // `meanwhile` is called again and again while answers are awaited, and should take about a tick.
  PromotionRollCall(RelayOptions own, std::set<std::string> addresses, bool accepts_loss,
                    std::function<void()> meanwhile);

  // Greets all at once. A silence that is excused must outlast a primary's lease, and that address is then not asked again.
  std::vector<Answer> ask();
  // Returns once two rounds in a row have left no objection, since a host may be promoted after its answer, while another is awaited.
  // Both come after `show_as_candidate(true)`, so of two hosts that ask each other at once, one at least sees the other. The caller
  // takes that back once the promotion shows, or has failed. Gives the uptime at which the last round began.
  platform::Nanos take(LaggingHost& host, const std::function<void(bool)>& show_as_candidate);

 private:
  RelayOptions own_;
  const std::set<std::string> all_addresses_;
  std::set<std::string> addresses_ = all_addresses_;
  std::set<std::string> answered_;  // in the last round
  std::set<std::string> removed_;   // those that only removed hosts have had
  bool accepts_loss_;
  std::function<void()> meanwhile_;
};

}  // namespace wharf::cluster
