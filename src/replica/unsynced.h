// Copying the records that are not durable yet, so that standbys can sync them while this node does.
#pragma once

#include "log/log.h"

namespace wharf::replica {

class UnsyncedRecords {
 public:
  // Takes those from `after` up to a settled `head`. Returns where they begin: all before that is durable.
  LogPosition copy(const Region& region, LogPosition after, Head head);
  void for_each(const std::function<void(ByteSpan)>& visit);  // oldest first, and without the padding

 private:
  Buffer bytes_;
  std::vector<size_t> offsets_;  // newest first
};

}  // namespace wharf::replica
