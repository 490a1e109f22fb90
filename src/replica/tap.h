// What an archiver does to a database: it reads the confirmed commits and raw pages, and has the log kept for that.
//
// Only a node keeps its log, so a lone database becomes one, though it is in no cluster. Unlike a
// Replica, a Tap takes no part in a cluster. Any number may run beside a relay, and each may be paused for any time.
#pragma once

#include "commit/draft.h"
#include "replica/commit_log.h"
#include "replica/copy_sender.h"

namespace wharf::replica {

// A commit by all its names. The first two tell it from any other.
struct Moment {
  CommitNumber number = 0;
  uint64_t digest = 0;
  uint64_t tag = 0;  // see history/history.h
  RecordTime time = 0;
  Position position = 0;  // where it ends. It is 0 in a cluster, where each node has its own
  Uptime uptime{};        // at that time

  bool is_same_commit(const Moment& other) const { return number == other.number && digest == other.digest; }
  Point point() const { return {tag, number}; }
  ClockReading clock() const { return {time, uptime}; }
  void set_clock(const ClockReading& clock) {
    time = clock.time;
    uptime = clock.uptime;
  }
};

// For one who was given no size. It is never less than the database keeps already, since somebody may have asked for that.
enum class KeptFor { standbys, archive };
uint64_t usual_log_keep_bytes(const Handle& handle, KeptFor reader);

// With 0 it keeps none again. A member of a cluster is left as it is, since its relay decides.
void keep_log_of_lone(Handle& handle, uint64_t bytes);

// For a node, and one thread at a time. Every call may throw Error.
class Tap {
 public:
  explicit Tap(Handle& handle) : handle_(handle) {}

  // Takes in the commits that have been confirmed. The next four answer as of this.
  void refresh();
  LogPoint confirmed() const { return confirmed_; }
  Holds holds(const Moment& commit);
  uint64_t term_of(const Moment& commit);  // 0 unless it holds that, as a cluster's
  // Visits the commits after one that it holds, until that returns false. It stops early if the log has moved on.
  using Visit = std::function<bool(const Moment& commit, std::span<const ForeignEntry> entries)>;
  void for_each_after(Moment parent, const Visit& visit);

  // Keeps the log after that commit, or no more, for as long as this handle lives; see log/kept_segments.h. It also tells the
  // host's relay that there is an archive.
  void hold_log_after(std::optional<CommitNumber> number) noexcept;

  // A new snapshot, and its last commit. That may have a later time and position than its own, at which it was still the last.
  struct Copy {
    std::unique_ptr<CopySender> pages;
    Moment last;
  };
  Copy begin_copy();

 private:
  Handle& handle_;
  const Region& region_ = handle_.log().region();
  CommitLog commits_{handle_.log()};
  LogPoint confirmed_;
  std::vector<ForeignEntry> entries_;
};

}  // namespace wharf::replica
