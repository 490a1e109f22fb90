// Builds what a checkpoint writes for one page: its image at the target, linked to the older versions that
// open snapshots still see.
#pragma once

#include <deque>

#include "read/page_builder.h"

namespace wharf {

class ImageBuilder {
 public:
  ImageBuilder(const Log& log, const FileSet& files, RetainedWriter& retained);

  // The result is not verified: a damaged page stays damaged, is reported to whoever reads it, and does
  // not stop the log from resetting.
  void build(PageId id, Horizon horizon, LogPosition target, MutableBytes image);

  PageBuilder& versions() { return pages_; }

 private:
  struct Kept {
    std::vector<char> page;
    LogPosition seen_until{};
    bool whole = false;
  };

  void read_steady_base(PageId id, Horizon horizon);
  RetainedAt retain(PageId id, Link newest, Horizon horizon, ByteSpan image);
  RetainedAt link_to_retained(PageId id, LogPosition snapshot, ByteSpan newer);
  Kept& next_kept(ByteSpan page);

  PageBuilder pages_;
  RetainedWriter& retained_;
  std::vector<char> base_;
  std::vector<char> trial_;
  std::deque<Kept> kept_;  // newest first; the first kept_count_ are in use
  size_t kept_count_ = 0;
};

}  // namespace wharf
