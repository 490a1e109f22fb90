// The simulator's definitions of platform/faults.h. It has no signals.
#include "platform/faults.h"

namespace wharf::platform {

void expect_faults() {}

void before_mapped_read() {}

}  // namespace wharf::platform
