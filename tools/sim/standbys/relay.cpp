// The loop of a relay, in place of cluster/net/relay.h and cluster/host/service.h.
#include "base/scope_exit.h"
#include "protocol/fixed_node.h"
#include "standbys/cluster.h"

namespace wharf::sim {
namespace {

using cluster::Name;
using cluster::RealEngine;

constexpr Nanos tend_gap = 5 * millisecond;

cluster::EngineOptions engine_options(const Cluster& cluster) {
  const Plan& plan = cluster.world.plan;
  const uint64_t segments = cluster.has_light_work ? 200 : std::array{0, 1, 4, 200}[plan.seed / 8 % 4];
  return {.sets_log_keep = true,
          .log_keep_bytes = segments * plan.options.geometry.segment_bytes,
          .copy_bytes_per_second = plan.seed / 32 % 2 * (10 << 20),
          .handle = node_options(plan)};
}

class Relay {
 public:
  Relay(Cluster& cluster, Host& host, RealEngine& engine)
      : cluster_(cluster), world_(cluster.world), network_(cluster.network), host_(host), engine_(engine) {
    if (std::exchange(host.is_restored, false)) {
      resume(std::exchange(host.image, std::nullopt).value());
    } else if (cluster.by_quorum) {
      node_ = &elected_.emplace(host_names[host.index], cluster.settings, engine);
    } else {
      node_ = &fixed_.emplace(host_names[host.index], cluster.settings, engine);
    }
    engine.start_ringing([&network = network_, &host] { network.ring(host.index); },
                         [&world = world_](const std::string& line) { world.trace(line); });
    network_.forget_inbox(host.index);
    host.listens = true;
  }
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;
  ~Relay() {
    host_.listens = false;
    is_ending_ = true;
  }

  void run() {
    const uint64_t ends_one_in = cluster_.has_light_work ? 0 : 4000;
    while (!cluster_.is_ending && !(world_.actions_left > 0 && world_.random.one_in(ends_one_in))) {
      if (!watcher_ && engine_.has_database()) watcher_.emplace([this] { watch(); });
      if (world_.now() >= tend_at_) tend();
      while (const auto arrival = network_.take(host_.index)) receive(*arrival);
      dial_peers();
      carry_out(node_->step(now()));
      observe();
      if (fixed_) obey_operator();
      network_.await_arrival(host_.index, std::chrono::nanoseconds(cluster_.settings.tick()).count());
    }
  }

 private:
  cluster::Time now() const { return cluster::Time((world_.now() - clock_lag_) / microsecond); }
  NodeState& shared_state() const { return engine_.pager().log().region()->node; }

  void watch() {
    for (uint32_t seen = 0; !is_ending_;) {
      const uint32_t news = engine_.await_news(seen, std::chrono::milliseconds(10));
      if (std::exchange(seen, news) != news) network_.ring(host_.index);
    }
  }

  void tend() try {
    tend_at_ = world_.now() + tend_gap;
    engine_.tend(node_->status());
  } catch (const Error& error) {
    require_excuse(world_, error);
  }

  void receive(const Network::Arrival& arrival) {
    const Name& peer = host_names[arrival.from];
    Network::LinkId& link = host_.links[arrival.from];
    if (const auto* answer = std::get_if<cluster::EtcdAnswer>(&arrival.what)) {
      if (arrival.link != etcd_request_) return;
      etcd_request_ = 0;
      elected_.value().receive(*answer, now());
    } else if (std::holds_alternative<Network::Opened>(arrival.what)) {
      link = arrival.link;
      node_->connected(peer, now());
    } else if (arrival.link != link || arrival.link == dead_links_[arrival.from]) {
      return;
    } else if (const auto* message = std::get_if<cluster::Message>(&arrival.what)) {
      node_->hear(peer, now());
      node_->receive(peer, *message, now());
    } else {
      link = 0;
      node_->disconnected(peer);
    }
  }

  void dial_peers() {
    if (world_.now() < dial_at_) return;
    dial_at_ = world_.now() + std::chrono::nanoseconds(cluster_.settings.heartbeat).count();
    for (const Host& peer : cluster_.hosts) {
      const Name& name = host_names[peer.index];
      const bool is_wanted =
          elected_ ? elected_->peers_to_dial().contains(name)
                   : fixed_.value().wants_primary() && peer.status.role == cluster::Role::primary;
      if (!is_wanted || !peer.listens || &peer == &host_) continue;
      if (const auto link = network_.dial(host_.index, peer.index))
        receive({peer.index, *link, Network::Opened()});
    }
  }

  void send(const Name& name, decltype(Network::Arrival::what) what) {
    const size_t peer = index_of_host(name);
    if (host_.links[peer] == 0) world_.violate("a node used a link that it does not have");
    if (host_.links[peer] != dead_links_[peer])
      network_.send(peer, {host_.index, host_.links[peer], std::move(what)});
  }

  void carry_out(cluster::Output output) {
    for (const std::string& note : output.notes) judge_note(note);
    for (auto& [peer, message] : output.messages) send(peer, std::move(message));
    for (const Name& peer : output.hang_ups) {
      send(peer, Network::Closed());
      host_.links[index_of_host(peer)] = 0;
    }
    if (output.etcd) etcd_request_ = network_.ask_etcd(host_.index, *output.etcd);
    if (output.step_within) network_.ring(host_.index);
  }

  // The relay turns the engine's errors into refusals, which it only logs.
  void judge_note(const std::string& note) {
    world_.trace(host_names[host_.index], ": ", note);
    const auto says = [&](const char* words) { return note.find(words) != std::string::npos; };
    for (const char* event : {"rewinding", "copied", "leading"}) {
      if (note.starts_with(event)) world_.count("cluster.", event);
    }
    if (std::ranges::any_of(
            std::array{"have parted", "lost data", "never sent", "not sent", "cannot go back"}, says) ||
        (says("damaged") && !world_.injector.has_had_io_error()))
      world_.violate("'", host_names[host_.index], "' says: ", note);
  }

  void observe() {
    host_.status = node_->status();
    host_.confirmed = engine_.confirmed();
    cluster::Point& newest = cluster_.confirmed;
    // A host that leads the newest epoch will give every other its own log.
    const bool leads =
        host_.status.role == cluster::Role::opening && host_.status.promise == network_.record().epoch;
    if ((leads || host_.confirmed.number >= newest.number) && std::exchange(checked_, newest) != newest &&
        engine_.holds(checked_) == cluster::Holds::no && (!leads || checked_.epoch < host_.status.promise))
      world_.violate("a confirmed commit was lost: '", host_names[host_.index], "' lacks ",
                     to_string(checked_));
    if (host_.confirmed.number > newest.number && newest == checked_) checked_ = newest = host_.confirmed;
    if (host_.wants_image && elected_ && elected_->record().voters.size() > 1 && host_.confirmed.number != 0)
      take_image();
  }

  void take_image() {
    MachineImage image{.files = {},
                       .node = elected_.value(),
                       .links = host_.links,
                       .awaits_etcd = etcd_request_ != 0,
                       .allows_writes = WriteGate(engine_.pager().log()).is_open(),
                       .confirmed = host_.confirmed.number,
                       .read_ticket = engine_.read_ticket(),
                       .clock = world_.now() - clock_lag_};
    const CommitNumber last = engine_.last().number;
    if (engine_.durable() < last || !std::exchange(host_.wants_image, false)) return;
    world_.trace("an image of ", host_names[host_.index], " is taken");
    image.files = copy_files(world_, host_.folder);
    host_.image = std::move(image);
  }

  // Nothing tells it that its links are dead.
  void resume(const MachineImage& image) {
    node_ = &elected_.emplace(image.node);
    dead_links_ = host_.links = image.links;
    shared_state().read_ticket.raise(image.read_ticket);
    engine_.confirm(image.confirmed);
    engine_.allow_writes(image.allows_writes);
    clock_lag_ = world_.now() - image.clock;
    if (image.awaits_etcd) elected_->receive(cluster::EtcdAnswer{.failure = "etcd does not answer"}, now());
  }

  // As `wharf cluster demote` here, and then `promote` on the heir once that has every commit.
  void obey_operator() {
    if (cluster_.primary != host_.index) return;
    if (!engine_.allows_writes()) world_.trace(engine_.promote());
    if (!cluster_.heir) return;
    if (!std::exchange(is_demoted_, true)) world_.trace(engine_.stop_writers());
    const CommitNumber end = engine_.stream_end();
    if (cluster_.hosts[*cluster_.heir].confirmed.number < end) return;
    cluster_.primary = *std::exchange(cluster_.heir, std::nullopt);
    engine_.stop_leading();
    is_demoted_ = false;
  }

  Cluster& cluster_;
  World& world_;
  Network& network_;
  Host& host_;
  RealEngine& engine_;
  std::optional<cluster::Node> elected_;
  std::optional<cluster::FixedNode> fixed_;
  cluster::Participant* node_ = nullptr;
  Network::LinkId etcd_request_ = 0;
  HostLinks dead_links_{};
  Nanos clock_lag_ = 0;
  Nanos tend_at_ = 0;
  Nanos dial_at_ = 0;
  cluster::Point checked_;  // the newest confirmed commit that this host was seen to hold
  bool is_demoted_ = false;
  bool is_ending_ = false;
  std::optional<platform::Thread> watcher_;
};

}  // namespace

void serve_as_relay(Cluster& cluster, Host& host) try {
  auto* const engine =
      new (host.engine_room.data()) RealEngine(host.path, host.folder + "relay", engine_options(cluster));
  const ScopeExit close([&]() noexcept { engine->~RealEngine(); });
  if (cluster.by_quorum && !engine->has_quorum()) engine->join_quorum(cluster.database_id);
  Relay(cluster, host, *engine).run();
} catch (const cluster::Refused& refused) {
  throw Error(Errc::io, refused.what());
}

}  // namespace wharf::sim
