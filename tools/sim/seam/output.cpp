// The simulator's definitions of platform/output.h, but for the rename in file.cpp. It has no links and one user.
#include "platform/output.h"

namespace wharf::platform {

Path resolve_output(const std::string& path) {
  return path;
}

Path resolve_input(const std::string& path) {
  return path;
}

Path resolve_source(const std::string& path) {
  return path;
}

void check_links(const std::string& /*path*/, const Path& /*found*/) {}

Placed how_placed(const std::string& /*path*/, const File& /*file*/) {
  return Placed::by_its_owner;
}

bool File::has_other_readers_than(const File& /*model*/) const {
  return false;
}

void File::finish_output() const {}

}  // namespace wharf::platform
