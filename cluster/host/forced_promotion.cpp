#include "host/forced_promotion.h"

#include <nlohmann/json.hpp>

#include "host/fork.h"
#include "host/glance.h"
#include "host/inquiry.h"
#include "host/service.h"
#include "net/record_json.h"

namespace wharf::cluster {
namespace {

constexpr Time election_wait = std::chrono::seconds(3);

struct Peers {
  std::map<Name, Greeting> greetings;  // with only `has_primary` and `last_term`
  std::optional<Record> record;        // the last that the relay was given
};

std::string order_relay(const Target& target, const char* request) {
  const AdminAnswer answer = ask_relay(StateDirectory(target.database), request, target.timeout);
  if (!answer.text) fail(Errc::busy, target.database.string(), "its relay did not answer; try again");
  return text_of_answer(*answer.text);
}

// The relay greets them, since a command may not reach what that does.
Peers ask_for_peers(const Target& target) {
  const auto json = nlohmann::json::parse(order_relay(target, order::greet_peers));
  Peers peers;
  for (const nlohmann::json& each : json.at("greetings"))
    peers.greetings[each.at("name")] = {.has_primary = each.at("has_primary"), .last_term = each.at("epoch")};
  if (json.contains("record")) peers.record = decode_record(json.at("record").get<std::string>());
  return peers;
}

void check_none_has_a_primary(const std::map<Name, Greeting>& greetings) {
  for (const auto& [name, greeting] : greetings) {
    if (greeting.has_primary)
      throw Refused(
          "'" + name +
          "' still has a primary, and may be confirming commits. If the cluster can still elect one, use "
          "`wharf cluster switch`. Otherwise stop or restart the other hosts' relays first");
  }
}

// Voters change only in a term whose first commit one of the old voters has.
bool have_all_stopped(const Record& record, const Name& self, const std::map<Name, Greeting>& greetings) {
  return std::ranges::all_of(record.voters, [&](const Name& voter) {
    const auto found = greetings.find(voter);
    if (found == greetings.end()) return voter == self;
    return found->second.last_term != 0 && found->second.last_term <= record.opened.term;
  });
}

bool has_lost_data(Etcd& etcd, const Peers& peers, const std::map<Name, Greeting>& greetings,
                   uint64_t own_term) {
  const std::optional<StoredRecord> stored = etcd.find();
  if (!stored) return true;
  const Record& found = stored->record;
  const auto is_ahead = [&](const auto& each) { return each.second.last_term > found.term; };
  return own_term > found.term || std::ranges::any_of(greetings, is_ahead) ||
         (peers.record && (peers.record->term > found.term || peers.record->runs > found.runs));
}

bool elects(const Record& record) {
  return !record.primary.empty() || !record.winners().empty();
}

[[noreturn]] void refuse_beside_election() {
  throw Refused("the cluster can still elect a primary, and lose nothing; use `wharf cluster switch`");
}

// This host may only be cut off from the others. If they can elect a primary, etcd shows it. Gives the last term's first commit.
Point check_nobody_is_elected(const Target& target, Etcd& etcd) {
  Point opened;
  etcd.update([&](Record& record) {
    if (elects(record)) record.raise_term();
    opened = record.opened;
  });
  if (await_record({target.database, election_wait}, etcd, elects)) refuse_beside_election();
  return opened;
}

void check_may_lead(const Target& target) {
  const HostReport report = report_on(target, 0);
  if (report.relay != "running")
    throw Refused("this host's relay must be running, so that it can tell whether there is still a primary");
  if (report.primary.state != "away" && report.primary.state != "parted" && report.role != "primary")
    throw Refused("the primary '" + report.primary.name + "' is still there; use `wharf cluster switch`");
  if (!has_database_at(target.database) || glance_at_peer(target.database).is_half_copied)
    fail(Errc::invalid_argument, target.database.string(),
         "has no whole copy, so it cannot become the primary");
}

std::string await_office(const Target& target, const Enrolment& enrolment) {
  Etcd etcd = enrolment.client();
  if (!await_record(target, etcd, [&](const Record& record) { return is_led_by(record, enrolment.name); }))
    return "This host is the cluster's only member now. Start its relay anew to make it the primary.";
  return "This host is the cluster's only member now. It is the primary, and takes commits once a second "
         "host "
         "has joined, or after `wharf cluster leave`.";
}

std::string announce_fork(const Target& target, const Enrolment& forked) {
  return await_office(target, forked) + " Since etcd had lost its data, the database has the new id " +
         forked.database + ". Give each other host an empty folder, and take a new full backup.";
}

}  // namespace

std::string greet_peers(const Relay& relay, const std::function<void()>& meanwhile) {
  const RelayOptions& options = relay.options();
  std::set<std::string> addresses(options.join.begin(), options.join.end());
  std::set<std::string> removed;
  nlohmann::json json{{"greetings", nlohmann::json::array()}};
  if (const Record* record = relay.record(); record != nullptr && !record->peers.empty()) {
    removed = addresses;
    for (const auto& [name, peer] : record->peers) {
      addresses.insert(peer.address);
      removed.erase(peer.address);
    }
    json["record"] = encode_record(*record);
  }
  addresses.erase(options.address);
  for (auto [address, theirs] : greet_before_promotion(options, addresses, removed, meanwhile)) {
    // A relay that has yet to take up etcd also tells of terms that it has only heard of.
    if (theirs.etcd.empty()) theirs.last_term = theirs.standing.number == 0 ? 0 : theirs.standing.term;
    if (theirs.from == options.name) continue;
    json["greetings"].push_back(
        {{"name", theirs.from}, {"has_primary", theirs.has_primary}, {"epoch", theirs.last_term}});
  }
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string force_promotion(const Target& target, const Enrolment& enrolment) {
  if (const std::optional<Enrolment> forked = finish_interrupted_fork(target.database, enrolment))
    return announce_fork(target, *forked);
  check_may_lead(target);
  const Peers peers = ask_for_peers(target);
  const uint64_t own_term = glance_at_peer(target.database).term;
  Etcd etcd = enrolment.client();
  const std::map<Name, Greeting>& greetings = peers.greetings;
  const bool is_lost = has_lost_data(etcd, peers, greetings, own_term);
  check_none_has_a_primary(greetings);  // before the call for an election, which would stop that primary
  std::optional<Point> opened;
  if (!is_lost) {
    opened = check_nobody_is_elected(target, etcd);
    check_none_has_a_primary(ask_for_peers(target).greetings);
  }
  if (is_lost && !(peers.record && have_all_stopped(*peers.record, enrolment.name, greetings))) {
    etcd.check_takes_changes();
    return announce_fork(
        target, fork_database(target.database, enrolment, [&] { order_relay(target, order::step_aside); }));
  }
  seize(enrolment, own_term, peers.record.value_or(Record()), [&](const Record& record) {
    if (opened && (elects(record) || record.opened != *opened)) refuse_beside_election();
  });
  return await_office(target, enrolment) + " Restart any other relay that does not join by itself.";
}

}  // namespace wharf::cluster
