// Waiting for a change. Committers do nothing for it but wake sleepers: those of a page that they changed, and
// those who wait for a flush.
//
// A waiter holds a snapshot at the last position that it has accounted for. The log names the pages that
// each later commit changed, and a range's rows cannot change unless one of its leaves or the root page
// does. For such a commit it compares the rows under those leaves before and after. So a neighbour's change
// does not wake the caller, and a change that was undone does. Where a checkpoint has got there first, the
// leaves' stamps decide, and may raise a false alarm.
//
// A caller's position is only a number, which a copy or a restored file may have given out too. So a watch begins there only
// if the log shows that this history has that very position. Otherwise it begins at no position, and a change is possible.
// Two histories can also have the same one, so it sleeps only on a position that its own handle gave out (WatchStart).
#include "ops/watch/watch.h"

#include <algorithm>

#include "api/state.h"
#include "base/hooks.h"
#include "history/tokens.h"
#include "shared/confirmed.h"
#include "shared/page_alarms.h"
#include "tree/cursor.h"
#include "txn/compare.h"

namespace wharf {
namespace ops {
namespace {

using platform::Nanos;
using txn::KeyRange;

constexpr size_t few_pages = 256;  // for more, asking the index costs more than reading a flush's records

using VisitLeaf = std::function<void(PageId, KeyRange)>;

// Names each leaf that covers part of `keys`, with that part, without reading it. With `only`, it names just the leaf
// that covers that key.
void for_each_leaf(PageReader& pages, const tree::Node& node, KeyRange keys, const VisitLeaf& visit,
                   std::vector<PageId>* branches, std::optional<Bytes> only = std::nullopt) {
  if (node.is_leaf()) return visit(node.id(), keys);
  if (branches != nullptr) branches->push_back(node.id());
  const uint32_t first = node.child_index(keys.begin);
  const uint32_t last = keys.end ? node.search(*keys.end).index : node.count();
  const uint32_t from = only ? std::max(first, node.child_index(*only)) : first;
  const uint32_t to = only ? std::min(last, from) : last;
  std::string lower = from == first ? std::string(keys.begin) : node.key(from - 1);
  for (uint32_t index = from; index <= to; ++index) {
    std::string upper = index < last ? node.key(index) : std::string();
    const KeyRange part{lower, index < last ? std::optional<Bytes>(upper) : keys.end};
    if (node.level() == 1) {
      visit(node.child(index), part);
    } else {
      for_each_leaf(pages, tree::read_child(pages, node, index).node, part, visit, branches, only);
    }
    lower = std::move(upper);
  }
}

// The watched rows at one position.
class Sight {
 public:
  Sight(Handle& handle, Table table, KeyRange keys) : lane_(handle.lane()), table_(table), keys_(keys) {}

  bool move_to(LogPosition position) {
    if (!lane_->pin_at(position)) return false;
    catalog_.refresh(*lane_);
    return true;
  }

  LogPosition move_to_newest() {
    const LogPosition position = lane_->pin(Start::durable);
    catalog_.refresh(*lane_);
    return position;
  }

  void let_go() { lane_->unpin(); }
  const txn::Shape& shape() { return catalog_.shape(*lane_, table_.id); }

  void for_each_leaf(const VisitLeaf& visit, std::vector<PageId>* branches = nullptr) {
    const auto walk = [&](PageId root, KeyRange keys, const VisitLeaf& on_leaf) {
      if (root != 0) ops::for_each_leaf(*lane_, tree::read_node(*lane_, root).node, keys, on_leaf, branches);
    };
    walk(shape().base, keys_, visit);
    for (const txn::Layer& layer : shape().newest_first()) {
      walk(layer.rows, keys_, visit);
      walk(layer.erased, {}, [&](PageId id, KeyRange /*starts*/) { visit(id, keys_); });
    }
  }

  // In order. A commit that changes none of them changes neither the rows nor this list.
  std::vector<PageId> telltales(std::vector<PageId>* branches = nullptr) {
    std::vector<PageId> pages{tree::root_page};
    for_each_leaf([&](PageId id, KeyRange /*keys*/) { pages.push_back(id); }, branches);
    std::ranges::sort(pages);
    return pages;
  }

  bool touched_since(LogPosition position) {
    return std::ranges::any_of(telltales(), [&](PageId id) { return lane_->read(id).stamp() >= position; });
  }

  // Whether the commit that leads from here to `after` changed the rows.
  bool changed_by(const Commit& commit, Sight& after) {
    if (!shape().exists() || !after.shape().exists()) return shape().exists() != after.shape().exists();
    const bool is_layered = has_layered_rows() || after.has_layered_rows();
    if (is_layered ? shape() != after.shape() : shape().base != after.shape().base)
      return differs(after, keys_);
    bool changed = false;
    const auto compare = [&](PageId id, KeyRange keys) {
      changed = changed || (std::ranges::count(commit.pages, id) != 0 && differs(after, keys));
    };
    is_layered
        ? for_each_leaf(compare)
        : ops::for_each_leaf(*lane_, tree::read_node(*lane_, shape().base).node, keys_, compare, nullptr);
    return changed;
  }

  // The same for one leaf below a branch, if the table has no layers and the commit changed no branch.
  bool leaf_differs(PageId leaf, Sight& after) {
    bool changed = false;
    ops::for_each_leaf(
        *lane_, tree::read_node(*lane_, shape().base).node, keys_,
        [&](PageId /*id*/, KeyRange keys) { changed = differs(after, keys); }, nullptr,
        tree::read_node(*lane_, leaf).node.key(0));
    return changed;
  }

 private:
  bool has_layered_rows() {
    return std::ranges::any_of(shape().newest_first(), [&](const txn::Layer& layer) {
      tree::Cursor rows(*lane_, layer.rows);
      return layer.erased != 0 || (rows.seek(keys_.begin) && keys_.ends_after(rows.key()));
    });
  }

  bool differs(Sight& other, KeyRange keys) {
    return !txn::same_rows({*lane_, catalog_}, {*other.lane_, other.catalog_}, table_.id, keys);
  }

  Handle::LanePtr lane_;
  Table table_;
  KeyRange keys_;
  txn::Catalog catalog_;
};

class CommitWatch final : public Watch {
 public:
  CommitWatch(Handle& handle, LogPosition after) : handle_(handle), seen_(after) {}

  Change advance(RecentCommits* /*recent*/) override {
    const LogPosition since = std::exchange(seen_, handle_.confirmed());
    Commits commits(handle_.log(), since, seen_);
    if (const std::optional<Commit> first = commits.next())
      return {Change::Kind::certain, number_of(first->end)};
    return {commits.is_lost() ? Change::Kind::possible : Change::Kind::none, number_of(seen_)};
  }

 private:
  Handle& handle_;
  LogPosition seen_;
};

class RowWatch final : public Watch {
 public:
  RowWatch(Handle& handle, Table table, Range keys, LogPosition after)
      : handle_(handle), table_(table), keys_(std::move(keys)), seen_(after) {}

  Change advance(RecentCommits* recent) override {
    try {
      if (const std::optional<Change> change = follow_log(recent)) return *change;
    } catch (const Error& error) {
      if (error.code() != Errc::snapshot_expired) throw;
    }
    reached("watch.falls_back_on_stamps");
    if (!before_) open_sights();
    after_->let_go();
    const LogPosition since = std::exchange(seen_, before_->move_to_newest());
    const bool possible = before_->touched_since(since);
    if (!possible) take_stock();
    return {possible ? Change::Kind::possible : Change::Kind::none, number_of(seen_)};
  }

  std::span<const PageId> telltales() const override {
    return has_few_telltales() ? telltales_ : std::span<const PageId>();
  }

  void travel_light() override {
    before_.reset();
    after_.reset();
  }

 private:
  void open_sights() {
    after_ = std::make_unique<Sight>(handle_, table_, txn::view_of(keys_));
    before_ = std::make_unique<Sight>(handle_, table_, txn::view_of(keys_));
  }

  // Whether `before_` has the rows as they are at `seen_`.
  bool try_see_rows() {
    if (before_) return true;
    open_sights();
    return before_->move_to(seen_);
  }

  bool has_few_telltales() const { return !telltales_.empty() && telltales_.size() <= few_pages; }

  // The table may be newer than the position.
  void take_stock() {
    if (!before_->shape().exists()) {
      after_->move_to_newest();
      if (!after_->shape().exists()) txn::fail_no_such_table(handle_.path(), table_);
    }
    branches_.clear();
    telltales_.clear();
    telltales_ = before_->telltales(&branches_);
    std::ranges::sort(branches_);
  }

  bool changes_a_branch(const Commit& commit) const {
    return std::ranges::any_of(commit.pages,
                               [&](PageId id) { return std::ranges::binary_search(branches_, id); });
  }

  // Then a commit costs no walk of a wide range.
  bool has_same_leaves(const Commit& commit) {
    return !branches_.empty() && before_->shape() == after_->shape() && before_->shape().layer_count == 0 &&
           !changes_a_branch(commit);
  }

  // It passes over those that change no telltale.
  std::optional<Commit> next_of(const RecentCommits& recent) {
    const Commit* const next = recent.first_to_change(telltales_, seen_, recent.end());
    const LogPosition passed = next != nullptr ? next->begin : recent.end();
    if (recent.first_to_change(branches_, seen_, passed) != nullptr) branches_.clear();
    return next != nullptr ? std::optional(*next) : std::nullopt;
  }

  std::optional<Change> follow_log(RecentCommits* recent) {
    LogPosition durable = handle_.confirmed();
    const bool untouched = has_few_telltales() && are_unchanged(handle_.log().region(), telltales_, seen_);
    if (untouched) branches_.clear();
    const bool shares =
        !untouched && recent != nullptr && !telltales_.empty() && recent->has_all_after(seen_);
    if (shares) durable = std::max(seen_, recent->end());
    Commits commits(handle_.log(), untouched || shares ? durable : seen_, durable);
    const auto next = [&] { return shares ? next_of(*recent) : commits.next(); };
    std::optional<Commit> commit = next();
    if (commits.is_lost()) return std::nullopt;
    if (telltales_.empty()) {
      if (!try_see_rows()) return std::nullopt;
      take_stock();
    }
    for (; commit; commit = next()) {
      const auto is_telltale = [&](PageId id) { return std::ranges::binary_search(telltales_, id); };
      if (std::ranges::any_of(commit->pages, is_telltale)) {
        if (!try_see_rows() || !after_->move_to(commit->end)) return std::nullopt;
        const bool keeps_leaves = has_same_leaves(*commit);
        const auto differs = [&](PageId id) {
          return id != tree::root_page && is_telltale(id) && before_->leaf_differs(id, *after_);
        };
        if (keeps_leaves ? std::ranges::any_of(commit->pages, differs)
                         : before_->changed_by(*commit, *after_))
          return Change{Change::Kind::certain, number_of(commit->end)};
        before_.swap(after_);
        if (!keeps_leaves) take_stock();
      } else if (changes_a_branch(*commit)) {
        branches_.clear();
      }
      seen_ = commit->end;
    }
    if (commits.is_lost()) return std::nullopt;
    seen_ = durable;
    // An old snapshot would serve as well, but would keep old versions and hold up compaction.
    if (before_) {
      if (after_->move_to(seen_)) before_.swap(after_);
      after_->let_go();
    }
    return Change{Change::Kind::none, number_of(seen_)};
  }

  Handle& handle_;
  Table table_;
  Range keys_;
  std::unique_ptr<Sight> before_;  // null, or it has the rows as they are at seen_
  std::unique_ptr<Sight> after_;
  std::vector<PageId> telltales_;
  std::vector<PageId> branches_;  // above those, in order; empty once they may have changed
  LogPosition seen_;
};

// Whether a record begins or ends there, as far as the log still says. Before a session's first commit, so does the last commit.
bool has_position(const Log& log, LogPosition position) {
  const Region& region = log.region();
  const LogPosition end = confirmed(region).position;
  if (position == end) return true;
  if (end == region.header().floor) return position == region->history.inherited.load();
  return position < end && Commits(log, position, end).leads_on_from(position);
}

LogPosition vouched_for(const Handle& handle, LogPosition position) {
  return has_position(handle.log(), position) ? position : no_position;
}

// A position between that commit and the next, or no_position if the log no longer has one, or they share a record.
LogPosition position_after(const Log& log, CommitNumber number) {
  const LogPoint end = confirmed(log.region());
  if (end.commit == number) return end.position;
  LogPosition begin = std::min(log.reset().horizon_position(), end.position);
  for (LogPosition at = end.position; at > begin;) {
    const std::optional<SegmentHeader> header = log.header_of(generation_of(at));
    if (!header) return no_position;
    if (header->record.commit <= number) begin = std::max(begin, header->record.position);
    at = header->opening.previous_end;
  }
  Commits commits(log, begin, end.position);
  std::optional<Commit> next = commits.next();
  while (next && next->number <= number) next = commits.next();
  return next && next->previous == number ? next->begin : no_position;
}

// Never GivenPositions::everyone.
GivenPositions::Audience audience_of(Table table, const Range& keys) {
  const KeyRange rows = txn::view_of(keys);
  const uint64_t begun = checksum(ByteSpan(rows.begin), table.id);
  return (rows.end ? checksum(ByteSpan(*rows.end), begun) : begun) | 1;
}

Change wait(Database& database, const WatchStart& start, std::chrono::nanoseconds timeout,
            const auto& make_watch) {
  Handle& handle = Database::State::engine_behind(database).handle();
  const Position from = start.position();
  if (is_ticket(handle, from)) database.wait({from});
  const LogPosition after = position_for(database, from);
  txn::check_position(handle, after);
  const Deadline deadline(timeout.count(), &handle.options().interrupted);
  if (after > handle.confirmed()) handle.brief_lane()->committer().await_durable(after, handle.deadline());
  const std::unique_ptr<Watch> watch = make_watch(handle, after);
  for (;;) {
    handle.files().check_is_current();
    const Change change = start.judge(watch->catch_up());
    if (change) return start.give_out(change);
    if (deadline.interrupted()) deadline.check(handle.path(), "a change");
    if (deadline.passed()) return start.give_out(change);
    const LogPosition seen{change.position};
    if (!watch->telltales().empty())  // this spares it the flushes that cannot concern it
      sleep_while_unchanged(handle.log().region(), watch->telltales(), seen, deadline.nap(abandoned_after));
    if (!await_progress(handle, seen, deadline)) return start.give_out(change);
  }
}

}  // namespace

WatchStart::WatchStart(Handle& handle, Position after, Table table, const Range& keys)
    : handle_(handle), after_(after), audience_(audience_of(table, keys)) {
  const std::optional<GivenPositions::Audience> given_to =
      is_ticket(handle, after) ? GivenPositions::everyone : handle.given_positions().find(after, audience_);
  is_doubtful_ = !given_to;
  audience_ = given_to.value_or(audience_);
}

Change WatchStart::judge(Change found) const {
  return !found && is_doubtful_ ? Change{Change::Kind::possible, found.position} : found;
}

Change WatchStart::give_out(Change answer) const {
  handle_.given_positions().add(answer.position, audience_);
  return answer;
}

std::unique_ptr<Watch> watch_commits(Handle& handle, LogPosition after) {
  return std::make_unique<CommitWatch>(handle, vouched_for(handle, after));
}

std::unique_ptr<Watch> watch_rows(Handle& handle, Table table, const Range& keys, LogPosition after) {
  if (txn::view_of(keys).empty())
    fail(Errc::invalid_argument, handle.path(), "the range to watch holds no key");
  return std::make_unique<RowWatch>(handle, table, keys, vouched_for(handle, after));
}

// Restores by release 0.8 could take a file's positions in among the tokens. But tokens are odd, and positions are not.
bool is_ticket(const Handle& handle, Position number) {
  return is_token(number) && (number % 2 == 1 || !is_token(number_of(handle.ordered())));
}

// The C and Python interfaces give out a ticket as its token.
LogPosition position_for(Database& database, Position after) {
  const Handle& handle = Database::State::engine_behind(database).handle();
  if (is_ticket(handle, after)) return position_after(handle.log(), database.point_of({after}).number);
  Lookout* const lookout = handle.files().lookout();
  return lookout != nullptr ? lookout->as_seen_now(LogPosition{after}) : LogPosition{after};
}

bool await_progress(Handle& handle, LogPosition seen, const Deadline& deadline) {
  const Region& region = handle.log().region();
  while (handle.confirmed() <= seen) {
    if (deadline.interrupted()) deadline.check(handle.path(), "a change");
    if (deadline.passed()) return false;
    handle.files().check_is_current();
    const LogPosition ordered = region->log.head.key();
    const Nanos start = platform::now();
    handle.await_commit_after(seen, deadline.nap(abandoned_after));
    if (ordered <= handle.durable() || platform::now() - start < abandoned_after / 2) continue;
    reached("watch.flushes_abandoned_commit");
    unrecorded("a short wait often runs out, and the log's file records its own failures", [&] {
      handle.brief_lane()->committer().await_flush(ordered, Deadline(deadline.nap(abandoned_after)));
    });
  }
  return true;
}

}  // namespace ops

Change wait_for_commit(Database& database, Position after, std::chrono::nanoseconds timeout) {
  const ops::WatchStart start(Database::State::engine_behind(database).handle(), after);
  return ops::wait(database, start, timeout, ops::watch_commits);
}

Change wait_for_change(Database& database, Table table, const Range& keys, Position after,
                       std::chrono::nanoseconds timeout) {
  const ops::WatchStart start(Database::State::engine_behind(database).handle(), after, table, keys);
  return ops::wait(database, start, timeout, [&](Handle& handle, LogPosition from) {
    return ops::watch_rows(handle, table, keys, from);
  });
}

}  // namespace wharf
