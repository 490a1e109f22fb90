// Group commit. Whoever waits for durability while nobody is flushing writes and syncs every ordered
// record, its own and the others'.
//
// A flusher may be displaced and write late. That is harmless: it writes the very bytes that the others
// write at those offsets, and it has announced the segment, which is therefore not reused.
#pragma once

#include "log/log.h"
#include "shared/deadline.h"

namespace wharf {

class Flusher {
 public:
  Flusher(const Log& log, const OwnSlot& slot);

  // Returns once `position` is durable. Throws Errc::busy or Errc::interrupted at the deadline, and
  // passes on the error of a flush of its own.
  void await(LogPosition position, const Deadline& deadline);

 private:
  struct Piece {
    RecordHeader header;
    StagedAt staged;
  };

  bool stand_by(uint32_t round, uint32_t signal);
  bool try_flush(platform::Nanos patience);
  void gather();
  void flush();
  bool list_records(LogPosition from, Head head);
  bool write_generation(LogPosition from, std::span<const Piece> pieces);
  void sync();
  void wake_waiters(uint32_t round, bool everyone);

  const Log& log_;
  const Region& region_;
  Slot& slot_;
  Lease turn_;
  std::vector<Piece> pieces_;
  Buffer buffer_;
  LogPosition named_horizon_{};  // the highest in the segment headers of this flush
};

// Sleeps until the durable position is above `position`, or for at most `longest`.
void await_flush_past(const Region& region, LogPosition position, platform::Nanos longest);

}  // namespace wharf
