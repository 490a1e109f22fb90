#include "log/clock.h"

#include <algorithm>

#include "base/checksum.h"
#include "platform/file.h"
#include "platform/process.h"

namespace wharf {

RecordTime record_time_now() {
  return std::clamp<int64_t>(platform::file_time_now() / platform::millisecond, 0, record_time_max);
}

uint64_t identify_boot() {
  const std::string id = platform::boot_id();
  return (id.empty() ? platform::random_u64() : checksum(id)) | 1;
}

ClockReading glance_at_clock(uint64_t boot) {
  const auto uptime = static_cast<uint64_t>(platform::uptime() / platform::millisecond);
  return {record_time_now(), {boot, uptime}};
}

// A pause between the two looks would pass for a step of the clock.
ClockReading read_clock(uint64_t boot) {
  for (platform::Nanos pause_max = platform::millisecond;; pause_max += pause_max / 8) {
    const platform::Nanos uptime = platform::uptime();
    const RecordTime time = record_time_now();
    if (platform::uptime() - uptime <= pause_max)
      return {time, {boot, static_cast<uint64_t>(uptime / platform::millisecond)}};
  }
}

}  // namespace wharf
