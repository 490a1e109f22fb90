#pragma once

#include <exception>

namespace wharf::txn {

// Runs `work`, and says whether it ended without an Error or a failed allocation.
template <class Work>
bool succeeds(Work work) {
  try {
    work();
    return true;
  } catch (const std::exception&) {
    return false;
  }
}

}  // namespace wharf::txn
