#include "txn/forward/forwarder.h"

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "handle/settle.h"
#include "handle/standby.h"
#include "history/tokens.h"
#include "shared/backoff.h"
#include "shared/trace.h"
#include "txn/conflict_notes.h"
#include "txn/expiries.h"
#include "txn/forward/chain.h"
#include "txn/forward/request.h"
#include "txn/forward/sender.h"
#include "txn/interactive.h"

namespace wharf::txn::forward {
namespace {

using platform::Nanos;

// A slower body is sent as it is, since if it loses it gets a claim.
constexpr Nanos chained_body_max = 2 * platform::millisecond;
constexpr uint32_t chainings_max = 4;  // for each request
// A chain can rest on a request that waits for long at the primary. So after this many losses, every other try goes without.
constexpr uint64_t losses_with_chains = 3;
constexpr Nanos gathering_max = 2 * platform::millisecond;
constexpr Nanos rewrite_nap = platform::millisecond;

void note_loss(Workspace& workspace, const Sent& sent) {
  ReadSet& reads = workspace.reads();
  if (sent.lost_on && *sent.lost_on < reads.keys.size()) reads.lost_on = sent.lost_on;
  workspace.lane().committer().count_conflict();
  note_conflict(workspace);
}

[[noreturn]] void fail_lost_gate(const Handle& handle) {
  fail(Errc::conflict, handle.path(),
       "this exclusive transaction was tentative for too long, or its host lost the ",
       "link to the primary, so others may have committed since it began; nothing was committed, so run it "
       "again");
}

// The bodies of one request, over all their attempts.
class Forwarder {
 public:
  Forwarder(Engine& engine, Workspace& workspace, size_t first, size_t end, const IndexedBody& body,
            std::vector<Ticket>& tickets, bool& is_fresh, Nanos limit)
      : engine_(engine),
        workspace_(workspace),
        body_(body),
        tickets_(tickets),
        is_fresh_(is_fresh),
        first_(first),
        count_(std::min(end - first, members_max)) {
    deadline_.limit_to(limit);
  }

  void run() {
    tickets_.reserve(std::bit_ceil(tickets_.size() + count_));
    for (bool is_done = false; !is_done;) {
      if (!expiries_.survives([&] { is_done = attempt(); }) || !is_done)
        deadline_.check_limit(handle_.path(), "an attempt that no other commit defeats");
      if (thrown_ && is_done) std::rethrow_exception(thrown_);
    }
  }

 private:
  // What one body's run came to.
  enum class Ran { wrote, read, must_rerun };

  void begin() {
    Backoff backoff(rewrite_nap);
    while (caught([&] { workspace_.begin(Mode::writing, Start::ordered); }, Errc::not_primary)) {
      deadline_.check(handle_.path(),
                      "this standby's relay to finish undoing commits, or copying the database");
      backoff.sleep(deadline_);
    }
    workspace_.forwarding().is_on = true;
    workspace_.lane().committer().begin_work();
    if (is_fresh_) workspace_.note_latest();
    seen_ = workspace_.lane().snapshot_end().commit;
  }

  Ran run_body(size_t index) {
    const Nanos began = platform::now();
    const uint64_t expired_reads = workspace_.lane().expired_reads();
    bool commits = false;
    thrown_ = nullptr;
    try {
      commits = body_(first_ + index);
    } catch (...) {
      thrown_ = std::current_exception();  // none if the thread is being cancelled
      if (!thrown_ || engine_.inherited()) throw;
    }
    const Nanos took = platform::now() - began;
    deadline_.discount(took);
    body_time_ += took;
    if (std::exchange(workspace_.forwarding().was_behind, false)) return is_fresh_ = true, Ran::must_rerun;
    if (!commits && workspace_.lane().expired_reads() != expired_reads && expiries_.allow_rerun())
      return Ran::must_rerun;
    return commits && workspace_.writes().row_count() != 0 ? Ran::wrote : Ran::read;
  }

  void add_reads() {
    request_.value().add_reads(workspace_);
    if (losses_ != 0) request_.value().add_courses(workspace_);  // for the claim that it may need
  }
  void end_member(size_t bodies) {
    request_.value().add_writes(workspace_);
    note_keys(workspace_, touched_, written_);
    member_ends_.push_back(bodies);
  }

  // A body that only reads goes with the next that writes. Anything unusual ends the request before that body.
  void run_on_draft() {
    workspace_.lane().begin_private_draft();
    const ScopeExit end([&]() noexcept {
      if (engine_.inherited()) return;
      std::ignore = workspace_.end_member();
      workspace_.lane().end_private_draft();
    });
    if (!chain_.apply(workspace_)) return;
    for (size_t index = 0; index < count_; ++index) {
      workspace_.begin_member(0);
      const Ran ran = run_body(index);
      if (!workspace_.end_member() || ran == Ran::must_rerun || thrown_) return;
      if (index != 0 && !is_quick(workspace_.writes(), workspace_.reads())) return;
      add_reads();
      if (ran == Ran::wrote) end_member(index + 1);
      if (index + 1 == count_ || body_time_ > gathering_max) return;
      if (ran == Ran::wrote && !add_to_draft(workspace_)) return;
    }
  }

  // False if it must be run again.
  bool finish_reading() {
    const LogPosition began_at = workspace_.position();
    if (!std::exchange(is_fresh_, true)) {
      await_latest(handle_, deadline_.for_flush());
      CatchUp catch_up(deadline_);
      std::vector<size_t> no_counters;
      const bool holds = began_at >= handle_.confirmed() || workspace_.advance(no_counters, catch_up);
      catch_up.let_go();
      if (!holds || handle_.log().region()->node.rewrite_ended.load() > began_at) return false;
    }
    const Ticket ticket{number_of(workspace_.position()), workspace_.lane().token()};
    workspace_.end();
    workspace_.stopwatch().enter(diag::Phase::flush);
    settle_read(handle_, &workspace_.lane().committer(), LogPosition{ticket.position}, deadline_.for_flush());
    workspace_.stopwatch().finish(0);
    if (!thrown_) tickets_.push_back(ticket);
    return true;
  }

  bool may_chain() const {
    return chainings_ < chainings_max && body_time_ <= chained_body_max && !goes_alone_ &&
           (losses_ < losses_with_chains || losses_ % 2 == 0);
  }

  // The caller may take all but the first body without a ticket as not committed. So the others get one that no history has, as
  // deferred commits have that a failover has put in doubt.
  void give_tickets_in_doubt() {
    if (member_ends_.back() == 1) return;
    const Ticket ticket{number_of(handle_.confirmed() + 1), token_in_doubt_};
    tickets_.insert(tickets_.end(), member_ends_.back() - 1, ticket);
    handle_.outcomes().deferrals().add_lost(ticket);
  }

  bool send_request() {
    const auto is_outdated = [&] { return may_chain() && chain_.lacks_writer_of(touched_, seen_); };
    const Parcel parcel{.request = request_.value().bytes(),
                        .members = member_ends_.size(),
                        .terms = {.rerun = std::max<Nanos>(body_time_, 1), .losses = losses_},
                        .written = written_,
                        .is_outdated = is_outdated};
    workspace_.stopwatch().begin_commit(workspace_.writes().row_count(), workspace_.writes().totals().bytes);
    std::optional<Sent> sent;
    if (const std::optional<Error> doubt =
            caught([&] { sent = send(workspace_, parcel, deadline_); }, Errc::outcome_unknown)) {
      handle_.outcomes().after_ordering([&] { give_tickets_in_doubt(); });
      throw Error(*doubt);
    }
    if (!sent) {
      ++chainings_;
      chain_.gather(touched_, seen_);
      return false;
    }
    for (size_t member = 0, index = 0; member < sent->tickets.size(); ++member) {
      for (; index < member_ends_[member]; ++index) tickets_.push_back(sent->tickets[member]);
    }
    thrown_ = nullptr;
    if (!sent->tickets.empty()) {
      workspace_.end();
      workspace_.stopwatch().finish(sent->tickets.size());
      return true;  // the next request meets a failure again
    }
    if (sent->failure) {
      if (member_ends_.front() == 1) throw Error(*sent->failure);
      count_ = 1;  // the first body only read, and the failure is a later one's
      return false;
    }
    if (count_ == 1) note_loss(workspace_, *sent);
    deadline_.check_interrupted(handle_.path(), "the next attempt");
    ++losses_;
    deadline_.count_setback(body_time_, handle_.path(), "an attempt that no other commit defeats");
    chainings_ = 0;
    chain_.clear();
    if (may_chain()) chain_.gather(touched_, handle_.log().region()->log.indexed.point().commit);
    return false;
  }

  bool attempt() {
    trace(outbox_.region(), "attempt");
    request_.emplace(outbox_.key(), handle_.options().label);
    member_ends_.clear();
    touched_.clear();
    written_ = {};
    body_time_ = 0;
    begin();
    if (count_ > 1 || !chain_.empty()) {
      run_on_draft();
      if (!member_ends_.empty()) return send_request();
      reached("forward.goes_alone");
      goes_alone_ = true;
      count_ = 1;
      chain_.clear();
      return false;
    }
    const Ran ran = run_body(0);
    if (ran == Ran::must_rerun) return false;
    if (ran == Ran::wrote) {
      add_reads();
      end_member(1);
      return send_request();
    }
    bool is_done = false;
    return !caught([&] { is_done = finish_reading(); }, Errc::not_primary) && is_done;  // if it was undone
  }

  Engine& engine_;
  Handle& handle_ = engine_.handle();
  Workspace& workspace_;
  const IndexedBody& body_;
  std::vector<Ticket>& tickets_;
  bool& is_fresh_;
  size_t first_;
  size_t count_;
  Deadline deadline_ = handle_.deadline();
  Expiries expiries_{handle_.log().region()};
  Outbox outbox_{handle_.log().region()};
  Chain chain_{outbox_};
  uint64_t token_in_doubt_ = count_ > 1 ? token_in_doubt(platform::random_u64()) : 0;
  uint64_t losses_ = 0;
  uint32_t chainings_ = 0;
  bool goes_alone_ = false;
  // Of this attempt.
  CommitNumber seen_ = 0;
  Nanos body_time_ = 0;
  std::exception_ptr thrown_;
  std::optional<RequestWriter> request_;
  std::vector<size_t> member_ends_;  // how many bodies have run by the end of each
  Keys touched_;
  KeyFilter written_;
};

}  // namespace

void forward_some(Engine& engine, Workspace& workspace, size_t first, size_t end, const IndexedBody& body,
                  Wait wait, std::vector<Ticket>& tickets, bool& is_fresh, Nanos limit) {
  Handle& handle = engine.handle();
  handle.before_transaction();
  report_lost_deferrals(handle, workspace.lane().committer(), wait == Wait::deferred, handle.deadline(),
                        /*is_forwarded=*/true);
  Forwarder(engine, workspace, first, end, body, tickets, is_fresh, limit).run();
}

Ticket forward_commit(Workspace& workspace, Wait wait, Workspace* reader) {
  Handle& handle = workspace.handle();
  const Deadline deadline = handle.deadline();
  const bool is_exclusive = workspace.mode() == Mode::exclusive;
  report_lost_deferrals(handle, workspace.lane().committer(), wait == Wait::deferred, deadline,
                        /*is_forwarded=*/true);
  const bool is_guarded = workspace.forwarding().guard.has_value();
  if (const auto& guard = workspace.forwarding().guard)
    workspace.reads().add(guard->first.id, Read::Kind::point, guard->second);
  RequestWriter request(Outbox(handle.log().region()).key(), handle.options().label);
  request.add_reads(workspace);
  request.add_writes(workspace);
  Parcel parcel{
      .request = request.bytes(), .terms = {.holder = workspace.forwarding().holder}, .reader = reader};
  Keys touched;
  if (!is_exclusive) note_keys(workspace, touched, parcel.written);  // a chain could not check its reads
  if (workspace.forwarding().lock != nullptr && workspace.confirm_exclusive())
    parcel.terms.lock = workspace.forwarding().lock->load() / 2;
  if (is_exclusive && parcel.terms.lock == 0 && !is_guarded) fail_lost_gate(handle);
  workspace.stopwatch().begin_commit(workspace.writes().row_count(), workspace.writes().totals().bytes);
  // A copy, since the transaction may end before its commit is settled.
  const Locker::MoreTime more_time = workspace.is_observed() && !is_exclusive
                                         ? static_cast<Interactive&>(*workspace.kept_observer()).more_time()
                                         : nullptr;
  Sent sent = more_time ? send_while_granted(workspace, parcel, deadline, more_time)
                        : send(workspace, parcel, deadline).value();
  if (sent.lost && is_guarded && std::exchange(parcel.terms.lock, 0) != 0)
    sent = send(workspace, parcel, deadline).value();
  if (sent.failure) throw Error(*sent.failure);
  if (sent.lost && is_exclusive) fail_lost_gate(handle);
  if (sent.lost) {
    note_loss(workspace, sent);
    fail(Errc::conflict, handle.path(), "another commit changed what this transaction read",
         where_it_lost(workspace), "; nothing was committed, so run it again");
  }
  workspace.stopwatch().finish(1);
  return sent.tickets.front();
}

}  // namespace wharf::txn::forward
