// The one record that etcd holds for a cluster, and the rules for changing it. Every change is stored only if
// the record is still the one that it was made from.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "protocol/point.h"

namespace wharf::cluster {

using Names = std::set<Name>;

inline const Name every_host = "*";  // also those that join later

void check_name(const Name& name);  // throws Refused

constexpr size_t majority_of(size_t voters) {
  return voters / 2 + 1;
}

bool most_of(const Names& voters, const auto& counts) {
  return static_cast<size_t>(std::ranges::count_if(voters, counts)) >= majority_of(voters.size());
}

// What the operator wants of a member. The primary brings the voters into line with it.
enum class Duty { vote, follow, leave };

struct Peer {
  std::string address;
  Duty duty = Duty::vote;
  uint64_t run = 0;      // its newest
  bool vouched = false;  // the operator says that this run's disk has lost nothing

  bool operator==(const Peer&) const = default;
};

// A voter's last commit, read after it had promised the record's term.
struct Report {
  Point last;
  bool sure = false;  // it holds whatever its earlier runs helped to confirm
  Point lost_end;     // as in Engine. With one, a voter that has no log is a *witness*

  bool operator==(const Report&) const = default;
};

struct Record {
  std::map<Name, Peer> peers;
  uint64_t runs = 0;  // how many have begun

  // The last term that opened: its first commit, its primary and its voters.
  Point opened;
  Name opener;
  Names voters;

  // The newest term, which may be the same.
  uint64_t term = 0;
  std::map<Name, Report> reports;  // until the primary is named
  Name primary;
  Names next_voters;  // which become the voters when it opens
  Name preferred;     // the next primary, if its log is as good as any

  Names removed;  // only a host with no database may take one of these names again
  Names writers;  // whose programs may write while they are standbys, or only `every_host`
  // They have had that right, so they keep a route that commits nothing. It fences what they had sent, and their reads wait for that.
  Names past_writers;

  bool operator==(const Record&) const = default;

  void begin_run(const Name& name);
  void raise_term();
  // Those who may name themselves. Empty until there are enough reports. Fewer are enough for one who knows of voters that the
  // last opened term left `uncounted`.
  Names winners(const Names& uncounted = {}) const;
  // Whether an election among so many voters needs one more sure report than it takes to meet every commit's quorum.
  bool asks_extra_report(size_t voter_count) const;
  std::vector<std::string> election_problems() const;  // what it waits for, for the operator
  bool reports_empty_disk(const Name& name) const;     // of a voter that has reported
  void name_primary(const Name& name);
  void open(const Point& first);
  bool may_write(const Name& name) const;
  bool has_route(const Name& name) const;
  bool may_lead(const Name& name) const;

  // The operator's changes, which throw Refused. A cluster starts with one voter, whose log ends at `last`.
  static Record found(const Name& name, const std::string& address, const Point& last);
  void add(const Name& name, const std::string& address, Duty duty = Duty::vote);
  void move(const Name& name, const std::string& address, Duty duty);  // of a member that starts again
  void remove(const Name& name);
  void switch_to(const Name& name);
  void vouch_for(const Name& name);
  // For both, no name means every host.
  void allow_writes(const Names& names);
  void deny_writes(const Names& names);
};

struct StoredRecord {
  Record record;
  uint64_t revision = 0;
};

}  // namespace wharf::cluster
