// Makes one page's versions out of its changes in the log, which it is given newest first.
//
// A *series* is changes that no snapshot falls within, and makes one version.
#pragma once

#include "base/buffer.h"
#include "store/version.h"

namespace wharf {

class Joiner {
 public:
  explicit Joiner(size_t body_bytes) : overlay_(body_bytes) {}

  // Both must last until `finish`.
  void begin(const Snapshots& snapshots, Versions& into);
  // Whether a whole change has been added that replaces what lies at that position, for every reader.
  bool is_replaced(LogPosition position) const;
  void add(const VersionHeader& header, ByteSpan delta);
  void finish();

 private:
  void end_series();

  const Snapshots* snapshots_ = nullptr;
  Versions* versions_ = nullptr;
  VersionHeader newest_;        // of the series
  VersionHeader last_;          // that was added
  Buffer deltas_;               // of the series
  std::vector<size_t> starts_;  // in that
  Overlay overlay_;
};

}  // namespace wharf
