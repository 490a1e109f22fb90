// The side files of formats 1 and 2, once the main file no longer needs them. They hold rows that may be erased later,
// so they must go. But SQLite uses two of their names, and a user may use any, so a file is removed only if its
// contents or its flag show that Wharf made it.
//
// An upgrade notes in the new header that such files may be left, and which log it has emptied. Every opener that finds
// the note tries to remove them, and clears the note once that is durable. So a killed upgrade leaves nothing for good.
#pragma once

#include "files/file_header.h"
#include "legacy/recovery.h"

namespace wharf::legacy {

Leftovers leftovers_of(const Recovery& recovery);

// For a main file of this format whose header and name are durable. A log of the same database with commits that the
// upgrade did not take is renamed, and not removed. After any failure the note stays, and the next opener tries again.
void remove_leftovers(const platform::File& main);

// For an old main file whose rows are wanted no more: a restore has replaced it, or it was never finished.
void remove_unneeded_side_files(const platform::File& main, const Header& header);

}  // namespace wharf::legacy
