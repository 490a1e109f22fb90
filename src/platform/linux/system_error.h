#pragma once

#include <cerrno>
#include <system_error>

#include "base/fail.h"

namespace wharf::platform {

// Throws the Error for a system call that failed with `error` as it tried to do `action`.
[[noreturn]] inline void fail_with(int error, const std::string& path, const char* action) {
  const std::string cause = concat("cannot ", action, ": ", std::generic_category().message(error));
  if (error == ENOSPC || error == EDQUOT) fail(Errc::no_space, path, cause, "; free some disk space");
  if (error == EFBIG) fail(Errc::no_space, path, cause, "; raise the file-size limit (ulimit -f)");
  if (error == EMFILE || error == ETOOMANYREFS)
    fail(Errc::io, path, cause, "; raise the limit on open files (ulimit -n)");
  fail(Errc::io, path, cause);
}

// The same for memfd_create.
[[noreturn]] inline void fail_to_make_memory(int error, const std::string& path) {
  if (error != EPERM && error != EACCES && error != ENOSYS) fail_with(error, path, "create a file in memory");
  fail(Errc::incompatible, path, "cannot be opened without the system call memfd_create, which this ",
       "process's sandbox forbids; allow that call");
}

}  // namespace wharf::platform
