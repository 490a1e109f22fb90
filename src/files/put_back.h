// A closed file may be an older copy that was put back. It cannot know what followed it, but it can keep clear of
// the positions that were used meanwhile, which tickets and backups name.
//
// A closer notes when the file last changed. No program can set that time back, so a copy has a later one. So has a
// file that was only renamed or given other rights. A session on any of these skips generations, and then treats
// earlier tickets as it does after a crash. Both notes are hints, and an older release ignores them.
#pragma once

#include "files/file_header.h"

namespace wharf {

// For the mark that has just been written. It does not sync.
void note_closing_time(const platform::File& file, const ClosedMark& mark);
// How many more than usual a session on this closed file must skip.
Generation generations_to_skip(const platform::File& file, const ClosedMark& mark);

// Notes that no commit of this history lies between the two, if they are that far apart. Only the last such stretch is
// remembered. It does not sync.
void note_skipped(const platform::File& file, uint64_t database_id, Generation floor, Generation first);
bool was_skipped(const platform::File& file, uint64_t database_id, LogPosition position);

}  // namespace wharf
