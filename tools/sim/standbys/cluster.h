// What the nodes of a simulated cluster share. It stands in for the network and for etcd, so the faults that matter here are
// those of each node's own processes and disk. tests/cluster tries the real protocol against those of a network.
#pragma once

#include <array>

#include "replica/copy_format.h"
#include "standbys/ledger.h"

namespace wharf::sim {

inline constexpr size_t node_count = 3;
inline constexpr int64_t majority = 2;
inline const std::array<std::string, node_count> node_paths{"/node-a", "/node-b", "/node-c"};

// Where a standby's copy has got to.
struct CopyWish {
  uint64_t id = 0;
  replica::CopyBasis basis;
  uint64_t pass = 0;  // the wish that its last first part answered
  PageId next = 0;
};

struct CopyPart {
  uint64_t wish = 0;
  PageId first = 0;
  std::string bytes;
};

// One primary's reign, and the election before it.
struct Reign {
  struct Standby {
    std::optional<replica::Place> matched;  // it wants what follows
    CommitNumber synced = 0;
    std::vector<replica::Shipped> commits;  // on their way, after `sent_after`
    replica::Place sent_after;
    bool needs_copy = false;
    std::optional<CopyWish> wish;
    std::optional<CopyPart> part;
  };

  std::array<std::optional<replica::Place>, node_count> reports;
  std::array<const Process*, node_count> reporters{};
  std::optional<size_t> primary;
  CommitNumber confirmed = 0;
  bool is_open = false;
  Nanos active_at = 0;
  std::array<Standby, node_count> standbys;
};

struct Cluster {
  explicit Cluster(World& of_world) : world(of_world), ledger(of_world) {}

  uint64_t epoch() const { return reigns.size(); }
  Reign& reign(uint64_t epoch) { return reigns.at(epoch - 1); }
  void call_election() { reigns.push_back({.active_at = world.now()}); }

  World& world;
  const bool by_quorum =
      world.plan.focus == "quorum";  // or else the first node is primary for good, and confirms alone
  std::deque<Reign> reigns;
  CommitNumber confirmed = 0;  // by any primary
  Ledger ledger;
  bool is_ending = false;
};

// Each returns when the run is ending, or when it feels like closing its handle.
void serve_as_relay(Cluster& cluster, size_t node);
void serve_as_worker(Cluster& cluster, size_t node);

Options node_options(const Plan& plan);
// Violates unless a fault or a change of primary may explain it.
void require_excuse(World& world, const Error& error);
// Notes those of one confirmed snapshot in the ledger, which compares them with other nodes'.
void compare_pages(Ledger& ledger, const Database& database);

}  // namespace wharf::sim
