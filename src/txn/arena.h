// Memory that is handed out in pieces and taken back all at once.
#pragma once

#include <cstring>
#include <memory>
#include <memory_resource>

#include "wharf/wharf.h"

namespace wharf::txn {

// Its first block is kept across resets, so a small transaction never reaches the heap.
class Arena {
 public:
  Bytes copy(Bytes bytes) {
    if (bytes.empty()) return "";
    char* to = static_cast<char*>(memory_.allocate(bytes.size(), 1));
    std::memcpy(to, bytes.data(), bytes.size());
    return {to, bytes.size()};
  }
  std::pmr::memory_resource* memory() { return &memory_; }
  void reset() { memory_.release(); }

 private:
  static constexpr size_t kept_bytes = 16 << 10;
  std::unique_ptr<char[]> kept_ = std::make_unique_for_overwrite<char[]>(kept_bytes);
  std::pmr::monotonic_buffer_resource memory_{kept_.get(), kept_bytes, std::pmr::new_delete_resource()};
};

}  // namespace wharf::txn
