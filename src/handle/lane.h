// A lane is the means for one transaction at a time: a slot, the snapshot that it registers there, a private
// page cache and a committer.
#pragma once

#include "attach/handover.h"
#include "base/scope_exit.h"
#include "commit/committer.h"
#include "handle/history_guard.h"
#include "shared/snapshots.h"
#include "wharf/stats.h"

namespace wharf {

// Where a snapshot starts.
enum class Start {
  durable,  // sees every commit that has returned, and only durable ones
  ordered,  // sees commits that are not durable too. Act on what was read only once they are
  settled,  // the same, with even a commit whose process stopped in the instant after ordering it
};

// Whether a snapshot of a node may be taken there. While a relay rewrites the pages (replica/rewriter.h), they are in no state
// that the database ever had. After that they may be behind what readers have seen.
bool may_show(const Region& region, LogPoint point, bool is_for_relay);

// Any thread may use it, one at a time. As a PageReader it reads at the pinned position.
class Lane final : public PageReader {
 public:
  // `handover` is null if the handle shares nothing.
  Lane(const Log& log, const FileSet& files, Marks* marks, const Handover* handover, LogKeeper& keeper,
       HandleLivenessFutex& liveness_futex, const Options& options, bool is_for_relay, SlotUse use);

  PageRef read(PageId id) override;
  SkimmedPage skim(PageId id, bool is_leaf) override;
  void read_into(PageId id, MutableBytes body) override;
  size_t try_read_many_into(PageId first, MutableBytes bodies) override;
  void prefetch(PageId first, uint32_t count) override { cache_.prefetch(first, count); }
  bool waits_for_disk() const override { return cache_.waits_for_disk(); }
  uint64_t expired_reads() const { return cache_.expired_reads(); }
  std::optional<LogPoint> history_end() const override { return history_end_; }
  LogPoint snapshot_end() const override { return {pinned_, last_commit_}; }

  // Takes a snapshot, in place of any earlier one. Its pages stay readable until unpin, or until
  // Errc::snapshot_expired. PageRefs from an earlier snapshot stay valid.
  LogPosition pin(Start start);
  // Of the last commit in that snapshot. The first has its epoch's plain tag, and the others are for callers.
  Point point();
  Point point_with_nonce();
  uint64_t token();
  // Takes one at a durable position that a commit ended at. False, with no snapshot, if a checkpoint has
  // passed it.
  bool pin_at(LogPosition position);
  // The same where the committer's draft began. Reads then see that draft's edits too, as it gets them.
  bool pin_on_draft();
  // Begins a draft at the snapshot, on any host. Reads see its edits, and it is never ordered.
  void begin_private_draft() {
    committer_.draft().begin(pinned_);
    sees_draft_ = true;
  }
  // Reads in `work` see the snapshot without the draft.
  auto beneath_draft(const auto& work) {
    const ScopeExit back([this, saw = std::exchange(sees_draft_, false)]() noexcept { sees_draft_ = saw; });
    return work();
  }
  void end_private_draft() noexcept {
    committer_.draft().end(std::nullopt, false);
    sees_draft_ = false;
  }
  void unpin() noexcept;
  bool may_be_behind() const { return may_be_behind_; }  // of an onlooker's snapshot; see Lookout::Sight

  void set_only_reads(bool only_reads) { only_reads_ = only_reads; }  // a writer will need its pages whole
  void ignore_hot_pages() { cache_.ignore_hot_pages(); }

  Committer& committer() { return committer_; }

  // Whether the page is known to be the same at the end of the log as at `position`, from shared memory
  // alone: a few nanoseconds. False may be a false alarm.
  bool unchanged_since(PageId id, LogPosition position) const {
    return region_.bucket(id).key() < position && region_->reset.forgotten_at.load() < position;
  }

  uint32_t slot() const { return slot_.index(); }  // below slots_in_all, and no other live lane has it
  bool has_large_buffer() const { return Staging::is_large(region_, *slot_); }

 private:
  void make_way_for_commits();
  void check_after_read() {
    if (lookout_ != nullptr) guard_.check_after_read(pinned_);
  }
  CachedFrame* edited_in_draft(PageId id) { return sees_draft_ ? committer_.draft().edited(id) : nullptr; }
  LogPosition choose_and_pin(Start start);
  LogPosition pin_as_onlooker();
  void post(LogPosition position);
  LogPosition pin_on_node(Start start);

  const Region& region_;
  const Options& options_;
  const OldFormatView* view_;
  Lookout* lookout_;
  const Handover* handover_;
  const bool is_for_relay_;  // which must not wait for commits that it has yet to fetch
  OwnSlot slot_;
  PageCache cache_;
  HistoryGuard guard_{region_, cache_};  // for an onlooker
  LogPosition pinned_{};
  CommitNumber last_commit_ = 0;
  std::optional<LogPoint> history_end_;
  bool may_be_behind_ = false;
  bool sees_draft_ = false;
  bool only_reads_ = false;
  uint32_t pins_ = 0;
  platform::Nanos next_offer_ = 0;
  Committer committer_;
};

}  // namespace wharf
