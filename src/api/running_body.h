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
  explicit RunningBody(txn::Engine& engine);
  RunningBody(const RunningBody&) = delete;
  RunningBody& operator=(const RunningBody&) = delete;
  ~RunningBody();

  struct Note;

 private:
  Note* note_;
};

// Errc::invalid_argument if the caller is in such a body, through any handle on the engine's database.
void check_outside_update(txn::Engine& engine);

}  // namespace wharf
