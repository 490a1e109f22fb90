// What a first opener does for the history (history.h).
#pragma once

#include "files/file_header.h"
#include "log/recovery.h"

namespace wharf {

inline constexpr Generation skip_after_close_max = 4096;

// The session's first generation, which is above that of every position that this history has given out.
//
// It lies a random way further. Nothing in the engine rests on that. It is for watchers that keep a position: a copy
// that is put back is then unlikely to use the positions of the commits that it lacks.
Generation first_generation_after(const FileHeader& file, const LogSurvey& survey);

// Draws the session's tag, and notes where the earlier sessions' commits end. Call it once the log has been adopted.
void start_history(const Region& region, const FileHeader& file, const Replay& replay);

}  // namespace wharf
