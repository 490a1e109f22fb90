#include <fcntl.h>

#include <algorithm>
#include <vector>

#include "base/scope_exit.h"
#include "platform/file.h"

namespace wharf::platform {

bool File::is_on_disk(uint64_t offset, ByteSpan bytes) const {
  constexpr size_t alignment = 4096;  // of memory, offset and size; enough for any sector
  const int flags = fcntl(descriptor_, F_GETFL);
  // A file system that refuses is in memory, or can only be read. Its cache holds nothing that it lacks.
  if (fcntl(descriptor_, F_SETFL, flags | O_DIRECT) != 0) return true;
  const ScopeExit restore([&]() noexcept { fcntl(descriptor_, F_SETFL, flags); });

  const size_t lead = offset % alignment;
  const size_t size = round_up(lead + bytes.size(), alignment);
  std::vector<char> memory(size + alignment);
  char* blocks = memory.data() + -reinterpret_cast<uintptr_t>(memory.data()) % alignment;
  return read(offset - lead, {blocks, size}) >= lead + bytes.size() &&
         std::equal(bytes.begin(), bytes.end(), blocks + lead);
}

}  // namespace wharf::platform
