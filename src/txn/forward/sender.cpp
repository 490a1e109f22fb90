#include "txn/forward/sender.h"

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "history/tokens.h"
#include "shared/confirmed.h"
#include "shared/trace.h"
#include "txn/forward/receipts.h"

namespace wharf::txn::forward {
namespace {

using platform::Nanos;

// However short the timeout, a relay that has a link gets this long to take a message.
constexpr Nanos relay_patience_min = 100 * platform::millisecond;
constexpr Nanos time_per_byte = 100;  // generous, for what the primary does with a large request
constexpr Nanos resend_nap = 100 * platform::microsecond;
constexpr Nanos resend_nap_max = 50 * platform::millisecond;

// It outlasts the handle, and may be shared with other databases, so it is only a bound.
std::atomic<uint64_t>& last_own_doubt(const Outbox& outbox) {
  return platform::process_mark(outbox->session.get());
}

Error error_in(const Answer& answer, std::string_view path) {
  const auto code = static_cast<Errc>(answer.verdict.detail);
  const bool is_plain = code == Errc::busy || code == Errc::no_space || code == Errc::invalid_argument ||
                        code == Errc::limit_exceeded || code == Errc::not_found || code == Errc::corrupt ||
                        code == Errc::conflict || code == Errc::not_primary;
  return {is_plain ? code : Errc::io, concat(path, ": on the cluster's primary: ", answer.text.data())};
}

// One message, from its post until its cell is free again.
class Post {
 public:
  Post(Workspace& workspace, const Deadline& deadline, Workspace* reader = nullptr)
      : reader_(reader != nullptr ? *reader : workspace),
        handle_(workspace.handle()),
        deadline_(deadline),
        outbox_(handle_.log().region()),
        slot_(workspace.lane().slot()),
        cell_(outbox_.own_cell(slot_)),
        bell_(cell_.bell) {
    clear();  // the slot's last owner may have died
    if (workspace.forwarding().lock == nullptr && cell_.lock.load() != 0) cell_.lock.store(0);
  }
  Post(const Post&) = delete;
  Post& operator=(const Post&) = delete;
  ~Post() { clear(); }

  uint32_t slot() const { return slot_; }
  Cell& cell() const { return cell_; }
  uint64_t number() const { return number_; }

  // The message's first field is filled in with its number. `before` is called with that, and false from it calls the post off.
  bool publish(std::string message, const KeyFilter& written, bool is_part, const auto& before) {
    platform::copy_shared(Outbox::bytes_in(cell_), message.data(), message.size());
    cell_.owner.set(handle_.incarnation());
    cell_.size.set(message.size());
    cell_.is_awaited.set(is_part ? 1 : 0);
    for (size_t word = 0; word < KeyFilter::words; ++word) cell_.written[word].set(written.bits[word]);
    do {
      number_ = outbox_->last_number.load() + 1;
      if (!before(number_)) return false;
    } while (!outbox_->last_number.compare_exchange(number_ - 1, number_));
    platform::copy_shared(Outbox::bytes_in(cell_) + sizeof(MessageKind), &number_, sizeof number_);
    reached("forward.before_post");
    outbox_->postings[slot_].store(Posting{number_, Phase::posted}.word());
    reached("forward.posted");
    trace(outbox_.region(), "posted", number_);
    outbox_.tell_relay();
    return true;
  }

  // False if a reader has withdrawn it, taking this process for dead.
  bool await_taken() {
    for (const Nanos began = platform::now();;) {
      const uint32_t signal = bell_.signal();
      const Posting posting = outbox_.posting(slot_);
      if (posting.phase != Phase::posted) return posting.phase == Phase::taken;
      const bool may_go = is_allowed(outbox_.region());
      const bool is_early = outbox_->channel.load() != 0 && platform::now() - began < relay_patience_min;
      if (!may_go || deadline_.interrupted() || (!is_early && deadline_.passed())) {
        if (!outbox_.change(slot_, posting, Phase::idle)) continue;
        if (!may_go) fail_not_primary(handle_.path());
        deadline_.check(handle_.path(),
                        "this host's relay to reach the cluster's primary; see `wharf cluster status`");
        return false;
      }
      bell_.wait(signal, is_early ? Deadline::poll_interval : deadline_.nap(Deadline::poll_interval));
    }
  }

  // Its outcome is known, or does not matter.
  void finish() { outbox_->postings[slot_].store(Posting{number_, Phase::idle}.word()); }

  bool has_link() const { return outbox_->channel.load() == cell_.channel.load(); }
  std::optional<Answer> answer() const { return outbox_.answer(slot_, number_); }

  // Calls `look` after each piece of news, until it is true. False if the primary has had its time, and half the timeout more.
  bool await(const auto& look, Nanos more = 0) const {
    const Deadline last = deadline_.for_step(deadline_.left() + handle_.deadline().left() / 2 + more);
    for (;;) {
      const uint32_t signal = bell_.signal();
      const bool is_late = last.passed();
      if (look()) return true;
      if (is_late || last.interrupted()) return false;
      bell_.wait(signal, last.nap(Deadline::poll_interval));
    }
  }

  // Nullopt until it is known for good what became of a request that was taken.
  std::optional<Sent> try_settle(size_t members) {
    const std::optional<Answer> said = answer();
    Sent sent;
    if (!said || said->verdict.committed != 0) {
      const bool is_due = said && confirmed(outbox_.region()).commit >= said->verdict.commit;
      if ((!is_due && has_link()) || handle_.is_being_rewritten()) return std::nullopt;
      bool is_final = false;
      const auto read = [&] { is_final = read_receipts(members, said, sent.tickets); };
      if (caught(read, Errc::snapshot_expired) || !is_final) return std::nullopt;
    }
    if (!said || said->verdict.committed != sent.tickets.size()) return sent;
    const Verdict& verdict = said->verdict;
    sent.lost = verdict.outcome == Outcome::lost;
    if (sent.lost && verdict.detail != Verdict::no_read) sent.lost_on = verdict.detail;
    if (verdict.outcome == Outcome::failed) sent.failure = error_in(*said, handle_.path());
    return sent;
  }

 private:
  // False if more may yet commit.
  bool read_receipts(size_t members, const std::optional<Answer>& said, std::vector<Ticket>& tickets) {
    const ScopeExit unpin([&]() noexcept { reader_.lane().unpin(); });
    reader_.begin(Mode::reading, Start::durable);
    const bool knows_end = said && said->position != no_position && said->position <= reader_.position() &&
                           was_rewritten(outbox_.region(), said->position) == Rewritten::no;
    const uint64_t host = outbox_->host.load();
    const LogPoint end =
        knows_end ? LogPoint{said->position, said->verdict.commit} : reader_.lane().snapshot_end();
    // Others' commits may lie between this one and that end. It then gets a position at which no record ends, so a watch from there
    // knows that it may have missed some.
    const auto position_of = [&](uint64_t token) {
      const bool is_last = commit_in_token(token, reader_.lane().point().epoch) == end.commit;
      return number_of(end.position) - (is_last ? 0 : 2);  // only tokens are odd
    };
    for (const size_t most = said ? std::min<size_t>(said->verdict.committed, members) : members;;) {
      if (tickets.size() == most) return true;
      const std::optional<uint64_t> token = find_receipt(reader_, {host, slot_, number_, tickets.size()});
      if (!token) break;
      tickets.push_back({position_of(*token), *token});
    }
    const Channel channel = find_channel(reader_, host);
    if (channel.number <= cell_.channel.load()) return false;
    if (channel.session != outbox_->session.get() || channel.since > cell_.channel.load() ||
        has_later_receipt(reader_, {host, slot_, number_, tickets.size()})) {
      fail(Errc::outcome_unknown, handle_.path(),
           "the commit was sent to the primary, but this host was rolled back ",
           "or another has used its name; it may have taken effect, so read the data to find out");
    }
    reached("forward.settled_by_fence");
    return true;
  }

  void clear() noexcept {
    const Posting posting = outbox_.posting(slot_);
    if (posting.phase == Phase::idle) return;
    outbox_.orphan(slot_, posting);
    outbox_->postings[slot_].store(Posting{posting.number, Phase::idle}.word());
    if (posting.number != number_) return;
    std::atomic<uint64_t>& own = last_own_doubt(outbox_);
    const uint64_t doubts = outbox_->doubts.load();
    for (uint64_t seen = own.load(); seen < doubts && !own.compare_exchange_weak(seen, doubts);) {
    }
  }

  Workspace& reader_;
  Handle& handle_;
  const Deadline& deadline_;
  Outbox outbox_;
  uint32_t slot_;
  Cell& cell_;
  Bell bell_;
  uint64_t number_ = 0;
};

// Nullopt if it was called off. A result with nothing in it says that it may be sent again.
std::optional<Sent> send_once(Workspace& workspace, const Parcel& parcel, bool is_first,
                              const Deadline& deadline) {
  Handle& handle = workspace.handle();
  Post post(workspace, deadline, parcel.reader);
  const Outbox outbox(handle.log().region());
  const size_t room = outbox.message_bytes_max() - sizeof(MessageKind) - sizeof(Part);
  const auto total = static_cast<uint32_t>(parcel.request.size());
  const auto may_go = [&](uint64_t /*number*/) {
    return !is_first || total > room || !parcel.is_outdated || !parcel.is_outdated();
  };
  Part part{0, post.slot(), checksum_of_request(parcel.request), 0, total, parcel.terms};
  for (bool is_last = false; !is_last; part.offset += room) {
    is_last = total - part.offset <= room;
    part.terms.patience = std::min(deadline.left(), parcel.patience_max);
    part.terms.trip = static_cast<Nanos>(outbox->trip.get());
    if (!post.publish(message_of(part, parcel.request.substr(part.offset, room)),
                      total <= room ? parcel.written : KeyFilter{}, !is_last, may_go))
      return std::nullopt;
    if (!post.await_taken()) return Sent{};
    if (!is_last) post.finish();
  }
  std::optional<Sent> sent;
  handle.outcomes().after_ordering([&] {
    if (post.await([&] { return (sent = post.try_settle(parcel.members)).has_value(); },
                   total * time_per_byte))
      return;
    fail(Errc::outcome_unknown, handle.path(),
         "the commit was sent to the primary, but the cluster has not said in ",
         "time what became of it; it may yet take effect, so read the data to find out");
  });
  post.finish();
  return sent;
}

}  // namespace

std::optional<Sent> send(Workspace& workspace, const Parcel& parcel, const Deadline& deadline) {
  const diag::InPhase phase(workspace.stopwatch(), diag::Phase::quorum);
  for (Nanos nap = 0;; nap = std::clamp(2 * nap, resend_nap, resend_nap_max)) {
    std::optional<Sent> sent = send_once(workspace, parcel, nap == 0, deadline);
    if (!sent || !sent->tickets.empty() || sent->lost || sent->failure) return sent;
    reached("forward.sends_again");
    if (nap == 0) continue;
    deadline.check(workspace.handle().path(), "the cluster's primary to take the commit");
    platform::sleep_for(nap);
  }
}

Sent send_while_granted(Workspace& workspace, Parcel parcel, const Deadline& deadline,
                        const std::function<std::chrono::nanoseconds()>& more_time) {
  Nanos span = platform::second + static_cast<Nanos>(parcel.request.size()) * time_per_byte;
  for (Nanos granted_until = platform::now() + span;;) {
    parcel.patience_max = granted_until - platform::now();
    Sent sent = send(workspace, parcel, deadline).value();
    if (!sent.failure || sent.failure->code() != Errc::busy || deadline.passed()) return sent;
    // Any other wait is for the primary's own work, which may need one long try.
    if (std::string_view(sent.failure->what()).find(the_gates_holder) == std::string_view::npos)
      granted_until = platform::now() + (span = std::min(2 * span, deadline.left()));
    while (granted_until <= platform::now()) {
      const Nanos more = std::min(more_time().count(), deadline.left());
      if (more <= 0) return sent;
      granted_until += more;
    }
  }
}

// Every hold is tentative until its worker has heard of it, or one that is paused while it waits would keep the gate.
void lock(Workspace& workspace, bool is_tentative, const Deadline& deadline) {
  const std::string& path = workspace.handle().path();
  for (;;) {
    workspace.end();
    Post post(workspace, deadline);
    const auto ask = [&](uint64_t number) {
      post.cell().lock.store(number * 2 + 1);
      post.cell().looked_for.set(number);
      return true;
    };
    workspace.forwarding().lock = &post.cell().lock;
    post.publish(message_of(Lock{0, post.slot(), deadline.left()}), {}, false, ask);
    if (!post.await_taken()) continue;
    const ScopeExit finish([&]() noexcept { post.finish(); });  // it commits nothing
    std::optional<Answer> answer;
    post.await([&] {
      post.cell().looked_for.set(post.number());
      return (answer = post.answer()) || !post.has_link() || post.cell().lock.load() == 0;
    });
    const bool was_granted = answer && answer->verdict.outcome == Outcome::done;
    if (was_granted && (is_tentative || workspace.confirm_exclusive())) return;
    if (!answer || was_granted) {
      deadline.check(path, "the cluster's primary to let an exclusive transaction begin");
      continue;
    }
    if (const Error error = error_in(*answer, path); error.code() != Errc::busy) throw Error(error);
    deadline.check(path, "another exclusive transaction, or one that has priority, on the cluster's primary");
  }
}

LockAnswer ask_for_locks(Workspace& workspace, const std::function<std::string(uint32_t, size_t)>& write,
                         const std::function<bool()>& should_stop) {
  const Outbox outbox(workspace.handle().log().region());
  if (outbox->channel.load() == 0) return LockAnswer::no_link;
  const Deadline deadline = workspace.handle().deadline();
  Post post(workspace, deadline);
  post.publish(write(post.slot(), outbox.message_bytes_max()), {}, false,
               [](uint64_t /*number*/) { return true; });
  bool is_taken = false;
  if (caught([&] { is_taken = post.await_taken(); }, Errc::busy, Errc::not_primary) || !is_taken)
    return LockAnswer::no_link;
  const ScopeExit finish([&]() noexcept { post.finish(); });  // it commits nothing
  std::optional<Answer> answer;
  const bool has_news =
      post.await([&] { return (answer = post.answer()) || !post.has_link() || should_stop(); });
  if (answer) return answer->verdict.outcome == Outcome::done ? LockAnswer::granted : LockAnswer::gave_up;
  return has_news && post.has_link() ? LockAnswer::none_yet : LockAnswer::no_link;
}

void settle_orphans(const Handle& handle) {
  const Region& region = handle.log().region();
  if (!is_in_quorum(region) || !Outbox::exists(region)) return;
  const Outbox outbox(region);
  for (uint32_t slot = 0, count = region.slot_count(); slot < count; ++slot) {
    const Posting posting = outbox.posting(slot);
    if (posting.phase == Phase::idle) continue;
    const Cell& cell = outbox.cell(slot);
    if (cell.orphaned.load() < posting.number && outbox.may_be_dead(cell)) outbox.orphan(slot, posting);
  }
  const uint64_t doubts = outbox->doubts.load();
  if (outbox->settled_doubts.load() >= doubts) return;
  reached("forward.awaits_orphans");
  outbox.tell_relay();
  const Bell bell(region->node.readers_bell);
  for (const Deadline deadline = handle.deadline();;) {
    const uint32_t signal = bell.signal();
    if (outbox->settled_doubts.load() >= doubts || !is_in_quorum(region)) return;
    deadline.check(handle.path(), "the cluster to say what became of commits that this host has sent");
    bell.wait(signal, deadline.nap(Deadline::poll_interval));
  }
}

bool has_own_orphans(const Region& region) {
  const Outbox outbox(region);
  return std::min(last_own_doubt(outbox).load(), outbox->doubts.load()) > outbox->settled_doubts.load();
}

}  // namespace wharf::txn::forward
