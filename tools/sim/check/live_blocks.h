// The promise about the main file: nothing is ever written to a block that a live root reaches.
//
// A root is live while anyone could still come to need it: the newest; the one before, until the newest is
// durable in the log; and the closed mark's, while the header says that the file needs no log, or no later
// root is known.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "log/root_ref.h"
#include "machine/stored_file.h"

namespace wharf::sim {

class LiveBlocks {
 public:
  // Which live root those bytes of the main file belong to, if any. It takes no step.
  std::optional<std::string> owner(const StoredFile& main_file, const StoredFile* shared_file,
                                   uint64_t offset, uint64_t size);

 private:
  struct Reach {
    RootRef root;
    std::set<uint64_t> blocks;
  };
  static Reach reach_of(const StoredFile& main_file, const RootRef& root);

  // Each root is seen here, since writing its successor brings a call.
  Reach newest_;
  Reach before_;
};

}  // namespace wharf::sim
