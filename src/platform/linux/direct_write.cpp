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

namespace wharf::platform {
namespace {

constexpr size_t requests_max = 2;
alignas(4096) std::array<char, File::direct_zeros_max> zeros;  // never written, so it takes no memory

// A thread's queue of asynchronous writes. To end one takes tens of milliseconds, so it lasts as long as the thread.
class WriteQueue {
 public:
  WriteQueue() {
    if (!has_call_filter()) syscall(SYS_io_setup, requests_max, &context_);
  }
  WriteQueue(const WriteQueue&) = delete;
  WriteQueue& operator=(const WriteQueue&) = delete;
  ~WriteQueue() { end(); }

  bool works() const { return context_ != 0 && made_in_ == fork_count() && !has_call_filter(); }

  // Whether all were written whole. None is under way when this returns.
  bool write_zeros(int descriptor, std::span<const ByteRange> places) {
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
    long left = syscall(SYS_io_submit, context_, places.size(), list.data());
    bool is_whole = left == std::ssize(places);
    for (io_event event{}; left > 0; --left) {
      if (uninterrupted([&] { return syscall(SYS_io_getevents, context_, 1, 1, &event, nullptr); }) != 1) {
        end();
        return false;
      }
      is_whole &= event.res == static_cast<int64_t>(event.data);
    }
    return is_whole;
  }

 private:
  void end() {  // it waits for the writes
    if (works()) syscall(SYS_io_destroy, std::exchange(context_, 0));
  }

  aio_context_t context_ = 0;
  uint64_t made_in_ = fork_count();
};

}  // namespace

// A plain direct write holds the file's lock until the disk has answered, and buffered writers wait for that.
bool File::try_sync_zeros_directly(std::span<const ByteRange> places, uint64_t guard_byte) const {
  INVARIANT(places.size() <= requests_max);
  for (const ByteRange range : places) INVARIANT(range.size <= zeros.size());
  const File own = with_own_sync();
  rlimit limit{};
  if (own.description_ == description_ || getrlimit(RLIMIT_FSIZE, &limit) != 0 ||
      places.back().end() > limit.rlim_cur ||
      fcntl(own.descriptor_, F_SETFL, fcntl(own.descriptor_, F_GETFL) | O_DIRECT) != 0 ||
      !own.try_lock(guard_byte, 1, LockKind::exclusive))
    return false;
  thread_local WriteQueue queue;
  const auto write_each = [&] {
    for (const ByteRange range : places) own.write(range.offset, ByteSpan(zeros).first(range.size));
  };
  if (queue.works() ? !queue.write_zeros(own.checked_descriptor(), places) : !succeeds(write_each))
    return false;
  own.sync();
  return true;
}

}  // namespace wharf::platform
