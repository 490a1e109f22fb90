// A main file that another program has written, as `cp` does, may have bytes that only the page cache holds. If that
// program's sync took the error, no later sync reports it. So a first opener trusts the cache only if the file's two labels
// show that nobody but Wharf has written it:
//
//  - One is made of the file's birthmark and its tag. A new copy has another birthmark, and an older one an earlier tag.
//  - The other is a time until which the file's changes are Wharf's. A copier can keep the label, but cannot set the file's
//    time of change back.
//
// A label that is lost, late or wrong only costs the next first opener its cache (journal/fresh-copies.md).
#pragma once

#include "files/file_header.h"

namespace wharf {

// For a first opener that has synced the file. Afterwards the cache holds nothing that the disk lacks. A new copy is stored, and so is
// one over its original whose start differs from the disk's. Of any other the cache is dropped.
void settle_fresh_copy(const platform::File& main, HistoryTag tag);
void label_as_stored(const platform::File& main,
                     HistoryTag tag);  // for a session that is about to write the file

// A session that has checked that the file is its own calls the first about once a second, and the second after its last write.
void claim_coming_changes(const platform::File& main);
void claim_past_changes(const platform::File& main);

}  // namespace wharf
