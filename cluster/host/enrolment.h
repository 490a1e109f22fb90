// How a host comes to be a member of a cluster whose primary etcd elects, and what it remembers of that.
#pragma once

#include "host/state_directory.h"
#include "net/etcd.h"

namespace wharf::cluster {

// Kept in the host's record, so that commands and later relays need not be told again.
struct Enrolment {
  EtcdOptions etcd;
  std::string database;  // its id; empty until a member has told a host that has no copy
  Name name;             // these two are empty until a relay has run
  std::string address;

  // These throw Refused. None if the cluster has no etcd.
  static std::optional<Enrolment> read(const StateDirectory& state_dir);
  void put_in(HostRecord& record) const;

  Etcd client() const { return {etcd, database}; }
};

// Stores a record that only a host whose log ends at `last` can take up. From then on no relay need believe an etcd that has none.
void reserve_record(Etcd& etcd, const Point& last);
bool is_reserved(const Record& record);

// Makes sure that etcd lists this host, whose log ends at `last`. Throws Refused, and may then be called again.
void enrol(const StateDirectory& state_dir, const Enrolment& enrolment, Duty duty, const Point& last);
bool was_removed(const Enrolment& enrolment);
// Makes this host the only member, whatever the others hold, and even if etcd has lost the record. `known` is its relay's last.
// `check` is shown the very record that is to be replaced, and may throw.
void seize(const Enrolment& enrolment, uint64_t last_term, const Record& known,
           const std::function<void(const Record&)>& check = {});
// Leaves a record that no host can join, and that ends the session of any that reads it (host/fork.h).
void end_forked_cluster(const Enrolment& old, const std::string& new_id);
bool has_forked(const Record& record);

}  // namespace wharf::cluster
