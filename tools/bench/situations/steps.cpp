// One worker stopped or killed at an exact step of the engine. The worker stops itself there; the driver
// then resumes it at the situation's end, or kills it where it stands.
#include "harness/steps.h"

#include <csignal>

#include "situations/situations.h"

namespace bench::gateway {
namespace {

constexpr uint64_t gap_window_ns = second_ns;

class AtStep final : public Situation {
 public:
  AtStep(const Settings& settings, bool kills) : step_(settings.step), kills_(kills) {
    if (step_.empty()) throw std::runtime_error("this situation needs --step");
    on_engine_step([this](std::string_view step) { spring_trap(step); });
  }

  ~AtStep() override { on_engine_step({}); }

  void run_member(Run& run, size_t member) override {
    member_ = member;
    Situation::run_member(run, member);
  }

  void begin(Run& /*run*/) override { trap_->armed = true; }

  void tick(Run& run) override {
    const wharf::Stats stats = run.board().stats->value_or(wharf::Stats{});
    if (!caught_ && trap_->sprung_ns.get() != 0) {
      caught_ = true;
      resets_before_ = stats.log_resets;
      run.board().slots[trap_->victim.get()].absences.begin(trap_->sprung_ns.get());
      run.mark(step_);
      if (kills_) run.kill(trap_->victim.get());
    }
    if (caught_ && ended_ns_ == 0) resets_during_ = stats.log_resets - resets_before_;
  }

  void end(Run& run) override {
    trap_->armed = false;
    ended_ns_ = now_ns();
    if (!caught_ || kills_) return;
    run.resume(trap_->victim.get());
    run.mark("resume");
    commits_at_end_ = run.board().slots[trap_->victim.get()].committed.get();
  }

  bool is_bystander(const Board& /*board*/, size_t worker) const override {
    return worker != trap_->victim.get();
  }

  Json figures(const Board& board) const override {
    if (!caught_) throw std::runtime_error("no worker reached the step " + step_);
    const auto longest_gap_ms = [&](uint64_t begin_ns, uint64_t end_ns) {
      return to_ms(board.activity.longest_gap_ns(begin_ns - board.start_ns,
                                                 std::min(end_ns, board.end_ns()) - board.start_ns));
    };
    const uint64_t sprung_ns = trap_->sprung_ns.get();
    Json figures = {
        {"step", step_},
        {"victim", trap_->victim.get()},
        {"gap_before_ms", longest_gap_ms(std::max(board.start_ns, sprung_ns - gap_window_ns), sprung_ns)},
        {"gap_at_fault_ms", longest_gap_ms(sprung_ns, sprung_ns + gap_window_ns)},
        {"gap_during_ms", longest_gap_ms(sprung_ns, situation_end_ns(board))},
        {"log_resets_during", resets_during_}};
    if (kills_ || ended_ns_ == 0) return figures;
    figures["gap_at_waking_ms"] = longest_gap_ms(ended_ns_, ended_ns_ + gap_window_ns);
    figures["victim_commits_after_waking"] =
        board.slots[trap_->victim.get()].committed.get() - commits_at_end_;
    return figures;
  }

 private:
  struct Trap {
    std::atomic<bool> armed;
    Cell<> victim;
    Cell<> sprung_ns;
  };

  void spring_trap(std::string_view step) const {
    if (!trap_->armed || !member_ || step != step_ || !trap_->armed.exchange(false)) return;
    trap_->victim.set(*member_);
    trap_->sprung_ns.set(now_ns());
    std::raise(SIGSTOP);
  }

  std::string step_;
  bool kills_;
  Shared<Trap> trap_;
  std::optional<size_t> member_;  // set in workers only

  bool caught_ = false;
  uint64_t ended_ns_ = 0;
  uint64_t resets_before_ = 0;
  uint64_t resets_during_ = 0;
  uint64_t commits_at_end_ = 0;
};

}  // namespace

SituationPointer stopped_at_step(const Settings& settings) {
  return std::make_unique<AtStep>(settings, false);
}

SituationPointer killed_at_step(const Settings& settings) {
  return std::make_unique<AtStep>(settings, true);
}

}  // namespace bench::gateway
