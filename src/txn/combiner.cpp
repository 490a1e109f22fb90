#include "txn/combiner.h"

#include <bit>
#include <cstdio>
#include <cstdlib>
#include <mutex>

#include "base/preload.h"
#include "pager/session.h"
#include "tree/catalog.h"

namespace wharf::txn {
namespace {

using platform::microsecond;
using platform::millisecond;
using platform::Nanos;

constexpr uint32_t boxes = 4096;  // a higher slot commits for itself
constexpr size_t batch_max = 48;
constexpr Nanos term_max = millisecond;
constexpr Nanos resident_idle_max = 2 * millisecond;
constexpr Nanos nap = 100 * millisecond;

enum State : uint32_t { awake, asleep, told };

int64_t setting(const char* name, int64_t otherwise) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? std::strtoll(text, nullptr, 10) : otherwise;
}

}  // namespace

struct Combiner::Mailroom {
  struct alignas(64) Reply {
    Atomic<uint32_t> state;
    Wait wait;
    Answer answer;  // set before `state` is `told`
    // A wake costs more than a commit, so the leader wakes one, who wakes the rest. Each is a slot plus one.
    uint32_t first_to_tell;
    uint32_t next_to_tell;
  };

  alignas(128) Atomic<uint32_t> led;
  alignas(128) std::array<Atomic<uint64_t>, boxes / 64> posted;  // a bit for each slot
  alignas(128) uint64_t requests, batches, conflicts, declined, commit_ns, tell_ns, terms;
  std::array<Reply, boxes> replies;
  std::array<Request, boxes> requests_of;
};

Combiner::Combiner(Pager& pager, Claims& claims)
    : pager_(pager),
      region_(pager.session().region()),
      claims_(claims),
      settings_{.mode = pager.session().page_bytes() == 4096 ? setting("WHARF_BATCH", 0) : 0,
                .spin = setting("WHARF_BATCH_SPIN_US", 0) * microsecond,
                .deferred_spin = setting("WHARF_BATCH_DEFERRED_SPIN_US", 50) * microsecond,
                .deferred_term = setting("WHARF_BATCH_DEFERRED_TERM_US", 500) * microsecond,
                .retries = setting("WHARF_BATCH_RETRIES", 0),
                .report = setting("WHARF_BATCH_REPORT", 0)},
      flushers_{Worker([this] { return flush_and_wake(); }), Worker([this] { return flush_and_wake(); })},
      resident_([this] { return reside(); }) {}

Combiner::~Combiner() {
  closing_.store(1);
  resident_.stop();
  while (flush_and_wake()) {
  }
}

Combiner::Mailroom& Combiner::mailroom() {
  if (Mailroom* known = mailroom_.load()) return *known;
  if (region_->mailroom.load() == 0) {
    if (region_->mailroom.compare_exchange(0, UINT64_MAX))
      region_->mailroom.store(region_.allocate_staging(sizeof(Mailroom)) + 1);
  }
  while (region_->mailroom.load() == UINT64_MAX) platform::sleep_for(millisecond);
  mailroom_.store(reinterpret_cast<Mailroom*>(region_.staging((region_->mailroom.load() - 1) / 8)));
  return *mailroom_.load();
}

Answer Combiner::submit(Workspace& workspace, Claims::Rank rank, Wait wait, bool retry) {
  Lane& lane = workspace.lane();
  const uint32_t slot = lane.slot();
  if (slot >= boxes || workspace.mode() != Mode::writing || (retry && settings_.retries == 0) ||
      rank.slot != Claims::slot_count) {
    return {};
  }
  Mailroom& room = mailroom();
  Request& request = room.requests_of[slot];
  thread_local std::string scratch;
  if (!request.fill(workspace, scratch)) return {};
  claims_.await_elders(&workspace.writes(), rank, pager_.deadline());
  lane.throttle();

  room.replies[slot].wait = wait;
  room.replies[slot].state.store(awake);
  room.posted[slot / 64].fetch_add(uint64_t{1} << slot % 64);
  const Answer answer = await_answer(lane, wait);
  if (answer.kind == Answer::ordered) lane.count_commit();
  if (answer.kind == Answer::conflict) lane.count_conflict();
  return answer;
}

Answer Combiner::await_answer(Lane& lane, Wait wait) {
  Mailroom& room = mailroom();
  Mailroom::Reply& reply = room.replies[lane.slot()];
  const auto posted = [&] { return (room.posted[lane.slot() / 64].load() >> lane.slot() % 64 & 1) != 0; };
  const Nanos spin_until =
      platform::now() + (wait == Wait::deferred ? settings_.deferred_spin : settings_.spin);
  while (reply.state.load() != told) {
    // Asleep first: a leader who resigns after our look at `led` then has a state to change.
    const bool sleepy = platform::now() >= spin_until;
    if (sleepy) reply.state.compare_exchange(awake, asleep);
    if (room.led.load() == 0 && posted() && room.led.compare_exchange(0, 1)) {
      reply.state.compare_exchange(asleep, awake);
      if (settings_.mode == 1) {
        lead(lane, wait);
      } else {
        appointed_.store(1);
        resident_.nudge();
      }
    } else if (sleepy) {
      platform::futex_wait(reply.state, asleep, nap);
    } else {
      platform::yield();
    }
  }
  for (uint32_t next = std::exchange(reply.first_to_tell, 0); next != 0;) {
    tell(std::exchange(next, room.replies[next - 1].next_to_tell) - 1);
  }
  return reply.answer;
}

void Combiner::tell(uint32_t slot) {
  Atomic<uint32_t>& state = mailroom().replies[slot].state;
  for (;;) {
    if (state.compare_exchange(asleep, told)) return void(platform::futex_wake(state));
    if (state.compare_exchange(awake, told)) return;
  }
}

// It goes on from the word where the last batch stopped, so that no slot starves.
void Combiner::collect() {
  Mailroom& room = mailroom();
  const uint32_t words = (std::min(region_->slot_count.load(), boxes) + 63) / 64;
  const uint32_t first = room.batches;
  batch_.slots.clear();
  for (uint32_t step = 0; step < words && batch_.slots.size() < batch_max; ++step) {
    const uint32_t word = (first + step) % words;
    uint64_t bits = room.posted[word].load();
    if (bits != 0) room.posted[word].fetch_add(-bits);
    for (; bits != 0; bits &= bits - 1) {
      const uint32_t slot = batch_.slots.emplace_back(word * 64 + std::countr_zero(bits));
      preload(reinterpret_cast<const char*>(&room.requests_of[slot]), 768);
      preload(reinterpret_cast<const char*>(room.requests_of[slot].leaves.data()), 64);
      preload(reinterpret_cast<const char*>(&room.replies[slot]), 64);
    }
  }
}

void Combiner::build(Lane& lane, PageEditor& pages) {
  const Position catalog_stamp = pages.read(tree::root_page).stamp();
  batch_.kinds.clear();
  for (size_t index = 0; index < batch_.slots.size(); ++index) {
    const Request& request = mailroom().requests_of[batch_.slots[index]];
    Answer::Kind kind = Answer::declined;
    if (request.catalog_stamp == catalog_stamp) {
      request.import_leaves(lane);
      if (index + 1 < batch_.slots.size()) {
        const ExportedPage& next = mailroom().requests_of[batch_.slots[index + 1]].leaves[0];
        preload(next.bytes.data(), next.bytes.size());
      }
      kind = request.holds(lane, pages, batch_.scratch) ? Answer::ordered : Answer::conflict;
      if (kind == Answer::ordered) request.apply(lane, pages);
    }
    batch_.kinds.push_back(kind);
  }
}

// Orders one batch, and adds to `served` those who sleep on until it is durable. False if nothing was posted.
bool Combiner::serve(Lane& lane, bool will_flush, std::deque<Served>& served) {
  collect();
  if (batch_.slots.empty()) return false;
  Mailroom& room = mailroom();
  const Nanos start = platform::now();
  Position position = 0;
  try {
    position = *lane.commit_for_others([&](PageEditor& pages) { return build(lane, pages), true; },
                                       pager_.deadline());
  } catch (...) {  // each meets the failure for itself
    batch_.kinds.assign(batch_.slots.size(), Answer::declined);
  }
  const Nanos ordered_at = platform::now();
  uint32_t sleepers = 0;
  for (size_t index = 0; index < batch_.slots.size(); ++index) {
    const uint32_t slot = batch_.slots[index];
    Mailroom::Reply& reply = room.replies[slot];
    reply.answer = {batch_.kinds[index], position};
    if (reply.answer.kind == Answer::conflict) ++room.conflicts;
    if (reply.answer.kind == Answer::declined) ++room.declined;
    if (reply.answer.kind == Answer::ordered && reply.wait == Wait::until_durable && will_flush) {
      served.push_back({slot, position});
    } else if (reply.state.load() == asleep) {
      reply.next_to_tell = std::exchange(sleepers, slot + 1);
    } else {
      tell(slot);
    }
  }
  if (sleepers != 0) {
    room.replies[sleepers - 1].first_to_tell = room.replies[sleepers - 1].next_to_tell;
    tell(sleepers - 1);
  }

  const uint64_t before = std::exchange(room.requests, room.requests + batch_.slots.size());
  ++room.batches;
  room.commit_ns += ordered_at - start;
  room.tell_ns += platform::now() - ordered_at;
  if (settings_.report != 0 && before / settings_.report != room.requests / settings_.report) {
    const auto each = [&](uint64_t total) {
      return static_cast<double>(total) / static_cast<double>(settings_.report);
    };
    std::fprintf(stderr, "batch=%.2f term=%.1f conflicts=%.3f declined=%.3f commit_us=%.2f tell_us=%.2f\n",
                 1 / each(room.batches), 1 / each(room.terms), each(room.conflicts), each(room.declined),
                 each(room.commit_ns) / 1000, each(room.tell_ns) / 1000);
    room.batches = room.terms = room.conflicts = room.declined = room.commit_ns = room.tell_ns = 0;
  }
  return true;
}

// One who posted since the last batch may be asleep, with nobody else to come.
void Combiner::resign() {
  Mailroom& room = mailroom();
  ++room.terms;
  room.led.store(0);
  const uint32_t words = (std::min(region_->slot_count.load(), boxes) + 63) / 64;
  for (uint32_t word = 0; word < words && room.led.load() == 0; ++word) {
    const uint64_t bits = room.posted[word].load();
    if (bits == 0) continue;
    Atomic<uint32_t>& state = room.replies[word * 64 + std::countr_zero(bits)].state;
    if (state.compare_exchange(asleep, awake)) platform::futex_wake(state);
    return;
  }
}

// The leader is also the waiter who stands by to start the next flush; see Flusher::stand_by.
void Combiner::lead(Lane& lane, Wait wait) {
  std::deque<Served> served;
  const Nanos start = platform::now();
  if (wait == Wait::deferred) {
    while (serve(lane, false, served) && platform::now() < start + settings_.deferred_term) {
    }
    return resign();
  }

  const uint32_t signal = region_->flush_signal.load();
  const auto disk_is_busy = [&] {
    return region_->flush_signal.load() == signal && Lease::holder(region_->flush_turn);
  };
  do {
    if (serve(lane, true, served) && !served.empty()) {
      region_->deputy_round.store(region_->flush_round.load());
    } else {
      platform::yield();
    }
  } while (!served.empty() && disk_is_busy() && platform::now() < start + term_max);
  resign();

  const Position last = pager_.ordered();
  for (const Served& one : served) {
    lane.await_durable(one.position, pager_.deadline());
    tell(one.slot);
  }
  if (!served.empty()) lane.await_durable(last, pager_.deadline());
}

std::optional<Nanos> Combiner::reside() {
  if (!appointed_.compare_exchange(1, 0)) return std::nullopt;
  const Pager::LanePtr lane = pager_.lane();
  std::deque<Served> served;
  for (Nanos last = platform::now(); platform::now() < last + resident_idle_max && closing_.load() == 0;) {
    if (!serve(*lane, true, served)) {
      platform::yield();
      continue;
    }
    last = platform::now();
    if (served.empty()) continue;
    {
      const std::lock_guard lock(mutex_);
      served_.insert(served_.end(), served.begin(), served.end());
    }
    served.clear();
    for (Worker& flusher : flushers_) flusher.nudge();
  }
  resign();
  return 0;
}

// While one thread flushes, the other wakes those of the last flush and then stands by for the next.
std::optional<Nanos> Combiner::flush_and_wake() {
  std::unique_lock lock(mutex_);
  if (served_.empty() || served_.back().position <= awaited_) return std::nullopt;
  const Position wanted = awaited_ = served_.back().position;
  lock.unlock();
  pager_.lane()->await_durable(wanted, Deadline(Deadline::forever));

  std::vector<uint32_t> slots;
  lock.lock();
  for (const Position durable = pager_.durable(); !served_.empty() && served_.front().position <= durable;) {
    slots.push_back(served_.front().slot);
    served_.pop_front();
  }
  lock.unlock();
  for (const uint32_t slot : slots) tell(slot);
  return 0;
}

}  // namespace wharf::txn
