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
  const LogPoint end = region_->history.inherited.point();
  return tree::newest_epoch(pages_(), end)
      .value_or(Epoch{region_->history.first_epoch.load(), 0, end.commit, end.position, end.position});
}

Epoch History::epoch_of(CommitNumber commit) const {
  const Epoch own = own_epoch();
  return commit >= own.first ? own : inherited_epoch();
}

std::optional<Epoch> History::search(const std::function<bool(const Epoch&)>& is_wanted) const {
  const Epoch own = own_epoch();
  if (own.first <= own.last && is_wanted(own)) return own;
  if (const Epoch inherited = inherited_epoch(); inherited.tag != own.tag && is_wanted(inherited))
    return inherited;
  return tree::search_ended_epochs(pages_(), is_wanted);
}

bool History::has_forgotten_any() const {
  const CommitNumber own_first = own_epoch().first;
  uint64_t known = 0;
  search([&](const Epoch& epoch) {
    if (epoch.first < own_first) known += epoch.last - epoch.first + 1;
    return false;
  });
  return known != own_first;
}

Finding History::found_in(const Epoch& epoch, CommitNumber commit) const {
  const Point point{epoch.tag, commit};
  if (epoch.tag != region_->history.epoch.load()) {
    if (commit > region_->history.certain.point().commit) return {Fate::unknown};
    return {Fate::confirmed, epoch.end, epoch.end, point};
  }
  const LogPoint reached = confirmed(region_);
  if (commit > reached.commit) return {Fate::pending, reached.position + 1, epoch.end, point};
  return {Fate::confirmed, reached.position, reached.position, point};
}

Finding History::find(Point point) const {
  std::optional<Epoch> epoch = epoch_of(point.number);
  if (point.number < epoch->first) epoch = tree::find_ended_epoch(pages_(), point.number);
  if (!epoch) return {Fate::unknown};
  if (epoch->tag != point.epoch || point.number > epoch->last) return {Fate::absent};
  return found_in(*epoch, point.number);
}

Finding History::find_token(uint64_t token) const {
  CommitNumber commit = 0;
  const std::optional<Epoch> epoch = search([&](const Epoch& candidate) {
    commit = commit_in_token(token, candidate.tag);
    return candidate.first <= commit && commit <= candidate.last;
  });
  return epoch ? found_in(*epoch, commit) : not_found();
}

}  // namespace wharf
