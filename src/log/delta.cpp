#include "log/delta.h"

#include <array>

namespace wharf {
namespace {

constexpr size_t word_bytes = delta_word_bytes;
constexpr size_t block_bytes = 64;
constexpr size_t stretch_bytes = 512;  // the C library compares with wider vectors than this code may use
alignas(64) constexpr std::array<char, 16384> zeros{};

bool same_block(const char* left, const char* right) {
  using Words [[gnu::vector_size(16)]] = uint64_t;
  Words difference{};
#pragma GCC unroll 4
  for (size_t at = 0; at < block_bytes; at += sizeof(Words)) {
    Words one;
    Words other;
    std::memcpy(&one, left + at, sizeof one);
    std::memcpy(&other, right + at, sizeof other);
    difference |= one ^ other;
  }
  return (difference[0] | difference[1]) == 0;
}

}  // namespace

char* put_run(ByteSpan after, size_t begin, size_t end, char* out) {
  store(out, ChangedWords{static_cast<uint16_t>(begin / word_bytes),
                          static_cast<uint16_t>((end - begin) / word_bytes)});
  std::memcpy(out + sizeof(ChangedWords), after.data() + begin, end - begin);
  return out + sizeof(ChangedWords) + (end - begin);
}

size_t encode_delta(const char* before, ByteSpan after, char* out) {
  if (before == nullptr) before = zeros.data();
  const size_t size = after.size();
  const auto same_word = [&](size_t at) { return load<uint64_t>(before + at) == load<uint64_t>(&after[at]); };
  char* end = out;
  for (size_t at = 0;;) {
    while (at + stretch_bytes <= size && std::memcmp(before + at, &after[at], stretch_bytes) == 0)
      at += stretch_bytes;
    while (at + block_bytes <= size && same_block(before + at, &after[at])) at += block_bytes;
    while (at < size && same_word(at)) at += word_bytes;
    if (at == size) return end - out;
    const size_t begin = at;
    at += word_bytes;
    while (at + 4 * word_bytes <= size && !same_word(at) && !same_word(at + word_bytes) &&
           !same_word(at + 2 * word_bytes) && !same_word(at + 3 * word_bytes))
      at += 4 * word_bytes;
    while (at < size && !same_word(at)) at += word_bytes;
    end = put_run(after, begin, at, end);
  }
}

bool apply_delta(ByteSpan delta, MutableBytes onto) {
  return for_each_run(delta, onto.size(), [&](size_t offset, ByteSpan words) {
    std::memcpy(onto.data() + offset, words.data(), words.size());
  });
}

}  // namespace wharf
