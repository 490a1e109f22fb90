#pragma once

#include "checkpoint/pace.h"
#include "log/log.h"

namespace wharf {

// As the shared state has it now. The words are read one by one, which is good enough for a hint.
Load current_load(const Log& log);
// On a small disk, the log is kept short enough to leave room for the main file.
void narrow_window(const Log& log);
void widen_window(const Region& region);
void publish_swept(const Region& region, double swept);

}  // namespace wharf
