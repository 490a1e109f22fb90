// What `wharf cluster status` says of one host. docs/guide/standbys.md explains each field.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/point.h"

namespace wharf::cluster {

// How far a standby is behind its primary, as either of them sees it.
struct StandbyReport {
  Name name;
  std::string address;
  std::string state;  // following, copying, parted or away
  std::optional<uint64_t> lag_commits;
  std::optional<double> lag_seconds;
  std::optional<double> copied;  // from 0 to 1
};

struct HostReport {
  std::string database;  // its id; empty before the first copy
  Name name;
  std::string address;
  std::string role;     // primary or standby
  std::string relay;    // running, silent or stopped
  bool quorum = false;  // commits wait for one, and etcd elects the primary
  std::vector<Name> voters;
  uint64_t term = 0;
  uint64_t commit = 0;
  uint64_t stored =
      0;  // the last commit in its log, which is of that term. Another host may have confirmed it
  StandbyReport primary;  // a standby's: the primary's name and address, and this host's state and lag
  std::vector<StandbyReport> standbys;  // a primary's
  std::vector<Name> writers;            // whose programs may write while they are standbys
  bool forwards = false;                // this standby's commits reach the primary
  std::vector<std::string> problems;
};

// Adds the problems that follow from its other fields.
void judge(HostReport& report, double lag_seconds_max);

std::string as_text(const HostReport& report);
std::string as_json(const HostReport& report);
std::string as_prometheus(const HostReport& report);
HostReport parse_report(const std::string& json);  // throws Refused

}  // namespace wharf::cluster
