// Workers stopped or killed at exact steps of the engine, one worker at each step in turn. The worker stops
// itself there; the driver then resumes it when its own time is up, or kills it where it stands.
#include "harness/steps.h"

#include <fmt/ranges.h>

#include <csignal>
#include <sstream>

#include "situations/situations.h"

namespace bench::gateway {
namespace {

constexpr uint64_t gap_window_ns = second_ns;
constexpr uint64_t stagger_ns_max = 2 * gap_window_ns;
// Several times the longest that a log reset normally takes to come round.
constexpr uint64_t patience_ns = 120 * second_ns;

std::vector<std::string> split_at_commas(const std::string& list) {
  std::vector<std::string> items;
  std::istringstream stream(list);
  for (std::string item; std::getline(stream, item, ',');) items.push_back(item);
  return items;
}

class AtSteps final : public Situation {
 public:
  AtSteps(const Settings& /*settings*/, const std::string& steps, bool kills)
      : steps_(split_at_commas(steps)), kills_(kills) {
    if (steps_.empty()) throw std::runtime_error("name the steps, as in stopped-at-step:flush.before_sync");
    on_engine_step({});  // throws if this build has no steps
  }

  bool run_member(Run& run, size_t member) override {
    static std::vector<const AtSteps*> all;  // a process has one handler
    if (member >= run.board().settings.processes || run.board().roles[member] > Role::report) return false;
    all.push_back(this);
    on_engine_step([member](std::string_view step) {
      for (const AtSteps* situation : all) situation->spring_trap(step, member);
    });
    return false;
  }

  void tick(Run& run) override {
    if (next_ < steps_.size() && now_ns() >= arm_at_ns_) watch_trap(run);
    for (Fault& fault : faults_) {
      if (kills_ || fault.woken_ns != 0 || now_ns() < fault.sprung_ns + cue.duration_ns) continue;
      fault.commits_asleep = run.board().slots[fault.victim].committed.get();
      fault.woken_ns = now_ns();
      run.resume(fault.victim);
      run.mark("resume");
    }
  }

  bool is_over(Run& /*run*/) const override {
    if (next_ < steps_.size()) return false;
    return faults_.empty() || (kills_ ? now_ns() >= arm_at_ns_ : faults_.back().woken_ns != 0);
  }

  bool is_bystander(const Board& /*board*/, size_t worker) const override {
    return std::ranges::find(faults_, worker, &Fault::victim) == faults_.end();
  }

  Json figures(const Run& run) const override {
    Json figures = {{"steps", Json::array()}};
    std::vector<std::string> missed;
    for (size_t index = 0; index < steps_.size(); ++index) {
      const auto fault = std::ranges::find(faults_, index, &Fault::step);
      if (fault == faults_.end()) {
        missed.push_back(steps_[index]);
      } else {
        figures["steps"].push_back(fault_figures(run, *fault));
      }
    }
    if (!missed.empty()) figures["failure"] = fmt::format("no worker reached {}", fmt::join(missed, ", "));
    return figures;
  }

 private:
  struct Trap {
    std::atomic<const std::string*> step;  // null unless armed; forked processes have the same addresses
    Cell<> victim;
    Cell<> sprung_ns;
  };
  struct Fault {
    size_t step;
    size_t victim;
    uint64_t sprung_ns;
    uint64_t woken_ns = 0;
    uint64_t commits_asleep = 0;
  };

  void spring_trap(std::string_view step, size_t member) const {
    const std::string* wanted = trap_->step;
    if (wanted == nullptr || *wanted != step || !trap_->step.compare_exchange_strong(wanted, nullptr)) return;
    trap_->victim.set(member);
    trap_->sprung_ns.set(now_ns());
    std::raise(SIGSTOP);
  }

  void watch_trap(Run& run) {
    if (give_up_ns_ == 0) {
      give_up_ns_ = now_ns() + patience_ns;
      trap_->sprung_ns.set(0);
      trap_->step = &steps_[next_];
    }
    if (trap_->sprung_ns.get() != 0) {
      const Fault& fault = faults_.emplace_back(Fault{next_, trap_->victim.get(), trap_->sprung_ns.get()});
      run.board().slots[fault.victim].absences.begin(fault.sprung_ns);
      run.mark(steps_[next_]);
      if (kills_) run.kill(fault.victim);
    } else if (now_ns() < give_up_ns_ || trap_->step.exchange(nullptr) == nullptr) {
      return;
    }
    ++next_;
    give_up_ns_ = 0;
    arm_at_ns_ = now_ns() + std::min(stagger_ns_max, from_seconds(run.board().settings.pause_seconds));
  }

  Json fault_figures(const Run& run, const Fault& fault) const {
    const Board& board = run.board();
    const auto window = [&](uint64_t begin_ns, uint64_t end_ns) -> Json {
      begin_ns = std::max(begin_ns, board.start_ns);
      end_ns = std::min(end_ns, board.end_ns());
      const uint64_t gap_ns =
          board.activity.longest_gap_ns(begin_ns - board.start_ns, end_ns - board.start_ns);
      Json figures = {{"gap_ms", to_ms(gap_ns)}};
      figures.update(run.figures_between(begin_ns, end_ns));
      return figures;
    };
    const uint64_t over_ns = fault.woken_ns != 0 ? fault.woken_ns : board.period_end_ns(cue.period);
    Json figures = {{"step", steps_[fault.step]},
                    {"victim", fault.victim},
                    {"before", window(fault.sprung_ns - gap_window_ns, fault.sprung_ns)},
                    {"at_fault", window(fault.sprung_ns, fault.sprung_ns + gap_window_ns)},
                    {"meanwhile", window(fault.sprung_ns, over_ns)}};
    if (fault.woken_ns == 0) return figures;
    figures["at_waking"] = window(fault.woken_ns, fault.woken_ns + gap_window_ns);
    figures["victim_commits_after_waking"] = board.slots[fault.victim].committed.get() - fault.commits_asleep;
    return figures;
  }

  const std::vector<std::string> steps_;
  bool kills_;
  Shared<Trap> trap_;

  std::vector<Fault> faults_;
  size_t next_ = 0;
  uint64_t arm_at_ns_ = 0;
  uint64_t give_up_ns_ = 0;  // 0 until the trap is armed for the next step
};

}  // namespace

Catalogue step_situations() {
  return {{"stopped-at-step", entry<AtSteps, false>("a worker is stopped at each of the steps STEP,STEP...")},
          {"killed-at-step", entry<AtSteps, true>("a worker is killed at each of them")}};
}

}  // namespace bench::gateway
