// Where the feed's commits are kept: a row of volumes (tree/volumes.h), of which only the newest grows.
//
// A commit adds itself, so the feed is atomic with the tables, and is recovered and replicated with them. It has one row
// in its volume's tree of commits. What does not fit there goes into the tree of pieces, so the first has no large values.
//
// The commit that starts a new volume also discards those that are past the feed's limits. Cleanup then frees them as it
// does a dropped table. So nobody has the job of trimming, and nobody can hold it up.
#pragma once

#include <span>

#include "feed/clock_notes.h"
#include "feed/settings.h"
#include "tree/cursor.h"
#include "tree/volumes.h"

namespace wharf::feed {

using tree::FeedMark;
using tree::Volume;

// What a commit needs to know. It holds for as long as the root page is unchanged.
struct FeedStore {
  static FeedStore read(PageReader& pages);  // of a feed that is enabled

  Settings settings;
  Volume newest;
  ClockNote clock;  // the last
};

// Of the commit that is being built.
struct Signature {
  Point point;
  ClockReading clock;  // a glance will do
  Bytes label;
};

// A stream of events (events.h), in order. The values were written aside, and the feed takes over their pages.
struct Stream {
  std::span<const tree::Value> before{};
  Bytes events;
  std::span<const tree::Value> after{};
};

inline constexpr size_t piece_key_bytes = sizeof(CommitNumber) + sizeof(uint32_t);

void append(PageEditor& pages, const FeedStore& feed_store, const Signature& signature, const Stream& stream);
// Leaves a feed that has only what follows this commit. That starts one, or stands in for a commit that it cannot hold.
void start_after(PageEditor& pages, const Signature& signature);
// Ends the feed. `discard` is given each of its trees.
void remove(PageEditor& pages, const std::function<void(PageId root)>& discard);

// Whether `trim` would do anything, were it called now.
bool needs_trimming(PageReader& pages, const ClockReading& now);
// For a feed that has had no commits to do it, or whose limits have been lowered.
void trim(PageEditor& pages, const ClockReading& now);
// The last commit that `trim` would take, or 0. It spares the very last, so that expiring the rest needs no new volume.
CommitNumber last_to_expire(PageReader& pages, const ClockReading& now);
// One step of erasing the commits up to that number. The first puts them all out of sight. Returns true after the last.
bool expire_through(PageEditor& pages, CommitNumber number);

// A commit as its row has it.
struct StoredCommit {
  // The row is a cursor's in a tree of commits, or a copy of one. The views are into `value`.
  static StoredCommit parse(const PageReader& pages, Bytes key, Bytes value);
  static StoredCommit at(const PageReader& pages, const tree::Cursor& commits) {
    return parse(pages, commits.key(), commits.value().local);
  }

  FeedMark mark;
  uint32_t pieces = 0;
  Bytes label;
  Bytes events;  // the stream, up to its first piece
};

std::string commit_key(CommitNumber number);
std::string piece_key(CommitNumber number, uint32_t piece);
// Of the volume's last commit up to that number, or else of the commit that the volume follows.
FeedMark last_mark(PageReader& pages, const Volume& volume, CommitNumber number = UINT64_MAX);

}  // namespace wharf::feed
