// The rows that the drop-in keeps in the table of notes, besides the key orders.
#pragma once

#include <algorithm>
#include <cstring>

#include "common/lmdb_layout.h"

namespace wharf::lmdb {

// A row whose value is the bytes of a `Value`.
template <class Value>
struct Note {
  std::optional<Value> read(Snapshot& snapshot) const {
    const std::optional<Table> notes = snapshot.find_table(notes_table_name);
    const std::optional<Bytes> bytes = notes ? snapshot.peek(*notes, key) : std::nullopt;
    if (!bytes || bytes->size() != sizeof(Value)) return std::nullopt;
    Value value;
    std::memcpy(&value, bytes->data(), sizeof value);
    return value;
  }
  void write(Transaction& transaction, const Value& value) const {
    transaction.put(transaction.create_table(notes_table_name), key,
                    {reinterpret_cast<const char*>(&value), sizeof value});
  }

  Bytes key;
};

inline constexpr Note<uint64_t> commit_count_note{commit_count_key};
inline constexpr Note<int64_t> commit_time_note{"time"};    // of the last, in nanoseconds since 1970
inline constexpr Note<uint64_t> map_size_note{"map size"};  // the largest that a writer has had

// Whether there is no named database, and no row in the unnamed one.
inline bool holds_nothing(Snapshot& snapshot) {
  const std::optional<Table> unnamed = snapshot.find_table("");
  return !(unnamed && snapshot.scan(*unnamed).first()) &&
         std::ranges::all_of(snapshot.table_names(),
                             [](Bytes name) { return name.empty() || name == notes_table_name; });
}

// Until the count is begun the position stands in for it, since that too moves with every commit.
inline uint64_t last_transaction_id(Snapshot& snapshot) {
  if (const std::optional<uint64_t> count = commit_count_note.read(snapshot)) return *count;
  return holds_nothing(snapshot) ? 0 : snapshot.position();
}

}  // namespace wharf::lmdb
