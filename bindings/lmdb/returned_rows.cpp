#include "lmdb/returned_rows.h"

#include <sysexits.h>

#include <algorithm>

namespace wharf::lmdb {
namespace {

constexpr size_t unlisted_stretches_max = 4096;
constexpr size_t slots_min = 1 << 10;
constexpr size_t heap_slots_max = 1 << 20;  // 16 MiB, for half a million rows

uint64_t hash_of(uint64_t table, Bytes key) {
  return std::hash<Bytes>()(key) ^ table;
}

// As in LMDB, a key that may be of 16-bit words has an even address.
size_t key_offset(size_t value_bytes, size_t key_bytes) {
  return value_bytes + (key_bytes % 2 == 0 ? value_bytes % 2 : 0);
}

// Where the next small allocation would start.
const char* end_of(const Row& row) {
  const char* const end = row.key.data() + row.key.size();
  return end + -reinterpret_cast<uintptr_t>(end) % LastingMemory::alignment;
}

}  // namespace

Row ReturnedRows::row_after(const Header* header) {
  const char* value = reinterpret_cast<const char*>(header + 1);
  return {{value + key_offset(header->value_bytes, header->key_bytes), header->key_bytes},
          {value, header->value_bytes}};
}

void ReturnedRows::follow_walk(uint64_t table, Bytes stored_key) {
  const int order = std::clamp(stored_key.compare(walked_key_), -1, 1);
  const bool goes_on = table == walked_table_ && order != 0 && order != -walk_order_;
  if (!goes_on) list_stretches();
  if (walked_key_.size() != stored_key.size()) walked_key_.resize(stored_key.size());
  stored_key.copy(walked_key_.data(), stored_key.size());
  walked_table_ = table;
  walk_order_ = goes_on ? order : 0;
}

void ReturnedRows::list(const Header* header) {
  if (!make_room()) return;
  insert({hash_of(header->table, row_after(header).key), header});
  ++remembered_;
}

void ReturnedRows::list_stretches() {
  while (!unlisted_.empty()) {
    const Stretch stretch = unlisted_.back();
    unlisted_.pop_back();
    for (const char* next = stretch.begin; next != stretch.end;) {
      const auto* header = reinterpret_cast<const Header*>(next);
      list(header);
      next = end_of(row_after(header));
    }
  }
}

std::optional<Row> ReturnedRows::look_up(uint64_t table, Bytes key) const {
  if (is_parents_table()) return std::nullopt;
  const uint64_t hash = hash_of(table, key);
  for (size_t place = hash;; ++place) {
    const auto [found_hash, header] = slots_[place & (slots_.size() - 1)];
    if (header == nullptr) return std::nullopt;
    if (found_hash != hash || header->table != table) continue;
    if (const Row row = row_after(header); row.key == key) return row;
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
  const bool remember = remembers();
  const size_t header_bytes = remember ? sizeof(Header) : 0;
  const size_t bytes = header_bytes + key_offset(value_bytes, key.size()) + key.size();
  char* const start = memory_.allocate(bytes);
  char* const key_copy = start + bytes - key.size();
  key.copy(key_copy, key.size());
  const Row row{{key_copy, key.size()}, {start + header_bytes, value_bytes}};
  if (!remember) return row;
  const auto* header =
      new (start) Header{table, static_cast<uint32_t>(key.size()), static_cast<uint32_t>(value_bytes)};
  if (!unlisted_.empty() && unlisted_.back().end == start) {
    unlisted_.back().end = end_of(row);
  } else if (unlisted_.size() < unlisted_stretches_max) {
    unlisted_.push_back({start, end_of(row)});
  } else {
    list(header);
  }
  return row;
}

// It is remembered under another number than the table's, so that it is never taken for a whole row.
Bytes ReturnedRows::key_alone(uint64_t table, Bytes key) {
  const std::optional<Row> earlier = find(~table, key, key);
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
  unlisted_.clear();
  slots_ = {};
  table_.reset();
  cannot_grow_ = false;
  remembered_ = 0;
}

void ReturnedRows::clear() noexcept {
  check_unwritten();
  forget();
  links_.clear();
  memory_.clear();
}

}  // namespace wharf::lmdb
