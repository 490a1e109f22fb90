#include "protocol/record.h"

namespace wharf::cluster {
namespace {

constexpr size_t name_bytes_max = 64;
constexpr const char* name_letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-";

Peer& peer_of(Record& record, const Name& name) {
  const auto found = record.peers.find(name);
  if (found == record.peers.end()) throw Refused("the cluster has no member named '" + name + "'");
  return found->second;
}

void check_address_is_free(const Record& record, const std::string& address) {
  for (const auto& [other, peer] : record.peers) {
    if (peer.address == address)
      throw Refused(std::string(address).append(" is already the address of '").append(other) + "'");
  }
}

void check_another_may_vote(const Record& record, const Name& name) {
  const auto stays = [&](const auto& each) { return each.first != name && each.second.duty == Duty::vote; };
  if (std::ranges::none_of(record.peers, stays))
    throw Refused("'" + name + "' is the last member that may vote; add another first");
}

bool most_lack_logs(const Record& record) {
  return most_of(record.voters, [&](const Name& name) {
    return record.reports.contains(name) && record.reports_empty_disk(name);
  });
}

// Whether the other voters are no quorum, so that these share a host with every commit's, or two hosts if that is asked for.
bool meets_every_quorum(const Record& record, const Names& sure, const Names& uncounted) {
  const size_t voters = record.voters.size();
  const auto is_other = [&](const Name& name) { return !sure.contains(name) && !uncounted.contains(name); };
  const size_t others = std::ranges::count_if(record.voters, is_other);
  return others + (record.asks_extra_report(voters) ? 1 : 0) < majority_of(voters);
}

// The reports of all the voters include a whole quorum, of which somebody has not forgotten. Failing that, the sure
// ones count if there are enough.
// The last primary is enough if it is sure, since it synced each commit before that was confirmed.
Names counted_reports(const Record& record, const Names& uncounted) {
  Names all;
  Names sure;
  size_t empty = 0;
  for (const auto& [name, report] : record.reports) {
    all.insert(name);
    if (report.sure || record.peers.at(name).vouched) sure.insert(name);
    if (record.reports_empty_disk(name) && report.lost_end == Point()) ++empty;
  }
  const size_t majority = majority_of(record.voters.size());
  if (all == record.voters && empty < majority) return all;
  if (meets_every_quorum(record, sure, uncounted)) return sure;
  if (const auto last = record.reports.find(record.opener); last != record.reports.end() && last->second.sure)
    return sure;
  return {};
}

}  // namespace

void check_name(const Name& name) {
  if (name.empty() || name.size() > name_bytes_max || name.find_first_not_of(name_letters) != Name::npos)
    throw Refused("a member's name is 1 to 64 letters, digits, dots, hyphens or underscores");
}

void Record::begin_run(const Name& name) {
  Peer& peer = peers.at(name);
  peer.run = ++runs;
  peer.vouched = false;
  reports.erase(name);
}

void Record::raise_term() {
  ++term;
  reports.clear();
  primary.clear();
  next_voters = voters;
}

// Four or six hosts can afford that, and so outvote one that was restored with its memory. Five that are down to four voters cannot,
// since they must outlast a second loss.
bool Record::asks_extra_report(size_t voter_count) const {
  const auto may_vote = [](const auto& peer) { return peer.second.duty == Duty::vote; };
  return voter_count > 2 && voter_count % 2 == 0 && std::ranges::count_if(peers, may_vote) % 2 == 0;
}

Names Record::winners(const Names& uncounted) const {
  Names names = counted_reports(*this, uncounted);
  auto best = opened.rank();  // a log that ends before this has certainly lost commits
  for (const Name& name : names) best = std::max(best, reports.at(name).last.rank());
  // The other logs then lack a quorum's word, and a witness stands in for the log that it has lost.
  if (most_lack_logs(*this)) {
    for (const Name& name : names) best = std::max(best, reports.at(name).lost_end.rank());
  }
  std::erase_if(names, [&](const Name& name) { return reports.at(name).last.rank() < best; });
  return names;
}

// A relay's record has no voters until etcd has answered.
std::vector<std::string> Record::election_problems() const {
  if (voters.empty() || !primary.empty() || !winners().empty()) return {};
  std::string missing;
  std::string unsure;
  std::string empty;
  for (const Name& name : voters) {
    const auto found = reports.find(name);
    if (found != reports.end() && (found->second.sure || peers.at(name).vouched)) continue;
    std::string& list = found == reports.end() ? missing : reports_empty_disk(name) ? empty : unsure;
    list += (list.empty() ? "" : ", ") + name;
  }
  std::vector<std::string> problems;
  if (!empty.empty()) problems.push_back("these have empty disks: " + empty);
  problems.push_back(missing.empty()
                         ? "too many voters have lost commits to elect one; see `wharf cluster promote`"
                         : "the election waits for " + missing);
  if (!missing.empty() && !unsure.empty())
    problems.push_back("these have restarted, and count only if you vouch for their disks: " + unsure);
  return problems;
}

bool Record::reports_empty_disk(const Name& name) const {
  return reports.at(name).last.number == 0 && opened.number != 0;
}

void Record::name_primary(const Name& name) {
  primary = name;
  reports.clear();
  preferred.clear();
  if (!next_voters.contains(name)) next_voters = voters;
}

void Record::open(const Point& first) {
  opened = first;
  opener = primary;
  voters = next_voters;
  for (auto& [name, peer] : peers) peer.vouched = false;
}

bool Record::may_write(const Name& name) const {
  return (writers.contains(every_host) || writers.contains(name)) && peers.contains(name);
}

bool Record::has_route(const Name& name) const {
  return may_write(name) || (past_writers.contains(name) && peers.contains(name));
}

bool Record::may_lead(const Name& name) const {
  return voters.contains(name) && peers.contains(name) && peers.at(name).duty == Duty::vote;
}

Record Record::found(const Name& name, const std::string& address, const Point& last) {
  Record record{.opened = last, .voters = {name}, .term = last.term};
  record.add(name, address);
  record.raise_term();
  return record;
}

void Record::add(const Name& name, const std::string& address, Duty duty) {
  check_name(name);
  if (peers.contains(name)) throw Refused("the cluster already has a member named '" + name + "'");
  check_address_is_free(*this, address);
  peers[name] = {.address = address, .duty = duty};
  removed.erase(name);
}

// Another member may still be listed at that address, since hosts can trade them. A greeting names whom it is for.
void Record::move(const Name& name, const std::string& address, Duty duty) {
  Peer& peer = peer_of(*this, name);
  if (duty != Duty::vote) check_another_may_vote(*this, name);
  peer.address = address;
  if (peer.duty != Duty::leave) peer.duty = duty;
}

void Record::remove(const Name& name) {
  Peer& peer = peer_of(*this, name);
  check_another_may_vote(*this, name);
  peer.duty = Duty::leave;
  removed.insert(name);
  if (may_write(name)) past_writers.insert(name);
  writers.erase(name);
  if (preferred == name) preferred.clear();
}

void Record::switch_to(const Name& name) {
  peer_of(*this, name);
  if (!may_lead(name))
    throw Refused("'" + name + "' is not a voter, or is leaving, so it cannot become the primary");
  preferred = name == primary ? Name() : name;
}

void Record::vouch_for(const Name& name) {
  Peer& peer = peer_of(*this, name);
  if (!reports.contains(name)) throw Refused("'" + name + "' is not waiting in an election");
  if (reports_empty_disk(name))
    throw Refused("'" + name + "' has an empty disk, so it has lost commits; see `wharf cluster promote`");
  peer.vouched = true;
}

void Record::allow_writes(const Names& names) {
  for (const Name& name : names) peer_of(*this, name);
  if (names.empty()) writers = {every_host};
  if (!writers.contains(every_host)) writers.insert(names.begin(), names.end());
}

void Record::deny_writes(const Names& names) {
  for (const Name& name : names) peer_of(*this, name);
  Names left;
  for (const auto& [name, peer] : peers) {
    if (may_write(name)) (names.empty() || names.contains(name) ? past_writers : left).insert(name);
  }
  writers = std::move(left);
}

}  // namespace wharf::cluster
