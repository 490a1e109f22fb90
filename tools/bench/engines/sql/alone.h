#pragma once

#include "harness/figures.h"
#include "harness/settings.h"

namespace bench::sql {

// The median time and CPU of a point query, a scan, count(*) and a commit, on rows and on SQLite's own file.
Json measure_alone(const CommonSettings& settings);

}  // namespace bench::sql
