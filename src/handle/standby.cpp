#include "handle/standby.h"

#include "base/hooks.h"
#include "commit/quorum_wait.h"
#include "handle/freshness.h"
#include "shared/confirmed.h"

namespace wharf {
namespace {

Finding look_up(Handle& handle, Ticket ticket) {
  return handle.ask_history([&](const History& history) { return history.find_token(ticket.token); });
}

// For a commit of an earlier tenure, on a host that goes on writing. A later primary answers a round only once its own first commit is
// confirmed. So the history may never hear of the commit's epoch, but what it lacks after a round, it lacks for good.
Finding look_up_for_good(Handle& handle, Ticket ticket, const Deadline& deadline) {
  const Finding found = look_up(handle, ticket);
  if (found.fate != Fate::pending || handle.log().region()->node.may_forward.load() == 0) return found;
  if (caught([&] { await_latest(handle, deadline); }, Errc::busy)) return found;
  const Finding later = look_up(handle, ticket);
  return later.fate == Fate::pending && later.point == Point{} ? Finding{Fate::absent} : later;
}

[[noreturn]] void fail_lost_deferrals(const Handle& handle) {
  reached("node.reports_lost_deferrals");
  fail(Errc::outcome_unknown, handle.path(),
       "earlier deferred commits of this handle were not confirmed before its primary was replaced or the "
       "process that made them ended, and may be lost; this call committed nothing, so read the data to see "
       "what to do again, and reopen the "
       "database to defer more");
}

}  // namespace

RoleInfo role_of(const Log& log) {
  log.catch_up();
  const Region& region = log.region();
  const NodeState& node = region->node;
  const NodeRecord record = node_record(region);
  if (!record.settings.is_member()) return {};
  RoleInfo info{.role = WriteGate(log).is_open() ? Role::primary : Role::standby,
                .epoch = record.settings.is_rewriting() ? 0 : record.term,
                .by_quorum = is_in_quorum(region)};
  const uint64_t heard_at = node.primary_heard_at.get();
  if (heard_at == 0) return info;
  for (const Counter& word : node.primary_address) info.primary_address += pack(word.get());
  info.primary_address.resize(strnlen(info.primary_address.data(), info.primary_address.size()));
  if (info.role == Role::primary) return info;
  const CommitNumber there = node.primary_confirmed.get();
  info.lag_commits = there - std::min(there, confirmed(region).commit);
  info.primary_silence = std::chrono::nanoseconds(
      std::max<platform::Nanos>(platform::now() - static_cast<platform::Nanos>(heard_at), 0));
  return info;
}

// A quorum's primary that is cut off, or whose relay is dead, is not told that it was replaced. But it gets no round.
RoleInfo proven_role_of(const Log& log) {
  RoleInfo before = role_of(log);
  if (before.role != Role::primary || !before.by_quorum) return before;
  const bool is_answered = is_round_answered(log.region());
  RoleInfo info = role_of(log);
  if (!is_answered && info.by_quorum) info.role = Role::standby;
  return info;
}

bool wait_until_primary(Handle& handle, const Deadline& deadline) {
  const Bell bell(handle.log().region()->node.role_bell);
  for (;;) {
    const uint32_t signal = bell.signal();
    if (proven_role_of(handle.log()).role != Role::standby) return true;
    deadline.check_interrupted(handle.path(), "this node to become the primary");
    if (deadline.passed()) return false;
    handle.files().check_is_current();
    bell.wait(signal, deadline.nap(platform::second));
  }
}

Finding await_finding(Handle& handle, const std::function<Finding()>& find, const Deadline& deadline) {
  for (;;) {
    const LogPosition seen = handle.confirmed();
    const Finding commit = find();
    if (commit.fate != Fate::pending || deadline.passed() || deadline.interrupted()) return commit;
    handle.files().check_is_current();
    handle.brief_lane()->committer().await_flush(commit.latest, deadline);
    handle.await_commit_after(seen, deadline.nap(Deadline::poll_interval));
  }
}

void report_lost_deferrals(Handle& handle, const Committer& committer, bool gives_ticket,
                           const Deadline& deadline, bool is_forwarded) {
  Deferrals& deferrals = handle.outcomes().deferrals();
  if (!is_node(handle.log().region()) && !deferrals.has_untold_loss()) return;
  const auto is_kept = [&](Ticket ticket) {
    if (is_plainly_confirmed(handle.log().region(), LogPosition{ticket.position})) return true;
    const auto find = [&] {
      const bool leads = WriteGate(handle.log()).admits(committer.tenure());
      const Finding found = look_up_for_good(handle, ticket, deadline);
      // A standby waits for an epoch that it does not know. Nothing more will come to a primary.
      return leads && found.point == Point{} ? Finding{Fate::absent} : found;
    };
    const Fate fate = await_finding(handle, find, deadline).fate;
    if (fate == Fate::pending)
      deadline.check(handle.path(), "the cluster to settle earlier deferred commits");
    return fate == Fate::confirmed;
  };
  if (is_forwarded) deferrals.settle(WriteGate(handle.log()).tenure() + 1, is_kept);
  deferrals.settle(committer.tenure(), is_kept);
  if (gives_ticket ? deferrals.has_untold_loss() : deferrals.take_new_loss()) fail_lost_deferrals(handle);
}

void await_deferred(Handle& handle, const Deadline& deadline) {
  if (handle.outcomes().deferrals().has_untold_loss()) fail_lost_deferrals(handle);
  if (is_plainly_confirmed(handle.log().region(), handle.outcomes().last_deferred())) return;
  const auto find = [&] { return handle.find(handle.outcomes().last_ticket()); };
  if (await_finding(handle, find, deadline).fate != Fate::pending) return;
  if (deadline.interrupted()) fail_unconfirmed(handle.path());
  give_up_on_quorum(handle.log().region());
}

// A machine that is restored with its memory can give one point to two commits, so to find it there proves nothing.
void fail_as_history_says(Handle& handle, Ticket ticket, const Deadline& deadline) {
  const auto find = [&] { return look_up_for_good(handle, ticket, deadline); };
  if (handle.outcomes().after_ordering([&] { return await_finding(handle, find, deadline).fate; }) ==
      Fate::absent) {
    reached("node.commit_was_lost");
    fail_not_primary(handle.path());
  }
  fail_outcome_unknown(handle.path(), "this node is no longer the primary");
}

}  // namespace wharf
