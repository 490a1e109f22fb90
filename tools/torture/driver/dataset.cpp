#include "driver/dataset.h"

#include <fmt/format.h>

#include <cstring>
#include <stdexcept>

namespace torture {
namespace {

constexpr size_t number_digits = 8;
constexpr std::string_view table_prefix = "table-";

std::string encode_number(uint32_t number) {
  return fmt::format("{:08x}", number);
}

uint64_t decode_hex(std::string_view digits) {
  return std::stoull(std::string(digits), nullptr, 16);
}

}  // namespace

std::string table_name(uint32_t table) {
  return std::string(table_prefix) + encode_number(table);
}

uint32_t table_named(std::string_view name) {
  return decode_hex(name.substr(table_prefix.size()));
}

std::string encode_key(Key key) {
  const uint32_t number = number_of(key);
  const size_t padding_bytes = number % 13 == 0 ? number % 120 : number % 7;
  return encode_number(number).append(padding_bytes, static_cast<char>(number));
}

Key decode_key(uint32_t table, wharf::Bytes bytes) {
  const Key key = make_key(table, decode_hex(bytes.substr(0, number_digits)));
  if (encode_key(key) != bytes) throw std::runtime_error("read a key that nobody wrote");
  return key;
}

wharf::Range encode_range(Key first, Key last) {
  return {encode_number(number_of(first)), encode_number(number_of(last) + 1)};
}

Value digest(uint32_t table, std::optional<wharf::Bytes> bytes) {
  if (!bytes) return absent;
  if (table == counter_table && bytes->size() == sizeof(Value)) {
    Value count = 0;
    std::memcpy(&count, bytes->data(), sizeof count);
    return count;
  }
  return std::hash<wharf::Bytes>{}(*bytes) | 2;  // neither `absent` nor `unread`
}

std::string receipt_prefix(uint32_t round) {
  return encode_number(round);
}

std::string encode_receipt(uint32_t round, uint64_t attempt_id) {
  return fmt::format("{}{:016x}", receipt_prefix(round), attempt_id);
}

uint64_t decode_receipt(wharf::Bytes key) {
  return decode_hex(key.substr(number_digits));
}

}  // namespace torture
