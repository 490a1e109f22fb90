#include "host/outgoing_copy.h"

#include <mutex>

namespace wharf::cluster {
namespace {

constexpr size_t parts_ahead = 3;

}  // namespace

OutgoingCopy::OutgoingCopy(std::unique_ptr<replica::CopySender> sender, const replica::CopySince& since,
                           size_t part_bytes, uint64_t bytes_per_second, std::function<void()> ring)
    : sender_(std::move(sender)),
      since_(since),
      part_bytes_(part_bytes),
      bytes_per_second_(bytes_per_second),
      ring_(std::move(ring)),
      thread_([this] { read_parts(); }) {}

OutgoingCopy::~OutgoingCopy() {
  {
    const std::lock_guard lock(mutex_);
    is_ending_ = true;
  }
  Bell(changed_).ring();
}

std::optional<CopyPart> OutgoingCopy::part_at(PageId first) {
  const std::lock_guard lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
  while (!ready_.empty() && ready_.front().at.offset != first) ready_.pop_front();
  if (ready_.empty()) next_ = first;
  Bell(changed_).ring();
  return take_ready();
}

std::optional<CopyPart> OutgoingCopy::next_part() {
  const std::lock_guard lock(mutex_);
  if (!ready_.empty()) Bell(changed_).ring();
  return take_ready();
}

std::optional<CopyPart> OutgoingCopy::take_ready() {
  if (ready_.empty()) return std::nullopt;
  CopyPart part = std::move(ready_.front());
  ready_.pop_front();
  return part;
}

bool OutgoingCopy::has_work() const {
  return next_ && *next_ < source_.page_count && ready_.size() < parts_ahead;
}

void OutgoingCopy::read_parts() try {
  const Bell bell(changed_);
  platform::Nanos due = 0;
  for (std::unique_lock lock(mutex_); !is_ending_;) {
    const platform::Nanos now = platform::now();
    if (const uint32_t signal = bell.signal(); !has_work() || now < due) {
      lock.unlock();
      bell.wait(signal, now < due ? due - now : platform::second);
      lock.lock();
      continue;
    }
    const PageId first = next_.value();
    lock.unlock();
    replica::CopySender::Part part = sender_->read(first, since_, part_bytes_);
    lock.lock();
    if (next_ != first) continue;
    next_ = part.end;
    ready_.push_back(
        {{point_of(source_.point.place), first}, std::move(part.bytes), part.end == source_.page_count});
    ring_();
    if (bytes_per_second_ != 0)
      due = now + static_cast<platform::Nanos>(part.bytes_read * platform::second / bytes_per_second_);
  }
} catch (const std::exception&) {
  const std::lock_guard lock(mutex_);
  failure_ = std::current_exception();
}

}  // namespace wharf::cluster
