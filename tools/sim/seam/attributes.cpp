#include "platform/file.h"

namespace wharf::platform {

// The simulated machine has one user.
void File::copy_attributes(const File& /*model*/) const {}

}  // namespace wharf::platform
