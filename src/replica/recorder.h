// How a relay orders its records: through the same loop as any commit, with a say in their trailers.
#pragma once

#include "pager/pager.h"

namespace wharf::replica {

class Recorder {
 public:
  explicit Recorder(Pager& pager) : pager_(pager), lane_(pager.lane()) {}

  using Build = std::function<void(Draft&)>;
  // Returns where the record ends. `shrink` is as for order_edits.
  LogPosition commit(const Build& build, const NodeEdit& edit, const std::function<void()>& shrink = {});
  // The same for a record that is no commit of the history, and is never shipped.
  using Change = std::function<void(NodeRecord&)>;
  LogPosition local(const Build& build, const Change& change, const std::function<void()>& shrink = {});
  void change_durably(const Change& change);
  void open_generation(const NodeEdit& edit);  // durably

  void sync();  // all that is ordered
  Committer& committer() { return lane_->committer(); }

 private:
  Pager& pager_;
  Pager::LanePtr lane_;
};

}  // namespace wharf::replica
