#pragma once

#include "harness/figures.h"

namespace bench {

// For people: a gateway run as a few sentences, and anything else as one figure a line.
void print_gateway_summary(const Json& figures);
void print_figures(const Json& figures);

}  // namespace bench
