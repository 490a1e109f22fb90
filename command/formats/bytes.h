// Bytes as text.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/utf8.h"

namespace wharf::cli {

std::string to_hex(std::string_view bytes);
std::optional<std::string> from_hex(std::string_view text);

std::string_view trimmed(std::string_view text);  // without blanks and line ends on either side
std::string json_string(std::string_view utf8);   // with its quotes

// Rewrites a whole number, which may have a unit, for CLI11. That would wrap -1 around to the largest number, and read 010
// as octal. It returns what is wrong with the text, if anything.
std::string as_decimal(std::string& text);

inline constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

std::string hex_escape(std::string_view bytes);  // \ and two hex digits for each
// Replaces each control character, which a terminal would obey, and each byte above 127 unless all is UTF-8.
std::string without_controls(std::string_view text, std::string (*escape)(std::string_view) = hex_escape);

// For one line of a terminal. A backslash is doubled, and a byte that is not text becomes \ and two hex
// digits. So does a byte order mark at the start, which a reader would drop.
std::string escaped(std::string_view bytes);
std::optional<std::string> unescaped(std::string_view text);

}  // namespace wharf::cli
