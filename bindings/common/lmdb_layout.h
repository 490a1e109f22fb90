// How an LMDB environment is laid out in a Wharf database. The drop-in and `wharf dump` and `load` share it.
//
// Each of LMDB's databases is the table of that name, and the unnamed one is the table "". As in LMDB, that
// also has a key for each named one: its listing. One more table holds notes: what LMDB keeps and Wharf does
// not, such as each table's key order.
#pragma once

#include <bit>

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

// Whether this row of the table "" only lists a named database. `key` is as the caller sees it.
inline bool is_listing(Snapshot& snapshot, Bytes key, Bytes value) {
  return value.empty() && !key.empty() && key.size() <= limits::table_name_bytes_max &&
         key != notes_table_name && snapshot.find_table(key);
}

}  // namespace wharf::lmdb
