// A session's side files need room. So on a full disk, a closed file first gives up groups of free pages with no
// commit, no log and nobody else attached. They become gaps (checkpoint/room.h).
//
// If that is too little, a compaction can go on in the same way, with its log in memory. Its commits change no row, so
// they may be lost. Each reaches the file by one piece, whose root the closed mark then names.
#pragma once

#include "txn/engine.h"

namespace wharf::txn {

std::unique_ptr<Engine> open_making_room(const Location& location, const Options& options);

}  // namespace wharf::txn
