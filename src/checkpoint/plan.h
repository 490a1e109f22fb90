// What one checkpoint writes, and how far it then raises the horizon.
//
// Pages are always written as of the target, and the horizon may pass an entry only once its page has been
// written. A short backlog is written whole. A long one is worked off in turns:
//
//  - By slice. The main file is dealt into slices, a stripe at a time. A checkpoint writes every changed
//    page of the slice that has waited longest, and the horizon moves up to the next longest. So a page is
//    written once for each length of the whole log, and beside its neighbours.
//  - By age, if the log is nearly full and the slice would free too little. A checkpoint writes the pages
//    of the oldest few generations.
//
// Either way commits at the log's cap wait for about a sixteenth of the backlog. The main file is then newer
// than the horizon, which is harmless: replaying entries that a page already has changes nothing.
#pragma once

#include "read/page_builder.h"

namespace wharf {

struct CheckpointPlan {
  LogPosition horizon{};
  LogPosition next_horizon{};  // always higher, so that finishing is one compare-and-swap
  LogPosition target{};
  std::optional<uint32_t> slice;
};

// Whether a checkpoint is unfinished, or the log has grown enough for one.
bool checkpoint_due(const Log& log);

// The plan for `horizon`, which is whichever was proposed first; nullopt if nothing durable lies past it.
// An `urgent` proposal writes a longer backlog whole. Both of these may throw Overtaken.
std::optional<CheckpointPlan> agree_on_plan(const Log& log, LogPosition horizon, bool urgent);
// The pages that it must write, in no order and with repeats.
std::vector<PageId> planned_pages(const Log& log, PageBuilder& versions, const CheckpointPlan& plan,
                                  const std::function<void()>& show_progress);

// For each slice, longest wait first, the position from which its changes may be missing from the main file.
std::array<LogPosition, slice_count> slice_backlogs(const Region& region, LogPosition horizon);

}  // namespace wharf
