#include "standbys/network.h"

#include "standbys/director.h"

namespace wharf::sim {
namespace {

constexpr Nanos etcd_timeout = 10 * millisecond;

}  // namespace

Network::Network(World& world)
    : world_(world), random_(world.random), delay_max_(random_.pick({50, 300, 1000}) * microsecond) {
  if (has_light_work(world.plan)) return;
  loss_one_in_ = random_.pick({0, 0, 0, 100, 10});
  repeat_one_in_ = random_.pick({0, 0, 20});
  straggler_one_in_ = random_.pick({0, 0, 500, 30});
}

Nanos Network::after_delay() {
  const uint64_t delay = random_.one_in(straggler_one_in_) ? random_.scaled(millisecond, 50 * millisecond)
                                                           : random_.between(delay_max_ / 4, delay_max_);
  return world_.now() + static_cast<Nanos>(delay);
}

void Network::post(size_t to, Nanos due, Arrival arrival) {
  ports_[to].inbox.emplace(due, std::move(arrival));
  world_.scheduler.wake(&ports_[to], 1);
}

bool Network::is_cut(size_t from, size_t to) const {
  return from % host_count != to % host_count &&
         world_.now() < ports_[to % host_count].deaf_until[from % host_count];
}

std::optional<Network::LinkId> Network::dial(size_t from, size_t to) {
  if (is_cut(from, to) || is_cut(to, from)) return std::nullopt;
  post(to, world_.now(), {from, ++ids_used_, Opened()});
  return ids_used_;
}

void Network::send(size_t to, Arrival arrival) {
  if (arrival.from % host_count == to % host_count) return post(to, world_.now(), std::move(arrival));
  if (is_cut(arrival.from, to) || random_.one_in(loss_one_in_)) return;
  const auto* append = std::get_if<cluster::Append>(std::get_if<cluster::Message>(&arrival.what));
  if (append != nullptr && !append->commits.empty() && world_.now() < ports_[to].starved_until) return;
  if (random_.one_in(repeat_one_in_)) post(to, after_delay(), arrival);
  post(to, after_delay(), std::move(arrival));
}

// A request that times out may still be carried out, even after its sender has heard of the failure.
Network::LinkId Network::ask_etcd(size_t host, const cluster::EtcdRequest& request) {
  const LinkId number = ++ids_used_;
  const bool arrives = world_.now() >= ports_[host].lacks_etcd_until;
  const bool times_out = !arrives || random_.one_in(4 * loss_one_in_);
  if (times_out)
    post(host, world_.now() + etcd_timeout,
         {host, number, cluster::EtcdAnswer{.failure = "etcd does not answer"}});
  if (arrives) requests_.emplace(after_delay(), Request{host, number, request, !times_out});
  return number;
}

void Network::run_etcd() {
  while (!requests_.empty() && requests_.begin()->first <= world_.now()) {
    const Request request = std::move(requests_.extract(requests_.begin()).mapped());
    const bool changes = request.what.change && request.what.revision == stored_.revision;
    if (changes) {
      edit_record([&](cluster::Record& record) { record = *request.what.change; });
      last_editor_ = request.host;
    }
    if (request.is_answered)
      post(request.host, after_delay(),
           {request.host, request.number, cluster::EtcdAnswer{stored_, changes}});
  }
}

const cluster::Record& Network::record() {
  run_etcd();
  return stored_.record;
}

void Network::edit_record(const std::function<void(cluster::Record&)>& edit) {
  cluster::Record& record = stored_.record;
  edit(record);
  ++stored_.revision;
  if (!world_.settings.trace) return;
  std::string text;
  for (const cluster::Name& name : record.voters) text += name;
  for (const auto& [name, report] : record.reports)
    text += concat("; ", name, report.sure ? " is sure of " : " has ", to_string(report.last));
  world_.trace("etcd: epoch ", record.term, ", primary '", record.primary, "', opened at ",
               to_string(record.opened), ", voters ", text);
}

std::optional<Network::Arrival> Network::take(size_t port) {
  run_etcd();
  auto& inbox = ports_[port].inbox;
  if (inbox.empty() || inbox.begin()->first > world_.now()) return std::nullopt;
  return std::move(inbox.extract(inbox.begin()).mapped());
}

void Network::await_arrival(size_t at, Nanos longest) {
  Port& port = ports_[at];
  for (Nanos end = world_.now() + longest; !std::exchange(port.has_rung, false);) {
    run_etcd();
    if (!port.inbox.empty()) end = std::min(end, port.inbox.begin()->first);
    if (world_.now() >= end) return;
    world_.scheduler.wait(&port,
                          (requests_.empty() ? end : std::min(end, requests_.begin()->first)) - world_.now());
  }
}

void Network::ring(size_t port) {
  ports_[port].has_rung = true;
  world_.scheduler.wake(&ports_[port], 1);
}

void Network::heal() {
  for (Port& port : ports_) {
    port.deaf_until = {};
    port.starved_until = port.lacks_etcd_until = 0;
  }
}

void Network::calm() {
  heal();
  loss_one_in_ = repeat_one_in_ = straggler_one_in_ = 0;
}

}  // namespace wharf::sim
