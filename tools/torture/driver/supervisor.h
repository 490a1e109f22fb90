#pragma once

#include "driver/settings.h"
#include "driver/traps.h"

namespace torture {

// Keeps the processes running under kills and stops for `duration`, then kills them all.
void run_round(const Settings& settings, Traps& traps, uint32_t round, Nanos duration);

}  // namespace torture
