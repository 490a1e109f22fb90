#include "history/history.h"

#include "history/tokens.h"
#include "shared/confirmed.h"

namespace wharf {

Epoch History::own_epoch() const {
  const HistoryState& state = region_->history;
  const LogPoint ordered = region_->log.indexed.point();
  return {state.epoch.load(), state.inherited.point().commit + 1, ordered.commit,
          start_of(region_.header().first_generation), ordered.position};
}

// Only for a snapshot from before this session's first commit. In a later one it is the last of the ended epochs.
Epoch History::inherited_epoch() const {
  const LogPoint end = pages_().history_end().value_or(region_->history.inherited.point());
  return tree::newest_epoch(pages_(), end)
      .value_or(Epoch{region_->history.first_epoch.load(), 0, end.commit, end.position, end.position});
}

Epoch History::newest_on_node(CommitNumber last) const {
  return tree::newest_epoch(pages_(), {no_position, last})
      .value_or(Epoch{region_->history.first_epoch.load(), 0, last});
}

Epoch History::epoch_of(CommitNumber commit) const {
  if (is_of_cluster(region_)) return newest_on_node(commit);
  const Epoch own = own_epoch();
  return commit >= own.first ? own : inherited_epoch();
}

std::optional<Epoch> History::search(const std::function<bool(const Epoch&)>& is_wanted) const {
  if (is_of_cluster(region_)) {
    const Epoch newest = newest_on_node(confirmed(region_).commit);
    return is_wanted(newest) ? newest : tree::search_ended_epochs(pages_(), is_wanted);
  }
  const Epoch own = own_epoch();
  if (own.first <= own.last && is_wanted(own)) return own;
  if (const Epoch inherited = inherited_epoch(); inherited.tag != own.tag && is_wanted(inherited))
    return inherited;
  return tree::search_ended_epochs(pages_(), is_wanted);
}

bool History::has_forgotten_any() const {
  const CommitNumber own_first = is_of_cluster(region_) ? newest_on_node(0).first : own_epoch().first;
  uint64_t known = 0;
  search([&](const Epoch& epoch) {
    if (epoch.first < own_first) known += epoch.last - epoch.first + 1;
    return false;
  });
  return known != own_first;
}

Finding History::found_in(const Epoch& epoch, CommitNumber commit) const {
  const Point point{epoch.tag, commit};
  const LogPoint reached = confirmed(region_);
  if (epoch.tag != region_->history.epoch.load()) {
    if (commit > region_->history.certain.point().commit) return {Fate::unknown};
    const LogPosition end = std::min(epoch.end, reached.position);  // the list may have another host's
    return {Fate::confirmed, end, end, point};
  }
  if (commit > reached.commit) return {Fate::pending, reached.position + 1, epoch.end, point};
  return {Fate::confirmed, reached.position, reached.position, point};
}

Finding History::not_found() const {
  if (may_lack_some_) return {Fate::pending, last_position};
  return {has_forgotten_any() ? Fate::unknown : Fate::absent};
}

// `number_under` gives the commit that is meant, supposing that it has that tag. The snapshot is taken after the look at
// *confirmed*, so its newest epoch has every commit from its first up to there.
Finding History::find_on_node(const std::function<CommitNumber(uint64_t tag)>& number_under) const {
  constexpr CommitNumber lost_max = 1
                                    << 28;  // of an epoch's last commits. More would pass for another epoch's
  const LogPoint reached = confirmed(region_);
  const Epoch newest = newest_on_node(reached.commit);
  Point point;
  bool was_cut_off = false;
  const auto has_it = [&](const Epoch& epoch) {
    point = {epoch.tag, number_under(epoch.tag)};
    return epoch.first <= point.number && point.number <= epoch.last;
  };
  const auto found = [&]() -> Finding {
    const NodeState& node = region_->node;
    if (point.epoch == node.reused_tag.load() && point.number > node.undone_after.load() &&
        point.number <= node.undone_to.load())
      return {Fate::unknown};
    return {Fate::confirmed, reached.position, reached.position, point};
  };
  if (has_it(newest)) return found();

  const LogPoint ordered = region_->log.indexed.point();
  const Finding pending{Fate::pending, reached.position + 1, ordered.position};
  for (const uint64_t tag : {newest.tag, region_->history.epoch.load()}) {
    if (const CommitNumber number = number_under(tag); number > reached.commit && number <= ordered.commit)
      return {pending.fate, pending.earliest, pending.latest, {tag, number}};
  }
  const auto had_it = [&](const Epoch& epoch) {
    if (has_it(epoch)) return true;
    was_cut_off |= point.number > epoch.last && point.number - epoch.last < lost_max;
    return false;
  };
  if (tree::search_ended_epochs(pages_(), had_it)) return found();
  if (was_cut_off) return {Fate::absent};
  return awaits_relay(region_) ? pending : not_found();
}

Finding History::find(Point point) const {
  if (is_of_cluster(region_)) {
    const bool is_passed = point.number <= confirmed(region_).commit;
    const Finding found =
        find_on_node([&](uint64_t tag) { return tag == point.epoch ? point.number : UINT64_MAX; });
    if (found.fate != Fate::pending || !is_passed) return found;
    const bool is_known =
        point.number >= newest_on_node(0).first || tree::find_ended_epoch(pages_(), point.number);
    return {is_known ? Fate::absent : Fate::unknown};
  }
  if (may_lack_some_ && point.number > confirmed(region_).commit) return not_found();
  std::optional<Epoch> epoch = epoch_of(point.number);
  if (point.number < epoch->first) epoch = tree::find_ended_epoch(pages_(), point.number);
  if (!epoch) return {Fate::unknown};
  if (epoch->tag != point.epoch || point.number > epoch->last) return {Fate::absent};
  return found_in(*epoch, point.number);
}

Finding History::find_token(uint64_t token) const {
  if (is_of_cluster(region_)) return find_on_node([&](uint64_t tag) { return commit_in_token(token, tag); });
  CommitNumber commit = 0;
  const std::optional<Epoch> epoch = search([&](const Epoch& candidate) {
    commit = commit_in_token(token, candidate.tag);
    return candidate.first <= commit && commit <= candidate.last;
  });
  return epoch ? found_in(*epoch, commit) : not_found();
}

}  // namespace wharf
