// A slot's own buffer in shared memory, where its records wait to become durable. It is a ring that only
// the slot's owner writes. Were it shared, a displaced committer could overwrite the winner's record.
#pragma once

#include <deque>
#include <optional>

#include "shared/region.h"

namespace wharf {

class Staging {
 public:
  Staging(const Region& region, Slot& slot);

  Staging(const Staging&) = delete;
  Staging& operator=(const Staging&) = delete;
  ~Staging() { give_back_outgrown(); }

  // Gives back the memory of the buffers that have had no record since `durable`, which is a durable position: those of
  // free slots, and the large ones of the dead and of this handle.
  static void give_back_idle(const Region& region, LogPosition durable);
  static bool is_large(const Region& region, const Slot& slot);

  // Where a record of `bytes` can go, or nullopt until blocking() is durable. If the buffer is too small, it
  // takes a free slot's or a new one.
  std::optional<StagedAt> find_room(uint32_t bytes, Room room);
  LogPosition blocking() const { return pending_.front().end; }
  // Instead of waiting for that: takes a buffer of twice the size. False if it should not, or cannot.
  bool widen(uint64_t bytes_max);

  // Keeps the bytes from being reused until `end` is durable.
  void keep(StagedAt at, uint32_t bytes, LogPosition end);
  void forget_last() noexcept;  // for a record that was not ordered after all

 private:
  struct Pending {
    uint64_t begin_offset;
    uint64_t end_offset;
    LogPosition end;
  };

  void inherit(uint64_t word);  // of Slot::staging
  bool trade_with_free_slot(uint32_t bytes);
  void give_back_outgrown() noexcept;
  void hold_buffer();
  void grow(uint32_t bytes);

  const Region& region_;
  Slot& slot_;
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
  std::deque<Pending> pending_;
  std::vector<Pending> outgrown_;  // whole buffers
};

}  // namespace wharf
