#include "lmdb/lasting_memory.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>

namespace wharf::lmdb {
namespace {

constexpr size_t heap_bytes_max = 32 << 20;
constexpr size_t heap_block_bytes_min = 1 << 10;  // enough for most transactions
constexpr size_t lingering_bytes_max = 1 << 20;
constexpr size_t huge_page_bytes = 2 << 20;
constexpr size_t mapped_block_bytes_min = 8 * huge_page_bytes;

constexpr const char* cannot_keep = "cannot keep what this transaction has read; use shorter transactions";

char* map(void* address, size_t bytes, int flags, int descriptor, off_t offset) {
  void* mapped = mmap(address, bytes, PROT_READ | PROT_WRITE, flags, descriptor, offset);
  if (mapped == MAP_FAILED) refuse(errno, cannot_keep);  // NOLINT(performance-no-int-to-ptr)
  return static_cast<char*>(mapped);
}

using Blocks = std::vector<std::unique_ptr<char[]>>;

// Not thread_local: a program may end a transaction at exit, after such an object has been destroyed.
Blocks& lingering_blocks() {
  static const pthread_key_t key = [] {
    pthread_key_t created = 0;
    const int code = pthread_key_create(&created, [](void* blocks) { delete static_cast<Blocks*>(blocks); });
    if (code != 0) refuse(code, cannot_keep);
    return created;
  }();
  if (void* existing = pthread_getspecific(key)) return *static_cast<Blocks*>(existing);
  auto blocks = std::make_unique<Blocks>();
  if (const int code = pthread_setspecific(key, blocks.get())) refuse(code, cannot_keep);
  return *blocks.release();
}

}  // namespace

void LastingMemory::start_block(size_t bytes_min) {
  const size_t heap_block_bytes = std::max({bytes_min, heap_bytes_, heap_block_bytes_min});
  if (!outgrew_heap() && heap_bytes_ + heap_block_bytes <= heap_bytes_max) {
    free_ = {heap_.emplace_back(new char[heap_block_bytes]).get(), heap_block_bytes};
    heap_bytes_ += heap_block_bytes;
    return;
  }
  if (moved_blocks_ < mapped_.size()) move_to_file(mapped_.back());
  const size_t bytes =
      (std::max(bytes_min, mapped_block_bytes_min) + huge_page_bytes - 1) / huge_page_bytes * huge_page_bytes;
  mapped_.emplace_back();  // first, so that the mapping cannot leak
  free_ = mapped_.back() = {map(nullptr, bytes, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), bytes};
  madvise(free_.data(), bytes, MADV_HUGEPAGE);
}

// Writing, and not storing through a mapping, makes a full disk an error and not a signal.
void LastingMemory::move_to_file(std::span<char> block) {
  if (!file_) file_ = Descriptor::try_open(folder_, O_TMPFILE | O_RDWR);
  if (!file_) file_ = Descriptor::open(std::filesystem::temp_directory_path(), O_TMPFILE | O_RDWR);
  if (!block.empty()) {
    lseek(file_.number(), file_bytes_, SEEK_SET);
    write_all(file_.number(), {block.data(), block.size()}, cannot_keep);
    map(block.data(), block.size(), MAP_SHARED | MAP_FIXED, file_.number(), file_bytes_);
  }
  file_bytes_ += std::ssize(block);
  ++moved_blocks_;
  free_ = {};
}

void LastingMemory::clear() noexcept {
  free_ = {};
  try {
    if (!heap_.empty() && heap_bytes_ <= lingering_bytes_max) heap_.swap(lingering_blocks());
  } catch (...) {  // NOLINT(bugprone-empty-catch): then they last only as long as LMDB promises
  }
  heap_.clear();
  for (const std::span<char> block : mapped_) munmap(block.data(), block.size());
  mapped_.clear();
  file_ = {};
  heap_bytes_ = moved_blocks_ = 0;
  file_bytes_ = 0;
}

}  // namespace wharf::lmdb
