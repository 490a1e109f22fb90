#include "handle/history_guard.h"

#include "base/hooks.h"
#include "history/history.h"
#include "shared/node.h"

namespace wharf {

HistoryGuard::Files HistoryGuard::files() const {
  return {region_->reset.root.newest.key(), region_->reset.followed_floor.load()};
}

void HistoryGuard::before_pin() {
  tag_.reset();
  checked_ = files();
  const auto [number, tag] = region_->history.shown.load();
  shown_ = {tag, number};
}

void HistoryGuard::after_pin(PageReader& snapshot) {
  unrecorded(
      "whoever needs that page meets the same error",
      [&] { tag_ = tree::read_root_record(snapshot).epoch_tag; }, Errc::corrupt, Errc::io,
      Errc::snapshot_expired);
}

// A cluster's host may take commits back, and so may a recovery if the disk could not say whether it had them.
void HistoryGuard::check_follows(PageReader& snapshot) {
  if (!tag_ || is_of_cluster(region_)) return;
  const LogPoint end = snapshot.snapshot_end();
  if (shown_.epoch != 0 && (shown_.epoch != *tag_ || shown_.number > end.commit)) {
    Fate fate = Fate::unknown;
    unrecorded(
        "a list that is damaged proves nothing", [&] { fate = History(region_, snapshot).find(shown_).fate; },
        Errc::corrupt, Errc::io, Errc::snapshot_expired);
    if (fate == Fate::absent) fail_replaced(region_.path());
  }
  if (end.position <= region_->history.certain.load()) region_->history.shown.raise({end.commit, *tag_});
}

void HistoryGuard::check_after_read(LogPosition snapshot) {
  const Files now = files();
  if (!tag_ || now == checked_) return;
  reached("onlooker.checks_epoch");
  tree::RootRecord root{};
  cache_.read_past_cache(tree::root_page, snapshot, true, mutable_bytes_of(root));
  if (root.epoch_tag != *tag_) fail_replaced(region_.path());
  checked_ = now;
}

}  // namespace wharf
