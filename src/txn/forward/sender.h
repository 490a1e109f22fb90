// A worker's end of the outbox: it posts a request, and waits until it knows what became of that.
#pragma once

#include "txn/forward/outbox.h"
#include "txn/workspace.h"

namespace wharf::txn::forward {

// What the primary's refusal says that a request waited for, if that was the exclusive gate. Other releases read it too.
inline constexpr const char* the_gates_holder = "an exclusive transaction";

struct Sent {
  std::vector<Ticket> tickets;  // of its first members, which are confirmed on this host
  // What became of the next, if there is one. It has not committed, and never will.
  bool lost = false;
  std::optional<uint32_t> lost_on;
  std::optional<Error> failure;
};

struct Parcel {
  Bytes request;
  size_t members = 1;
  Terms terms{};
  KeyFilter written{};
  // Asked just before the first post, and again if another comes in between. True calls it off.
  std::function<bool()> is_outdated{};
  platform::Nanos patience_max =
      Deadline::forever;        // of the primary, if it is to give up before the deadline
  Workspace* reader = nullptr;  // for the receipts, if the sender's own is to keep its transaction
};

// The workspace may lose its transaction to a snapshot. Errc::outcome_unknown if the cluster does not say in time what became of a request that
// has left this host. After any other error, nothing has committed. Nullopt if it was called off.
std::optional<Sent> send(Workspace& workspace, const Parcel& parcel, const Deadline& deadline);

// The same, but after its first second it waits for an exclusive transaction only as long as `more_time` grants. A request cannot be
// called back, so the primary is told to refuse it when that time is up, and it is sent again if there is more.
Sent send_while_granted(Workspace& workspace, Parcel parcel, const Deadline& deadline,
                        const std::function<std::chrono::nanoseconds()>& more_time);

// Has the primary shut out all other commits, until the workspace ends or commits, or the link is lost. This host's log then has
// all that came before.
void lock(Workspace& workspace, bool is_tentative, const Deadline& deadline);

// Sends the Wants that `write` makes for a slot and so many bytes, and waits for the answer until `should_stop`.
enum class LockAnswer { granted, gave_up, none_yet, no_link };
LockAnswer ask_for_locks(Workspace& workspace, const std::function<std::string(uint32_t, size_t)>& write,
                         const std::function<bool()>& should_stop);

// Returns once each request of this host's that nobody waits for has been confirmed here, or will never commit.
void settle_orphans(const Handle& handle);
bool has_own_orphans(const Region& region);  // that this process gave up on, and that are not settled

}  // namespace wharf::txn::forward
