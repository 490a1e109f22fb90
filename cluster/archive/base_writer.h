// Stores the raw pages of one snapshot as a base.
#pragma once

#include "archive/catalog.h"
#include "archive/hold.h"
#include "ops/meter.h"

namespace wharf::archive {

// `reach` is a reading before which no commit was confirmed that the copy lacks, or zeros.
Base write_base(Store& store, const replica::Tap::Copy& copy, uint64_t serial, uint64_t odometer,
                const ClockReading& reach, ops::Meter& meter, const Log& log,
                const std::function<void()>& before_manifest);

}  // namespace wharf::archive
