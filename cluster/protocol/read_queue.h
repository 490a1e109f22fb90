#pragma once

#include <cstdint>

namespace wharf::cluster {

// Readers' tickets that wait for a rising count, which is a round or a commit's number. It holds two waits. Later
// tickets share the second and put it off, but never the first, so nobody starves.
class ReadQueue {
 public:
  // Says whether the ticket is new.
  bool add(uint64_t ticket, uint64_t needed) {
    if (ticket <= newest_.ticket) return false;
    newest_ = {ticket, needed};
    if (oldest_.ticket == released_) oldest_ = newest_;
    return true;
  }

  void reach(uint64_t count) {
    while (oldest_.ticket != released_ && oldest_.needed <= count) {
      released_ = oldest_.ticket;
      oldest_ = newest_;
    }
  }

  uint64_t released() const { return released_; }

 private:
  struct Wait {
    uint64_t ticket = 0;
    uint64_t needed = 0;
  };

  Wait oldest_;
  Wait newest_;
  uint64_t released_ = 0;
};

}  // namespace wharf::cluster
