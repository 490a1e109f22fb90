// The one way in which anything is committed: a loop over the stages in committer.h, under one deadline.
// shared/retry.h lists why it goes round. This is every place where a commit can wait:
//
//   for                        in                        at most
//   an older claim             PendingCommit::prepare    until the claim ends
//   a node's gate, or quorum   Committer::admit          2 s, or until the tail is confirmed
//   the first in-use mark      Committer::admit          three syncs
//   a late sweep, if first     Committer::admit          250 ms
//   the throttle               Committer::admit          100 ms
//   an exclusive transaction   Committer::admit          until that ends
//   room to stage its record   Committer::admit          a flush
//   room in the log            Committer::admit          a checkpoint
//   a compaction's truncate    Committer::admit          that call
//   other wide commits         QueuePlace::await_front   until they finish, or stall for 8 ms
//   the turn                   Committer::take_turn      until its holder finishes or stalls
//   its flush, once ordered    handle/settle.h            two flushes
//
// The deadline ends each of them. Any that can last over 8 ms asks Options::interrupted every 100 ms or less.
#pragma once

#include "commit/committer.h"

namespace wharf {

// What is to be committed: a transaction, a chunk of a large one, or some edits of pages.
class PendingCommit {
 public:
  virtual ~PendingCommit() = default;

  // Does what need not be done in the serial section. `last` is Retry::none at first, and later what sent it
  // back. It is called until it returns Retry::none or Retry::conflict.
  virtual Retry prepare(Retry last) = 0;
  // Edits the newest pages. It may run many times, and be abandoned part-way by an exception, so it must have
  // no other effect. Other committers may be waiting, so keep it short.
  virtual Retry build(PageEditor& pages) = 0;
  // Whether a build with warm caches takes only microseconds, unless it touches many pages.
  virtual bool is_quick() { return false; }
  // Whether, if it is not, it sleeps in the queue. The steps of long work do not: others wait for the whole.
  virtual bool queues() const { return false; }
  virtual bool is_batch() const { return false; }  // of quick ones
  // Whether a batch is built again and again while it waits. That shortens its turn, but an applier has others waiting for it.
  virtual bool keeps_up() const { return true; }
  virtual bool will_wait() const { return false; }  // for its flush
  virtual Committer& committer() = 0;               // `prepare` may change it
  // Up to what size its staging buffer is widened, to spare it a wait for a flush. A deferred commit has no limit of its own.
  virtual uint64_t staging_bytes_wanted() const { return queues() && !will_wait() ? UINT64_MAX : 0; }
};

// Gives the commit its place in the order, and returns where it ends: for one with no edits, the position
// that it saw. Returns nullopt on a conflict. Then, and if it throws, nothing was ordered.
std::optional<LogPosition> order(PendingCommit& commit, const Deadline& deadline);

// The same for a `build` that needs no preparing. It returns false for a conflict. If its edits overflow the
// commit, `shrink` is to make the next try smaller, or throw.
std::optional<LogPosition> order_edits(Committer& committer, const std::function<bool(PageEditor&)>& build,
                                       const Deadline& deadline, const std::function<void()>& shrink = {},
                                       uint64_t staging_bytes_wanted = 0);

}  // namespace wharf
