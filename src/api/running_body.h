// Refuses a commit from inside the body of an update on the same database.
//
// Such a commit would be repeated by every rerun of the body. And if it changed what the body had read, it
// would itself cause the rerun, for ever.
#pragma once

#include "txn/engine.h"

namespace wharf {

// Says, for as long as it lives, that the caller is in the body of an update.
class RunningBody {
 public:
  RunningBody(txn::Engine& engine, bool is_rerun);
  RunningBody(const RunningBody&) = delete;
  RunningBody& operator=(const RunningBody&) = delete;
  ~RunningBody();

  struct Note;

 private:
  Note* note_;
};

// Whether the caller is in such a body on this engine. Another handle stands for another user of the database, so
// its body counts only in a rerun, where a commit would be a repeat.
bool is_inside_update(txn::Engine& engine);
void check_outside_update(txn::Engine& engine);  // Errc::invalid_argument if it is

}  // namespace wharf
