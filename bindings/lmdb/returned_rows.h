// The copies of rows that one transaction has returned to its caller.
//
// Some programs keep one read transaction for days and read the same rows again and again. So once the
// copies outgrow the heap, a read transaction remembers where they are, and returns the same copy again.
// Listing a copy in the hash table costs more than the rest of a scan. So that is put off for as long as the keys keep rising
// or keep falling, since none of them can then be a repeat.
#pragma once

#include <atomic>

#include "lmdb/lasting_memory.h"
#include "wharf/wharf.h"

namespace wharf::lmdb {

// One more in a forked child than in its parent, once any transaction has begun.
inline std::atomic<uint64_t> fork_depth = 0;

class ReturnedRows {
 public:
  ReturnedRows(const std::filesystem::path& folder, bool unchanging)
      : folder_(folder), memory_(folder, !unchanging), links_(folder, true), unchanging_(unchanging) {}
  ReturnedRows(const ReturnedRows&) = delete;
  ReturnedRows& operator=(const ReturnedRows&) = delete;
  ~ReturnedRows() { check_unwritten(); }

  // An earlier copy of the row, if one is remembered. Call it before each `add`.
  std::optional<Row> find(uint64_t table, Bytes key, Bytes stored_key) {
    if (!remembers()) return std::nullopt;
    follow_walk(table, stored_key);
    return slots_.empty() ? std::nullopt : look_up(table, key);
  }

  // Copies the key, and leaves room for a value that the caller fills in at once.
  Row add(uint64_t table, Bytes key, size_t value_bytes);
  // A lasting copy of the key, for a caller that wants no value.
  Bytes key_alone(uint64_t table, Bytes key);
  Bytes copy(Bytes bytes);
  char* allocate(size_t bytes) { return memory_.allocate(bytes); }
  // For what holds pointers. It stays off the disk for as long as it can, since a page that is lost there means a crash.
  char* allocate_linked(size_t bytes) { return (memory_.outgrew_heap() ? links_ : memory_).allocate(bytes); }
  void check_filled() { memory_.check_filled(); }
  void check_kept() {
    memory_.check_kept();
    links_.check_kept();
  }
  // Returns the row, which will outlast `clear` for a while if it is among the last.
  Row hand_out(Row row) {
    memory_.note_returned(row.key.data());
    memory_.note_returned(row.value.data());
    return row;
  }

  // Has `clear` stop the program if it has written to these bytes, which on LMDB would have stored them.
  void forbid_writes(Bytes bytes);

  void stop_sharing() noexcept {
    memory_.stop_sharing();
    links_.stop_sharing();
  }
  // Forgets where the copies are. They stay good.
  void forget() noexcept;
  void clear() noexcept;

 private:
  // In memory a copy is this header, if it is remembered, then the value, then the key.
  struct Header {
    uint64_t table;
    uint32_t key_bytes;
    uint32_t value_bytes;
  };
  struct Slot {
    uint64_t hash = 0;
    const Header* header = nullptr;
  };
  // Copies that lie one after another.
  struct Stretch {
    const char* begin;
    const char* end;
  };
  struct Watched {
    Bytes bytes;
    size_t hash;
    const Watched* earlier;
  };

  static Row row_after(const Header* header);
  bool remembers() const { return unchanging_ && memory_.outgrew_heap(); }
  void follow_walk(uint64_t table, Bytes stored_key);
  void list(const Header* header);
  void list_stretches();
  void check_unwritten() noexcept;
  std::optional<Row> look_up(uint64_t table, Bytes key) const;
  bool is_parents_table() const;
  bool make_room();
  void insert(Slot slot);

  const std::filesystem::path& folder_;
  LastingMemory memory_;
  LastingMemory links_;
  bool unchanging_;
  std::span<Slot> slots_;  // a hash table with linear probing
  Block table_;            // which holds it
  uint64_t made_in_fork_ = 0;
  bool cannot_grow_ = false;
  size_t remembered_ = 0;
  std::vector<Stretch> unlisted_;  // of the current walk
  uint64_t walked_table_ = 0;
  std::string walked_key_;
  int walk_order_ = 0;                // of its last key to the one before, or 0 if it has had only one
  const Watched* watched_ = nullptr;  // a list in memory_
};

}  // namespace wharf::lmdb
