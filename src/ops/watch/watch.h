// The parts of a wait for a change, for those who wait for many at once.
#pragma once

#include <memory>
#include <span>

#include "handle/handle.h"
#include "ops/watch/commits.h"
#include "wharf/operations.h"

namespace wharf::ops {

// The longest that a watcher sleeps. After that it flushes commits whose own process has not.
inline constexpr platform::Nanos abandoned_after = 50 * platform::millisecond;

// For one thread at a time.
class Watch {
 public:
  virtual ~Watch() = default;

  virtual void check_files(const Handle& handle) { handle.files().check_is_current(); }  // before each look

  // Accounts for the commits that are confirmed now. If none counts, the position says how far it has looked.
  Change catch_up() { return advance(nullptr); }
  // The same, but it may go only as far as `recent` does, unless that is null.
  virtual Change advance(RecentCommits* recent) = 0;
  // After that: pages of which any commit that counts will change one. Empty if there is no short list.
  virtual std::span<const PageId> telltales() const { return {}; }
  // Gives back its snapshots and lanes until it next needs them.
  virtual void travel_light() {}
};

// The position or token from which a caller watches some rows, or with no table every commit.
class WatchStart {
 public:
  WatchStart(Handle& handle, Position after, Table table = {}, const Range& keys = {});

  Position position() const { return after_; }
  // Makes a change possible where none was found, unless the caller is known to have seen this history at that position.
  Change judge(Change found) const;
  Change give_out(Change answer) const;  // so that the caller can go on from its position

 private:
  Handle& handle_;
  Position after_;
  GivenPositions::Audience audience_;
  bool is_doubtful_ = true;
};

// `after` must be confirmed.
std::unique_ptr<Watch> watch_commits(Handle& handle, LogPosition after);
std::unique_ptr<Watch> watch_rows(Handle& handle, Table table, const Range& keys, LogPosition after);
std::unique_ptr<Watch> watch_feed(Handle& handle, Point after);

bool is_ticket(const Handle& handle, Position number);  // if not, it is a position

// A position as it is, or one just after the commit that a ticket's token names, which must be confirmed.
LogPosition position_for(Database& database, Position after);

// Sleeps until the confirmed position is past `seen`. False at the deadline.
bool await_progress(Handle& handle, LogPosition seen, const Deadline& deadline);

}  // namespace wharf::ops
