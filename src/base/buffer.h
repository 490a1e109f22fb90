#pragma once

#include <algorithm>
#include <memory>

#include "base/bytes.h"

namespace wharf {

inline constexpr size_t disk_sector_bytes = 512;

// A growing array of bytes that, unlike std::vector, does not clear what it adds. Once it can hold a sector
// it is aligned to one, so that a kill cannot cut a write from it inside a sector; see File::write.
class Buffer {
 public:
  char* data() { return data_; }
  const char* data() const { return data_; }
  size_t size() const { return size_; }
  size_t capacity() const { return capacity_; }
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
    const size_t alignment = capacity < disk_sector_bytes ? 1 : disk_sector_bytes;
    auto larger = std::make_unique_for_overwrite<char[]>(capacity + alignment - 1);
    char* aligned = larger.get() + (-reinterpret_cast<uintptr_t>(larger.get()) & (alignment - 1));
    std::copy_n(data_, size_, aligned);
    memory_ = std::move(larger);
    data_ = aligned;
    capacity_ = capacity;
  }

  std::unique_ptr<char[]> memory_;
  char* data_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace wharf
