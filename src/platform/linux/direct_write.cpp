#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "base/fail.h"
#include "base/hooks.h"
#include "platform/file.h"
#include "platform/linux/affinity.h"
#include "platform/linux/description.h"
#include "platform/process.h"
#include "platform/write_queue.h"

namespace wharf::platform {
namespace {

constexpr size_t requests_max = 2;
alignas(4096) std::array<char, File::direct_zeros_max> zeros;  // never written, so it takes no memory

struct Outcome {
  int error = 0;  // none if all were written whole
  bool is_under_way = false;
};

Outcome queue_zeros(aio_context_t context, int descriptor, std::span<const ByteRange> places) {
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
  int error = left < 0 ? errno : left < std::ssize(places) ? EAGAIN : 0;
  reached("zeros.queued");
  for (io_event event{}; left > 0; --left) {
    if (uninterrupted([&] { return syscall(SYS_io_getevents, context, 1, 1, &event, nullptr); }) != 1)
      return {.error = errno, .is_under_way = true};
    if (event.res != static_cast<int64_t>(event.data))
      error = event.res < 0 ? static_cast<int>(-event.res) : EIO;
  }
  return {.error = error};
}

}  // namespace

WriteQueue::WriteQueue(const ErrorLog& errors) : made_in_(fork_count()) {
  if (has_call_filter() || syscall(SYS_io_setup, requests_max, &context_) == 0) return;
  const std::string cause = std::generic_category().message(errno);
  errors.record("disk.queue", concat("the system refuses a queue for writes (", cause,
                                     "), so commits are slower while the log grows; see fs.aio-max-nr"));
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
    const Outcome outcome = queue_zeros(queue->context_, own.checked_descriptor(), places);
    // A filter of system calls may have come meanwhile. The guard then goes with the kernel's last reference to the file.
    if (outcome.is_under_way) {
      own.description_->spare_locks();
      queue->end();
      fail_on_disk("disk.write", outcome.error, "wait for a write");
    }
    if (outcome.error != 0) return succeeds([&] { fail_on_disk("disk.write", outcome.error, "write"); });
  } else if (!succeeds(write_each)) {
    return false;
  }
  own.sync();
  return true;
}

}  // namespace wharf::platform
