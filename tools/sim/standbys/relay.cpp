// A relay and its fallback sender, in place of cluster/host/service.h and fallback_process.h.
#include "base/scope_exit.h"
#include "protocol/fallback_sender.h"
#include "protocol/fixed_node.h"
#include "standbys/loop.h"

namespace wharf::sim {
namespace {

using cluster::RealEngine;

constexpr Nanos tend_gap = 5 * millisecond;
constexpr Nanos drain_max = second;

cluster::EngineOptions engine_options(const Cluster& cluster) {
  const Plan& plan = cluster.world.plan;
  const uint64_t segments = cluster.has_light_work ? 200 : std::array{0, 1, 4, 200}[plan.seed / 8 % 4];
  return {
      .sets_log_keep = true,
      .log_keep_bytes = segments * plan.options.geometry.segment_bytes,
      .copy_bytes_per_second = plan.seed / 32 % 2 * (10 << 20),
      .check_bytes_per_second = !cluster.has_light_work && plan.seed / 64 % 4 == 0 ? uint64_t{2} << 30 : 0,
      .handle = node_options(plan),
      .installs_later = true};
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
      const cluster::Name& name = host_names[host.index];
      node_ = &fixed_.emplace(name, cluster.settings, engine);
      // In half of the runs --join names only the first host, so that only the list can name the others.
      std::vector<std::string> join(host_names.begin(), host_names.end());
      if (world_.plan.seed % 2 != 0) join = {host_names[host.index == 0 ? 1 : 0]};
      loop_.host = &lagging_.emplace(
          engine, record_, cluster::HostOptions{name, name, std::move(join), cluster.settings},
          [&world = world_](const std::string& line) { world.trace(line); }, cluster.lease);
      host.lists_others = false;
    }
    engine.start_ringing([&network = network_, &host] { network.ring(host.index); },
                         [&world = world_](const std::string& line) { world.trace(line); });
    engine.end_fallback_by([&world = world_, &host] { kill_fallback(world, host); });
    host.listens = true;
  }
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;
  ~Relay() {
    host_.listens = false;
    host_.status = {};
    host_.may_be_promoted = false;
    kill_fallback(world_, host_);
  }

  void run() {
    const uint64_t ends_one_in = cluster_.has_light_work ? 0 : 4000;
    if (fixed_ && is_replaced_now()) return;
    while (!cluster_.is_ending && !(world_.actions_left > 0 && world_.random.one_in(ends_one_in))) {
      if (world_.now() >= tend_at_) tend();
      loop_.dial(*node_, std::bind_front(&Relay::wants_link_to, this));
      loop_.turn(*node_);
      observe();
      if (fixed_) tend_lagging();
      loop_.wait();
    }
  }

 private:
  void tend() {
    tend_at_ = world_.now() + tend_gap;
    const Call call(world_);
    try {
      engine_.tend(node_->status());
      if (elected_) mark_term_once(elected_->record());
    } catch (const Error& error) {
      call.require_excuse(error);
    }
  }

  void mark_term_once(const cluster::Record& record) {
    if (has_marked_term_ || engine_.is_installing() || record.opener.empty() ||
        engine_.confirmed().term != record.opened.term)
      return;
    has_marked_term_ = true;
    const Nanos start = world_.now();
    host_.has_term_marks = false;
    engine_.mark_machine();
    engine_.mark_term();
    host_.has_term_marks = !world_.injector.io_error_since(start) && !world_.injector.disk_full_since(start);
  }

  bool wants_link_to(const Host& peer) const {
    if (elected_) return elected_->peers_to_dial().contains(host_names[peer.index]);
    return fixed_.value().wants_primary() && peer.status.role == cluster::Role::primary &&
           peer.standing.is_open;
  }

  void observe() {
    host_.status = node_->status();
    host_.confirmed = engine_.confirmed();
    cluster::Point& newest = cluster_.confirmed;
    // A host that leads the newest term will give every other its own log.
    const bool leads =
        host_.status.role == cluster::Role::opening && host_.status.promise == network_.record().term;
    if ((leads || host_.confirmed.number >= newest.number) && std::exchange(checked_, newest) != newest &&
        engine_.holds(checked_) == cluster::Holds::no && (!leads || checked_.term < host_.status.promise))
      world_.violate("a confirmed commit was lost: '", host_names[host_.index], "' lacks ",
                     to_string(checked_));
    if (host_.confirmed.number > newest.number && newest == checked_) checked_ = newest = host_.confirmed;
    if (host_.wants_image && !engine_.is_installing() && elected_ && elected_->record().voters.size() > 1 &&
        host_.confirmed.number != 0)
      take_image();
  }

  void take_image() {
    MachineImage image{.files = {},
                       .node = elected_.value(),
                       .links = host_.links,
                       .awaits_etcd = loop_.awaits_etcd(),
                       .allows_writes = WriteGate(engine_.handle().log()).is_open(),
                       .confirmed = host_.confirmed.number,
                       .read_index = engine_.read_index(),
                       .clock = world_.now() - loop_.clock_lag};
    const CommitNumber last = engine_.last().number;
    if (engine_.durable() < last || !std::exchange(host_.wants_image, false)) return;
    world_.trace("an image of ", host_names[host_.index], " is taken");
    image.files = copy_files(world_, host_.folder);
    host_.image = std::move(image);
  }

  void resume(const MachineImage& image) {
    node_ = &elected_.emplace(image.node);
    loop_.dead_links = host_.links = image.links;
    engine_.handle().log().region()->node.read_index.raise(image.read_index);
    engine_.confirm(image.confirmed);
    engine_.allow_writes(image.allows_writes);
    loop_.clock_lag = world_.now() - image.clock;
    if (image.awaits_etcd)
      elected_->receive(cluster::EtcdAnswer{.failure = "etcd does not answer"}, loop_.now());
  }

  // The checks allow no loss, so the operator replaces only a primary whose commits have all crossed.
  bool is_replaced_now() {
    if (cluster_.primary != host_.index || cluster_.replaced || !engine_.confirms_alone() ||
        engine_.is_open())
      return false;
    const cluster::Point last = engine_.last();
    if (!std::exchange(cluster_.wants_failover, false)) return false;
    for (const Host& heir : cluster_.hosts) {
      if (&heir == &host_ || !heir.may_be_promoted || heir.confirmed != last) continue;
      world_.trace(host_names[host_.index], " is replaced by ", host_names[heir.index]);
      world_.count("cluster.", "forced_promotion");
      cluster_.primary = heir.index;
      cluster_.replaced = host_.index;
      cluster_.heir.reset();
      return true;
    }
    return false;
  }

  // The checks allow no loss, so the news that shuts a primary at work is of the one kind that a roll call can take back. It must
  // do so whatever state the disk is in.
  void hear_rumour(cluster::LaggingHost& lagging) {
    if (!engine_.confirms_alone() || !engine_.is_open() || !std::exchange(cluster_.has_rumour, false)) return;
    world_.count("cluster.", "shut_at_work");
    lagging.hear({.from = "rumour", .is_in_quorum = true, .asked_at = loop_.now(), .has_primary = true});
    if (engine_.takes_writes())
      world_.violate("'", host_names[host_.index], "' was told of a quorum, and goes on");
  }

  void tend_lagging() {
    cluster::LaggingHost& lagging = lagging_.value();
    hear_rumour(lagging);
    const Call call(world_);
    host_.tended_at = world_.now();
    try {
      lagging.note_callers_served();
      lagging.tend(node_->status(), loop_.now());
    } catch (const Error& error) {
      call.require_excuse(error);
    }
    const uint64_t promoted_term = cluster_.promoted_term;
    host_.standing = loop_.standing(*node_);
    if (host_.standing.is_open && engine_.confirms_alone() && engine_.last().term < promoted_term)
      world_.violate("'", host_names[host_.index], "' was replaced, and has opened");
    const cluster::HostList list = lagging.hosts();
    if (engine_.has_history() && list.is_stored() && !lagging.leads() &&
        !list.has_peer(host_names[host_.index]))
      world_.violate("'", host_names[host_.index], "' has a copy that does not list it");
    host_.may_be_promoted =
        engine_.has_history() && host_.standing.is_sure && lagging.problems(loop_.now()).empty();
    host_.tended_at = world_.now();
    host_.lists_others = list.hosts.size() > 1;
    if (cluster_.primary == host_.index && !engine_.is_installing()) obey_operator(lagging);
  }

  // As `wharf cluster demote --to` here, and then `promote` on the heir once that has every commit.
  void obey_operator(cluster::LaggingHost& lagging) {
    // A standby that has lost its disk gives no answer that counts.
    const bool is_stuck = lagging.leads() && !engine_.is_open() &&
                          lagging.obstacles(loop_.now()).find("empty disk") != std::string::npos;
    if (!engine_.allows_writes() || is_stuck || cluster_.replaced) {
      const bool is_planned = lagging.is_successor();
      world_.count("cluster.", is_planned ? "planned_promotion" : "other_promotion");
      world_.trace(lagging.promote(!is_planned, host_.tended_at));
      cluster_.promoted_term = engine_.last().term;
      cluster_.replaced.reset();
    }
    if (!cluster_.heir) return;
    if (!successor_) {
      const size_t heir = *cluster_.heir;
      try {
        world_.trace(lagging.demote(host_names[heir]));
      } catch (const cluster::Refused&) {
        return;  // it does not follow yet
      }
      successor_ = heir;
      drain_until_ = world_.now() + drain_max;
    }
    if (world_.now() > drain_until_) {  // so it is promoted again
      successor_.reset();
      return engine_.stop_leading();
    }
    const CommitNumber end = engine_.stream_end();
    if (cluster_.hosts[*successor_].confirmed.number < end || !cluster_.hosts[*successor_].may_be_promoted)
      return;
    cluster_.primary = *std::exchange(successor_, std::nullopt);
    cluster_.heir.reset();
    engine_.stop_leading();
  }

  Cluster& cluster_;
  World& world_;
  Network& network_;
  Host& host_;
  RealEngine& engine_;
  std::optional<cluster::Node> elected_;
  std::optional<cluster::FixedNode> fixed_;
  cluster::RecordFile record_{host_.folder + "relay"};
  std::optional<cluster::LaggingHost> lagging_;
  cluster::Participant* node_ = nullptr;
  Nanos tend_at_ = 0;
  cluster::Point checked_;           // the newest confirmed commit that this host was seen to hold
  std::optional<size_t> successor_;  // for which this host has stepped down
  Nanos drain_until_ = 0;
  bool has_marked_term_ = false;
  Loop loop_{cluster_, host_.index, host_.links, engine_};
};

}  // namespace

void serve_as_relay(Cluster& cluster, Host& host) try {
  auto* const engine =
      new (host.engine_room.data()) RealEngine(host.path, host.folder + "relay", engine_options(cluster));
  const ScopeExit close([&]() noexcept { engine->~RealEngine(); });
  if (cluster.by_quorum && !engine->has_quorum()) {
    if (host.index == 0 && engine->has_database())
      cluster.world.violate("the files of the host that founded the quorum would answer alone");
    engine->join_quorum(cluster.database_id);
  }
  Relay(cluster, host, *engine).run();
} catch (const cluster::Refused& refused) {
  throw Error(Errc::io, refused.what());
}

void serve_as_fallback(Cluster& cluster, Host& host) {
  RealEngine engine(host.path, host.folder + "relay",
                    {.handle = node_options(cluster.world.plan), .is_fallback = true});
  cluster::FallbackSender fallback(host_names[host.index], cluster.settings, engine);
  const auto is_wanted = [&](const Host& peer) {
    if (&peer == &host) return host.fallback_links[host.index] == 0;
    return std::ranges::count(fallback.voters_to_dial(), host_names[peer.index], &cluster::Voter::name) != 0;
  };
  for (Loop loop(cluster, host.index + host_count, host.fallback_links, engine); !cluster.is_ending;
       loop.wait()) {
    loop.dial(fallback, is_wanted);
    loop.turn(fallback);
  }
}

}  // namespace wharf::sim
