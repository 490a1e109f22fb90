#include "platform/peek.h"

#include "platform/file.h"
#include "world.h"

namespace wharf::platform {

bool peek(const Path& path, MutableBytes into) {
  size_t count = 0;
  unrecorded("the caller is told", [&] {
    if (const std::optional<File> file = File::open(path, Access::read)) count = file->read(0, into);
  });
  return count == into.size();
}

std::optional<uint64_t> size_of(const Path& path) {
  const sim::Inode* inode = sim::World::current().files.find(path);
  return inode == nullptr ? std::nullopt : std::optional(inode->file.size());
}

std::optional<uint32_t> owner_at(const Path& /*path*/) {
  return std::nullopt;
}

bool may_be_a_strangers(const Path& /*path*/) {
  return false;
}

}  // namespace wharf::platform
