#pragma once

#include <stdexcept>
#include <string>

#include "sqlite_rows/store/calls.h"

namespace wharf::sqlite_rows {

// A failure that is SQLite's matter, and not the engine's.
class Refusal : public std::runtime_error {
 public:
  explicit Refusal(const std::string& cause, int code = ROWS_REFUSED)
      : std::runtime_error(cause), code_(code) {}
  int code() const { return code_; }

 private:
  int code_;
};

}  // namespace wharf::sqlite_rows
