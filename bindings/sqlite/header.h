// The fields of SQLite's header that matter here (https://sqlite.org/fileformat.html).
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace wharf::sqlite::header {

inline constexpr std::string_view magic("SQLite format 3\0", 16);
inline constexpr size_t bytes = 100;
inline constexpr size_t page_size_at = 16;       // two bytes, in which 1 stands for 65,536
inline constexpr size_t write_version_at = 18;   // one byte. The read version follows
inline constexpr size_t reserved_bytes_at = 20;  // of each page. Three bytes that never vary follow
inline constexpr size_t change_counter_at = 24;
inline constexpr size_t page_count_at = 28;
inline constexpr size_t schema_counter_at = 40;
inline constexpr size_t zeros_at = 72;
inline constexpr size_t zero_bytes = 20;
inline constexpr char wal_version = 2;

// False for ciphertext, even where a cipher leaves the first 16 or 32 bytes in the clear.
inline bool is_readable(std::span<const char> header) {
  const std::string_view text(header.data(), bytes);
  return text.starts_with(magic) && text.substr(reserved_bytes_at + 1, 3) == "\x40\x20\x20" &&
         text.substr(zeros_at, zero_bytes).find_first_not_of('\0') == std::string_view::npos;
}

// A page's reserved bytes may hold a checksum of the rest.
inline bool is_editable(std::span<const char> header) {
  return is_readable(header) && header[reserved_bytes_at] == 0;
}

inline uint32_t number(std::span<const char> header, size_t at, size_t size = 4) {
  uint32_t result = 0;
  for (const char byte : header.subspan(at, size)) result = result << 8 | static_cast<uint8_t>(byte);
  return result;
}

inline void set_number(std::span<char> header, size_t at, uint32_t value) {
  for (size_t index = 4; index-- > 0; value >>= 8) header[at + index] = static_cast<char>(value);
}

}  // namespace wharf::sqlite::header
