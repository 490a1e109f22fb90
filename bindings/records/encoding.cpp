#include "records/encoding.h"

#include <bit>

namespace wharf::records {
namespace {

enum Tag : char {
  null_tag = 0,
  ended_text = 1,
  ended_blob = 2,
  counted_text = 3,
  counted_blob = 4,
  real_tag = 5,
  zero_tag = 0x18,  // an integer of n bytes has this plus n, or less n if it is negative
};

constexpr uint64_t sign_bit = uint64_t{1} << 63;
constexpr Bytes escaped_zero{"\0\xFF", 2}, ending{"\0\1", 2};

void append_big_endian(std::string& to, uint64_t bits, int bytes) {
  while (bytes-- > 0) to += static_cast<char>(bits >> (8 * bytes));
}

void append_integer(std::string& to, int64_t number) {
  const auto bytes =
      static_cast<int>(std::bit_width(static_cast<uint64_t>(number < 0 ? ~number | 1 : number)) + 7) / 8;
  to += static_cast<char>(zero_tag + (number < 0 ? -bytes : bytes));
  append_big_endian(to, number, bytes);
}

void append_real(std::string& to, double number) {
  const auto bits = std::bit_cast<uint64_t>(number);
  to.push_back(real_tag);
  append_big_endian(to, (bits & sign_bit) != 0 ? ~bits : bits | sign_bit, 8);
}

void append_ended(std::string& to, Tag tag, Bytes bytes) {
  to.push_back(tag);
  for (size_t zero = 0; (zero = bytes.find('\0')) != Bytes::npos; bytes.remove_prefix(zero + 1))
    to.append(bytes.substr(0, zero)).append(escaped_zero);
  to.append(bytes).append(ending);
}

void append_counted(std::string& to, Tag tag, Bytes bytes) {
  to.push_back(tag);
  append_integer(to, std::ssize(bytes));
  to += bytes;
}

Bytes take_bytes(Bytes& from, size_t count) {
  if (count > from.size()) fail_undecodable();
  const Bytes taken = from.substr(0, count);
  from.remove_prefix(count);
  return taken;
}

uint64_t take_big_endian(Bytes& from, int bytes, uint64_t bits = 0) {
  for (const char byte : take_bytes(from, bytes)) bits = bits << 8 | static_cast<uint8_t>(byte);
  return bits;
}

int64_t take_integer(Bytes& from, char tag) {
  const int bytes = tag - zero_tag;
  if (std::abs(bytes) > 8) fail_undecodable();
  return static_cast<int64_t>(take_big_endian(from, std::abs(bytes), bytes < 0 ? UINT64_MAX : 0));
}

std::string take_counted(Bytes& from) {
  const int64_t count = take_integer(from, take_bytes(from, 1)[0]);
  return std::string(take_bytes(from, count));
}

std::string take_ended(Bytes& from) {
  for (std::string bytes;; bytes += '\0') {
    bytes += take_bytes(from, from.find('\0'));
    const Bytes mark = take_bytes(from, 2);
    if (mark == ending) return bytes;
    if (mark != escaped_zero) fail_undecodable();
  }
}

}  // namespace

void fail_undecodable() {
  throw Error(
      Errc::corrupt,
      "a row of a table whose name starts with \"records/\" does not fit its definition; write to those "
      "tables only through the calls for records");
}

void append_to_key(std::string& key, const Value& value) {
  switch (type_of(value)) {
    case Type::null:
      return key.push_back(null_tag);
    case Type::integer:
      return append_integer(key, std::get<int64_t>(value));
    case Type::real:
      return append_real(key, std::get<double>(value) + 0.0);  // which makes -0 the same as 0
    case Type::text:
      return append_ended(key, ended_text, std::get<std::string>(value));
    case Type::blob:
      return append_ended(key, ended_blob, std::get<Blob>(value).bytes);
  }
}

void append_to_row(std::string& row, const Value& value) {
  if (const auto* text = std::get_if<std::string>(&value)) return append_counted(row, counted_text, *text);
  if (const auto* blob = std::get_if<Blob>(&value)) return append_counted(row, counted_blob, blob->bytes);
  if (const auto* real = std::get_if<double>(&value)) return append_real(row, *real);
  append_to_key(row, value);
}

Value take_value(Bytes& bytes) {
  switch (const char tag = take_bytes(bytes, 1)[0]) {
    case null_tag:
      return {};
    case ended_text:
      return take_ended(bytes);
    case ended_blob:
      return Blob{take_ended(bytes)};
    case counted_text:
      return take_counted(bytes);
    case counted_blob:
      return Blob{take_counted(bytes)};
    case real_tag: {
      const uint64_t bits = take_big_endian(bytes, 8);
      return std::bit_cast<double>((bits & sign_bit) != 0 ? bits ^ sign_bit : ~bits);
    }
    default:
      return take_integer(bytes, tag);
  }
}

}  // namespace wharf::records
