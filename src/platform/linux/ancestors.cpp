#include "platform/linux/ancestors.h"

#include <fcntl.h>

#include <algorithm>

#include "platform/linux/directory_key.h"
#include "platform/linux/system_error.h"

namespace wharf::platform {
namespace {

// Null if it is closed to us, or gone.
std::unique_ptr<Description> open_directory(int from, const char* name) {
  auto opened = std::make_unique<Description>();
  if (opened->open([&] { return openat(from, name, O_PATH | O_CLOEXEC); })) return opened;
  if (errno != EACCES && errno != ENOENT) fail_with(errno, name, "inspect the directories around a file");
  return nullptr;
}

DirectoryKey key_of(const Description& directory) {
  return DirectoryKey::of(directory.descriptor());
}

std::unique_ptr<Description> parent_of(const Description& directory) {
  std::unique_ptr<Description> parent = open_directory(directory.descriptor(), "..");
  return parent && key_of(*parent) != key_of(directory) ? std::move(parent) : nullptr;
}

}  // namespace

std::vector<std::unique_ptr<Description>> directories_only_around(int place, int other) {
  std::vector<DirectoryKey> shared;
  for (auto above = open_directory(other, "."); above; above = parent_of(*above))
    shared.push_back(key_of(*above));
  std::vector<std::unique_ptr<Description>> found;
  for (auto above = open_directory(place, "."); above && std::ranges::count(shared, key_of(*above)) == 0;
       above = parent_of(*found.back()))
    found.push_back(std::move(above));
  return found;
}

}  // namespace wharf::platform
