// The time that a disk takes if it has a limited rate of requests. It serves them one at a time, in the order
// of their sending, whichever file they are for. So a flush of the log waits behind a checkpoint's pages.
#pragma once

#include <algorithm>

#include "machine/scheduler.h"
#include "machine/stored_file.h"

namespace wharf::sim {

class Disk {
 public:
  // With a `request_time` of 0 there is no limit.
  Disk(Scheduler& scheduler, Nanos request_time) : scheduler_(scheduler), request_time_(request_time) {}

  void send(StoredFile& file, uint64_t offset, uint64_t size) {
    if (const uint64_t requests = file.take_unsent_writes(offset, size))
      file.written_back_at = queue(requests);
  }
  void await(const StoredFile& file) { sleep_until(file.written_back_at); }
  void sync(StoredFile& file) {
    send(file, 0, StoredFile::bytes_max);
    sleep_until(queue(1));
  }

 private:
  // Returns when the last of them will be done.
  Nanos queue(uint64_t requests) {
    return idle_at_ = std::max(idle_at_, scheduler_.now()) + static_cast<Nanos>(requests) * request_time_;
  }
  void sleep_until(Nanos time) {
    if (time > scheduler_.now()) scheduler_.sleep(time - scheduler_.now());
  }

  Scheduler& scheduler_;
  Nanos request_time_;
  Nanos idle_at_ = 0;
};

}  // namespace wharf::sim
