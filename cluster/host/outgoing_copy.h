// One snapshot on its way to one standby. A thread reads its parts ahead and at a pace, so that neither the relay's loop nor
// the writers wait for that reading.
#pragma once

#include <deque>
#include <functional>

#include "protocol/point.h"
#include "replica/copy_sender.h"
#include "shared/bell.h"

namespace wharf::cluster {

class OutgoingCopy {
 public:
  // The thread calls `ring` when a part is ready. A pace of 0 is none.
  OutgoingCopy(std::unique_ptr<replica::CopySender> sender, const replica::CopySince& since,
               size_t part_bytes, uint64_t bytes_per_second, std::function<void()> ring);
  OutgoingCopy(const OutgoingCopy&) = delete;
  OutgoingCopy& operator=(const OutgoingCopy&) = delete;
  ~OutgoingCopy();

  const replica::CopySource& source() const { return source_; }
  // The part that starts at that page, if it is ready. One that is asked for twice is read twice. Throws what the reading threw.
  std::optional<CopyPart> part_at(PageId first);
  std::optional<CopyPart> next_part();  // after the last that was taken

 private:
  void read_parts();
  std::optional<CopyPart> take_ready();
  bool has_work() const;

  const std::unique_ptr<replica::CopySender> sender_;
  const replica::CopySource source_ = sender_->source();
  const replica::CopySince since_;
  const size_t part_bytes_;
  const uint64_t bytes_per_second_;
  const std::function<void()> ring_;

  platform::Mutex mutex_;
  BellState changed_{};
  std::deque<CopyPart> ready_;
  std::optional<PageId> next_;  // to be read
  std::exception_ptr failure_;
  bool is_ending_ = false;
  platform::Thread thread_;
};

inline Point point_of(const replica::Place& place) {
  return {place.term, place.number, place.digest};
}

}  // namespace wharf::cluster
