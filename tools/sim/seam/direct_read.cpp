#include <algorithm>

#include "platform/file.h"
#include "world.h"

namespace wharf::platform {

bool File::try_sync() const {
  sync();
  return true;
}

// A direct read first writes back what is dirty.
bool File::is_on_disk(uint64_t offset, ByteSpan bytes) const {
  sim::World& world = sim::World::current();
  world.step(sim::Step::call);
  sim::StoredFile& file = world.files.description(descriptor_).inode->file;
  file.sync();
  return offset + bytes.size() <= file.size() &&
         std::equal(bytes.begin(), bytes.end(), file.data() + offset) &&
         !file.failed_to_store(offset, bytes.size());
}

bool File::reads_directly_as(uint64_t offset, ByteSpan bytes) const {
  return is_on_disk(offset, bytes);
}

// Only the opener of a fresh copy asks, and the disk stores every copy that is made here.
std::vector<ByteRange> File::cached_ranges(ByteRange /*whole*/) const {
  return {};
}

bool File::rewrite_what_the_disk_lacks(ByteRange range) const {
  sim::World& world = sim::World::current();
  world.step(sim::Step::call);
  sim::StoredFile& file = world.files.description(descriptor_).inode->file;
  bool has_written = false;
  for (uint64_t at = range.offset; at < std::min(range.end(), file.size()); at += sim::sector_bytes) {
    const uint64_t size = std::min<uint64_t>(sim::sector_bytes, file.size() - at);
    if (!file.failed_to_store(at, size)) continue;
    file.write(at, std::string(file.data() + at, size));
    has_written = true;
  }
  return has_written;
}

}  // namespace wharf::platform
