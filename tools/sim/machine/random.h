#pragma once

#include "support/random.h"

namespace wharf::sim {

using test::Random;

}  // namespace wharf::sim
