// Says what each long wait was for, from what the kernel and the driver note anyway. A wait is put down to the
// longest call of its worker since that last had nothing to do.
#pragma once

#include "gateway/board.h"

namespace bench::gateway {

class LongWaits {
 public:
  LongWaits(const Board& board, Slot& slot);  // once the worker has opened the store

  void note(uint64_t due_ns, uint64_t returned_ns);  // for each commit

 private:
  struct Usage {
    uint64_t time_ns = 0;
    uint64_t runnable_ns = 0;  // but not running
    int64_t blocks_read = 0;
  };
  static Usage usage_now();
  Cause cause_of_call(uint64_t begin_ns, uint64_t end_ns) const;

  const Board& board_;
  Slot& slot_;
  Usage recent_;
  uint64_t opened_ns_;
  uint64_t last_return_ns_ = 0;
  uint64_t longest_call_ns_ = 0;
  Cause cause_ = Cause::queue;
};

// The number and the longest of those of each cause.
Json tally_long_waits(const Board& board);

}  // namespace bench::gateway
