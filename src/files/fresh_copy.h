// A main file that another program has written, as `cp` does, may have bytes that only the page cache holds. If that
// program's sync took the error, no later sync reports it. So a main file that is known to be stored has a label, which is made of
// its birthmark and its tag. A closed file's also has the time of its last change, which a copy that is put over it cannot keep.
//
// A label that is lost, late or wrong only makes the next first opener do this work again.
#pragma once

#include "files/file_header.h"

namespace wharf {

// For a first opener, before it changes the file. Afterwards, whatever can be read of a copy is on the disk.
void settle_fresh_copy(const platform::File& main, const FileHeader& header);
// These are for a session's members.
void label_as_in_use(const platform::File& main, HistoryTag tag);
void label_if_closed(const platform::File& main);

}  // namespace wharf
