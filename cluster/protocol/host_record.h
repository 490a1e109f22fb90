// All that a host durably knows of itself outside the database. docs/internals/format.md has its text.
//
// A host that loses it is never the more ready to lead: it forgets whom the operator has named as lost, and its answers stop counting.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "protocol/point.h"

namespace wharf::cluster {

struct HostRecord {
  // This host stepped down after that commit, for the primary of a later term. Its archiver passes that on.
  struct Yield {
    Point last;
    uint64_t to_term = 0;

    bool operator==(const Yield&) const = default;
  };
  // How it reaches its quorum's etcd. It is in none if there is no endpoint.
  struct Etcd {
    std::string database;
    std::string authority_file;
    std::string certificate_file;
    std::string key_file;
    std::vector<std::string> endpoints;
    std::string login_file{};

    bool operator==(const Etcd&) const = default;
  };

  Name name;  // these two are empty until a relay has run
  std::string address;
  std::string key_file;  // its last relay's, with which a command asks the other hosts in the relay's place

  // The version of the host list that its files have had. Files with a lower one were put back. None until it has led or followed.
  std::optional<uint64_t> list_version;
  std::optional<uint64_t>
      path_checksum;  // of where they were then. At another path, no mark shows a later version
  // Names and addresses that the operator called lost while the list could not be changed. They are void once it has changed.
  std::set<std::string> lost;
  uint64_t lost_in_version = 0;
  // What a release before 0.8 noted, until the database has a list.
  std::map<Name, std::string> old_hosts;
  std::vector<uint64_t> old_terms;
  std::optional<Yield> yield;

  bool seeks_quorum = false;  // its last relay was given etcd
  // It led that term alone, and stopped confirming for a quorum's sake. Its files no longer show that it led.
  std::optional<uint64_t> suspended_term;
  std::optional<uint64_t> founder_term;  // the same for `init --etcd`, which has yet to reach etcd
  Etcd etcd;

  bool operator==(const HostRecord&) const = default;
};

// These throw Refused.
std::string encode(const HostRecord& record);
HostRecord decode_host_record(std::string_view text);

}  // namespace wharf::cluster
