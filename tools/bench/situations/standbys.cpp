// The gateway on a primary with standbys. Whatever the situation, the run ends by comparing every row of each with
// the primary's, whose own are then checked as always.
#include <wharf/operations.h>

#include <deque>
#include <sstream>

#include "engines/wharf.h"
#include "gateway/faults.h"
#include "gateway/schema.h"
#include "gateway/workers.h"
#include "situations/host_connections.h"
#include "situations/situations.h"

namespace bench::gateway {
namespace {

constexpr uint64_t lag_sample_gap_ns = millisecond_ns;
constexpr uint64_t report_ns = second_ns;
constexpr uint64_t relay_fault_gap_ns = 2 * second_ns;
constexpr std::array<uint64_t, 4> relay_pauses_ns{0, 0, 50 * millisecond_ns,
                                                  1500 * millisecond_ns};  // 0 is a kill

bool is_standard_worker(const Board& board, size_t member) {
  return member < board.writer_count || (member == board.writer_count && board.settings.report_seconds > 0);
}

// It has a guest for each standby.
class WithStandbys : public WithGuests {
 public:
  WithStandbys(const Settings& settings, const std::string& argument, const std::set<std::string>& known)
      : WithStandbys(Hosts::of(settings)) {
    std::istringstream words(argument);
    for (std::string word; std::getline(words, word, ',');) {
      if (!Layout::takes(word) && !known.contains(word))
        throw std::runtime_error("that situation has no '" + word + "'");
      words_.insert(word);
    }
  }

  void adjust_roles(std::vector<Role>& roles) override {
    hosts_->found();
    WithGuests::adjust_roles(roles);
  }
  void tick(Run& /*run*/) override { hosts().check_relays(); }

  // With a quorum, the standard workers go wherever the primary is, unless every voter has its share of them.
  bool run_member(Run& run, size_t member) override {
    Board& board = run.board();
    if (!hosts_->has_quorum() || !is_standard_worker(board, member))
      return WithGuests::run_member(run, member);
    const auto connection = hosts_->layout.writes_everywhere ? connect_to_own_host(run, member)
                                                             : connect_to_any_primary(*hosts_, run.store());
    run.await_start();
    if (board.is_writer(member)) run_writer(board, member, *connection);
    while (true) run_report(board, member, *connection, from_seconds(board.settings.report_seconds));
  }

 protected:
  bool has(const std::string& word) const { return words_.contains(word); }
  Hosts& hosts() const { return *hosts_; }
  size_t host_of(size_t member) const { return 1 + (member - first_guest()) % standby_count(); }
  size_t standby_count() const { return hosts_->count - 1; }

  // With writers on every host, any error but a refusal has already ended the run.
  Json compare_hosts(const Run& run) const {
    Json figures = hosts_->compare(run.store());
    const auto was_refused = [](const Slot& slot) { return slot.refusals.get() != 0; };
    if (hosts_->layout.writes_everywhere && std::ranges::any_of(run.board().slots, was_refused))
      figures["failure"] = "a commit was refused";
    return figures;
  }

 private:
  explicit WithStandbys(const std::shared_ptr<Hosts>& hosts) : WithGuests(hosts->count - 1), hosts_(hosts) {}

  std::unique_ptr<Connection> connect_to_own_host(const Run& run, size_t member) const {
    Store store = hosts_->store_of(hosts_->place(member), run.store());
    store.timeout_seconds = run.store().timeout_seconds;
    return store.connect(Access::shared);
  }

  std::shared_ptr<Hosts> hosts_;
  std::set<std::string> words_;
};

// When its time is up every host comes back, and each guest times how long its standby then takes to be level.
class WithReturn : public WithStandbys {
 public:
  WithReturn(const Settings& settings, const std::string& argument) : WithStandbys(settings, argument, {}) {}

  void end(Run& /*run*/) final { hosts().start_missing_relays(); }

 protected:
  Json figures_of_return(const Run& run, const char* name) const {
    const Histogram times = guest_waits(run.board());
    Json figures = {{name, to_seconds(times.max_ns())}};
    if (times.count() != standby_count()) figures["failure"] = "a standby did not catch up";
    figures.update(compare_hosts(run));
    return figures;
  }

 private:
  void run_guest(Run& run, size_t member) final {
    await_begin(run);
    sleep_until(end_ns(run.board()));
    const uint64_t begin_ns = now_ns();
    for (const size_t host : {host_of(member), size_t{0}}) hosts().await_standby(host, run.store());
    run.board().slots[member].waits.record(now_ns() - begin_ns);
  }
};

// Until its time is up the relays are as they were, but for the last standby's if it is to be `away`.
class CatchingUp final : public WithReturn {
 public:
  CatchingUp(const Settings& settings, const std::string& argument, bool away)
      : WithReturn(settings, argument), away_(away) {}

  void begin(Run& /*run*/) override {
    if (away_) hosts().take_down(standby_count());
    copies_before_ = hosts().copies_taken_by(standby_count());
  }

  Json figures(const Run& run) const override {
    Json figures = {{"copies", hosts().copies_taken_by(standby_count()) - copies_before_},
                    {"main_file_mb", to_mb(run.store().main_bytes())}};
    figures.update(figures_of_return(run, "catch_up_seconds"));
    return figures;
  }

 private:
  bool away_;
  size_t copies_before_ = 0;
};

// The primary loses its relay and every process. Its host comes back when the time is up.
class Failover final : public WithReturn {
 public:
  Failover(const Settings& settings, const std::string& argument, bool planned)
      : WithReturn(settings, argument), is_planned_(planned) {}

  void begin(Run& run) override {
    const size_t primary = run_in_child([&] { return hosts().await_primary(run.store()); });
    struck_at_ns_ = now_ns();
    run.mark(is_planned_ ? "switch" : "failover");
    if (is_planned_) return hosts().start_switch_to((primary + 1) % hosts().layout.voters);
    hosts().take_down(primary);
    const Board& board = run.board();
    for (size_t member = 0; member < board.roles.size(); ++member) {
      const bool is_there = is_standard_worker(board, member) &&
                            (!hosts().layout.writes_everywhere || hosts().place_of(member) == primary);
      if (is_there || board.roles[member] == Role::monitor) run.kill(member);
    }
  }

  Json figures(const Run& run) const override {
    const Board& board = run.board();
    const uint64_t begin_ns = struck_at_ns_ - board.start_ns;
    Json figures = {
        {"gap_ms", to_ms(board.activity.longest_gap_ns(begin_ns, end_ns(board) - board.start_ns))}};
    figures.update(figures_of_return(run, "rejoin_seconds"));
    return figures;
  }

 private:
  bool is_planned_;
  uint64_t struck_at_ns_ = 0;
};

// Each standby's guest times plain snapshots, which must show all that the primary had shown.
class FreshReads final : public WithStandbys {
 public:
  FreshReads(const Settings& settings, const std::string& argument) : WithStandbys(settings, argument, {}) {}

  void prepare(Run& /*run*/) override { hosts().start_missing_relays(); }

  Json figures(const Run& run) const override {
    Json figures = {{"reads", guest_waits(run.board()).figures()}};
    figures.update(compare_hosts(run));
    return figures;
  }

 private:
  void run_guest(Run& run, size_t member) override {
    await_begin(run);
    hosts().await_standby(host_of(member), run.store());
    wharf::Database primary = open_wharf(run.store(), Access::observe);
    wharf::Database standby = open_wharf(hosts().store_of(host_of(member), run.store()), Access::shared);
    for (; now_ns() < end_ns(run.board()); sleep_for(lag_sample_gap_ns)) {
      const uint64_t shown = last_commit_of(primary);
      const uint64_t begin_ns = now_ns();
      wharf::Snapshot snapshot = standby.snapshot();
      run.board().slots[member].waits.record(now_ns() - begin_ns);
      expect(snapshot.point().number >= shown, "a fresh read missed commit {}", shown);
    }
  }
};

// Each standby has a report, and a guest that times how long it takes to show what the primary shows.
class Following final : public WithStandbys {
 public:
  Following(const Settings& settings, const std::string& argument)
      : WithStandbys(settings, argument, {"faults", "relay-faults", "all-faults"}),
        random_(stream_for(mix(settings.seed, hosts().count))) {}

  void adjust_roles(std::vector<Role>& roles) override {
    WithStandbys::adjust_roles(roles);
    roles.insert(roles.end(), standby_count(), Role::report);
  }

  bool run_member(Run& run, size_t member) override {
    if (member < first_guest() + standby_count() || member >= first_guest() + 2 * standby_count())
      return WithStandbys::run_member(run, member);
    await_begin(run);
    hosts().await_standby(host_of(member), run.store());
    auto connection = connect_for_fresh_reads(hosts(), host_of(member), run.store());
    while (now_ns() < end_ns(run.board())) run_report(run.board(), member, *connection, report_ns);
    connection.reset();
    sleep_until(never_ns);  // so that there is a process for the faults to pick
    return true;
  }

  void prepare(Run& /*run*/) override { hosts().start_missing_relays(); }

  void begin(Run& run) override {
    if (has("faults") || has("all-faults")) faults_.emplace(run, now_ns());
    if (has("relay-faults"))
      faults_.emplace(
          run, now_ns(),
          Faults::Others{hosts().count + 1, std::bind_front(&Following::strike, this, std::ref(run))});
    next_relay_fault_ns_ = has("all-faults") ? now_ns() + relay_fault_gap_ns / 2 : never_ns;
    for (size_t host = 0; host < hosts().count; ++host) relay_cpu_ns_[host] = hosts().relay_cpu_ns(host);
  }

  void tick(Run& run) override {
    WithStandbys::tick(run);
    const uint64_t time_ns = now_ns();
    if (faults_) faults_->tick(time_ns);
    if (time_ns >= resume_ns_) resume_relay();
    if (time_ns >= next_relay_fault_ns_) fault_a_relay(run, time_ns);
  }

  void end(Run& /*run*/) override {
    if (faults_) faults_->resume_all();
    faults_.reset();
    resume_relay();
    next_relay_fault_ns_ = never_ns;
    for (size_t host = 0; host < hosts().count; ++host)
      relay_cpu_ns_[host] = hosts().relay_cpu_ns(host) - relay_cpu_ns_[host];
  }

  Json figures(const Run& run) const override {
    const Board& board = run.board();
    uint64_t reports = UINT64_MAX;
    for (const Slot& slot : board.slots.subspan(first_guest() + standby_count(), standby_count()))
      reports = std::min(reports, slot.reports_finished.get());
    Json figures = {{"lag", guest_waits(board).figures()},
                    {"reports_on_each", reports},
                    {"relay_faults", relay_faults_},
                    {"primary_relay_cores", ratio(relay_cpu_ns_[0], cue.duration_ns)},
                    {"standby_relay_cores", ratio(relay_cpu_ns_[1], cue.duration_ns)}};
    if (reports == 0) figures["failure"] = "no report finished on a standby; give it more time";
    figures.update(compare_hosts(run));
    return figures;
  }

 private:
  // Samples go on being taken while the standby is behind, so that a stall counts for as long as it lasts.
  void run_guest(Run& run, size_t member) override {
    await_begin(run);
    hosts().await_standby(host_of(member), run.store());
    wharf::Database primary = open_wharf(run.store(), Access::observe);
    wharf::Database standby = open_wharf(hosts().store_of(host_of(member), run.store()), Access::observe);
    std::deque<std::pair<uint64_t, uint64_t>> awaited;  // a time, and the primary's commit then
    for (uint64_t due_ns = now_ns(); due_ns < end_ns(run.board()) || !awaited.empty();) {
      if (const uint64_t time_ns = now_ns(); time_ns >= due_ns) {
        if (due_ns < end_ns(run.board())) awaited.emplace_back(time_ns, last_commit_of(primary));
        due_ns = time_ns + lag_sample_gap_ns;
      }
      const wharf::Snapshot snapshot = standby.snapshot(wharf::Freshness::local());
      for (; !awaited.empty() && awaited.front().second <= snapshot.point().number; awaited.pop_front())
        run.board().slots[member].waits.record(now_ns() - awaited.front().first);
      const std::chrono::nanoseconds left(due_ns - std::min(due_ns, now_ns()));
      if (awaited.empty()) {
        sleep_until(due_ns);
      } else {
        wharf::wait_for_commit(standby, snapshot.position(), left);
      }
    }
  }

  void fault_a_relay(Run& run, uint64_t time_ns) {
    next_relay_fault_ns_ += relay_fault_gap_ns;
    victim_ = draw_below(random_, hosts().count);
    const uint64_t pause_ns = relay_pauses_ns[draw_below(random_, relay_pauses_ns.size())];
    strike(run, victim_, pause_ns == 0 ? SIGKILL : SIGSTOP);
    if (pause_ns != 0) resume_ns_ = time_ns + pause_ns;
  }

  // The victim after the hosts' relays is the primary's fallback sender.
  void strike(Run& run, size_t victim, int signal) {
    const std::string name = victim == hosts().count            ? "spare"
                             : victim == hosts().last_primary() ? "relay"
                                                                : "standby-relay";
    if (signal != SIGCONT) run.mark(name + (signal == SIGKILL ? "-kill" : "-stop"));
    if (victim == hosts().count) {
      for (size_t host = 0; host < hosts().count; ++host) {
        if (const std::optional<pid_t> fallback = hosts().fallback_of(host)) kill(*fallback, signal);
      }
    } else if (signal == SIGKILL) {
      hosts().kill_relay(victim);
      hosts().start_missing_relays();
    } else {
      hosts().signal_relay(victim, signal);
    }
    relay_faults_ += signal == SIGCONT ? 0 : 1;
  }

  void resume_relay() {
    hosts().signal_relay(victim_, SIGCONT);
    resume_ns_ = never_ns;
  }

  Random random_;
  std::optional<Faults> faults_;
  uint64_t next_relay_fault_ns_ = never_ns;
  uint64_t resume_ns_ = never_ns;
  size_t victim_ = 0;
  uint64_t relay_faults_ = 0;
  std::vector<uint64_t> relay_cpu_ns_ = std::vector<uint64_t>(hosts().count);
};

}  // namespace

Catalogue standby_situations() {
  return {
      {"standbys-join",
       entry<CatchingUp, false>("at its end, two standbys take their first copies; give @0")},
      {"standbys",
       entry<Following>("two standbys follow and are read; give any of quorum,everywhere,faults,all-faults")},
      {"fresh-reads", entry<FreshReads>("each standby takes plain snapshots, one at a time")},
      {"standby-away",
       entry<CatchingUp, true>("one standby's relay is dead for the time given, and then catches up")},
      {"failover",
       entry<Failover, false>("with a quorum: the primary's whole host is dead for the time given")},
      {"switch", entry<Failover, true>("with a quorum: the operator moves the primary")}};
}

}  // namespace bench::gateway
