#include "standbys/loop.h"

#include "protocol/fixed_node.h"

namespace wharf::sim {

using cluster::Name;
using cluster::Participant;

Loop::Loop(Cluster& cluster, size_t port, HostLinks& links, cluster::RealEngine& engine)
    : cluster_(cluster),
      world_(cluster.world),
      network_(cluster.network),
      port_(port),
      links_(links),
      engine_(engine) {
  network_.forget_inbox(port);
}

void Loop::turn(Participant& node) {
  if (!watcher_ && engine_.has_database()) watcher_.emplace([this] { watch(); });
  while (const auto arrival = network_.take(port_)) receive(node, *arrival);
  cluster::Output output = node.step(now());
  for (const std::string& note : output.notes) judge_note(note);
  for (auto& [peer, message] : output.messages) send(peer, std::move(message));
  for (const Name& peer : output.hang_ups) {
    send(peer, Network::Closed());
    links_[port_of(peer)] = 0;
  }
  if (output.etcd) etcd_request_ = network_.ask_etcd(port_, *output.etcd);
  step_within_ = output.step_within.value_or(cluster_.settings.tick());
}

void Loop::dial(Participant& node, const std::function<bool(const Host&)>& is_wanted) {
  if (world_.now() < dial_at_) return;
  dial_at_ = world_.now() + std::chrono::nanoseconds(cluster_.settings.heartbeat).count();
  for (const std::string& address : host != nullptr ? host->addresses_to_ask(now()) : std::vector<Name>())
    network_.send(port_of(address),
                  {port_, 0, Network::Greeting{standing(node), host->known_term(), now(), false}});
  for (const Host& peer : cluster_.hosts) {
    if (!peer.listens || peer.index == port_ || !is_wanted(peer)) continue;
    if (const auto link = network_.dial(port_, peer.index))
      receive(node, {peer.index, *link, Network::Opened()});
  }
}

void Loop::wait() {
  network_.await_arrival(port_, std::chrono::nanoseconds(step_within_).count());
}

void Loop::watch() {
  for (uint32_t seen = 0; !is_ending_;) {
    const uint32_t news = engine_.await_news(seen, std::chrono::milliseconds(10));
    if (std::exchange(seen, news) != news) network_.ring(port_);
  }
}

void Loop::receive(Participant& node, const Network::Arrival& arrival) {
  const Name peer = name_of_port(arrival.from);
  Network::LinkId& link = links_[arrival.from];
  if (const auto* answer = std::get_if<cluster::EtcdAnswer>(&arrival.what)) {
    if (arrival.link != etcd_request_) return;
    etcd_request_ = 0;
    cluster::EtcdAnswer heard = *answer;
    heard.is_on_same_link = std::exchange(has_link_to_etcd_, heard.stored.has_value()) && heard.stored;
    dynamic_cast<cluster::Node&>(node).receive(heard, now());
  } else if (const auto* greeting = std::get_if<Network::Greeting>(&arrival.what)) {
    hear(node, arrival.from, *greeting);
  } else if (std::holds_alternative<Network::Opened>(arrival.what)) {
    if (!admits(node, arrival.from))
      return network_.send(arrival.from, {port_, arrival.link, Network::Closed()});
    link = arrival.link;
    node.connected(peer, now());
  } else if (arrival.link != link || arrival.link == dead_links[arrival.from]) {
    return;
  } else if (const auto* message = std::get_if<cluster::Message>(&arrival.what)) {
    node.hear(peer, now());
    node.receive(peer, *message, now());
    node.note_bytes_after_mark(peer);  // since no image holds a message
  } else {
    link = 0;
    node.disconnected(peer);
  }
}

cluster::Standing Loop::standing(const Participant& node) const {
  INVARIANT(host != nullptr);
  cluster::Standing own = host->standing();
  own.leads = dynamic_cast<const cluster::FixedNode&>(node).leads();
  return own;
}

// A question may have been long on its way, so it never counts as a fresh answer.
void Loop::hear(const Participant& node, size_t from, const Network::Greeting& greeting) {
  INVARIANT(host != nullptr);
  const Name& name = host_names[from];
  if (greeting.is_reply)
    return host->hear(
        {name, name, name, greeting.standing, false, greeting.asked_at, false, greeting.known_term});
  if (greeting.standing.leads)
    host->hear({name, name, "", greeting.standing, false, cluster::Time::min(), false, greeting.known_term});
  network_.send(from,
                {port_, 0, Network::Greeting{standing(node), host->known_term(), greeting.asked_at, true}});
}

bool Loop::admits(const Participant& node, size_t from) try {
  if (host == nullptr || !standing(node).leads) return true;
  const Name& name = host_names[from];
  host->hear({name, name, "", cluster_.hosts[from].standing, false, cluster::Time::min()});
  if (!host->standing().is_open) return false;
  host->admit(name);
  return true;
} catch (const cluster::Refused& refused) {
  world_.trace(refused.what());
  return false;
}

void Loop::send(const Name& name, decltype(Network::Arrival::what) what) {
  const size_t peer = port_of(name);
  if (links_[peer] != 0 && links_[peer] != dead_links[peer])
    network_.send(peer, {port_, links_[peer], std::move(what)});
}

// The relay turns the engine's errors into refusals, which it only logs.
void Loop::judge_note(const std::string& note) {
  world_.trace(name_of_port(port_), ": ", note);
  const auto says = [&](const char* words) { return note.find(words) != std::string::npos; };
  for (const char* event : {"rewinding", "copied", "leading"}) {
    if (note.starts_with(event)) world_.count("cluster.", event);
  }
  if (note.starts_with("following") && says("spare")) world_.count("cluster.", "followed_a_fallback");
  // An applier commits as a worker does, and so meets the false alarms that some seeds raise. Its standby hears why.
  const bool is_appliers_doubt =
      world_.has_had_false_alarm && says("stopped taking") && says("may be damaged");
  if (std::ranges::any_of(std::array{"have parted", "lost data", "never sent", "not sent", "cannot go back"},
                          says) ||
      (says("damaged") && !is_appliers_doubt && !world_.injector.has_had_io_error()))
    world_.violate("'", name_of_port(port_), "' says: ", note);
}

}  // namespace wharf::sim
