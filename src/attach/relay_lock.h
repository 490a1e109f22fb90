// How an onlooker, who cannot see the shared memory, learns that a member's session is open (shared/node.h). The relay holds a byte
// lock on the main file for each way in which it has opened that. The lock is exclusive, so only a writer of the file can take it.
//
// The relay takes the lock before it opens the session. It goes with the relay, or as that shuts the session, and onlookers then take the session for shut.
// A paused relay keeps its lock, so the byte also says when a primary's lease ends.
#pragma once

#include <map>

#include "platform/file.h"
#include "shared/node.h"

namespace wharf {

class RelayLock {
 public:
  explicit RelayLock(const platform::File& main) : main_(main) {}
  RelayLock(const RelayLock&) = delete;
  RelayLock& operator=(const RelayLock&) = delete;
  ~RelayLock();

  void take(Opened how,
            platform::Nanos lease_end);  // if another's lock is in the way, the next call tries again
  void drop(Opened how) noexcept;
  static bool is_held(const platform::File& main, Opened how);

 private:
  const platform::File& main_;
  std::map<Opened, uint64_t> taken_;  // the byte in each range
};

}  // namespace wharf
