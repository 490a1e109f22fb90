#pragma once

#include "checkpoint/pace.h"
#include "log/log.h"

namespace wharf {

// As the shared state has it now. The words are read one by one, which is good enough for a hint.
Load current_load(const Log& log);
void publish_swept(const Region& region, double swept);

}  // namespace wharf
