// A guest opens an exclusive transaction, and is killed or stopped inside it.
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "situations/situations.h"

namespace bench::gateway {
namespace {

// Long enough for commits that were already ordered to return, so that the next one shows the release.
constexpr uint64_t hold_before_fault_ns = 200 * millisecond_ns;
constexpr uint64_t poll_ns = 10 * millisecond_ns;

// The caller goes on as the first process of a new PID namespace, and dies with the process it was.
void enter_pid_namespace() {
  checked(unshare(geteuid() == 0 ? CLONE_NEWPID : CLONE_NEWUSER | CLONE_NEWPID), "make a PID namespace");
  const pid_t inner = checked(fork(), "start a process");
  if (inner == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    return;
  }
  int status = 0;
  waitpid(inner, &status, 0);
  _exit(status == 0 ? 0 : 1);
}

// The child inherits every descriptor and outlives its parent, but not the situation or the driver.
void fork_lingering_child(const Board& board) {
  const pid_t driver = getppid();
  if (checked(fork(), "start a process") != 0) return;
  while (now_ns() + poll_ns < situation_end_ns(board) && kill(driver, 0) == 0) sleep_for(poll_ns);
  _exit(0);
}

class ExclusiveHolder : public WithGuests {
 public:
  explicit ExclusiveHolder(HolderKind kind) : WithGuests(1), kind_(kind) {}

  void tick(Run& run) override {
    const uint64_t held_ns = holder_->held_since_ns.get();
    if (fault_ns_ != 0 || held_ns == 0 || now_ns() < held_ns + hold_before_fault_ns) return;
    fault_ns_ = now_ns();
    fault(run);
  }

 protected:
  virtual void fault(Run& run) = 0;

  // From `time_ns` until anyone commits.
  double resumed_after_ms(const Board& board, uint64_t time_ns) const {
    if (fault_ns_ == 0) throw std::runtime_error("the guest never got its exclusive transaction");
    return to_ms(board.activity.first_gap_ns(time_ns - board.start_ns, board.duration_ns));
  }
  uint64_t held_since_ns() const { return holder_->held_since_ns.get(); }
  uint64_t fault_ns() const { return fault_ns_; }

 private:
  struct Holder {
    Cell<> held_since_ns;
  };

  void run_guest(Run& run, size_t /*member*/) override {
    if (kind_ == HolderKind::in_namespace) enter_pid_namespace();
    arrive(run)->update_exclusively([&](Writer& writer) {
      writer.put(extras, "exclusive", "held");
      if (kind_ == HolderKind::with_child) fork_lingering_child(run.board());
      holder_->held_since_ns.set(now_ns());
      sleep_until(situation_end_ns(run.board()));
    });
  }

  HolderKind kind_;
  Shared<Holder> holder_;
  uint64_t fault_ns_ = 0;
};

class Killed final : public ExclusiveHolder {
 public:
  using ExclusiveHolder::ExclusiveHolder;
  Json figures(const Board& board) const override {
    return {{"resumed_after_ms", resumed_after_ms(board, fault_ns())}};
  }

 private:
  void fault(Run& run) override { run.kill(first_guest()); }
};

class Stopped final : public ExclusiveHolder {
 public:
  Stopped() : ExclusiveHolder(HolderKind::plain) {}

  void tick(Run& run) override {
    ExclusiveHolder::tick(run);
    const auto refused = [](const Slot& slot) { return slot.refusals.get() > 0; };
    if (first_busy_ns_ == 0 && std::ranges::any_of(run.board().slots, refused)) first_busy_ns_ = now_ns();
  }
  void end(Run& run) override {
    if (fault_ns() != 0) run.resume(first_guest());
  }
  Json figures(const Board& board) const override {
    return {
        {"timeout_ms", board.settings.store.timeout_seconds * 1000},
        {"first_busy_after_ms", first_busy_ns_ == 0 ? Json() : Json(to_ms(first_busy_ns_ - held_since_ns()))},
        {"busy_message", board.first_refusal->get()},
        {"resumed_after_ms", resumed_after_ms(board, situation_end_ns(board))}};
  }

 private:
  void fault(Run& run) override { run.stop(first_guest(), "long-stop"); }

  uint64_t first_busy_ns_ = 0;
};

}  // namespace

SituationPointer exclusive_killed(HolderKind kind) {
  return std::make_unique<Killed>(kind);
}

SituationPointer exclusive_stopped() {
  return std::make_unique<Stopped>();
}

}  // namespace bench::gateway
