#include <fcntl.h>
#include <sys/statfs.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "base/scope_exit.h"
#include "platform/file.h"
#include "platform/linux/description.h"
#include "platform/linux/system_error.h"

namespace wharf::platform {

bool File::try_sync() const {
  description_->descriptor_for_reading(path_);  // syncing another file would harm only the answer
  const int error = description_->sync(failed_syncs_seen_);
  if (error != 0 && error != EROFS) fail_on_disk("disk.sync", error, "sync");
  return error == 0;
}

bool File::is_on_disk(uint64_t offset, ByteSpan bytes) const {
  // Of memory, offset and size. No sector is larger than a block of its file system, nor than 64 KiB.
  struct statfs mount {};
  fstatfs(descriptor_, &mount);
  const size_t alignment = std::bit_ceil(std::clamp<size_t>(mount.f_bsize, 4 << 10, 64 << 10));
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
