// Switches for comparing designs in one build. Each is read once from the environment.
#pragma once

#include <cstdlib>

#define TRIAL(name, fallback)                                                            \
  ([] {                                                                                  \
    static const long value =                                                            \
        std::getenv("WHARF_" name) ? std::atol(std::getenv("WHARF_" name)) : (fallback); \
    return value;                                                                        \
  }())
