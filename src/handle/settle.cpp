#include "handle/settle.h"

#include "base/hooks.h"
#include "commit/quorum_wait.h"
#include "handle/standby.h"
#include "log/traffic.h"
#include "shared/confirmed.h"
#include "shared/holder.h"
#include "shared/lookout.h"

namespace wharf {
namespace {

constexpr platform::Nanos publishing_nap = 2 * platform::millisecond;

// An Errc::outcome_unknown for a commit behind damage in the log. `cause` is what kept a checkpoint from passing that.
struct BehindDamage : Error {
  BehindDamage(std::string_view path, const Error& of_cause)
      : Error(outcome_unknown(path, concat("the log before it may be damaged (", of_cause.what(), ")"))),
        cause(of_cause.code()) {}

  Errc cause;
};

// Only a handle that writes can checkpoint past damage. One that reads can tell a false alarm.
void check_is_recoverable(Handle& handle, Committer* waiter, LogPosition position, const Deadline& deadline) {
  const Reset reset = handle.log().reset();
  if (!reset.has_damage()) return;
  std::optional<Error> obstacle;
  if (!handle.options().read_only) {
    if (waiter != nullptr) waiter->turn().release();
    try {
      handle.get_past_damage(deadline);
    } catch (const Error& error) {
      obstacle = error;
    }
  } else if (reset.is_behind_damage(position)) {
    obstacle = handle.log().find_damage();
  }
  if (obstacle) throw BehindDamage(handle.path(), *obstacle);
}

bool is_ahead_of_session(Handle& handle, const Finding& commit) {
  Lookout* const lookout = handle.files().lookout();
  return lookout != nullptr && lookout->is_ahead_of_session(commit.point.number);
}

// For an answer that the application is given. `last` is the latest position that the commit may have.
void acknowledge(Handle& handle, Committer* waiter, LogPosition position, LogPosition last,
                 const Deadline& deadline) {
  handle.outcomes().noting_doubt(last, [&] { settle(handle, waiter, position, deadline); });
  if (position == last) handle.outcomes().note_acknowledged(position);
  if (waiter != nullptr) handle.offer_to_flush();
}

}  // namespace

void settle(Handle& handle, Committer* waiter, LogPosition position, const Deadline& deadline) {
  if (waiter != nullptr) waiter->await_durable(position, deadline);
  handle.check_files_after_flush();
  check_is_recoverable(handle, waiter, position, deadline);
}

void settle_commit(Handle& handle, Committer& committer, LogPosition position, const Deadline& deadline) {
  acknowledge(handle, &committer, position, position, deadline);
}

void settle_read(Handle& handle, Committer* waiter, LogPosition position, const Deadline& deadline) {
  const Region& region = handle.log().region();
  const bool is_confirmed = waiter == nullptr || is_plainly_confirmed(region, position);
  if (is_confirmed && !Reset(region).is_behind_damage(position))
    return check_files_hold(region, handle.files(), position);
  reached("txn.await_read_durable");
  Traffic(region->flush.traffic).note_reader();
  try {
    settle(handle, waiter, position, deadline);
  } catch (const TakenBack&) {
    fail_not_primary(handle.path());
  } catch (const Error& error) {
    if (error.code() != Errc::outcome_unknown) throw;
    deadline.check(handle.path(), "the commits that this transaction must see to become durable",
                   the_flusher(region));
    const auto* damage = dynamic_cast<const BehindDamage*>(&error);
    fail(damage != nullptr && damage->cause == Errc::no_space ? Errc::no_space : Errc::io, handle.path(),
         "this transaction committed nothing, and the commits that it must see could not be made durable: ",
         error.what());
  }
}

// An onlooker cannot flush, and on a cluster's host the commit may have yet to arrive. So those wait for the history's word.
Fate settle_found(Handle& handle, const std::function<Finding()>& find) {
  const Region& region = handle.log().region();
  const Deadline deadline = handle.deadline();
  for (const bool looks_on = handle.log().is_followed();;) {
    const bool can_wait_for_position = !looks_on && !is_of_cluster(region);
    const Finding commit = can_wait_for_position ? find() : await_finding(handle, find, deadline);
    if (commit.fate == Fate::absent || commit.fate == Fate::unknown) return commit.fate;
    if (commit.fate == Fate::confirmed && is_ahead_of_session(handle, commit)) {
      reached("onlooker.awaits_session");
      deadline.check(handle.path(), "the writers to finish the flush of that commit");
      handle.await_commit_after(handle.confirmed(), deadline.nap(publishing_nap));
      continue;
    }
    if (commit.fate == Fate::confirmed) {
      acknowledge(handle, nullptr, commit.latest, commit.latest, deadline);
      return Fate::confirmed;
    }
    if (looks_on) {
      deadline.check(handle.path(), "the writers to flush that commit, if they have it");
    } else if (!can_wait_for_position) {
      give_up_on_quorum(region);
    } else {
      acknowledge(handle, &handle.brief_lane()->committer(), commit.earliest, commit.latest, deadline);
      if (commit.earliest == commit.latest) return Fate::confirmed;
    }
  }
}

bool try_settle(Handle& handle, const Finding& commit) {
  if (commit.fate != Fate::confirmed) {
    handle.outcomes().see_to_flush(commit);
    return false;
  }
  if (is_ahead_of_session(handle, commit)) return false;
  bool is_settled = true;
  handle.outcomes().noting_doubt(commit.latest, [&] {
    try {
      settle(handle, nullptr, commit.latest, Deadline(0));
    } catch (const BehindDamage& damage) {
      if (damage.cause != Errc::busy && damage.cause != Errc::no_space) throw;
      is_settled = false;  // a checkpoint may yet pass it
    }
  });
  if (is_settled) handle.outcomes().note_acknowledged(commit.latest);
  return is_settled;
}

void flush_deferred(Handle& handle, const Deadline& deadline) {
  const LogPosition last = handle.outcomes().last_deferred();
  if (last == no_position) return;
  if (is_of_cluster(handle.log().region())) return await_deferred(handle, deadline);
  if (last <= handle.durable()) return;
  handle.outcomes().noting_doubt(
      last, [&] { handle.brief_lane()->committer().await_durable(last, Deadline(Deadline::forever)); });
}

void acknowledge_deferred(Handle& handle, const Deadline& deadline) {
  const LogPosition last = handle.outcomes().last_deferred();
  if (last == no_position) return;
  if (handle.outcomes().last_unacknowledged() || handle.log().reset().is_behind_damage(last))
    acknowledge(handle, nullptr, last, last, deadline);
}

}  // namespace wharf
