// Memory whose addresses stay good until the transaction ends, however much of it there is.
//
// LMDB hands out pointers into its map. Wharf builds pages as it reads them, so the drop-in hands out copies,
// and a long scan makes more copies than memory holds. The first few blocks come from the heap. Each later
// one is written, once it is full, to a file with no name, and that file is mapped over it.
// The addresses and the bytes stay the same, and the kernel may now evict them. That would drop what another
// thread stores between the two steps, so blocks that the program may change are files from the start.
// They are never files of a file system that copies on write, where a store to one can raise SIGBUS.
//
// If the disk fails to store a page, the kernel drops it and later shows other bytes there. So a full block is synced before
// it is mapped, and blocks that were files from the start are synced before anything relies on them.
#pragma once

#include <array>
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

// Zeros in a file with no name, which the kernel may evict. A forked child shares them. Null if no disk can hold them.
Block blank_block_on_disk(const std::filesystem::path& folder, size_t bytes);

class LastingMemory {
 public:
  static constexpr size_t alignment = 8;
  // In LMDB a large value starts 16 bytes into a page, and programs use it in place.
  static constexpr size_t large_bytes_min = 1024;
  static constexpr size_t large_alignment = 16;

  // The files go in `folder` if it can, since a temporary folder may itself be memory.
  LastingMemory(const std::filesystem::path& folder, bool is_writable)
      : folder_(folder), is_writable_(is_writable) {}
  LastingMemory(const LastingMemory&) = delete;
  LastingMemory& operator=(const LastingMemory&) = delete;
  ~LastingMemory() { clear(); }

  char* allocate(size_t bytes) {
    bytes = (bytes + alignment - 1) & ~(alignment - 1);
    if (bytes >= large_bytes_min && !free_.empty())
      free_ = free_.subspan(reinterpret_cast<uintptr_t>(free_.data()) % large_alignment);
    if (bytes > free_.size() || free_.data() == nullptr) start_block(bytes);
    return std::exchange(free_, free_.subspan(bytes)).data();
  }

  bool outgrew_heap() const { return !blocks_.empty() && blocks_.back().get_deleter().mapped; }
  // Fails, now and until `clear`, if the disk has lost anything that was stored through a mapping.
  void check_kept();
  // Call it once a row has been copied in.
  void check_filled() {
    if (!is_writable_ && !stored_to_.empty()) check_kept();
  }
  // The newest bytes stay readable for a while, since programs such as Postfix copy a value only after they
  // have ended the transaction.
  void clear() noexcept;
  // For a forked child, whose stores must not reach its parent through a file.
  void stop_sharing() noexcept;
  // Counts these bytes among the newest, however long ago they were allocated.
  void note_returned(const char* address) { newest_[returns_++ % newest_.size()] = address; }

 private:
  void start_block(size_t bytes_min);
  void evict(std::span<char> block, bool is_blank);
  void note_stranded(size_t bytes, int cause);
  bool move_to_file(std::span<char> block, const Descriptor& file, bool is_blank);
  void sync(std::span<char> block);
  bool holds_newest(const Block& block) const;

  const std::filesystem::path& folder_;
  bool is_writable_;
  std::span<char> free_;
  std::vector<Block> blocks_;
  // For each writable block in a file, a private mapping of that file, which a child moves over it.
  std::vector<std::pair<char*, Block>> for_children_;
  std::vector<std::span<char>> stored_to_;  // blocks in files, which may have unsynced stores
  int lost_because_ = 0;                    // the kernel reports each error only once
  size_t heap_bytes_ = 0;                   // without what full blocks have left over
  size_t stranded_bytes_ = 0;               // of blocks that no disk could take
  bool last_is_evictable_ = false;
  std::array<const char*, 16> newest_{};  // a ring, for the keys and values of eight rows
  size_t returns_ = 0;
};

}  // namespace wharf::lmdb
