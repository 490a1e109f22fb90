#include "log/flusher.h"

#include <algorithm>
#include <mutex>

#include "base/hooks.h"
#include "base/scope_exit.h"

namespace wharf {
namespace {

using platform::Nanos;

// A stopped flusher looks like a slow sync, so waiters allow a few typical flushes before taking over.
constexpr Nanos patience_min = 3 * platform::millisecond;
constexpr Nanos patience_in_flushes = 4;
constexpr Nanos stand_by_max = 600 * platform::microsecond;
constexpr Nanos gather_base = 200 * platform::microsecond;  // about what it takes to wake and to commit
constexpr Nanos gather_per_record = 15 * platform::microsecond;
constexpr uint64_t failed_gathers_max = 8;

Nanos typical_flush(const Region& region) {
  return static_cast<Nanos>(region->flush.typical_ns.get());
}

// Those whom the flush in progress covers sleep apart from those who need the next one.
uint32_t channel_of(uint32_t round) {
  return 1U << (round % 2);
}
constexpr uint32_t watcher_channel = 1U << 2;

}  // namespace

Flusher::Flusher(const Log& log, const OwnSlot& slot)
    : log_(log), region_(log.region()), slot_(*slot), turn_(region_->flush.turn, slot.index()) {}

void Flusher::await(LogPosition position, const Deadline& deadline) {
  for (bool slept = false, next_in_line = false;; slept = true) {
    const uint32_t signal = region_->flush.signal.load();
    const LogPosition durable = region_->flush.durable.load();
    region_.check_quickly();
    if (durable >= position) {
      // We may have been the one woken to start the next flush.
      if (next_in_line && !Lease::holder(region_->flush.turn)) platform::futex_wake(region_->flush.signal);
      return;
    }
    if (slept) deadline.check(region_.path(), "the log to be flushed");

    const Nanos patience = std::max(patience_min, patience_in_flushes * typical_flush(region_));
    next_in_line = false;
    if (deadline.nap(patience) < patience) turn_.share_sighting(region_->flush.turn_sighted);
    if (try_flush(patience)) continue;

    const uint32_t round = region_->flush.round.load();
    next_in_line = number_of(position) > region_->flush.flushing_to.get();
    if (next_in_line && stand_by(round, signal)) continue;
    const Nanos left = turn_.wait_left(patience);
    platform::futex_wait(region_->flush.signal, signal, deadline.nap(left > 0 ? left : patience),
                         channel_of(next_in_line ? round + 1 : round));
  }
}

// Waking a sleeper takes a good part of a quick flush, so one waiter stays awake to start the next.
// True if the flush in progress ended meanwhile.
bool Flusher::stand_by(uint32_t round, uint32_t signal) {
  const uint32_t taken = region_->flush.deputy_round.load();
  if (typical_flush(region_) > stand_by_max || taken == round ||
      !region_->flush.deputy_round.compare_exchange(taken, round))
    return false;
  for (const Nanos until = platform::now() + stand_by_max; platform::now() < until; platform::yield()) {
    if (region_->flush.signal.load() != signal) return true;
  }
  region_->flush.deputy_round.compare_exchange(round, round - 1);
  return false;
}

bool Flusher::try_flush(Nanos patience) {
  std::unique_lock only_thread(log_.flush_mutex(), std::try_to_lock);
  if (!only_thread) return false;
  const Lease::Attempt attempt = turn_.try_take(patience);
  if (attempt == Lease::Attempt::refused) return false;
  bool wake_everyone = true;
  const uint32_t round = region_->flush.round.fetch_add(1) + 1;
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
  wake_everyone = attempt == Lease::Attempt::taken_over || region_->flush.round.load() != round;
  return true;
}

// The next flusher is woken first, unless it is standing by, so that the disk idles as little as possible.
void Flusher::wake_waiters(uint32_t round, bool everyone) {
  region_->flush.signal.fetch_add(1);
  if (everyone || region_->log.head.key() <= region_->flush.durable.load()) {
    platform::futex_wake(region_->flush.signal);
    return;
  }
  if (region_->flush.deputy_round.load() != round)
    platform::futex_wake(region_->flush.signal, 1, channel_of(round + 1));
  platform::futex_wake(region_->flush.signal, platform::all_waiters, channel_of(round) | watcher_channel);
}

// Those whom the last flush released may be about to commit again, and would just miss this one. On a slow
// disk, waiting for them nearly doubles the rate. If they do not come, it is tried less and less often.
void Flusher::gather() {
  const uint64_t expected = region_->flush.records_expected.get();
  const auto missing = static_cast<Nanos>(expected - std::min(expected, region_->log.records.get()));
  const Nanos wait = gather_base + missing * gather_per_record;
  if (missing == 0 || wait > typical_flush(region_) / 2) return;
  if (const uint64_t skips = region_->flush.gathers_to_skip.get(); skips > 0) {
    region_->flush.gathers_to_skip.set(skips - 1);
    return;
  }
  reached("flush.gathering");
  region_->flush.flushing_to.set(UINT64_MAX);
  for (const Nanos until = platform::now() + wait;
       region_->log.records.get() < expected && platform::now() < until;) {
    platform::sleep_for(gather_per_record);
  }
  const bool came = region_->log.records.get() + missing / 2 >= expected;
  const uint64_t failures = came ? 0 : std::min(region_->flush.failed_gathers.get() + 1, failed_gathers_max);
  region_->flush.failed_gathers.set(failures);
  region_->flush.gathers_to_skip.set((uint64_t{1} << failures) - 1);
}

void Flusher::flush() {
  gather();
  const LogPosition from = region_->flush.durable.load();
  const Head head = log_.settled_head(buffer_);
  region_->flush.flushing_to.set(number_of(head.end()));
  if (head.end() <= from || !list_records(from, head)) return;

  // What we are about to make durable starts exactly where the durable log ends, and is already in the index.
  PROTOCOL(region_, pieces_.front().header.previous_end == from && pieces_.back().header.end() == head.end());
  PROTOCOL(region_, head.end() <= region_->log.indexed.load());
  named_horizon_ = no_position;
  for (std::span<const Piece> rest = pieces_; !rest.empty();) {
    const auto next = std::find_if(rest.begin() + 1, rest.end(), [](const Piece& piece) {
      return piece.header.kind == RecordKind::opening;
    });
    if (!write_generation(from, {rest.begin(), next})) return;
    rest = {next, rest.end()};
  }
  sync();
  // Only what we ourselves wrote: after a failed sync, bytes that another wrote look clean and are not.
  if (named_horizon_ != no_position) log_.reset().note_durable(named_horizon_);
  reached("flush.before_publish");
  region_->flush.records_expected.set(region_->log.records.get() + pieces_.size() - pieces_.size() / 16);
  region_->flush.durable.raise(head.end());
}

// False if another flusher got there first; the staging buffers may then hold anything.
bool Flusher::list_records(LogPosition from, Head head) {
  pieces_.clear();
  for (Piece piece{{.previous_end = head.end(), .previous_staged = head.last_record()}, 0};
       piece.header.previous_end > from;) {
    piece.staged = piece.header.previous_staged;
    platform::copy_shared(&piece.header, region_.staging(piece.staged), sizeof piece.header);
    if (region_->flush.durable.load() != from) return false;
    region_.check_quickly();
    pieces_.push_back(piece);
  }
  std::ranges::reverse(pieces_);
  return true;
}

bool Flusher::write_generation(LogPosition from, std::span<const Piece> pieces) {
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
  const Announcement announcement(slot_.segment, *segment + 1);
  if (region_->flush.durable.load() != from) {
    reached("flush.overtaken");
    return false;
  }
  reached("flush.before_write");
  region_.check_exactly();
  log_.segments().write(announcement, *segment, offset_of(first.position), buffer_.span());
  if (first.kind == RecordKind::opening) {
    named_horizon_ = std::max(named_horizon_, load<Opening>(buffer_.data() + sizeof first).horizon);
  }
  return true;
}

void Flusher::sync() {
  reached("flush.before_sync");
  const Nanos start = platform::now();
  log_.file().sync();
  const auto took = static_cast<uint64_t>(platform::now() - start);

  Counters& counters = region_->counters;
  counters.flushes.add();
  counters.flush_ns.add(took);
  counters.longest_sync_ns.raise(took);
  // A moving average that one pause cannot inflate much.
  const uint64_t typical = region_->flush.typical_ns.get();
  region_->flush.typical_ns.set((7 * typical + std::min<uint64_t>(took, 2 * typical + patience_min)) / 8);
}

void await_flush_past(const Region& region, LogPosition position, Nanos longest) {
  const uint32_t signal = region->flush.signal.load();
  if (region->flush.durable.load() > position) return;
  platform::futex_wait(region->flush.signal, signal, longest, watcher_channel);
}

}  // namespace wharf
