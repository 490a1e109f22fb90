// Whether a commit may be acknowledged. Every answer that calls one durable, and every read that had to wait for one, comes
// through `settle`. The other calls differ only in how they name the commit, and in what a failure means to their caller.
#pragma once

#include "handle/handle.h"

namespace wharf {

// Returns once all up to `position` may be acknowledged, and otherwise gives Errc::outcome_unknown. That takes four things.
//
//   1. It is durable and confirmed, and was not undone. `waiter` waits for that, and flushes if nobody else is. A caller that has
//      learnt this already, from the history or from *confirmed*, passes none.
//   2. The files are still those that the next opener will find (files/file_checks.h).
//   3. The main file notes the log's generation, so that a log which has lost its end is refused.
//   4. No damage lies before it in the log, so a recovery would reach it (log/damage.h). A handle that writes gets past any.
void settle(Handle& handle, Committer* waiter, LogPosition position, const Deadline& deadline);

// For a commit that the caller has ordered. After a failure its process is in doubt (outcomes.h).
void settle_commit(Handle& handle, Committer& committer, LogPosition position, const Deadline& deadline);

// For a caller that has read up to `position` and committed nothing, so no failure is Errc::outcome_unknown.
// It may skip the wait, but never the look at the files.
void settle_read(Handle& handle, Committer* waiter, LogPosition position, const Deadline& deadline);

// For the commit that `find` looks up in the history, which may be any host's. The result is not Fate::pending.
Fate settle_found(Handle& handle, const std::function<Finding()>& find);
// The same for a ticket's, which must not be lost.
inline void settle_ticket(Handle& handle, Ticket ticket) {
  settle_found(handle, [&] { return handle.find(ticket); });
}

// The same with no wait, for a commit that is confirmed or pending. It sees to it that someone is flushing.
bool try_settle(Handle& handle, const Finding& commit);

// The two halves of `settle` for a close, and the handle's deferred commits. The first waits for their flush without limit, since to give
// up would lose them. If the second fails, a last checkpoint may still save them.
void flush_deferred(Handle& handle, const Deadline& deadline);
void acknowledge_deferred(Handle& handle, const Deadline& deadline);

}  // namespace wharf
