// Reads and writes one record, with its entries in the indexes.
#pragma once

#include "records/catalogue.h"

namespace wharf::records {

using Values = std::vector<Value>;

struct Stored {
  std::string key;
  Values values;
};

double unix_seconds();
bool is_expired(const Schema& schema, const Values& values);

std::string key_of(const Values& values, const std::vector<size_t>& columns);
Values decode_record(const Schema& schema, Bytes key, Bytes row);
std::optional<Stored> read_record(Snapshot& snapshot, const Layout& layout,
                                  std::string key);  // expired or not
// The record that an index's entry leads to, if they match.
std::optional<Stored> try_follow_entry(Snapshot& snapshot, const Layout& layout, const Index& index,
                                       Row entry);
Stored follow_entry(Snapshot& snapshot, const Layout& layout, const Index& index, Row entry);

// Puts `now` in the place of `old`. Either may be null, and their keys may differ. An expired record that is in the
// way is erased, and any other is Errc::constraint. `key_is_free` spares a read. It does all of this or nothing.
void replace_record(Transaction& transaction, const Layout& layout, const Stored* old, const Stored* now,
                    bool key_is_free = false);

// Adds a record that exists to an index that is being built. It may be there already.
void enter_record(Transaction& transaction, const Layout& layout, size_t index, const Stored& record);

}  // namespace wharf::records
