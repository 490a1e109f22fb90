#include "txn/batch.h"

#include <bit>

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "commit/commit_loop.h"
#include "handle/standby.h"
#include "history/epoch_opener.h"
#include "txn/bookmarks.h"
#include "txn/first_values.h"
#include "txn/update.h"

namespace wharf::txn {
namespace {

using platform::Nanos;

constexpr size_t members_max = 32;
constexpr uint32_t parts_per_member = Draft::parts_max / members_max;
// The first members wait for the last ones' bodies, so none is added after this long.
constexpr Nanos gathering_max = 2 * platform::millisecond;
// A rerun may come in the turn, which others take over from a holder that shows no progress.
constexpr Nanos slow_rerun = 2 * Turn::patience;
constexpr uint32_t slow_reruns_max = 2;

// What a body's last run did, besides its writes.
struct Run {
  LogPosition at{};  // no_position if it must be run again in any case
  size_t first_leaf = 0, leaves_end = 0;
  bool writes = false;
  std::exception_ptr thrown;
};

// The commit before a step.
struct Seen {
  CommitNumber number = 0;
  uint64_t token = 0;
};

// Carries a body's exception past the engine's handlers, in a child that the body has forked.
struct Forked {
  std::exception_ptr thrown;
};

class Batch final : public PendingCommit {
 public:
  Batch(Engine& engine, Workspace& workspace, size_t first, size_t count, const IndexedBody& body,
        Nanos limit)
      : engine_(engine),
        workspace_(workspace),
        body_(body),
        first_(first),
        size_(std::min(count, members_max)) {
    deadline_.limit_to(limit);
  }

  // It may append no ticket.
  void run(std::vector<Ticket>& tickets) {
    reached("batch.begins");
    report_lost_deferrals(engine_.handle(), committer(), true, deadline_);
    workspace_.begin(Mode::writing, Start::ordered);
    rank_.began_at = workspace_.position();
    workspace_.lane().unpin();
    workspace_.stopwatch().enter(diag::Phase::ordering);
    tickets.reserve(std::bit_ceil(tickets.size() + size_));
    std::optional<LogPosition> position;
    try {
      // `update` knows more ways to make room.
      if (caught([&] { position = wharf::order(*this, deadline_); }, Errc::no_space)) cut_before(0);
    } catch (const Forked& forked) {
      std::rethrow_exception(forked.thrown);
    }
    if (size_ == 0) return;

    const std::exception_ptr thrown = runs_[size_ - 1].thrown;
    Ordered last{.position = position.value_or(workspace_.position()), .wrote = position.has_value()};
    const Seen seen = last.wrote ? seen_ : Seen{.token = workspace_.lane().token()};
    const std::span ended = std::span(runs_).first(size_ - (thrown ? 1 : 0));
    last.commits = std::ranges::count(ended, true, &Run::writes);
    last.token = last.wrote ? epoch_opener_.token_of(seen.number + last.commits) : seen.token;
    const Wait wait = thrown ? Wait::until_durable : Wait::deferred;
    // A ticket vouches for what its transaction read, so with no write to confirm, the round comes first.
    if (!last.wrote) complete(engine_, workspace_, last, wait, deadline_);
    append_tickets(tickets, ended, seen, last);
    if (last.wrote) {
      Outcomes& outcomes = engine_.handle().outcomes();
      outcomes.after_ordering([&] { outcomes.see_through(tickets.back()); });  // a wait may fail
      complete(engine_, workspace_, last, wait, deadline_);
    }
    if (thrown) std::rethrow_exception(thrown);
  }

  // How many of the following transactions should each go by themselves.
  size_t loners() const { return loners_; }

 private:
  Committer& committer() override { return workspace_.lane().committer(); }
  bool queues() const override { return true; }
  bool is_batch() const override { return true; }
  bool keeps_up() const override { return !is_forwarded_; }

  // A replaced primary has the commit that the first members saw, though there are later ones. Only the confirmation of
  // the write that follows them shows that there were none, so on a node they get its ticket.
  void append_tickets(std::vector<Ticket>& tickets, std::span<const Run> ended, Seen seen,
                      const Ordered& last) {
    const uint64_t least = last.wrote && is_of_cluster(committer().region()) ? 1 : 0;
    uint64_t written = 0;
    for (const Run& run : ended) {
      if (run.writes) ++written;
      const uint64_t ahead = std::max(written, least);
      tickets.push_back(ahead == 0
                            ? Ticket{number_of(workspace_.position()), seen.token}
                            : Ticket{number_of(last.position), epoch_opener_.token_of(seen.number + ahead)});
    }
  }

  Retry prepare(Retry last) override {
    if (last == Retry::too_large) cut_before(std::min(building_, size_ / 2));
    return size_ == 0 ? Retry::conflict : Retry::none;
  }

  void cut_before(size_t member, size_t loners = 1) {
    reached("batch.cut");
    size_ = member;
    loners_ = loners;
  }

  // Retry::conflict if there is nothing to order.
  Retry build(PageEditor& /*pages*/) override {
    Draft& draft = committer().draft();
    if (!workspace_.begin_on_draft()) return Retry::displaced;
    if (caught([&] { build_members(draft); }, Errc::corrupt, Errc::io, Errc::invalid_argument,
               Errc::limit_exceeded)) {
      cut_before(building_);  // by itself, it gets that error
      return size_ == 0 ? Retry::conflict : Retry::displaced;
    }
    if (draft.commits() == 0) return Retry::conflict;
    committer().leave_last_pages();
    epoch_opener_.finish_build(committer());
    return Retry::none;
  }

  void build_members(Draft& draft) {
    const ScopeExit let_go([&]() noexcept { bookmarks_.clear(); });
    // Only a member that comes before any write needs the token of what was seen.
    seen_ = {committer().seen_commit()};
    FirstValues first_values;
    for (building_ = 0; building_ < size_; ++building_) {
      const bool is_fresh = !still_holds(runs_[building_], draft) || meets_appliers_claim();
      if (is_fresh && !run_body(draft)) return;
      const Run& run = runs_[building_];
      if (run.thrown) return cut_before(building_ + 1, 0);
      if (!run.writes) {
        if (building_ == 0) seen_.token = workspace_.lane().token();
        continue;
      }
      const WriteSet& writes = workspace_.writes_of(building_);
      is_forwarded_ |= writes.sender().has_value();
      if (!writes.has_claim_watch() &&
          engine_.claims().has_elder(writes, rank_, is_fresh, claims_seen_[building_]))
        return cut_before(building_);
      if (!first_values.try_add(workspace_, writes)) return cut_before(building_, 0);
      add_small_commit(
          workspace_, workspace_.view().catalog, writes, events_[building_],
          {.first = first_part(), .end = first_part() + parts_per_member, .bookmarks = &bookmarks_});
      // The catalogue is as of the draft's start.
      if (draft.edited(tree::root_page) != nullptr) return cut_before(building_ + 1, 0);
    }
  }

  bool meets_appliers_claim() const {
    if (!runs_[building_].writes) return false;
    const WriteSet& writes = workspace_.writes_of(building_);
    return writes.has_claim_watch() && writes.sender().value().meets_new_claim(writes);
  }

  uint64_t first_part() const { return building_ * parts_per_member; }

  bool still_holds(const Run& run, const Draft& draft) const {
    const Lane& lane = workspace_.lane();
    return run.at != no_position && lane.unchanged_since(tree::root_page, run.at) &&
           std::ranges::all_of(std::span(leaves_).first(run.leaves_end).subspan(run.first_leaf),
                               [&](PageId leaf) {
                                 return lane.unchanged_since(leaf, run.at) && draft.edited(leaf) == nullptr;
                               });
  }

  // False if the batch now ends before this member.
  bool run_body(Draft& draft) {
    const bool is_rerun = building_ < ever_run_;
    const Nanos began = platform::now();
    if (!is_rerun && building_ != 0 && began - workspace_.began_at() > gathering_max) {
      cut_before(building_, 0);
      return false;
    }
    if (is_rerun) reached("batch.rerun");
    ever_run_ = std::max(ever_run_, building_ + 1);
    draft.forget_parts(first_part(), parts_per_member);
    Run& run = runs_[building_] = {};
    events_[building_].forget();
    workspace_.begin_member(building_);
    workspace_.stopwatch().enter(diag::Phase::body, began);
    try {
      run.writes = body_(first_ + building_) && workspace_.writes().row_count() != 0;
    } catch (...) {
      run.thrown = std::current_exception();  // none if the thread is being cancelled
      if (!run.thrown) throw;
      if (engine_.inherited()) throw Forked{run.thrown};
    }
    const bool stays = workspace_.end_member();
    committer().turn().renew();
    const Nanos took = platform::now() - began;
    deadline_.discount(took);
    workspace_.stopwatch().enter(diag::Phase::ordering, began + took);
    const bool plain = is_plain(workspace_.writes(), workspace_.reads());
    if (plain) note_leaves(run, draft);
    const bool slow = is_rerun && took > slow_rerun && ++slow_reruns_ > slow_reruns_max;
    if (stays && (run.thrown || (plain && !slow))) return true;
    cut_before(building_, slow ? size_ - building_ : 1);
    return false;
  }

  // The batch keeps views of its members' keys, which a spilled row does not outlast.
  static bool is_plain(const WriteSet& writes, const ReadSet& reads) {
    return txn::is_quick(writes, reads) && !writes.has_spilled() && writes.names().empty() &&
           std::ranges::all_of(writes.tables(),
                               [](const auto& table) { return table.second.erased.empty(); });
  }

  // What an earlier member has edited may come out otherwise in the next build.
  void note_leaves(Run& run, const Draft& draft) {
    run.first_leaf = leaves_.size();
    for (const Read& read : workspace_.reads().keys) {
      for (const PageId leaf : read.leaves) {
        if (draft.edited(leaf) != nullptr) return reached("batch.reads_earlier_member");
        leaves_.push_back(leaf);
      }
    }
    run.leaves_end = leaves_.size();
    run.at = workspace_.position();
  }

  Engine& engine_;
  Workspace& workspace_;
  const IndexedBody& body_;
  size_t first_;
  size_t size_;  // it only shrinks
  size_t loners_ = 0;
  size_t building_ = 0;
  size_t ever_run_ = 0;  // so many members
  uint32_t slow_reruns_ = 0;
  bool is_forwarded_ = false;
  Deadline deadline_ = engine_.handle().deadline();
  Claims::Rank rank_;
  EpochOpener epoch_opener_;
  Seen seen_;  // the last commit before this build
  std::array<Run, members_max> runs_{};
  std::array<SmallEvents, members_max> events_;
  std::array<uint64_t, members_max> claims_seen_{};
  std::vector<PageId> leaves_;
  Bookmarks bookmarks_;
};

}  // namespace

void update_many(Engine& engine, Workspace& workspace, size_t count, const IndexedBody& body,
                 std::vector<Ticket>& tickets, Nanos limit) {
  const size_t before = tickets.size();
  const auto next = [&] { return tickets.size() - before; };
  while (next() < count) {
    size_t loners = 1;
    if (count - next() > 1) {
      engine.handle().before_transaction();
      const auto batch = std::make_unique<Batch>(engine, workspace, next(), count - next(), body, limit);
      batch->run(tickets);
      loners = batch->loners();
    }
    for (; loners > 0; --loners) {
      tickets.reserve(std::bit_ceil(tickets.size() + 1));
      tickets.push_back(update(
          engine, workspace, [&] { return body(next()); }, Wait::deferred, limit));
    }
  }
}

}  // namespace wharf::txn
