// Where the application's transactions go: to this host's own log, or by the outbox to the primary. Each call is the one of that
// name in txn/, but on a host that may forward it goes on through a failover. On any other it adds a load or two.
#pragma once

#include "txn/batch.h"

namespace wharf::txn::forward {

Engine::WorkspacePtr begin(Engine& engine, Mode mode, Fresh fresh, const ExclusiveOptions* options);
Ticket commit(Engine& engine, Workspace& workspace, Wait wait);
Engine::WorkspacePtr commit_and_read(Engine& engine, Engine::WorkspacePtr workspace);
Ticket update(Engine& engine, Workspace& workspace, const std::function<bool()>& body, Wait wait,
              platform::Nanos limit);
void update_many(Engine& engine, Workspace& workspace, size_t count, const IndexedBody& body,
                 std::vector<Ticket>& tickets);

// For a step of an open transaction, which cannot go on through a failover or a copy of the primary's database. On a host that
// may forward, that is one more conflict.
bool take_step(Engine& engine, const std::function<bool()>& step);

}  // namespace wharf::txn::forward
