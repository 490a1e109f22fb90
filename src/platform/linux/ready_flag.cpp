#include "platform/ready_flag.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include "platform/linux/system_error.h"
#include "platform/linux/uncancellable.h"

namespace wharf::platform {

ReadyFlag::ReadyFlag(const std::string& path) : descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (descriptor_ < 0) fail_with(errno, path, "make a descriptor for events");
}

ReadyFlag::~ReadyFlag() {
  const Uncancellable scope;
  close(descriptor_);
}

// These two fail only if the flag is already as they would leave it.
void ReadyFlag::raise() const noexcept {
  const Uncancellable scope;
  eventfd_write(descriptor_, 1);
}

void ReadyFlag::lower() const noexcept {
  const Uncancellable scope;
  eventfd_t count = 0;
  eventfd_read(descriptor_, &count);
}

}  // namespace wharf::platform
