#include "txn/spare_buffers.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/fail.h"

namespace wharf::txn {
namespace {

constexpr size_t spare_buffer_bytes_min = 64 << 10;
constexpr size_t spare_bytes_max = 32 << 20;
constexpr uint64_t returned_bytes_min = 8 << 20;  // a handle that has needed less is not worth a thread

}  // namespace

Buffer SpareBuffers::take(size_t bytes) {
  Buffer buffer;
  if (bytes >= spare_buffer_bytes_min) {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find_if(buffers_, [&](const Buffer& spare) {
      return spare.capacity() >= bytes && spare.capacity() <= bytes + bytes / 4;
    });
    if (found != buffers_.end()) {
      buffer = std::move(*found);
      buffers_.erase(found);
      kept_bytes_ -= buffer.capacity();
    }
  }
  buffer.clear();
  return buffer;
}

void SpareBuffers::give_back(Buffer buffer) noexcept {
  const size_t bytes = buffer.capacity();
  if (bytes < spare_buffer_bytes_min || bytes > spare_bytes_max) return;
  const std::lock_guard lock(mutex_);
  returned_bytes_ += bytes;
  if (returned_bytes_ < returned_bytes_min || (!was_used_ && !trimmer_.try_nudge())) return;
  was_used_ = true;
  for (; kept_bytes_ + bytes > spare_bytes_max; buffers_.erase(buffers_.begin()))
    kept_bytes_ -= buffers_.front().capacity();
  unrecorded("the buffer is freed instead", [&] {
    buffers_.push_back(std::move(buffer));
    kept_bytes_ += bytes;
  });
}

std::optional<platform::Nanos> SpareBuffers::trim() {
  const std::lock_guard lock(mutex_);
  if (std::exchange(was_used_, false)) return platform::second;
  buffers_ = std::vector<Buffer>();
  kept_bytes_ = 0;
  return std::nullopt;
}

}  // namespace wharf::txn
