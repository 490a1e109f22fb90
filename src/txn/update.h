// Running a transaction again and again until it commits, with priority if it keeps losing.
#pragma once

#include "txn/commit.h"

namespace wharf::txn {

// Begins a transaction on the workspace before each call of `body`. A body that returns false has rolled
// it back. For `limit`, see Deadline::limit_to.
Ticket update(Engine& engine, Workspace& workspace, const std::function<bool()>& body, Wait wait,
              platform::Nanos limit = Deadline::forever);

}  // namespace wharf::txn
