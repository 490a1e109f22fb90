// Whole groups of pages that were built aside, on their way to the main file (checkpoint/placer.h). A thread places one
// piece's worth while the caller builds the next.
#pragma once

#include "handle/handle.h"
#include "txn/spare_buffers.h"

namespace wharf::txn {

// The trees of one bulk load share one, so its memory does not grow with their number. Keep it on the heap, since a
// library of fibers may swap the caller's stack out from under the thread.
class ImageQueue {
 public:
  struct Caller {
    std::function<Deadline()> deadline;              // for one step, from now
    uint64_t bytes_to_come;                          // in pages that it owns, and has yet to fill
    std::function<void(PageId, ByteSpan)> log_body;  // for each page that cannot be placed
  };

  ImageQueue(Handle& handle, SpareBuffers& spares)
      : handle_(handle), spares_(spares), grid_(grid_of(handle.log().region())) {}
  ~ImageQueue();

  const Grid& grid() const { return grid_; }
  bool is_open() const { return !has_failed_ && Placer::may_place(handle_.log().region()); }
  Buffer blank_pages();  // for one group

  void add(NewImage image, const Caller& caller);
  void finish(const Caller& caller);  // afterwards every page is placed, or has been given to `log_body`
  // Forgets what is queued, and waits for the thread. Call it before any of those pages can go to another owner.
  void discard() noexcept;

 private:
  void send(const Caller& caller, bool in_background);
  void collect(const Caller& caller);

  Handle& handle_;
  SpareBuffers& spares_;
  Grid grid_;
  bool has_failed_ = false;
  std::vector<NewImage> queued_;
  std::vector<Buffer> emptied_;
  // These are the thread's, while there is one.
  std::unique_ptr<Placer> placer_;
  std::vector<NewImage> sent_;
  bool sending_failed_ = false;
  std::optional<platform::Thread> thread_;
};

}  // namespace wharf::txn
