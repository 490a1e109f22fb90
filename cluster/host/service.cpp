#include "host/service.h"

#include <thread>

#include "base/scope_exit.h"
#include "files/quorum_file.h"
#include "host/capacity.h"
#include "host/forced_promotion.h"
#include "host/fork.h"
#include "host/glance.h"
#include "host/inquiry.h"
#include "host/promotion_roll_call.h"
#include "host/rights.h"
#include "platform/trust.h"

namespace wharf::cluster {
namespace {

constexpr Time tend_gap = std::chrono::seconds(1);
constexpr Time mark_gap = std::chrono::minutes(10);
constexpr Time drain_max = std::chrono::seconds(5);
constexpr Time watch_nap = std::chrono::milliseconds(100);
constexpr Time lagging_batch_gap = std::chrono::milliseconds(1);
constexpr Time non_voter_gap = std::chrono::microseconds(250);
constexpr Time enrol_gap = std::chrono::milliseconds(500);
constexpr Time command_patience = std::chrono::seconds(30);

RelayOptions options_for_database(RelayOptions options, const std::string& database) {
  options.database = database;
  options.page_format = page_format();
  return options;
}

// None if another process has it.
std::optional<StateDirectory> try_lock_state_dir(const ServiceOptions& options) {
  const std::string path = options.database;
  StateDirectory state_dir(options.database);
  std::string rejoins;  // the id of a database whose whole folder is from before its cluster
  const bool knows_etcd = !options.relay.etcd.endpoints.empty() || Enrolment::read(state_dir);
  if (has_database_at(options.database)) {
    const Glance glance = glance_at(options.database);
    if (!glance.is_member && finds_quorum(options_for_database(options.relay, glance.database))) {
      rejoins = glance.database;
    } else if (glance_at_peer(options.database).by_quorum && !knows_etcd && options.relay.join.empty()) {
      throw Refused(path + " is in a cluster whose primary etcd elects; give --etcd or --join");
    }
  } else if (options.relay.join.empty()) {
    throw Error(Errc::not_found,
                path + ": there is no such database; to copy it from its primary, give --join");
  }
  if (!state_dir.try_lock()) return std::nullopt;
  if (!rejoins.empty()) RealEngine(state_dir.database(), state_dir.directory()).join_quorum(rejoins);
  return state_dir;
}

// A command takes the relay's place while it works, and has no admin socket.
StateDirectory locked_state_dir(const ServiceOptions& options) {
  const Time deadline = steady_now() + command_patience;
  for (bool is_first = true;; is_first = false) {
    if (std::optional<StateDirectory> state_dir = try_lock_state_dir(options)) return std::move(*state_dir);
    if (ask_relay(StateDirectory(options.database), order::status, Time()).has_relay ||
        steady_now() > deadline || options.engine.handle.interrupted())
      fail(Errc::busy, options.database.string(), "already has a relay, or a command is at work on it");
    if (is_first) options.relay.log("the relay waits for a command that is at work on the database");
    std::this_thread::sleep_for(watch_nap);
  }
}

// Where etcd says that the host of this name is, if that is not here.
std::optional<std::string> other_address(const Record& record, const RelayOptions& own) {
  const auto listed = record.peers.find(own.name);
  if (listed == record.peers.end() || listed->second.address == own.address) return std::nullopt;
  return listed->second.address;
}

EngineOptions for_a_loop(EngineOptions options) {
  options.installs_later = true;
  return options;
}

RelayOptions relay_options(const ServiceOptions& given, const RealEngine& engine) {
  RelayOptions options = options_for_database(given.relay, engine.database_id());
  options.etcd = {};
  options.settings = settings_for(given.silence, false);
  return options;
}

}  // namespace

// Without etcd no safety rests on a link's timeout, so a standby may be busy for longer.
Settings settings_for(Time silence, bool has_etcd) {
  return {.silence = silence,
          .link_timeout = has_etcd ? 2 * silence : std::chrono::seconds(5),
          .absence = 10 * silence,
          .batch_gap = has_etcd ? Time() : lagging_batch_gap,
          .non_voter_gap = non_voter_gap,
          .message_bytes = 1 << 20,
          .window_bytes = 8 << 20};
}

Service::Service(ServiceOptions options)
    : options_(std::move(options)),
      state_dir_(locked_state_dir(options_)),
      engine_(state_dir_.database(), state_dir_.directory(), for_a_loop(options_.engine)),
      lagging_(engine_, state_dir_.record(),
               {options_.relay.name, options_.relay.address, options_.relay.join,
                settings_for(options_.silence, false)},
               [this](const std::string& line) { options_.relay.log(printable(line)); }),
      relay_(relay_options(options_, engine_), engine_),
      admin_socket_(state_dir_),
      observer_(lagging_, engine_, relay_),
      fallback_(state_dir_.database()) {
  relay_.report_to(lagging_);
  if (!options_.http_address.empty())
    health_.emplace(options_.http_address, state_dir_.database(), options_.silence);
  put_up_with([&] { claim_name(); });
  put_up_with([&] { tend_rights(); });
  engine_.give_rights_by([this] {
    return [peers = relay_.conditions(), database = state_dir_.database()](const std::string& path) {
      give_peers_rights(path, database, peers);
    };
  });
  engine_.end_fallback_by([this] { fallback_.end(); });
  EtcdOptions& etcd = options_.relay.etcd;
  const std::optional<Enrolment> saved = Enrolment::read(state_dir_);
  if (saved && etcd.endpoints.empty()) etcd.endpoints = saved->etcd.endpoints;
  if (saved && etcd.authority_file.empty()) etcd.authority_file = saved->etcd.authority_file;
  if (saved && etcd.login_file.empty()) etcd.login_file = saved->etcd.login_file;
  if (saved && etcd.certificate_file.empty()) {
    etcd.certificate_file = saved->etcd.certificate_file;
    etcd.key_file = saved->etcd.key_file;
  }
  if (etcd.endpoints.empty()) {
    if (!engine_.has_quorum()) lagging_.stop_seeking_quorum();
  } else if (saved || engine_.has_quorum()) {
    const uint64_t term = engine_.last().term;
    if (engine_.allows_writes() && state_dir_.record().get().suspended_term != term)  // `init` was cut short
      state_dir_.record().change([&](HostRecord& record) { record.founder_term = term; });
    take_up_etcd(etcd.endpoints, engine_.database_id());
  } else {
    founder_.emplace(engine_, options_for_database(options_.relay, {}), options_.duty);
    lagging_.seek_quorum();
    relay_.step();  // so that its first greeting has its role
  }
  if (engine_.has_quorum())
    relay_.await_etcd();  // of which a member tells it, if its state directory was lost
  engine_.start_ringing([this] { relay_.ring(); }, [this](const std::string& line) { relay_.log(line); });
  put_up_with([&] { tend_lagging(steady_now()); });
}

void Service::claim_name() {
  if (has_claimed_name_) return;
  state_dir_.claim_name(options_.relay.name, options_.relay.address, options_.relay.key_file);
  has_claimed_name_ = true;
}

void Service::take_up_etcd(const std::vector<std::string>& endpoints, const std::string& database) {
  Enrolment enrolment{options_.relay.etcd, database, options_.relay.name, options_.relay.address};
  if (enrolment.etcd.endpoints.empty()) enrolment.etcd.endpoints = endpoints;
  enrolment.client();  // which checks them
  state_dir_.record().change([&](HostRecord& record) { enrolment.put_in(record); });
  if (!database.empty()) engine_.join_quorum(database);
  enrolment_ = std::move(enrolment);
  founder_.reset();
  relay_.await_etcd();
  relay_.set_database(database);
}

// It waits for etcd, but the relay has no link until then.
void Service::enrol_if_due(Time now) {
  if (relay_.record() != nullptr) return;
  if (founder_ && engine_.has_database()) return;
  const bool knows_all = enrolment_ && !enrolment_->database.empty();
  if (const auto invitation = relay_.take_invitation(); invitation && !knows_all)
    take_up_etcd(etcd_urls_of(*invitation), invitation->database);
  if (!enrolment_ || enrolment_->database.empty() || now < enrol_at_) return;
  const ScopeExit wait([&]() noexcept { enrol_at_ = steady_now() + enrol_gap; });
  if (const std::optional<StoredRecord> stored = enrolment_->client().find()) {
    has_forked_elsewhere_ = has_forked(stored->record);
    const std::optional<std::string> other = other_address(stored->record, options_.relay);
    if (other && finds_twin(options_for_database(options_.relay, enrolment_->database), *other))
      throw Refused(concat("the relay at ", *other, " already has the name '", options_.relay.name,
                           "'; stop that, or use --name"));
  } else if (state_dir_.record().get().founder_term == engine_.last().term) {
    check_no_peer_has_a_quorum(options_for_database(options_.relay, enrolment_->database));
  }
  enrol(state_dir_, *enrolment_, options_.duty, engine_.last());
  remove_epoch_marks(state_dir_.database().string(), nullptr);  // they may be an earlier quorum's
  relay_.use_etcd(enrolment_->etcd, settings_for(options_.silence, true));
  last_trouble_.clear();
}

// Programs of release 0.8 cannot read a ticket that has a nonce (commit/nonce_source.h).
void Service::tend_nonces() {
  if (!engine_.has_database()) return;
  platform::Atomic<uint32_t>& may_draw = engine_.handle().log().region()->history.may_draw_nonces;
  if (may_draw.load() != 0) return;
  const auto is_no_obstacle = [&](const ListedHost& host) {
    return host.is_lost() || host.name == options_.relay.name || relay_.has_link_to_newer_than_0_8(host.name);
  };
  const bool are_all_new =
      engine_.has_quorum()
          ? relay_.record() != nullptr && !relay_.record()->peers.empty() &&
                relay_.peers_that_may_not_forward().empty()
          : lagging_.hosts().is_stored() && std::ranges::all_of(lagging_.hosts().hosts, is_no_obstacle);
  if (are_all_new) may_draw.store(1);
}

void Service::notice_refusals() {
  if (!engine_.has_database()) return;
  const uint64_t count = engine_.handle().log().region()->node.quorum_refusals.get();
  if (std::exchange(refusals_, count).value_or(count) != count)
    throw Refused("commits have been refused, since too few voters have room; free some on their disks");
}

void Service::tend_lagging(Time now) {
  const ScopeExit note_role([&]() noexcept { leads_alone_ = !enrolment_ && lagging_.leads(); });
  if (enrolment_) return;
  bool has_passed_roll_call = false;
  if (!engine_.has_quorum())
    put_up_with([&] { has_passed_roll_call = lagging_.tend(relay_.node().status(), now); });
  if (founder_ && engine_.has_database() && founder_->tend(has_passed_roll_call, now))
    take_up_etcd({}, engine_.database_id());
}

void Service::join_a_rivals_quorum() {
  const std::optional<Greeting> rival = relay_.take_rival();
  if (!rival || !engine_.allows_writes()) return;
  if (!shows_quorum(options_for_database(options_.relay, engine_.database_id()), *rival))
    throw Refused("'" + rival->from + "' has a primary of its own; demote this host, or that primary");
  engine_.shut_as_primary();
  options_.relay.log("'" + rival->from + "' is in a quorum of this database, so this host joins that");
  lagging_.note_suspension();
  take_up_etcd(etcd_urls_of(*rival), engine_.database_id());
}

void Service::tend_rights() {
  mode_ = engine_.has_database() ? describe_rights(state_dir_.database()) : 0;
  relay_.share(observer_.condition(mode_, probe_.failure()));
  if (engine_.has_database()) admin_socket_.open_to_readers_of(engine_.handle().files().main());
}

bool Service::unmark_if_removed() {
  if (!enrolment_ || !engine_.has_database()) return false;
  Enrolment hasty = *enrolment_;
  hasty.etcd.timeout = std::chrono::seconds(1);
  if (!was_removed(hasty)) return false;
  remove_outer_marks(state_dir_.database().string(), &engine_.handle().files().main());
  return true;
}

// They are written again and again, since old files are cleared from /var/tmp. They also follow the database's rights.
void Service::tend_marks(Time now) {
  if (!engine_.has_database()) return;
  const Record* record = relay_.record();
  const bool is_unlisted =
      record == nullptr || (!record->peers.empty() && !record->peers.contains(options_.relay.name));
  if (is_unlisted && unmark_if_removed()) return;
  const platform::File& main = engine_.handle().files().main();
  const uint64_t rights = platform::digest_of_rights(main);
  const bool is_name_freed = taken_name_ && !platform::owner_at(*taken_name_);
  if (std::exchange(marked_rights_, rights) == rights && now < mark_at_ && !is_name_freed) return;
  const bool is_first = std::exchange(mark_at_, now + mark_gap) == Time();
  const bool is_marked = engine_.mark_machine();
  renew_rights_of_marks(main);
  taken_name_ = find_name_taken_from_marks(main, engine_.has_quorum());
  if (!is_first) lagging_.mark_again();
  if (!is_marked && is_first)
    options_.relay.log(
        "nothing outside the database's volume says that it is in a cluster; let this user write to "
        "/var/lib/wharf");
}

void Service::mark_term_once() {
  const Record* record = relay_.record();
  if (has_marked_term_ || engine_.is_installing() || record == nullptr || record->opener.empty() ||
      !record->peers.contains(options_.relay.name) || engine_.confirmed().term != record->opened.term)
    return;
  has_marked_term_ = true;
  engine_.mark_term();
}

// Only then do other hosts' commits wait for this one.
bool Service::votes() const {
  const Record* record = relay_.record();
  return record != nullptr && record->voters.contains(options_.relay.name);
}

void Service::run() {
  options_.relay.log("'" + options_.relay.name + "' listens on " + options_.relay.listen);
  put_up_with([&] { enrol_if_due(steady_now()); });
  std::jthread watcher;
  std::unique_lock lock(mutex_);
  for (Time look_at{}, tend_at{}; !options_.engine.handle.interrupted();) {
    if (!watcher.joinable() && engine_.has_database()) {
      relay_.set_database(engine_.database_id());
      put_up_with([&] { tend_marks(steady_now()); });
      put_up_with([&] { tend_rights(); });
      watcher = std::jthread(std::bind_front(&Service::watch, this));
    }
    relay_.turn(&lock, [this](const auto& has_input) { return votes() && engine_.poll_news(has_input); });
    if (failure_) std::rethrow_exception(failure_);
    const Time now = steady_now();
    if (now < look_at) continue;
    look_at = now + Settings().tick() / 2;
    put_up_with([&] { join_a_rivals_quorum(); });
    put_up_with([&] { tend_lagging(now); });
    put_up_with([&] { tend_nonces(); });
    put_up_with([&] { observer_.look(now); });
    if (health_ && engine_.has_database()) health_->note(engine_.handle(), relay_.node().status().forwards);
    put_up_with([&] { tend_capacity(engine_, relay_); });
    put_up_with([&] { notice_refusals(); });
    put_up_with([&] { relay_.share(observer_.condition(mode_, probe_.failure())); });
    put_up_with([&] { admin_socket_.serve(std::bind_front(&Service::answer, this), now); });
    put_up_with([&] { enrol_if_due(now); });
    put_up_with([&] { mark_term_once(); });
    put_up_with([&] { fallback_.tend(relay_, now); });
    // Otherwise the two would keep ending each other's sessions.
    if (const auto other =
            relay_.record() != nullptr ? other_address(*relay_.record(), options_.relay) : std::nullopt)
      throw Refused(concat("the relay at ", *other, " has taken the name '", options_.relay.name,
                           "', so this one stops"));
    if (now < tend_at) continue;
    tend_at = now + tend_gap;
    if (engine_.has_lost_database())
      throw Error(Errc::io, state_dir_.database().string() + ": was moved or deleted, so its relay stops");
    put_up_with([&] { engine_.tend(relay_.node().status()); });
    put_up_with([&] { claim_name(); });
    put_up_with([&] { tend_marks(now); });
    put_up_with([&] { tend_rights(); });
    put_up_with([&] { probe_.tend(engine_.durable()); });
  }
  if (relay_.node().status().reaches_etcd)
    put_up_with([&] { unmark_if_removed(); });  // it may not have heard yet
}

// Where commits are sent in batches, it stays away from the bell between two of them, so that no flusher has to wake it.
void Service::watch(const std::stop_token& stop) try {
  bool owes_step = false;
  for (uint32_t seen = 0; !stop.stop_requested();) {
    const uint32_t news = engine_.await_news(seen, owes_step ? Time() : watch_nap);
    const bool has_news = std::exchange(seen, news) != news;
    if (!has_news && !owes_step) continue;
    {
      const std::lock_guard lock(mutex_);
      relay_.step();
      owes_step = has_news && !enrolment_ && engine_.allows_writes();
    }
    if (owes_step) std::this_thread::sleep_for(lagging_batch_gap);
  }
} catch (const std::exception&) {
  const std::lock_guard lock(mutex_);
  failure_ = std::current_exception();
}

// The stream must go on when, say, a full disk refuses the relay's own notes.
void Service::put_up_with(const std::function<void()>& work) try {
  work();
} catch (const std::runtime_error& error) {
  const bool was_lately = steady_now() - trouble_at_ < trouble_lasts;
  if (std::exchange(last_trouble_, printable(error.what())) != last_trouble_ || !was_lately)
    options_.relay.log(last_trouble_);
  trouble_at_ = steady_now();
}

HostReport Service::report() {
  HostReport report = observer_.report(steady_now());
  report.name = options_.relay.name;
  report.address = options_.relay.address;
  report.quorum = enrolment_.has_value();
  if (relay_.record() != nullptr ? has_forked(*relay_.record()) : has_forked_elsewhere_)
    report.primary.state = "parted";
  observer_.list_weaknesses(observer_.condition(mode_, probe_.failure()), report);
  if (!last_trouble_.empty() && steady_now() - trouble_at_ < trouble_lasts)
    report.problems.push_back(last_trouble_);
  if (taken_name_) {
    report.problems.push_back(
        printable(concat("a stranger's file has the name of this host's mark, ", *taken_name_,
                         "; have root delete it, or let the relay's user write to /var/lib/wharf")));
  }
  if (engine_.has_quorum() && !enrolment_) {
    const auto complain = [&] {
      fail_in_quorums_place(Errc::busy, state_dir_.database().string(), "has found no other");
    };
    report.problems.push_back(printable(caught(complain, Errc::busy).value().what()));
  }
  if (!engine_.has_quorum() && !enrolment_) {
    for (const std::string& problem : lagging_.problems(steady_now()))
      report.problems.push_back(printable(problem));
  }
  if (founder_) {
    std::string cause = founder_->obstacle();
    if (cause.empty() && !lagging_.leads())
      cause = "start the primary's relay with --etcd too, or promote this host";
    if (cause.empty()) cause = lagging_.obstacles(steady_now());
    report.problems.push_back(printable("the relay was given etcd, but no quorum has been founded: " +
                                        (cause.empty() ? "it is asking the other hosts" : cause)));
  }
  if (enrolment_ && relay_.record() == nullptr)
    report.problems.emplace_back("etcd has not listed this host yet");
  if (const std::vector<PageId> damaged = engine_.damaged_pages(); !damaged.empty()) {
    report.problems.push_back(concat(
        "pages are damaged here: ", damaged.size(), ", from page ", damaged.front(),
        report.role == "primary" ? "; move the primary to another host, which will mend them"
                                 : "; if the primary does not mend them, give this host an empty folder"));
  }
  if (!enrolment_ && report.role != "primary" && !relay_.has_somewhere_to_join())
    report.problems.emplace_back("the relay was not told where the primary is; start it with --join");
  return report;
}

std::string Service::answer(const std::string& request, bool is_trusted) try {
  if (request == order::status) return order::done + as_json(report());
  if (!is_trusted) throw Refused("only root and the relay's own user may change its role");
  const std::string verb = request.substr(0, request.find(' '));
  const std::string argument = request.substr(std::min(verb.size() + 1, request.size()));
  if (verb != order::demote && relay_.meets_other_version())
    throw Refused("a host of another release is still there, and may be the primary; upgrade it first");
  if (request == order::greet_peers) return order::done + greet_peers(relay_, [this] { relay_.turn(); });
  if (request == order::check_forwarding) {
    check_forwarding();
    return {order::done};
  }
  if (request == order::step_aside) {
    options_.relay.log("the relay steps aside while `wharf cluster promote` gives the database a new id");
    failure_ = std::make_exception_ptr(StepsAside());
    return {order::done};
  }
  if (relay_.record() != nullptr || engine_.has_quorum())
    throw Refused("etcd elects this cluster's primary; use `wharf cluster switch`");
  if (verb == order::demote) return order::done + demote(argument);
  if (verb == order::remove) return order::done + lagging_.remove(argument);
  if (verb != order::promote && verb != order::take_over)
    throw Refused("the relay does not know that command; restart it");
  return order::done + promote(verb == order::promote);
} catch (const std::runtime_error& error) {
  const auto* own = dynamic_cast<const Error*>(&error);
  if (own != nullptr && own->code() == Errc::outcome_unknown)
    return order::in_doubt + std::string(error.what());
  if (own != nullptr && own->code() == Errc::not_found) return order::not_found + std::string(error.what());
  return order::refused + std::string(error.what());
}

void Service::check_forwarding() const {
  if (relay_.record() == nullptr || !relay_.record()->peers.contains(options_.relay.name))
    throw Refused("etcd has not listed this host; see `wharf cluster status`");
  for (const Name& name : relay_.peers_that_may_not_forward()) {
    throw Refused(relay_.listens_to(name)
                      ? "'" + name + "' has a release before 0.9; upgrade it first"
                      : "'" + name +
                            "' does not answer, so its release is not known; start or remove it first");
  }
}

void Service::check_hears_no_primary() const {
  if (!relay_.has_primary()) return;
  const Name primary = relay_.node().status().primary;
  throw Refused("the primary " + (primary.empty() ? "" : "'" + primary + "' ") +
                "is still there; run `wharf cluster demote` on it first");
}

platform::Nanos Service::take_roll_call(bool accepts_loss) {
  if (accepts_loss && !lagging_.is_successor()) check_hears_no_primary();
  lagging_.check_may_be_promoted(accepts_loss);
  const platform::Nanos asked_at =
      PromotionRollCall(relay_.options(), lagging_.other_addresses(), accepts_loss, [this] {
        relay_.turn();
        tend_lagging(steady_now());
      }).take(lagging_, [this](bool is_candidate) { relay_.show_as_candidate(is_candidate); });
  if (enrolment_) throw Refused("this host has joined a quorum meanwhile; see `wharf cluster status`");
  if (!lagging_.is_successor()) check_hears_no_primary();
  return asked_at;
}

std::string Service::promote(bool accepts_loss) {
  while (engine_.is_installing()) relay_.turn();
  if (founder_ && !accepts_loss)
    throw Refused("this would found a quorum without the other hosts; give --accept-loss");
  const ScopeExit stand_back([this]() noexcept { relay_.show_as_candidate(false); });
  const platform::Nanos asked_at = take_roll_call(accepts_loss);
  if (founder_) {
    founder_->force(lagging_.known_term());
    put_up_with([&] { take_up_etcd({}, engine_.database_id()); });  // or else once it finds the record
    return "This host has founded the quorum, and takes commits once a second host has joined.";
  }
  std::string text = lagging_.promote(accepts_loss, asked_at);
  try {
    relay_.ring();
    relay_.turn();
  } catch (const std::exception&) {
    failure_ = std::current_exception();  // which ends the relay, but the promotion stands
  }
  return text;
}

std::string Service::demote(const Name& successor) {
  const ScopeExit stop([&]() noexcept {
    if (!lagging_.leads()) engine_.stop_leading();
  });
  std::string text = lagging_.demote(successor);
  const auto has_all = [&](const auto& each) { return each.second.synced >= engine_.stream_end(); };
  const auto is_done = [&](const auto& each) { return has_all(each) || each.second.has_parted; };
  const Time deadline = steady_now() + drain_max;
  while (!std::ranges::all_of(relay_.node().status().standbys, is_done) && steady_now() < deadline)
    relay_.turn();

  std::string names;
  for (const auto& each : relay_.node().status().standbys) {
    if (has_all(each)) names += (names.empty() ? "" : ", ") + each.first;
  }
  const Status status = relay_.node().status();
  if (const auto heir = status.standbys.find(successor); heir != status.standbys.end() && has_all(*heir))
    return text + " '" + successor + "' has them all, so run `wharf cluster promote` there.";
  if (!successor.empty())
    throw Error(Errc::outcome_unknown,
                text + " '" + successor +
                    "' may not have them all. If `wharf cluster promote` is refused there, run it here with "
                    "--accept-loss, which loses nothing");
  return text +
         (names.empty() ? " No standby is known to have them all." : " These have them all: " + names + ".");
}

}  // namespace wharf::cluster
