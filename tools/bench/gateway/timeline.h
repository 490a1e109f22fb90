#pragma once

#include <fstream>
#include <map>

#include "gateway/board.h"

namespace bench::gateway {

// Follows a run from the driver: samples the files ten times a second, and every --row-seconds prints a line of
// progress and writes a row of the --timeline file.
class Timeline {
 public:
  Timeline(const Board& board, const Store& store);

  void tick(uint64_t time_ns);
  void mark(const std::string& text);

  // Peak sizes, the backlog in the run's middle and at its end, and how often each mark was made.
  Json figures() const;
  // The backlog rises and falls with each checkpoint, so single readings cannot be compared. This asks
  // whether its mean over the last fifth of the run is above its peak in the middle fifth.
  bool backlog_grew() const { return final_backlog_bytes() > middle_backlog_bytes(); }

  // Log resets and file sizes in part of the run.
  Json figures_between(uint64_t begin_ns, uint64_t end_ns) const;

 private:
  struct Sample {
    uint64_t time_ns = 0;
    uint64_t log_bytes = 0;
    uint64_t side_bytes = 0;
    uint64_t retained_bytes = 0;
    uint64_t backlog_bytes = 0;
    uint64_t log_resets = 0;
  };

  static uint64_t peak(std::span<const Sample> samples, uint64_t Sample::*field);
  void sample(uint64_t time_ns);
  void write_row(uint64_t second);
  uint64_t middle_backlog_bytes() const;
  uint64_t final_backlog_bytes() const;

  const Board& board_;
  const Store& store_;
  std::ofstream file_;
  uint64_t samples_due_ = 0;
  std::vector<Sample> samples_{1};  // begins with an empty one, so that every time has a latest sample

  Histogram waits_before_;
  uint64_t committed_before_ = 0;
  std::map<std::string, uint64_t> recent_marks_;
  std::map<std::string, uint64_t> all_marks_;
};

}  // namespace bench::gateway
