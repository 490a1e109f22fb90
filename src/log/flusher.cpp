#include "log/flusher.h"

#include <algorithm>
#include <mutex>

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "base/trial.h"

namespace wharf {
namespace {

using platform::Nanos;

// A stopped flusher looks like a slow sync, so waiters allow a few typical flushes before taking over.
constexpr Nanos patience_min = 1500 * platform::microsecond;
constexpr Nanos patience_in_flushes = 4;

// Those whom the flush in progress covers sleep apart from those who need the next one.
uint32_t channel_of(uint32_t round) {
  return 1U << (round % 2);
}
constexpr uint32_t watcher_channel = 1U << 2;

}  // namespace

Flusher::Flusher(const Log& log, const OwnSlot& slot)
    : log_(log), region_(log.region()), slot_(*slot), turn_(region_->flush_turn, slot.index()) {}

void Flusher::await(Position position, const Deadline& deadline) {
  for (bool slept = false, next_in_line = false;; slept = true) {
    const uint32_t signal = region_->flush_signal.load();
    if (region_->durable.load() >= position) {
      // We may have been the one woken to start the next flush.
      if (next_in_line && !Lease::holder(region_->flush_turn)) platform::futex_wake(region_->flush_signal);
      return;
    }
    if (slept) deadline.check(region_.path(), "the log to be flushed");

    const Nanos patience =
        std::max(patience_min, patience_in_flushes * static_cast<Nanos>(region_->typical_flush_ns.get()));
    next_in_line = false;
    if (try_flush(patience)) continue;

    const uint32_t round = region_->flush_round.load();
    next_in_line = position > region_->flushing_to.get();
    Nanos left = turn_.wait_left(patience);
    if ((TRIAL("DEPUTY", 0) != 0 && next_in_line && region_->deputy_round.raise(round)) ||
        TRIAL("SPIN", 0) != 0) {
      for (const Nanos until = platform::now() + 600000;
           region_->flush_signal.load() == signal && platform::now() < until;)
        platform::yield();
      if (region_->flush_signal.load() != signal) continue;
    }
    if (TRIAL("LONG", 0) != 0 && region_->watchers.fetch_add(1) % 8 != 0)
      left = TRIAL("LONG", 0) * platform::millisecond;
    const uint32_t channel = channel_of(next_in_line ? round + 1 : round);
    platform::futex_wait(region_->flush_signal, signal, deadline.nap(left > 0 ? left : patience), channel);
    if (TRIAL("TREE", 0) != 0 && region_->durable.load() >= position && region_->relay.get() == channel) {
      if (platform::futex_wake(region_->flush_signal, TRIAL("TREE", 0), channel) < TRIAL("TREE", 0))
        region_->relay.set(0);
    }
  }
}

bool Flusher::try_flush(Nanos patience) {
  std::unique_lock only_thread(log_.flush_mutex(), std::try_to_lock);
  if (!only_thread) return false;
  const Lease::Attempt attempt = turn_.try_take(patience, 0, true);
  if (attempt == Lease::Attempt::refused) return false;
  bool wake_everyone = true;
  const uint32_t round = region_->flush_round.fetch_add(1) + 1;
  const ScopeExit hand_over([&]() noexcept {
    only_thread.unlock();
    turn_.release();
    wake_waiters(round, wake_everyone);
  });
  if (attempt == Lease::Attempt::taken_over) {
    reached("flush.takeover");
    region_->counters.flush_takeovers.add();
  }
  flush();
  wake_everyone = attempt == Lease::Attempt::taken_over || region_->flush_round.load() != round;
  return true;
}

// The next flusher is woken first, so that the disk idles as little as possible.
void Flusher::wake_waiters(uint32_t round, bool everyone) {
  region_->flush_signal.fetch_add(1);
  if (everyone || (TRIAL("TREE", 0) == 0 && region_->head.key() <= region_->durable.load()) ||
      TRIAL("HERD", 0) != 0) {
    platform::futex_wake(region_->flush_signal);
    return;
  }
  if (region_->deputy_round.load() != round)
    platform::futex_wake(region_->flush_signal, 1, channel_of(round + 1));
  region_->relay.set(channel_of(round));
  platform::futex_wake(region_->flush_signal,
                       TRIAL("TREE", 0) != 0 ? TRIAL("TREE", 0) + 1 : platform::all_waiters,
                       channel_of(round) | watcher_channel);
}

void Flusher::gather() {
  const uint64_t expected = region_->records_expected.get();
  if (region_->records.get() >= expected) return;
  if (const uint64_t skips = region_->gather_skips.get(); skips > 0)
    return region_->gather_skips.set(skips - 1);
  region_->flushing_to.set(UINT64_MAX);
  const Nanos until =
      platform::now() + static_cast<Nanos>(region_->typical_flush_ns.get()) * TRIAL("GATHER", 0) / 100;
  while (region_->records.get() < expected && platform::now() < until) platform::yield();
  const uint64_t backoff = region_->records.get() >= expected
                               ? region_->gather_backoff.get() / 2
                               : std::min<uint64_t>(2 * region_->gather_backoff.get() + 1, 255);
  region_->gather_backoff.set(backoff);
  if (region_->records.get() < expected && TRIAL("FORCE", 0) == 0) region_->gather_skips.set(backoff / 4);
}

void Flusher::flush() {
  if (TRIAL("GATHER", 0) != 0) gather();
  const Position from = region_->durable.load();
  const Head head = log_.settled_head(buffer_);
  region_->flushing_to.set(head.end());
  if (head.end() <= from || !list_records(from, head)) return;

  named_horizon_ = 0;
  for (std::span<const Piece> rest = pieces_; !rest.empty();) {
    const auto next = std::find_if(rest.begin() + 1, rest.end(), [](const Piece& piece) {
      return piece.header.kind == RecordKind::opening;
    });
    if (!write_generation(from, {rest.begin(), next})) return;
    rest = {next, rest.end()};
  }
  if (planted("reuse_before_horizon_durable") && named_horizon_ != 0)
    log_.segments().release_below(named_horizon_);
  sync();
  // Only what we ourselves wrote: after a failed sync, bytes that another wrote look clean and are not.
  if (named_horizon_ != 0) log_.segments().release_below(named_horizon_);
  reached("flush.before_publish");
  region_->records_expected.set(region_->records.get() + pieces_.size() - pieces_.size() / 8);
  region_->durable.raise(planted("publish_unwritten") ? region_->indexed.load() : head.end());
}

// False if another flusher got there first; the staging buffers may then hold anything.
bool Flusher::list_records(Position from, Head head) {
  pieces_.clear();
  for (Piece piece{{.previous_end = head.end(), .previous_staged = head.last_record()}, 0};
       piece.header.previous_end > from;) {
    piece.staged = piece.header.previous_staged;
    platform::copy_shared(&piece.header, region_.staging(piece.staged), sizeof piece.header);
    if (region_->durable.load() != from) return false;
    pieces_.push_back(piece);
  }
  std::ranges::reverse(pieces_);
  return true;
}

bool Flusher::write_generation(Position from, std::span<const Piece> pieces) {
  const RecordHeader& first = pieces.front().header;
  const std::optional<uint32_t> segment = log_.segments().find(generation_of(first.position));
  if (!segment) return false;
  buffer_.clear();
  for (const Piece& piece : pieces) {
    platform::copy_shared(buffer_.extend(piece.header.bytes).data(), region_.staging(piece.staged),
                          piece.header.bytes);
  }

  reached("flush.before_announce");
  // While the records are not durable, our copy is right and their segment is still theirs.
  const Announcement announcement(slot_.segment, planted("flush_unannounced") ? 0 : *segment + 1);
  const Position durable = region_->durable.load();
  const bool overtaken =
      planted("position_without_generation") ? offset_of(durable) != offset_of(from) : durable != from;
  if (overtaken && !planted("flush_without_recheck")) {
    reached("flush.overtaken");
    return false;
  }
  reached("flush.before_write");
  log_.file().write(log_.segments().file_offset(*segment) + offset_of(first.position), buffer_.span());
  if (first.kind == RecordKind::opening) {
    named_horizon_ = std::max(named_horizon_, load<Opening>(buffer_.data() + sizeof first).horizon);
  }
  return true;
}

void Flusher::sync() {
  reached("flush.before_sync");
  const Nanos start = platform::now();
  if (!planted("skip_log_sync")) log_.file().sync();
  const auto took = static_cast<uint64_t>(platform::now() - start);

  Counters& counters = region_->counters;
  counters.flushes.add();
  counters.flush_ns.add(took);
  counters.longest_sync_ns.raise(took);
  // A moving average that one pause cannot inflate much.
  const uint64_t typical = region_->typical_flush_ns.get();
  region_->typical_flush_ns.set((7 * typical + std::min<uint64_t>(took, 2 * typical + patience_min)) / 8);
}

void await_flush_past(const Region& region, Position position, Nanos longest) {
  const uint32_t signal = region->flush_signal.load();
  if (region->durable.load() > position) return;
  platform::futex_wait(region->flush_signal, signal, longest, watcher_channel);
}

}  // namespace wharf
