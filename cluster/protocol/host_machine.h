// Decides whether a host of a cluster without etcd may lead. It has no I/O, clock or randomness: it is shown the host's state and the
// other hosts' answers, and says what to do. host/lagging_host.h carries that out, and tests/cluster/model/lagging.pml models it.
//
// 1. A standby is in the host list before it gets a byte, and is promoted only once the hosts listed before it know of it.
// 2. A primary's run starts shut, and a shut primary makes no commit and serves nobody.
// 3. It opens after a *roll call*: every host in the list and in --join has answered that it knows no later primary, or is lost.
// 4. News of a later term shuts a primary in memory, and it then steps down. A standby leaves that primary. Both pass the news on.
// 5. A promotion takes a roll call too. The operator may excuse a host's silence, but never a sign of a live primary.
// 6. A primary whose relay has not listened for a while is shut, and an excused silence lasts longer than that (host/lease.h).
//
// So a primary that opens has not been replaced, unless that happened after its roll call, or on a host that was called lost.
#pragma once

#include "protocol/host_list.h"
#include "protocol/host_record.h"
#include "protocol/roll_call.h"
#include "protocol/status.h"

namespace wharf::cluster {

struct HostOptions {
  Name name;  // empty for a command on a host where no relay has left its name
  std::string address;
  std::vector<std::string> join;
  Settings settings;
};

struct HostState {
  bool has_history = false;
  bool leads = false;  // it confirms alone, or would but for a quorum that it is to found
  bool is_open = false;
  Point last;
  std::optional<HostList> list;
  HostRecord record;
  std::optional<uint64_t> marked_version;  // as HostRecord::list_version, from outside the database's folder
  bool was_moved = false;                  // since it last led or followed
  Status status;                           // of its FixedNode
};

// In the order in which they are to be carried out.
struct HostActions {
  std::optional<Answer> step_down_for;
  bool awaits_first_round = false;    // of a roll call, so every answer that passes it is yet to be asked for
  bool has_passed_roll_call = false;  // so the run opens, and a quorum may be founded
  std::optional<HostList> list;       // to commit
  std::optional<uint64_t> list_version;  // to record and mark
};

// The stored list or else the hosts that an older release noted, with those that the operator has called lost since.
HostList known_hosts(const std::optional<HostList>& stored, const HostRecord& record, uint64_t term);

// Throws Refused unless the operator has removed every other host, so that none can be a primary too.
void check_may_leave(const HostState& state);

class HostMachine {
 public:
  explicit HostMachine(HostOptions options) : options_(std::move(options)) {}

  void hear(const Answer& answer);
  uint64_t known_term() const { return newest_.latest_term(); }
  // Of a host that leads: whether it must be shut at once, now that it has heard that answer. Only a roll call or a promotion opens it again.
  bool is_in_doubt(const HostState& state, const Answer& last) const;
  [[nodiscard]] HostActions step(const HostState& state, Time now);
  std::vector<std::string> addresses_to_ask(const HostState& state, Time now);
  static bool is_sure(const HostState& state);

  // For the status.
  std::vector<std::string> problems(const HostState& state, Time now) const;
  std::string obstacles(const HostState& state, Time now) const;  // to a roll call; empty if there is none

  // For a promotion's roll call. The first throws Refused for what no answer could change. The last says why the answers since that
  // time do not allow it, and is empty if they do.
  void check_may_be_promoted(const HostState& state, bool accepts_loss) const;
  std::set<std::string> other_addresses(const HostState& state) const;
  std::string objection(const HostState& state, bool accepts_loss, Time since) const;

  // Each of these gives the list to commit, or throws Refused.
  std::optional<HostList> admit(const HostState& state, const Name& standby);
  // With the term to begin. `term_min` comes from a clock, since the host may have missed other promotions.
  HostList promote(const HostState& state, uint64_t term_min, bool accepts_loss);
  HostList name_successor(const HostState& state, const Name& successor) const;  // once writers have stopped
  // The first is for an open primary, and the second for any other host.
  HostList remove(const HostState& state, const std::string& name_or_address) const;
  HostRecord remove_later(const HostState& state, const std::string& name_or_address) const;

  bool could_be_replaced(const HostList& list) const;  // since that names another host
  bool is_successor(const HostState& state) const;
  bool knows_of(const HostState& state, const std::string& name_or_address) const;

 private:
  const Answer* later_primary(const HostState& state, const HostList& list) const;
  std::vector<std::string> missing(const HostState& state, const HostList& list, Time since) const;
  bool passes_roll_call(const HostState& state, const HostList& list, Time now);
  HostList brought_up_to_date(const HostState& state, HostList list) const;
  void end_joining(const HostState& state, HostList& list);
  void check_is_removable(const HostState& state, const std::string& name_or_address) const;
  bool is_own(const std::string& address) const;
  bool joins_another() const;
  bool is_to_join(const std::string& address) const;

  HostOptions options_;
  std::map<Name, Answer> by_name_;  // the latest
  std::map<std::string, Answer> by_address_;
  Answer newest_;  // the first that told of the latest term
  bool has_stepped_ = false;
  std::optional<Time> all_answered_at_;
  std::optional<uint64_t> called_term_;  // for which this relay has passed a roll call, or made the promotion
  std::map<Name, uint64_t> listed_by_;   // a commit that has the entry, for each host that is joining
  Time ask_at_{};
};

}  // namespace wharf::cluster
