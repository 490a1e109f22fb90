// Running a transaction again and again until it commits, with priority if it keeps losing.
#pragma once

#include "txn/commit.h"

namespace wharf::txn {

// Begins a transaction on the session before each call of `body`. A body that returns false has rolled
// it back.
Position update(Engine& engine, Session& session, const std::function<bool()>& body, Wait wait);

}  // namespace wharf::txn
