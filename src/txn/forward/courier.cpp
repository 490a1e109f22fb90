#include <deque>

#include "base/hooks.h"
#include "commit/exclusive_gate.h"
#include "replica/replica.h"
#include "shared/confirmed.h"
#include "shared/trace.h"
#include "txn/forward/link.h"
#include "txn/forward/outbox.h"
#include "txn/forward/remote_locks.h"

namespace wharf::txn::forward {
namespace {

constexpr uint64_t skipped_numbers_max = uint64_t{1} << 32;
constexpr platform::Nanos liveness_interval = 20 * platform::millisecond;

}  // namespace

// Nothing here need outlast the relay: workers settle their requests by the receipts.
struct Courier::Parts {
  struct Taken {
    uint64_t request = 0;
    platform::Nanos at = 0;
  };
  struct Waiting {
    CommitNumber commit;
    uint32_t slot;
  };
  struct Fence {
    CommitNumber commit;
    uint64_t doubts;
    bool is_opening;
  };
  struct AskedLock {
    uint32_t slot;
    uint64_t request;
    platform::Nanos granted_at = 0;
  };

  Parts(Handle& handle, replica::Replica& of_replica) : region(handle.log().region()), replica(of_replica) {
    if (Outbox::exists(region)) outbox.emplace(region);
  }

  void hand_over();
  void hand_over(const Answer& answer);
  void wake_all();
  void ask_who_is_awake();
  void take_posts(std::vector<std::string>& messages, size_t bytes_max);
  void watch_locks(std::vector<std::string>& messages);
  void note_trip(platform::Nanos began_at);
  void deliver_verdict(Bytes message);

  const Region& region;
  replica::Replica& replica;
  std::optional<Outbox> outbox;
  enum class Link { none, begun, opening, open } link = Link::none;
  std::optional<uint64_t> news_seen;
  platform::Nanos opening_at = 0;
  uint64_t doubts_sent = 0;
  std::vector<Taken> taken;        // by slot: the last request, until its verdict has come
  std::deque<Answer> verdicts;     // whose commits have yet to arrive
  std::deque<Waiting> winners;     // whose commits have yet to be confirmed
  std::deque<Fence> fences;        // likewise
  std::vector<AskedLock> locks;    // asked for, or held
  platform::Nanos next_probe = 0;  // of their owners
  LockWatch lock_watch{region};
};

void Courier::Parts::wake_all() {
  for (uint32_t slot = 0, count = region.slot_count(); slot < count; ++slot) {
    if (outbox->posting(slot).phase != Phase::idle) Bell(outbox->cell(slot).bell).ring();
  }
}

// Those who are have answered by the time that this hold can lapse.
void Courier::Parts::ask_who_is_awake() {
  for (const AskedLock& lock : locks) {
    Counter& looked_for = outbox->cell(lock.slot).looked_for;
    if (looked_for.get() == lock.request) looked_for.set(~lock.request);
  }
}

void Courier::Parts::hand_over(const Answer& answer) {
  const Verdict& verdict = answer.verdict;
  if (outbox->posting(verdict.slot).number != verdict.request) return;  // its worker has given up
  Cell& cell = outbox->cell(verdict.slot);
  platform::copy_shared(&cell.answer, &answer,
                        verdict.outcome == Outcome::failed ? sizeof answer : offsetof(Answer, text));
  cell.answered.store(verdict.request);
  reached("forward.answered");
  if (const auto lock = std::ranges::find(locks, verdict.request, &AskedLock::request); lock != locks.end()) {
    lock->granted_at = platform::now();
    ask_who_is_awake();
  }
  verdict.committed != 0 ? winners.push_back({verdict.commit, verdict.slot}) : Bell(cell.bell).ring();
}

// A loser is woken once it can see what beat it, and a winner once it can return.
void Courier::Parts::hand_over() {
  if (verdicts.empty() && winners.empty() && fences.empty()) return;
  if (replica.is_copying()) return;
  const CommitNumber confirmed_to = confirmed(region).commit;
  for (; !fences.empty() && fences.front().commit <= confirmed_to; fences.pop_front()) {
    if ((*outbox)->settled_doubts.raise(fences.front().doubts)) Bell(region->node.readers_bell).ring();
    if (fences.front().is_opening) wake_all();
  }
  // Until the opening is confirmed, the log may end in another primary's commits, under the same numbers.
  if (!fences.empty() && fences.front().is_opening) return;
  const CommitNumber last = region->log.indexed.point().commit;
  for (; !verdicts.empty() && verdicts.front().verdict.commit <= last; verdicts.pop_front()) {
    Answer& answer = verdicts.front();
    if (answer.verdict.committed != 0)
      answer.position = replica.end_of(answer.verdict.commit).value_or(no_position);
    hand_over(answer);
  }
  for (; !winners.empty() && winners.front().commit <= confirmed_to; winners.pop_front())
    Bell(outbox->cell(winners.front().slot).bell).ring();
}

// In the order of their numbers, since a request may have read what an earlier one writes.
void Courier::Parts::take_posts(std::vector<std::string>& messages, size_t bytes_max) {
  const uint64_t news = (*outbox)->news.load();
  if (std::exchange(news_seen, news) == news) return;
  const uint64_t last_number = (*outbox)->last_number.load();
  std::vector<std::pair<uint64_t, uint32_t>> posts;
  for (uint32_t slot = 0, count = region.slot_count(); slot < count; ++slot) {
    const Posting posting = outbox->posting(slot);
    if (posting.phase == Phase::posted && posting.number <= last_number)
      posts.emplace_back(posting.number, slot);
  }
  std::ranges::sort(posts);
  size_t bytes = 0;
  const platform::Nanos now = platform::now();
  for (const auto& [number, slot] : posts) {
    if (bytes >= bytes_max) return news_seen.reset();
    Cell& cell = outbox->cell(slot);
    std::string message = outbox->copy_message(slot);
    const bool is_awaited = cell.is_awaited.get() != 0;
    cell.channel.store((*outbox)->channel.load());
    if (!outbox->change(slot, {number, Phase::posted}, Phase::taken)) continue;
    reached("forward.taken");
    trace(region, "taken", number);
    if (is_awaited) Bell(cell.bell).ring();
    if (message.starts_with(static_cast<char>(MessageKind::lock))) locks.push_back({slot, number});
    lock_watch.note_sent(message);
    taken.resize(std::max<size_t>(taken.size(), slot + 1));
    taken[slot] = {number, now};
    bytes += message.size();
    messages.push_back(std::move(message));
  }
}

void Courier::Parts::watch_locks(std::vector<std::string>& messages) {
  if (locks.empty()) return;
  const platform::Nanos now = platform::now();
  const bool probes = now >= next_probe;
  if (probes) next_probe = now + liveness_interval;
  const auto has_lapsed = [&](const AskedLock& lock) {
    return lock.granted_at != 0 && now - lock.granted_at > ExclusiveGate::tentative_hold_max &&
           outbox->cell(lock.slot).lock.load() == lock.request * 2 + 1;
  };
  // All who have slept through a lapse go with it, or each would have its own. They ask again if they wake.
  const bool drops_sleepers = std::ranges::any_of(locks, has_lapsed);
  std::erase_if(locks, [&](const AskedLock& lock) {
    Cell& cell = outbox->cell(lock.slot);
    const uint64_t word = cell.lock.load();
    if (word / 2 == lock.request) {
      const bool sleeps = drops_sleepers && lock.granted_at == 0 && cell.looked_for.get() == ~lock.request;
      const bool is_over =
          (word % 2 == 1 && (sleeps || has_lapsed(lock))) || (probes && !region.alive(cell.owner.get()));
      if (!is_over || !cell.lock.compare_exchange(word, 0)) return false;
      reached("forward.evicts_lock");
    }
    messages.push_back(message_of(Unlock{lock.request}));
    return true;
  });
}

// Most that take longer have waited for something, so it falls at once and rises slowly.
void Courier::Parts::note_trip(platform::Nanos began_at) {
  constexpr uint64_t slowness = 32;
  Counter& trip = (*outbox)->trip;
  const uint64_t took = platform::now() - began_at, before = trip.get();
  trip.set(before == 0 ? took : std::min(took, before + before / slowness));
}

void Courier::Parts::deliver_verdict(Bytes message) {
  const auto verdict = forward::take<Verdict>(message);
  if (verdict.outcome > Outcome::failed) fail_malformed("a verdict is of no known kind");
  if (verdict.slot >= taken.size() || taken[verdict.slot].request != verdict.request || verdict.request == 0)
    return;
  const platform::Nanos taken_at = std::exchange(taken[verdict.slot], {}).at;
  if (verdict.committed != 0) note_trip(taken_at);
  Answer& answer = verdicts.emplace_back(Answer{.verdict = verdict});
  message.copy(answer.text.data(), answer.text.size() - 1);
}

Courier::Courier(Handle& handle, replica::Replica& replica)
    : parts_(std::make_unique<Parts>(handle, replica)) {
  lose_link();
}

Courier::~Courier() {
  lose_link();
}

void Courier::expect_link() {
  if (parts_->outbox) return;
  Outbox::make(parts_->region);
  parts_->outbox.emplace(parts_->region);
}

void Courier::allow(bool is_allowed) {
  Parts& parts = *parts_;
  if (is_allowed) expect_link();
  if (forward::is_allowed(parts.region) == is_allowed) return;
  parts.region->node.may_forward.store(is_allowed ? 1 : 0);
  parts.wake_all();
}

void Courier::begin_link() {
  lose_link();
  parts_->link = Parts::Link::begun;
}

void Courier::lose_link() {
  Parts& parts = *parts_;
  parts.link = Parts::Link::none;
  if (parts.outbox) (*parts.outbox)->channel.store(0);
  parts.news_seen.reset();
  parts.taken.clear();
  parts.verdicts.clear();
  parts.winners.clear();
  parts.fences.clear();
  parts.locks.clear();
  parts.lock_watch.clear();
}

std::vector<std::string> Courier::take(size_t bytes_max) {
  Parts& parts = *parts_;
  std::vector<std::string> messages;
  if (!parts.outbox) return messages;
  const Outbox& outbox = *parts.outbox;
  if (parts.link == Parts::Link::begun) {
    parts.link = Parts::Link::opening;
    parts.opening_at = platform::now();
    // A machine that is restored with its memory loses its links, and must not give out the same numbers again.
    outbox->last_number.fetch_add(platform::random_u64() % skipped_numbers_max);
    parts.doubts_sent = outbox->doubts.load();
    messages.push_back(
        message_of(Opening{outbox->session.get(), outbox->last_channel.load() + 1, outbox.key()}));
  }
  if (parts.link != Parts::Link::open) return messages;
  parts.hand_over();
  parts.take_posts(messages, bytes_max);
  parts.watch_locks(messages);
  parts.lock_watch.look(messages);
  if (const uint64_t doubts = outbox->doubts.load(); std::exchange(parts.doubts_sent, doubts) != doubts)
    messages.push_back(message_of(Barrier{doubts}));
  return messages;
}

bool Courier::has_messages() const {
  const Parts& parts = *parts_;
  if (!parts.outbox) return false;
  return parts.link == Parts::Link::begun ||
         (parts.link == Parts::Link::open && parts.news_seen != (*parts.outbox)->news.load());
}

void Courier::deliver(std::string_view message) {
  Parts& parts = *parts_;
  const auto kind = forward::take<MessageKind>(message);
  if (parts.link == Parts::Link::opening && kind == MessageKind::opened) {
    const Outbox& outbox = *parts.outbox;
    const auto opened = forward::take<Opened>(message);
    if (opened.channel <= outbox->last_channel.load()) fail_malformed("it opens a channel again");
    outbox->trip.set(0);
    parts.note_trip(parts.opening_at);
    outbox->host.store(opened.host);
    outbox->remainder.set(opened.remainder);
    outbox->last_channel.store(opened.channel);
    outbox->channel.store(opened.channel);
    parts.fences.push_back({opened.commit, parts.doubts_sent, true});
    parts.link = Parts::Link::open;
  } else if (parts.link == Parts::Link::open && kind == MessageKind::verdict) {
    parts.deliver_verdict(message);
  } else if (parts.link == Parts::Link::open && kind == MessageKind::barrier_passed) {
    const auto passed = forward::take<BarrierPassed>(message);
    parts.fences.push_back({passed.commit, std::min(passed.ticket, parts.doubts_sent), false});
  } else {
    fail_malformed("it is not one that the primary may send now");
  }
}

}  // namespace wharf::txn::forward
