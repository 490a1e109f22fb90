#include "standbys/director.h"

#include "api/state.h"
#include "standbys/cluster.h"
#include "tree/check.h"
#include "tree/page_use.h"

namespace wharf::sim {
namespace {

constexpr Nanos faulty_time_max = 3 * second;
constexpr Nanos settling_time_max = 15 * second;

class ClusterDirector {
 public:
  explicit ClusterDirector(World& world) : world_(world), cluster_(world) {}

  void direct() {
    world_.injector.stop();
    run_alone([this] { create_nodes(); });
    world_.injector.start();
    cluster_.call_election();
    world_.actions_left = int64_t{world_.plan.actions_per_round} * world_.plan.rounds;
    for (const Nanos end = world_.now() + faulty_time_max; world_.actions_left > 0 && world_.now() < end;) {
      keep_going();
      meddle();
    }
    world_.injector.stop();
    world_.trace("the faults stop");
    world_.actions_left = 0;
    await("a commit", [&] { return world_.actions_left < 0; });
    await("the standbys to catch up", [&] { return have_caught_up(); });
    cluster_.is_ending = true;
    await("all to close",
          [&] { return std::ranges::count(world_.scheduler.processes(), true, &Process::alive) == 1; });
    run_alone([this] { check_nodes(); });
  }

 private:
  struct Host {
    Process* relay = nullptr;
    std::array<Process*, 3> workers{};
    Nanos down_until = 0;
  };

  static bool is_up(const Process* process) { return process != nullptr && process->alive; }

  Process& start(const std::function<void()>& main) {
    Process& process = world_.scheduler.add_process();
    world_.scheduler.add_thread(process, [this, &process, main] {
      try {
        main();
      } catch (const Error& error) {
        require_excuse(world_, error);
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

  void create_nodes() {
    {
      Database database = Database::open(node_paths[0], patient_options());
      database.table("rows");
      replica::Replica(Database::State::engine_behind(database).pager()).allow_writes(false);
    }
    const StoredFile& first = world_.files.find(node_paths[0])->file;
    for (const std::string& path : std::span(node_paths).subspan(1)) {
      const platform::File file = platform::File::open(path, platform::Access::create).value();
      file.write(0, {first.data(), first.size()});
      file.sync();
      file.sync_directory(path);
    }
  }

  Options patient_options() const {
    Options options = node_options(world_.plan);
    options.timeout = std::chrono::nanoseconds(patient_timeout);
    return options;
  }

  void keep_going() {
    world_.scheduler.sleep(static_cast<Nanos>(world_.random.scaled(10 * microsecond, 2 * millisecond)));
    if (cluster_.is_ending) return;
    for (size_t node = 0; node < node_count; ++node) {
      Host& host = hosts_[node];
      if (world_.now() < host.down_until) continue;
      if (!is_up(host.relay)) host.relay = &start([this, node] { serve_as_relay(cluster_, node); });
      for (Process*& worker : std::span(host.workers).first(std::min(world_.plan.processes, 3))) {
        if (!is_up(worker)) worker = &start([this, node] { serve_as_worker(cluster_, node); });
      }
    }
    const Reign& reign = cluster_.reigns.back();
    const bool has_lost_primary = reign.primary && !is_up(reign.reporters[*reign.primary]);
    const Nanos patience = world_.actions_left > 0 ? 20 * millisecond + 30 * world_.plan.sync_time : second;
    if (cluster_.by_quorum && (has_lost_primary || world_.now() - reign.active_at > patience))
      cluster_.call_election();
  }

  // Faults that strike one whole host, and elections for no reason.
  void meddle() {
    Random& random = world_.random;
    if (random.one_in(200)) world_.injector.heal();
    if (cluster_.by_quorum && random.one_in(150)) cluster_.call_election();
    if (!random.one_in(150)) return;
    const size_t node = random.below(node_count);
    Host& host = hosts_[node];
    const Nanos until = world_.now() + static_cast<Nanos>(random.scaled(millisecond, 200 * millisecond));
    if (is_up(host.relay) && random.one_in(2)) {
      world_.trace("the relay of ", node_paths[node], " is paused");
      host.relay->paused_until = until;
      return;
    }
    world_.trace(node_paths[node], " loses power");
    world_.count("fault.", "cut_one_host");
    if (is_up(host.relay)) world_.injector.kill(*host.relay);
    for (Process* worker : host.workers) {
      if (is_up(worker)) world_.injector.kill(*worker);
    }
    for (Inode& inode : world_.files.inodes()) {
      if (inode.file.name().starts_with(node_paths[node]) && !inode.file.in_memory())
        inode.file.cut_power(random);
    }
    host.down_until = until;
  }

  void await(const char* what, const std::function<bool()>& is_done) {
    for (const Nanos end = world_.now() + settling_time_max; !is_done(); keep_going()) {
      if (world_.now() <= end) continue;
      const Reign& reign = cluster_.reigns.back();
      world_.violate("waited in vain for ", what, " after the faults had stopped; epoch ", cluster_.epoch(),
                     " has confirmed ", reign.confirmed, ", and its nodes have synced ",
                     reign.standbys[0].synced, ", ", reign.standbys[1].synced, " and ",
                     reign.standbys[2].synced);
    }
  }

  bool have_caught_up() {
    const Reign& reign = cluster_.reigns.back();
    return reign.is_open &&
           std::ranges::count(reign.standbys, reign.confirmed, &Reign::Standby::synced) == node_count - 1;
  }

  // Each node is promoted in turn, and must then be a sound database that takes a commit.
  void check_nodes() {
    for (const std::string& path : node_paths) {
      Database database = Database::open(path, patient_options());
      Pager& pager = Database::State::engine_behind(database).pager();
      compare_pages(cluster_.ledger, database);
      replica::Replica relay(pager);
      relay.begin_epoch(relay.last().epoch + 1, replica::Confirming::alone);
      database.checkpoint();
      Snapshot snapshot = database.snapshot();
      cluster_.ledger.check_rows(snapshot, database.table("rows"));
      const Pager::LanePtr lane = pager.lane();
      lane->pin(Start::durable);
      for (const tree::Damage& damage : tree::check(*lane).damage)
        world_.violate(path, ": page ", damage.page, " of ", damage.owner, ": ", damage.cause);
    }
  }

  World& world_;
  Cluster cluster_;
  std::array<Host, node_count> hosts_;
};

}  // namespace

Options node_options(const Plan& plan) {
  Options options = plan.options;
  options.timeout = std::chrono::nanoseconds(50 * millisecond + 100 * plan.sync_time);
  return options;
}

void require_excuse(World& world, const Error& error) {
  world.trace("fails: ", error.what());
  world.count("error.", to_string(error.code()));
  const Injector& injector = world.injector;
  const bool had_trouble = injector.has_had_io_error() || injector.disk_full_since(1);
  switch (error.code()) {
    case Errc::conflict:
    case Errc::busy:
    case Errc::outcome_unknown:
    case Errc::not_primary:
      return;
    case Errc::io:
    case Errc::no_space:
    case Errc::snapshot_expired:
      if (had_trouble) return;
      break;
    default:
      break;
  }
  world.violate("an error has no cause: ", error.what());
}

void compare_pages(Ledger& ledger, const Database& database) {
  const Pager::LanePtr lane = Database::State::engine_behind(database).pager().lane();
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
