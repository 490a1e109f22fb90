// A main file that another program has written, as `cp` does, may have bytes that only the page cache holds. If that
// program's sync took the error, no later sync reports it. So a first opener trusts the cache only if a label on the file
// covers its last change (journal/fresh-copies.md).
//
// No program can set a file's time of change back, so the label is a time. It is *sealed* with what must not have changed since:
// the clock's setting, the header's tag, and the *marker*. That is a block far past the file's end, which no copier carries over
// and every truncation frees. There are two kinds of label:
//
//  - A session that is writing *claims* the changes of the next moment, which serves the open after a crash. It needs the marker.
//    Whoever writes just after the crash is covered too. So a claim is also sealed with the file system's count of failed write-backs,
//    as it was before the session began: while that stays the same, the disk lacks nobody's write. With no such count there are no claims.
//  - A last closer *signs off* with a time just after its last change. It waits until the file system gives out later times, and then
//    checks that the file is still the session's own. Meanwhile the log has a label too, which voids the main file's if the closer dies.
//
// A label that is lost or wrong only costs the next first opener its cache.
#pragma once

#include "files/file_set.h"
#include "files/overwriting.h"
#include "shared/region.h"

namespace wharf {

enum class Standing { signed_off, claimed, may_be_copy };

// For a first opener, before it writes to either file.
Standing standing_of(const platform::File& main, const platform::File& log, HistoryTag tag);
// Then, once it has synced the file. Afterwards the cache holds nothing that the disk lacks. A new file is stored,
// and so is one whose start differs from the disk's. Of any other, the cache keeps only that start. Of a claimed file it compares a shorter start,
// and keeps the cache.
void settle_fresh_copy(const platform::File& main, Standing standing);
// Last, before others can join. It takes the main file's write_failures_digest from before the first of these calls.
void begin_claims(const Region& region, const FileSet& files, uint64_t write_failures);

// As a rule it makes no system call. It may wait for another's write to the file, so no flush calls it.
void claim_changes(const Region& region, const FileSet& files);
void claim_changes(const Region& region, const FileSet& files,
                   HistoryTag new_tag);  // just before that is written

// For each writer of the main file, just before its write.
inline void before_writing(const Region& region, const FileSet& files) {
  claim_changes(region, files);
  check_not_overwritten(region, files);
}

// For one closer at a time, after its last write. It waits for some microseconds, or before Linux 6.13 for a tick of the clock.
void sign_off(const Region& region, const FileSet& files);
// Before the log is removed.
void undo_unfinished_sign_off(const platform::File& main, const platform::File& log);

}  // namespace wharf
