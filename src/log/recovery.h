// Rebuilds the shared state from a log file that nobody else is using.
#pragma once

#include "log/log.h"
#include "log/scanner.h"

namespace wharf {

// Sets the shared positions and fills the index. It syncs what it adopts, and if the log is `writable` first
// rewrites that. Damage to the log is Errc::corrupt.
void recover(const Log& log, const LogSurvey& survey, bool writable);

}  // namespace wharf
