#include "host/outgoing_copy.h"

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
  changed_.notify_one();
  thread_.join();
}

std::optional<CopyPart> OutgoingCopy::part_at(PageId first) {
  const std::lock_guard lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
  const size_t had = ready_.size();
  while (!ready_.empty() && ready_.front().at.offset != first) ready_.pop_front();
  const bool seeks = ready_.empty() && std::exchange(next_, first) != first;
  if (seeks || ready_.size() != had) changed_.notify_one();
  return ready_.empty() ? std::nullopt : std::optional(ready_.front());
}

bool OutgoingCopy::has_work() const {
  return next_ && *next_ < source_.page_count && ready_.size() < parts_ahead;
}

void OutgoingCopy::read_parts() try {
  using Clock = std::chrono::steady_clock;
  for (std::unique_lock lock(mutex_);;) {
    changed_.wait(lock, [&] { return is_ending_ || has_work(); });
    if (is_ending_) return;
    const PageId first = next_.value();
    lock.unlock();
    const Clock::time_point began = Clock::now();
    replica::CopySender::Part part = sender_->read(first, since_, part_bytes_);
    lock.lock();
    if (next_ != first) continue;
    next_ = part.end;
    ready_.push_back(
        {{point_of(source_.point.place), first}, std::move(part.bytes), part.end == source_.page_count});
    ring_();
    if (bytes_per_second_ == 0) continue;
    const std::chrono::microseconds due(part.bytes_read * 1'000'000 / bytes_per_second_);
    changed_.wait_until(lock, began + due, [&] { return is_ending_; });
  }
} catch (const std::exception&) {
  const std::lock_guard lock(mutex_);
  failure_ = std::current_exception();
}

}  // namespace wharf::cluster
