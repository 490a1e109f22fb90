// Paces long work, reports its progress, and lets the application interrupt it.
#pragma once

#include "platform/process.h"
#include "wharf/operations.h"

namespace wharf::ops {

class Meter {
 public:
  // `interrupted` may be empty.
  Meter(std::string path, Pace pace, std::function<bool()> interrupted = {})
      : path_(std::move(path)), pace_(std::move(pace)), interrupted_(std::move(interrupted)) {}

  void begin(std::string_view phase, uint64_t total_bytes);
  void add(uint64_t bytes);
  void skip(uint64_t bytes);  // progress that took no reading, and so is not paced
  void report() const;
  void check_interrupted() const;

 private:
  void advance(uint64_t bytes);
  void keep_pace();

  std::string path_;
  Pace pace_;
  std::function<bool()> interrupted_;
  Progress progress_;
  uint64_t unpaced_bytes_ = 0;
  platform::Nanos paced_until_ = 0;
};

}  // namespace wharf::ops
