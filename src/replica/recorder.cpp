#include "replica/recorder.h"

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "commit/commit_loop.h"

namespace wharf::replica {

LogPosition Recorder::commit(const Build& build, const NodeEdit& edit, const std::function<void()>& shrink) {
  committer().act_for_relay(&edit, /*has_rows=*/build != nullptr);
  const ScopeExit end([&]() noexcept { committer().act_for_relay(nullptr); });
  const auto build_draft = [&](PageEditor& /*pages*/) {
    committer().draft().add_commit();
    if (build) build(committer().draft());
    return true;
  };
  return order_edits(committer(), std::cref(build_draft), handle_.deadline(), shrink).value();
}

LogPosition Recorder::local(const Build& build, const Change& change, const std::function<void()>& shrink) {
  const auto edit = [&](NodeStep& step) {
    step.number = committer().region()->log.indexed.point().commit;
    if (change) change(step.trailer.node);
    step.trailer.node.settings.flags |=
        NodeSettings::is_local | (awaits_relay(committer().region()) ? 0 : NodeSettings::releases);
  };
  return commit(build, edit, shrink);
}

void Recorder::change_durably(const Change& change) {
  local({}, change);
  sync();
}

void Recorder::open_generation(const NodeEdit& edit) {
  committer().act_for_relay(&edit, /*has_rows=*/false);
  const ScopeExit end([&]() noexcept { committer().act_for_relay(nullptr); });
  committer().open_generation(handle_.deadline());
}

// Copies that end with the same commit get the same digest, so one from just before can follow these files. A database
// that was restored from a backup gets another, since its pages differ.
void Recorder::become_node(NodeSettings settings) try {
  handle_.check_has_write_access();
  const Region& region = committer().region();
  committer().settle_head();
  if (node_settings(region).stays_node()) return;
  lane_->pin(Start::durable);
  const Point last = lane_->point();
  lane_->unpin();
  const uint64_t unique = platform::random_u64();
  settings.flags |= NodeSettings::is_node | NodeSettings::confirms_alone | NodeSettings::starts_anew;
  open_generation([&](NodeStep& step) {
    if (step.trailer.node.settings.stays_node()) throw IsOutdated();
    step.trailer.node = {0, step.number == last.number ? last.epoch ^ region.header().database_id : unique,
                         settings};
  });
} catch (const IsOutdated&) {
  reached("replica.came_second");
}

void Recorder::sync() {
  committer().await_flush(committer().region()->log.head.key(), handle_.deadline());
}

}  // namespace wharf::replica
