// A guest opens an exclusive transaction, and is killed or stopped inside it.
#include <sched.h>
#include <unistd.h>

#include <csignal>

#include "situations/situations.h"

namespace bench::gateway {
namespace {

// Long enough for commits that were already ordered to return, so that the next one shows the release.
constexpr uint64_t hold_before_fault_ns = 200 * millisecond_ns;
constexpr uint64_t poll_ns = 10 * millisecond_ns;

enum class HolderKind { plain, with_child, in_namespace };

// Runs `body` as the first process of a new PID namespace.
void run_in_pid_namespace(const std::function<void()>& body) {
  checked(unshare(geteuid() == 0 ? CLONE_NEWPID : CLONE_NEWUSER | CLONE_NEWPID), "make a PID namespace");
  wharf::test::Process inner(body);
  inner.join();
  if (!inner.has_succeeded()) throw std::runtime_error("the process in the namespace " + inner.ending());
}

// The child inherits every descriptor and outlives its parent, but not the situation or the driver.
void fork_lingering_child(uint64_t end_ns) {
  const pid_t driver = getppid();
  if (checked(fork(), "start a process") != 0) return;
  while (now_ns() + poll_ns < end_ns && kill(driver, 0) == 0) sleep_for(poll_ns);
  _exit(0);
}

class ExclusiveHolder : public WithGuests {
 public:
  explicit ExclusiveHolder(HolderKind kind) : WithGuests(1), kind_(kind) {}

  void tick(Run& run) override {
    const uint64_t held_ns = holder_->held_since_ns.get();
    if (fault_ns_ != 0 || held_ns == 0 || now_ns() < held_ns + hold_before_fault_ns) return;
    if (now_ns() >= end_ns(run.board())) return;
    fault_ns_ = now_ns();
    fault(run);
  }

  Json figures(const Run& run) const final {
    if (fault_ns_ == 0) return {{"failure", "the guest never got its exclusive transaction"}};
    return fault_figures(run.board());
  }

 protected:
  virtual void fault(Run& run) = 0;
  virtual Json fault_figures(const Board& board) const = 0;

  // From `time_ns` until anyone commits.
  double resumed_after_ms(const Board& board, uint64_t time_ns) const {
    return to_ms(board.activity.first_gap_ns(time_ns - board.start_ns, board.duration_ns()));
  }
  uint64_t held_since_ns() const { return holder_->held_since_ns.get(); }
  uint64_t fault_ns() const { return fault_ns_; }

 private:
  struct Holder {
    Cell<> held_since_ns;
  };

  void run_guest(Run& run, size_t /*member*/) override {
    if (kind_ == HolderKind::in_namespace) return run_in_pid_namespace([&] { hold(run); });
    hold(run);
  }

  void hold(Run& run) {
    arrive(run)->update_exclusively([&](Writer& writer) {
      writer.put(extras, "exclusive", "held");
      if (kind_ == HolderKind::with_child) fork_lingering_child(end_ns(run.board()));
      holder_->held_since_ns.set(now_ns());
      sleep_until(end_ns(run.board()));
    });
  }

  HolderKind kind_;
  Shared<Holder> holder_;
  uint64_t fault_ns_ = 0;
};

class Killed final : public ExclusiveHolder {
 public:
  using ExclusiveHolder::ExclusiveHolder;

 private:
  Json fault_figures(const Board& board) const override {
    return {{"resumed_after_ms", resumed_after_ms(board, fault_ns())}};
  }
  void fault(Run& run) override { run.kill(first_guest()); }
};

class Stopped final : public ExclusiveHolder {
 public:
  Stopped() : ExclusiveHolder(HolderKind::plain) {}

  void tick(Run& run) override {
    ExclusiveHolder::tick(run);
    uint64_t refusals = 0;
    for (const Slot& slot : run.board().slots) refusals += slot.refusals.get();
    if (held_since_ns() == 0) refusals_before_ = refusals;
    if (first_busy_ns_ == 0 && refusals > refusals_before_) first_busy_ns_ = now_ns();
  }
  void end(Run& run) override {
    resumed_ns_ = now_ns();
    if (fault_ns() != 0) run.resume(first_guest());
  }

 private:
  Json fault_figures(const Board& board) const override {
    return {
        {"timeout_ms", board.settings.store.timeout_seconds * 1000},
        {"first_busy_after_ms", first_busy_ns_ == 0 ? Json() : Json(to_ms(first_busy_ns_ - held_since_ns()))},
        {"busy_message", board.first_refusal->get()},
        {"resumed_after_ms", resumed_ns_ == 0 ? Json() : Json(resumed_after_ms(board, resumed_ns_))}};
  }
  void fault(Run& run) override { run.stop(first_guest(), "long-stop"); }

  uint64_t refusals_before_ = 0;
  uint64_t first_busy_ns_ = 0;
  uint64_t resumed_ns_ = 0;
};

}  // namespace

Catalogue exclusive_situations() {
  return {{"exclusive-killed",
           entry<Killed, HolderKind::plain>("the holder of an exclusive transaction is killed")},
          {"exclusive-killed-with-child",
           entry<Killed, HolderKind::with_child>("the same, and a child that it forked lives on")},
          {"exclusive-killed-in-namespace",
           entry<Killed, HolderKind::in_namespace>("the same, in another PID namespace")},
          {"exclusive-stopped", entry<Stopped>("the holder of an exclusive transaction is stopped")}};
}

}  // namespace bench::gateway
