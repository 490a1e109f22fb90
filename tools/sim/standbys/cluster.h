// Three hosts, each with a database, some workers, and a relay that runs the real protocol on the real engine. Only the relay's
// loop, the network and etcd are the simulator's own.
#pragma once

#include "host/lagging_host.h"
#include "protocol/node.h"
#include "standbys/call.h"
#include "standbys/director.h"
#include "standbys/ledger.h"
#include "standbys/network.h"
#include "standbys/tally.h"
#include "workload/copies.h"

namespace wharf::sim {

using HostLinks = std::array<Network::LinkId, port_count>;  // by port, as one end sees them. 0 is none

// A machine with its relay's memory. Its workers are not in it, so it is taken when all that they ordered is durable.
struct MachineImage {
  std::vector<CopiedFile> files;
  cluster::Node node;
  HostLinks links;
  bool awaits_etcd;
  bool allows_writes;
  CommitNumber confirmed;
  uint64_t read_index;
  Nanos clock;
};

struct Host {
  size_t index = 0;
  std::string folder = "/" + host_names[index] + "/";
  std::string path = folder + "db";

  Process* relay = nullptr;
  Process* fallback = nullptr;
  HostLinks fallback_links{};
  std::array<Process*, 3> workers{};
  Nanos down_until = 0;
  Backups::Chain backups{};
  Ledger::State shown = 0;  // the newest that any of its readers saw, even before its disk was put back

  // The relay's.
  HostLinks links{};
  cluster::Status status{};
  cluster::Point confirmed{};
  cluster::Standing standing{};  // these two without a quorum
  bool may_be_promoted = false;
  bool listens = false;
  Nanos tended_at = 0;  // these two outlast it
  bool lists_others = false;
  bool has_term_marks = false;  // for certain: no fault met the last relay that wrote them
  // Each relay's engine lives here, since an image's Node has its address. A kill abandons it.
  alignas(cluster::RealEngine) std::array<char, sizeof(cluster::RealEngine)> engine_room{};

  bool was_denied_writes = false;
  bool wants_image = false;
  std::optional<MachineImage> image{};
  bool is_restored = false;  // so its next relay goes on from the image
};

inline bool is_up(const Process* process) {
  return process != nullptr && process->alive;
}

inline void kill_fallback(World& world, Host& host) {
  if (is_up(host.fallback)) world.injector.kill(*host.fallback);
}

// Some orders of events need sessions that outlast one fault after another, and commits that travel one at a time.
inline bool has_long_runs(const Plan& plan) {
  return has_light_work(plan) && plan.seed / 2 % 2 == 0;
}

struct Cluster {
  explicit Cluster(World& of_world);

  World& world;
  const bool by_quorum = world.plan.focus != "standbys";
  const bool has_light_work = sim::has_light_work(world.plan);
  const bool forwards = every_host_writes(world.plan);
  const cluster::Settings settings;
  const Nanos lease =
      std::array{20 * millisecond, 60 * millisecond, cluster::lease_length}[world.plan.seed / 2 % 3] +
      40 * world.plan.sync_time;
  Network network{world};
  std::array<Host, host_count> hosts{{{0}, {1}, {2}}};
  Ledger ledger{world};
  Tally tally{world};
  std::string database_id;
  std::vector<CopiedFile> files_before_quorum;  // the first host's
  cluster::Point confirmed;                     // the newest, on any host
  bool is_ending = false;

  // Without a quorum, the operator's wishes.
  size_t primary = 0;
  std::optional<size_t> heir;
  bool wants_failover = false;     // as soon as the primary starts shut, and a standby has all its commits
  std::optional<size_t> replaced;  // its relay stays down until the promotion is over
  bool has_rumour = false;         // of a quorum, which is on its way to the primary
  uint64_t promoted_term = 0;      // the latest
};

// Each returns when the run is ending, or when it feels like closing its handle.
void serve_as_relay(Cluster& cluster, Host& host);
void serve_as_fallback(Cluster& cluster, Host& host);
void serve_as_worker(Cluster& cluster, Host& host);

Options node_options(const Plan& plan);
// Notes those of one confirmed snapshot in the ledger, which compares them with other nodes'.
void compare_pages(Ledger& ledger, const Database& database);

}  // namespace wharf::sim
