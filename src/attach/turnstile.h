// Lets only a few processes open a database at once. Each call on a lock walks all the locks of its file, and an opener holds several.
// So a herd of them would spend its time in the kernel, and leave none to a first opener that is recovering.
//
// A *seat* is a lock on one byte. Whoever finds none sleeps with no lock, until one who leaves a seat wakes it. Each short period of the
// clock has seats of its own, so one that is paused in its seat holds up nobody for longer than that. Sleepers also look by themselves,
// the more seldom the longer they have waited. All of this only saves time (journal/crowds-that-wait.md).
#pragma once

#include "attach/membership.h"
#include "shared/deadline.h"

namespace wharf {

class Turnstile {
 public:
  static constexpr platform::ByteRange seat_bytes{uint64_t{3} << 59, uint64_t{1} << 22};

  // `start` maps the start of `main`.
  Turnstile(const platform::File& main, const platform::Mapping& start) : main_(main), start_(start) {}

  static uint64_t seats();  // in each period, for this process

  // Before each attempt to attach, with the main file open for writing. It returns with a seat of this period, or at the deadline.
  void pass(const Deadline& deadline);
  void leave();

 private:
  bool try_sit(uint64_t seats);
  void stand_up();

  const platform::File& main_;
  const platform::Mapping& start_;
  platform::Nanos came_at_ = platform::now();
  uint64_t seat_ = 0;  // its byte, or 0
};

}  // namespace wharf
