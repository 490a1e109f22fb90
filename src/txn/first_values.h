// What the rows that a batch writes held before it.
//
// A watcher compares rows at the two ends of a record, so no record may both change a row and change it back.
#pragma once

#include <map>

#include "txn/workspace.h"

namespace wharf::txn {

class FirstValues {
 public:
  // For each member's writes, before they go into the draft. False if they may give a row its first value again.
  bool try_add(Workspace& workspace, const WriteSet& writes);

 private:
  struct Digest {
    std::optional<uint64_t> size;  // none if there was no row
    std::optional<size_t> hash;    // none for a value with pages of its own, which are not read
  };

  static Digest look_up(Workspace& workspace, uint64_t table, Bytes key);

  // By table and key, whose bytes are the write sets'. A row is looked up only when it is written a second time.
  std::map<std::pair<uint64_t, Bytes>, std::optional<Digest>> digests_;
};

}  // namespace wharf::txn
