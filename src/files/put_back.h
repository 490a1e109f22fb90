// A file may be an older copy that was put back. It cannot know what followed it, but it can keep clear of the
// positions that were used meanwhile, which tickets and backups name.
//
// A closer notes when the file last changed, and on which disk. No program can set that time back, so a copy has a
// later one. So has a file that was only renamed or given other rights, and a crashed file shows nothing either way.
// A session on any of these skips generations, and so ends a *run*: positions that are all this history's own.
//
// Every note is a hint. Without one Wharf knows less, and an older release ignores them.
#pragma once

#include "files/file_header.h"
#include "log/scanner.h"

namespace wharf {

// For the mark that has just been written. It does not sync.
void note_closing_time(const platform::File& file, const ClosedMark& mark);
// How many more than usual a session on this file must skip.
Generation generations_to_skip(const platform::File& file, const FileHeader& header, const LogSurvey& survey);
// A recovery rounds its skip up, to a time that is still to come. Its records must bear that time, so that a crash
// before then skips no more. Otherwise crashes would outrun the clock, and a copy would land among their positions.
RecordTime time_skipped_to(const LogSurvey& survey, Generation first);
// How long until the clock has reached that time. A copy that is put back before then may get the same positions.
platform::Nanos lead_over_clock(const Region& region);

// Sessions that an older release begins may use another history's positions. Ours show in their number, and in a note
// that goes with their in-use mark.
uint32_t session_number_for(HistoryTag tag);
bool kept_clear(const platform::File& file, uint64_t database_id, HistoryTag tag);
// Whether another copy may have the session's last inherited position for other rows, since an older release wrote both.
bool inherits_a_shared_position(const Region& region, const platform::File& file);

// Call it before the session's in-use mark is written. It does not sync.
void note_session(const Region& region, const platform::File& file);
// Remembers the run that the session inherited, if it has ended it. It does not sync.
void note_ended_run(const Region& region, const platform::File& file) noexcept;

// Whether one of those holds it. Every commit that was ordered in such a run is in the database.
bool is_in_ended_run(const Region& region, const platform::File& file, LogPosition position);

enum class Whose { own, anothers, unknown };
// Which history a position that the session has passed was used by.
Whose whose_position(const Region& region, const platform::File& file, LogPosition position);

}  // namespace wharf
