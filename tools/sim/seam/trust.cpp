// A simulated machine has one user.
#include "platform/trust.h"

namespace wharf::platform {

Trust trust_in(const Path& found, const Path& /*main*/, Whose /*whose*/) {
  return size_of(found) ? Trust::full : Trust::absent;
}

bool is_in_sticky_directory(const Path& /*path*/) {
  return false;
}

void give_trusted_rights(const File& /*file*/, const File& /*main*/, Access /*for_others*/) {}

}  // namespace wharf::platform
