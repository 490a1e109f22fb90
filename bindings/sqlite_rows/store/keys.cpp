#include "sqlite_rows/store/keys.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace wharf::sqlite_rows {
namespace {

// A field's first byte. All bytes of a descending field are inverted, so its tag is above 0x7f.
enum Tag : uint8_t {
  null_tag = 0x05,
  below_integers_tag = 0x0f,
  minus_one_tag = 0x18,  // less the count of the bytes that follow
  zero_tag = 0x19,       // plus the count
  above_integers_tag = 0x22,
  text_tag = 0x30,
  blob_tag = 0x31,
};
constexpr char whole = 0, has_fraction = 1;   // after a number's floor
constexpr char ending = 1, escaped = '\xff';  // after a zero byte in a string
constexpr uint64_t sign_bit = uint64_t{1} << 63;

void append_integer(std::string& key, int64_t integer) {
  const size_t size = (std::bit_width<uint64_t>(integer < 0 ? ~integer : integer) + 7) / 8;
  key.push_back(static_cast<char>(integer < 0 ? minus_one_tag - size : zero_tag + size));
  append_big_endian(key, integer, size);
}

// It begins with its floor, so that 2 and 2.0 are one key, and integers keep all their bits.
void append_real(std::string& key, double real) {
  if (real < -0x1p63 || real >= 0x1p63) {
    key.push_back(static_cast<char>(real < 0 ? below_integers_tag : above_integers_tag));
  } else {
    append_integer(key, static_cast<int64_t>(std::floor(real)));
    key.push_back(std::floor(real) == real ? whole : has_fraction);
    if (key.back() == whole) return;
  }
  const auto bits = std::bit_cast<uint64_t>(real);
  append_big_endian(key, real < 0 ? ~bits : bits | sign_bit, sizeof bits);
}

void append_string(std::string& key, const Value& value, RowsCollation collation) {
  Bytes bytes(value.bytes, value.size);
  if (collation == ROWS_RTRIM) bytes = bytes.substr(0, bytes.find_last_not_of(' ') + 1);
  // Past a zero byte, NOCASE compares only the lengths.
  const Bytes compared = collation == ROWS_NOCASE ? bytes.substr(0, bytes.find('\0')) : bytes;
  key.push_back(static_cast<char>(value.type == SQLITE_TEXT ? text_tag : blob_tag));
  const size_t start = key.size();
  Bytes rest = compared;
  for (size_t zero = 0; (zero = rest.find('\0')) != Bytes::npos; rest.remove_prefix(zero + 1))
    key.append(rest.substr(0, zero + 1)).push_back(escaped);
  key.append(rest);
  if (collation == ROWS_NOCASE) {
    for (char& byte : std::span(key).subspan(start))
      byte = byte >= 'A' && byte <= 'Z' ? static_cast<char>(byte | 0x20) : byte;
  }
  for (size_t left = bytes.size() - compared.size() + value.zeros; left > 0; --left)
    key.append({'\0', escaped});
  key.push_back('\0');
  key.push_back(ending);
}

void append_field(std::string& key, const Value& value, const RowsField& field) {
  const size_t start = key.size();
  switch (value.type) {
    case SQLITE_NULL:
      key.push_back(null_tag);
      break;
    case SQLITE_INTEGER:
      append_integer(key, value.integer);
      key.push_back(whole);
      break;
    case SQLITE_FLOAT:
      append_real(key, value.real);
      break;
    default:
      append_string(key, value, value.type == SQLITE_TEXT ? field.collation : ROWS_BINARY);
  }
  if (field.is_descending != 0) {
    for (char& byte : std::span(key).subspan(start)) byte = static_cast<char>(~byte);
  }
}

class KeyReader {
 public:
  explicit KeyReader(Bytes key) : rest_(key) {}
  bool is_done() const { return rest_.empty(); }

  uint8_t tag() {
    inverted_ = !rest_.empty() && static_cast<uint8_t>(rest_[0]) > 0x7f ? 0xff : 0;
    return byte();
  }

  int64_t integer(uint8_t tag) {
    if (tag <= below_integers_tag || tag >= above_integers_tag) fail();
    return static_cast<int64_t>(tag < zero_tag ? number(minus_one_tag - tag, UINT64_MAX)
                                               : number(tag - zero_tag));
  }

  void copy_field(RecordWriter& record) {
    const uint8_t kind = tag();
    if (kind == null_tag) return record.add({.type = SQLITE_NULL});
    if (kind == text_tag || kind == blob_tag)
      return record.add_bytes(kind == text_tag ? SQLITE_TEXT : SQLITE_BLOB, copy_string(record.body()));
    if (kind != below_integers_tag && kind != above_integers_tag) {
      const int64_t floor = integer(kind);
      if (byte() == whole) return record.add({.type = SQLITE_INTEGER, .integer = floor});
    }
    const uint64_t bits = number(sizeof(double));
    record.add({.type = SQLITE_FLOAT,
                .real = std::bit_cast<double>((bits & sign_bit) != 0 ? bits ^ sign_bit : ~bits)});
  }

 private:
  [[noreturn]] static void fail() {
    throw Error(Errc::corrupt, "a key in one of the tables named sqlite.tree.* was not written by SQL");
  }

  uint8_t byte() {
    if (rest_.empty()) fail();
    const uint8_t first = rest_[0];
    rest_.remove_prefix(1);
    return first ^ inverted_;
  }

  uint64_t number(size_t size, uint64_t higher_bits = 0) {
    while (size-- > 0) higher_bits = higher_bits << 8 | byte();
    return higher_bits;
  }

  // Returns its size.
  size_t copy_string(std::string& to) {
    const size_t start = to.size();
    do {
      const size_t zero = rest_.find(static_cast<char>(inverted_));
      if (zero == Bytes::npos) fail();
      to.append(rest_.substr(0, zero + 1));
      rest_.remove_prefix(zero + 1);
    } while (byte() != ending);
    to.pop_back();
    if (inverted_ != 0) {
      for (char& each : std::span(to).subspan(start)) each = static_cast<char>(~each);
    }
    return to.size() - start;
  }

  Bytes rest_;
  uint8_t inverted_ = 0;
};

}  // namespace

std::string key_of_rowid(int64_t rowid) {
  std::string key;
  append_integer(key, rowid);
  return key;
}

void set_key_of_rowid(std::string& key, int64_t rowid) {
  key.clear();
  append_integer(key, rowid);
}

int64_t rowid_of_key(Bytes key) {
  if (key.size() > 1 && key.size() <= 1 + sizeof(int64_t) &&
      static_cast<uint8_t>(key[0]) == zero_tag + key.size() - 1) {
    uint64_t rowid = 0;
    for (const char byte : key.substr(1)) rowid = rowid << 8 | static_cast<uint8_t>(byte);
    return static_cast<int64_t>(rowid);
  }
  KeyReader reader(key);
  return reader.integer(reader.tag());
}

KeyPrefix set_key(std::string& key, std::span<const Value> values, std::span<const RowsField> fields,
                  size_t key_fields) {
  const auto leading = values.first(std::min(values.size(), key_fields));
  const bool has_null = std::ranges::count(leading, SQLITE_NULL, &Value::type) != 0;
  const size_t needed = has_null ? fields.size() : std::min(key_fields, fields.size());
  const KeyPrefix prefix{.fields = std::min(needed, values.size()), .is_whole = values.size() >= needed};
  key.clear();
  for (size_t index = 0; index < prefix.fields; ++index) append_field(key, values[index], fields[index]);
  return prefix;
}

void append_record_of_key(std::string& record, Bytes key, RecordWriter& writer) {
  writer.start();
  for (KeyReader reader(key); !reader.is_done();) reader.copy_field(writer);
  writer.append_to(record);
}

}  // namespace wharf::sqlite_rows
