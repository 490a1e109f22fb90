#include "log/overlay.h"

#include <algorithm>

namespace wharf {

Overlay::Overlay(size_t body_bytes)
    : body_(body_bytes),
      mask_(body_bytes / delta_word_bytes / 64 + 1),
      encoded_(delta_bytes_max(body_bytes)) {}

bool Overlay::add(ByteSpan delta) {
  return for_each_run(delta, body_.size(), [&](size_t offset, ByteSpan words) {
    std::memcpy(body_.data() + offset, words.data(), words.size());
    const size_t end = (offset + words.size()) / delta_word_bytes;
    for (size_t word = offset / delta_word_bytes; word < end; word = round_up(word + 1, 64))
      mask_[word / 64] |= UINT64_MAX >> (64 - std::min<size_t>(end - word, 64)) << word % 64;
  });
}

// The first word from `from` on that is set, or that is not. With none it is past the body's end.
size_t Overlay::next_word(size_t from, bool set) const {
  for (; from / 64 < mask_.size(); from = round_up(from + 1, 64)) {
    const uint64_t rest = (set ? mask_[from / 64] : ~mask_[from / 64]) >> from % 64;
    if (rest != 0) return from + std::countr_zero(rest);
  }
  return from;
}

std::string Overlay::take_delta() {
  char* out = encoded_.data();
  for (size_t begin = next_word(0, true); begin * delta_word_bytes < body_.size();) {
    const size_t end = next_word(begin, false);
    out = put_run(body_, begin * delta_word_bytes, end * delta_word_bytes, out);
    begin = next_word(end, true);
  }
  clear();
  return {encoded_.data(), out};
}

std::string Overlay::take_whole() {
  const size_t bytes = encode_delta(nullptr, body_, encoded_.data());
  clear();
  return {encoded_.data(), bytes};
}

void Overlay::clear() {
  std::ranges::fill(body_, '\0');
  std::ranges::fill(mask_, 0);
}

}  // namespace wharf
