#include "attach/followed_state.h"

#include "base/hooks.h"
#include "shared/confirmed.h"

namespace wharf {

// An in-use mark that the disk failed to store can vanish, with no commit after it. The closed mark then counts again.
bool FollowedState::leads_to(const Mark& mark) const {
  const RootRef root = newest_root(region_);
  const bool has_same_root = mark.root.checksum == root.checksum;
  if (has_same_root && mark.history_end.commit == end().commit) return true;
  return mark.floor >= end().position && (has_same_root || mark.root.serial > root.serial);
}

void FollowedState::take_in_root(const RootRef& root) {
  if (root.serial <= region_->reset.root.newest.key()) return;
  holds_.note_targets(no_position, last_position);
  log_.reset().note_forgetting(end().position);
  install_root(region_, root, no_position);
}

void FollowedState::start_at(LogPosition position, const Mark& mark) {
  region_->reset.followed_floor.raise(position);
  HistoryState& history = region_->history;
  history.first_epoch.store(mark.first_epoch);
  history.inherited.raise(mark.history_end);
  if (position <= end().position) return raise_horizon(position);
  reached("onlooker.starts_at_mark");
  skip_to({position, mark.history_end.commit});
}

void FollowedState::take_in_closed_node(const ClosedMark& mark) {
  (mark.features & node_feature) != 0 ? resume_node(region_, end(), mark.node) : leave_cluster(end());
}

// Later commits leave out their links below the horizon, so it is raised before any of them is in the index.
void FollowedState::skip_to(LogPoint point) {
  const LogPosition horizon = point.position;
  log_.reset().note_forgetting(horizon - 1);
  holds_.note_targets(no_position, horizon);
  region_->history.certain.raise(point);
  region_->flush.durable.raise(point);
  raise_end(point);
  raise_horizon(horizon);
  confirmed_ = ConfirmedFinder(skipped_to_ = horizon);
  has_skipped_ = true;
}

// *Durable* is raised first, or a reader that met its entries in the index would look for them in a staging buffer.
void FollowedState::take_in(ByteSpan record, const SegmentHeader& segment, bool is_certain) {
  const auto header = load<RecordHeader>(record.data());
  const LogPoint after{header.end(), header.commit};
  if (const Generation generation = generation_of(header.position); !log_.segments().find(generation))
    log_.segments().adopt(generation, segment.segment);
  if (is_certain) region_->history.certain.raise(after);
  region_->history.inherited.raise(end_of_history(segment.opening.inherited, after));
  region_->flush.durable.raise(after);
  LogPosition horizon = no_position;
  if (header.kind == RecordKind::reset) {
    horizon = load<RootReset>(&record[sizeof header]).horizon;
    holds_.note_targets(horizon, horizon);
    log_.reset().note_forgetting(header.position);
  }
  index_record(region_, record, 0);
  if (!segment.node) leave_cluster(after);
  confirmed_.add(record);
  raise_end(after);
  raise_horizon(horizon);
}

// The record that ended a rewrite may be among those that were skipped.
void FollowedState::finish() {
  has_skipped_ = false;
  if (!is_node(region_)) return;
  NodeState& node = region_->node;
  if (!node_settings(region_).is_rewriting() && node.rewrite_ended.load() < node.rewritten.key())
    node.rewrite_ended.raise(skipped_to_);
  confirmed_.install(region_);
  announce_confirmed(region_);
}

void FollowedState::raise_horizon(LogPosition horizon) const {
  log_.reset().aim_at(horizon);
  log_.reset().raise(horizon);
}

void FollowedState::raise_end(LogPoint end) const {
  region_->log.head.raise({end.position, 0});
  region_->log.indexed.raise(end);
}

// A session stays a node's to its end, and this memory outlasts sessions.
void FollowedState::leave_cluster(LogPoint end) const {
  constexpr uint32_t left = NodeSettings::is_node | NodeSettings::confirms_alone | NodeSettings::has_left;
  if (is_node(region_)) install_trailer(region_, end, {.node = {.settings = {left}}});
}

}  // namespace wharf
