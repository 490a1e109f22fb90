#pragma once

#include <optional>

#include "wharf/error.h"

namespace wharf::test {

// The code of the Error that `action` throws, if it throws one.
template <class Action>
std::optional<Errc> error_of(const Action& action) {
  try {
    action();
  } catch (const Error& error) {
    return error.code();
  }
  return std::nullopt;
}

}  // namespace wharf::test
