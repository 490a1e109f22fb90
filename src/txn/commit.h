// Giving a transaction its place in the order.
//
// It validates and writes in its build (commit_loop.h), the database's one serial section. All else comes
// before it: giving way to claims, validating up to the end of the log if anything read has changed, and
// loading the pages to be written. Whatever would make the section long sends the commit back out.
#pragma once

#include "txn/apply.h"
#include "txn/engine.h"
#include "txn/small_events.h"

namespace wharf::txn {

struct Ordered {
  LogPosition position{};
  uint64_t token = 0;      // for a ticket
  bool wrote = false;      // if not, the position is the snapshot's
  uint64_t work_left = 0;  // a layer set to drain, or trees to free, as Cleanup::finish_own takes it; or 0
  uint32_t commits = wrote ? 1 : 0;  // a batch has more
};

enum class Wait { until_durable, deferred };

// Puts a small transaction in the draft of the workspace's lane, with the next number. Returns what `apply` does.
uint64_t add_small_commit(Workspace& workspace, Catalog& catalog, const WriteSet& writes, SmallEvents& events,
                          Parts parts);

// Returns nullopt on a conflict. Then, and if it throws, the transaction has not committed and never will.
// The workspace keeps its reads and writes. Pass the same `wait` to `complete`.
std::optional<Ordered> order(Engine& engine, Workspace& workspace, Claims::Rank rank, Wait wait,
                             Deadline& deadline);

// Ends the workspace's transaction, does its share of cleanup, and waits as asked.
Ticket complete(Engine& engine, Workspace& workspace, const Ordered& ordered, Wait wait,
                const Deadline& deadline);

// Both steps, for a transaction that the caller began and would retry. A conflict is an Error.
Ticket commit(Engine& engine, Workspace& workspace, Wait wait);

// The same for an exclusive one. Returns a workspace that reads what it left, once that is durable. It may take the one
// that it is given.
Engine::WorkspacePtr commit_and_read(Engine& engine, Engine::WorkspacePtr& workspace);

}  // namespace wharf::txn
