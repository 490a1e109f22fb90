#include "gateway/tally.h"

#include "gateway/workers.h"

namespace bench::gateway {
namespace {

constexpr double excused_share_max = 0.05;
constexpr uint64_t sustained_resets_min = 10;
constexpr double report_pace_min = 0.95;

struct Totals {
  Histogram waits;
  uint64_t committed = 0;
  uint64_t dropped = 0;
  uint64_t left_out = 0;
  uint64_t unserved = 0;
  uint64_t retries = 0;
  uint64_t refusals = 0;
  uint64_t fewest_commits = UINT64_MAX;
  uint64_t most_commits = 0;
  uint64_t oldest_unserved_ns = 0;

  void add(const Slot& slot) {
    waits.add(slot.waits);
    committed += slot.committed.get();
    dropped += slot.dropped.get();
    left_out += slot.left_out.get();
    retries += slot.retries.get();
    refusals += slot.refusals.get();
    fewest_commits = std::min(fewest_commits, slot.committed.get());
    most_commits = std::max(most_commits, slot.committed.get());
  }

  // Arrivals that the run's end cut off count with the wait they had reached. Takes those due in a range.
  void add_unserved(const Board& board, size_t worker, uint64_t begin_ns, uint64_t end_ns) {
    const Absences& absences = board.slots[worker].absences;
    const bool open_loop = board.settings.rate > 0;
    for (uint64_t due_ns = board.oldest_unserved_ns(worker); due_ns < end_ns;
         due_ns = open_loop ? board.next_arrival_ns(worker, due_ns) : never_ns) {
      if (due_ns < begin_ns) continue;
      if (open_loop && absences.cover(due_ns)) {
        ++dropped;
        continue;
      }
      ++unserved;
      if (absences.any_since(due_ns)) {
        ++left_out;
      } else {
        waits.record(board.end_ns() - due_ns);
        oldest_unserved_ns = std::max(oldest_unserved_ns, board.end_ns() - due_ns);
      }
    }
  }

  uint64_t offered() const { return committed + dropped + unserved; }

  // Some arrivals are always in flight at the end. A queue has grown if one of them has waited for a
  // hundredth of the run, taken as no less than 0.1 s and no more than 1 s.
  bool rate_held(uint64_t duration_ns) const {
    return oldest_unserved_ns < std::clamp(duration_ns / 100, second_ns / 10, second_ns) &&
           ratio(dropped + left_out, offered()) < excused_share_max;
  }
};

}  // namespace

Json tally_writers(const Board& board) {
  Totals totals;
  for (size_t worker = 0; worker < board.writer_count; ++worker) {
    totals.add(board.slots[worker]);
    totals.add_unserved(board, worker, 0, board.end_ns());
  }
  Json figures = {{"commits_per_s", per_second(totals.committed, board.duration_ns())}};
  figures.update(totals.waits.figures());
  figures.update(
      {{"rate_holds", board.settings.rate > 0 ? Json(totals.rate_held(board.duration_ns())) : Json()},
       {"offered", totals.offered()},
       {"committed", totals.committed},
       {"dropped", totals.dropped},
       {"left_out", totals.left_out},
       {"unserved", totals.unserved},
       {"retries", totals.retries},
       {"refusals", totals.refusals},
       {"fewest_commits", std::min(totals.fewest_commits, totals.most_commits)},
       {"most_commits", totals.most_commits}});
  return figures;
}

Json tally_period(const Board& board, size_t period, const std::function<bool(size_t worker)>& chosen) {
  const uint64_t begin_ns = board.periods.begin_ns(period);
  const uint64_t end_ns = board.period_end_ns(period);
  Totals totals;
  size_t writers = 0;
  for (size_t worker = 0; worker < board.writer_count; ++worker) {
    if (!chosen(worker)) continue;
    ++writers;
    totals.waits.add(board.periods.tally(period, worker).waits);
    totals.committed += board.periods.tally(period, worker).committed.get();
    totals.add_unserved(board, worker, begin_ns, end_ns);
  }
  Json figures = {
      {"seconds", to_seconds(end_ns - begin_ns)},
      {"offered_per_s", ratio(board.settings.rate * static_cast<double>(writers), board.writer_count)},
      {"commits_per_s", per_second(totals.committed, end_ns - begin_ns)}};
  figures.update(totals.waits.figures());
  return figures;
}

Json tally_engine(const Board& board) {
  const wharf::Stats stats = board.stats->value_or(wharf::Stats{});
  return {{"longest_sync_ms", to_ms(stats.longest_sync_ns)},
          {"longest_unpaused_sync_ms", to_ms(board.syncs.longest_ns(0, board.duration_ns()))},
          {"mean_flush_ms", ratio(to_ms(stats.flush_ns), stats.flushes)},
          {"commits_per_flush", ratio(stats.commits, stats.flushes)},
          {"log_resets", stats.log_resets},
          {"checkpointed_pages", stats.checkpointed_pages},
          {"commit_takeovers", stats.commit_takeovers},
          {"flush_takeovers", stats.flush_takeovers},
          {"checkpoint_takeovers", stats.checkpoint_takeovers}};
}

Json tally_endurance(const Board& board, bool backlog_grew) {
  const bool has_report = board.settings.report_seconds > 0;
  const Slot& report = board.slots[board.writer_count];
  const double pace = std::min(
      1.0, ratio(report.best_report_rows.get(), board.settings.report_seconds * board.settings.report_rate));
  Json reasons = Json::array();
  if (*board.stats && (*board.stats)->log_resets < sustained_resets_min)
    reasons.push_back("under ten log resets");
  if (backlog_grew) reasons.push_back("the checkpoint backlog grew");
  if (pace < report_pace_min) reasons.push_back("no report finished at 95% of its pace");
  // A peer does not tell how its checkpoints are doing.
  const bool known = board.stats->has_value() || !reasons.empty();
  return {{"reports_finished", has_report ? report.reports_finished.get() : 0},
          {"report_pace", pace},
          {"sustained", known ? Json(reasons.empty()) : Json()},
          {"burst_because", reasons}};
}

}  // namespace bench::gateway
