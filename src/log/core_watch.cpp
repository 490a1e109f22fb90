#include "log/core_watch.h"

namespace wharf {
namespace {

constexpr platform::Nanos reading_interval = 200 * platform::millisecond;  // the kernel counts in hundredths

}  // namespace

bool CoreWatch::cores_stay_taken() {
  const platform::Nanos now = platform::now();
  const bool were_taken = spinner_.cores_stay_taken();
  if (!were_taken && Spinner::has_spare_time()) return false;
  if (now >= read_at_) {
    if (now - read_at_ > reading_interval) last_.reset();
    read_at_ = now + reading_interval;
    const std::optional<platform::Nanos> idle = platform::idle_time();
    is_full_ = idle && (last_ ? 2 * (*idle - last_->idle) < now - last_->at : were_taken);
    last_ = idle ? std::optional(Reading{now, *idle}) : std::nullopt;
  }
  if (is_full_) spinner_.note_cores_stay_taken(now);
  return is_full_ || were_taken;
}

}  // namespace wharf
