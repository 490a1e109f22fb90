// How the record's keys and values are stored in the database.
#pragma once

#include <optional>
#include <string>

#include "record_format.h"
#include "support/random.h"
#include "wharf/wharf.h"

namespace torture {

using wharf::test::mix;
using wharf::test::Random;

inline constexpr uint32_t last_number = UINT32_MAX - 1;
inline constexpr const char* receipts_name = "receipts";

std::string table_name(uint32_t table);
uint32_t table_named(std::string_view name);

// Keys vary in length and sort by number.
std::string encode_key(Key key);
Key decode_key(uint32_t table, wharf::Bytes bytes);  // throws for bytes that no client wrote
wharf::Range encode_range(Key first, Key last);

// A counter's value, or a hash of any other.
Value digest(uint32_t table, std::optional<wharf::Bytes> bytes);

std::string receipt_prefix(uint32_t round);
std::string encode_receipt(uint32_t round, uint64_t attempt_id);
uint64_t decode_receipt(wharf::Bytes key);

}  // namespace torture
