// The one place where exceptions become SQLite's codes.
#pragma once

#include <exception>

#include "common/at_exit.h"
#include "sqlite/api.h"

namespace wharf::sqlite {

// For use in a catch block. `io_error` is the code for a cause that has none of its own. SQLite's messages cannot
// name a cause, so this writes it to SQLite's error log, and to stderr unless the code says it all.
int report_current_exception(int io_error) noexcept;

// `call` returns a code.
int guarded(int io_error, const auto& call) {
  const InCall in_call;
  try {
    return call();
  } catch (const std::exception&) {
    return report_current_exception(io_error);
  }
}

}  // namespace wharf::sqlite
