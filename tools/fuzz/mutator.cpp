#include "mutator.h"

#include <algorithm>
#include <array>

namespace wharf::fuzz {

void Mutator::change(MutableBytes bytes) {
  constexpr std::array<uint64_t, 8> edges = {0, 1, 2, 4, 0x7FFF, 0x8000, 0x8000'0000, UINT64_MAX};
  for (uint64_t changes = 1 + below(3); changes > 0 && !bytes.empty(); --changes) {
    const size_t width = std::min<size_t>(size_t{1} << below(4), bytes.size());
    const size_t reach = one_in(2) ? std::min<size_t>(bytes.size(), 64) : bytes.size();
    char* const field = &bytes[below(reach / width) * width];
    uint64_t value = 0;
    std::memcpy(&value, field, width);
    const std::array<uint64_t, 5> choices = {value ^ uint64_t{1} << below(8 * width), value + below(33) - 16,
                                             edges[below(edges.size())], below(200), random_()};
    std::memcpy(field, &choices[below(choices.size())], width);
  }
}

void Mutator::rewrite(std::string& text) {
  constexpr std::array<std::string_view, 12> pieces = {
      "\n", "\r\n", " ", "\\", "\"", "{", "[", "=", "DATA=END\n", "HEADER=END\n", "\\ud800", "_hex"};
  const size_t at = below(text.size() + 1);
  switch (below(5)) {
    case 0:
      text.insert(at, pieces[below(pieces.size())]);
      break;
    case 1:
      text.insert(at, text.substr(below(text.size() + 1), below(100)));
      break;
    case 2:
      text.erase(at, one_in(8) ? std::string::npos : 1 + below(20));
      break;
    default:
      change(MutableBytes(text).subspan(at));
  }
}

}  // namespace wharf::fuzz
