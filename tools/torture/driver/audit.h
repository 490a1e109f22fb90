#pragma once

#include "driver/settings.h"

namespace torture {

// Reopens the database after round `round - 1`, or creates it for round 0, and writes all that it holds to
// dump `round`. If that fails, the dump says why.
void write_dump(const Settings& settings, uint32_t round);

}  // namespace torture
