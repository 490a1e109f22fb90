// What a node can tell its operator.
#pragma once

#include <map>

#include "protocol/context.h"

namespace wharf::cluster {

// A trouble that still holds comes up again within this time. One that does not is dropped, or the status would fail for ever.
constexpr Time trouble_lasts = std::chrono::seconds(15);

enum class Role {
  joining,   // it has no run or, without etcd, no primary
  electing,  // it knows no primary of the term that it has promised
  standby,
  opening,  // it is named, and its first commit is not yet confirmed
  primary,
};

struct StandbyStatus {
  uint64_t synced = 0;
  bool needs_copy = false;
  bool has_parted = false;
  bool is_ready = false;  // as in Leader, and it is not far behind
};

struct Status {
  Role role = Role::joining;
  uint64_t run = 0;
  uint64_t promise = 0;
  bool sure = false;
  std::string trouble;  // its last complaint, while that may still hold

  bool reaches_etcd = true;

  // Of a standby.
  Name primary;
  uint64_t followed_term = 0;
  uint64_t lag = 0;  // commits that the primary is known to have confirmed, and this node has not
  bool needs_copy = false;
  bool has_parted = false;
  bool forwards = false;  // the primary takes the commits of its programs
  Time heard_at{};

  // Of a primary: those that have answered on their present links.
  std::map<Name, StandbyStatus> standbys;
};

}  // namespace wharf::cluster
