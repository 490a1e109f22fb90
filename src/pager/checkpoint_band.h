// A checkpoint of a long backlog goes through it in bands of a few generations, and resets the log after
// each, so that commits at the log's cap wait for little. The last band, as a rule the only one, is larger:
// one pass over the file costs the disk less than several.
//
// A page belongs to the band that holds its first entry since the checkpoint's origin, and is written once,
// as of the target. Its later entries stay above the horizon for a while, and replaying them changes nothing.
#pragma once

#include "log/log.h"
#include "pager/page.h"

namespace wharf {

struct Band {
  Position end = 0;  // the horizon once the pages are written: a generation's start, or the target
  std::vector<PageId> pages;
};

// The band that starts at `horizon`. Everyone finds the same one. May throw Overtaken.
Band find_band(const Log& log, Position origin, Position horizon, Position target,
               const std::function<void()>& show_progress);

}  // namespace wharf
