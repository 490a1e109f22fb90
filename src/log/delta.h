// Byte-range changes. A delta is a list of runs, each {u16 first word, u16 word count, the new words},
// in 8-byte words. It holds the bytes themselves, so applying it over any mix of the old and the new
// version gives the new one.
#pragma once

#include "base/bytes.h"

namespace wharf {

inline constexpr size_t delta_word_bytes = 8;

struct ChangedWords {
  uint16_t first_word;
  uint16_t words;
};

constexpr size_t delta_bytes_max(size_t size) {
  return size + 8;
}

// Writes the delta from `before` to `after` at `out` and returns its size. `before` is as long as
// `after`, a multiple of 8 bytes, or is null for all zeros.
size_t encode_delta(const char* before, ByteSpan after, char* out);

// Writes the run for the bytes from `begin` to `end` of `after`, and returns where it ends.
char* put_run(ByteSpan after, size_t begin, size_t end, char* out);

// Calls `visit(offset, words)` for each run of a delta of `size` bytes. Both are false if the delta is
// malformed.
template <class Visit>
[[nodiscard]] bool for_each_run(ByteSpan delta, size_t size, Visit visit) {
  while (delta.size() >= sizeof(ChangedWords)) {
    const auto run = load<ChangedWords>(delta.data());
    const size_t begin = run.first_word * delta_word_bytes;
    const size_t bytes = run.words * delta_word_bytes;
    if (bytes > delta.size() - sizeof run || begin + bytes > size) return false;
    visit(begin, delta.subspan(sizeof run, bytes));
    delta = delta.subspan(sizeof run + bytes);
  }
  return delta.empty();
}
[[nodiscard]] bool apply_delta(ByteSpan delta, MutableBytes onto);

}  // namespace wharf
