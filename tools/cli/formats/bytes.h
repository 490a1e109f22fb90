// Bytes as text.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace wharf::cli {

std::string to_hex(std::string_view bytes);
std::optional<std::string> from_hex(std::string_view text);

bool is_utf8(std::string_view bytes);

// For one line of a terminal. A backslash is doubled, and a byte that is not text becomes \ and two hex
// digits.
std::string escaped(std::string_view bytes);
std::optional<std::string> unescaped(std::string_view text);

}  // namespace wharf::cli
