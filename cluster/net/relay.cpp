#include "net/relay.h"

#include <sys/eventfd.h>

#include <csignal>

namespace wharf::cluster {
namespace {

constexpr int strangers_max = 64;  // connections that have not yet greeted
constexpr Time log_repeat_gap = std::chrono::seconds(10);
constexpr size_t line_bytes_max = 1000;

Time now() {
  return std::chrono::duration_cast<Time>(std::chrono::steady_clock::now().time_since_epoch());
}

RelayOptions checked(RelayOptions options) {
  const Settings& settings = options.settings;
  if (!options.log) throw Refused("the relay needs a log");
  if (settings.tick() <= Time() ||
      std::min(settings.silence, settings.link_timeout) <= 2 * settings.heartbeat)
    throw Refused(
        "the heartbeat must be positive, and under half of both the silence and the link's timeout");
  if (settings.message_bytes == 0 || settings.message_bytes > frame_bytes_max / 2 ||
      settings.window_bytes == 0)
    throw Refused("a message must have from 1 byte to 32 MiB, and the window at least 1 byte");
  return options;
}

}  // namespace

Relay::Relay(RelayOptions options, Engine& engine)
    : options_(checked(std::move(options))),
      tls_(read_key_file(options_.key_file)),
      etcd_(options_.etcd, options_.database),
      listener_(listen_on(options_.listen)),
      bell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "make an eventfd"),
      node_(options_.name, options_.settings, engine) {
  std::signal(SIGPIPE, SIG_IGN);
}

void Relay::turn() {
  wait();
  if (const auto answer = etcd_.take_answer()) node_.receive(*answer, now());
  accept();
  dial_peers();
  for (Link& link : links_) attempt(link, [&] { read(link); });
  carry_out(node_.step(now()));
  links_.remove_if([](const Link& link) { return link.is_closed; });
}

void Relay::ring() {
  if (eventfd_write(bell_.number(), 1) != 0) refuse_with_errno("wake the relay");
}

void Relay::wait() {
  std::vector<curl_waitfd> waits{{bell_.number(), CURL_WAIT_POLLIN, 0},
                                 {listener_.number(), CURL_WAIT_POLLIN, 0}};
  if (now() < accept_at_) waits.back().events = 0;
  for (const Link& link : links_) {
    const TlsStream& stream = link.connection.stream();
    waits.push_back({stream.descriptor(), CURL_WAIT_POLLIN, 0});
    if (stream.awaits_room()) waits.back().events |= CURL_WAIT_POLLOUT;
  }
  etcd_.wait(waits, options_.settings.tick());

  auto found = waits.begin();
  eventfd_t rings = 0;
  if (found++->revents != 0 && eventfd_read(bell_.number(), &rings) != 0)
    refuse_with_errno("read the relay's bell");
  has_callers_ = found++->revents != 0;
  for (Link& link : links_) link.is_ready = found++->revents != 0;
}

void Relay::accept() try {
  if (!has_callers_) return;
  if (auto socket = accept_from(listener_)) add_link(std::move(*socket), {});
  // The oldest makes way, so that idle strangers cannot keep a member out.
  const auto is_stranger = [](const Link& link) { return link.peer.empty(); };
  if (std::ranges::count_if(links_, is_stranger) <= strangers_max) return;
  log("too many connections have not greeted; closing the oldest");
  close(*std::ranges::find_if(links_, is_stranger));
} catch (const Refused& refused) {
  log(refused.what());
  accept_at_ =
      now() + options_.settings.heartbeat;  // the caller still waits, and would end every sleep at once
}

void Relay::dial_peers() {
  if (now() < dial_at_) return;
  dial_at_ = now() + options_.settings.heartbeat;
  for (const Name& peer : node_.peers_to_dial()) {
    try {
      if (std::ranges::count(links_, peer, &Link::peer) == 0)
        add_link(dial(node_.record().members.at(peer).address), peer);
    } catch (const Refused& refused) {
      log("no link to '" + peer + "': " + refused.what());
    }
  }
}

void Relay::add_link(Descriptor socket, const Name& peer) {
  const Greeting greeting{
      .database = options_.database, .page_format = options_.page_format, .from = options_.name, .to = peer};
  links_.push_back({Connection(tls_, std::move(socket), greeting), peer, now()});
}

void Relay::read(Link& link) {
  if (!link.has_greeted && now() - link.made_at > options_.settings.link_timeout)
    throw Refused("it did not greet in time");
  if (!link.is_ready) return;
  if (!link.has_greeted) {
    const auto peer = link.connection.greet();
    if (!peer) return;
    if (Link* earlier = link_to(*peer)) close(*earlier);
    link.peer = *peer;
    link.has_greeted = true;
    node_.connected(link.peer, now());
  }
  // This ends, since a peer sends no more than a window without an answer.
  while (const auto message = link.connection.receive()) node_.receive(link.peer, *message, now());
}

void Relay::carry_out(const Output& output) {
  for (const auto& each : output.messages) {
    if (Link* link = link_to(each.first)) attempt(*link, [&] { link->connection.send(each.second); });
  }
  for (Link& link : links_) {
    if (link.has_greeted) attempt(link, [&] { link.connection.flush(); });
  }
  for (const Name& peer : output.hang_ups) {
    if (Link* link = link_to(peer)) close(*link);
  }
  if (output.etcd) etcd_.start(*output.etcd);
  for (const std::string& note : output.notes) log(note);
}

Relay::Link* Relay::link_to(const Name& peer) {
  const auto found = std::ranges::find_if(
      links_, [&](const Link& link) { return link.has_greeted && !link.is_closed && link.peer == peer; });
  return found == links_.end() ? nullptr : &*found;
}

void Relay::attempt(Link& link, const std::function<void()>& work) try {
  if (!link.is_closed) work();
} catch (const Refused& refused) {
  log((link.peer.empty() ? "refused a connection: " : "no link to '" + link.peer + "': ") + refused.what());
  close(link);
}

void Relay::close(Link& link) {
  if (link.has_greeted) node_.disconnected(link.peer);
  link.is_closed = true;
}

// A line may quote a peer, who must not be able to flood the log or to steer a terminal.
void Relay::log(std::string line) {
  if (now() >= forget_logged_at_) {
    logged_.clear();
    forget_logged_at_ = now() + log_repeat_gap;
  }
  line.resize(std::min(line.size(), line_bytes_max));
  std::ranges::replace_if(
      line, [](unsigned char letter) { return letter < ' ' || letter > '~'; }, '?');
  if (logged_.insert(line).second) options_.log(line);
}

}  // namespace wharf::cluster
