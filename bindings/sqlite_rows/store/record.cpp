#include "sqlite_rows/store/record.h"

#include <array>
#include <bit>
#include <cmath>

namespace wharf::sqlite_rows {
namespace {

// Serial types.
constexpr uint64_t real_type = 7, zero_type = 8, one_type = 9, first_blob_type = 12, first_text_type = 13;
constexpr std::array<uint8_t, first_blob_type> fixed_sizes{0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0};

Bytes take(Bytes& from, uint64_t size) {
  if (size > from.size())
    throw Error(Errc::corrupt, "an index entry is not a record of SQLite's; run REINDEX");
  const Bytes taken = from.substr(0, size);
  from.remove_prefix(size);
  return taken;
}

// No size or type in a record needs the ninth byte, which has a form of its own.
uint64_t take_varint(Bytes& from) {
  for (uint64_t number = 0;;) {
    const auto byte = static_cast<uint8_t>(take(from, 1)[0]);
    number = number << 7 | (byte & 0x7f);
    if (byte < 0x80) return number;
  }
}

size_t varint_size(uint64_t number) {
  return (std::bit_width(number | 1) + 6) / 7;
}

void append_varint(std::string& to, uint64_t number) {
  for (size_t left = varint_size(number); left-- > 0;)
    to.push_back(static_cast<char>((number >> 7 * left & 0x7f) | (left != 0 ? 0x80 : 0)));
}

Value take_value(uint64_t type, Bytes& body) {
  if (type >= first_blob_type) {
    const Bytes bytes = take(body, (type - first_blob_type) / 2);
    return {.type = type % 2 != 0 ? SQLITE_TEXT : SQLITE_BLOB, .bytes = bytes.data(), .size = bytes.size()};
  }
  if (type == zero_type || type == one_type) return {.type = SQLITE_INTEGER, .integer = type == one_type};
  const Bytes bytes = take(body, fixed_sizes.at(type));
  if (bytes.empty()) return {.type = SQLITE_NULL};
  if (type == real_type) {
    const auto real = std::bit_cast<double>(big_endian(bytes));
    return {.type = std::isnan(real) ? SQLITE_NULL : SQLITE_FLOAT, .real = real};
  }
  const size_t unused_bits = 64 - 8 * bytes.size();
  return {.type = SQLITE_INTEGER,
          .integer = static_cast<int64_t>(big_endian(bytes) << unused_bits) >> unused_bits};
}

// Returns its serial type.
uint64_t append_scalar(std::string& body, const Value& value) {
  switch (value.type) {
    case SQLITE_FLOAT:
      append_big_endian(body, std::bit_cast<uint64_t>(value.real), sizeof(double));
      return real_type;
    case SQLITE_INTEGER: {
      if (value.integer == 0 || value.integer == 1) return zero_type + value.integer;
      const auto bits =
          static_cast<size_t>(std::bit_width<uint64_t>(value.integer < 0 ? ~value.integer : value.integer));
      uint64_t type = 1;
      while (bits >= 8 * size_t{fixed_sizes.at(type)}) ++type;
      append_big_endian(body, value.integer, fixed_sizes.at(type));
      return type;
    }
    default:
      return 0;
  }
}

}  // namespace

void append_big_endian(std::string& to, uint64_t number, size_t bytes) {
  while (bytes-- > 0) to.push_back(static_cast<char>(number >> 8 * bytes));
}

uint64_t big_endian(Bytes bytes) {
  uint64_t number = 0;
  for (const char byte : bytes) number = number << 8 | static_cast<uint8_t>(byte);
  return number;
}

void read_values(Bytes record, std::vector<Value>& values) {
  Bytes rest = record;
  Bytes types = take(record, take_varint(rest));
  take_varint(types);
  values.clear();
  while (!types.empty()) values.push_back(take_value(take_varint(types), record));
}

std::vector<Value> values_of(Bytes record) {
  std::vector<Value> values;
  read_values(record, values);
  return values;
}

void RecordWriter::start() {
  types_.clear();
  body_.clear();
}

void RecordWriter::add(const Value& value) {
  append_varint(types_, append_scalar(body_, value));
}

void RecordWriter::add_bytes(int type, size_t size) {
  append_varint(types_, 2 * size + (type == SQLITE_TEXT ? first_text_type : first_blob_type));
}

void RecordWriter::append_to(std::string& record) const {
  size_t header_size = types_.size() + 1;  // which counts its own bytes
  while (header_size < types_.size() + varint_size(header_size)) ++header_size;
  append_varint(record, header_size);
  record.append(types_).append(body_);
}

}  // namespace wharf::sqlite_rows
