// Keeps writers out of a main file that is shorter than it should be. It may be a copy that is still being written, and the rest of that
// would land on the blocks of their checkpoints.
//
// Every file must reach its root's end. A closed one also has room past that, so its closed mark gives its *length*. That counts only
//  - with the mark's receipt, since a power cut can store the mark and lose the growth that was synced with it; and
//  - while the header has the tally that the closer saw. Whoever shortens a file that may be marked closed first stores a new tally,
//    which a late closer cannot undo.
#pragma once

#include "files/file_header.h"

namespace wharf {

// Of the file as it is now. Take `header` first, and then make sure that no other user can be shortening the file.
ClosedLength measure_length(const platform::File& file, const FileHeader& header);
// In bytes, whether or not there is a receipt. 0 if the header gives none.
uint64_t closed_length(const FileHeader& header);

// For a first opener: Errc::corrupt if the file has fewer bytes. A reader gets the error that makes it an onlooker.
void require_length(const platform::File& file, uint64_t bytes, const Options& options);

}  // namespace wharf
