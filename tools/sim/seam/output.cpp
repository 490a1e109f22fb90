// The simulator's definitions of platform/output.h, but for the rename in file.cpp. It has no links and one user.
#include "platform/output.h"

#include "base/hooks.h"
#include "files/side_names.h"

namespace wharf::platform {

Path resolve_output(const std::string& path) {
  return path;
}

Path resolve_input(const std::string& path) {
  return path;
}

Path resolve_to_change(const std::string& path) {
  return resolve_source(path);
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

bool File::is_open_to_users_of(const File& /*model*/, Access /*access*/) const {
  return true;
}

std::optional<File> File::open_found(const Path& path, Access access) {
  return open(path, access);
}

// Now and then something of another user's has the log's usual name.
std::optional<File> File::create_like(const Path& path, const File& /*model*/) {
  if (path.name().ends_with(log_ending) && sometimes("open.log_name_is_taken")) return std::nullopt;
  return create_for(path, path, {});
}

uint32_t own_user() {
  return 0;
}

void File::finish_output() const {}

}  // namespace wharf::platform
