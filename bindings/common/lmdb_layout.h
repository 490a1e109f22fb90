// How an LMDB environment is laid out in a Wharf database. The drop-in and `wharf dump` and `load` share it.
//
// Each of LMDB's databases is the table of that name, and the unnamed one is the table "". As in LMDB, that
// also has a key for each named one: its listing. One more table holds notes: what LMDB keeps and Wharf does
// not, such as each table's key order.
#pragma once

#include <bit>
#include <cstring>

#include "wharf/wharf.h"

namespace wharf::lmdb {

inline constexpr Bytes notes_table_name = "__lmdb__";

// A key order is 0 or some of these, which are MDB_REVERSEKEY and MDB_INTEGERKEY. Both compare keys from the
// last byte, on a little-endian machine. So under either, keys are stored reversed.
inline constexpr unsigned reverse_order = 0x02;
inline constexpr unsigned integer_order = 0x08;
inline constexpr unsigned order_flags = reverse_order | integer_order;
static_assert(std::endian::native == std::endian::little);

// Turns a caller's key into the one that is stored, or back again.
class StoredKey {
 public:
  StoredKey(Bytes key, bool reversed) : bytes_(key) {
    if (reversed) bytes_ = reversed_.assign(key.rbegin(), key.rend());
  }
  StoredKey(const StoredKey&) = delete;
  StoredKey& operator=(const StoredKey&) = delete;

  operator Bytes() const { return bytes_; }

 private:
  std::string reversed_;
  Bytes bytes_;
};

inline std::string order_key(Bytes table_name) {
  return "order of " + std::string(table_name);
}

inline unsigned read_order(Snapshot& snapshot, Bytes table_name) {
  const std::optional<Table> notes = snapshot.find_table(notes_table_name);
  const std::optional<Bytes> order = notes ? snapshot.peek(*notes, order_key(table_name)) : std::nullopt;
  return order && !order->empty() ? order->front() & order_flags : 0;
}

// Byte order needs no note, so a database that LMDB has nothing to do with gets no table of notes.
inline void save_order(Transaction& transaction, Bytes table_name, unsigned order) {
  if (order != 0) {
    transaction.put(transaction.create_table(notes_table_name), order_key(table_name),
                    std::string(1, static_cast<char>(order)));
  } else if (const std::optional<Table> notes = transaction.find_table(notes_table_name)) {
    transaction.erase(*notes, order_key(table_name));
  }
}

// Each table that has been one of LMDB's databases has this note, which outlasts a drop by Wharf's own APIs.
inline constexpr Bytes space_key_prefix = "space of ";
inline std::string space_key(Bytes table_name) {
  return std::string(space_key_prefix).append(table_name);
}

inline std::string rows_key(Bytes table_name) {
  return "rows of " + std::string(table_name);
}

// For whoever changes a table behind the drop-in's back, so that it measures the table again.
inline void forget_space(Transaction& transaction, Bytes table_name) {
  if (const std::optional<Table> notes = transaction.find_table(notes_table_name)) {
    transaction.put(*notes, space_key(table_name), "");
  }
}

// Its value is LMDB's id of the last transaction. Once it is there, the engine adds one at each commit that leaves it alone.
inline constexpr Bytes commit_count_key = "commits";

inline bool can_name_database(Bytes name) {
  return !name.empty() && name.size() <= limits::table_name_bytes_max && name != notes_table_name;
}

// Whether this looks like the real LMDB's listing of a named database, which mdb_dump gives as a plain row.
inline bool is_database_record(Bytes key, Bytes value) {
  struct {
    uint32_t padding;
    uint16_t flags, depth;
    uint64_t branch_pages, leaf_pages, overflow_pages, rows, root;
  } record{};
  if (value.size() != sizeof record || !can_name_database(key)) return false;
  std::memcpy(&record, value.data(), sizeof record);
  if (record.padding != 0 || record.flags >= 0x80 || record.depth > 64) return false;
  return record.depth == 0 ? record.root == UINT64_MAX : record.leaf_pages != 0 && record.rows != 0;
}

inline bool has_form_of_listing(Bytes key, Bytes value) {
  return value.empty() ? can_name_database(key) : is_database_record(key, value);
}

// Whether Wharf's own APIs have dropped a named database, which leaves its listing and its notes behind.
inline bool is_left_over(Snapshot& snapshot, Bytes name) {
  if (!can_name_database(name) || snapshot.find_table(name)) return false;
  const std::optional<Table> notes = snapshot.find_table(notes_table_name);
  return notes && snapshot.peek(*notes, space_key(name));
}

// Whether this row of the table "" only lists a named database, or a left-over one. `key` is as the caller
// sees it.
inline bool is_listing(Snapshot& snapshot, Bytes key, Bytes value) {
  return has_form_of_listing(key, value) && (!value.empty() || snapshot.find_table(notes_table_name)) &&
         (snapshot.find_table(key) || is_left_over(snapshot, key));
}

// Removes the listing and the notes of a table that is dropped.
inline void forget_table(Transaction& transaction, Bytes name) {
  if (const std::optional<Table> unnamed = transaction.find_table("")) {
    const StoredKey key(name, read_order(transaction, "") != 0);
    const std::optional<std::string> value = transaction.get(*unnamed, key);
    if (value && is_listing(transaction, name, *value)) transaction.erase(*unnamed, key);
    forget_space(transaction, "");
  }
  save_order(transaction, name, 0);
  if (const std::optional<Table> notes = transaction.find_table(notes_table_name)) {
    transaction.erase(*notes, space_key(name));
    transaction.erase(*notes, rows_key(name));
  }
}

// The stored keys that would list those of the tables which are not listed yet, such as a Wharf program's.
inline std::vector<std::string> missing_listings(Snapshot& snapshot, Table unnamed,
                                                 const std::vector<std::string>& names) {
  const bool reversed = read_order(snapshot, "") != 0;
  std::vector<std::string> missing;
  for (const std::string& name : names) {
    const StoredKey key(name, reversed);
    if (can_name_database(name) && !snapshot.peek(unnamed, key)) missing.emplace_back(key);
  }
  return missing;
}

}  // namespace wharf::lmdb
