#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

namespace wharf::cluster {

// Readers' read indexes that wait for a rising count, which is a round or a commit's number. Many are under way in one round trip,
// and each has a wait of its own. Once the queue is full, later ones share the last wait and put it off, so nobody starves.
class ReadQueue {
 public:
  static constexpr size_t waits_max = 256;

  // Says whether the read index is new.
  bool add(uint64_t read_index, uint64_t needed) {
    if (read_index <= (waits_.empty() ? released_ : waits_.back().read_index)) return false;
    if (waits_.size() == waits_max || (!waits_.empty() && waits_.back().needed == needed)) waits_.pop_back();
    waits_.push_back({read_index, needed});
    return true;
  }

  void reach(uint64_t count) {
    for (; !waits_.empty() && waits_.front().needed <= count; waits_.pop_front())
      released_ = waits_.front().read_index;
  }

  uint64_t released() const { return released_; }

 private:
  struct Wait {
    uint64_t read_index;
    uint64_t needed;
  };

  std::deque<Wait> waits_;
  uint64_t released_ = 0;
};

}  // namespace wharf::cluster
