// Keeps writers out of a main file or a kept log that is shorter than it should be. It may be a copy that is still being written, and the
// rest of that would land on their records, or on the blocks of their checkpoints.
//
// Every file must reach its root's end. A closed one also has room past that, so its closed mark gives its *length*. That counts only
//  - with the mark's receipt, since a power cut can store the mark and lose the growth that was synced with it; and
//  - while the header has the tally that the closer saw. Whoever shortens a file first stores a new tally, which a late closer
//    cannot undo.
//
// A closer that keeps the log leaves the in-use mark winning. It puts the lengths of both files in the losing closed mark, which only
// the holder of the header's turn writes. They count only beside the in-use mark that it saw, which names the log. A log that is needed
// is never shortened, and is synced before its length is written.
#pragma once

#include "files/file_header.h"

namespace wharf {

// Of the file as it is now. Take `header` first, and then make sure that no other user can be shortening the file.
ClosedLength measure_length(const platform::File& file, const FileHeader& header);
// The same for a file that needs its log: the header's closed mark, with the lengths of both.
ClosedMark measure_lengths(const platform::File& file, const platform::File& log, const FileHeader& header);
// In bytes, whether or not there is a receipt. 0 if the header gives none.
uint64_t closed_length(const FileHeader& header);
uint64_t kept_log_length(const FileHeader& header);

// For a first opener: Errc::corrupt if the file has fewer bytes. A reader gets the error that makes it an onlooker.
void require_length(const platform::File& file, uint64_t bytes, const Options& options);

}  // namespace wharf
