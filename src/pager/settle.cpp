#include "pager/settle.h"

#include "base/hooks.h"
#include "commit/quorum_wait.h"
#include "pager/standby.h"
#include "shared/confirmed.h"
#include "shared/holder.h"

namespace wharf {
namespace {

// An Errc::outcome_unknown for a commit behind damage in the log. `cause` is what kept a checkpoint from passing that.
struct BehindDamage : Error {
  BehindDamage(std::string_view path, const Error& of_cause)
      : Error(outcome_unknown(path, concat("the log before it may be damaged (", of_cause.what(), ")"))),
        cause(of_cause.code()) {}

  Errc cause;
};

// Only a handle that writes can checkpoint past damage. One that reads can tell a false alarm.
void check_is_recoverable(Pager& pager, Committer* waiter, LogPosition position, const Deadline& deadline) {
  const Reset reset = pager.log().reset();
  if (!reset.has_damage()) return;
  std::optional<Error> obstacle;
  if (!pager.options().read_only) {
    if (waiter != nullptr) waiter->turn().release();
    try {
      pager.get_past_damage(deadline);
    } catch (const Error& error) {
      obstacle = error;
    }
  } else if (reset.is_behind_damage(position)) {
    obstacle = pager.log().find_damage();
  }
  if (obstacle) throw BehindDamage(pager.path(), *obstacle);
}

// For an answer that the application is given. `last` is the latest position that the commit may have.
void acknowledge(Pager& pager, Committer* waiter, LogPosition position, LogPosition last,
                 const Deadline& deadline) {
  pager.outcomes().noting_doubt(last, [&] { settle(pager, waiter, position, deadline); });
  if (position == last) pager.outcomes().note_acknowledged(position);
  if (waiter != nullptr) pager.outcomes().offer_to_flush();
}

}  // namespace

void settle(Pager& pager, Committer* waiter, LogPosition position, const Deadline& deadline) {
  if (waiter != nullptr) waiter->await_durable(position, deadline);
  pager.check_files_after_flush();
  check_is_recoverable(pager, waiter, position, deadline);
}

void settle_commit(Pager& pager, Committer& committer, LogPosition position, const Deadline& deadline) {
  acknowledge(pager, &committer, position, position, deadline);
}

void settle_read(Pager& pager, Committer* waiter, LogPosition position, const Deadline& deadline) {
  const Region& region = pager.log().region();
  const bool is_confirmed = waiter == nullptr || is_plainly_confirmed(region, position);
  if (is_confirmed && !Reset(region).is_behind_damage(position)) return;
  reached("txn.await_read_durable");
  try {
    settle(pager, waiter, position, deadline);
  } catch (const TakenBack&) {
    fail_not_primary(pager.path());
  } catch (const Error& error) {
    if (error.code() != Errc::outcome_unknown) throw;
    deadline.check(pager.path(), "the commits that this transaction must see to become durable",
                   the_flusher(region));
    const auto* damage = dynamic_cast<const BehindDamage*>(&error);
    fail(damage != nullptr && damage->cause == Errc::no_space ? Errc::no_space : Errc::io, pager.path(),
         "this transaction committed nothing, and the commits that it must see could not be made durable: ",
         error.what());
  }
}

// An onlooker cannot flush, and on a cluster's host the commit may have yet to arrive. So those wait for the history's word.
Fate settle_found(Pager& pager, const std::function<Finding()>& find) {
  const Region& region = pager.log().region();
  const Deadline deadline = pager.deadline();
  for (const bool looks_on = pager.log().is_followed();;) {
    const bool can_wait_for_position = !looks_on && !is_of_cluster(region);
    const Finding commit = can_wait_for_position ? find() : await_finding(pager, find, deadline);
    if (commit.fate == Fate::absent || commit.fate == Fate::unknown) return commit.fate;
    if (commit.fate == Fate::confirmed) {
      acknowledge(pager, nullptr, commit.latest, commit.latest, deadline);
      return Fate::confirmed;
    }
    if (looks_on) {
      deadline.check(pager.path(), "the writers to flush that commit, if they have it");
    } else if (!can_wait_for_position) {
      give_up_on_quorum(region);
    } else {
      acknowledge(pager, &pager.lane()->committer(), commit.earliest, commit.latest, deadline);
      if (commit.earliest == commit.latest) return Fate::confirmed;
    }
  }
}

bool try_settle(Pager& pager, const Finding& commit) {
  if (commit.fate != Fate::confirmed) {
    pager.outcomes().see_to_flush(commit);
    return false;
  }
  try {
    settle(pager, nullptr, commit.latest, Deadline(0));
  } catch (const BehindDamage& damage) {
    if (damage.cause != Errc::busy && damage.cause != Errc::no_space) throw;
    return false;  // a checkpoint may yet pass it
  }
  pager.outcomes().note_acknowledged(commit.latest);
  return true;
}

// A close that has nothing to wait for does not look at the files' names: its last checkpoint stores the commits either way.
void settle_deferred(Pager& pager, const Deadline& deadline) {
  const LogPosition last = pager.outcomes().last_deferred();
  if (last == no_position) return;
  if (is_of_cluster(pager.log().region())) {
    await_deferred(pager, deadline);
  } else if (last > pager.durable()) {
    settle_commit(pager, pager.lane()->committer(), last, Deadline(Deadline::forever));
  }
  if (pager.log().reset().is_behind_damage(last)) acknowledge(pager, nullptr, last, last, deadline);
}

}  // namespace wharf
