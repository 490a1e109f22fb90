// Several transactions of one caller, ordered in one turn and one record.
//
// Each build takes them in order. A member's body reads the draft, and so sees the members before it, and its writes go
// straight into the draft. It is run again only if a leaf that it read has changed, so there is nothing to validate, and
// a batch never conflicts: a hot key costs one more run of one body, in the turn. Each member that writes gets a number.
//
// Anything unusual ends the batch before that member, which then goes through `update` by itself.
#pragma once

#include "txn/commit.h"

namespace wharf::txn {

// Runs the transaction with that index on the workspace. False if it has rolled itself back.
using IndexedBody = std::function<bool(size_t index)>;

// Does what deferred updates of 0 to `count` - 1 would, and appends each one's ticket once it is ordered. For `limit`,
// which each record has anew, see Deadline::limit_to.
void update_many(Engine& engine, Workspace& workspace, size_t count, const IndexedBody& body,
                 std::vector<Ticket>& tickets, platform::Nanos limit = Deadline::forever);

}  // namespace wharf::txn
