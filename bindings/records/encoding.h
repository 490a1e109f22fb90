// Values as bytes. docs/guide/records.md gives the format.
#pragma once

#include "wharf/records.h"

namespace wharf::records {

// In a key, values sort as their bytes do, with null first, and none is the start of another.
void append_to_key(std::string& key, const Value& value);
void append_to_row(std::string& row, const Value& value);

// The first key after all that start with `values`, which holds at least one. There is one, since no tag is 0xFF.
inline std::string key_past(Bytes values) {
  return Range::prefix(values).end.value();
}

// Takes one value of either form from the front. Errc::corrupt if there is none.
Value take_value(Bytes& bytes);

[[noreturn]] void fail_undecodable();

template <class Wanted>
Wanted take(Bytes& bytes) {
  Value value = take_value(bytes);
  if (!std::holds_alternative<Wanted>(value)) fail_undecodable();
  return std::get<Wanted>(std::move(value));
}

inline Type type_of(const Value& value) {
  return static_cast<Type>(value.index());
}

}  // namespace wharf::records
