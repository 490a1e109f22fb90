// The shared state that says which commits are in the database. See shared/layout.h.
#pragma once

#include "shared/state/words.h"

namespace wharf {

// Every commit that earlier sessions ordered between these two is in the database. Those after `to` were lost,
// and so may some before `from` have been. Only the first opener writes them. See pager/outcomes.h.
struct InheritedState {
  Atomic<LogPosition> from;
  Atomic<LogPosition> to;
};

}  // namespace wharf
