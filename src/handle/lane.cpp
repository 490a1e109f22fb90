#include "handle/lane.h"

#include "base/hooks.h"
#include "history/history.h"
#include "history/tokens.h"
#include "shared/confirmed.h"

namespace wharf {
namespace {

constexpr uint32_t pins_per_look = 4;
constexpr platform::Nanos offer_interval = 20 * platform::microsecond;
constexpr platform::Nanos busy_gap_max = 200 * platform::microsecond;
constexpr platform::Nanos offers_go_on_for =
    500 * platform::millisecond;  // since they hide that cores are short
constexpr platform::Nanos long_loss = 3 * platform::millisecond;

}  // namespace

Lane::Lane(const Log& log, const FileSet& files, Marks* marks, const Handover* handover, LogKeeper& keeper,
           HandleLivenessFutex& liveness_futex, const Options& options, bool is_for_relay, SlotUse use)
    : PageReader(log.region().page_bytes() - sizeof(PageHeader), files.path()),
      region_(log.region()),
      options_(options),
      view_(files.view()),
      lookout_(files.lookout()),
      handover_(handover),
      is_for_relay_(is_for_relay),
      slot_(region_, use),
      cache_(log, files, options.geometry.cache_pages),
      committer_(log, marks, keeper, liveness_futex, slot_, cache_, pinned_) {}

PageRef Lane::read(PageId id) {
  INVARIANT(pinned_ != no_position);
  if (CachedFrame* const edited = edited_in_draft(id)) return PageRef(*edited);
  PageRef page(cache_.read(id, pinned_, true));
  check_after_read();
  return page;
}

SkimmedPage Lane::skim(PageId id, bool is_leaf) {
  INVARIANT(pinned_ != no_position);
  if (sees_draft_) return {read(id)};
  SkimmedPage page = cache_.skim(id, pinned_, is_leaf, !only_reads_);
  check_after_read();
  return page;
}

void Lane::read_into(PageId id, MutableBytes body) {
  INVARIANT(pinned_ != no_position);
  if (edited_in_draft(id) != nullptr) return committer_.draft().read_into(id, body);
  cache_.read_into(id, pinned_, true, body);
  check_after_read();
}

size_t Lane::try_read_many_into(PageId first, MutableBytes bodies) {
  INVARIANT(pinned_ != no_position);
  return sees_draft_ ? 0 : cache_.try_read_many_into(first, pinned_, bodies);
}

// The kernel lets a busy thread keep its core for milliseconds. When readers have every core, each commit would
// wait that long to be woken, so they offer theirs. One that loses it for long has other rivals, and offers less.
void Lane::make_way_for_commits() {
  const platform::Nanos now = platform::now();
  if (now < next_offer_) return;
  const bool is_busy = now - std::exchange(next_offer_, now + offer_interval) < busy_gap_max;
  FlushState& flush = region_->flush;
  if (!is_busy || flush.has_flush_thread.get() == 0 ||
      !Spinner(flush.spin).cores_are_taken(now, offers_go_on_for))
    return;
  reached("read.offers_core");
  platform::yield();
  const platform::Nanos lost = platform::now() - now;
  next_offer_ += lost + (lost > long_loss ? lost : 0);
}

LogPosition Lane::pin(Start start) {
  if (!only_reads_) cache_.prepare_memory();
  return is_node(region_) ? pin_on_node(start) : choose_and_pin(start);
}

bool may_show(const Region& region, LogPoint point, bool is_for_relay) {
  if (was_rewritten(region, point.position) == Rewritten::yes) return false;
  return is_for_relay || point.commit >= region->node.shown_before_copy.load() || !awaits_relay(region);
}

LogPosition Lane::pin_on_node(Start start) {
  for (std::optional<Deadline> deadline;;) {
    const LogPosition ended = region_->node.rewrite_ended.load();
    const LogPosition position = choose_and_pin(start);
    const bool is_sound = may_show(region_, {position, last_commit_}, is_for_relay_);
    if (ended != region_->node.rewrite_ended.load()) continue;
    if (is_sound) return position;
    unpin();
    if (start != Start::durable) fail_not_primary(region_.path());
    reached("node.waits_for_copy");
    if (!deadline) deadline.emplace(options_.timeout.count(), &options_.interrupted);
    deadline->check(region_.path(), "this standby's relay to finish copying the primary's database");
    await_confirmed_past(region_, position, deadline->nap(Deadline::poll_interval));
  }
}

// Register, then recheck: a checkpointer publishes its target and then scans the snapshots, so either it
// sees ours or we see its target.
LogPosition Lane::choose_and_pin(Start start) {
  if (start == Start::durable && ++pins_ % pins_per_look == 0) make_way_for_commits();
  if (lookout_ != nullptr) return pin_as_onlooker();
  if (view_ != nullptr) view_->check_is_current();
  sees_draft_ = false;
  if (start == Start::settled) committer_.settle_head();
  LogPosition target{};
  do {
    const LogPoint newest = start == Start::durable ? confirmed(region_) : region_->log.indexed.point();
    last_commit_ = newest.commit;
    reached("read.chose_position");
    post(newest.position);
    target = Reset(region_).target();
  } while (target > pinned_);
  if (handover_ != nullptr) handover_->check_has_locks();
  return pinned_;
}

void Lane::post(LogPosition position) {
  slot_.check_not_lost();
  slot_->snapshot.store(pinned_ = position);
  slot_->snapshot_since.set(platform::now());
}

LogPosition Lane::pin_as_onlooker() {
  unpin();
  guard_.before_pin();
  const Lookout::Sight sight = lookout_->hold_newest();
  last_commit_ = sight.point.commit;
  history_end_ = sight.history_end;
  may_be_behind_ = sight.may_be_behind;
  pinned_ = sight.point.position;
  guard_.after_pin(*this);
  guard_.check_follows(*this);
  return pinned_;
}

Point Lane::point() {
  return History(region_, *this).point_of(last_commit_);
}

Point Lane::point_with_nonce() {
  return {point().epoch ^ tree::nonce_of(*this, last_commit_).value_or(0), last_commit_};
}

uint64_t Lane::token() {
  return token_of(point(), tree::nonce_of(*this, last_commit_).value_or(0));
}

bool Lane::pin_at(LogPosition position) {
  sees_draft_ = false;
  if (lookout_ != nullptr) {
    guard_.before_pin();
    const bool is_held = lookout_->try_hold(position);
    unpin();
    if (!is_held) return false;
    pinned_ = position;
    guard_.after_pin(*this);
  } else {
    post(position);
    if (Reset(region_).target() > position) unpin();
  }
  if (was_rewritten(region_, position) == Rewritten::yes) unpin();
  return pinned_ != no_position;
}

bool Lane::pin_on_draft() {
  last_commit_ = committer_.seen_commit();
  post(committer_.position());
  sees_draft_ = true;
  if (Reset(region_).target() > pinned_) unpin();
  if (handover_ != nullptr) handover_->check_has_locks();
  return sees_draft_;
}

void Lane::unpin() noexcept {
  sees_draft_ = false;
  const LogPosition position = std::exchange(pinned_, no_position);
  if (position == no_position) return;
  if (lookout_ != nullptr) return lookout_->let_go(position);
  if (!slot_.is_lost()) slot_->snapshot.store(no_position);
}

}  // namespace wharf
