// Whether a thread may read files through their mappings. A page fault gives no warning that it will wait for the disk.
#pragma once

// A module that embeds the engine may define this, if it holds a lock that it must release before such a wait.
extern "C" [[gnu::weak, gnu::visibility("hidden")]] bool wharf_thread_avoids_page_faults();

namespace wharf::platform {

inline bool may_read_mapped() {
  return wharf_thread_avoids_page_faults == nullptr || !wharf_thread_avoids_page_faults();
}

}  // namespace wharf::platform
