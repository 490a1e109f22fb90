// Zeroes the log ahead of its head, on a thread of its own, so that commits seldom wait for zeros (log/segment_space.h).
//
// The *lead* is how much is zeroed past the head. The filler aims at twice what the session has logged, so a short session
// writes few zeros, and at three segments at most. Each step slows a flush or two. Committers soon make that up, but a queue
// grows behind several in a row. So the longer the lead, the longer the pause, and the filler settles at the log's own pace.
#pragma once

#include "log/segments.h"
#include "platform/write_queue.h"
#include "shared/worker.h"

namespace wharf {

// Thread-safe.
class SegmentFiller {
 public:
  SegmentFiller(const Region& region, const Segments& segments);

  void after_commit() noexcept;  // starts the thread's work, if that is due and nobody else is at it
  // For work that logs faster than the thread zeroes. It writes zeros itself until the lead is most of a segment, or
  // others' commits would find none left, and wait.
  void keep_lead() const;
  void stop() noexcept { worker_.stop(); }

  // Returns the pause before the next step, or nullopt if there is nothing to zero or another is doing it. For one thread.
  std::optional<platform::Nanos> step();

 private:
  struct Outlook {
    LogPosition head;
    uint64_t lead = 0;
    std::optional<uint32_t> segment;  // to go on with, if the lead is too short
  };
  Outlook look() const;
  void put_off_next_look(const Outlook& outlook) const;

  const Region& region_;
  const Segments& segments_;
  platform::Atomic<uint32_t> is_wanted_{};
  std::optional<platform::WriteQueue> queue_;  // while it has work
  Worker worker_;
};

}  // namespace wharf
