// The rows that the drop-in keeps in the table of notes, besides the key orders.
#pragma once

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

}  // namespace wharf::lmdb
