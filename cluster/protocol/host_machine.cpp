#include "protocol/host_machine.h"

#include <algorithm>

namespace wharf::cluster {
namespace {

using State = ListedHost::State;

constexpr int heartbeats_between_looks = 20;  // of a primary that only watches for a rival

std::string joined(const std::vector<std::string>& words) {
  std::string text;
  for (const std::string& word : words) text += (text.empty() ? "" : ", ") + word;
  return text;
}

HostList hosts_of(const HostState& state) {
  return known_hosts(state.list, state.record, state.last.term);
}

HostList changed(HostList list) {
  ++list.changes;
  return list;
}

std::optional<uint64_t> version_had(const HostState& state) {
  return std::max(state.record.list_version, state.marked_version);
}

bool was_put_back(const HostState& state) {
  return version_had(state) > hosts_of(state).version();
}

// Why an answer does not show that its host knows no later primary. Empty if it does. A host that could have been promoted
// must also be sure, or it may have forgotten that it was.
std::string flaw_in(const Answer& answer, const HostState& state, const HostList& list) {
  const Standing& theirs = answer.standing;
  const bool is_stranger = list.is_stored() && !list.has_peer(answer.from);
  if (answer.is_in_quorum) return "is in a quorum of this database";
  if (theirs.leads) return "has yet to step down";
  if (answer.known_term > state.last.term) return "has heard of a later primary";
  if (answer.has_primary && !state.is_open && theirs.term == state.last.term)
    return "follows another copy of this primary";  // since a shut one serves nobody
  if (!theirs.is_sure && !is_stranger) return "has an empty disk, or one that may have been put back";
  const bool is_behind =
      theirs.term == state.last.term ? theirs.number <= state.last.number : list.has_replaced(theirs.term);
  return is_behind ? "" : "has commits that this host lacks";
}

// A relay may have been left running after its quorum had ended, and the database gone on without it.
bool shows_live_quorum(const Answer& answer, const HostList& list) {
  return answer.is_in_quorum &&
         (answer.has_primary || answer.known_term == 0 || !list.has_replaced(answer.known_term));
}

// A primary that is shut may open at any moment, unless it was replaced.
std::string sign_of_primary(const Answer& answer, const HostState& state, const HostList& list) {
  const Standing& theirs = answer.standing;
  const std::string who = "'" + answer.from + "'";
  if (shows_live_quorum(answer, list))
    return who + " is in a quorum of this database, which this host can join";
  const bool was_replaced = answer.known_term > theirs.term || list.has_replaced(theirs.term);
  if (theirs.leads && (theirs.is_open || !was_replaced))
    return "the primary " + who + " is still there; run `wharf cluster demote` on it first";
  if (answer.has_primary && !state.status.standbys.contains(answer.from))
    return who +
           " still hears a primary, or is being promoted; run `wharf cluster demote` on that primary first";
  return {};
}

}  // namespace

void check_may_leave(const HostState& state) {
  if (was_put_back(state))
    throw Refused(
        "this host's files are older than some that it has had, so they may not list every host; start its "
        "relay with all of them in --join, and see `wharf cluster status`");
  std::vector<std::string> others;
  for (const ListedHost& host : hosts_of(state).hosts) {
    if (!host.is_lost() && host.state != State::primary && host.name != state.record.name)
      others.push_back(host.name);
  }
  if (!others.empty())
    throw Refused("only a cluster's last host can leave it, and these may have been promoted: " +
                  joined(others) + ". If they were not, run `wharf cluster remove` here for each");
}

HostList known_hosts(const std::optional<HostList>& stored, const HostRecord& record, uint64_t term) {
  HostList list = stored.value_or(HostList{.term = term, .past = {}, .hosts = {}});
  if (!stored) {
    for (const auto& [name, address] : record.old_hosts) list.hosts.push_back({name, address});
    for (const uint64_t each : std::set(record.old_terms.begin(), record.old_terms.end()))
      list.add_past(each);
  }
  if (record.lost_in_version != list.version()) return list;
  for (const std::string& each : record.lost) list.mark_lost(each);
  return list;
}

void HostMachine::hear(const Answer& answer) {
  if (answer.from != options_.name || answer.standing.leads) by_name_[answer.from] = answer;
  if (!answer.dialled.empty()) by_address_[answer.dialled] = answer;
  if (answer.latest_term() > known_term()) newest_ = answer;
}

bool HostMachine::is_in_doubt(const HostState& state, const Answer& last) const {
  const HostList list = hosts_of(state);
  return later_primary(state, list) != nullptr || shows_live_quorum(last, list);
}

HostActions HostMachine::step(const HostState& state, Time now) {
  has_stepped_ = true;
  HostActions actions;
  HostList list = hosts_of(state);
  // Only an open primary lets a standby follow, so whatever this host had before no longer matters.
  if (state.status.role == Role::standby || (state.leads && state.is_open))
    actions.list_version = state.has_history ? list.version() : 0;
  if (!state.leads) return actions;
  if (const Answer* rival = later_primary(state, list))
    return {.step_down_for = *rival, .list = {}, .list_version = {}};
  actions.awaits_first_round = !all_answered_at_;
  actions.has_passed_roll_call = passes_roll_call(state, list, now);
  if (actions.has_passed_roll_call) called_term_ = state.last.term;
  if (!state.is_open) return actions;
  list = brought_up_to_date(state, std::move(list));
  end_joining(state, list);
  if (list != state.list) actions.list = changed(std::move(list));
  return actions;
}

// Terms come from clocks, which may be wrong. So a host that has just returned also gives way to a primary of an earlier one,
// unless it knows that it took that one's place.
const Answer* HostMachine::later_primary(const HostState& state, const HostList& list) const {
  const uint64_t own = state.last.term;
  if (known_term() > own) return &newest_;
  for (const auto& [name, answer] : by_name_) {
    const Standing& theirs = answer.standing;
    if (name == options_.name && state.is_open && !theirs.is_open)
      continue;  // a copy of this host, which gives way
    if (theirs.leads && !list.has_replaced(theirs.term) && (theirs.term == own || called_term_ != own))
      return &answer;
  }
  return nullptr;
}

// Each host that has given no sound answer since that time, by its name or else its address, and any flaw in its answer.
std::vector<std::string> HostMachine::missing(const HostState& state, const HostList& list,
                                              Time since) const {
  std::vector<std::string> found;
  const auto judge = [&](const std::string& who, const auto& answers) {
    const auto answer = answers.find(who);
    if (answer == answers.end() || answer->second.asked_at < since) {
      found.push_back(who);
    } else if (const std::string flaw = flaw_in(answer->second, state, list); !flaw.empty()) {
      found.push_back(who + " (which " + flaw + ")");
    }
  };
  const auto is_other = [&](const ListedHost& host) { return host.name != options_.name; };
  for (const ListedHost& host : list.hosts) {
    if (is_other(host) && !host.is_lost()) judge(host.name, by_name_);
  }
  // Even a list that names nobody proves nothing, since the whole machine may have been put back to when it was made.
  for (const std::string& address : options_.join) {
    if (!is_own(address) && std::ranges::count(list.hosts, address, &ListedHost::address) == 0)
      judge(address, by_address_);
  }
  return found;
}

std::string HostMachine::obstacles(const HostState& state, Time now) const {
  const HostList list = hosts_of(state);
  if (was_put_back(state)) return "its files are older than some that it has had";
  if (!list.is_stored() && list.hosts.empty() && !joins_another())
    return "its files are from before release 0.8 and name no other host, so give its relay --join";
  const Time since = now - options_.settings.link_timeout;
  if (const std::vector<std::string> names = missing(state, list, since); !names.empty())
    return "it waits for " + joined(names);
  for (const auto& [name, answer] : by_name_) {
    if (answer.asked_at >= since && shows_live_quorum(answer, list))
      return "'" + name + "' is in a quorum of this database";
  }
  return {};
}

// A host may be promoted after it has answered, while another is awaited. So all answer again once the last has.
bool HostMachine::passes_roll_call(const HostState& state, const HostList& list, Time now) {
  if (!obstacles(state, now).empty()) {
    all_answered_at_.reset();
    return false;
  }
  if (!all_answered_at_) all_answered_at_ = now;
  if (!missing(state, list, *all_answered_at_).empty()) return false;
  all_answered_at_.reset();
  return true;
}

std::vector<std::string> HostMachine::addresses_to_ask(const HostState& state, Time now) {
  if (!state.leads || now < ask_at_) return {};
  const bool is_awaited = !state.is_open || state.record.seeks_quorum;
  ask_at_ = now + options_.settings.heartbeat * (is_awaited ? 1 : heartbeats_between_looks);
  const std::set<std::string> addresses = other_addresses(state);
  return {addresses.begin(), addresses.end()};
}

std::set<std::string> HostMachine::other_addresses(const HostState& state) const {
  std::set addresses(options_.join.begin(), options_.join.end());
  for (const ListedHost& host : hosts_of(state).hosts) {
    if (host.name != options_.name && !host.address.empty() && !host.is_lost())
      addresses.insert(host.address);
  }
  addresses.erase(options_.address);
  return addresses;
}

bool HostMachine::is_sure(const HostState& state) {
  return state.has_history && version_had(state) && !was_put_back(state) && !state.was_moved;
}

bool HostMachine::is_own(const std::string& address) const {
  const auto answer = by_address_.find(address);
  return address == options_.address || (answer != by_address_.end() && answer->second.from == options_.name);
}

bool HostMachine::joins_another() const {
  return !std::ranges::all_of(options_.join, [&](const std::string& address) { return is_own(address); });
}

bool HostMachine::is_to_join(const std::string& address) const {
  return std::ranges::count(options_.join, address) != 0;
}

// A host is listed under its address in --join if it has one, so that to remove the host ends the wait for that too.
HostList HostMachine::brought_up_to_date(const HostState& state, HostList list) const {
  if (options_.name.empty()) return list;
  if (list.find(options_.name) == nullptr) list.hosts.push_back({options_.name, options_.address});
  for (const auto& [name, answer] : by_name_) {
    if (!list.is_stored() && list.find(name) == nullptr && answer.standing.term != 0)
      list.hosts.push_back({name, answer.address});
    if (called_term_ == state.last.term && !answer.standing.leads && !list.has_replaced(answer.standing.term))
      list.add_past(answer.standing.term);
  }
  for (ListedHost& host : list.hosts) {
    if (host.name == options_.name) {
      host.state = State::primary;
    } else if (host.state == State::primary || host.state == State::successor) {
      host.state = State::standby;
    }
    // A command in the relay's place takes no step, and does not know --join.
    if (!has_stepped_ || host.is_lost() || host.address.empty() || is_to_join(host.address)) continue;
    if (host.name == options_.name) host.address = options_.address;
    for (const auto& [address, answer] : by_address_) {
      if (answer.from == host.name && is_to_join(address)) host.address = address;
    }
  }
  return list;
}

void HostMachine::end_joining(const HostState& state, HostList& list) {
  std::map<Name, uint64_t> listed_by;
  for (ListedHost& host : list.hosts) {
    if (host.state != State::joining) continue;
    const uint64_t number = listed_by_.try_emplace(host.name, state.last.number).first->second;
    listed_by[host.name] = number;
    const auto knows = [&](const Name& name) {
      const auto standby = state.status.standbys.find(name);
      return standby != state.status.standbys.end() && standby->second.synced >= number;
    };
    if (std::ranges::all_of(list.unaware_of(host.name), knows)) host.state = State::standby;
  }
  listed_by_ = std::move(listed_by);
}

std::vector<std::string> HostMachine::problems(const HostState& state, Time now) const {
  std::vector<std::string> found;
  if (state.leads && !state.is_open) {
    const std::string cause = obstacles(state, now);
    found.push_back(
        "this host may have been replaced, and neither answers nor commits yet: " +
        (cause.empty() ? "it is asking the other hosts" : cause) +
        ". For a host that is lost, run `wharf cluster remove` here with that name or address. If "
        "none was promoted, `wharf cluster promote --accept-loss` here goes on without them for now");
  }
  const HostList list = hosts_of(state);
  for (const ListedHost& host : list.hosts) {
    const std::vector<Name> unaware = list.unaware_of(host.name);
    if (!unaware.empty() && (state.leads || host.name == options_.name))
      found.push_back("'" + host.name +
                      "' cannot be promoted until these have caught up or are removed: " + joined(unaware));
  }
  if (!state.leads && state.has_history && !is_sure(state))
    found.emplace_back(
        "this host's files may have been put back, so its answers count only once it has followed");
  return found;
}

std::optional<HostList> HostMachine::admit(const HostState& state, const Name& standby) {
  HostList list = hosts_of(state);
  if (!state.leads || !state.is_open) throw Refused("the primary has stepped down, and takes no new standby");
  list = brought_up_to_date(state, std::move(list));
  const std::string& address = by_name_.at(standby).address;
  if (!list.has_peer(standby)) {
    std::erase_if(list.hosts, [&](const ListedHost& host) { return host.name == standby; });
    list.hosts.push_back({standby, address, State::joining});
    if (list.unaware_of(standby).empty()) list.hosts.back().state = State::standby;
    listed_by_.erase(standby);
    ask_at_ = {};  // to learn its address in --join
  }
  if (std::string& listed = list.find(standby)->address; !listed.empty() && !is_to_join(listed))
    listed = address;
  list = brought_up_to_date(state, std::move(list));
  return list == state.list ? std::nullopt : std::optional(changed(std::move(list)));
}

bool HostMachine::could_be_replaced(const HostList& list) const {
  return !list.is_stored() || std::ranges::any_of(list.hosts, [&](const ListedHost& host) {
    return !host.is_lost() && host.state != State::primary && host.name != options_.name;
  });
}

bool HostMachine::is_successor(const HostState& state) const {
  const ListedHost* own = state.list ? state.list->find(options_.name) : nullptr;
  return own != nullptr && own->state == State::successor && is_sure(state) &&
         known_term() <= state.last.term;
}

// A switch may have been called off while the successor was away, or any other host promoted, and its files would not show that.
std::string HostMachine::objection(const HostState& state, bool accepts_loss, Time since) const {
  const HostList list = hosts_of(state);
  for (const auto& [name, answer] : by_name_) {
    if (answer.asked_at < since) continue;
    if (std::string sign = sign_of_primary(answer, state, list); !sign.empty()) return sign;
  }
  if (accepts_loss) return {};
  // A successor is sure of its files, so they list every host that could have been promoted.
  for (const ListedHost& host : list.hosts) {
    if (host.name == options_.name || host.is_lost()) continue;
    const auto found = by_name_.find(host.name);
    const bool is_silent = found == by_name_.end() || found->second.asked_at < since;
    const std::string flaw = is_silent ? "does not answer" : flaw_in(found->second, state, list);
    if (flaw.empty()) continue;
    return "'" + host.name + "' does not confirm that it is still a standby, since it " + flaw +
           ". So it may have commits that this host lacks. Start its relay, or give --accept-loss, which "
           "loses "
           "nothing if no host was promoted since";
  }
  return {};
}

bool HostMachine::knows_of(const HostState& state, const std::string& name_or_address) const {
  const auto is_meant = [&](const ListedHost& host) {
    return !name_or_address.empty() && (host.name == name_or_address || host.address == name_or_address);
  };
  // A command in the relay's place does not know --join.
  return std::ranges::any_of(hosts_of(state).hosts, is_meant) || is_to_join(name_or_address) ||
         (options_.join.empty() && name_or_address.find(':') != std::string::npos);
}

void HostMachine::check_may_be_promoted(const HostState& state, bool accepts_loss) const {
  if (!accepts_loss && !is_successor(state))
    throw Refused(
        "any commit that has not reached this host would be lost; if you accept that, give --accept-loss. To "
        "lose nothing, run `wharf cluster demote --to` with this host's name on the primary first");
  const HostList list = hosts_of(state);
  if (was_put_back(state) && !joins_another())
    throw Refused(
        "this host's files are older than some that it has had, so they may not list every host; start its "
        "relay with all of them in --join, and try again");
  if (state.leads || !list.is_stored() || list.hosts.empty()) return;
  if (options_.name.empty())
    throw Refused("this host has no record of its name; start its relay, and try again");
  if (!list.has_peer(options_.name))
    throw Refused("'" + options_.name +
                  "' is not among the database's hosts, so no primary would ask it whether it was promoted; "
                  "start its relay under the name that it had, or let it follow the primary first");
  if (const std::vector<Name> unaware = list.unaware_of(options_.name); !unaware.empty())
    throw Refused(
        "these may not know of this host, and so would not ask it if they were promoted too: " +
        joined(unaware) +
        ". Promote one of them, or else run `wharf cluster remove` here for each; they can join again");
}

HostList HostMachine::promote(const HostState& state, uint64_t term_min, bool accepts_loss) {
  check_may_be_promoted(state, accepts_loss);
  HostList list = brought_up_to_date(state, hosts_of(state));
  list.term = std::max({term_min, list.version() + 1, version_had(state).value_or(0) + 1, known_term() + 1});
  list.changes = 1;
  list.add_past(state.last.term);
  for (const auto& [name, answer] : by_name_) list.add_past(answer.standing.term);
  list.add_past(known_term());
  called_term_ = list.term;
  ask_at_ = {};
  return list;
}

HostList HostMachine::name_successor(const HostState& state, const Name& successor) const {
  if (!state.leads) throw Refused("this host is not the primary");
  if (!state.is_open) throw Refused("this host may have been replaced, so it cannot name a successor");
  HostList list = hosts_of(state);
  ListedHost* host = list.find(successor);
  const auto standby = state.status.standbys.find(successor);
  if (host == nullptr || host->state != State::standby || standby == state.status.standbys.end() ||
      standby->second.needs_copy || standby->second.has_parted)
    throw Refused("'" + successor + "' is no standby that follows this host's relay and can be promoted");
  host->state = State::successor;
  return changed(std::move(list));
}

void HostMachine::check_is_removable(const HostState& state, const std::string& name_or_address) const {
  HostList list = hosts_of(state);
  if (!state.leads && list.unaware_of(options_.name).empty())
    throw Refused("this host is not the primary; remove the standby there");
  list.mark_lost(name_or_address);
  for (const ListedHost& host : list.hosts) {
    if (host.is_lost() && !host.name.empty() && host.name == options_.name)
      throw Refused("'" + name_or_address + "' is this host");
    if (host.is_lost() && state.status.standbys.contains(host.name))
      throw Refused("'" + host.name + "' still has a link to this host; stop its relay first");
  }
}

HostList HostMachine::remove(const HostState& state, const std::string& name_or_address) const {
  check_is_removable(state, name_or_address);
  HostList list = brought_up_to_date(state, hosts_of(state));
  list.mark_lost(name_or_address);
  return changed(std::move(list));
}

HostRecord HostMachine::remove_later(const HostState& state, const std::string& name_or_address) const {
  check_is_removable(state, name_or_address);
  HostRecord record = state.record;
  const uint64_t version = hosts_of(state).version();
  if (std::exchange(record.lost_in_version, version) != version) record.lost.clear();
  record.lost.insert(name_or_address);
  return record;
}

}  // namespace wharf::cluster
