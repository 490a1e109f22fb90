#include "host/service.h"

#include <sstream>

#include "base/scope_exit.h"
#include "host/glance.h"

namespace wharf::cluster {
namespace {

constexpr Time tend_gap = std::chrono::seconds(1);
constexpr Time drain_max = std::chrono::seconds(5);
constexpr Time trouble_lasts = std::chrono::seconds(15);
constexpr Time watch_nap = std::chrono::milliseconds(100);
constexpr Time lagging_batch_gap = std::chrono::milliseconds(1);
constexpr Time enrol_gap = std::chrono::milliseconds(500);

// Without etcd no safety rests on a link's timeout, so a standby may be busy for longer.
Settings settings_for(const ServiceOptions& options, bool has_etcd) {
  return {.silence = options.silence,
          .link_timeout = has_etcd ? 2 * options.silence : std::chrono::seconds(5),
          .absence = 10 * options.silence,
          .batch_gap = has_etcd ? Time() : lagging_batch_gap,
          .message_bytes = 1 << 20,
          .window_bytes = 8 << 20};
}

Home locked_home(const ServiceOptions& options) {
  const std::string path = options.database;
  Home home(options.database);
  const bool knows_etcd = !options.relay.etcd.endpoints.empty() || Enrolment::read(home);
  if (std::filesystem::exists(options.database)) {
    if (glance_at_member(options.database).by_quorum && !knows_etcd && options.relay.join.empty())
      throw Refused(path + " is in a cluster whose primary etcd elects; give --etcd or --join");
  } else if (options.relay.join.empty()) {
    throw Error(Errc::not_found,
                path + ": there is no such database; to copy it from its primary, give --join");
  }
  if (!home.try_lock()) throw Error(Errc::busy, path + ": already has a relay");
  return home;
}

RelayOptions relay_options(const ServiceOptions& given, const RealEngine& engine) {
  RelayOptions options = given.relay;
  options.database = engine.database_id();
  options.page_format = page_format();
  options.etcd = {};
  options.settings = settings_for(given, false);
  return options;
}

std::vector<std::string> split_at_commas(const std::string& text) {
  std::vector<std::string> parts;
  std::istringstream stream(text);
  for (std::string part; std::getline(stream, part, ',');) parts.push_back(part);
  return parts;
}

}  // namespace

Service::Service(ServiceOptions options)
    : options_(std::move(options)),
      home_(locked_home(options_)),
      engine_(home_, options_.engine),
      relay_(relay_options(options_, engine_), engine_),
      desk_(home_),
      observer_(home_, engine_, relay_) {
  EtcdOptions& etcd = options_.relay.etcd;
  const std::optional<Enrolment> saved = Enrolment::read(home_);
  if (saved && etcd.endpoints.empty()) etcd.endpoints = saved->etcd.endpoints;
  if (saved && etcd.authority_file.empty() && etcd.certificate_file.empty())
    etcd = {etcd.endpoints, saved->etcd.authority_file, saved->etcd.certificate_file, saved->etcd.key_file};
  if (!etcd.endpoints.empty()) take_up_etcd(etcd.endpoints, engine_.database_id());
  if (engine_.has_quorum()) relay_.await_etcd();  // of which a member tells it, if its home was lost
  engine_.start_ringing([this] { relay_.ring(); }, [this](const std::string& line) { relay_.log(line); });
}

void Service::take_up_etcd(const std::vector<std::string>& endpoints, const std::string& database) {
  Enrolment enrolment{options_.relay.etcd, database, options_.relay.name, options_.relay.address};
  if (enrolment.etcd.endpoints.empty()) enrolment.etcd.endpoints = endpoints;
  enrolment.client();  // which checks them
  enrolment.write(home_);
  enrolment_ = std::move(enrolment);
  engine_.use_quorum();
  relay_.await_etcd();
  relay_.set_database(database);
}

// It waits for etcd, but the relay has no link until then.
void Service::enrol_if_due(Time now) {
  if (relay_.record() != nullptr) return;
  const bool knows_all = enrolment_ && !enrolment_->database.empty();
  if (const auto invitation = relay_.take_invitation(); invitation && !knows_all)
    take_up_etcd(split_at_commas(invitation->etcd), invitation->database);
  if (!enrolment_ || enrolment_->database.empty() || now < enrol_at_) return;
  const ScopeExit wait([&]() noexcept { enrol_at_ = steady_now() + enrol_gap; });
  if (!enrol(*enrolment_, options_.duty,
             engine_.allows_writes() ? std::optional(engine_.last()) : std::nullopt))
    return step_down("the cluster has elected a primary since these files were one");
  relay_.use_etcd(enrolment_->etcd, settings_for(options_, true));
  last_trouble_.clear();
}

// Whatever this host went on to commit would part its history further from the one that the operator chose last.
void Service::yield_to_a_later_primary() {
  const std::optional<Greeting> rival = relay_.take_rival();
  if (!rival || !engine_.allows_writes()) return;
  if (rival->etcd.empty() && rival->epoch < engine_.last().epoch) return;  // it yields
  if (!rival->etcd.empty() || rival->epoch == engine_.last().epoch)
    throw Refused("'" + rival->from + "' has a primary of its own; demote this host, or that primary");
  step_down("'" + rival->from + "' was promoted later than this host");
}

void Service::step_down(const std::string& cause) {
  const ScopeExit stop([&]() noexcept { engine_.stop_leading(); });
  options_.relay.log(cause + ". " + engine_.stop_writers());
}

void Service::run() {
  options_.relay.log("'" + options_.relay.name + "' listens on " + options_.relay.listen);
  put_up_with([&] { enrol_if_due(steady_now()); });
  std::jthread watcher;
  relay_.stay_awake = [this](const auto& f) { return engine_.stay_awake(f); };
  std::unique_lock lock(mutex_);
  for (Time look_at{}, tend_at{}; !options_.engine.interrupted();) {
    if (!watcher.joinable() && engine_.has_database()) {
      relay_.set_database(engine_.database_id());
      watcher = std::jthread(std::bind_front(&Service::watch, this));
    }
    relay_.turn(&lock);
    if (failure_) std::rethrow_exception(failure_);
    const Time now = steady_now();
    if (now < look_at) continue;
    look_at = now + Settings().tick() / 2;
    put_up_with([&] { observer_.look(now); });
    put_up_with([&] { desk_.serve(std::bind_front(&Service::answer, this), now); });
    put_up_with([&] { enrol_if_due(now); });
    put_up_with([&] { yield_to_a_later_primary(); });
    if (now < tend_at) continue;
    tend_at = now + tend_gap;
    if (engine_.has_lost_database())
      throw Error(Errc::io, home_.database().string() + ": was moved or deleted, so its relay stops");
    put_up_with([&] { engine_.tend(relay_.node().status()); });
  }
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
  if (!last_trouble_.empty() && steady_now() - trouble_at_ < trouble_lasts)
    report.problems.push_back(last_trouble_);
  if (enrolment_ && relay_.record() == nullptr)
    report.problems.emplace_back("etcd has not listed this host yet");
  if (const Record* record = relay_.record(); record != nullptr && record->members.contains(report.name)) {
    if (const std::string& listed = record->members.at(report.name).address; listed != report.address)
      report.problems.push_back(printable(concat("the relay at ", listed, " already has the name '",
                                                 report.name, "'; stop one of them, and restart the other")));
  }
  if (!enrolment_ && report.role != "primary" && !relay_.has_somewhere_to_join())
    report.problems.emplace_back("the relay was not told where the primary is; start it with --join");
  return report;
}

std::string Service::answer(const std::string& request, bool is_trusted) try {
  if (request == order::status) return order::done + as_json(report());
  if (!is_trusted) throw Refused("only root and the relay's own user may change its role");
  if (relay_.record() != nullptr)
    throw Refused("etcd elects this cluster's primary; use `wharf cluster switch`");
  if (request == order::demote) return order::done + demote();
  if (request != order::promote) throw Refused("the relay does not know that command; restart it");
  const Status status = relay_.node().status();
  if (status.role == Role::standby && steady_now() - status.heard_at < options_.silence)
    throw Refused("the primary '" + status.primary +
                  "' is still there; run `wharf cluster demote` on it first");
  std::string text = order::done + engine_.promote();
  relay_.ring();
  relay_.turn();
  return text;
} catch (const std::runtime_error& error) {
  return order::refused + std::string(error.what());
}

std::string Service::demote() {
  const ScopeExit stop([&]() noexcept { engine_.stop_leading(); });
  std::string text = engine_.stop_writers();
  const auto has_all = [&](const auto& each) { return each.second.synced >= engine_.stream_end(); };
  const auto is_done = [&](const auto& each) { return has_all(each) || each.second.has_parted; };
  const Time deadline = steady_now() + drain_max;
  while (!std::ranges::all_of(relay_.node().status().standbys, is_done) && steady_now() < deadline)
    relay_.turn();

  std::string names;
  for (const auto& each : relay_.node().status().standbys) {
    if (has_all(each)) names += (names.empty() ? "" : ", ") + each.first;
  }
  return text +
         (names.empty() ? " No standby is known to have them all." : " These have them all: " + names + ".");
}

}  // namespace wharf::cluster
