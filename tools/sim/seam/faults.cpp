// The simulator's definitions of platform/faults.h. It has no signals.
#include "platform/faults.h"

namespace wharf::platform {

void expect_faults() {}

void before_mapped_read() {}

OwnCodeOnly::OwnCodeOnly() = default;

OwnCodeOnly::~OwnCodeOnly() {}

}  // namespace wharf::platform
