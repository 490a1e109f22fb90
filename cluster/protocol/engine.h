// What the protocol needs of the database on its own host. docs/internals/standbys-internals.md has the whole contract.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/forwarding.h"

namespace wharf::cluster {

enum class Holds {
  no,
  yes,
  by_term,  // the history gives that number to that term, but its digest has left the kept log
};

// Always kept <= confirmed <= durable <= last. No call waits for a sync: the engine syncs by itself whatever
// is appended, and `durable` then rises. Other processes may raise `kept` and `durable` at any time, and
// `last` while writes are allowed. A crash keeps some prefix of the changes, in the order that they were made.
class Engine {
 public:
  virtual ~Engine() = default;

  virtual Point last() const = 0;
  virtual uint64_t durable() const = 0;
  // Snapshots, answers and checkpoints go no further. After a crash it may be lower than it was, never higher.
  virtual Point confirmed() const = 0;
  // The log has every commit after this one.
  virtual Point kept() const = 0;
  // While `last` is all zeroes since an undo or a copy has failed: a point that is no earlier than any confirmed commit that the
  // log had. It is durable. All zeroes if there is none.
  virtual Point lost_end() const = 0;
  virtual Holds holds(const Point& point) const = 0;

  // The commits after a number, synced or not: as many as fit, but at least one. None if there is none, or if
  // the first is no longer kept.
  virtual std::vector<Commit> read_commits(uint64_t after, size_t bytes_max) const = 0;
  // The first follows `last`. Throws Refused, and appends nothing, if one is damaged or has the wrong digest.
  // After LacksRoom, some of them may have been appended.
  // It drops any copy that was being received, which the log may have passed.
  virtual void append(std::span<const Commit> commits) = 0;
  // Takes back the commits after a number, which is at least the confirmed one.
  virtual void undo_to(uint64_t number) = 0;
  // Raises `confirmed` to a number that is durable. A lower one changes nothing.
  virtual void confirm(uint64_t number) = 0;

  // Orders a term's first commit. The commits of workers then carry this term.
  virtual Point begin_term(uint64_t term) = 0;
  // Once this has returned from forbidding them, no worker orders a commit, wherever it was paused.
  virtual void allow_writes(bool allowed) = 0;
  // While writes are forbidden, and until the next call of allow_writes: has writers wait, instead of refusing them.
  virtual void hold_writes() {}
  // A machine that is rolled back with its memory loses its links, so later commits should not pass for earlier ones.
  virtual void note_lost_link() {}
  // It rises when the machine seems to have been restored with its memory. Not every restore shows, and a sign may be false.
  virtual uint64_t signs_of_restore() { return 0; }
  // Without etcd it is the operator who decides that, at any time.
  virtual bool allows_writes() const = 0;
  // Whether workers may order commits at this moment, whichever process has decided that.
  virtual bool takes_writes() const = 0;
  // A primary of lagging standbys releases no reader, here or on a standby, while this holds.
  virtual bool may_be_replaced() const { return false; }
  // Without etcd, whether the links of that term's primary may go on, at either end.
  virtual bool keeps_links(uint64_t /*term*/) const { return true; }
  // Once this has returned, no fallback sender that was running confirms a commit or releases a reader, wherever it was paused.
  virtual void end_fallback() = 0;

  // The part at the wish's cursor. If that copy is not to be had, the first part of one whose point is from `kept`
  // to `confirmed`. None if the part is not ready: the host steps again once it is. Throws Refused, or Parted if
  // the wish shows what `holds` could not.
  virtual std::optional<CopyPart> read_copy(const Name& standby, const CopyWish& wish, size_t bytes_max) = 0;
  // The part after the last that was read for this standby, if that is ready. Throws Refused.
  virtual std::optional<CopyPart> read_copy_ahead(const Name& standby) = 0;
  // Lets go of what was held for the copy that this standby was being sent, if any.
  virtual void abandon_copy(const Name& /*standby*/) {}
  // Its cursor is where the copy that is being received goes on, or all zeroes if there is none.
  virtual CopyWish copy_wish() const = 0;
  // Takes the part at that cursor, or a first part. Parts are set aside, and the last begins the installation.
  // Throws Refused, and drops the parts, if the copy is damaged. It passes over a part that answers an earlier
  // wish, and builds on what is no longer here.
  virtual void write_copy(const CopyPart& part) = 0;
  // While this holds, the log seems to be as it was, and takes no commit, undo or part. Nothing is confirmed or released.
  virtual bool is_installing() const = 0;
  // Call it in every step. True once, when the copy has replaced the database and its log. Throws Refused if that has failed.
  virtual bool end_installation() = 0;

  // The pages that a standby should now ask for, since they are damaged. The primary sends them in ordinary commits.
  virtual std::vector<uint32_t> take_damage_report() { return {}; }
  virtual void resend_pages(std::span<const uint32_t> /*pages*/) {}

  // A reader that wants the latest state takes the next read index, from 1. This is the last one taken.
  virtual uint64_t read_index() const = 0;
  // Lets the readers up to this read index take their snapshots. A lower read index than before changes nothing.
  virtual void release_reads(uint64_t read_index) = 0;
  // All that the primary had ordered when this read index was taken is confirmed here. So an earlier commit that is not here is lost.
  virtual void note_drained(uint64_t read_index) = 0;

  // None until the host has a database in a quorum, and then always the same.
  virtual Forwarding* forwarding() { return nullptr; }
};

enum class Outcome { pending, committed, never, unknown };

// What a writer is told of the commit that it ordered.
inline Outcome outcome_of(const Point& commit, const Engine& engine) {
  const Point confirmed = engine.confirmed();
  if (confirmed.number < commit.number)
    return confirmed.term > commit.term ? Outcome::never : Outcome::pending;
  const Holds holds = engine.holds(commit);
  if (holds == Holds::by_term) return Outcome::unknown;
  return holds == Holds::yes ? Outcome::committed : Outcome::never;
}

}  // namespace wharf::cluster
