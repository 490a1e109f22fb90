// A copy for a standby: the raw pages of one snapshot, in parts. Unlike a backup's they are not cleared, since later
// commits arrive as deltas on them. Free pages are left out, and so are those that the receiver is known to have.
//
// A part is a CopyHeader, and then whole pages in rising order. Each part has the header, so a receiver may begin at any.
#pragma once

#include "replica/replica.h"

namespace wharf::replica {

// A commit by both its names. The tag tells two histories apart even when the kept log no longer has its digest.
struct CopyPoint {
  Place place;
  uint64_t tag = 0;  // see history/history.h

  bool operator==(const CopyPoint&) const = default;
};

// What is the same in every part of one snapshot.
struct CopySource {
  uint64_t database_id = 0;
  uint64_t first_epoch = 0;  // the tag of commit 0
  CopyPoint point;
  LogPoint history_end;
  LogPosition position{};  // in the sender's log. Every stamp is below it
  uint32_t page_bytes = 0;
  uint32_t segment_bytes = 0;
  PageId page_count = 0;
  uint32_t root_features = 0;
};

struct CopyHeader {
  CopySource source;
  PageId end = 0;  // this part stands for the pages below this. It is a group's first, or the page count
  PageId keeps_staged = 0;  // the sender counts on the pages below this having been set aside
};

// What a receiver has. It needs only the pages that have changed since.
struct CopyBasis {
  CopyPoint own;     // its database's last commit; all zeros if it has none, or cannot read it
  CopyPoint staged;  // an unfinished copy has set aside the pages below `staged_end`, as of this commit
  CopyPoint newest;  // or of a later one, up to this
  uint64_t staged_end = 0;
};

}  // namespace wharf::replica
