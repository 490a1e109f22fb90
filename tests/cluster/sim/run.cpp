#include "sim/run.h"

#include <array>

#include "sim/world.h"

namespace wharf::cluster::test {
namespace {

constexpr Time fault_span = 12s;
constexpr size_t waiting_clients_max = 40;  // of each kind, on one host

// Some seeds are given to orders of events that a free mixture of faults seldom reaches, since they need runs
// that outlast one fault after another.
enum class Focus { none, elections, old_disks, restores, fallbacks, resumptions };

Focus focus_of(uint64_t seed) {
  if (seed % 8 == 1) return Focus::fallbacks;
  if (seed % 16 == 2) return Focus::resumptions;
  if (seed % 8 == 3) return Focus::elections;
  if (seed % 8 == 5) return Focus::old_disks;
  return seed % 8 == 7 ? Focus::restores : Focus::none;
}

Settings settings_of(uint64_t seed) {
  if (focus_of(seed) == Focus::resumptions) return {.link_timeout = 300ms, .absence = 60s};
  if (focus_of(seed) != Focus::none)
    return {.silence = 120ms, .link_timeout = 5s, .absence = 60s, .message_bytes = 1, .window_bytes = 1};
  wharf::test::Random random(wharf::test::mix(seed, 2));
  return {.silence = random.pick<Time>({120ms, 120ms, 500ms}),
          .link_timeout = random.pick<Time>({300ms, 1s, 5s}),
          .absence = random.pick<Time>({500ms, 5s, 60s}),
          .etcd_poll = random.pick<Time>({250ms, 2s}),
          .message_bytes = random.pick<size_t>({8, 100, 1 << 20}),
          .window_bytes = random.pick<size_t>({1, 300, 8 << 20})};
}

uint64_t occurrences(const std::string& text, const std::string& word) {
  uint64_t count = 0;
  for (size_t at = text.find(word); at != std::string::npos; at = text.find(word, at + 1)) ++count;
  return count;
}

class Run {
 public:
  Run(uint64_t seed, bool traced)
      : world_(wharf::test::mix(seed, 1), seed % 4 == 0 ? 4 + seed / 4 % 2 : 3, settings_of(seed)) {
    world_.is_traced = traced;
    world_.conditions = {.network_delay = random_.pick<Time>({100us, 2ms, 20ms}),
                         .etcd_delay = random_.pick<Time>({200us, 2ms, 15ms}),
                         .sync_delay = random_.pick<Time>({200us, 5ms, 60ms}),
                         .loss_odds = random_.pick<uint64_t>({0, 0, 100, 6}),
                         .repeat_odds = random_.pick<uint64_t>({0, 20}),
                         .straggler_odds = random_.pick<uint64_t>({0, 500, 30}),
                         .commits_kept = random_.pick<uint64_t>({0, 20, UINT64_MAX, UINT64_MAX})};
    // Each run leaves out some faults, so that the others meet more often.
    for (uint64_t& weight : weights_) weight = random_.pick<uint64_t>({0, 1, 4});
    ++weights_[random_.below(weights_.size())];
    fault_gap_max_ = random_.pick<Time>({150ms, 600ms, 2s});
    client_gap_max_ = random_.pick<Time>({20ms, 100ms, 800ms});
    ambush_odds_ = random_.pick<uint64_t>({0, 12, 4});
    if (focus_of(seed) == Focus::elections) focus_on({&Run::depose, &Run::raise_term});
    if (focus_of(seed) == Focus::old_disks) focus_on({&Run::depose, &Run::put_back_disk});
    if (focus_of(seed) == Focus::restores) focus_on({&Run::depose, &Run::restore});
    if (focus_of(seed) == Focus::resumptions) {
      focus_on({&Run::cut_links_and_etcd, &Run::restore_after_report});
      ambush_odds_ = 0;
    }
    hands_over_ = focus_of(seed) == Focus::fallbacks && seed / 8 % 2 == 0;
    if (focus_of(seed) == Focus::fallbacks)
      focus_on({&Run::pause_relay, &Run::restore, &Run::leave_with_fallback});
    if (!hands_over_) return;
    focus_on({&Run::leave_with_fallback});
    ambush_odds_ = 0;
  }

  Counts finish() {
    // Elections are short, so faults at random times would seldom fall inside one.
    world_.on_record_change = [this](Host& host) {
      if (random_.one_in(ambush_odds_)) world_.after(up_to(100ms), [this, &host] { strike(host); });
    };
    run_clients();
    world_.after(up_to(2s), [this] { run_faults(); });
    world_.run_for(fault_span);
    mend();
    check_recovery();

    counts_["epochs"] = world_.record().term;
    for (const auto& [name, host] : world_.hosts) {
      counts_["commits"] += host.commits_acknowledged;
      counts_["fresh reads"] += host.reads_answered;
      counts_["rewinds"] += occurrences(host.notes, "rewinding");
      counts_["sessions resumed"] += occurrences(host.notes, "without etcd");
      counts_["uncounted voters"] += occurrences(host.notes, "counts in no quorum");
      counts_["copies"] += occurrences(host.notes, "copied");
    }
    return counts_;
  }

 private:
  struct Fault {
    const char* name;
    bool (Run::*strike)(Host&);  // says whether it could
  };

  void focus_on(std::initializer_list<bool (Run::*)(Host&)> chosen) {
    world_.conditions = {.network_delay = 10ms, .sync_delay = 20ms};
    std::ranges::transform(faults, weights_.begin(),
                           [&](const Fault& fault) { return std::ranges::count(chosen, fault.strike); });
    ambush_odds_ = 4;
  }

  Time up_to(Time most) { return Time(random_.scaled(most.count() / 1000 + 1, most.count())); }
  Time evenly_up_to(Time most) { return Time(random_.between(1, most.count())); }
  Host& any_host() {
    return std::next(world_.hosts.begin(), static_cast<int>(random_.below(world_.hosts.size())))->second;
  }
  void later(std::function<void()> mend) {
    world_.after(random_.one_in(2) ? up_to(3s) : evenly_up_to(2s), std::move(mend));
  }
  bool start_later(Host& host) {
    later([this, &host] { world_.start(host); });
    return true;
  }

  void run_clients() {
    if (is_mended_) return;
    world_.after(evenly_up_to(client_gap_max_), [this] { run_clients(); });
    for (auto& [name, host] : world_.hosts) {
      for (uint64_t left = random_.below(3); left > 0 && host.writes.size() < waiting_clients_max; --left)
        world_.write(host);
      if (random_.one_in(2) && host.reads.size() < waiting_clients_max) world_.read(host);
    }
  }

  void run_faults() {
    if (is_mended_) return;
    world_.after(evenly_up_to(fault_gap_max_), [this] { run_faults(); });
    Host* primary = world_.primary();
    strike(primary != nullptr && random_.one_in(3) ? *primary : any_host());
  }

  void strike(Host& host) {
    if (is_mended_) return;
    const Fault& fault = faults[random_.weighted(weights_)];
    if ((this->*fault.strike)(host)) count(host, fault.name);
  }

  void count(const Host& host, const std::string& fault) {
    world_.trace(host.name, "FAULT: " + fault);
    ++counts_[fault];
  }

  bool kill(Host& host) {
    world_.kill(host);
    return start_later(host);
  }

  bool cut_power(Host& host) {
    world_.cut_power(host);
    return start_later(host);
  }

  bool cut_all_power(Host& /*host*/) {
    if (!random_.one_in(4)) return false;
    for (auto& [name, host] : world_.hosts) cut_power(host);
    return true;
  }

  bool pause(Host& host) {
    host.is_paused = true;
    if (random_.one_in(2)) world_.set_clock_rate(host, 0);  // as in a frozen virtual machine
    later([this, &host] {
      world_.set_clock_rate(host, is_mended_ ? 100 : random_.pick<uint64_t>({100, 100, 30, 300}));
      world_.resume(host);
    });
    return true;
  }

  bool pause_alone(Host& host, const Name& process) {
    host.paused_alone.insert(process);
    later([this, &host] { world_.resume(host); });
    return true;
  }
  bool pause_relay(Host& host) { return pause_alone(host, host.name); }

  bool keep_busy(Host& host) {
    host.is_busy = true;
    later([this, &host] { world_.resume(host); });
    return true;
  }

  bool strike_fallback(Host& host) {
    if (!host.fallback) return false;
    if (random_.one_in(2)) return pause_alone(host, fallback_of(host.name));
    world_.kill_fallback(host);
    return true;
  }

  void deafen(Host& host, const Name& peer, Time span) {
    host.deaf_to.insert(peer);
    world_.after(span, [&host, peer] { host.deaf_to.erase(peer); });
  }

  void part(Host& one, Host& other, Time span) {
    deafen(one, other.name, span);
    deafen(other, one.name, span);
  }

  bool isolate(Host& host) {
    const Time span = evenly_up_to(2s);
    for (auto& [name, other] : world_.hosts) part(host, other, span);
    if (random_.one_in(2)) lose_etcd(host);
    return true;
  }

  bool part_two(Host& host) {
    part(host, any_host(), evenly_up_to(3s));
    return true;
  }

  bool part_one_way(Host& host) {
    deafen(any_host(), host.name, evenly_up_to(3s));
    return true;
  }

  bool reset_link(Host& host) {
    const Host& peer = any_host();
    if (&peer == &host) host.engine.show_restore();  // a false sign, which may cost it all its links
    world_.reset_link(host, peer.name);
    return true;
  }

  bool lose_etcd(Host& host) {
    host.reaches_etcd = false;
    later([&host] { host.reaches_etcd = true; });
    return true;
  }

  bool stop_etcd(Host& /*host*/) {
    for (auto& [name, host] : world_.hosts) lose_etcd(host);
    return true;
  }

  bool stall_disk(Host& host) {
    host.disk_is_stalled = true;
    later([&host] { host.disk_is_stalled = false; });
    return true;
  }

  bool another_has_forgotten(const Host& host) const {
    if (forgetful_ == nullptr || forgetful_ == &host) return false;
    const Status status = forgetful_->node ? forgetful_->node->status() : Status();
    return !status.sure || status.run <= runs_when_forgotten_;
  }

  // One host at a time may have forgotten what it had synced, and never the only voter.
  bool may_forget(Host& host) {
    if (is_mended_ || world_.record().voters.size() < 2 || another_has_forgotten(host)) return false;
    forgetful_ = &host;
    runs_when_forgotten_ = world_.record().runs;
    return true;
  }

  // Forgetting matters most if a second host has missed the same commits, and the third then fails.
  bool forget_soon(Host& host, Time span, const char* fault, const std::function<void()>& forget) {
    if (Host* primary = world_.primary(); primary != nullptr && random_.one_in(2))
      part(*primary, any_host(), span);
    world_.after(span, [this, &host, fault, forget] {
      if (!may_forget(host)) return;
      count(host, fault);
      forget();
      if (random_.one_in(2)) world_.after(up_to(200ms), [this] { strike(any_host()); });
    });
    return false;
  }

  bool replace_disk(Host& host, const char* fault, const StandIn& disk) {
    return forget_soon(host, up_to(4s), fault, [this, &host, disk] {
      if (random_.one_in(2)) world_.kill(host);  // so that its peers need not wait out their links
      world_.replace_disk(host, disk);
      world_.after(up_to(500ms), [this, &host] { world_.start(host); });
    });
  }
  bool put_back_disk(Host& host) { return replace_disk(host, "old disks", host.engine); }
  bool empty_disk(Host& host) { return replace_disk(host, "empty disks", StandIn()); }

  bool restore(Host& host) {
    if (!host.node || host.node->record().voters.size() < 2) return false;
    const Machine& image = host;
    return forget_soon(host, up_to(4s), "restores with memory",
                       [this, &host, image] { world_.restore(host, image); });
  }

  void keep_from_etcd(Host& host, Time span) {
    host.reaches_etcd = false;
    world_.after(span, [&host] { host.reaches_etcd = true; });
  }

  bool cut_links_and_etcd(Host& host) {
    keep_from_etcd(host, evenly_up_to(3s));
    for (auto& [name, other] : world_.hosts) part(host, other, evenly_up_to(1s));
    return true;
  }

  // A standby alone hears of an election, reports, and forgets that. It may then help to confirm what another standby misses.
  bool restore_after_report(Host& host) {
    Host* primary = world_.primary();
    if (primary == nullptr || primary == &host || !host.node || world_.record().voters.size() < 3)
      return false;
    for (auto& [name, other] : world_.hosts) {
      if (&other == &host) continue;
      deafen(other, host.name, 290ms);
      keep_from_etcd(other, &other == primary ? 3s : 1500ms);
      world_.after(1200ms, [this, primary, &other = other] { part(*primary, other, 1500ms); });
    }
    world_.after(290ms, [this, &host, image = Machine(host)] {
      if (!may_forget(host)) return;
      world_.restore(host, image);
      keep_from_etcd(host, 3s);
    });
    return raise_term(host);
  }

  bool raise_term(Host& /*host*/) {
    world_.edit_record([](Record& record) { record.raise_term(); });
    return true;
  }

  // Cuts off the newest primary, if there is one, and nobody else.
  bool depose(Host& /*host*/) {
    if (world_.record().primary.empty()) return false;
    Host& primary = world_.hosts.at(world_.record().primary);
    world_.heal_network();
    for (auto& [name, other] : world_.hosts) part(primary, other, 2s);
    for (auto& [name, other] : world_.hosts) other.reaches_etcd = true;
    world_.after(up_to(200ms), [this, &primary] { raise_term(primary); });
    return lose_etcd(primary);
  }

  // The others go on to a new term, while this host and the primary's fallback sender hear only of the old one.
  bool leave_with_fallback(Host& host) {
    Host* primary = world_.primary();
    if (primary == nullptr || primary == &host) return false;
    host.hears_only_fallback = primary->fallback_is_unanswered = true;
    host.reaches_etcd = false;
    world_.after(evenly_up_to(2s), [this, &host, primary] {
      host.hears_only_fallback = primary->fallback_is_unanswered = false;
      host.reaches_etcd = true;
      world_.kill_fallback(*primary);
    });
    if (!hands_over_) return raise_term(host);
    for (auto& [name, heir] : world_.hosts) {
      if (&heir != &host && &heir != primary && switch_primary(heir)) deafen_once_open(*primary, name);
    }
    return true;
  }

  // The heir then confirms a commit of which the old primary's readers know nothing.
  void deafen_once_open(Host& old_primary, const Name& heir) {
    if (!old_primary.fallback_is_unanswered) return;
    if (world_.record().opener == heir) return deafen(old_primary, heir, 300ms);
    world_.after(1ms, [this, &old_primary, heir] { deafen_once_open(old_primary, heir); });
  }

  bool switch_primary(Host& host) {
    const Record& now = world_.record();
    if (!now.voters.contains(host.name) || now.peers.at(host.name).duty != Duty::vote) return false;
    world_.edit_record([&](Record& record) { record.switch_to(host.name); });
    return true;
  }

  Names candidates() const {
    Names names;
    for (const auto& [name, peer] : world_.record().peers) {
      if (peer.duty == Duty::vote) names.insert(name);
    }
    return names;
  }

  bool change_peers(Host& host) {
    if (!world_.record().peers.contains(host.name)) {
      const Duty duty = random_.one_in(4) ? Duty::follow : Duty::vote;
      world_.edit_record([&](Record& record) { record.add(host.name, host.name, duty); });
      return true;
    }
    Names others = candidates();
    others.erase(host.name);
    if (others.size() < 2) return false;
    world_.edit_record([&](Record& record) { record.remove(host.name); });
    return true;
  }

  static constexpr std::array<Fault, 24> faults{{
      {"kills", &Run::kill},
      {"power cuts", &Run::cut_power},
      {"power cuts of all", &Run::cut_all_power},
      {"pauses", &Run::pause},
      {"pauses of a relay alone", &Run::pause_relay},
      {"busy relays", &Run::keep_busy},
      {"kills and pauses of a spare", &Run::strike_fallback},
      {"partitions of one", &Run::isolate},
      {"partitions between two", &Run::part_two},
      {"partitions one way", &Run::part_one_way},
      {"link resets", &Run::reset_link},
      {"etcd out of reach", &Run::lose_etcd},
      {"etcd down", &Run::stop_etcd},
      {"stalled disks", &Run::stall_disk},
      {"old disks", &Run::put_back_disk},
      {"empty disks", &Run::empty_disk},
      {"restores with memory", &Run::restore},
      {"restores after a report", &Run::restore_after_report},
      {"cuts from peers and etcd", &Run::cut_links_and_etcd},
      {"needless elections", &Run::raise_term},
      {"deposed primaries", &Run::depose},
      {"hosts left with a spare", &Run::leave_with_fallback},
      {"switches", &Run::switch_primary},
      {"changes of members", &Run::change_peers},
  }};

  void mend() {
    is_mended_ = true;
    world_.trace("all", "the faults end");
    world_.conditions = {.commits_kept = world_.conditions.commits_kept};
    for (auto& [name, host] : world_.hosts) world_.set_clock_rate(host, 100);
    world_.run_for(4s);  // each fault ends by itself
  }

  bool all_peers(const std::function<bool(const Host&)>& condition) {
    return std::ranges::all_of(world_.record().peers,
                               [&](const auto& each) { return condition(world_.hosts.at(each.first)); });
  }

  void expect(const std::string& what, const std::function<bool()>& condition) {
    const bool came_true = world_.run_until(condition);
    for (const auto& [name, host] : world_.hosts) {
      for (const char* alarm : {"have parted", "damaged", "has lost data", "never sent", "not sent"}) {
        const size_t at = host.notes.find(alarm);
        if (at == std::string::npos) continue;
        const size_t start = host.notes.rfind('\n', at) + 1;
        throw Violation(host.notes.substr(start, host.notes.find('\n', at) - start));
      }
    }
    if (!came_true) throw Violation("no progress: " + what);
  }

  void check_recovery() {
    expect("there is no primary with the wanted voters", [&] {
      return world_.primary() != nullptr && world_.record().voters == candidates() &&
             world_.record().preferred.empty();
    });
    Host& primary = *world_.primary();
    world_.write(primary);
    const uint64_t last = primary.engine.last().number;
    for (auto& [name, host] : world_.hosts) world_.read(host);
    expect("a member lacks a commit, or a client has no answer", [&] {
      return all_peers([&](const Host& host) {
        return host.checked >= std::max(last, world_.commits_known()) && host.writes.empty() &&
               host.reads.empty();
      });
    });
  }

  World world_;
  wharf::test::Random& random_ = world_.random;
  std::array<uint64_t, faults.size()> weights_{};
  Time fault_gap_max_{};
  Time client_gap_max_{};
  uint64_t ambush_odds_ = 0;
  bool hands_over_ = false;  // when it leaves a host with a fallback sender
  bool is_mended_ = false;
  Host* forgetful_ = nullptr;
  uint64_t runs_when_forgotten_ = 0;
  Counts counts_;
};

}  // namespace

Counts run_seed(uint64_t seed, bool traced) {
  return Run(seed, traced).finish();
}

}  // namespace wharf::cluster::test
