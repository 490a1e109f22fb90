// The faults that strike a whole host, the network or etcd, and the operator's changes. The Injector strikes single processes.
#pragma once

#include "standbys/cluster.h"

namespace wharf::sim {

class Meddler {
 public:
  explicit Meddler(Cluster& cluster);
  Meddler(const Meddler&) = delete;
  Meddler& operator=(const Meddler&) = delete;
  ~Meddler();

  void meddle();  // call it often

 private:
  struct Strike {
    const char* name;
    void (Meddler::*act)(Host&);
    std::array<uint32_t, 3> weights;  // without a quorum, with one, and under the focus on failovers
  };
  static const std::vector<Strike> strikes;

  void strike(Host& host);
  Host& any_host() { return cluster_.hosts[random_.below(host_count)]; }
  Host& primary();
  Nanos soon(Nanos longest) { return world_.now() + static_cast<Nanos>(random_.between(1, longest)); }
  void part(const Host& one, const Host& other, Nanos until);
  bool may_forget(const Host& host);
  bool try_to_forget(const Host& host);
  void forget_soon(Host& host, const std::function<void()>& forget);
  void kill_all_on(Host& host);

  void pause_relay(Host& host);
  void pause_fallback(Host& host);
  void kill_relay(Host& host);
  void cut_power(Host& host);
  void isolate(Host& host);
  void part_two(Host& host);
  void part_one_way(Host& host);
  void cut_from_etcd(Host& host);
  void call_election(Host& host);
  void depose(Host& host);
  void switch_to(Host& host);
  void fail_over(Host& host);
  void change_duty(Host& host);
  void change_right_to_write(Host& host);
  void put_back_disk(Host& host);
  void restore(Host& host);
  void set_trap(Host& host);

  Cluster& cluster_;
  World& world_;
  Network& network_;
  Random& random_;
  std::vector<uint64_t> weights_;
  Nanos gap_max_;
  uint64_t ambush_one_in_;
  Nanos next_at_ = 0;
  Nanos quiet_until_ = 0;
  std::multimap<Nanos, std::function<void()>> later_;
  const Host* forgetful_ = nullptr;
  uint64_t runs_when_forgotten_ = 0;
  bool is_about_to_forget_ = false;
};

}  // namespace wharf::sim
