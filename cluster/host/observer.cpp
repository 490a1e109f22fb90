#include "host/observer.h"

namespace wharf::cluster {
namespace {

constexpr Time quiet_max = std::chrono::milliseconds(200);  // a few heartbeats

double seconds_in(Time time) {
  return std::chrono::duration<double>(time).count();
}

void describe_election(const Record& record, HostReport& report) {
  for (const Name& name : record.voters) report.voters.push_back(printable(name));
  for (const std::string& problem : record.election_problems()) report.problems.push_back(printable(problem));
}

}  // namespace

void Observer::look(Time now) {
  const Status status = relay_.node().status();
  const uint64_t own = engine_.confirmed().number;
  if (status.role == Role::primary) seen_at_.add(own, now);
  if (status.role == Role::standby && !status.has_parted) {
    seen_at_.add(own + status.lag, now);
    const Time* lacks_since = seen_at_.first_after(own);
    if (age_of_commit_after(own, now))
      complete_at_ = std::min(status.heard_at, lacks_since == nullptr ? now : *lacks_since);
    if (std::exchange(heard_at_, status.heard_at) != status.heard_at)
      engine_.note_primary(relay_.address_of(status.primary), own + status.lag);
  }
  for (const auto& [name, standby] : status.standbys) {
    if (!standby.has_parted) synced_[name] = standby.synced;
  }
}

// None for a commit from before this relay first looked.
std::optional<double> Observer::age_of_commit_after(uint64_t number, Time now) const {
  if (seen_at_.last_up_to(number) == nullptr) return std::nullopt;
  const Time* seen_at = seen_at_.first_after(number);
  return seen_at == nullptr ? 0 : seconds_in(now - *seen_at);
}

HostReport Observer::report(Time now) {
  look(now);
  const Status status = relay_.node().status();
  const Point confirmed = engine_.confirmed();
  const Point last = engine_.last();
  HostReport report{.database = engine_.database_id(),
                    .role = status.role == Role::primary ? "primary" : "standby",
                    .relay = "running",
                    .term = last.term,
                    .commit = confirmed.number,
                    .stored = last.number};
  if (status.role == Role::primary) {
    describe_primary(status, now, report);
  } else {
    describe_standby(status, now, report);
  }
  if (const Record* record = relay_.record()) {
    describe_election(*record, report);
    describe_writers(*record, status, report);
    if (status.role == Role::joining)
      report.problems.emplace_back(
          "this host must reach etcd and another member before it can lead or follow");
  }
  if (!status.trouble.empty()) report.problems.push_back(printable(status.trouble));
  for (const auto& [address, cause] : relay_.failures())
    report.problems.push_back(concat(address, ": ", cause));
  return report;
}

void Observer::describe_writers(const Record& record, const Status& status, HostReport& report) const {
  for (const auto& [name, peer] : record.peers) {
    if (record.may_write(name)) report.writers.push_back(printable(name));
  }
  report.forwards = status.forwards;
  if (status.role == Role::standby && record.may_write(relay_.options().name) && !status.forwards)
    report.problems.emplace_back("this host may write, but its commits do not reach the primary");
}

Condition Observer::condition(uint32_t mode, const std::string& disk_failure) const {
  Condition own{mode, !disk_failure.empty()};
  std::vector<std::string>& found = own.weaknesses;
  if (own.disk_fails) found.push_back("has a disk that takes no writes: " + disk_failure);
  const Record* record = relay_.record();
  if (record == nullptr) return own;
  const Status status = relay_.node().status();
  if (!status.sure) found.emplace_back("has not caught up since it started or lost its links");
  if (!status.reaches_etcd) found.emplace_back("cannot reach etcd");
  for (const auto& [name, peer] : record->peers) {
    if (name == relay_.options().name || peer.duty != Duty::vote) continue;
    const auto standby = status.standbys.find(name);
    if (!relay_.listens_to(name)) {
      found.push_back("is not linked to '" + name + "'");
    } else if (standby != status.standbys.end() && !standby->second.is_ready) {
      found.push_back("cannot count on '" + name + "', which has yet to sync what it lacks");
    }
  }
  return own;
}

void Observer::list_weaknesses(const Condition& own, HostReport& report) const {
  for (const std::string& weakness : own.weaknesses)
    report.problems.push_back(printable("this host " + weakness));
  const Record* record = relay_.record();
  if (record == nullptr) return;
  if (report.role != "primary" && record->voters.size() < 3)
    report.problems.emplace_back("the loss of one more voter would stop commits");
  for (const auto& [name, condition] : relay_.conditions()) {
    // Whoever may write that file can change the rows of the whole cluster.
    if (report.role == "primary" && record->may_write(name) && (condition.mode & ~own.mode & 0022) != 0)
      report.problems.push_back(printable(
          concat("'", name, "' may write, and more users can write its main file than the primary's")));
    if (!record->voters.contains(name)) continue;
    for (const std::string& weakness : condition.weaknesses)
      report.problems.push_back(printable(concat("'", name, "' ", weakness)));
  }
}

void Observer::describe_primary(const Status& status, Time now, HostReport& report) const {
  std::map<Name, std::string> addresses;
  if (const Record* record = relay_.record()) {
    for (const auto& [name, peer] : record->peers) addresses[name] = peer.address;
    addresses.erase(record->primary);
  } else {
    for (const auto& [name, standby] : status.standbys) addresses[name] = relay_.address_of(name);
    for (const ListedHost& host : lagging_.hosts().hosts) {
      if (!host.is_lost() && host.name != relay_.options().name) addresses.emplace(host.name, host.address);
    }
  }
  for (const auto& [name, address] : addresses) {
    StandbyReport& standby =
        report.standbys.emplace_back(StandbyReport{printable(name), printable(address), "away"});
    if (const auto found = status.standbys.find(name); found != status.standbys.end()) {
      standby.state = found->second.has_parted   ? "parted"
                      : found->second.needs_copy ? "copying"
                                                 : "following";
      if (found->second.needs_copy) standby.copied = engine_.share_sent_to(name);
    }
    const auto synced = synced_.find(name);
    if (synced == synced_.end() || standby.state == "parted") continue;
    standby.lag_commits = report.commit - std::min(report.commit, synced->second);
    standby.lag_seconds = age_of_commit_after(synced->second, now);
  }
}

// Without a link it cannot know what it lacks, so its lag is then the age of what it has.
void Observer::describe_standby(const Status& status, Time now, HostReport& report) const {
  StandbyReport& own = report.primary;
  own.state = "away";
  if (complete_at_) own.lag_seconds = seconds_in(now - *complete_at_);
  if (status.role != Role::standby) return;
  own.name = status.primary;
  own.address = printable(relay_.address_of(status.primary));
  if (status.has_parted) {
    own.state = "parted";
    own.lag_seconds.reset();
    return;
  }
  if (own.address.empty()) return;  // it has lost its link, and nobody else has been elected
  own.state = status.needs_copy ? "copying" : "following";
  own.lag_commits = status.lag;
  if (now - status.heard_at < quiet_max) own.lag_seconds = age_of_commit_after(report.commit, now);
  if (status.needs_copy) own.copied = engine_.share_received();
}

}  // namespace wharf::cluster
