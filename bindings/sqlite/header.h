// The fields of SQLite's header that matter here (https://sqlite.org/fileformat.html).
#pragma once

#include <cstdint>
#include <span>

namespace wharf::sqlite::header {

inline constexpr size_t bytes = 100;
inline constexpr size_t page_size_at = 16;      // two bytes, in which 1 stands for 65,536
inline constexpr size_t write_version_at = 18;  // one byte. The read version follows
inline constexpr size_t change_counter_at = 24;
inline constexpr size_t page_count_at = 28;
inline constexpr size_t schema_counter_at = 40;
inline constexpr char wal_version = 2;

inline uint32_t number(std::span<const char> header, size_t at, size_t size = 4) {
  uint32_t result = 0;
  for (const char byte : header.subspan(at, size)) result = result << 8 | static_cast<uint8_t>(byte);
  return result;
}

inline void set_number(std::span<char> header, size_t at, uint32_t value) {
  for (size_t index = 4; index-- > 0; value >>= 8) header[at + index] = static_cast<char>(value);
}

}  // namespace wharf::sqlite::header
