// The settings of the clock under which the feed's commits were made. A note is stored only when the boot or the
// setting changes, and each volume begins with a copy of the last one, so that it can outlast those before it.
//
// They lie after all the pieces in a volume's tree of pieces, where releases before 0.8 never look.
#pragma once

#include "log/clock.h"
#include "tree/volumes.h"

namespace wharf::feed {

// It holds from its commit until the next note's.
struct ClockNote {
  // Whether the reading is of the same boot and setting.
  bool covers(const ClockReading& reading) const;
  // Whether one of its commits may have got its time from an earlier one, whose clock was ahead of this.
  bool may_hide_time_of(const tree::FeedMark& mark) const {
    return mark.time == dated && dated >= clock.time + clock_step_min;
  }
  // Of one of its commits. If the time is hidden, this is the latest that it can have been.
  ClockReading reading_at(const tree::FeedMark& mark) const {
    return {mark.time, {clock.uptime.boot, clock.uptime.milliseconds + (mark.time - clock.time)}};
  }

  CommitNumber commit = 0;
  ClockReading clock;    // its boot is 0 if there is no note
  RecordTime dated = 0;  // the time that the commit has in the feed
};

// The one that holds for that commit, which is the volume's own or the one that it follows.
ClockNote find_clock_note(PageReader& pages, const tree::Volume& volume, CommitNumber commit = UINT64_MAX);
std::vector<ClockNote> list_clock_notes(PageReader& pages, const tree::Volume& volume);
void put_clock_note(PageEditor& pages, const tree::Volume& volume,
                    const ClockNote& note);  // changes root_page

}  // namespace wharf::feed
