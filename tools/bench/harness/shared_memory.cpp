#include "harness/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "harness/failure.h"

namespace bench {

void* map_shared(size_t bytes, const std::filesystem::path& file) {
  if (bytes == 0) return nullptr;
  int descriptor = -1;
  if (!file.empty()) {
    descriptor = checked(open(file.c_str(), O_RDWR | O_CREAT, 0644), "open " + file.string());
    checked(ftruncate(descriptor, static_cast<off_t>(bytes)), "extend " + file.string());
  }
  const int flags = MAP_SHARED | MAP_NORESERVE | (file.empty() ? MAP_ANONYMOUS : 0);
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, flags, descriptor, 0);
  checked(memory == MAP_FAILED ? -1 : 0, "map shared memory");
  if (!file.empty()) close(descriptor);
  return memory;
}

void unmap_shared(void* memory, size_t bytes) {
  if (bytes != 0) munmap(memory, bytes);
}

}  // namespace bench
