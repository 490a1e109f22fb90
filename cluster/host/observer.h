// Watches a relay's Status go by, and remembers what a HostReport needs: when each commit was first seen, and where each
// standby was last.
#pragma once

#include "host/lagging_host.h"
#include "host/real_engine.h"
#include "host/report.h"
#include "host/samples.h"
#include "net/relay.h"

namespace wharf::cluster {

class Observer {
 public:
  Observer(const LaggingHost& lagging, RealEngine& engine, const Relay& relay)
      : lagging_(lagging), engine_(engine), relay_(relay) {}

  // Call it about once a tick.
  void look(Time now);
  // All but the host's own name and address.
  HostReport report(Time now);
  Condition condition(uint32_t mode, const std::string& disk_failure) const;
  // Whatever would keep a quorum from outlasting the loss of any one host, here or on another member.
  void list_weaknesses(const Condition& own, HostReport& report) const;

 private:
  std::optional<double> age_of_commit_after(uint64_t number, Time now) const;
  void describe_primary(const Status& status, Time now, HostReport& report) const;
  void describe_writers(const Record& record, const Status& status, HostReport& report) const;
  void describe_standby(const Status& status, Time now, HostReport& report) const;

  const LaggingHost& lagging_;
  RealEngine& engine_;
  const Relay& relay_;
  Samples<Time> seen_at_;  // the primary's commits
  std::map<Name, uint64_t> synced_;
  Time heard_at_{};
  std::optional<Time> complete_at_;  // when a standby last had all that it is known to have lacked
};

}  // namespace wharf::cluster
