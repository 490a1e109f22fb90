// `update` and `update_many` on a host that is not the primary.
//
// Bodies run at the end of this host's log, which may be behind, or hold commits that will be undone. That does no harm to one
// that writes: the primary repeats its reads at the commit's own place in the order. One that writes nothing takes a round, and its
// reads are checked here.
#pragma once

#include "txn/batch.h"

namespace wharf::txn::forward {

// Appends the tickets of the bodies from `first` on, but at least one, and each once it is confirmed on this host. `is_fresh` says
// that the call has had a round, and is set when it has.
void forward_some(Engine& engine, Workspace& workspace, size_t first, size_t end, const IndexedBody& body,
                  Wait wait, std::vector<Ticket>& tickets, bool& is_fresh, platform::Nanos limit);

// For a transaction that its caller began on such a host. A conflict is an Error.
// With a `reader` (see Parcel), the workspace is left with its transaction.
Ticket forward_commit(Workspace& workspace, Wait wait, Workspace* reader = nullptr);

}  // namespace wharf::txn::forward
