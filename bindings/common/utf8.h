// Tells text from other bytes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <locale>
#include <string_view>

namespace wharf {

inline bool is_utf8(std::string_view bytes) {
  if (std::ranges::all_of(bytes, [](unsigned char byte) { return byte < 0x80; })) return true;
  static const auto& decoder =
      std::use_facet<std::codecvt<char32_t, char8_t, std::mbstate_t>>(std::locale::classic());
  const auto* start = reinterpret_cast<const char8_t*>(bytes.data());
  const auto is_surrogate = [](uint8_t first, uint8_t second) { return first == 0xED && second >= 0xA0; };
  std::mbstate_t state{};
  return decoder.length(state, start, start + bytes.size(), bytes.size()) == std::ssize(bytes) &&
         std::ranges::adjacent_find(bytes, is_surrogate) ==
             bytes.end();  // which GCC 12's decoder lets through
}

}  // namespace wharf
