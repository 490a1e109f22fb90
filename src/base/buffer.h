#pragma once

#include <algorithm>
#include <memory>

#include "base/bytes.h"

namespace wharf {

// A growing array of bytes that, unlike std::vector, does not clear what it adds.
class Buffer {
 public:
  char* data() { return bytes_.get(); }
  const char* data() const { return bytes_.get(); }
  size_t size() const { return size_; }
  MutableBytes span() { return {data(), size_}; }

  // Returns the added bytes. Earlier pointers into the buffer become invalid.
  MutableBytes extend(size_t bytes) {
    if (size_ + bytes > capacity_) reserve(std::max(size_ + bytes, capacity_ * 2));
    size_ += bytes;
    return {data() + size_ - bytes, bytes};
  }
  // Unlike std::copy, std::ranges::copy in GCC 12 goes byte by byte.
  void append(ByteSpan bytes) { std::copy(bytes.begin(), bytes.end(), extend(bytes.size()).data()); }
  void shrink_to(size_t size) { size_ = size; }
  void clear() { size_ = 0; }

 private:
  void reserve(size_t capacity) {
    auto larger = std::make_unique_for_overwrite<char[]>(capacity);
    std::copy_n(data(), size_, larger.get());
    bytes_ = std::move(larger);
    capacity_ = capacity;
  }

  std::unique_ptr<char[]> bytes_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace wharf
