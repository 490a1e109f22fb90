// The links between three hosts, and etcd. What is sent waits in the receiver's inbox until it is due.
#pragma once

#include <array>
#include <variant>

#include "protocol/roll_call.h"
#include "world.h"

namespace wharf::sim {

inline constexpr size_t host_count = 3;
inline const std::array<cluster::Name, host_count> host_names{"a", "b", "c"};

// Each host's relay has the port of the host's number, and its fallback sender one that is host_count higher.
inline constexpr size_t port_count = 2 * host_count;
inline size_t port_of(const cluster::Name& name) {
  return name.at(0) - 'a' + (cluster::is_fallback(name) ? host_count : 0);
}
inline cluster::Name name_of_port(size_t port) {
  return port < host_count ? host_names[port] : cluster::fallback_of(host_names[port - host_count]);
}

class Network {
 public:
  using LinkId = uint64_t;
  struct Opened {};
  struct Closed {};
  // A primary's question, which is on no link, or the reply to it.
  struct Greeting {
    cluster::Standing standing;
    uint64_t known_term;
    cluster::Time asked_at;
    bool is_reply;
  };
  struct Arrival {
    size_t from;
    LinkId link;  // or the number of a request to etcd
    std::variant<Opened, Closed, Greeting, cluster::Message, cluster::EtcdAnswer> what;
  };

  explicit Network(World& world);

  std::optional<LinkId> dial(size_t from, size_t to);
  void send(size_t to, Arrival arrival);
  LinkId ask_etcd(size_t host, const cluster::EtcdRequest& request);
  std::optional<Arrival> take(size_t port);
  void await_arrival(size_t at, Nanos longest);  // or a call of `ring`
  void ring(size_t port);
  void forget_inbox(size_t port) { ports_[port].inbox.clear(); }

  // Faults between hosts. What is sent before that time is lost.
  void cut(size_t from, size_t to, Nanos until) { ports_[to].deaf_until[from] = until; }
  void starve(size_t host, Nanos until) { ports_[host].starved_until = until; }  // of commits only
  void cut_from_etcd(size_t host, Nanos until) { ports_[host].lacks_etcd_until = until; }
  void heal();
  void calm();  // heals, and loses, repeats and holds back nothing more

  const cluster::Record& record();
  void edit_record(const std::function<void(cluster::Record&)>& edit);
  std::optional<size_t> take_last_editor() { return std::exchange(last_editor_, std::nullopt); }

 private:
  struct Port {
    std::multimap<Nanos, Arrival> inbox;
    std::array<Nanos, host_count> deaf_until{};
    Nanos starved_until = 0;
    Nanos lacks_etcd_until = 0;
    bool has_rung = false;
  };
  struct Request {
    size_t host;
    LinkId number;
    cluster::EtcdRequest what;
    bool is_answered;
  };

  bool is_cut(size_t from, size_t to) const;
  Nanos after_delay();
  void post(size_t to, Nanos due, Arrival arrival);
  void run_etcd();

  World& world_;
  Random& random_;
  Nanos delay_max_;
  uint64_t loss_one_in_ = 0;
  uint64_t repeat_one_in_ = 0;
  uint64_t straggler_one_in_ = 0;
  std::array<Port, port_count> ports_;
  LinkId ids_used_ = 0;
  cluster::StoredRecord stored_;
  std::multimap<Nanos, Request> requests_;
  std::optional<size_t> last_editor_;
};

}  // namespace wharf::sim
