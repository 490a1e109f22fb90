// Where an error goes if no caller will hear of it, so that an operator can (docs/guide/monitoring.md).
//
// A handle's files, its Region and its Handle all have errors(), which leads to the shared memory (diag/recorder.h).
#pragma once

#include "base/fail.h"

namespace wharf {

// Thread-safe. A `name` says what failed, such as "checkpoint.grow_file", and docs/guide/troubleshooting.md explains each.
class ErrorLog {
 public:
  // For files that belong to no handle, such as a restore's. There is no shared memory then, so it keeps nothing.
  static const ErrorLog& none();

  virtual void record(const char* name, std::string_view message) const noexcept = 0;

  // Runs `work`, and says whether it succeeded. A failure is recorded, unless it only says that time was up.
  template <class Work>
  WHARF_OPAQUE bool attempt(const char* name, Work work) const {
    try {
      work();
      return true;
    } catch (const std::exception& error) {
      if (!was_cut_short(error)) record(name, error.what());
      return false;
    }
  }

 protected:
  ~ErrorLog() = default;

 private:
  static bool was_cut_short(const std::exception& error);
};

}  // namespace wharf
