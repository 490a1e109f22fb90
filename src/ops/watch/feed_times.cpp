// Finding the feed's point at a time. The commits' dates find it, and the rule that the archive uses checks it.
#include <iomanip>
#include <set>

#include "api/state.h"
#include "feed/ages.h"
#include "log/recorded_clocks.h"
#include "ops/watch/feed_points.h"

namespace wharf {
namespace ops {
namespace {

using feed::ClockNote;
using feed::FeedMark;

constexpr size_t offered_points_max = 8;

class FeedTimes {
 public:
  FeedTimes(PageReader& pages, const ClockReading& now, bool is_of_cluster)
      : pages_(pages),
        now_(now),
        is_of_cluster_(is_of_cluster),
        volumes_(tree::list_volumes(pages)),
        start_(volumes_.at(0).after),
        last_(feed::last_mark(pages, volumes_.back())) {
    list_stretches();
  }

  Point point_before(RecordTime time) const {
    const auto [before, after] = split(start_, last_, time);
    const std::optional<std::vector<Uptime>> others = other_meanings(time, before, after);
    if (!before && (!others || others->empty())) {
      fail(Errc::feed_expired, pages_.path(), "its feed does not reach back to that time; it starts ",
           start_.time - time + 1, " ms later, after commit ", start_.number);
    }
    if (others && others->empty()) return point_of(before.value());
    fail(Errc::invalid_argument, pages_.path(),
         "its feed cannot tell which commits came before that time, since ",
         others ? "a clock was stepped"
                : "a release before 0.8 made them, or may have, and recorded no uptimes",
         "; give a point instead. The time may mean",
         offer(before.value_or(start_), others.value_or(std::vector<Uptime>())));
  }

 private:
  // The commits that were made under one note.
  struct Stretch {
    ClockNote note;
    FeedMark last;
  };
  using Mark = std::optional<FeedMark>;

  FeedMark mark_at(CommitNumber number) const {
    number = std::max(number, start_.number);
    return feed::last_mark(pages_, tree::find_volume_after(pages_, number).value(), number);
  }

  ClockNote note_of(const FeedMark& mark) const {
    const auto stretch = std::ranges::lower_bound(stretches_, mark.number, {},
                                                  [](const Stretch& each) { return each.last.number; });
    return stretch != stretches_.end() && stretch->note.commit <= mark.number && is_under(stretch->note, mark)
               ? stretch->note
               : ClockNote();
  }

  // A lone database could go from release 0.8 back to one that writes no notes. That cannot be in the note's own session, or
  // once there are nonces.
  bool is_under(const ClockNote& note, const FeedMark& mark) const {
    const tree::RootRecord root = tree::read_root_record(pages_);
    if (is_of_cluster_ || mark.number == note.commit ||
        (root.nonces_from != 0 && mark.number >= root.nonces_from))
      return true;
    if (mark.number >= root.epoch_first) return root.epoch_first <= note.commit;
    const std::optional<tree::Epoch> epoch = tree::find_ended_epoch(pages_, mark.number);
    return epoch && epoch->first <= note.commit;
  }

  // A volume that an earlier release began has no copy of the last note, so that ends there.
  void list_stretches() {
    for (size_t index = 0; index < volumes_.size(); ++index) {
      const std::vector<ClockNote> notes = feed::list_clock_notes(pages_, volumes_[index]);
      const FeedMark end = index + 1 < volumes_.size() ? volumes_[index + 1].after : last_;
      for (size_t at = 0; at < notes.size(); ++at) {
        if (!stretches_.empty() && stretches_.back().note.commit == notes[at].commit) stretches_.pop_back();
        stretches_.push_back({notes[at], at + 1 < notes.size() ? mark_at(notes[at + 1].commit - 1) : end});
        if (at + 1 < notes.size() && notes[at + 1].commit <= start_.number) stretches_.pop_back();
      }
    }
  }

  // The last commit that is dated before the time, and the first that is not. Times never fall, so it halves the range.
  std::pair<Mark, Mark> split(FeedMark before, FeedMark after, RecordTime time) const {
    if (before.time >= time) return {std::nullopt, before};
    if (after.time < time) return {after, std::nullopt};
    for (CommitNumber low = before.number, high = after.number - 1; low < high;) {
      const CommitNumber middle = high - (high - low) / 2;
      if (const FeedMark mark = mark_at(middle); mark.time < time) {
        before = mark;
        low = middle;
      } else {
        after = mark;
        high = mark.number - 1;
      }
    }
    return {before, after};
  }

  RecordedClocks clocks() const {
    std::vector<RecordedClocks::Note> notes;
    for (const auto& [note, last] : stretches_) {
      const bool begins_run = notes.empty() || notes.back().clock.uptime.boot != note.clock.uptime.boot;
      notes.push_back({note.clock, note.commit, begins_run});
      notes.push_back({note.reading_at(last), last.number});
    }
    std::map<uint64_t, RecordedClocks::Note> last_notes;  // by their boots
    for (const RecordedClocks::Note& note : notes)
      last_notes[note.clock.uptime.boot] = {note.clock, note.commit};
    // A setting counts though none of these commits was made under it.
    const auto add_setting = [&](const ClockReading& reading) {
      const auto found = last_notes.find(reading.uptime.boot);
      if (found == last_notes.end()) return;
      RecordedClocks::Note& note = notes.emplace_back(found->second);
      note.clock.time = note.clock.uptime.milliseconds + reading.setting();
    };
    for (const feed::Volume& volume : volumes_) {
      for (const feed::Reading& reading : feed::list_readings(pages_, volume)) add_setting(reading.clock);
    }
    add_setting(now_);
    if (!stretches_.empty() && stretches_.back().note.clock.uptime.boot == now_.uptime.boot)
      notes.push_back({now_, last_.number});
    return RecordedClocks(std::move(notes));
  }

  // Nullopt if either commit has no note.
  std::optional<std::vector<Uptime>> other_meanings(RecordTime time, const Mark& before,
                                                    const Mark& after) const {
    const FeedMark first = before.value_or(start_), next = after.value_or(last_);
    const ClockNote from = note_of(first), until = note_of(next);
    const uint64_t boot = from.clock.uptime.boot;
    if (boot == 0 || until.clock.uptime.boot == 0) return std::nullopt;

    RecordedClocks::Span span{first.number, from.reading_at(first),
                              until.reading_at(after.value_or(FeedMark{.time = record_time_max}))};
    if (!before) span.from = {0, {boot, 0}};
    if (!before && from.may_hide_time_of(start_)) span.until = from.clock;
    std::vector<Uptime> others = clocks().other_meanings(time, span).value();
    // What came before the start has expired under any setting.
    if (!before) {
      std::erase_if(others, [&](const Uptime& other) {
        return other.boot == boot && other.milliseconds <= span.until.uptime.milliseconds;
      });
    }
    // Between two boots only the dates tell the time, and an earlier commit contradicts this one's.
    if (until.clock.uptime.boot != boot && from.may_hide_time_of(first)) others.push_back(from.clock.uptime);
    return others;
  }

  // Of commits whose times are hidden, it can tell only the first and the last.
  std::vector<FeedMark> last_commits_at(const Uptime& moment) const {
    std::vector<FeedMark> marks;
    for (const auto& [note, last] : stretches_) {
      if (note.clock.uptime.boot != moment.boot) continue;
      if (moment.milliseconds <= note.clock.uptime.milliseconds)
        return marks.empty() ? std::vector{mark_at(note.commit - 1)} : marks;
      const RecordTime time = note.clock.time + (moment.milliseconds - note.clock.uptime.milliseconds);
      const FeedMark first = mark_at(note.commit);
      marks = {split(first, last, std::max(time, first.time + 1)).first.value()};
      if (time <= first.time) marks.push_back(first);
    }
    return marks;
  }

  std::string offer(const FeedMark& by_dates, const std::vector<Uptime>& others) const {
    std::set<std::pair<CommitNumber, uint64_t>> points{{by_dates.number, by_dates.epoch}};
    for (const Uptime& other : std::span(others).first(std::min(others.size(), offered_points_max))) {
      for (const FeedMark& mark : last_commits_at(other)) points.emplace(mark.number, mark.epoch);
    }
    std::string text;
    for (const auto& [number, epoch] : points)
      text +=
          concat(text.empty() ? " " : " or ", number, "@", std::hex, std::setfill('0'), std::setw(16), epoch);
    return text;
  }

  PageReader& pages_;
  const ClockReading now_;
  const bool is_of_cluster_;
  const std::vector<feed::Volume> volumes_;
  const FeedMark start_;
  const FeedMark last_;
  std::vector<Stretch> stretches_;  // in order
};

}  // namespace
}  // namespace ops

Point feed_point_before(Database& database, FeedTime time) {
  txn::Engine& engine = Database::State::engine_behind(database);
  const txn::Engine::WorkspacePtr snapshot = ops::look_at_feeds_ends(engine);
  PageReader& pages = snapshot->lane();
  if (!feed::is_enabled(pages)) ops::fail_no_feed(pages.path());
  const Region& region = engine.handle().log().region();
  const uint64_t shared_boot = region->node.boot.load();  // a reader may not set it
  return ops::FeedTimes(pages, read_clock(shared_boot != 0 ? shared_boot : identify_boot()),
                        is_of_cluster(region))
      .point_before(std::clamp<int64_t>(time.time_since_epoch().count(), 0, record_time_max));
}

}  // namespace wharf
