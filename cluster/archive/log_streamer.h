// Keeps an archive's log up with a database's, in rounds.
//
// Objects hold only confirmed commits, and name their parents by digest. So whatever an archiver writes is true, however
// late it comes, and archivers need no lock. They leave the work to each other only to save space.
#pragma once

#include <set>

#include "archive/clocks.h"
#include "archive/histories.h"
#include "archive/originals.h"

namespace wharf::archive {

// Errc::invalid_argument if the archive is another database's. One that was restored from that database is welcome.
DatabaseName admit(Store& store, const Handle& handle);

// A reading before which no commit was confirmed, on any host, that this one lacks. Errc::busy if its cluster does not answer.
ClockReading await_all_commits(const Handle& handle);

// Whether commits get their times from another host's clock.
bool follows_another_clock(const Handle& handle);

// Where this host last gave way to another primary.
using FindYield = std::function<std::optional<YieldName>()>;

// For one thread at a time. After an Error the next round tries again.
class LogStreamer {
 public:
  LogStreamer(Handle& handle, Store& store, platform::Nanos interval, FindYield find_yield = {},
              HasAnotherKey has_another_key = {})
      : handle_(handle),
        store_(store),
        interval_(interval),
        find_yield_(std::move(find_yield)),
        originals_(store, handle, std::move(has_another_key)),
        head_{.writer = platform::random_u64(), .odometer = {1}} {}

  struct News {
    bool has_moved = false;  // it goes on from a commit that it did not write itself, which may have no base
    bool has_left_gap = false;
    uint64_t bytes = 0;
  };
  // `base_time` goes into the head. If it `insists`, it leaves nothing to another archiver or a later round.
  void run_round(RecordTime base_time, bool insists);
  // Whether the database keeps more log than usual for as long as rounds succeed, so that a bulk load cannot outrun them.
  void set_holds_log(bool holds) { holds_log_ = holds; }
  // Those that this host's clock has had. The next round records any that no commit saw.
  void add_settings(std::span<const int64_t> settings);
  News take_news() { return std::exchange(news_, {}); }

  const Head& head() const { return head_; }
  // By this host's clock, when the archive last had every commit, if the head's reach is by another's. Else 0.
  RecordTime caught_up_at() const { return caught_up_at_; }
  bool is_admitted() const { return admitted_.has_value(); }
  bool is_leaving_it_to_another() const { return platform::now() < leaves_until_; }

 private:
  void note(const std::string& name);
  void advance_odometer(const std::optional<Head>& stored, const ClockReading& before);
  void note_settings(const ClockReading& now);
  void doubt_base();
  void heed(const std::optional<Head>& stored);
  void go_on_from(const Head& stored);
  void find_end();
  Reach by_writers_clock(Reach reach, const Moment& last);
  bool was_set_aside(const Moment& commit, RecordTime until) const;
  void hold_log();
  void write_commits(Reach reach);
  bool is_head_due() const;

  Handle& handle_;
  Store& store_;
  platform::Nanos interval_;
  FindYield find_yield_;
  replica::Tap tap_{handle_};
  bool holds_log_ = false;
  std::vector<int64_t> settings_;  // that are yet to be noted
  ClockNotes clock_notes_{store_};
  Originals originals_;
  LogWriter writer_{handle_.log().region().page_bytes()};
  std::optional<DatabaseName> admitted_;
  std::set<std::string> noted_;  // since then
  Head head_;
  bool has_end_ = false;        // whether the head's last commit is one to go on from
  std::optional<Head> stored_;  // as last read or written
  platform::Nanos leaves_until_ = 0;
  // A confirmed commit that the archive lacked when this archiver saw it.
  struct Awaited {
    CommitNumber number = 0;
    RecordTime seen = 0;
  } awaited_;
  bool has_rival_ = false;                // whether it has seen the head of another history
  std::vector<RecordTime> rivals_times_;  // until it has caught up
  platform::Nanos round_began_ = 0;
  RecordTime caught_up_at_ = 0;
  // The clock that dated that commit had reached `reading` when this host's steady clock showed `seen`.
  struct WritersClock {
    CommitId commit;
    ClockReading reading;
    platform::Nanos seen = 0;
  } writers_clock_;
  News news_;
};

}  // namespace wharf::archive
