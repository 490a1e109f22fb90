#include "formats/bytes.h"

#include <charconv>
#include <nlohmann/json.hpp>

namespace wharf::cli {
namespace {

std::optional<char> hex_pair(std::string_view text) {
  unsigned char byte = 0;
  if (text.size() < 2 || std::from_chars(text.data(), text.data() + 2, byte, 16).ptr != text.data() + 2) {
    return std::nullopt;
  }
  return static_cast<char>(byte);
}

}  // namespace

std::string to_hex(std::string_view bytes) {
  constexpr std::string_view digits = "0123456789abcdef";
  std::string text(bytes.size() * 2, 0);
  for (size_t index = 0; index < bytes.size(); ++index) {
    const auto byte = static_cast<unsigned char>(bytes[index]);
    text[2 * index] = digits[byte >> 4];
    text[2 * index + 1] = digits[byte & 15];
  }
  return text;
}

std::optional<std::string> from_hex(std::string_view text) {
  std::string bytes;
  bytes.reserve(text.size() / 2);
  for (; !text.empty(); text.remove_prefix(2)) {
    const std::optional<char> byte = hex_pair(text);
    if (!byte) return std::nullopt;
    bytes += *byte;
  }
  return bytes;
}

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view blanks = " \t\r\n";
  text = text.substr(0, text.find_last_not_of(blanks) + 1);
  return text.substr(std::min(text.find_first_not_of(blanks), text.size()));
}

std::string json_string(std::string_view utf8) {
  const auto needs_escape = [](uint8_t byte) { return byte < ' ' || byte == '"' || byte == '\\'; };
  return std::ranges::any_of(utf8, needs_escape) ? nlohmann::json(utf8).dump()
                                                 : '"' + std::string(utf8) + '"';
}

std::string hex_escape(std::string_view bytes) {
  std::string text;
  for (const char byte : bytes) text += '\\' + to_hex({&byte, 1});
  return text;
}

std::string without_controls(std::string_view text, std::string (*escape)(std::string_view)) {
  const bool is_text = is_utf8(text);
  std::string shown;
  shown.reserve(text.size());
  for (size_t at = 0; at < text.size(); ++at) {
    const auto code = static_cast<unsigned char>(text[at]);
    if (code < 0x20 || code == 0x7F || (code > 0x7F && !is_text)) {
      shown += escape(text.substr(at, 1));
    } else if (code == 0xC2 && static_cast<unsigned char>(text[at + 1]) < 0xA0) {  // U+0080 to U+009F
      shown += escape(text.substr(at++, 2));
    } else {
      shown += text[at];
    }
  }
  return shown;
}

std::string escaped(std::string_view bytes) {
  std::string doubled;
  for (const char byte : bytes) doubled.append(byte == '\\' ? 2 : 1, byte);
  std::string shown = without_controls(doubled);
  if (shown.starts_with(byte_order_mark))
    shown.replace(0, byte_order_mark.size(), hex_escape(byte_order_mark));
  return shown;
}

std::optional<std::string> unescaped(std::string_view text) {
  std::string bytes;
  for (size_t at = 0; at < text.size(); ++at) {
    if (text[at] != '\\') {
      bytes += text[at];
    } else if (text.substr(at + 1).starts_with('\\')) {
      bytes += text[++at];
    } else if (const std::optional<char> byte = hex_pair(text.substr(at + 1))) {
      bytes += *byte;
      at += 2;
    } else {
      return std::nullopt;
    }
  }
  return bytes;
}

std::string as_decimal(std::string& text) {
  constexpr const char* digits = "0123456789";
  const size_t size = std::min(text.find_first_not_of(digits), text.size());
  if (size == 0 || text.find_first_of(digits, size) != std::string::npos)
    return '"' + escaped(text) + "\" is not a whole number, 0 or more";
  text.erase(0, std::min(text.find_first_not_of('0'), size - 1));
  return {};
}

}  // namespace wharf::cli
