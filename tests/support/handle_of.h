// For tests that look behind a handle.
#pragma once

#include "api/state.h"

namespace wharf {

inline Handle& handle_of(const Database& database) {
  return Database::State::engine_behind(database).handle();
}

}  // namespace wharf
