#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/fail.h"
#include "platform/file.h"
#include "platform/linux/affinity.h"
#include "platform/linux/description.h"
#include "platform/process.h"
#include "platform/write_queue.h"

namespace wharf::platform {
namespace {

constexpr size_t requests_max = 2;
alignas(4096) std::array<char, File::direct_zeros_max> zeros;  // never written, so it takes no memory

// Whether all were written whole. Nullopt if some may still be under way.
std::optional<bool> queue_zeros(aio_context_t context, int descriptor, std::span<const ByteRange> places) {
  std::array<iocb, requests_max> requests{};
  std::array<iocb*, requests_max> list{};
  for (size_t index = 0; index < places.size(); ++index) {
    iocb& request = *(list[index] = &requests[index]);
    request.aio_data = request.aio_nbytes = places[index].size;
    request.aio_lio_opcode = IOCB_CMD_PWRITE;
    request.aio_fildes = descriptor;
    request.aio_buf = reinterpret_cast<uintptr_t>(zeros.data());
    request.aio_offset = static_cast<int64_t>(places[index].offset);
  }
  long left = syscall(SYS_io_submit, context, places.size(), list.data());
  bool is_whole = left == std::ssize(places);
  for (io_event event{}; left > 0; --left) {
    if (uninterrupted([&] { return syscall(SYS_io_getevents, context, 1, 1, &event, nullptr); }) != 1)
      return std::nullopt;
    is_whole &= event.res == static_cast<int64_t>(event.data);
  }
  return is_whole;
}

}  // namespace

WriteQueue::WriteQueue() : made_in_(fork_count()) {
  if (!has_call_filter()) syscall(SYS_io_setup, requests_max, &context_);
}

bool WriteQueue::works() const {
  return context_ != 0 && made_in_ == fork_count() && !has_call_filter();
}

void WriteQueue::end() {
  if (works()) syscall(SYS_io_destroy, std::exchange(context_, 0));
}

bool File::try_sync_zeros_directly(std::span<const ByteRange> places, uint64_t guard_byte,
                                   WriteQueue* queue) const {
  INVARIANT(places.size() <= requests_max);
  for (const ByteRange range : places) INVARIANT(range.size <= zeros.size());
  const File own = with_own_sync();
  rlimit limit{};
  if (own.description_ == description_ || getrlimit(RLIMIT_FSIZE, &limit) != 0 ||
      places.back().end() > limit.rlim_cur ||
      fcntl(own.descriptor_, F_SETFL, fcntl(own.descriptor_, F_GETFL) | O_DIRECT) != 0 ||
      !own.try_lock(guard_byte, 1, LockKind::exclusive))
    return false;
  const auto write_each = [&] {
    for (const ByteRange range : places) own.write(range.offset, ByteSpan(zeros).first(range.size));
  };
  if (queue != nullptr && queue->works()) {
    const std::optional<bool> is_whole = queue_zeros(queue->context_, own.checked_descriptor(), places);
    if (!is_whole) queue->end();
    if (!is_whole.value_or(false)) return false;
  } else if (!succeeds(write_each)) {
    return false;
  }
  own.sync();
  return true;
}

}  // namespace wharf::platform
