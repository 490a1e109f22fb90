#include "gateway/schedule.h"

#include "gateway/run.h"
#include "gateway/tally.h"

namespace bench::gateway {
namespace {

Json period_figures(const Run& run, size_t period, const Situation& situation) {
  const Board& board = run.board();
  Json figures =
      tally_period(board, period, [&](size_t worker) { return situation.is_bystander(board, worker); });
  figures.update(run.figures_between(board.periods.begin_ns(period), board.period_end_ns(period)));
  return figures;
}

Json situation_figures(const Run& run, const Situation& situation) {
  const Board& board = run.board();
  const size_t period = situation.cue.period;
  Json figures = {{"name", situation.cue.name}, {"argument", situation.cue.argument}};
  if (situation.begin_ns(board) >= board.end_ns()) {
    figures["failure"] = "the run ended before it began; raise --seconds";
    return figures;
  }
  figures.update(situation.figures(run));
  figures["all_writers"] = tally_period(board, period, [](size_t /*worker*/) { return true; });
  figures["before"] = period_figures(run, period - 1, situation);
  figures["during"] = period_figures(run, period, situation);
  if (board.periods.begin_ns(period + 1) < board.end_ns()) {
    figures["after"] = period_figures(run, period + 1, situation);
  }
  return figures;
}

}  // namespace

Schedule::Schedule(const Settings& settings) {
  for (const std::string& description : settings.situations) {
    situations_.push_back(make_situation(settings, description));
    situations_.back()->cue.period = 2 * situations_.size() - 1;
  }
}

void Schedule::adjust_roles(std::vector<Role>& roles) const {
  for (const auto& situation : situations_) situation->adjust_roles(roles);
}

bool Schedule::run_member(Run& run, size_t member) const {
  return std::ranges::any_of(situations_,
                             [&](const auto& situation) { return situation->run_member(run, member); });
}

void Schedule::tick(Run& run, uint64_t time_ns) {
  if (current_ == situations_.size()) return;
  Board& board = run.board();
  Situation& situation = *situations_[current_];
  const uint64_t after_pause_ns = time_ns + from_seconds(board.settings.pause_seconds);
  if (stage_ == Stage::unplanned) {
    situation.prepare(run);
    board.periods.begin(situation.cue.period, after_pause_ns);
    stage_ = Stage::awaited;
  }
  if (stage_ == Stage::awaited) {
    if (time_ns < situation.begin_ns(board)) return;
    situation.begin(run);
    stage_ = Stage::playing;
  }
  situation.tick(run);
  if (stage_ == Stage::playing && time_ns >= situation.begin_ns(board) + situation.cue.duration_ns) {
    situation.end(run);
    stage_ = Stage::ending;
  }
  if (stage_ != Stage::ending || !situation.is_over(run)) return;
  board.periods.begin(situation.cue.period + 1, time_ns);
  stage_ = Stage::unplanned;
  if (++current_ == situations_.size()) board.end_by(after_pause_ns);
}

Json Schedule::figures(const Run& run) const {
  Json all = Json::array();
  for (const auto& situation : situations_) all.push_back(situation_figures(run, *situation));
  return all;
}

}  // namespace bench::gateway
