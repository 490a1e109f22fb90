#pragma once

#include "wharf/diagnostics.h"

namespace wharf::diag {

// Whether an error of that name is neither one that a caller got, nor the disk's own.
bool is_background_error(std::string_view name);

// Draws the conclusions from the rest of a diagnosis. `ordered` is the end of the log. docs/guide/troubleshooting.md gives
// each rule.
std::vector<Trouble> find_troubles(const Diagnosis& diagnosis, Position ordered);

}  // namespace wharf::diag
