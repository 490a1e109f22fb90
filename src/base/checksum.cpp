#include "base/checksum.h"

#if defined(__x86_64__)
#include <wmmintrin.h>
#endif

#include "base/fail.h"

namespace wharf {
namespace {

using Product = std::array<uint64_t, 2>;

constexpr size_t word_bytes = 8;
// Polynomials are reflected: the highest bit is the coefficient of 1.
constexpr uint64_t polynomial = 0xC96C5795D7870F42;

// The last is the inverse of x, and each has x to the 64th more than the next. The carry-less product of two reflected
// words has one x too many, so these move a word to the end of the bytes.
constexpr auto factors = [] {
  std::array<uint64_t, 16384 / word_bytes> table{};
  uint64_t power = polynomial << 1 | 1;
  for (size_t index = table.size(); index-- > 0;) {
    table[index] = power;
    for (int bit = 0; bit < 64; ++bit) power = power >> 1 ^ (-(power & 1) & polynomial);
  }
  return table;
}();

void add_bit_by_bit(const char* before, ByteSpan after, const uint64_t* factor, Product& sum) {
  for (size_t at = 0; at < after.size(); at += word_bytes, ++factor) {
    const uint64_t flips = load<uint64_t>(before + at) ^ load<uint64_t>(&after[at]);
    for (int bit = 0; bit < 64; ++bit) {
      const uint64_t term = -(flips >> bit & 1) & *factor;
      sum[0] ^= term << bit;
      sum[1] ^= term >> 1 >> (63 - bit);
    }
  }
}

#if defined(__x86_64__)
bool can_multiply() {
  return __builtin_cpu_supports("pclmul");
}

[[gnu::target("pclmul")]] void add_by_multiplying(const char* before, ByteSpan after, const uint64_t* factor,
                                                  Product& sum) {
  __m128i total;
  std::memcpy(&total, sum.data(), sizeof total);
  for (size_t at = 0; at < after.size(); at += word_bytes, ++factor) {
    const auto flips = load<int64_t>(before + at) ^ load<int64_t>(&after[at]);
    total ^=
        _mm_clmulepi64_si128(_mm_cvtsi64_si128(flips), _mm_cvtsi64_si128(static_cast<int64_t>(*factor)), 0);
  }
  std::memcpy(sum.data(), &total, sizeof total);
}
#else
bool can_multiply() {
  return false;
}
constexpr auto add_by_multiplying = add_bit_by_bit;
#endif

}  // namespace

bool ChecksumChange::is_cheaper(size_t changed_bytes, size_t all_bytes) {
  return changed_bytes <= all_bytes / 4 && can_multiply();
}

void ChecksumChange::add(const char* before, ByteSpan after, size_t following_bytes) {
  const size_t words_to_end = (after.size() + following_bytes) / word_bytes;
  INVARIANT(words_to_end <= factors.size());
  const uint64_t* const factor = factors.data() + (factors.size() - words_to_end);
  can_multiply() ? add_by_multiplying(before, after, factor, products_)
                 : add_bit_by_bit(before, after, factor, products_);
}

}  // namespace wharf
