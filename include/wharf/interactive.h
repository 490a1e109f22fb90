// For a layer, such as SQL, whose caller sees each result at once and will not run a transaction again.
#pragma once

#include "wharf/wharf.h"

namespace wharf {

// A transaction that avoids conflicts by locking what it has used, and that can move to a later snapshot.
//
// Its work goes in steps: `mark`, some reads and writes, and `secure`. If that fails, `retract` the step, `advance` and do it
// again. Its locks end as its commit is ordered, so writers of one row share a flush.
//
// Locks are hints, which only interactive transactions heed. Those on a standby take them on the primary, at a round trip for each step.
// The commit is validated like any other. So a wait for one
// never fails: a holder that is paused, dead, deadlocked or too slow loses its locks, and may then meet Errc::conflict.
// A read of the empty key is never locked, so that suits a header that everybody reads.
//
// The calls that move the snapshot or forget reads also end every cursor.
class WHARF_API InteractiveTransaction : public Transaction {
 public:
  // `begun` must be unused, and must see only durable commits if it is exclusive. A running holder is waited for 1 s, and then for as long as
  // `more_time` grants, until that says 0.
  explicit InteractiveTransaction(Transaction begun,
                                  std::function<std::chrono::nanoseconds()> more_time = {});

  // Names the code that runs it, before its first lock. All processes learn what follows each step of each kind: whether it writes
  // at all, which tables it writes and so must lock alone, and which it goes on to lock. Two that could deadlock take turns.
  void set_kind(uint64_t kind);
  void note_step(uint64_t code);  // names the code of each later step
  void mean_to_write();           // from now on it counts as having written
  // Until it writes, `secure` keeps it on the snapshot of its first result. So that this costs it no commit, its first step locks
  // the contested tables that its kind goes on to read before it writes. After this call it moves instead, for as long as its
  // kind has gone on to write after each of its steps.
  void let_reader_move();

  void mark();
  // Locks what it has read and written since the last call that succeeded. False if another commit has changed one of those
  // reads. Otherwise they may be shown, since they hold in a durable state too. Until it writes, it may go without locks.
  [[nodiscard]] bool secure();
  // The same just before the commit, with no wait for the disk.
  [[nodiscard]] bool secure_for_commit();
  void lock(Table table, Bytes key);  // as for a write
  void lock_everything();             // it waits for the holders of all locks, but shuts out no plain commit
  void unlock();                      // all, for one that will only read from now on
  // Undoes the writes and forgets the reads since the mark. Savepoints from since then end. The locks stay.
  void retract();
  // Moves to the newest snapshot, which may not be durable. False if anything that it has read differs there. It can then still
  // read its old snapshot, but a commit of any write fails with Errc::conflict.
  [[nodiscard]] bool advance();
  // Begins again on the newest snapshot, and keeps only its locks.
  void restart();
  // Waits for the holders of all locks, and then becomes as if from begin_exclusive(Sees::ordered). Errc::busy if another
  // exclusive transaction outlasts `more_time`. False if it could not advance, and on a standby. After either it is as it was, but for its locks.
  [[nodiscard]] bool make_exclusive();

  // Transaction::commit, with a ticket. It calls `when_unlocked`, which must not throw, once the commit is ordered or never will be.
  Ticket commit_and_tell(const std::function<void()>& when_unlocked);

  enum class Reads {
    usual,
    hidden,    // `secure` does not wait for them to be durable
    unlocked,  // nor does it lock them
    unnoted,  // not validated or locked, and nor are the table's writes locked. So serializability is the caller's task
  };
  // For that table's later reads and cursors, until it restarts.
  void treat_reads(Table table, Reads treatment);
  // What `get` would give if this transaction had written nothing.
  [[nodiscard]] std::optional<std::string> get_committed(Table table, Bytes key);

  // Call it just before the commit, for a row that it has put, which ends in a big-endian signed number of that many bytes, and
  // whose reads are unnoted. The commit stores the higher of its own number and the committed one. It conflicts only if the row
  // has changed in any other way than by a rise. False, with no effect, if the two rows differ before their numbers, or the
  // transaction is exclusive or large.
  [[nodiscard]] bool keep_highest(Table table, Bytes key, size_t number_bytes);

  // A number above `floor`, and above all that other transactions of this host have drawn for the table, unless those have ended
  // before this one's snapshot. Hosts that forward their commits seldom draw the same.
  // Nullopt once about 1,000 tables have had numbers since the database was first opened.
  [[nodiscard]] std::optional<uint64_t> draw_number(Table table, uint64_t floor);

  // A tally for the kind, of whether steps that were done again showed the same. It is steady once many have, and none has not.
  // Such a kind gains little from securing its steps before the commit.
  void note_repeat(bool showed_the_same);
  [[nodiscard]] bool is_steady();
};

}  // namespace wharf
