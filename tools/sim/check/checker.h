// Judges a history against the model.
//
// Within an epoch, commits and snapshots are sorted by the positions that the engine gave them, and run
// on the model in that order. A transaction's reads must match the model at its snapshot, and again just
// before its commit: that is serializability, ranges included. (The workload checks as it goes that
// positions follow real time, which makes it strict.) A refused commit is never run, so any trace of it is
// a mismatch.
//
// An undetermined commit has no position. It is tried in every gap that real time allows, and left out;
// each possibility is a candidate state, and reads weed the candidates out. The next epoch starts from
// any state that this one passed through at or after its last acknowledged position: exactly a prefix,
// which holds every acknowledged commit. The history is wrong if no candidate is left.
#pragma once

#include <string>

#include "check/history.h"

namespace wharf::sim {

struct Verdict {
  std::string violation;  // empty if there is none
  bool complete = true;   // false if there were too many candidates to judge the history to its end
};

Verdict judge(const History& history);

}  // namespace wharf::sim
