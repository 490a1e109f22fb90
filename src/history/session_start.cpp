#include "history/session_start.h"

#include "base/hooks.h"
#include "commit/rollback_watch.h"
#include "platform/process.h"

namespace wharf {

// After a crash, a ticket may name the generation after the last that reached the disk. And a recovered log shares the
// table of segments with the generations that follow it, so those skip whole laps of that table.
Generation first_generation_after(const FileHeader& file, const LogSurvey& survey) {
  const Generation next = survey.highest_generation + (file.needs_log() ? 2 : 1);
  if (sometimes("open.skips_no_generations")) return next;
  if (!file.needs_log()) return after_skip(next, platform::random_u64() % skip_after_close_max);
  return after_skip(next, platform::random_u64() % (skip_max / generations_max) * generations_max);
}

void start_history(const Region& region, const FileHeader& file, const Replay& replay) {
  HistoryState& history = region->history;
  history.epoch.store(draw_epoch_tag());
  history.first_epoch.store(file.winner().first_epoch);
  history.inherited.raise(replay.followed.empty() ? file.winner().history_end
                                                  : end_of_history(replay.followed.back().opening.inherited,
                                                                   {replay.end, replay.commit}));
  history.certain.raise({replay.end, replay.commit});
  RollbackWatch::start(region);
}

}  // namespace wharf
