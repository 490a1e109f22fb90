// What this process's control groups allow it, and how its disks are attached: see usable_cores, File::write_interval
// and File::interrupt_core.
#pragma once

#include <string>

#include "platform/process.h"

namespace wharf::platform {

// How long `cost` takes at the rate that follows `key` on the disk's line; 0 if there is none. A line is "8:0 100" in
// version 1 of control groups, where the key is empty, and "8:0 wbps=max wiops=100" in version 2.
Nanos write_interval_in(const std::string& limits, const std::string& disk, const std::string& key,
                        int64_t cost);

// The core that takes the interrupts of a virtual disk's only queue, by the trees that are usually /sys and /proc.
int interrupt_core_in(const std::string& sys, const std::string& proc, const std::string& disk);

}  // namespace wharf::platform
