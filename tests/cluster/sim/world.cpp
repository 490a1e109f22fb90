#include "sim/world.h"

#include <cstdio>

namespace wharf::cluster::test {
namespace {

constexpr Time etcd_timeout = 300ms;
constexpr uint64_t dial_odds = 4;  // at each tick

EtcdAnswer no_answer() {
  return {.failure = "etcd does not answer"};
}

}  // namespace

World::World(uint64_t seed, size_t host_count, const Settings& settings)
    : random(seed), settings_(settings), stored_{Record::found("a", "a", {}), 1} {
  for (size_t index = 0; index < host_count; ++index) {
    const Name name(1, static_cast<char>('a' + index));
    if (index != 0) stored_.record.add(name, name);
    Host& host = hosts[name];
    host.name = name;
    start(host);
    after(delay(settings_.tick()), [this, &host] { tick(host); });
  }
}

void World::after(Time delay, std::function<void()> event) {
  events_.emplace(now_ + delay, std::move(event));
}

void World::run_for(Time span) {
  run_until([] { return false; }, span);
}

bool World::run_until(const std::function<bool()>& condition, Time span_max) {
  for (const Time end = now_ + span_max; !condition();) {
    if (events_.begin()->first > end) {
      now_ = end;
      return false;
    }
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  return true;
}

void World::trace(const Name& who, const std::string& what) const {
  if (is_traced)
    std::printf("%10.6f %s: %s\n", std::chrono::duration<double>(now_).count(), who.c_str(), what.c_str());
}

void World::edit_record(const std::function<void(Record&)>& edit) {
  edit(stored_.record);
  ++stored_.revision;
  if (!is_traced) return;
  std::string text = "epoch " + std::to_string(record().epoch) + ", primary '" + record().primary +
                     "', opened at " + to_string(record().opened) + ", voters ";
  for (const Name& name : record().voters) text += name;
  for (const auto& [name, report] : record().reports)
    text.append("; ")
        .append(name)
        .append(report.sure ? " is sure of " : " has ")
        .append(to_string(report.last));
  trace("etcd", text);
}

Host* World::primary() {
  if (record().primary.empty()) return nullptr;
  Host& host = hosts.at(record().primary);
  return host.node && host.node->status().promise == record().epoch && host.engine.allows_writes() ? &host
                                                                                                   : nullptr;
}

void World::write(Host& host) {
  if (!host.engine.allows_writes()) return;
  const std::string value = std::to_string(++values_made_) + host.name;
  host.writes.push_back({host.engine.write(value), value});
  wake(host);
}

void World::read(Host& host) {
  host.reads.push_back({host.engine.take_read_ticket(), checker_.known()});
  wake(host);
}

void World::start(Host& host) {
  if (!host.node) host.node.emplace(host.name, settings_, host.engine);
}

void World::kill(Host& host) {
  while (!host.links.empty()) close(host, Name(host.links.begin()->first));
  host.node.reset();
  host.awaits_etcd = host.is_paused = false;
  host.held.clear();
  ++host.life;
}

void World::cut_power(Host& host) {
  host.links.clear();
  kill(host);
  host.engine.lose_power(random.one_in(2) ? 0 : random.below(4));
  host.writes.clear();
  host.reads.clear();
  host.checked = 0;
  answer_clients(host);
}

void World::replace_disk(Host& host, const StandIn& disk) {
  host.engine = disk;
  cut_power(host);
}

void World::restore(Host& host, const Machine& image) {
  cut_power(host);
  static_cast<Machine&>(host) = image;
  host.clock_read_at = now_;
  host.checked = 0;
  for (const auto& [peer, link] : host.links) dead_links_.insert(link);
  if (host.awaits_etcd) answer(host, host.life, no_answer(), delay(etcd_timeout));
}

void World::resume(Host& host) {
  host.is_paused = false;
  for (const auto& event : std::exchange(host.held, {})) event();
  wake(host);
}

void World::set_clock_rate(Host& host, uint64_t percent) {
  clock_of(host);
  host.clock_percent = percent;
}

void World::reset_link(Host& host, const Name& peer) {
  if (!host.links.contains(peer)) return;
  close(host, peer);
  host.node->disconnected(peer);
}

void World::isolate(Host& host) {
  for (auto& [name, other] : hosts) {
    other.deaf_to.insert(host.name);
    host.deaf_to.insert(name);
  }
}

void World::heal_network() {
  for (auto& [name, host] : hosts) host.deaf_to.clear();
}

Time World::delay(Time usual_max) {
  if (random.one_in(conditions.straggler_odds)) return Time(random.scaled(1000, 2'000'000));
  return Time(random.between(usual_max.count() / 4, usual_max.count()));
}

Time World::clock_of(Host& host) {
  return host.clock +=
         (now_ - std::exchange(host.clock_read_at, now_)) * static_cast<int>(host.clock_percent) / 100;
}

void World::when_awake(Host& host, std::function<void()> event) {
  if (host.is_paused) return host.held.push_back(std::move(event));
  event();
  wake(host);
}

void World::tick(Host& host) {
  after(settings_.tick(), [this, &host] { tick(host); });
  step(host);
  if (!host.node || host.is_paused) return;
  for (const auto& [name, link] : host.links) {
    if (hosts.at(name).link_is_full_until[host.name] > now_) host.node->hear(name, clock_of(host));
  }
  for (const Name& name : host.node->peers_to_dial()) {
    if (random.one_in(dial_odds)) dial(host, hosts.at(name));
  }
}

// Steps a little later, so that one step may follow several inputs.
void World::wake(Host& host) {
  if (std::exchange(host.will_step, true)) return;
  after(Time(random.below(30)), [this, &host] {
    host.will_step = false;
    step(host);
  });
}

void World::step(Host& host) {
  if (host.node && !host.is_paused) {
    const Output output = host.node->step(clock_of(host));
    for (const std::string& note : output.notes) {
      trace(host.name, note);
      host.notes.append(note).append("\n");
    }
    for (const auto& each : output.messages) {
      const auto arrive = [this, &host, message = each.second](Host& to) {
        to.node->receive(host.name, message, clock_of(to));
      };
      if (const auto* append = std::get_if<Append>(&each.second)) {
        Time& until = host.link_is_full_until[each.first];
        until = std::max(until, now_) + conditions.commit_passage * std::ssize(append->commits);
      }
      if (!random.one_in(conditions.loss_odds)) transmit(host, each.first, arrive);
      if (random.one_in(conditions.repeat_odds)) transmit(host, each.first, arrive);
    }
    for (const Name& peer : output.hang_ups) close(host, peer);
    if (output.etcd) ask_etcd(host, *output.etcd);
    const Status status = host.node->status();
    if (status.role == Role::opening && status.promise == record().epoch &&
        record().opened.epoch < status.promise)
      checker_.leads(host.engine);
  }
  sync(host);
  answer_clients(host);
}

void World::sync(Host& host) {
  const uint64_t last = host.engine.last().number;
  if (host.engine.durable() == last || std::exchange(host.is_syncing, true)) return;
  after(delay(conditions.sync_delay), [this, &host, last] {
    host.is_syncing = false;
    if (host.disk_is_stalled) return;
    host.engine.sync_to(last);
    host.engine.keep_only(conditions.commits_kept);
    wake(host);
  });
}

void World::answer_clients(Host& host) {
  const StandIn& engine = host.engine;
  while (host.checked < engine.confirmed().number) {
    ++host.checked;
    checker_.shown(host.checked, engine.value_of(host.checked));
  }
  std::erase_if(host.writes, [&](const Machine::Write& write) {
    const Outcome outcome = outcome_of(write.point, engine);
    if (outcome == Outcome::never) checker_.told_never(write.point.number, write.value);
    if (outcome == Outcome::committed) {
      checker_.told_committed(write.point.number, write.value);
      ++host.commits_acknowledged;
    }
    return outcome != Outcome::pending;
  });
  auto read = host.reads.begin();
  for (; read != host.reads.end() && read->ticket <= engine.released_ticket(); ++read, ++host.reads_answered)
    Checker::read(read->known, engine.confirmed().number);
  host.reads.erase(host.reads.begin(), read);
}

void World::dial(Host& from, Host& to) {
  if (!to.node || to.is_paused || to.deaf_to.contains(from.name) || from.deaf_to.contains(to.name)) return;
  to.links[from.name] = from.links[to.name] = ++links_made_;
  to.node->connected(from.name, clock_of(to));
  from.node->connected(to.name, clock_of(from));
  wake(to);
  wake(from);
}

void World::close(Host& host, const Name& peer) {
  transmit(host, peer, [&host](Host& to) {
    to.links.erase(host.name);
    to.node->disconnected(host.name);
  });
  host.links.erase(peer);
}

void World::transmit(Host& from, const Name& peer, const std::function<void(Host&)>& arrive) {
  if (!from.links.contains(peer)) throw Violation("a node used a link that it does not have");
  Host& to = hosts.at(peer);
  if (to.deaf_to.contains(from.name)) return;
  auto if_linked = [this, &from, &to, arrive, link = from.links.at(peer)] {
    const auto found = to.links.find(from.name);
    if (found != to.links.end() && found->second == link && !dead_links_.contains(link)) arrive(to);
  };
  after(std::max(from.link_is_full_until[peer] - now_, Time()) + delay(conditions.network_delay),
        [this, &to, event = std::move(if_linked)]() mutable { when_awake(to, std::move(event)); });
}

// A request that times out may still be carried out, even after its sender has heard of the failure.
void World::ask_etcd(Host& host, const EtcdRequest& request) {
  if (std::exchange(host.awaits_etcd, true)) throw Violation("a node made two requests to etcd at once");
  const bool times_out = !host.reaches_etcd || random.one_in(conditions.loss_odds * 4);
  if (times_out) answer(host, host.life, no_answer(), delay(etcd_timeout));
  if (!host.reaches_etcd) return;
  after(delay(conditions.etcd_delay), [this, &host, life = host.life, request, times_out] {
    const bool changes = request.change && request.revision == stored_.revision;
    if (changes) edit_record([&](Record& record) { record = *request.change; });
    if (!times_out) answer(host, life, {stored_, changes}, delay(conditions.etcd_delay));
    if (changes && on_record_change) on_record_change(host);
  });
}

void World::answer(Host& host, uint64_t life, const EtcdAnswer& answer, Time wait) {
  after(wait, [this, &host, life, answer] {
    if (host.life != life) return;
    when_awake(host, [this, &host, answer] {
      host.awaits_etcd = false;
      host.node->receive(answer, clock_of(host));
    });
  });
}

}  // namespace wharf::cluster::test
