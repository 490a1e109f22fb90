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
  std::string text = "epoch " + std::to_string(record().term) + ", primary '" + record().primary +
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
  return host.node && host.node->status().promise == record().term && host.engine.allows_writes() ? &host
                                                                                                  : nullptr;
}

void World::write(Host& host) {
  if (!host.engine.allows_writes()) return;
  const std::string value = std::to_string(++values_made_) + host.name;
  host.writes.push_back({host.engine.write(value), value});
  wake(host);
}

void World::read(Host& host) {
  host.reads.push_back({host.engine.take_read_index(), checker_.known()});
  wake(host);
}

void World::start(Host& host) {
  if (!host.node) host.node.emplace(host.name, settings_, host.engine);
}

void World::kill(Host& host) {
  kill_fallback(host);
  while (!host.links.empty()) close(host.name, Name(host.links.begin()->first));
  host.node.reset();
  host.awaits_etcd = host.is_paused = host.is_busy = host.has_link_to_etcd = false;
  host.round_trips.clear();
  host.paused_alone.clear();
  host.held.clear();
  ++host.life;
}

void World::kill_fallback(Host& host) {
  while (!host.fallback_links.empty())
    close(fallback_of(host.name), Name(host.fallback_links.begin()->first));
  host.fallback.reset();
}

void World::cut_power(Host& host) {
  host.links.clear();
  host.fallback_links.clear();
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
  for (const auto& links : {host.links, host.fallback_links}) {
    for (const auto& [peer, link] : links) dead_links_.insert(link);
  }
  // The link inside the machine lives on, but without what was sent after the image.
  if (host.links.contains(fallback_of(host.name)) && host.fallback_links.contains(host.name)) {
    host.links[fallback_of(host.name)] = host.fallback_links[host.name] = ++links_made_;
    host.fallback.value().connected(host.name,
                                    host.clock);  // or it would wait for an answer that the image lacks
  }
  if (host.awaits_etcd) answer(host, host.life, no_answer(), delay(etcd_timeout));
}

void World::resume(Host& host) {
  host.is_paused = host.is_busy = false;
  host.paused_alone.clear();
  for (const auto& [peer, time] : std::exchange(host.round_trips, {}))
    host.node.value().note_round_trip(peer, time);
  for (const auto& event : std::exchange(host.held, {})) event();
  wake(host);
}

void World::set_clock_rate(Host& host, uint64_t percent) {
  clock_of(host);
  host.clock_percent = percent;
}

void World::reset_link(Host& host, const Name& peer) {
  if (!host.links.contains(peer)) return;
  close(host.name, peer);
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

std::map<Name, uint64_t>& World::links_of(const Name& end) {
  Host& host = hosts.at(host_of(end));
  return is_fallback(end) ? host.fallback_links : host.links;
}

Participant& World::participant_of(const Name& end) {
  Host& host = hosts.at(host_of(end));
  if (is_fallback(end)) return host.fallback.value();
  return host.node.value();
}

bool World::is_awake(const Name& end) const {
  const Host& host = hosts.at(host_of(end));
  return !host.is_paused && !host.paused_alone.contains(end) && !(host.is_busy && end == host.name);
}

void World::when_awake(const Name& end, std::function<void()> event) {
  Host& host = hosts.at(host_of(end));
  if (!is_awake(end)) return host.held.push_back(std::move(event));
  event();
  wake(host);
}

// Unlike a real one, a fallback sender outlives its host's reign here, which leaves it more chances to do harm.
void World::tick(Host& host) {
  after(settings_.tick(), [this, &host] { tick(host); });
  step(host);
  exchange_pings(host);
  const Name fallback = fallback_of(host.name);
  if (host.fallback && is_awake(fallback)) {
    for (const Voter& voter : host.fallback->voters_to_dial()) {
      if (random.one_in(dial_odds)) dial(fallback, voter.name);
    }
  }
  if (!host.node || !is_awake(host.name)) return;
  for (const auto& [name, link] : host.links) {
    if (link_is_full_until_[{name, host.name}] > now_) host.node->hear(name, clock_of(host));
  }
  for (const Name& name : host.node->peers_to_dial()) {
    if (random.one_in(dial_odds)) dial(host.name, name);
  }
  if (host.fallback || !host.engine.allows_writes() || !is_awake(fallback)) return;
  host.fallback.emplace(host.name, settings_, host.engine);
  dial(fallback, host.name);
}

void World::exchange_pings(Host& host) {
  const auto runs = [&](const Name& end) {
    const Host& its = hosts.at(host_of(end));
    return !its.is_paused && !its.paused_alone.contains(end);
  };
  if (!host.is_busy || !runs(host.name)) return;
  for (const auto& [peer, link] : host.links) {
    Host& other = hosts.at(host_of(peer));
    const auto theirs = links_of(peer).find(host.name);
    if (theirs == links_of(peer).end() || theirs->second != link || dead_links_.contains(link) ||
        !runs(peer) || host.deaf_to.contains(other.name) || other.deaf_to.contains(host.name))
      continue;
    host.round_trips.emplace_back(peer, clock_of(host));
    if (is_awake(peer)) {
      participant_of(peer).note_round_trip(host.name, clock_of(other));
    } else {
      other.round_trips.emplace_back(host.name, clock_of(other));
    }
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
  if (const Name fallback = fallback_of(host.name); host.fallback && is_awake(fallback))
    carry_out(fallback, host.fallback->step(clock_of(host)));
  if (host.node && is_awake(host.name)) {
    carry_out(host.name, host.node->step(clock_of(host)));
    const Status status = host.node->status();
    if (status.role == Role::opening && status.promise == record().term &&
        record().opened.term < status.promise)
      checker_.leads(host.engine);
  }
  sync(host);
  answer_clients(host);
}

void World::carry_out(const Name& end, const Output& output) {
  Host& host = hosts.at(host_of(end));
  for (const std::string& note : output.notes) {
    trace(end, note);
    host.notes.append(note).append("\n");
  }
  for (const auto& each : output.messages) {
    const auto arrive = [this, end, each] {
      participant_of(each.first).receive(end, each.second, clock_of(hosts.at(host_of(each.first))));
      participant_of(each.first).note_bytes_after_mark(end);  // since no image holds a message
    };
    if (const auto* append = std::get_if<Append>(&each.second)) {
      Time& until = link_is_full_until_[{end, each.first}];
      until = std::max(until, now_) + conditions.commit_passage * std::ssize(append->commits);
    }
    const bool is_local = host_of(each.first) == host.name;
    if (is_local || !random.one_in(conditions.loss_odds)) transmit(end, each.first, arrive);
    if (!is_local && random.one_in(conditions.repeat_odds)) transmit(end, each.first, arrive);
  }
  for (const Name& peer : output.hang_ups) close(end, peer);
  if (output.etcd) ask_etcd(host, *output.etcd);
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
  for (; read != host.reads.end() && read->read_index <= engine.released_read_index();
       ++read, ++host.reads_answered)
    Checker::read(read->known, engine.confirmed().number);
  host.reads.erase(host.reads.begin(), read);
}

void World::dial(const Name& from, const Name& to) {
  Host& ours = hosts.at(host_of(from));
  Host& theirs = hosts.at(to);
  const bool is_cut = &ours != &theirs && (theirs.deaf_to.contains(ours.name) || ours.deaf_to.contains(to));
  if (!theirs.node || !is_awake(to) || is_cut) return;
  links_of(to)[from] = links_of(from)[to] = ++links_made_;
  participant_of(to).connected(from, clock_of(theirs));
  participant_of(from).connected(to, clock_of(ours));
  wake(theirs);
  wake(ours);
}

void World::close(const Name& end, const Name& peer) {
  transmit(end, peer, [this, end, peer] {
    links_of(peer).erase(end);
    participant_of(peer).disconnected(end);
  });
  links_of(end).erase(peer);
}

void World::transmit(const Name& from, const Name& to, const std::function<void()>& arrive) {
  if (!links_of(from).contains(to)) throw Violation("a node used a link that it does not have");
  const bool is_local = host_of(from) == host_of(to);
  const Host& host = hosts.at(host_of(to));
  const bool is_cut =
      host.deaf_to.contains(host_of(from)) || (host.hears_only_fallback && !is_fallback(from));
  if (is_local ? is_fallback(to) && host.fallback_is_unanswered : is_cut) return;
  auto if_linked = [this, from, to, arrive, link = links_of(from).at(to)] {
    const auto found = links_of(to).find(from);
    if (found != links_of(to).end() && found->second == link && !dead_links_.contains(link)) arrive();
  };
  const Time queued = std::max(link_is_full_until_[{from, to}] - now_, Time());
  after(is_local ? Time() : queued + delay(conditions.network_delay),
        [this, to, event = std::move(if_linked)]() mutable { when_awake(to, std::move(event)); });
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
    const bool is_on_same_link = host.life == life && std::exchange(host.has_link_to_etcd, !times_out);
    if (!times_out)
      answer(host, life, {.stored = stored_, .changed = changes, .is_on_same_link = is_on_same_link},
             delay(conditions.etcd_delay));
    if (changes && on_record_change) on_record_change(host);
  });
}

void World::answer(Host& host, uint64_t life, const EtcdAnswer& answer, Time wait) {
  after(wait, [this, &host, life, answer] {
    if (host.life != life) return;
    when_awake(host.name, [this, &host, answer] {
      host.awaits_etcd = false;
      host.node->receive(answer, clock_of(host));
    });
  });
}

}  // namespace wharf::cluster::test
