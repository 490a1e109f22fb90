// Memory that this process shares with those it forks later, and that outlives any of them.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <new>
#include <span>
#include <system_error>

namespace wharf::test {

// Items start as zero bytes, and untouched pages cost nothing. With a `file`, the bytes are that file's,
// which is created or extended as needed.
template <typename Item>
class SharedArray : public std::span<Item> {
 public:
  explicit SharedArray(size_t count, const std::filesystem::path& file = {})
      : std::span<Item>(count == 0 ? nullptr : static_cast<Item*>(map(count * sizeof(Item), file)), count) {}
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() {
    if (!this->empty()) munmap(this->data(), this->size_bytes());
  }

 private:
  static void* map(size_t bytes, const std::filesystem::path& file) {
    const int descriptor = file.empty() ? -1 : open(file.c_str(), O_RDWR | O_CREAT, 0644);
    void* memory = MAP_FAILED;
    if (file.empty() || (descriptor >= 0 && ftruncate(descriptor, static_cast<off_t>(bytes)) == 0)) {
      const int flags = MAP_SHARED | MAP_NORESERVE | (file.empty() ? MAP_ANONYMOUS : 0);
      memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, flags, descriptor, 0);
    }
    const int error = errno;
    if (descriptor >= 0) close(descriptor);
    if (memory != MAP_FAILED) return memory;
    throw std::system_error(error, std::generic_category(),
                            "cannot map " + (file.empty() ? "shared memory" : file.string()));
  }
};

// One item, which is constructed and never destroyed.
template <typename Item>
class Shared {
 public:
  Shared() { new (items_.data()) Item(); }

  Item& operator*() const { return items_[0]; }
  Item* operator->() const { return items_.data(); }

 private:
  SharedArray<Item> items_{1};
};

}  // namespace wharf::test
