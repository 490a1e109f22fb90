#pragma once

#include <cstdint>

namespace wharf::cluster {

// Readers' read indexes that wait for a rising count, which is a round or a commit's number. It holds two waits. Later
// read indexes share the second and put it off, but never the first, so nobody starves.
class ReadQueue {
 public:
  // Says whether the read index is new.
  bool add(uint64_t read_index, uint64_t needed) {
    if (read_index <= newest_.read_index) return false;
    newest_ = {read_index, needed};
    if (oldest_.read_index == released_) oldest_ = newest_;
    return true;
  }

  void reach(uint64_t count) {
    while (oldest_.read_index != released_ && oldest_.needed <= count) {
      released_ = oldest_.read_index;
      oldest_ = newest_;
    }
  }

  uint64_t released() const { return released_; }

 private:
  struct Wait {
    uint64_t read_index = 0;
    uint64_t needed = 0;
  };

  Wait oldest_;
  Wait newest_;
  uint64_t released_ = 0;
};

}  // namespace wharf::cluster
