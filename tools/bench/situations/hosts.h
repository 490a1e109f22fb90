// The gateway's database as a primary with two standbys, each with a folder and a wharf-relay of its own, on loopback.
#pragma once

#include <array>

#include "gateway/settings.h"
#include "harness/crew.h"
#include "wharf/wharf.h"

namespace bench::gateway {

// The driver makes one for all the situations of a run. Only it may call what is not const.
class Hosts {
 public:
  static constexpr size_t count = 3;  // the first has the gateway's own file, and is the primary at the start
  static std::shared_ptr<Hosts> of(const Settings& settings);

  explicit Hosts(const Settings& settings);
  Hosts(const Hosts&) = delete;
  Hosts& operator=(const Hosts&) = delete;
  ~Hosts();  // leaves an ordinary database

  void use_quorum() { has_quorum_ = true; }  // which needs etcd
  void set_round_trip(uint64_t added_ns) { round_trip_ns_ = added_ns; }
  bool has_quorum() const { return has_quorum_; }
  void found();  // once the data is loaded. With a quorum, it returns once all three vote
  void take_down(
      size_t host);  // kills its relay, and keeps `await_primary` away from it until that is started again
  void start_missing_relays(size_t among_first = count);
  void start_switch_to(size_t host);
  void kill_relay(size_t host);
  void signal_relay(size_t host, int signal);
  std::optional<pid_t> fallback_of(size_t host) const;
  void check_relays();  // throws if one has ended by itself
  uint64_t relay_cpu_ns(size_t host) const;
  size_t copies_taken_by(size_t host) const;

  size_t last_primary() const { return *last_primary_; }  // that a member has found
  Store store_of(size_t host, Store primary) const;
  // In a member.
  size_t await_primary(const Store& store) const;
  // Returns once a standby has all that the primary had a moment before.
  void await_standby(size_t host, const Store& primary) const;
  // Once the workers have ended. Throws unless each standby comes to have exactly the primary's rows, and is sound.
  Json compare(const Store& primary);

 private:
  std::filesystem::path database_of(size_t host) const;
  std::filesystem::path log_of(size_t host) const;
  void start_etcd();
  void await_command(const std::vector<std::string>& words);
  bool run_command(const std::vector<std::string>& words) const;

  std::filesystem::path directory_;
  std::filesystem::path folder_;  // of all but the primary's database
  // Each relay's, then etcd's two, and then the delay line's for each relay.
  static constexpr size_t first_delayed_port = count + 2;
  std::array<int, first_delayed_port + count> port_holders_{};
  std::array<std::string, first_delayed_port + count> addresses_;
  uint64_t round_trip_ns_ = 0;
  std::optional<wharf::test::Process> delay_line_;
  std::optional<wharf::test::Process> etcd_;
  SharedArray<Cell<bool>> is_down_{count};
  Shared<std::atomic<size_t>> last_primary_;
  std::optional<wharf::test::Process> switch_;
  bool has_quorum_ = false;
  std::array<std::optional<wharf::test::Process>, count> relays_;
  std::array<uint64_t, count> ended_cpu_ns_{};
  bool is_founded_ = false;
  Json comparison_;
};

// The last commit that a host has confirmed, whatever the others have.
inline uint64_t last_commit_of(wharf::Database& database) {
  return database.snapshot(wharf::Freshness::local()).point().number;
}

}  // namespace bench::gateway
