// The hosts of a cluster whose standbys may lag. The list is in the database's own pages, so it is copied, moved and put back only
// with the commits that it describes. docs/internals/format.md has its bytes.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "protocol/point.h"

namespace wharf::cluster {

struct ListedHost {
  enum class State : uint8_t {
    joining,  // a host that was listed before it may not know of it yet
    standby,
    primary,
    successor,  // the primary has stepped down for it, and this list was its last commit
    lost,       // on the operator's word. It stays listed so that its address in --join is not waited for
  };

  Name name;            // empty if the operator named only an address as lost
  std::string address;  // empty if there was no room for it
  State state = State::standby;

  bool operator==(const ListedHost&) const = default;
  bool is_lost() const { return state == State::lost; }
};

struct HostList {
  uint64_t term = 0;              // a list is void once a term has begun without it
  uint32_t changes = 0;           // in that term. It is 0 in a list that was pieced together and never stored
  std::vector<uint64_t> past;     // the terms that this one has replaced, in rising order
  std::vector<ListedHost> hosts;  // in the order in which they were listed

  bool operator==(const HostList&) const = default;
  bool is_stored() const { return changes != 0; }
  // It rises with each change, and with each promotion that is not made in the same moment.
  uint64_t version() const { return term + changes; }
  // A term from before all that the list remembers counts too.
  bool has_replaced(uint64_t other) const;
  void add_past(uint64_t other);

  const ListedHost* find(const Name& name) const;
  ListedHost* find(const Name& name);
  bool has_peer(const Name& name) const { return find(name) != nullptr && !find(name)->is_lost(); }
  void mark_lost(const std::string& name_or_address);
  // The hosts that could be promoted without knowing of this one.
  std::vector<Name> unaware_of(const Name& name) const;
};

// To fit, it leaves out past terms, lost hosts and addresses. Throws Refused if the names alone are too long.
std::string encode(HostList list, size_t bytes_max);
// None if the bytes hold no list of that term. Throws Refused.
std::optional<HostList> decode_host_list(std::string_view bytes, uint64_t term);

}  // namespace wharf::cluster
