// How old the feed's commits are. No date makes one old: time counts only between two readings of one boot's uptime.
//
// The clock notes give most of those readings. The rest are stored beside them, where releases before 0.9 never look.
#pragma once

#include <span>

#include "feed/clock_notes.h"

namespace wharf::feed {

// Every commit up to this one was made no later than that.
struct Reading {
  CommitNumber commit = 0;
  ClockReading clock;
};

// All that the volume knows, in order. Some may be from before its start.
std::vector<Reading> list_readings(PageReader& pages, const tree::Volume& volume);
// It replaces the one that was stored under that number.
void put_reading(PageEditor& pages, const tree::Volume& volume, CommitNumber under, const Reading& reading);

// For the next volume, so that a setting is not forgotten with its commits: of the last boot's readings, those with the
// highest setting and with the lowest that may be right.
std::vector<Reading> readings_to_carry(PageReader& pages, const tree::Volume& volume);

// The last commit that is known to be older than that many milliseconds, or 0.
CommitNumber last_older_than(PageReader& pages, std::span<const tree::Volume> volumes, uint64_t age,
                             const ClockReading& now);

// The number to store a reading under, if without one the volume's commits would not grow older in this boot.
std::optional<CommitNumber> missing_reading(PageReader& pages, const tree::Volume& volume, uint64_t boot);

}  // namespace wharf::feed
