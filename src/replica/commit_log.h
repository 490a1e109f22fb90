// A node's log as a list of commits by number: the kept segments, the live ones, and what is still staged.
//
// Numbers go back only at a segment header, since an undo ends with one. So the headers alone say which generation has
// a commit, and which of its commits were taken back. A generation's records are read when they are asked for.
#pragma once

#include <deque>

#include "replica/replica.h"
#include "replica/unsynced.h"

namespace wharf::replica {

struct LoggedCommit {
  Place place;
  LogPosition begin{};  // of its record, or of a later segment header
  LogPosition end{};
  ClockReading clock;    // of the same
  bool is_lone = false;  // whether the database was in no cluster
  uint32_t offset = 0;   // in the copy of its generation
};

// For one thread at a time.
class CommitLog {
 public:
  explicit CommitLog(const Log& log);

  // Takes in what has been ordered, and forgets what is no longer kept. The rest answer as of this.
  void refresh();

  Place last() const { return last_.place; }
  Place kept() const { return stretches_.empty() ? last() : stretches_.front().start.place; }
  std::optional<LoggedCommit> find(
      CommitNumber number);  // nullopt unless a record from `kept` on ends with it
  std::optional<LogPosition> end_of(CommitNumber number);  // of its own record
  Generation generation_after(CommitNumber number);        // the first that a reader from there on needs
  // Visits the later commits until that returns false. It visits none if the first is not kept.
  using Visit = std::function<bool(const Place& parent, const LoggedCommit& commit, ByteSpan record)>;
  void for_each_after(CommitNumber number, const Visit& visit);

 private:
  // One generation.
  struct Stretch {
    Span span;
    LoggedCommit start;              // what its header says
    CommitNumber last = UINT64_MAX;  // any later commits in it were undone
    LogPosition read_to = span.begin;
    std::vector<LoggedCommit> commits{};
    std::vector<char> records{};

    Generation generation() const { return generation_of(span.begin); }
  };
  using Stretches = std::deque<Stretch>;

  bool try_take_in(Head head);
  void take_in_headers(LogPosition end);
  std::optional<SegmentHeader> find_header(Generation generation) const;
  void begin_generation(const SegmentHeader& header);
  Stretch* newest_if_at(LogPosition position);
  void add(Stretch& stretch, ByteSpan record);
  bool read(Stretch& stretch, CommitNumber until = UINT64_MAX);
  void read_slice(Stretch& stretch, LogPosition stop, LogPosition end);
  std::optional<LoggedCommit> find_in(Stretch& stretch, CommitNumber number);
  void note_use(Generation generation);
  Stretches::iterator stretch_after(CommitNumber number);

  const Log& log_;
  const Region& region_;
  LogPosition seen_{};
  LoggedCommit last_;
  Stretches stretches_;
  std::deque<Generation> lately_used_;  // those whose records are in memory
  Stretch forgotten_{};  // whose memory the next one takes, since to get more would hold up commits
  UnsyncedRecords unsynced_;
  SegmentReader reader_;
  Buffer scratch_;
};

}  // namespace wharf::replica
