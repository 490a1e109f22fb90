#include "host/commands.h"

#include <fmt/ranges.h>

#include <thread>

#include "api/state.h"
#include "base/scope_exit.h"
#include "files/quorum_file.h"
#include "host/forced_promotion.h"
#include "host/glance.h"
#include "host/promotion_roll_call.h"
#include "host/service.h"

namespace wharf::cluster {
namespace {

constexpr Time status_wait_max = std::chrono::seconds(2);

// None if the cluster's standbys may lag.
std::optional<Enrolment> enrolment_of(const Target& target) {
  std::optional<Enrolment> enrolment = Enrolment::read(StateDirectory(target.database));
  if (enrolment && !enrolment->database.empty()) return enrolment;
  if (has_database_at(target.database) && glance_at_peer(target.database).by_quorum)
    throw Refused("this host does not know where etcd is; start its relay with --etcd");
  return std::nullopt;
}

Etcd etcd_of(const Target& target) {
  const std::optional<Enrolment> enrolment = enrolment_of(target);
  if (!enrolment) throw Refused("this cluster has no etcd; move its primary with `demote` and `promote`");
  return enrolment->client();
}

// Has the relay do it or, if there is none, takes its place and calls `work`.
std::string carry_out(const Target& target, const std::string& request,
                      const std::function<std::string(LaggingHost&)>& work) {
  const std::string path = target.database;
  StateDirectory state_dir(target.database);
  for (const Time deadline = steady_now() + target.timeout;; std::this_thread::sleep_for(Settings().tick())) {
    const AdminAnswer answer = ask_relay(state_dir, request, target.timeout);
    if (answer.text) return text_of_answer(*answer.text);
    if (answer.has_relay)
      fail(Errc::outcome_unknown, path,
           "its relay did not answer, so the command may or may not have taken effect; ",
           "stop the relay, and try again");
    glance_at_peer(target.database);
    if (state_dir.try_lock()) break;
    if (steady_now() > deadline) fail(Errc::busy, path, "its relay is starting or stopping; try again");
  }
  RealEngine engine(state_dir.database(), state_dir.directory());
  const HostRecord& record = state_dir.record().get();
  if (record.seeks_quorum && request != order::demote && !request.starts_with(order::remove))
    throw Refused(
        "this host's relay was given etcd, so it must not confirm commits alone; start that relay first");
  std::string warnings;
  LaggingHost host(engine, state_dir.record(), {record.name, record.address, {}, {}},
                   [&](const std::string& line) { warnings += "\n" + printable(line); });
  const std::string text = work(host);
  return text + warnings;
}

HostList hosts_known_at(const StateDirectory& state_dir, const Glance& glance) {
  const std::optional<HostList> stored = decode_host_list(host_list_at(state_dir.database()), glance.term);
  try {
    return known_hosts(stored, state_dir.record().get(), glance.term);
  } catch (const Refused&) {
    return known_hosts(stored, {}, glance.term);  // only the relay's user may read the record
  }
}

// For a command that takes the relay's place.
PromotionRollCall roll_call_without_relay(const Target& target) {
  const StateDirectory state_dir(target.database);
  const Glance glance = glance_at_peer(target.database);
  const HostRecord& record = state_dir.record().get();
  std::set<std::string> addresses;
  for (const ListedHost& host : hosts_known_at(state_dir, glance).hosts) {
    const bool is_own =
        host.name == record.name || (glance.confirms_alone && host.state == ListedHost::State::primary);
    if (is_own || host.is_lost()) continue;
    if (host.address.empty() || !std::filesystem::is_regular_file(record.key_file))
      throw Refused("only this host's relay can ask '" + host.name +
                    "' whether there is still a primary; start the relay, and try again");
    addresses.insert(host.address);
  }
  const RelayOptions own{.name = record.name,
                         .address = record.address,
                         .database = glance.database,
                         .page_format = page_format(),
                         .key_file = record.key_file};
  return {own, std::move(addresses), true, [] { std::this_thread::sleep_for(Settings().tick()); }};
}

// A record that is only reserved names nobody, and a name says nothing of the disk. So the files must fit too, as in an election.
void check_is_last_peer(const Record& record, const Name& name, const Glance& glance) {
  if (!is_reserved(record) && (record.peers.size() != 1 || !record.peers.contains(name)))
    throw Refused("only a cluster's last member can leave it so; remove the others first");
  const std::pair last(glance.term, glance.stored);
  if (is_reserved(record) && last != record.opened.rank())
    throw Refused(
        "this host does not have the commit of `wharf cluster init` as its last, so it is not the cluster's "
        "only member");
  if (last < record.opened.rank())
    throw Refused(
        "this host does not have the commits that etcd says its cluster has made. To go on without them, "
        "start its relay and run `wharf cluster promote` first");
}

// It is opened as a relay does it, since the environment may already demand the quorum that is to be founded.
Database open_to_found(const StateDirectory& state_dir, Time timeout) {
  Location location(state_dir.database().string());
  location.is_for_relay = true;
  Database database = Database::State::open(location, {.timeout = timeout});
  if (glance_at(database).is_member) fail(Errc::invalid_argument, location.path, "is in a cluster already");
  const FileSet& files = Database::State::engine_behind(database).handle().files();
  if (claim_on(files.path(), &files.main())) fail_in_hosts_place(files.path());
  return database;
}

void check_may_found(const StateDirectory& state_dir, const EtcdOptions& etcd, Time timeout) {
  check_may_create(state_dir.database().string());
  std::string id = "new";  // which is no database's
  if (has_database_at(state_dir.database())) {
    Database database = open_to_found(state_dir, timeout);
    id = glance_at(database).database;
  }
  if (etcd.endpoints.empty()) return;
  Etcd client(etcd, id);
  if (client.find())
    throw Refused(
        "etcd has a cluster for this database already. To join it, start wharf-relay with --etcd. If it "
        "has ended, delete the key /wharf/" +
        id);
  client.check_takes_changes();
}

// Each relay reads etcd four times a second. A program that is started after the command should find the change made.
std::string change_writers(const Enrolment& enrolment, const std::function<void(Record&)>& change) {
  Names writers;
  enrolment.client().update([&](Record& record) {
    change(record);
    writers = record.writers;
  });
  std::this_thread::sleep_for(3 * Settings().etcd_poll);
  if (writers.empty()) return "Programs can write only on the primary.";
  if (writers.contains(every_host)) return "Programs can write on every host.";
  return fmt::format("Programs can write on the primary, and on {}.", fmt::join(writers, ", "));
}

Enrolment quorum_of(const Target& target) {
  std::optional<Enrolment> enrolment = enrolment_of(target);
  if (!enrolment) throw Refused("only the standbys of a quorum can write, and this database has no etcd");
  return std::move(*enrolment);
}

// Whether another host leads, and nothing is left of the wish for this one. Any election uses that wish up, whoever wins.
bool has_passed_over(const Record& record, const Name& name) {
  return record.opened.term == record.term && record.opener != name && record.preferred.empty() &&
         record.may_lead(name);
}

}  // namespace

std::string text_of_answer(const std::string& answer) {
  if (answer.starts_with(order::in_doubt)) throw Error(Errc::outcome_unknown, printable(answer.substr(1)));
  if (answer.starts_with(order::not_found)) throw Error(Errc::not_found, printable(answer.substr(1)));
  if (!answer.starts_with(order::done)) throw Refused(printable(answer.substr(1)));
  return answer.substr(1);
}

bool await_record(const Target& target, Etcd& etcd, const std::function<bool(const Record&)>& is_done) {
  for (const Time deadline = steady_now() + target.timeout; !is_done(etcd.read().record);) {
    if (steady_now() > deadline) return false;
    std::this_thread::sleep_for(Settings().tick());
  }
  return true;
}

bool is_led_by(const Record& record, const Name& name) {
  return record.opener == name && record.opened.term == record.term;
}

// Whatever can be refused comes before the first change. A standby could not start beside a database that a failure had left.
std::string init_cluster(const Target& target, const std::string& key_file, const EtcdOptions& etcd) {
  const std::string path = target.database;
  if (std::filesystem::exists(key_file))
    throw Refused(key_file +
                  " exists, and was left untouched; name a new file, or leave out --key-out to use that key");
  StateDirectory state_dir(target.database);
  check_may_found(state_dir, etcd, target.timeout);
  bool is_founding = false;
  if (!key_file.empty()) create_key_file(key_file);
  const ScopeExit undo([&]() noexcept {
    if (is_founding) return;
    std::error_code ignored;  // the first error is the one to report
    if (!key_file.empty()) std::filesystem::remove(key_file, ignored);
    if (state_dir.is_new()) std::filesystem::remove(state_dir.directory(), ignored);
  });
  if (!state_dir.try_lock()) fail(Errc::busy, path, "has a relay, or another command is at work on it");
  Database database = open_to_found(state_dir, target.timeout);
  const Enrolment enrolment{etcd, glance_at(database).database};
  std::optional<Etcd> client;
  if (!etcd.endpoints.empty()) client.emplace(etcd, enrolment.database);
  is_founding = true;
  state_dir.record().change([&](HostRecord& record) {
    record = {};
    if (client) enrolment.put_in(record);
  });
  RealEngine engine(state_dir.database(), state_dir.directory());
  LaggingHost(engine, state_dir.record(), {}, {}).found();
  state_dir.claim_name({}, {});
  const std::string next = "Start wharf-relay beside it, and then on each standby's host.";
  if (!client) return path + " is a primary now. From its next open on, it needs its relay to start. " + next;
  state_dir.record().change([&](HostRecord& record) { record.founder_term = engine.last().term; });
  engine.join_quorum(enrolment.database);
  try {
    (void)client->find();  // to find a member that answers
    reserve_record(*client, engine.last());
  } catch (const Refused& refused) {
    fail(Errc::outcome_unknown, path,
         "is in a cluster now, which etcd may not list until wharf-relay has started: ", refused.what());
  }
  state_dir.record().change([](HostRecord& record) { record.founder_term.reset(); });
  return path +
         " is a primary now, but answers only while its relay runs, and takes commits once a second host has "
         "a copy. " +
         next;
}

HostReport report_on(const Target& target, double lag_seconds_max) {
  const StateDirectory state_dir(target.database);
  const AdminAnswer answer = ask_relay(state_dir, order::status, std::min(target.timeout, status_wait_max));
  HostReport report{
      .role = "standby", .relay = answer.has_relay ? "silent" : "stopped", .primary = {.state = "away"}};
  if (answer.text) {
    report = parse_report(text_of_answer(*answer.text));
  } else if (!answer.has_relay || has_database_at(target.database)) {
    const Glance glance = glance_at_peer(target.database);
    report.database = glance.database;
    report.quorum = glance.by_quorum;
    report.term = glance.term;
    report.commit = glance.commit;
    report.stored = glance.stored;
    if (glance.confirms_alone) {
      report.role = "primary";
      for (const ListedHost& host : hosts_known_at(state_dir, glance).hosts) {
        if (!host.is_lost() && host.state != ListedHost::State::primary)
          report.standbys.push_back({printable(host.name), printable(host.address), "away"});
      }
    }
  }
  judge(report, lag_seconds_max);
  return report;
}

std::string promote(const Target& target, bool accepts_loss) {
  if (const auto enrolment = enrolment_of(target)) {
    if (!accepts_loss)
      throw Refused(
          "any commit that has not reached this host would be lost; if you accept that, give --accept-loss");
    return force_promotion(target, *enrolment);
  }
  // The wait for silent hosts comes before the relay's place is taken, so that a relay that is just starting makes the promotion.
  std::optional<PromotionRollCall> roll_call;
  if (accepts_loss && !ask_relay(StateDirectory(target.database), order::status, Time()).has_relay &&
      !glance_at_peer(target.database).is_half_copied)
    (void)roll_call.emplace(roll_call_without_relay(target)).ask();
  return carry_out(target, accepts_loss ? order::promote : order::take_over, [&](LaggingHost& host) {
    if (!accepts_loss)
      throw Refused(
          "with no relay, this host cannot tell whether it has every commit; start its relay, or give "
          "--accept-loss");
    host.check_may_be_promoted(true);
    const platform::Nanos asked_at =
        (roll_call ? *roll_call : roll_call.emplace(roll_call_without_relay(target)))
            .take(host, [](bool /*is_candidate*/) {});
    return host.promote(true, asked_at) +
           " It takes commits once its relay runs and each other host has answered or is removed.";
  });
}

std::string demote(const Target& target, const Name& successor) {
  if (!successor.empty()) check_name(successor);
  return carry_out(target, successor.empty() ? order::demote : concat(order::demote, " ", successor),
                   [&](LaggingHost& host) { return host.demote(successor); });
}

std::string remove_peer(const Target& target, const Name& name) {
  if (const auto enrolment = enrolment_of(target)) {
    Etcd etcd = enrolment->client();
    etcd.update([&](Record& record) { record.remove(name); });
    if (!await_record(target, etcd, [&](const Record& record) { return !record.peers.contains(name); }))
      fail(Errc::busy, target.database.string(), "'", name,
           "' is marked to leave, and will once the others have a quorum");
    if (name == enrolment->name) remove_outer_marks(target.database.string(), nullptr);
    return "'" + name + "' has left the cluster. Stop its relay." +
           (etcd.read().record.voters.size() > 1
                ? ""
                : " The last voter takes no commits until another joins, or it runs `wharf cluster leave`.");
  }
  if (name.size() > UINT8_MAX) throw Refused("that is neither a host's name nor its address");
  return carry_out(target, concat(order::remove, " ", name),
                   [&](LaggingHost& host) { return host.remove(name); });
}

std::string switch_primary(const Target& target, const Name& name) {
  Etcd etcd = etcd_of(target);
  Point opened_before;
  etcd.update([&](Record& record) {
    record.switch_to(name);
    opened_before = record.opened;
  });
  // The record goes on naming a primary that has died.
  const auto leads = [&](const Record& record) {
    if (!is_led_by(record, name)) return false;
    if (record.opened != opened_before) return true;
    const HostReport report = report_on(target, 0);
    return report.role == "primary" ? report.name == name
                                    : report.primary.name == name && report.primary.state != "away";
  };
  // Each attempt stops the writers for a moment, so they get ever longer between two.
  Time rest = Settings().silence;
  Time ask_at = steady_now() + rest;
  const auto leads_or_ask_again = [&](const Record& record) {
    if (!has_passed_over(record, name)) {
      ask_at = steady_now() + rest;
    } else if (steady_now() >= ask_at) {
      etcd.update([&](Record& newest) {
        if (has_passed_over(newest, name)) newest.switch_to(name);
      });
      rest *= 2;
      ask_at = steady_now() + rest;
    }
    return leads(record);
  };
  if (await_record(target, etcd, leads_or_ask_again)) return "'" + name + "' is the primary.";
  etcd.update([&](Record& record) {
    if (record.preferred == name) record.preferred.clear();
  });
  fail(Errc::busy, target.database.string(), "'", name,
       "' has not become the primary in time; see `wharf cluster status`");
}

std::string vouch(const Target& target, const Name& name) {
  etcd_of(target).update([&](Record& record) { record.vouch_for(name); });
  return "The report of '" + name + "' counts in this election.";
}

std::string allow_writes(const Target& target, const Names& names) {
  const Enrolment enrolment = quorum_of(target);
  const AdminAnswer answer =
      ask_relay(StateDirectory(target.database), order::check_forwarding, target.timeout);
  if (!answer.text)
    fail(Errc::busy, target.database.string(), "needs a relay that answers, to learn each host's release");
  text_of_answer(*answer.text);
  return change_writers(enrolment, [&](Record& record) { record.allow_writes(names); });
}

std::string deny_writes(const Target& target, const Names& names) {
  return change_writers(quorum_of(target), [&](Record& record) { record.deny_writes(names); });
}

std::string leave_cluster(const Target& target) {
  const Glance glance = glance_at_peer(target.database);
  StateDirectory state_dir(target.database);
  std::optional<Enrolment> enrolment = enrolment_of(target);
  const HostRecord& own = state_dir.record().get();
  if (glance.confirms_alone || own.founder_term == glance.term || own.suspended_term == glance.term)
    enrolment.reset();  // etcd has not listed it
  if (enrolment) check_is_last_peer(enrolment->client().read().record, enrolment->name, glance);
  if (!state_dir.try_lock()) fail(Errc::busy, target.database.string(), "has a relay; stop that first");
  {
    RealEngine engine(state_dir.database(), state_dir.directory());
    if (!enrolment && (engine.has_quorum() || engine.confirms_alone()))
      LaggingHost(engine, state_dir.record(), {}, {}).check_may_leave();
    engine.leave();
  }
  if (enrolment) enrolment->client().remove();
  std::filesystem::remove_all(state_dir.directory());
  return target.database.string() + " is in no cluster now.";
}

}  // namespace wharf::cluster
