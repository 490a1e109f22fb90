// A session's side files need room. So on a full disk, a closed file first gives up groups of free pages with no
// commit, no log and nobody else attached. They become gaps (checkpoint/room.h).
//
// If that is too little, the command can erase and compact in the same way, with its log in memory. Each commit reaches
// the file by one piece, whose root the closed mark then names, and only then is it acknowledged. Such a handle is for
// one thread and one call: it keeps all others out, and a later call could see a commit that failed to reach the file.
#pragma once

#include "txn/engine.h"

namespace wharf::txn {

std::unique_ptr<Engine> open_making_room(const Location& location, const Options& options);
// Between tries, while another has the file. Its length is random, so that rivals fall out of step.
void pause_for_room(const Deadline& deadline, std::string_view path);

}  // namespace wharf::txn
