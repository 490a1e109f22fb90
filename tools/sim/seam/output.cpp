// The simulator's definitions of platform/output.h, but for the rename in file.cpp. It has no links and one user.
#include "platform/output.h"

namespace wharf::platform {

Path resolve_output(const std::string& path) {
  return path;
}

Path resolve_input(const std::string& path) {
  return path;
}

Path resolve_source(const std::string& path, Access /*access*/) {
  return path;
}

void check_way_to_source(const std::string& /*path*/, const Path& /*found*/, Access /*access*/) {}

bool follows_planted_link(const std::string& /*path*/, const Path& /*found*/) {
  return false;
}

std::optional<Path> sibling_for_this_user(const Path& /*path*/, const std::string& /*suffix*/) {
  return std::nullopt;
}

bool is_anothers_and_closed(const Path& /*path*/) {
  return false;
}

bool may_be_planted(const File& /*file*/) {
  return false;
}

}  // namespace wharf::platform
