#include "platform/tripwire.h"

// No simulated program copies a file over a live database.
namespace wharf::platform {

Tripwire::Tripwire(const File& /*file*/) {}

bool Tripwire::is_tripped() const noexcept {
  return false;
}

Mapping Tripwire::show_to_holders_of(const File& /*memory*/) const {
  return {};
}

Tripwire::State Tripwire::look_in(int /*process*/, const File& /*memory*/) {
  return State::intact;
}

}  // namespace wharf::platform
