#include "net/relay.h"

#include <sys/eventfd.h>

#include <csignal>
#include <filesystem>

namespace wharf::cluster {
namespace {

constexpr int strangers_max = 64;  // connections that have not yet greeted
constexpr int accepts_max = 16;    // in one turn, since their handshakes hold up the links
constexpr Time log_repeat_gap = std::chrono::seconds(10);
constexpr Time key_look_gap = std::chrono::seconds(1);
constexpr Time rival_look_gap = std::chrono::seconds(1);
// After a refusal that ends a link, as for a full disk. The peer would send its whole window again at once.
constexpr Time shun_time = std::chrono::milliseconds(500);
constexpr Time read_time_max = std::chrono::milliseconds(2);  // of one link in one turn
constexpr size_t line_bytes_max = 1000;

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
  for (const std::string& address : options.join) (void)Address(address);
  return options;
}

Descriptor make_bell() {
  return {eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "make an eventfd"};
}

}  // namespace

std::string printable(std::string line) {
  line.resize(std::min(line.size(), line_bytes_max));
  std::ranges::replace_if(
      line, [](unsigned char letter) { return letter < ' ' || letter > '~'; }, '?');
  return line;
}

Relay::Relay(RelayOptions options, Engine& engine)
    : options_(checked(std::move(options))),
      engine_(engine),
      tls_(read_key_file(options_.key_file)),
      listener_(listen_on(options_.listen)),
      bell_(make_bell()) {
  std::signal(SIGPIPE, SIG_IGN);
  if (options_.etcd.endpoints.empty()) {
    participant_ = &fixed_.emplace(options_.name, options_.settings, engine);
    carry_out(participant_->step(protocol_now()));  // so that its first greeting has its role
  } else {
    use_etcd(options_.etcd, options_.settings);
  }
}

Relay::Relay(RelayOptions options, Engine& engine, Descriptor to_relay)
    : options_(checked(std::move(options))),
      engine_(engine),
      tls_(read_key_file(options_.key_file)),
      bell_(make_bell()) {
  std::signal(SIGPIPE, SIG_IGN);
  participant_ = &fallback_.emplace(host_of(options_.name), options_.settings, engine);
  add_link(std::move(to_relay), {}, {});
}

void Relay::await_etcd() {
  awaits_etcd_ = true;
  for (Link& link : links_) close(link);
  links_.clear();
  failures_.clear();
}

void Relay::use_etcd(EtcdOptions etcd, const Settings& settings) {
  etcd_.emplace(etcd, options_.database);
  options_.etcd = std::move(etcd);
  options_.settings = settings;
  await_etcd();
  participant_ = &elected_.emplace(options_.name, options_.settings, engine_);
  fixed_.reset();
}

void Relay::turn(std::unique_lock<std::mutex>* lock, const StayAwake& stay_awake) {
  wait(lock, stay_awake);
  if (const auto answer = etcd_ ? etcd_->take_answer() : std::nullopt)
    elected_.value().receive(*answer, protocol_now());
  tend_keys();
  accept();
  dial_peers();
  for (Link& link : links_) attempt(link, [&] { read(link); });
  drop_surplus_strangers();
  if (host_ != nullptr && !has_callers_) host_->note_callers_served();
  carry_out(participant_->step(protocol_now()));
  links_.remove_if([](const Link& link) { return link.is_closed; });
}

// It adds and removes no link, and asks etcd only if no request is under way. So the wait's own data stays as it is.
void Relay::step() {
  const Output output = participant_->step(protocol_now());
  carry_out(output);
  const auto needs_loop = [](const Link& link) { return link.is_closed || link.connection->awaits_room(); };
  if (output.etcd || output.step_within || std::ranges::any_of(links_, needs_loop)) ring();
}

void Relay::ring() {
  if (eventfd_write(bell_.number(), 1) != 0) refuse_with_errno("wake the relay");
}

void Relay::share(Condition own) {
  const bool is_news = own != condition_;
  condition_ = std::move(own);
  Hints hints;
  if (condition_.disk_fails) hints.failing_disks.insert(options_.name);
  for (Link& link : links_) {
    if (!link.has_greeted || link.is_closed) continue;
    if (is_news) link.connection->send(condition_);
    if (link.condition && link.condition->disk_fails) hints.failing_disks.insert(link.peer);
  }
  if (elected_) elected_->take_hints(std::move(hints));
}

void Relay::share(Capacity own) {
  if (std::exchange(capacity_, own) == own) return;
  for (Link& link : links_) {
    if (link.has_greeted && !link.is_closed) link.connection->send(own);
  }
}

std::map<Name, Condition> Relay::conditions() const {
  std::map<Name, Condition> found;
  for (const Link& link : links_) {
    if (link.condition && !link.is_closed) found[link.peer] = *link.condition;
  }
  return found;
}

Names Relay::peers_that_may_not_forward() const {
  Names names;
  for (const auto& [name, peer] : elected_.value().record().peers) names.insert(name);
  names.erase(options_.name);
  for (const Link& link : links_) {
    if (link.can_forward && !link.is_closed && listens_to(link.peer)) names.erase(link.peer);
  }
  return names;
}

bool Relay::has_link_to_newer_than_0_8(const Name& peer) const {
  return std::ranges::any_of(
      links_, [&](const Link& link) { return link.peer == peer && link.can_forward && !link.is_closed; });
}

void Relay::link_to_fallback(Descriptor socket) {
  add_link(std::move(socket), fallback_of(options_.name), {});
  attempt(links_.back(), [&] { read(links_.back()); });  // which begins the handshake
}

std::string Relay::address_of(const Name& peer) const {
  const auto found = std::ranges::find(links_, peer, &Link::peer);
  return found == links_.end() ? "" : found->address;
}

bool Relay::meets_other_version() const {
  return met_other_version_at_ && steady_now() - *met_other_version_at_ < options_.settings.link_timeout;
}

bool Relay::has_somewhere_to_join() const {
  return std::ranges::any_of(options_.join,
                             [&](const auto& address) { return !led_here_at_.contains(address); });
}

void Relay::wait(std::unique_lock<std::mutex>* lock, const StayAwake& stay_awake) {
  std::vector<pollfd> waits{{bell_.number(), POLLIN, 0}, {listener_ ? listener_->number() : -1, POLLIN, 0}};
  const bool looks_for_callers = steady_now() >= accept_at_;
  if (!looks_for_callers) waits.back().events = 0;
  for (const Link& link : links_) {
    waits.push_back({link.connection->descriptor(), POLLIN, 0});
    if (link.connection->awaits_room()) waits.back().events |= POLLOUT;
  }
  wait_for(waits, lock, stay_awake);

  auto found = waits.begin();
  eventfd_t rings = 0;
  if (found++->revents != 0 && eventfd_read(bell_.number(), &rings) != 0)
    refuse_with_errno("read the relay's bell");
  has_callers_ = found++->revents != 0 || !looks_for_callers;
  for (Link& link : links_)
    link.is_ready = found++->revents != 0 || link.has_more || link.connection->has_queued();
}

void Relay::wait_for(std::span<pollfd> waits, std::unique_lock<std::mutex>* lock,
                     const StayAwake& stay_awake) {
  const bool is_busy = std::ranges::any_of(
      links_, [](const Link& link) { return link.has_more || link.connection->has_queued(); });
  const Time tick = is_busy ? Time() : step_within_.value_or(options_.settings.tick());
  const auto milliseconds = static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(tick).count());
  const bool asks_etcd = etcd_ && etcd_->is_asking();
  const auto has_input = [&] { return poll(waits.data(), waits.size(), 0) > 0; };
  if (stay_awake && stay_awake([&] { return has_input() || tick == Time(); })) return;
  if (lock != nullptr) lock->unlock();
  if (asks_etcd) {
    etcd_->wait(waits, tick);
  } else if (poll(waits.data(), waits.size(), milliseconds) < 0 && errno != EINTR) {
    refuse_with_errno("wait");
  }
  if (lock != nullptr) lock->lock();
}

// A file that is missing or half written changes nothing.
void Relay::tend_keys() try {
  if (steady_now() < read_keys_at_) return;
  read_keys_at_ = steady_now() + key_look_gap;
  for (Link& link : links_) {
    attempt(link, [&] {
      if (link.has_greeted && !link.connection->shares_a_key()) throw Refused(lacks_the_key);
    });
  }
  std::error_code absent;
  if (!std::filesystem::is_regular_file(options_.key_file, absent)) return;  // a pipe can be read only once
  Keys keys = read_key_file(options_.key_file);
  if (keys == tls_.keys) return;
  tls_.keys = std::move(keys);
  options_.log("keys in the key file: " + std::to_string(tls_.keys.size()));
  for (Link& link : links_) {
    if (link.has_greeted) attempt(link, [&] { link.connection->prove_keys(); });
  }
} catch (const Refused& refused) {
  log(std::string("the relay keeps its keys: ") + refused.what());
}

void Relay::accept() try {
  if (!has_callers_ || steady_now() < accept_at_) return;
  for (int count = 0; has_callers_ && count < accepts_max; ++count) {
    std::optional<Descriptor> socket = accept_from(listener_.value());
    has_callers_ = socket.has_value();
    if (socket) add_link(std::move(*socket), {}, {});
  }
} catch (const Refused& refused) {
  log(refused.what());
  if (host_ != nullptr) host_->note_caller_dropped();  // if it got that far
  // The caller still waits, and would end every sleep at once.
  accept_at_ = steady_now() + options_.settings.heartbeat;
}

// The oldest make way, so that idle strangers cannot keep a member out.
void Relay::drop_surplus_strangers() {
  const auto is_stranger = [](const Link& link) { return link.peer.empty() && !link.is_closed; };
  while (std::ranges::count_if(links_, is_stranger) > strangers_max) {
    log("too many connections have not greeted; closing the oldest");
    close(*std::ranges::find_if(links_, is_stranger));
    if (host_ != nullptr) host_->note_caller_dropped();
  }
}

void Relay::dial_peers() {
  if (steady_now() < dial_at_) return;
  // A relay that has just died may be back at once, and commits wait for its links if it was the primary's.
  const bool hurries = steady_now() - lost_link_at_ < options_.settings.silence;
  dial_at_ = steady_now() + (hurries ? options_.settings.tick() / 2 : options_.settings.heartbeat);
  if (elected_) {
    close_links_to_old_addresses(elected_->record());
    for (const Name& peer : elected_->peers_to_dial()) dial(peer, elected_->record().peers.at(peer).address);
    std::erase_if(failures_, [&](const auto& failure) {
      const auto has_it = [&](const auto& peer) {
        return peer.second.address == failure.first && peer.first != options_.name &&
               link_to(peer.first) == nullptr;
      };
      return std::ranges::none_of(elected_->record().peers, has_it);
    });
  } else if (fallback_) {
    for (const Voter& voter : fallback_->voters_to_dial()) dial(voter.name, voter.address);
  } else if (fixed_.value().wants_primary()) {
    for (const std::string& address : options_.join) dial(the_primary, address);
  } else {
    failures_.clear();
    if (!leads_alone() || host_ == nullptr) return;
    for (const std::string& address : host_->addresses_to_ask(steady_now())) dial(the_primary, address);
  }
}

// A machine that was replaced may go on answering, and its successor would then never be dialled.
void Relay::close_links_to_old_addresses(const Record& record) {
  for (Link& link : links_) {
    const auto peer = record.peers.find(link.peer);
    if (link.was_dialled && !link.is_closed && peer != record.peers.end() &&
        peer->second.address != link.address)
      close(link);
  }
}

void Relay::dial(const Name& peer, const std::string& address) try {
  const auto is_under_way = [&](const Link& link) {
    return link.was_dialled && link.address == address && (fixed_ || link.peer == peer);
  };
  if (std::ranges::any_of(links_, is_under_way)) return;
  if (const auto own = led_here_at_.find(address);
      own != led_here_at_.end() && steady_now() - own->second < rival_look_gap)
    return;
  if (auto socket = dialer_.dial(address)) add_link(std::move(*socket), peer, address);
} catch (const Refused& refused) {
  if (!leads_alone()) note_failure(peer, address, refused.what());
}

Standing Relay::standing() const {
  if (!fixed_) return {};
  Standing own = host_ != nullptr ? host_->standing() : Standing{.is_open = true};
  own.leads = leads_alone() && !awaits_etcd_;
  return own;
}

bool Relay::has_primary() const {
  if (!fixed_) return elected_ && elected_->has_primary(steady_now());
  // A primary sends no commit to a host that has parted from it, and only Pings while its disk holds it up.
  return !leads_alone() && std::ranges::any_of(links_, [&](const Link& link) {
    return link.has_greeted && !link.is_closed &&
           steady_now() - std::max(link.heard_at, link.round_trip_at) < options_.settings.silence;
  });
}

void Relay::add_link(Descriptor socket, const Name& peer, const std::string& address) {
  Greeting greeting{.database = options_.database,
                    .page_format = options_.page_format,
                    .from = options_.name,
                    .to = peer,
                    .address = options_.address,
                    .standing = standing(),
                    .has_primary = has_primary() || is_candidate_,
                    .last_term = engine_.last().term};
  if (fixed_ && host_ != nullptr) greeting.last_term = std::max(greeting.last_term, host_->known_term());
  for (const std::string& url : options_.etcd.endpoints)
    greeting.etcd += (greeting.etcd.empty() ? "" : ",") + url;
  const auto connection = std::make_shared<SharedConnection>(tls_, std::move(socket), greeting,
                                                             address.empty() ? 0 : failed_dials_[address]);
  keeper_.keep(connection);
  links_.push_back({connection, peer, address, !peer.empty(), steady_now(), leads_alone() && !peer.empty()});
}

void Relay::read(Link& link) {
  if (!link.has_greeted) {
    // Connecting is the first of three round trips. A roll call must get past a name's silent place within the timeout.
    const Time age = steady_now() - link.made_at, timeout = options_.settings.link_timeout;
    if (age > timeout || (link.was_dialled && !link.is_ready && age > timeout / 3 &&
                          !is_connected(link.connection->descriptor())))
      throw Refused("it did not greet in time");
  }
  if (!link.is_ready) return;
  if (!link.has_greeted) {
    const auto theirs = link.connection->greet();
    if (theirs) admit(link, *theirs);
    if (!link.has_greeted) return;
  }
  // A standby that is catching up answers between messages, so that the primary goes on sending meanwhile.
  link.has_more = false;
  for (const Time until = steady_now() + read_time_max; !link.has_more;
       link.has_more = steady_now() > until) {
    const auto message = link.connection->receive();
    if (!message) break;
    if (const auto* refusal = std::get_if<Refusal>(&*message)) link.refusal = refusal->cause;
    if (std::holds_alternative<Append>(*message)) link.refusal.clear();
    if (const auto* condition = std::get_if<Condition>(&*message)) {
      link.condition = *condition;
    } else if (const auto* capacity = std::get_if<Capacity>(&*message)) {
      capacities_[link.peer] = *capacity;
    } else {
      participant_->receive(link.peer, *message, protocol_now());
    }
  }
  pass_round_trips(link);
  if (link.connection->take_bytes_after_mark()) participant_->note_bytes_after_mark(link.peer);
  if (!link.connection->take_sign_of_work()) return;
  link.heard_at = protocol_now();
  participant_->hear(link.peer, link.heard_at);
}

// The state machine must know what has kept its links open before it sees how late it is.
Time Relay::protocol_now() {
  if (keeper_.take_news()) {
    for (Link& link : links_) pass_round_trips(link);
  }
  return steady_now();
}

void Relay::pass_round_trips(Link& link) {
  if (!link.has_greeted || link.is_closed) return;
  for (const Time time : link.connection->take_round_trips())
    participant_->note_round_trip(link.peer, link.round_trip_at = time);
}

// Where it says no without a cause, our greeting has told the peer why.
bool Relay::is_of_our_kind(const Link& link, const Greeting& theirs) {
  const bool leads = leads_alone();
  if (theirs.from == an_inquirer) return false;
  if (fixed_ && host_ != nullptr && !is_fallback(theirs.from))
    host_->hear(answer_in(theirs, link.was_dialled ? link.address : "", link.made_at));
  if (leads && link.looks_for_rival && !theirs.etcd.empty()) rival_ = theirs;
  if (link.looks_for_rival || (theirs.to == the_primary && theirs.standing.leads)) return false;
  std::erase_if(shunned_until_, [](const auto& each) { return steady_now() >= each.second; });
  if (shunned_until_.contains(theirs.from)) return false;
  if (theirs.to == the_primary) return leads && !awaits_etcd_ && standing().is_open;
  if (fixed_ && !theirs.etcd.empty()) {
    if (leads) throw Refused("etcd elects its primary, and this host is a primary by itself");
    invitation_ = theirs;
    return false;
  }
  if (elected_ && theirs.etcd.empty() && !is_fallback(theirs.from))
    throw Refused("it has not yet taken up etcd");
  if (fixed_ && is_fallback(theirs.from)) return false;
  if (fixed_ && awaits_etcd_) throw Refused("it does not use etcd");
  if (link.peer == the_primary && !theirs.standing.leads)
    throw Refused("'" + theirs.from + "' is not the primary");
  if (link.peer == the_primary && !theirs.standing.is_open)
    throw Refused("'" + theirs.from +
                  "' may have been replaced, and waits for the other hosts; see its status");
  return true;
}

void Relay::turn_away(Link& link, const std::string& cause) {
  link.connection->send(Refusal{cause});
  link.connection->flush();
  throw Refused(cause);
}

void Relay::admit(Link& link, const Greeting& theirs) {
  if (link.was_dialled) led_here_at_.erase(link.address);
  if (!is_of_our_kind(link, theirs)) return close(link);
  if (!link.was_dialled) link.address = theirs.address;
  Link* earlier = link_to(theirs.from);
  // Clones of one machine have one address too, but only a relay that has restarted leaves its old link silent.
  const auto is_another = [&] {
    return earlier->address != link.address ||
           steady_now() - earlier->heard_at < 2 * options_.settings.silence;
  };
  // A machine that was replaced may not know it, and would take its successor's link at each attempt.
  if (earlier != nullptr && (elected_ ? elected_->listens_to(theirs.from) : fixed_ && is_another())) {
    if (link.was_dialled) return close(link);  // one primary under two addresses
    turn_away(link,
              "the relay at " + earlier->address + " already has the name '" + theirs.from + "'; use --name");
  }
  try {
    if (leads_alone() && host_ != nullptr) host_->admit(theirs.from);
  } catch (const Refused& refused) {
    shunned_until_[theirs.from] = steady_now() + shun_time;
    turn_away(link, refused.what());
  }
  if (earlier != nullptr) close(*earlier);
  link.peer = theirs.from;
  link.has_greeted = true;
  link.can_forward = Message(Verdicts()).index() < theirs.message_kinds;
  link.heard_at = steady_now();
  link.connection->prove_keys();
  link.connection->send(condition_);
  if (capacity_) link.connection->send(*capacity_);
  failures_.erase(link.address);
  participant_->connected(link.peer, steady_now());
}

void Relay::carry_out(const Output& output) {
  step_within_ = output.step_within;
  if (Link* link = output.mark ? link_to(*output.mark) : nullptr)
    attempt(*link, [&] { link->connection->mark(); });
  for (const auto& each : output.messages) {
    Link* link = link_to(each.first);
    if (link == nullptr) continue;
    attempt(*link, [&] { link->connection->send(each.second); });
    const auto* refusal = std::get_if<Refusal>(&each.second);
    if (refusal == nullptr || !output.hang_ups.contains(each.first)) continue;
    shunned_until_[each.first] = steady_now() + shun_time;
    failures_[link->address] = printable(refusal->cause);
  }
  for (Link& link : links_) {
    if (link.has_greeted) attempt(link, [&] { link.connection->flush(); });
  }
  for (const Name& peer : output.hang_ups) {
    if (Link* link = link_to(peer)) close(*link);
  }
  if (output.etcd) etcd_.value().start(*output.etcd);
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
  if (link.was_dialled && std::string_view(refused.what()).starts_with(lacks_the_key))
    ++failed_dials_[link.address];
  if (dynamic_cast<const OtherVersion*>(&refused) != nullptr) met_other_version_at_ = steady_now();
  if (const auto* namesake = dynamic_cast<const Namesake*>(&refused);
      namesake != nullptr && fixed_ && host_ != nullptr)
    host_->hear({options_.name, "", "", namesake->standing, false, link.made_at});
  if (fixed_ && dynamic_cast<const ReachedItself*>(&refused) != nullptr) {
    if (link.was_dialled) led_here_at_[link.address] = steady_now();
    if (link.was_dialled && host_ != nullptr)
      host_->hear({options_.name, options_.address, link.address, {}, false, link.made_at});
    failures_.erase(link.address);
  } else if (link.peer.empty()) {
    log(std::string("refused a connection: ") + refused.what());
  } else if (!link.looks_for_rival) {
    note_failure(link.peer, link.was_dialled ? link.address : "",
                 link.refusal.empty() ? refused.what() : link.refusal);
  }
  close(link);
}

void Relay::note_failure(const Name& peer, const std::string& address, const std::string& cause) {
  log("no link to " + (peer == the_primary ? address : "'" + peer + "'") + ": " + cause);
  if (!address.empty()) failures_[address] = printable(cause);
}

void Relay::close(Link& link) {
  if (link.has_greeted) participant_->disconnected(link.peer);
  if (link.has_greeted && elected_ && link.peer == elected_->record().primary) lost_link_at_ = steady_now();
  link.is_closed = true;
}

void Relay::log(const std::string& line) {
  if (steady_now() >= forget_logged_at_) {
    logged_.clear();
    forget_logged_at_ = steady_now() + log_repeat_gap;
  }
  if (const auto [text, is_new] = logged_.insert(printable(line)); is_new) options_.log(*text);
}

}  // namespace wharf::cluster
