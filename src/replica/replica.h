// What a relay does to the database on its own host. docs/internals/protocol.md, "Standbys", explains the whole.
//
// A *node* is a database that belongs to a cluster. Its files say so, and no worker may write to it unless it leads.
// Always kept <= confirmed <= durable <= last. Other processes may raise `kept` and `durable` at any time, and `last`
// while writes are allowed. Whatever is ordered gets synced without being asked.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "handle/handle.h"
#include "shared/node.h"

namespace wharf::replica {

// One commit, and the history that ends with it. It is the same on every node. Commits that share a record travel
// as one, under the last one's number, so numbers can be skipped.
struct Place {
  uint64_t term = 0;  // the cluster's: one primary's reign. It is 0 until the first begins
  CommitNumber number = 0;
  uint64_t digest = 0;  // of the commit and of its parent's digest

  bool operator==(const Place&) const = default;
};

struct Shipped {
  Place place;
  std::string bytes;  // under 4 MiB, and sealed to `place` and its parent
};

struct PageBody {
  PageId id = 0;
  ByteSpan body;
};

enum class Holds {
  no,
  yes,
  too_old,  // the number is below `kept`
};

// What a commit waits for before it is acknowledged or seen.
enum class Confirming {
  // Only the primary's own disk. It goes on without a relay, also after a restart, and standbys may lag.
  alone,
  // Replica::confirm. Once every handle has closed, the node is a standby again.
  by_quorum,
};

// An undo cannot restore a page that is damaged. The node then *gives up* its history: it is left as by Replica::begin_copy, but with
// pages that no copy may build on, and the call throws Errc::busy. This is called first, to discard any copy that was set aside.
using BeforeGivingUp = std::function<void()>;

// One at a time for each database, which the caller must see to. For one thread at a time, but for await_news.
// Every call may throw Error, and one that orders records waits for room for at most the handle's timeout.
class Replica {
 public:
  // Finishes an undo that was interrupted. A database that is in no cluster becomes a primary that confirms alone.
  //
  // A *fallback sender* does neither, and may be beside another on a primary, until that one appends, undoes or copies. It only reads,
  // confirms and releases reads.
  explicit Replica(
      Handle& handle, bool is_fallback = false, BeforeGivingUp before_giving_up = [] {});
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;
  ~Replica();

  Place last();
  CommitNumber durable() const;
  // Snapshots, answers and checkpoints go no further. After a crash it may be lower than it was, never higher. It can rise by
  // itself, as commits that their sender had confirmed become durable.
  Place confirmed();
  // Waits for any sync that keeps it below what `confirm` and `append` have said. It then rises only through those calls.
  CommitNumber settle_confirmed();
  Place kept();  // the log has every commit after this one
  Holds holds(const Place& place);
  std::optional<Place> place_of(CommitNumber number);      // from `kept` to `last`
  std::optional<LogPosition> end_of(CommitNumber number);  // of its record, if the log still has that

  // The commits after a number, synced or not: as many as fit, but at least one. None if there is none, or if the
  // first is no longer kept.
  std::vector<Shipped> read_commits(CommitNumber after, size_t bytes_max);
  // The first follows `last`. Errc::corrupt, with nothing appended, if one is damaged or follows another history.
  // After any other error some of them may have been. Writes must not be allowed.
  void append(std::span<const Shipped> commits);
  // Takes back the commits after a number, which is at least the confirmed one. It waits for a sync.
  void undo_to(CommitNumber number);
  // Says that nothing can take back the commits up to a number, which is at most the last. Each is confirmed as soon as
  // it is also durable here, so the caller need not wait for that. Call it now and then even with the same number, which
  // lets an idle log record it.
  void confirm(CommitNumber number);

  // These replace the database with another node's while readers stay attached. The first undoes the tail. Until the last
  // has returned, even after a crash, new snapshots wait and then give Errc::busy, and the node has no commits to ask about.
  void begin_copy();
  void put_pages(std::span<const PageBody> pages);
  void end_copy(const Place& place);  // which is then kept, confirmed and last. It waits for a sync
  bool is_copying() const;

  // Orders a term's first commit, and leaves writes forbidden. With Confirming::alone it is a promotion instead: it
  // confirms the whole log, allows writes and waits for a sync. Any list of hosts is stored by that same commit.
  Place begin_term(uint64_t term, Confirming confirming, std::string_view host_list = {});
  // The bytes of tree/host_list_room.h, as of the confirmed commit. The second call waits for a sync. It is for a primary of
  // lagging standbys, even one whose writes have just been forbidden.
  std::string host_list();
  void commit_host_list(std::string_view bytes);
  // Once this has returned from forbidding them, no worker orders a commit, wherever it was paused. Writers wait through
  // a short ban. A primary that confirmed alone stops doing so for good, and the call waits for a sync.
  void allow_writes(bool allowed);
  // Writes must be forbidden already. Until the next call of allow_writes, writers wait for as long as they may.
  void hold_writes();
  bool takes_writes() const;
  bool confirms_alone() const;
  // For a primary that confirmed alone until its writes were forbidden, and has followed nobody since. It waits for a sync.
  void confirm_alone_again();
  NodeMode mode() const;
  // Opens a lagging primary's session, and lets onlookers read while this object lasts. A promotion does the same.
  void open_as_primary();
  // The uptime until which that counts, or `endless_lease`. Set it first.
  platform::Nanos lease_end() const;
  void set_lease_end(platform::Nanos uptime);
  // Takes the opening back. It touches no disk and waits for nothing. Once it has returned, no worker of such a primary orders a commit or
  // begins a fresh read, wherever it was paused.
  void shut_as_primary();
  uint64_t term() const;              // that of the last record, from memory
  bool is_opened_as_primary() const;  // it stays true if writes are only forbidden
  // Forbids writes, and makes plain snapshots ask the relay for the latest commit, until the next promotion. It waits for a sync.
  void join_quorum();
  bool has_quorum() const;
  // Makes the database a lone one again, with all that it has. It goes on keeping its log only for an archive. Make no other call afterwards.
  void leave();

  // How many bytes of commits the log keeps after checkpoints have passed them. The files remember it. It starts at 0,
  // and a full disk takes these first.
  void set_log_keep_bytes(uint64_t bytes);
  // The log after that commit is kept as well, up to the size of the database, until the next call or this handle's end.
  void hold_log_after(std::optional<CommitNumber> number);

  // A reader that wants the latest state takes the next read index, from 1. This is the last one taken.
  uint64_t read_index() const;
  // A lower one than before changes nothing. On a quorum's host the first opens the session, and one is taken for that.
  void release_reads(uint64_t read_index);
  void note_drained(uint64_t read_index);  // as in NodeState

  // For Database::role and the stats. Call it whenever the primary is heard from.
  void note_primary(std::string_view address, CommitNumber confirmed_there);

  // Sleeps until a flush has begun or ended or a reader has taken a read index, or for at most `longest`. Pass the last
  // result, or 0. Any thread may call it.
  uint32_t await_news(uint32_t seen, platform::Nanos longest) const;
  // Under heavy load, stays awake a little for such news, or for `has_input`. True if any came.
  bool poll_news(const std::function<bool()>& has_input);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace wharf::replica
