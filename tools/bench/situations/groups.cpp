// Many workers held up at once.
#include "situations/situations.h"

namespace bench::gateway {
namespace {

constexpr double throttled_cores = 0.1;

class Group : public Situation {
 public:
  explicit Group(size_t one_in) : one_in_(one_in) {}
  bool is_bystander(const Board& /*board*/, size_t worker) const override { return worker % one_in_ != 0; }

 protected:
  void for_each_victim(Run& run, const std::function<void(size_t worker)>& action) const {
    for (size_t worker = 0; worker < run.board().writer_count; worker += one_in_) action(worker);
  }

 private:
  size_t one_in_;
};

class HalfStopped final : public Group {
 public:
  HalfStopped() : Group(2) {}
  void begin(Run& run) override {
    for_each_victim(run, [&](size_t worker) { run.stop(worker, "long-stop"); });
  }
  void end(Run& run) override {
    for_each_victim(run, [&](size_t worker) { run.resume(worker); });
  }
};

class InCgroup : public Group {
 public:
  InCgroup(const Settings& settings, const std::string& /*argument*/, Cgroup::Purpose purpose)
      : Group(4), group_(purpose, settings.cgroup_parent) {}
  void prepare(Run& run) override {
    if (run.store().needs_threads())
      throw std::runtime_error("a cgroup cannot single out this engine's threads");
    for_each_victim(run, [&](size_t worker) { group_.add(run.crew().process_id(worker)); });
  }

 protected:
  Cgroup group_;
};

class Frozen final : public InCgroup {
 public:
  using InCgroup::InCgroup;
  void begin(Run& run) override {
    for_each_victim(run, [&](size_t worker) { run.board().slots[worker].absences.begin(now_ns()); });
    group_.set_frozen(true);
    run.mark("freeze");
  }
  void end(Run& run) override {
    for_each_victim(run, [&](size_t worker) { run.board().slots[worker].absences.end(now_ns()); });
    group_.set_frozen(false);
    run.mark("thaw");
  }
};

class Throttled final : public InCgroup {
 public:
  using InCgroup::InCgroup;
  void begin(Run& run) override {
    for_each_victim(run, [&](size_t worker) { run.board().slots[worker].throttled.set(true); });
    group_.limit_cpu(throttled_cores);
    run.mark("throttle");
  }
  void end(Run& run) override {
    group_.unlimit_cpu();
    for_each_victim(run, [&](size_t worker) { run.board().slots[worker].throttled.set(false); });
    run.mark("unthrottle");
  }
};

}  // namespace

Catalogue group_situations() {
  return {{"half-stopped", entry<HalfStopped>("every second writer is stopped")},
          {"frozen", entry<Frozen, Cgroup::Purpose::freeze>("every fourth writer is frozen by cgroup")},
          {"throttled", entry<Throttled, Cgroup::Purpose::cpu>(
                            "every fourth writer is in a cgroup held to 10% of a core")}};
}

}  // namespace bench::gateway
