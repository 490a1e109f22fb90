#include "lmdb/lasting_memory.h"

#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/statfs.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <tuple>

#include "wharf/diagnostics.h"

namespace wharf::lmdb {
namespace {

constexpr size_t heap_copy_bytes = 32 << 20;
// With room for the gaps before large copies.
constexpr size_t heap_bytes_max =
    heap_copy_bytes + heap_copy_bytes / LastingMemory::large_bytes_min * LastingMemory::alignment;
constexpr size_t heap_block_bytes_min = 1 << 10;  // enough for most transactions
constexpr size_t lingering_bytes_max = 256 << 10;
constexpr size_t huge_page_bytes = 2 << 20;
constexpr size_t mapped_block_bytes_min = 8 * huge_page_bytes;

constexpr const char* cannot_keep =
    "cannot keep what this transaction has read; use shorter transactions, or set TMPDIR to a folder on a "
    "disk with room";

char* map(void* address, size_t bytes, int flags, int descriptor, int protection = PROT_READ | PROT_WRITE) {
  void* mapped = mmap(address, bytes, protection, flags, descriptor, 0);
  if (mapped == MAP_FAILED) refuse(errno, cannot_keep);  // NOLINT(performance-no-int-to-ptr)
  return static_cast<char*>(mapped);
}

// There a store to a mapped file needs new room, however much was allocated. An overlay hides the type of the file
// system under it, but such a one takes the flag, or like ZFS lists no extents.
bool copies_on_write(int descriptor) {
  constexpr uint32_t btrfs = 0x9123683E, zfs = 0x2FC12FC1, bcachefs = 0xCA451A4E;
  struct statfs status {};
  const auto type = static_cast<uint32_t>(fstatfs(descriptor, &status) == 0 ? status.f_type : 0);
  if (type == btrfs || type == zfs || type == bcachefs) return true;
  if (type != OVERLAYFS_SUPER_MAGIC) return false;
  if (fiemap extents{.fm_length = 1}; ioctl(descriptor, FS_IOC_FIEMAP, &extents) != 0) return true;
  int flags = FS_NOCOW_FL;
  return ioctl(descriptor, FS_IOC_SETFLAGS, &flags) == 0 && ioctl(descriptor, FS_IOC_GETFLAGS, &flags) == 0 &&
         (flags & FS_NOCOW_FL) != 0;
}

// None, with errno set, unless the folder can hold such a file.
Descriptor unnamed_file(const std::filesystem::path& folder, bool is_stored_to) {
  Descriptor file = Descriptor::try_open(folder, O_TMPFILE | O_RDWR);
  if (!file || !is_stored_to || !copies_on_write(file.number())) return file;
  file = {};
  errno = ENOMEM;
  return file;
}

// Passing the limit on a file's size would be a signal. None, with errno set, if neither folder can hold it.
Descriptor file_for_block(const std::filesystem::path& folder, size_t bytes, bool is_stored_to) {
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && bytes > limit.rlim_cur) {
    errno = EFBIG;
    return {};
  }
  if (Descriptor file = unnamed_file(folder, is_stored_to)) return file;
  std::error_code no_folder;
  return unnamed_file(std::filesystem::temp_directory_path(no_folder), is_stored_to);
}

bool is_in_memory(const Descriptor& file) {
  struct statfs status {};
  return fstatfs(file.number(), &status) == 0 && status.f_type == TMPFS_MAGIC;
}

// Of the blocks that the kernel cannot evict.
std::atomic<size_t> stranded_in_process = 0;

size_t stranded_bytes_max() {
  return memory_limit() / 4;
}

// Sets errno if it returns false.
bool try_allocate(int descriptor, size_t bytes) {
  do {
    errno = posix_fallocate(descriptor, 0, static_cast<off_t>(bytes));
  } while (errno == EINTR);
  return errno == 0;
}

// The blocks of the transactions that one thread has ended, oldest first.
struct Lingering {
  std::deque<Block> blocks;
  size_t bytes = 0;
};

// Not thread_local: a program may end a transaction at exit, after such an object has been destroyed.
Lingering& lingering_blocks() {
  static const pthread_key_t key = [] {
    pthread_key_t created = 0;
    const int code =
        pthread_key_create(&created, [](void* blocks) { delete static_cast<Lingering*>(blocks); });
    if (code != 0) refuse(code, cannot_keep);
    return created;
  }();
  if (void* existing = pthread_getspecific(key)) return *static_cast<Lingering*>(existing);
  auto blocks = std::make_unique<Lingering>();
  if (const int code = pthread_setspecific(key, blocks.get())) refuse(code, cannot_keep);
  return *blocks.release();
}

}  // namespace

void FreeBlock::operator()(char* block) const {
  if (mapped) {
    munmap(block, bytes);
  } else {
    delete[] block;
  }
}

Block blank_block_on_disk(const std::filesystem::path& folder, size_t bytes) {
  const Descriptor file = file_for_block(folder, bytes, true);
  const bool fits = file && (!is_in_memory(file) || bytes <= stranded_bytes_max());
  if (!fits || !try_allocate(file.number(), bytes)) return nullptr;
  return {map(nullptr, bytes, MAP_SHARED, file.number()), {bytes, true}};
}

void LastingMemory::start_block(size_t bytes_min) {
  if (!outgrew_heap()) heap_bytes_ -= free_.size();
  free_ = {};
  size_t bytes = 0;
  if (!outgrew_heap() && heap_bytes_ + bytes_min <= heap_bytes_max) {
    bytes = std::min(std::max({bytes_min, heap_bytes_, heap_block_bytes_min}), heap_bytes_max - heap_bytes_);
    blocks_.push_back(Block(new char[bytes], {bytes, false}));
    heap_bytes_ += bytes;
  } else {
    if (last_is_evictable_) evict({blocks_.back().get(), blocks_.back().get_deleter().bytes}, false);
    last_is_evictable_ = false;
    if (!stored_to_.empty()) sync(stored_to_.back());
    bytes = (std::max(bytes_min, mapped_block_bytes_min) + huge_page_bytes - 1) / huge_page_bytes *
            huge_page_bytes;
    blocks_.push_back(Block(map(nullptr, bytes, MAP_PRIVATE | MAP_ANONYMOUS, -1), {bytes, true}));
    madvise(blocks_.back().get(), bytes, MADV_HUGEPAGE);
    const bool is_huge = !is_writable_ && bytes > heap_copy_bytes && bytes > stranded_bytes_max();
    if (is_writable_ || is_huge) evict({blocks_.back().get(), bytes}, true);
    last_is_evictable_ = !is_writable_ && !is_huge;
    if (is_huge) bytes = bytes_min;  // it is synced only once, so it takes no later row
  }
  free_ = {blocks_.back().get(), bytes};
}

void LastingMemory::sync(std::span<char> block) {
  if (lost_because_ == 0 && msync(block.data(), block.size(), MS_SYNC) != 0) lost_because_ = errno;
  if (lost_because_ != 0)
    refuse(lost_because_,
           "the disk failed to keep what this transaction has read; abort it, and begin another");
}

void LastingMemory::check_kept() {
  for (const std::span<char> block : stored_to_) sync(block);
  if (!is_writable_) stored_to_.clear();
}

void LastingMemory::evict(std::span<char> block, bool is_blank) {
  const Descriptor file = file_for_block(folder_, block.size(), is_blank);
  if (!file || !move_to_file(block, file, is_blank)) return note_stranded(block.size(), errno);
  if (is_in_memory(file)) note_stranded(block.size(), ENOMEM);
}

// LMDB needs no disk to read. So without one, blocks stay in memory, until that could get the process killed.
void LastingMemory::note_stranded(size_t bytes, int cause) {
  if (stranded_in_process + bytes > stranded_bytes_max()) refuse(cause, cannot_keep);
  stranded_in_process += bytes;
  stranded_bytes_ += bytes;
}

// Taking the room before any store through the mapping makes a full disk an error and not a signal. Sets errno if it
// returns false.
bool LastingMemory::move_to_file(std::span<char> block, const Descriptor& file, bool is_blank) {
  if (is_blank ? !try_allocate(file.number(), block.size())
               : !try_write_all(file.number(), {block.data(), block.size()}) || fdatasync(file.number()) != 0)
    return false;
  Block spare(
      is_blank ? map(nullptr, block.size(), MAP_PRIVATE | MAP_NORESERVE, file.number(), PROT_READ) : nullptr,
      {block.size(), true});
  map(block.data(), block.size(), MAP_SHARED | MAP_FIXED, file.number());
  if (is_blank) stored_to_.push_back(block);
  if (spare) for_children_.emplace_back(block.data(), std::move(spare));
  return true;
}

// A block that cannot be made private, or writable again, is left read-only.
void LastingMemory::stop_sharing() noexcept {
  for (auto& [address, spare] : for_children_) {
    const size_t bytes = spare.get_deleter().bytes;
    const bool moved = mremap(spare.get(), bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, address) == address;
    if (moved) std::ignore = spare.release();
    mprotect(address, bytes, moved ? PROT_READ | PROT_WRITE : PROT_READ);
  }
  for_children_.clear();
}

bool LastingMemory::holds_newest(const Block& block) const {
  return std::ranges::any_of(newest_, [&](const char* address) {
    return std::less_equal<>()(block.get(), address) &&
           std::less<>()(address, block.get() + block.get_deleter().bytes);
  });
}

// The heap's blocks and the newest bytes linger until the thread ends another transaction, and a little for longer.
void LastingMemory::clear() noexcept {
  try {
    if (!blocks_.empty()) {
      Lingering& lingering = lingering_blocks();
      for (; lingering.bytes > lingering_bytes_max; lingering.blocks.pop_front()) {
        lingering.bytes -= lingering.blocks.front().get_deleter().bytes;
      }
      for (Block& block : blocks_) {
        if (block.get_deleter().mapped && &block != &blocks_.back() && !holds_newest(block)) continue;
        lingering.bytes += lingering.blocks.emplace_back(std::move(block)).get_deleter().bytes;
      }
    }
  } catch (...) {  // NOLINT(bugprone-empty-catch): then they last only as long as LMDB promises
  }
  blocks_.clear();
  for_children_.clear();
  stored_to_.clear();
  lost_because_ = 0;
  newest_ = {};
  free_ = {};
  if (stranded_bytes_ != 0) stranded_in_process -= stranded_bytes_;
  heap_bytes_ = stranded_bytes_ = 0;
  last_is_evictable_ = false;
}

}  // namespace wharf::lmdb
