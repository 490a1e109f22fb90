// How a relay orders its records: through the same loop as any commit, with a say in their trailers.
#pragma once

#include "handle/handle.h"

namespace wharf::replica {

// For an edit to throw if it no longer fits what the node is. It sees that after the head was read, so a process that
// was paused while the node changed orders nothing.
struct IsOutdated {};

class Recorder {
 public:
  explicit Recorder(Handle& handle) : handle_(handle), lane_(handle.lane()) {}

  using Build = std::function<void(Draft&)>;
  // Returns where the record ends. `shrink` is as for order_edits.
  LogPosition commit(const Build& build, const NodeEdit& edit, const std::function<void()>& shrink = {});
  // The same for a record that is no commit of the history, and is never shipped.
  using Change = std::function<void(NodeRecord&)>;
  LogPosition local(const Build& build, const Change& change, const std::function<void()>& shrink = {});
  void change_durably(const Change& change);
  void open_generation(const NodeEdit& edit);  // durably

  // Unless it is one: it then confirms alone, in the cluster's epoch 0. Several processes may call it at once.
  void become_node(NodeSettings settings);

  void sync();  // all that is ordered
  Committer& committer() { return lane_->committer(); }

 private:
  Handle& handle_;
  Handle::LanePtr lane_;
};

}  // namespace wharf::replica
