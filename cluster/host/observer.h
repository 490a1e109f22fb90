// Watches a relay's Status go by, and remembers what a HostReport needs: when each commit was first seen, and where each
// standby was last.
#pragma once

#include "host/home.h"
#include "host/real_engine.h"
#include "host/report.h"
#include "host/samples.h"
#include "net/relay.h"

namespace wharf::cluster {

class Observer {
 public:
  Observer(const Home& home, RealEngine& engine, const Relay& relay)
      : home_(home), engine_(engine), relay_(relay) {}

  // Call it about once a tick. Throws Refused.
  void look(Time now);
  // All but the host's own name and address.
  HostReport report(Time now);
  Condition condition(uint32_t mode, const std::string& disk_failure) const;
  // Whatever would keep a quorum from outlasting the loss of any one host, here or on another member.
  void list_weaknesses(const Condition& own, HostReport& report) const;

 private:
  void write_notes(Time now);
  std::optional<double> age_of_commit_after(uint64_t number, Time now) const;
  void describe_primary(const Status& status, Time now, HostReport& report) const;
  void describe_standby(const Status& status, Time now, HostReport& report) const;

  const Home& home_;
  RealEngine& engine_;
  const Relay& relay_;
  Samples<Time> seen_at_;  // the primary's commits
  std::map<Name, uint64_t> synced_;
  std::map<Name, std::string> noted_;      // in the home, since each standby's link was made
  std::map<Name, std::string> unwritten_;  // standbys whose notes have yet to be stored
  Name noted_primary_;
  std::optional<std::pair<Name, std::string>> unwritten_primary_;
  Time write_at_{};
  Time heard_at_{};
  std::optional<Time> complete_at_;  // when a standby last had all that it is known to have lacked
};

}  // namespace wharf::cluster
