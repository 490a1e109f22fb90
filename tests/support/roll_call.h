// For a test that has a lagging primary and no relay.
#pragma once

#include "replica/replica.h"
#include "support/handle_of.h"

namespace wharf {

// For one whose relay is away. It goes on as if that ran but was cut off, until the next relay starts.
inline void keep_lease(const Database& database) {
  replica::Replica(handle_of(database), /*is_fallback=*/true).set_lease_end(endless_lease);
}

// Opens its session, as a relay does after a roll call. Any other database is left as it is.
inline void pass_roll_call(const Database& database) {
  Handle& handle = handle_of(database);
  if (node_mode(handle.log().region()) != NodeMode::shut_primary) return;
  keep_lease(database);
  replica::Replica(handle, /*is_fallback=*/true).open_as_primary();
}

inline Database past_roll_call(Database database) {
  pass_roll_call(database);
  return database;
}

}  // namespace wharf
