#include "standbys/director.h"

#include "api/state.h"
#include "files/quorum_file.h"
#include "standbys/meddler.h"
#include "tree/check.h"
#include "tree/page_use.h"
#include "workload/excuses.h"

namespace wharf::sim {
namespace {

constexpr Nanos settling_time_max = 15 * second;

cluster::Settings choose_settings(World& world) {
  using std::chrono::milliseconds;
  Random& random = world.random;
  if (has_long_runs(world.plan)) {
    return {.heartbeat = milliseconds(5),
            .silence = milliseconds(20),
            .link_timeout = milliseconds(300),
            .etcd_poll = milliseconds(15),
            .message_bytes = 1,
            .window_bytes = 1};
  }
  return {.heartbeat = milliseconds(5),
          .silence = milliseconds(random.pick({12, 30})),
          .link_timeout = milliseconds(random.pick({30, 200, 200})),
          .absence = milliseconds(random.pick({40, 1000, 1000})),
          .etcd_poll = milliseconds(random.pick({15, 100})),
          .message_bytes = random.pick<size_t>({1, 2000, 50'000}),
          .window_bytes = random.pick<size_t>({1, 5000, 1 << 20, 1 << 20})};
}

class ClusterDirector {
 public:
  explicit ClusterDirector(World& world) : world_(world), cluster_(world) {}

  void direct() {
    world_.injector.stop();
    run_alone([this] { found(); });
    if (cluster_.has_light_work || world_.random.one_in(2))
      await("the first copies", [&] { return have_caught_up(); });
    run_faults();
    world_.actions_left = 0;
    await("a commit", [&] { return world_.actions_left < 0; });
    await("the standbys to catch up", [&] { return have_caught_up(); });
    cluster_.is_ending = true;
    await("all to close",
          [&] { return std::ranges::count(world_.scheduler.processes(), true, &Process::alive) == 1; });
    std::map<std::string, std::vector<CopiedFile>> marks;
    for (const char* place : {"/.wharf-", "/var/"}) marks[place] = copy_files(world_, place);
    run_alone([this] { check_nodes(); });
    if (!cluster_.by_quorum || has_forgotten_epochs(world_)) return;
    for (const auto& [place, files] : marks) replace_files(world_, place, files);
    run_alone([this] { check_stale_marks(); });
  }

 private:
  Process& start(const std::function<void()>& main) {
    Process& process = world_.scheduler.add_process();
    world_.scheduler.add_thread(process, [this, &process, main] {
      const Call call(world_);
      try {
        main();
      } catch (const Error& error) {
        call.require_excuse(error);
      } catch (const std::exception& error) {
        world_.violate("unexpected exception: ", error.what());
      }
      process.alive = false;
    });
    return process;
  }

  // An error from before the faults stopped may still be waiting to be reported.
  void run_alone(const std::function<void()>& main) {
    bool is_done = false;
    for (int attempts = 0; !is_done; ++attempts) {
      if (attempts == 8) world_.violate("the nodes do not work once the faults have stopped");
      const Process& process = start([&] {
        main();
        is_done = true;
      });
      while (process.alive) world_.scheduler.sleep(millisecond);
    }
  }

  // As `wharf cluster init` on the first host. The others start with no database.
  void found() {
    const Host& first = cluster_.hosts[0];
    Options options = patient_options();
    options.create = true;
    Database::open(first.path, options).table("rows");
    if (cluster_.forwards) Database::open(first.path, options).table("tally");
    cluster::RealEngine engine(first.path, first.folder + "relay", {.handle = patient_options()});
    cluster::RecordFile record_file(first.folder + "relay");
    cluster::LaggingHost(engine, record_file, {}, {}).found();
    cluster_.database_id = engine.database_id();
    if (!cluster_.by_quorum) return;
    cluster_.files_before_quorum = copy_files(world_, first.folder);
    engine.join_quorum(cluster_.database_id);
    cluster_.network.edit_record([&, last = engine.last()](cluster::Record& record) {
      record = cluster::Record::found(host_names[0], host_names[0], last);
      for (const cluster::Name& name : std::span(host_names).subspan(1)) record.add(name, name);
      if (cluster_.forwards) record.allow_writes({});
    });
  }

  void run_faults() {
    world_.injector.start();
    world_.actions_left = cluster_.has_light_work ? INT32_MAX : world_.plan.actions_per_round;
    const Nanos end = world_.now() + (cluster_.has_light_work ? 400 * millisecond : 3 * second);
    for (Meddler meddler(cluster_); world_.actions_left > 0 && world_.now() < end; meddler.meddle())
      keep_going();
    world_.injector.stop();
    cluster_.wants_failover = cluster_.has_rumour = false;
    cluster_.network.calm();
    world_.trace("the faults stop");
  }

  Options patient_options() const {
    Options options = node_options(world_.plan);
    options.timeout = std::chrono::nanoseconds(patient_timeout);
    return options;
  }

  void keep_going() {
    if (world_.random.one_in(world_.plan.rollback_sign_one_in)) world_.rollback_signs.give_one();
    world_.scheduler.sleep(static_cast<Nanos>(world_.random.scaled(10 * microsecond, 2 * millisecond)));
    if (cluster_.is_ending) return;
    for (Host& host : cluster_.hosts) {
      if (needs_empty_folder(host)) give_empty_folder(host);
      if (!is_up(host.relay)) {
        host.listens = false;
        host.status = {};
        host.may_be_promoted = false;
        kill_fallback(world_, host);
        close_sockets(host.index, host.links);
      }
      if (!is_up(host.fallback)) {
        close_sockets(host.index + host_count, host.fallback_links);
        if (cluster_.by_quorum && host.status.role == cluster::Role::primary &&
            world_.plan.seed / 256 % 4 != 0)
          host.fallback = &start([this, &host] { serve_as_fallback(cluster_, host); });
      }
      if (world_.now() < host.down_until) continue;
      if (!is_up(host.relay) && cluster_.replaced != host.index)
        host.relay = &start([this, &host] { serve_as_relay(cluster_, host); });
      // An image's readers hold the tickets up to its last.
      if (world_.files.find(host.path) == nullptr || (cluster_.has_light_work && !host.listens)) continue;
      for (Process*& worker : std::span(host.workers).first(std::min(world_.plan.processes, 3))) {
        if (!is_up(worker)) worker = &start([this, &host] { serve_as_worker(cluster_, host); });
      }
    }
  }

  // The refusal tells the operator to do that. It is right only once a disk has made the primary forget an epoch.
  bool needs_empty_folder(const Host& host) const {
    return !cluster_.by_quorum && !world_.injector.is_enabled() && host.index != cluster_.primary &&
           host.status.trouble.find("no longer knows whether it has") != std::string::npos &&
           has_forgotten_epochs(world_);
  }

  void give_empty_folder(Host& host) {
    world_.trace(host_names[host.index], " gets an empty folder");
    world_.count("cluster.", "emptied_by_operator");
    if (is_up(host.relay)) world_.injector.kill(*host.relay);
    for (Process* worker : host.workers) {
      if (is_up(worker)) world_.injector.kill(*worker);
    }
    replace_files(world_, host.folder, {});
  }

  void close_sockets(size_t port, HostLinks& links) {
    for (size_t peer = 0; peer < port_count; ++peer) {
      if (const Network::LinkId link = std::exchange(links[peer], 0))
        cluster_.network.send(peer, {port, link, Network::Closed()});
    }
  }

  void await(const char* what, const std::function<bool()>& is_done) {
    for (const Nanos end = world_.now() + settling_time_max; !is_done(); keep_going()) {
      if (world_.now() <= end) continue;
      std::string hosts;
      for (const Host& host : cluster_.hosts)
        hosts += concat("; ", host.path, " has ", to_string(host.confirmed));
      world_.violate("waited in vain for ", what, ", with no fault", hosts);
    }
  }

  bool have_caught_up() {
    return !cluster_.heir && !cluster_.replaced && std::ranges::all_of(cluster_.hosts, [&](const Host& host) {
      const cluster::Role role = host.status.role;
      return (role == cluster::Role::primary || role == cluster::Role::standby) &&
             host.confirmed == cluster_.confirmed;
    });
  }

  // Each node is promoted in turn, and must then be a sound database that takes a commit.
  void check_nodes() {
    for (const Host& host : cluster_.hosts) {
      const std::string& path = host.path;
      Database database = Database::open(path, patient_options());
      Handle& handle = Database::State::engine_behind(database).handle();
      compare_pages(cluster_.ledger, database);
      remove_quorum_file(handle.files().main());
      replica::Replica relay(handle);
      relay.begin_term(relay.last().term + 1, replica::Confirming::alone);
      database.checkpoint();
      Snapshot snapshot = database.snapshot();
      cluster_.ledger.check_rows(snapshot, database.table("rows"));
      const Handle::LanePtr lane = handle.lane();
      lane->pin(Start::durable);
      for (const tree::Damage& damage : tree::check(*lane).damage)
        world_.violate(path, ": page ", damage.page, " of ", damage.owner, ": ", damage.cause);
    }
  }

  // Each host now has files from after its quorum's end, beside the marks from before.
  void check_stale_marks() {
    for (const Host& host : cluster_.hosts) {
      if (!host.has_term_marks) continue;
      if (cluster::RealEngine(host.path, host.folder + "relay", {.handle = patient_options()}).has_quorum())
        world_.violate(host.path, ": stale marks put it back in a quorum that has ended");
      world_.count("cluster.", "outlived_its_quorum");
    }
  }

  World& world_;
  Cluster cluster_;
};

}  // namespace

Cluster::Cluster(World& of_world) : world(of_world), settings(choose_settings(of_world)) {}

Options node_options(const Plan& plan) {
  Options options = plan.options;
  options.create = false;
  options.timeout = std::chrono::nanoseconds(50 * millisecond + 100 * plan.sync_time);
  return options;
}

void compare_pages(Ledger& ledger, const Database& database) {
  const Handle::LanePtr lane = Database::State::engine_behind(database).handle().lane();
  lane->pin(Start::durable);
  uint64_t digest = 0;
  for (const tree::Run run : tree::runs_in_use(*lane)) {
    for (PageId id = run.first; id < run.end(); ++id)
      digest = checksum({lane->read(id).body(), lane->body_bytes()}, digest + id);
  }
  ledger.note_pages(lane->point().number, digest);
}

void direct_cluster(World& world) {
  ClusterDirector(world).direct();
  world.scheduler.stop();
}

}  // namespace wharf::sim
