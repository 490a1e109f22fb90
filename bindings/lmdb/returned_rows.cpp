#include "lmdb/returned_rows.h"

#include <sysexits.h>

#include <algorithm>

namespace wharf::lmdb {
namespace {

constexpr size_t slots_min = 1 << 10;
constexpr size_t heap_slots_max = 1 << 20;  // 16 MiB, for half a million rows

uint64_t hash_of(uint64_t table, Bytes key) {
  return std::hash<Bytes>()(key) ^ table;
}

// As in LMDB, a key that may be of 16-bit words has an even address.
size_t key_offset(size_t value_bytes, size_t key_bytes) {
  return value_bytes + (key_bytes % 2 == 0 ? value_bytes % 2 : 0);
}

}  // namespace

std::optional<Row> ReturnedRows::look_up(uint64_t table, Bytes key) const {
  if (is_parents_table()) return std::nullopt;
  const uint64_t hash = hash_of(table, key);
  for (size_t place = hash;; ++place) {
    const auto [found_hash, header] = slots_[place & (slots_.size() - 1)];
    if (header == nullptr) return std::nullopt;
    if (found_hash != hash || header->table != table) continue;
    const char* value = reinterpret_cast<const char*>(header + 1);
    const Row row{{value + key_offset(header->value_bytes, header->key_bytes), header->key_bytes},
                  {value, header->value_bytes}};
    if (row.key == key) return row;
  }
}

void ReturnedRows::insert(Slot slot) {
  size_t place = slot.hash;
  while (slots_[place & (slots_.size() - 1)].header != nullptr) ++place;
  slots_[place & (slots_.size() - 1)] = slot;
}

// One in a file stays shared after a fork, and comes to name copies that the child lacks.
bool ReturnedRows::is_parents_table() const {
  return table_ && table_.get_deleter().mapped && made_in_fork_ != fork_depth;
}

// A table that cannot grow keeps what it has. Replacing rows would leave a repeated scan with no hits at all.
bool ReturnedRows::make_room() {
  if (is_parents_table()) forget();
  if (2 * remembered_ < slots_.size()) return true;
  if (cannot_grow_) return false;
  const size_t count = std::max(slots_min, 2 * slots_.size()), bytes = count * sizeof(Slot);
  Block other =
      count > heap_slots_max ? blank_block_on_disk(folder_, bytes) : Block(new char[bytes](), {bytes, false});
  cannot_grow_ = !other;
  if (cannot_grow_) return false;
  table_.swap(other);
  made_in_fork_ = fork_depth;
  const std::span<Slot> old = std::exchange(slots_, {reinterpret_cast<Slot*>(table_.get()), count});
  for (const Slot& slot : old) {
    if (slot.header != nullptr) insert(slot);
  }
  return true;
}

Row ReturnedRows::add(uint64_t table, Bytes key, size_t value_bytes) {
  static_assert(sizeof(Header) % LastingMemory::large_alignment == 0);
  const bool remember = unchanging_ && memory_.outgrew_heap() && make_room();
  char* value =
      memory_.allocate((remember ? sizeof(Header) : 0) + key_offset(value_bytes, key.size()) + key.size());
  if (remember) {
    const auto* header =
        new (value) Header{table, static_cast<uint32_t>(key.size()), static_cast<uint32_t>(value_bytes)};
    value += sizeof(Header);
    insert({hash_of(table, key), header});
    ++remembered_;
  }
  char* const key_copy = value + key_offset(value_bytes, key.size());
  key.copy(key_copy, key.size());
  return {{key_copy, key.size()}, {value, value_bytes}};
}

// It is remembered under another number than the table's, so that it is never taken for a whole row.
Bytes ReturnedRows::key_alone(uint64_t table, Bytes key) {
  const std::optional<Row> earlier = find(~table, key);
  return hand_out(earlier ? *earlier : add(~table, key, 0)).key;
}

Bytes ReturnedRows::copy(Bytes bytes) {
  char* copy = memory_.allocate(bytes.size());
  bytes.copy(copy, bytes.size());
  return {copy, bytes.size()};
}

void ReturnedRows::forbid_writes(Bytes bytes) {
  watched_ = new (memory_.allocate(sizeof(Watched))) Watched{bytes, std::hash<Bytes>()(bytes), watched_};
}

void ReturnedRows::check_unwritten() noexcept {
  for (; watched_ != nullptr; watched_ = watched_->earlier) {
    if (std::hash<Bytes>()(watched_->bytes) == watched_->hash) continue;
    stop_program(EX_SOFTWARE,
                 "it has changed a value that a read transaction returned, and that cannot be stored. Use a "
                 "write transaction");
  }
}

void ReturnedRows::forget() noexcept {
  slots_ = {};
  table_.reset();
  cannot_grow_ = false;
  remembered_ = 0;
}

void ReturnedRows::clear() noexcept {
  check_unwritten();
  forget();
  memory_.clear();
}

}  // namespace wharf::lmdb
