#include "standbys/meddler.h"

namespace wharf::sim {
namespace {

constexpr Nanos outage_max = 80 * millisecond;

}  // namespace

const std::vector<Meddler::Strike> Meddler::strikes{
    {"pause_relay", &Meddler::pause_relay, {2, 2, 1}},
    {"pause_relay_and_fallback", &Meddler::pause_fallback, {0, 2, 2}},
    {"kill_relay", &Meddler::kill_relay, {1, 1, 2}},
    {"cut_one_host", &Meddler::cut_power, {2, 2, 2}},
    {"isolate", &Meddler::isolate, {2, 2, 1}},
    {"part_two", &Meddler::part_two, {1, 1, 1}},
    {"part_one_way", &Meddler::part_one_way, {1, 1, 1}},
    {"cut_from_etcd", &Meddler::cut_from_etcd, {0, 1, 1}},
    {"call_election", &Meddler::call_election, {0, 2, 2}},
    {"depose", &Meddler::depose, {0, 3, 6}},
    {"switch", &Meddler::switch_to, {1, 1, 1}},
    {"fail_over", &Meddler::fail_over, {2, 0, 0}},
    {"change_duty", &Meddler::change_duty, {0, 1, 1}},
    {"put_back_disk", &Meddler::put_back_disk, {2, 2, 4}},
    {"trap", &Meddler::set_trap, {0, 0, 2}},
    {"restore_with_memory", &Meddler::restore, {0, 0, 4}},
};

// Each run leaves out some faults, so that the others meet more often.
Meddler::Meddler(Cluster& cluster)
    : cluster_(cluster),
      world_(cluster.world),
      network_(cluster.network),
      random_(world_.random),
      gap_max_(random_.pick({30, 60, 120}) * millisecond),
      ambush_one_in_(cluster.has_light_work ? random_.pick({20, 8}) : random_.pick({0, 30})) {
  const size_t kind = cluster.has_light_work ? 2 : cluster.by_quorum ? 1 : 0;
  for (const Strike& each : strikes)
    weights_.push_back(each.weights[kind] * random_.pick<uint64_t>({0, 1, 4}));
  ++weights_[0];
  next_at_ = soon(gap_max_);
  world_.lets_host_forget = [this] {
    const auto* host = std::ranges::find(cluster_.hosts, &world_.scheduler.process(), &Host::relay);
    return host != cluster_.hosts.end() && !is_about_to_forget_ && try_to_forget(*host);
  };
  if (!has_long_runs(world_.plan)) return;
  const auto other = random_.pick(
      {&Meddler::call_election, &Meddler::pause_fallback, &Meddler::put_back_disk, &Meddler::restore});
  std::ranges::transform(strikes, weights_.begin(), [&](const Strike& each) {
    return each.act == &Meddler::depose || each.act == other;
  });
  ambush_one_in_ = other == &Meddler::call_election ? 4 : 20;
}

Meddler::~Meddler() {
  world_.lets_host_forget = [] { return false; };
}

// Elections are short, so faults at random times would seldom fall inside one.
void Meddler::meddle() {
  if (const auto editor = network_.take_last_editor(); editor && random_.one_in(ambush_one_in_))
    later_.emplace(soon(3 * millisecond), [this, editor] { strike(cluster_.hosts[*editor]); });
  while (!later_.empty() && later_.begin()->first <= world_.now()) later_.extract(later_.begin()).mapped()();
  if (world_.now() < next_at_) return;
  next_at_ = soon(gap_max_);
  if (random_.one_in(2)) world_.injector.heal();
  strike(random_.one_in(3) ? primary() : any_host());
}

void Meddler::strike(Host& host) {
  if (world_.now() < quiet_until_) return;
  const Strike& chosen = strikes[random_.weighted(weights_)];
  world_.trace("FAULT ", chosen.name, " at ", host_names[host.index]);
  world_.count("fault.", chosen.name);
  std::invoke(chosen.act, this, host);
}

Host& Meddler::primary() {
  if (!cluster_.by_quorum) return cluster_.hosts[cluster_.primary];
  const cluster::Name& name = network_.record().primary;
  return name.empty() ? any_host() : cluster_.hosts[port_of(name)];
}

void Meddler::part(const Host& one, const Host& other, Nanos until) {
  network_.cut(one.index, other.index, until);
  network_.cut(other.index, one.index, until);
}

// Its peers are not told.
void Meddler::kill_all_on(Host& host) {
  host.links = host.fallback_links = {};
  host.confirmed = {};
  kill_relay(host);
  for (Process* worker : host.workers) {
    if (is_up(worker)) world_.injector.kill(*worker);
  }
}

void Meddler::pause_relay(Host& host) {
  if (is_up(host.relay)) host.relay->paused_until = soon(outage_max);
}

void Meddler::pause_fallback(Host& /*host*/) {
  Host& host = primary();
  pause_relay(host);
  later_.emplace(soon(outage_max / 4), [this, &host] {
    if (is_up(host.fallback)) host.fallback->paused_until = soon(2 * outage_max);
  });
}

void Meddler::kill_relay(Host& host) {
  kill_fallback(world_, host);
  if (is_up(host.relay)) world_.injector.kill(*host.relay);
}

void Meddler::cut_power(Host& host) {
  kill_all_on(host);
  for (Inode& inode : world_.files.inodes()) {
    if (inode.file.name().starts_with(host.folder) && !inode.file.in_memory()) inode.file.cut_power(random_);
  }
  host.down_until = soon(random_.one_in(2) ? millisecond : outage_max);
}

void Meddler::isolate(Host& host) {
  const Nanos until = soon(outage_max);
  for (const Host& other : cluster_.hosts) part(host, other, until);
}

void Meddler::part_two(Host& host) {
  const Host& other = any_host();
  part(host, other, soon(outage_max));
  cluster_.has_rumour = !cluster_.by_quorum && world_.plan.seed % 3 == 0;
}

void Meddler::part_one_way(Host& host) {
  const Host& other = any_host();
  network_.cut(host.index, other.index, soon(outage_max));
}

void Meddler::cut_from_etcd(Host& host) {
  network_.cut_from_etcd(host.index, soon(outage_max));
}

void Meddler::call_election(Host& /*host*/) {
  network_.edit_record([](cluster::Record& record) { record.raise_term(); });
}

// Cuts off the newest primary, and nobody else.
void Meddler::depose(Host& /*host*/) {
  Host& deposed = primary();
  const Nanos until = soon(2 * outage_max);
  network_.heal();
  for (const Host& other : cluster_.hosts) part(deposed, other, until);
  network_.cut_from_etcd(deposed.index, soon(outage_max));
  later_.emplace(soon(8 * millisecond), [this, &deposed] { call_election(deposed); });
}

void Meddler::switch_to(Host& host) {
  if (!cluster_.by_quorum) {
    if (host.index != cluster_.primary) cluster_.heir = host.index;
    return;
  }
  const cluster::Name& name = host_names[host.index];
  const cluster::Record& now = network_.record();
  if (now.voters.contains(name) && now.peers.at(name).duty == cluster::Duty::vote)
    network_.edit_record([&](cluster::Record& record) { record.switch_to(name); });
}

// The old primary returns at once, and often cannot reach the new one.
void Meddler::fail_over(Host& /*host*/) {
  cluster_.wants_failover = true;
  cut_power(primary());
  if (random_.one_in(2)) part(primary(), any_host(), soon(2 * outage_max));
}

// One host at most is left out of the voters.
void Meddler::change_duty(Host& host) {
  if (cluster_.forwards && world_.plan.seed % 4 == 3) return change_right_to_write(host);
  network_.edit_record([&](cluster::Record& record) {
    record.preferred.clear();
    for (auto& [name, peer] : record.peers) {
      const bool follows = name == host_names[host.index] && peer.duty == cluster::Duty::vote;
      peer.duty = follows ? cluster::Duty::follow : cluster::Duty::vote;
    }
  });
}

// Its requests are most likely on their way if the primary's relay is paused.
void Meddler::change_right_to_write(Host& host) {
  const cluster::Name& name = host_names[host.index];
  host.was_denied_writes = true;
  pause_relay(primary());
  network_.edit_record([&](cluster::Record& record) {
    record.may_write(name) ? record.deny_writes({name}) : record.allow_writes({});
  });
}

// One host at a time may have forgotten what it had synced, and never one that confirms alone.
bool Meddler::may_forget(const Host& host) {
  if (!cluster_.by_quorum) return host.index != cluster_.primary;
  if (network_.record().voters.size() < 2) return false;
  return forgetful_ == nullptr || forgetful_ == &host ||
         (forgetful_->status.sure && forgetful_->status.run > runs_when_forgotten_);
}

bool Meddler::try_to_forget(const Host& host) {
  if (!may_forget(host)) return false;
  forgetful_ = &host;
  runs_when_forgotten_ = network_.record().runs;
  world_.trace(host_names[host.index], " forgets");
  world_.count("cluster.", "forgot");
  return true;
}

// Forgetting matters most if a second host has missed the same commits, and the third then fails.
void Meddler::forget_soon(Host& host, const std::function<void()>& forget) {
  const Nanos time = soon(random_.one_in(2) ? outage_max / 4 : outage_max);
  const Host& other = cluster_.hosts[(host.index + random_.between(1, 2)) % host_count];
  const Nanos parted_until = time + random_.pick({0, 5, 30}) * millisecond;
  if (random_.one_in(3)) {
    network_.starve(other.index, time + outage_max);
  } else if (!random_.one_in(4)) {
    part(primary(), other, parted_until);
  }
  is_about_to_forget_ = true;
  later_.emplace(time, [this, &host, forget] {
    is_about_to_forget_ = host.wants_image = false;
    if (!try_to_forget(host)) return;
    kill_all_on(host);
    forget();
    if (random_.one_in(3)) network_.starve(host.index, soon(outage_max));
    if (random_.one_in(6)) {
      for (Host& each : cluster_.hosts) cut_power(each);
    }
    later_.emplace(soon(random_.pick({5, 30}) * millisecond), [this] {
      cluster_.by_quorum&& random_.one_in(2) ? depose(primary()) : strike(any_host());
    });
  });
}

// Without a quorum, a primary's old disk is a second primary.
void Meddler::put_back_disk(Host& host) {
  if (is_about_to_forget_ || (!cluster_.by_quorum && host.index == cluster_.primary)) return;
  auto files = random_.one_in(4) ? std::vector<CopiedFile>() : copy_files(world_, host.folder);
  if (cluster_.by_quorum && host.index == 0 && world_.plan.seed % 3 == 0 && random_.one_in(2)) {
    world_.count("fault.", "files_before_quorum");
    files = cluster_.files_before_quorum;
  }
  forget_soon(host, [this, &host, files] {
    host.is_restored = false;
    replace_files(world_, host.folder, files);
  });
}

// Only the primary and this host get some commits. This one forgets them, and is back but still without them when the primary goes.
void Meddler::set_trap(Host& host) {
  if (is_about_to_forget_ || &host == &primary()) return;
  quiet_until_ = world_.now() + 2 * outage_max;
  for (const Host& other : cluster_.hosts) {
    if (&other != &host) network_.starve(other.index, quiet_until_);
  }
  forget_soon(host, [this, &host, files = copy_files(world_, host.folder), links = host.links] {
    host.is_restored = false;
    host.links = links;  // so that its peers are told
    replace_files(world_, host.folder, files);
    network_.starve(host.index, quiet_until_);
  });
}

// A restored host counts as having forgotten since its image was taken.
void Meddler::restore(Host& host) {
  if (is_about_to_forget_ || host.is_restored || !may_forget(host)) return;
  host.image.reset();
  host.wants_image = true;
  forget_soon(host, [this, &host] {
    host.is_restored = host.image.has_value();
    if (host.image) host.shown = 0;  // with its memory it cannot know that it has gone back
    if (host.image) replace_files(world_, host.folder, host.image->files);
  });
}

}  // namespace wharf::sim
