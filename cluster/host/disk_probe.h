// Finds out whether a host's disk still stores writes. An idle database would not show that, and nor would one whose
// programs all fail before they order a commit.
#pragma once

#include <future>

#include "host/state_directory.h"

namespace wharf::cluster {

class DiskProbe {
 public:
  explicit DiskProbe(const StateDirectory& state_dir) : path_(state_dir.directory() / "probe") {}

  // Call it about once a second, with the last durable commit. It never waits, and writes only if that stands still.
  void tend(uint64_t durable);
  const std::string& failure() const {
    return failure_;
  }  // empty unless two probes have failed, or one hangs

 private:
  std::string path_;
  std::future<std::string> probe_;
  uint64_t durable_ = 0;
  int looks_ = 0;  // at the probe that is under way
  bool has_failed_ = false;
  std::string failure_;
};

}  // namespace wharf::cluster
