// Memory whose addresses stay good until the transaction ends, however much of it there is.
//
// LMDB hands out pointers into its map. Wharf builds pages as it reads them, so the drop-in hands out copies,
// and a long scan makes more copies than memory holds. The first few blocks come from the heap. Each later
// one is written, once it is full, to a file with no name, and that file is mapped over it.
// The addresses and the bytes stay the same, at every instant, and the kernel may now evict them.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "lmdb/descriptor.h"

namespace wharf::lmdb {

struct FreeBlock {
  void operator()(char* block) const;

  size_t bytes;
  bool mapped;
};
using Block = std::unique_ptr<char, FreeBlock>;

class LastingMemory {
 public:
  static constexpr size_t alignment = 8;

  // The files go in `folder` if it can, since a temporary folder may itself be memory.
  explicit LastingMemory(const std::filesystem::path& folder) : folder_(folder) {}
  LastingMemory(const LastingMemory&) = delete;
  LastingMemory& operator=(const LastingMemory&) = delete;
  ~LastingMemory() { clear(); }

  char* allocate(size_t bytes) {
    bytes = (bytes + alignment - 1) & ~(alignment - 1);
    if (bytes > free_.size() || free_.data() == nullptr) start_block(bytes);
    return std::exchange(free_, free_.subspan(bytes)).data();
  }

  bool outgrew_heap() const { return !blocks_.empty() && blocks_.back().get_deleter().mapped; }
  // The newest bytes stay readable for a while, since programs such as Postfix copy a value only after they
  // have ended the transaction.
  void clear() noexcept;

 private:
  void start_block(size_t bytes_min);
  void evict(std::span<char> block);
  bool move_to_file(std::span<char> block) const;

  const std::filesystem::path& folder_;
  std::span<char> free_;
  std::vector<Block> blocks_;
  size_t heap_bytes_ = 0;
  size_t stranded_bytes_ = 0;  // of full blocks that no file could take
  bool last_is_evictable_ = false;
};

}  // namespace wharf::lmdb
