// What any process can see of a virtual machine's generation. When the hypervisor says that it has restored a snapshot,
// Linux's vmgenid driver reseeds the kernel's random numbers, and some vendors' then send a device event. The generation is not shown.
#pragma once

#include <array>
#include <cstdint>

namespace wharf::platform {

// One thread uses it at a time.
class ReseedCounter {
 public:
  // It also rises about once a minute by itself. It takes a system call only then. 0 without that driver, or before Linux 6.11.
  uint64_t read();

 private:
  std::array<uint64_t, 36> states_{};  // room for two of the kernel's, of which one lies within a page
};

// Of all devices, since the boot. It reads a file, and gives 0 if it cannot.
uint64_t device_event_count();

}  // namespace wharf::platform
