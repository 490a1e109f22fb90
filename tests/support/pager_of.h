// For tests that look behind a handle.
#pragma once

#include "api/state.h"

namespace wharf {

inline Pager& pager_of(const Database& database) {
  return Database::State::engine_behind(database).pager();
}

}  // namespace wharf
