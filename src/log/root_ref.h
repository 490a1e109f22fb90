// A reset record names a root of the main file (store/root.h), and ordering it makes that root
// the newest. It is installed in shared memory like an index entry: by its orderer, or by whoever next builds
// on the record or flushes it.
#pragma once

#include "base/extent.h"
#include "log/reset.h"

namespace wharf {

struct RootRef {
  uint64_t serial = 0;  // one more than that of the root that it replaced
  Copies copies;
  uint64_t checksum = 0;
};

// The body of such a record.
struct RootReset {
  LogPosition horizon{};
  RootRef root;
};

// Does nothing if that root or a later one is installed. `logged_to` is the end of its record, if it has one.
void install_root(const Region& region, const RootRef& root, LogPosition logged_to);
RootRef newest_root(const Region& region);

}  // namespace wharf
