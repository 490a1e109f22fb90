// What a recovery does for a node of a cluster: it finds how far the log was confirmed, and which segments are kept.
#pragma once

#include <deque>

#include "log/log.h"
#include "log/scanner.h"

namespace wharf {

// Records name the confirmed commit by its number. This finds the last position at which the history ends with it.
class ConfirmedFinder {
 public:
  ConfirmedFinder() = default;
  explicit ConfirmedFinder(LogPosition start) : start_(start) {}

  void add(ByteSpan record);  // each that is replayed, in order
  // Once the log has been adopted. It sets what was released, and what the kept log counts from.
  void install(const Region& region) const;

 private:
  LogPosition start_{};
  std::optional<NodeTrailer> last_;
  std::deque<LogPoint> ends_;  // one for each number from the confirmed one on
};

// For a closed file, whose history ends at `floor`.
void resume_node(const Region& region, LogPoint floor, NodeRecord record);

// Keeps the generations that lead up to the `first` that was replayed, as far back as none is missing.
void adopt_kept_log(const Region& region, const LogSurvey& survey, const SegmentHeader& first);

}  // namespace wharf
