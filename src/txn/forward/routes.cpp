#include "txn/forward/routes.h"

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "handle/freshness.h"
#include "handle/settle.h"
#include "shared/backoff.h"
#include "shared/trace.h"
#include "txn/forward/forwarder.h"
#include "txn/forward/sender.h"
#include "txn/forward_tables.h"
#include "txn/update.h"

namespace wharf::txn::forward {
namespace {

using platform::Nanos;

constexpr Nanos failover_nap = platform::millisecond;

// A new session learns that from its relay. It is worth waiting for only if some host has forwarded before.
bool may_forward(Engine& engine) {
  Handle& handle = engine.handle();
  const Region& region = handle.log().region();
  if (!is_node(region) || handle.log().is_followed()) return false;
  if (is_allowed(region) || node_mode(region) != NodeMode::shut_quorum_member) return is_allowed(region);
  handle.check_has_write_access();
  if (handle.is_being_rewritten() || engine.begin(Mode::reading, Fresh::any)->find_table(channels_table))
    await_latest(handle, handle.deadline());
  return is_allowed(region);
}

// An update is a last word on what this host's programs sent and gave up on, as a snapshot is. Returns `may_forward`.
bool prepare_to_update(Engine& engine) {
  const bool forwards = may_forward(engine);
  if (!forwards) engine.handle().check_writable();
  settle_orphans(engine.handle());
  return forwards;
}

// If so, the workspace's work is of this tenure.
bool leads(Workspace& workspace) {
  workspace.lane().committer().begin_work();
  return WriteGate(workspace.handle().log()).is_open();
}

// Runs `work` with the body. False if it found that this host is no longer the primary.
template <class Body, class Work>
bool outlasts_tenure(Engine& engine, const Body& body, const Work& work) {
  std::exception_ptr bodys;  // which may be any Error, and is the caller's
  const Body watched = [&](auto... index) {
    try {
      return body(index...);
    } catch (const Error&) {
      bodys = std::current_exception();
      throw;
    }
  };
  try {
    work(watched);
    return true;
  } catch (const Error& error) {
    if (error.code() != Errc::not_primary || std::current_exception() == bodys || engine.inherited() ||
        !is_allowed(engine.handle().log().region()))
      throw;
    reached("forward.outlives_primary");
    return false;
  }
}

Engine::WorkspacePtr begin_forwarded(Engine& engine, Mode mode, const ExclusiveOptions* options) {
  Handle& handle = engine.handle();
  handle.check_has_write_access();
  Engine::WorkspacePtr workspace = engine.begin(Mode::reading, Fresh::latest);
  if (mode == Mode::exclusive) {
    const Deadline usual = handle.deadline();
    Deadline deadline = options->timeout ? usual.for_step(options->timeout->count()) : usual;
    if (options->more_time) deadline.extend_by(options->more_time);
    workspace->stopwatch().begin_attempt(platform::now());
    workspace->stopwatch().enter(diag::Phase::exclusive);
    lock(*workspace, options->tentative, deadline);
  }
  workspace->begin(mode, mode == Mode::exclusive ? Start::ordered : Start::durable);
  workspace->forwarding().is_on = true;
  workspace->lane().committer().begin_work();
  workspace->note_latest();
  if (mode == Mode::exclusive && options->sees != Sees::ordered)
    settle_read(handle, &workspace->lane().committer(), workspace->position(), handle.deadline());
  return workspace;
}

[[noreturn]] void fail_as_conflict(Engine& engine) {
  fail(Errc::conflict, engine.handle().path(),
       "the cluster changed its primary during this transaction, or this host took a copy of it; ",
       "nothing was committed, so run it again");
}

// Commits by `here`, if the transaction was begun on the primary or wrote nothing. False if it is to be forwarded after all. To a
// caller that retries by itself, a failover that rules that out is one more conflict.
bool try_commit_here(Engine& engine, Workspace& workspace, const auto& here) {
  if (workspace.forwarding().is_on && workspace.writes().row_count() != 0) return false;
  const LogPosition began_at = workspace.position();
  try {
    here();
    return true;
  } catch (const Error& error) {
    if (error.code() != Errc::not_primary || !is_allowed(engine.handle().log().region())) throw;
  }
  // One that was ordered has ended, and one that has moved its snapshot may no longer have read what is there.
  const bool can_be_checked = workspace.mode() == Mode::writing || workspace.forwarding().guard;
  if (!can_be_checked || workspace.writes().row_count() == 0 ||
      workspace.lane().snapshot_end().position != began_at)
    fail_as_conflict(engine);
  reached("forward.commits_for_old_primary");
  workspace.lane().committer().end_exclusive();
  workspace.lane().committer().begin_work();
  return false;
}

}  // namespace

Engine::WorkspacePtr begin(Engine& engine, Mode mode, Fresh fresh, const ExclusiveOptions* options) {
  if (mode == Mode::reading || !may_forward(engine)) return engine.begin(mode, fresh, options);
  Handle& handle = engine.handle();
  Backoff backoff(failover_nap);
  // NOLINTNEXTLINE(clang-analyzer-deadcode.DeadStores): the analyzer does not follow the catch below
  for (const Deadline deadline = handle.deadline();; backoff.sleep(deadline)) {
    try {
      return WriteGate(handle.log()).is_open() ? engine.begin(mode, fresh, options)
                                               : begin_forwarded(engine, mode, options);
    } catch (const Error& error) {
      if (error.code() != Errc::not_primary || !is_allowed(handle.log().region())) throw;
    }
    deadline.check(handle.path(), "the cluster to choose its primary");
  }
}

bool take_step(Engine& engine, const std::function<bool()>& step) {
  try {
    return step();
  } catch (const Error& error) {
    if (error.code() != Errc::not_primary || !is_allowed(engine.handle().log().region())) throw;
  }
  fail_as_conflict(engine);
}

Ticket commit(Engine& engine, Workspace& workspace, Wait wait) {
  Ticket ticket;
  return try_commit_here(engine, workspace, [&] { ticket = txn::commit(engine, workspace, wait); })
             ? ticket
             : forward_commit(workspace, wait);
}

Engine::WorkspacePtr commit_and_read(Engine& engine, Engine::WorkspacePtr workspace) {
  Engine::WorkspacePtr reader(nullptr, {&engine});
  if (try_commit_here(engine, *workspace, [&] { reader = txn::commit_and_read(engine, workspace); }))
    return reader;
  const Ticket ticket = forward_commit(*workspace, Wait::until_durable, engine.workspace().get());
  Handle& handle = engine.handle();
  const Point point = handle.outcomes().after_ordering([&] { return handle.find_with_nonce(ticket).point; });
  workspace->become_reader_of_commit(LogPosition{ticket.position}, point);
  return workspace;
}

Ticket update(Engine& engine, Workspace& workspace, const std::function<bool()>& body, Wait wait,
              Nanos limit) {
  const Region& region = engine.handle().log().region();
  trace(region, "called");
  const ScopeExit traced([&]() noexcept { trace(region, "returned"); });
  if (!prepare_to_update(engine)) return txn::update(engine, workspace, body, wait, limit);
  const Nanos began = platform::now();
  const auto limit_left = [&] {
    return limit < Deadline::forever ? limit - (platform::now() - began) : limit;
  };
  Ticket ticket;
  const auto here = [&](const auto& watched) {
    ticket = txn::update(engine, workspace, watched, wait, limit_left());
  };
  while (leads(workspace)) {
    if (outlasts_tenure(engine, body, here)) return ticket;
  }
  std::vector<Ticket> tickets;
  bool is_fresh = false;
  forward_some(
      engine, workspace, 0, 1, [&](size_t /*index*/) { return body(); }, wait, tickets, is_fresh,
      limit_left());
  return tickets.front();
}

void update_many(Engine& engine, Workspace& workspace, size_t count, const IndexedBody& body,
                 std::vector<Ticket>& tickets) {
  if (!prepare_to_update(engine)) return txn::update_many(engine, workspace, count, body, tickets);
  const size_t before = tickets.size();
  for (bool is_fresh = false; tickets.size() - before < count;) {
    const size_t first = tickets.size() - before;
    if (!leads(workspace)) {
      forward_some(engine, workspace, first, count, body, Wait::deferred, tickets, is_fresh,
                   Deadline::forever);
      continue;
    }
    const auto here = [&](const IndexedBody& watched) {
      txn::update_many(
          engine, workspace, count - first, [&](size_t index) { return watched(first + index); }, tickets);
    };
    // Its tickets may be lost, and the next commit then says so, or a later ticket would vouch for them.
    if (!outlasts_tenure(engine, body, here) && tickets.size() - before != first)
      engine.handle().outcomes().give_out(tickets.back(), workspace.lane().committer().tenure());
  }
}

}  // namespace wharf::txn::forward
