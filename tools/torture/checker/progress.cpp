// Whether anybody waited for a paused or dead process.
//
// On a machine with many more processes than cores any one call may be slow, so a stall is a stretch in which
// a running client was trying to commit and nobody's commit was acknowledged. Time is excused while the
// caller itself was stopped, while the supervisor could not run either, and for the two documented
// exceptions: a stopped holder of an exclusive transaction, and a stopped opener, who may be recovering.
#include <fmt/format.h>

#include "checker/verdict.h"

namespace torture {
namespace {

constexpr int stalls_per_starvation = 5;

bool overlap(Interval left, Interval right) {
  return left.begin <= right.end && right.begin <= left.end;
}

// `excused` is in order of beginning.
Nanos unexcused(Interval time, const std::vector<Interval>& excused) {
  Nanos total = 0;
  for (const Interval& excuse : excused) {
    total += std::max<Nanos>(0, std::min(excuse.begin, time.end) - time.begin);
    time.begin = std::max(time.begin, excuse.end);
  }
  return total + std::max<Nanos>(0, time.end - time.begin);
}

class Progress {
 public:
  Progress(const History& history, Nanos stall_max, Verdict& verdict)
      : history_(history), stall_max_(stall_max), verdict_(verdict) {
    for (const auto& [id, attempt] : history.attempts) {
      if (attempt.acknowledged != 0) acknowledgements_.push_back(attempt.acknowledged);
    }
    std::ranges::sort(acknowledgements_);
    for (const Call& call : history.calls) {
      if (!call.may_be_exclusive() && call.kind != "open") continue;
      for (const Fault& stop : history.stops) {
        if (stop.process != call.process() || !overlap(stop.time, call.time)) continue;
        (call.kind == "open" ? stopped_openers_ : stopped_exclusives_).push_back(stop.time);
      }
    }
  }

  void run() {
    for (const Call& call : history_.calls) {
      if (call.time.end - call.time.begin > noticeable) check_slow_call(call);
    }
    verdict_.checks[promise::starvation] += history_.calls.size();
    // A stop proves something only if waiting for it would not have been excused.
    std::vector<Interval> excused = stopped_exclusives_;
    excused.insert(excused.end(), history_.lags.begin(), history_.lags.end());
    std::ranges::sort(excused, {}, &Interval::begin);
    for (const Fault& stop : history_.stops) {
      if (unexcused(stop.time, excused) > stall_max_) ++verdict_.checks[promise::paused];
    }
    verdict_.checks[promise::dead] += history_.kills.size();
  }

 private:
  static constexpr Nanos noticeable = 20 * millisecond;

  void check_slow_call(const Call& call) {
    std::vector<Interval> excused = call.kind == "open" ? stopped_openers_ : stopped_exclusives_;
    excused.insert(excused.end(), history_.lags.begin(), history_.lags.end());
    for (const Fault& stop : history_.stops) {
      if (stop.process == call.process()) excused.push_back(stop.time);
    }
    std::ranges::sort(excused, {}, &Interval::begin);

    const Nanos wait = unexcused(call.time, excused);
    verdict_.peak("call_ms", wait / millisecond);
    if (wait > stall_max_ * stalls_per_starvation) {
      verdict_.expect(promise::starvation, false, [&] { return describe(call, wait); });
    }
    if (!call.commits() && call.kind != "wait" && call.kind != "open") return;
    auto next = std::ranges::upper_bound(acknowledgements_, call.time.begin);
    for (Nanos begin = call.time.begin; begin < call.time.end;) {
      const Nanos end = next == acknowledgements_.end() ? call.time.end : std::min(*next++, call.time.end);
      if (end - begin > noticeable) check_silence(call, {begin, end}, unexcused({begin, end}, excused));
      begin = end;
    }
  }

  void check_silence(const Call& call, Interval silence, Nanos stall) {
    verdict_.peak("stall_ms", stall / millisecond);
    if (stall <= stall_max_) return;
    std::string sleepers;
    const Interval core{silence.begin + stall_max_ / 4, silence.begin + stall_max_};
    for (const Fault& stop : history_.stops) {
      if (stop.time.begin > core.begin || stop.time.end < core.end) continue;
      sleepers += fmt::format("; process {} was stopped at {}", stop.process, stop.step);
    }
    verdict_.expect(sleepers.empty() ? promise::dead : promise::paused, false, [&] {
      return fmt::format("{} and nobody committed, from {}{}", describe(call, stall), silence.begin,
                         sleepers);
    });
  }

  static std::string describe(const Call& call, Nanos wait) {
    return fmt::format("client {}'s {} at {} waited {} ms", call.client, call.kind, call.time.begin,
                       wait / millisecond);
  }

  const History& history_;
  Nanos stall_max_;
  Verdict& verdict_;
  std::vector<Nanos> acknowledgements_;
  std::vector<Interval> stopped_openers_;
  std::vector<Interval> stopped_exclusives_;
};

}  // namespace

void check_progress(const History& history, Nanos stall_max, Verdict& verdict) {
  Progress(history, stall_max, verdict).run();
}

}  // namespace torture
