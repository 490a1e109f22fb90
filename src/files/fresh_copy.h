// A main file that another program has written, as `cp` does, may have bytes that only the page cache holds. If that
// program's sync took the error, no later sync reports it. So a main file that is known to be stored has a label, which is made of
// its birthmark and its tag. A copy has another birthmark, and one that is put over its original has an earlier tag.
//
// A label that is lost, late or wrong only makes the next first opener do this work again.
#pragma once

#include "files/file_header.h"

namespace wharf {

// For a first opener that has synced the file. It stores a new copy, or one over its original whose start differs from the disk's.
void settle_fresh_copy(const platform::File& main, HistoryTag tag);
void label_as_stored(const platform::File& main, HistoryTag tag);

}  // namespace wharf
