// Values of many words in shared memory, which only reports read.
//
// Writers take no lock, and may die or pause after any word. So each value is stored with its checksum, and a reader
// ignores one that does not match: it gets a value that some writer stored whole, or nothing.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

#include "base/checksum.h"
#include "platform/atomic.h"

namespace wharf::diag {

using platform::Counter;

// The first `capacity` bytes of some text.
template <size_t capacity>
class Text {
 public:
  Text() = default;
  Text(std::string_view text)  // NOLINT(google-explicit-constructor): it stands for text
      : size_(std::min<size_t>(text.size(), UINT16_MAX)) {
    std::ranges::copy(text.substr(0, capacity), bytes_.begin());
  }

  std::string_view view() const { return {bytes_.data(), std::min<size_t>(size_, capacity)}; }
  bool is_cut() const { return size_ > capacity; }

 private:
  uint16_t size_ = 0;  // before it was cut
  std::array<char, capacity> bytes_{};
};

// All zeros hold no value.
template <class Value>
class Sealed {
 public:
  void store(const Value& value) {
    const ByteSpan bytes = bytes_of(value);
    for (size_t word = 0; word < words_.size(); ++word)
      words_[word].set(wharf::load<uint64_t>(&bytes[word * 8]));
    seal_.set(seal_of(bytes));
  }

  std::optional<Value> load() const {
    std::array<uint64_t, sizeof(Value) / 8> words{};
    for (int tries = 0; tries < 3; ++tries) {  // a writer that runs is done in less time than one try takes
      const uint64_t seal = seal_.get();
      if (seal == 0) break;
      std::ranges::transform(words_, words.begin(), &Counter::get);
      if (seal == seal_of(bytes_of(words))) return std::bit_cast<Value>(words);
    }
    return std::nullopt;
  }

  void clear() {
    seal_.set(0);
    for (Counter& word : words_) word.set(0);
  }

 private:
  static_assert(sizeof(Value) % 8 == 0);
  static_assert(
      std::has_unique_object_representations_v<Value>);  // padding would carry a writer's private bytes

  static uint64_t seal_of(ByteSpan bytes) { return checksum(bytes) | 1; }

  Counter seal_;
  std::array<Counter, sizeof(Value) / 8> words_;
};

}  // namespace wharf::diag
