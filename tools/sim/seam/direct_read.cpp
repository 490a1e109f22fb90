#include "platform/file.h"
#include "world.h"

namespace wharf::platform {

bool File::try_sync() const {
  sync();
  return true;
}

// Only a reader that may not write the log asks, and the simulator has one user.
bool File::is_on_disk(uint64_t /*offset*/, ByteSpan /*bytes*/) const {
  sim::World::current().violate("read ", path_, " past the page cache, which is not simulated");
  return false;
}

}  // namespace wharf::platform
