#include "history/history.h"

#include "base/hooks.h"
#include "history/tokens.h"
#include "shared/confirmed.h"

namespace wharf {

History::History(const Region& region, Pages pages, bool may_lack_some,
                 std::function<PageReader*()> ordered_pages)
    : region_(region),
      pages_(std::move(pages)),
      may_lack_some_(may_lack_some),
      ordered_pages_(std::move(ordered_pages)),
      ordered_(region->log.indexed.point()),
      tag_(region->history.epoch.load()),
      was_renewed_(region->history.was_renewed.load() != 0),
      was_shut_(node_mode(region) == NodeMode::shut_primary) {}

// Of a lone database. The commit that began an epoch may not be durable yet.
PageReader& History::newest_pages() const {
  PageReader* const ordered = was_renewed_ && ordered_pages_ ? ordered_pages_() : nullptr;
  return ordered != nullptr ? *ordered : pages_();
}

Epoch History::own_epoch() const {
  const CommitNumber inherited = region_->history.inherited.point().commit;
  if (!was_renewed_)
    return {tag_, inherited + 1, ordered_.commit, start_of(region_.header().first_generation),
            ordered_.position};
  const LogPoint end = newest_pages().snapshot_end();
  Epoch own = tree::newest_epoch(newest_pages(), end).value_or(Epoch{});
  if (own.first <= inherited) return {tag_, inherited + 1, inherited};
  if (own.tag == tag_ && ordered_.position > end.position) {
    own.last = ordered_.commit;
    own.end = ordered_.position;
  }
  return own;
}

// In a later snapshot it is among the ended epochs, and this gives one with no commits.
Epoch History::inherited_epoch() const {
  const LogPoint end = newest_pages().history_end().value_or(region_->history.inherited.point());
  Epoch epoch =
      tree::newest_epoch(newest_pages(), end)
          .value_or(Epoch{region_->history.first_epoch.load(), 0, end.commit, end.position, end.position});
  // It then began in other files, as after a restore from an archive by a release before 0.9.
  if (epoch.begin > epoch.end) epoch.begin = no_position;
  return epoch;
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
  if (const Epoch inherited = inherited_epoch(); inherited.first <= inherited.last && is_wanted(inherited))
    return inherited;
  return tree::search_ended_epochs(newest_pages(), is_wanted);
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
  const bool is_own =
      was_renewed_ ? epoch.first > region_->history.inherited.point().commit : epoch.tag == tag_;
  if (!is_own) {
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

// A primary may have begun several epochs since its last confirmed commit.
std::optional<Point> History::find_in_renewed_tail(
    const std::function<CommitNumber(uint64_t tag)>& number_under, CommitNumber confirmed) const {
  PageReader* const pages =
      was_renewed_ && ordered_.commit > confirmed && ordered_pages_ ? ordered_pages_() : nullptr;
  if (pages == nullptr) return std::nullopt;
  std::optional<Point> found;
  const auto ends_search = [&](const Epoch& epoch) {
    const CommitNumber number = number_under(epoch.tag);
    if (epoch.first <= number && number <= epoch.last && number > confirmed) found = {epoch.tag, number};
    return found || epoch.first <= confirmed;
  };
  if (!ends_search(tree::newest_epoch(*pages, pages->snapshot_end()).value_or(Epoch{})))
    tree::search_ended_epochs(*pages, ends_search);
  return found;
}

// `number_under` gives the commit that is meant, supposing that it has that tag. The snapshot is taken after the look at
// *confirmed*, so its newest epoch has every commit from its first up to there.
Finding History::find_on_node(const std::function<CommitNumber(uint64_t tag)>& number_under) const {
  // Of an epoch's last commits. More would pass for another epoch's.
  constexpr CommitNumber lost_max = 1 << 22;
  const LogPoint reached = confirmed(region_);
  const Epoch newest = newest_on_node(reached.commit);
  Point point;
  bool was_cut_off = false, has_reused_numbers = false;
  const auto has_it = [&](const Epoch& epoch) {
    point = {epoch.tag, number_under(epoch.tag)};
    const CommitNumber reused_after = region_->node.reused_after.load();
    has_reused_numbers = reused_after != 0 && epoch.first <= reused_after && reused_after <= epoch.last;
    return epoch.first <= point.number && point.number <= epoch.last;
  };
  const auto found = [&]() -> Finding {
    const NodeState& node = region_->node;
    if (has_reused_numbers && point.number > node.undone_after.load() &&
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
  if (const std::optional<Point> in_tail = find_in_renewed_tail(number_under, reached.commit))
    return {pending.fate, pending.earliest, pending.latest, *in_tail};
  const auto had_it = [&](const Epoch& epoch) {
    if (has_it(epoch)) return true;
    was_cut_off |= point.number > epoch.last && point.number - epoch.last < lost_max;
    return false;
  };
  if (tree::search_ended_epochs(pages_(), had_it)) return found();
  if (was_cut_off) return {Fate::absent};
  if (!awaits_relay(region_)) return not_found();
  const bool could_be_next = number_under(newest.tag) - reached.commit < lost_max;
  return {pending.fate, pending.earliest, pending.latest, {}, !could_be_next};
}

std::optional<tree::Nonce> History::nonce_of(CommitNumber commit) const {
  const auto has_it = [&](PageReader* pages) {
    return pages != nullptr && pages->snapshot_end().commit >= commit;
  };
  PageReader* pages = commit <= confirmed(region_).commit ? &pages_() : nullptr;
  if (!has_it(pages) && ordered_pages_) pages = ordered_pages_();
  return has_it(pages) ? tree::nonce_of(*pages, commit) : std::nullopt;
}

// A node's unconfirmed commit may yet give way to the one that is meant.
Finding History::unless_other_nonce(const Finding& found,
                                    const std::function<bool(tree::Nonce)>& fits) const {
  const bool is_final =
      found.fate == Fate::confirmed || (found.fate == Fate::pending && !is_of_cluster(region_));
  if (!is_final || found.point == Point{}) return found;
  const std::optional<tree::Nonce> nonce = nonce_of(found.point.number);
  if (!nonce || fits(*nonce)) return found;
  reached("history.other_nonce");
  return {Fate::absent};
}

// A primary that is shut may have been replaced, and what it lacks may then be its successor's.
Finding History::unless_shut(const Finding& found) const {
  if (!was_shut_ || found.fate == Fate::confirmed || found.fate == Fate::pending) return found;
  return {Fate::pending, confirmed(region_).position + 1, ordered_.position};
}

Finding History::find(Point point) const {
  const Finding found = unless_shut(find_by_epoch(point));
  if (found.point.epoch == point.epoch) return found;
  return unless_shut(unless_other_nonce(
      found, [&](tree::Nonce nonce) { return (found.point.epoch ^ nonce) == point.epoch; }));
}

Finding History::find_token(uint64_t token, bool is_own) const {
  const Finding found = unless_shut(find_token_by_epoch(token));
  if (is_own || token_of(found.point, 0) == token) return found;
  return unless_shut(
      unless_other_nonce(found, [&](tree::Nonce nonce) { return token_of(found.point, nonce) == token; }));
}

Finding History::find_by_epoch(Point point) const {
  if (is_of_cluster(region_)) {
    const bool is_passed = point.number <= confirmed(region_).commit;
    const Finding found = find_on_node(
        [&](uint64_t tag) { return tree::is_same_epoch(tag, point.epoch) ? point.number : UINT64_MAX; });
    if (found.fate != Fate::pending || !is_passed) return found;
    const bool is_known =
        point.number >= newest_on_node(0).first || tree::find_ended_epoch(pages_(), point.number);
    return {is_known ? Fate::absent : Fate::unknown};
  }
  if (may_lack_some_ && point.number > confirmed(region_).commit) return not_found();
  std::optional<Epoch> epoch = epoch_of(point.number);
  if (point.number < epoch->first) epoch = tree::find_ended_epoch(newest_pages(), point.number);
  if (!epoch) return {Fate::unknown};
  if (!tree::is_same_epoch(epoch->tag, point.epoch) || point.number > epoch->last) return {Fate::absent};
  return found_in(*epoch, point.number);
}

Finding History::find_token_by_epoch(uint64_t token) const {
  if (is_of_cluster(region_)) return find_on_node([&](uint64_t tag) { return commit_in_token(token, tag); });
  CommitNumber commit = 0;
  const std::optional<Epoch> epoch = search([&](const Epoch& candidate) {
    commit = commit_in_token(token, candidate.tag);
    return candidate.first <= commit && commit <= candidate.last;
  });
  return epoch ? found_in(*epoch, commit) : not_found();
}

}  // namespace wharf
