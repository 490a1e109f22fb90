// The gateway's database as a primary with standbys, each with a folder and a wharf-relay of its own, on loopback.
#pragma once

#include <vector>

#include "gateway/settings.h"
#include "harness/crew.h"
#include "wharf/wharf.h"

namespace bench::gateway {

// What the words of all a run's situations ask for.
struct Layout {
  explicit Layout(const Settings& settings);
  static bool takes(const std::string& word);

  size_t voters = 3;  // the first has the gateway's own file, and is the primary at the start
  size_t followers = 0;
  bool has_quorum = false;  // which needs etcd
  bool writes_everywhere = false;
  uint64_t round_trip_ns = 0;  // that is added
};

// The driver makes one for all the situations of a run. Only it may call what is not const.
class Hosts {
 public:
  static std::shared_ptr<Hosts> of(const Settings& settings);

  explicit Hosts(const Settings& settings);
  Hosts(const Hosts&) = delete;
  Hosts& operator=(const Hosts&) = delete;
  ~Hosts();  // leaves an ordinary database

  const Layout layout;
  const size_t count = layout.voters + layout.followers;

  bool has_quorum() const { return layout.has_quorum; }
  void found();  // once the data is loaded. With a quorum, it returns once all have joined
  void take_down(
      size_t host);  // kills its relay, and keeps `await_primary` away from it until that is started again
  void start_missing_relays(size_t among_first = SIZE_MAX);
  void start_switch_to(size_t host);
  void kill_relay(size_t host);
  void signal_relay(size_t host, int signal);
  std::optional<pid_t> fallback_of(size_t host) const;
  void check_relays();  // throws if one has ended by itself
  uint64_t relay_cpu_ns(size_t host) const;
  size_t copies_taken_by(size_t host) const;

  size_t last_primary() const { return *last_primary_; }  // that a member has found
  size_t place_of(size_t worker) const { return places_[worker].get(); }
  Store store_of(size_t host, Store primary) const;
  // In a member.
  size_t await_primary(const Store& store) const;
  size_t place(size_t worker) const;  // chooses a voter that is up, as a balancer would
  // Returns once a standby has all that the primary had a moment before.
  void await_standby(size_t host, const Store& primary) const;
  // Once the workers have ended. Throws unless each standby comes to have exactly the primary's rows, and is sound.
  Json compare(const Store& primary);

 private:
  std::filesystem::path database_of(size_t host) const;
  std::filesystem::path log_of(size_t host) const;
  void start_etcd();
  void await_command(const std::vector<std::string>& words);
  bool leave() const;
  bool run_command(const std::vector<std::string>& words) const;

  std::filesystem::path directory_;
  std::filesystem::path folder_;  // of all but the primary's database
  // Each relay's, then etcd's two, and then the delay line's for each relay.
  const size_t first_delayed_port_ = count + 2;
  std::vector<int> port_holders_;
  std::vector<std::string> addresses_;
  std::optional<wharf::test::Process> delay_line_;
  std::optional<wharf::test::Process> etcd_;
  SharedArray<Cell<bool>> is_down_{count};
  SharedArray<Cell<>> places_;  // of each standard worker
  Shared<std::atomic<size_t>> last_primary_;
  std::optional<wharf::test::Process> switch_;
  std::vector<std::optional<wharf::test::Process>> relays_;
  std::vector<uint64_t> ended_cpu_ns_;
  bool is_founded_ = false;
  Json comparison_;
};

// The last commit that a host has confirmed, whatever the others have.
inline uint64_t last_commit_of(wharf::Database& database) {
  return database.snapshot(wharf::Freshness::local()).point().number;
}

}  // namespace bench::gateway
