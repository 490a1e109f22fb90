// One process's attachment to the shared state: the mapping, its incarnation and its slots.
#pragma once

#include <string>

#include "platform/file.h"
#include "shared/layout.h"

namespace wharf {

// Where a record or entry lies in the staging buffers, in units of 8 bytes.
using StagedAt = uint32_t;

class Region {
 public:
  // Maps `file`, which must have been sized with fixed_bytes. `locks` is a description of the main file
  // that is never mapped; a lock on an incarnation's byte of it proves that incarnation alive.
  Region(const platform::File& file, const platform::File& locks, const SessionHeader& header);

  static uint64_t fixed_bytes(const SessionHeader& header);
  // The lock bytes of a session's incarnations start here; the first is nobody's.
  static uint64_t lock_byte(Incarnation incarnation) { return (uint64_t{1} << 62) + incarnation; }

  SharedState& state() const { return *reinterpret_cast<SharedState*>(mapping_.data()); }
  SharedState* operator->() const { return &state(); }
  const SessionHeader& header() const { return header_; }
  const std::string& path() const { return locks_.path(); }

  AtomicPair& bucket(uint32_t page) const { return buckets_[page & (header_.index_buckets - 1)]; }

  MutableBytes upper_area() const;

  void incarnate();
  Incarnation incarnation() const { return incarnation_; }
  bool alive(Incarnation incarnation) const;

  // Calls `visit(value, slot)` for each slot of a live owner whose `word` is nonzero and is `wanted(value)`.
  template <class Wanted, class Visit>
  void for_each_live(Atomic<uint64_t> Slot::*word, Wanted wanted, Visit visit) const {
    for (uint32_t index = 0, count = state().slot_count.load(); index < count; ++index) {
      const Slot& slot = state().slots[index];
      // The word first: then an owner found dead is the one that wrote it, or a later one.
      const uint64_t value = (slot.*word).load();
      if (value != 0 && wanted(value) && alive(slot.owner.load())) visit(value, slot);
    }
  }

  // Hands out `bytes` of staging space for good, and returns its offset.
  uint64_t allocate_staging(uint64_t bytes) const;
  char* staging(StagedAt at) const { return staging_ + uint64_t{at} * 8; }

 private:
  const platform::File& file_;
  const platform::File& locks_;
  SessionHeader header_;
  platform::Mapping mapping_;
  AtomicPair* buckets_;
  char* staging_;
  Incarnation incarnation_ = 0;
};

// Owns one slot.
class OwnSlot {
 public:
  explicit OwnSlot(const Region& region);
  OwnSlot(const OwnSlot&) = delete;
  OwnSlot& operator=(const OwnSlot&) = delete;
  ~OwnSlot();

  uint32_t index() const { return index_; }
  Slot& operator*() const { return slot_; }
  Slot* operator->() const { return &slot_; }

 private:
  uint32_t index_;
  Slot& slot_;
};

// Keeps an announcement up for a scope.
class Announcement {
 public:
  Announcement(Atomic<uint64_t>& word, uint64_t target) : word_(word) { word_.store(target); }
  Announcement(const Announcement&) = delete;
  Announcement& operator=(const Announcement&) = delete;
  ~Announcement() { word_.store(0); }

 private:
  Atomic<uint64_t>& word_;
};

std::string program_of(const Slot& slot);

}  // namespace wharf
