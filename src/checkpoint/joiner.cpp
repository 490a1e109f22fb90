#include "checkpoint/joiner.h"

namespace wharf {

void Joiner::begin(const Snapshots& snapshots, Versions& into) {
  snapshots_ = &snapshots;
  versions_ = &into;
  into.clear();
  last_ = {};
  deltas_.clear();
  starts_.clear();
}

bool Joiner::is_replaced(LogPosition position) const {
  return last_.kind == VersionHeader::whole && !snapshots_->any_between(position, last_.stamp);
}

void Joiner::add(const VersionHeader& header, ByteSpan delta) {
  if (snapshots_->any_between(header.stamp, last_.stamp)) end_series();
  if (starts_.empty()) newest_ = header;
  last_ = header;
  starts_.push_back(deltas_.size());
  deltas_.append(delta);
}

// Only the oldest of a series can be whole, since that replaces those before it.
void Joiner::end_series() {
  if (starts_.empty()) return;
  Version& version = versions_->emplace_back(Version{newest_, {}});
  version.header.kind = last_.kind;
  if (starts_.size() == 1) {
    version.delta.assign(deltas_.data(), deltas_.size());
  } else {
    for (size_t end = deltas_.size(); !starts_.empty(); starts_.pop_back()) {
      // After a malformed delta, the page fails its checksum.
      (void)overlay_.add(deltas_.span().subspan(starts_.back(), end - starts_.back()));
      end = starts_.back();
    }
    version.delta = last_.kind == VersionHeader::whole ? overlay_.take_whole() : overlay_.take_delta();
  }
  deltas_.clear();
  starts_.clear();
}

void Joiner::finish() {
  end_series();
  std::ranges::reverse(*versions_);
}

}  // namespace wharf
