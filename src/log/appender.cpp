#include "log/appender.h"

#include "base/hooks.h"

namespace wharf {

Appender::Appender(const Log& log, const OwnSlot& slot)
    : log_(log), region_(log.region()), staging_(region_, *slot), flusher_(log, slot) {}

// A recovered generation is never appended to: what lies past its end has another salt, and is unknown.
bool Appender::fits(Position position, size_t bytes) const {
  return generation_of(position) >= region_.header().first_generation &&
         offset_of(position) + bytes < region_.header().segment_bytes;
}

void Appender::encode_at(const Head& head, StagedAt staged, const RecordEncoder& encode) {
  record_.clear();
  record_.extend(sizeof(RecordHeader));
  encode(record_, head.end(), staged);
}

bool Appender::has_room(const Head& head, StagedAt staged) {
  return fits(head.end(), record_.size()) && staging_.find_room(record_.size()) == staged;
}

bool Appender::reset_unlogged() const {
  return region_->horizon.key() > region_->logged_horizon.load() && !planted("reset_not_logged");
}

// If commits filled a generation that came out of the reserve, each carried page could need another.
bool Appender::takes_commits(Generation generation) {
  if (generation == open_to_commits_ || planted("commits_use_the_reserve")) return true;
  if (!log_.segments().has_room_for_commits()) return false;
  open_to_commits_ = generation;
  return true;
}

bool Appender::try_stage(const Head& head, const RecordEncoder& encode) {
  const std::optional<StagedAt> staged = staging_.find_room(sizeof(RecordHeader));
  if (!staged) return false;
  encode_at(head, *staged, encode);
  if (!has_room(head, *staged) || reset_unlogged() || !takes_commits(generation_of(head.end()))) return false;
  stage(head, RecordKind::commit, head.end(), *staged);
  return true;
}

Appender::Outcome Appender::try_append(Head& head, RecordKind kind, Room room, const RecordEncoder& encode) {
  for (uint32_t bytes = sizeof(RecordHeader);;) {
    if (!fits(head.end(), bytes) || (room == Room::for_commits && sometimes("log.early_generation"))) {
      const Outcome outcome = try_open_generation(head, room);
      if (outcome != Outcome::ordered) return outcome;
    }
    if (room == Room::for_commits && !takes_commits(generation_of(head.end()))) return Outcome::log_full;
    const std::optional<StagedAt> staged = staging_.find_room(bytes);
    if (!staged) return Outcome::staging_full;

    encode_at(head, *staged, encode);
    if (!fits_a_segment(record_.size())) return Outcome::too_large;
    bytes = record_.size();
    if (!has_room(head, *staged)) continue;
    if (kind != RecordKind::commit || !reset_unlogged()) return order(head, kind, head.end(), *staged);
    if (const Outcome outcome = try_log_reset(head, *staged); outcome != Outcome::ordered) return outcome;
  }
}

// A commit's entries link only to entries above the horizon, and rest on that horizon's carried pages. So
// a recovery that adopts the commit must adopt the horizon too. It takes the room found for the commit.
Appender::Outcome Appender::try_log_reset(Head& head, StagedAt staged) {
  const Pair horizon = region_->horizon.load();
  record_.shrink_to(sizeof(RecordHeader));
  record_.append(bytes_of(horizon));
  const Outcome outcome = order(head, RecordKind::reset, head.end(), staged);
  if (outcome == Outcome::ordered) region_->logged_horizon.raise(horizon.key);
  return outcome;
}

Appender::Outcome Appender::try_open_generation(Head& head, Room room) {
  const Generation generation = std::max(generation_of(head.end()) + 1, region_.header().first_generation);
  const std::optional<StagedAt> staged = staging_.find_room(opening_record_bytes);
  if (!staged) return Outcome::staging_full;
  if (!log_.segments().assign(generation, room)) return Outcome::log_full;

  const Pair horizon = region_->horizon.load();
  record_.clear();
  record_.extend(sizeof(RecordHeader));
  record_.append(bytes_of(Opening{region_.header().database_id, region_.header().salt, horizon.key,
                                  horizon.value, region_.header().index_buckets}));
  reached("log.before_new_generation");
  return order(head, RecordKind::opening, start_of(generation), *staged);
}

Appender::Outcome Appender::order(Head& head, RecordKind kind, Position position, StagedAt staged) {
  stage(head, kind, position, staged);
  return order_staged(head);
}

void Appender::stage(const Head& head, RecordKind kind, Position position, StagedAt staged) {
  const RecordHeader header{.position = position,
                            .previous_end = head.end(),
                            .durable = region_->durable.load(),
                            .bytes = static_cast<uint32_t>(record_.size()),
                            .kind = kind,
                            .previous_staged = head.last_record()};
  store(record_.data(), header);
  seal(record_.span(), region_.header().salt);
  platform::copy_shared(region_.staging(staged), record_.data(), record_.size());
  staged_ = staged;
}

Appender::Outcome Appender::order_staged(Head& head) {
  const auto header = load<RecordHeader>(record_.data());
  const Head next{{header.end(), staged_}};
  if (header.kind == RecordKind::commit) reached("commit.before_order");
  staging_.keep(staged_, header.bytes, header.end());  // it may throw, which nothing after the swap may
  if (!region_->head.compare_exchange(head.word, next.word)) {
    staging_.forget_last();
    reached("log.displaced");
    return Outcome::displaced;
  }
  if (header.kind == RecordKind::commit) reached("commit.after_order");
  head = next;
  region_->records.add();
  index_record(region_, record_.span(), staged_);
  region_->indexed.raise(header.end());
  return Outcome::ordered;
}

Position Appender::append(RecordKind kind, const RecordEncoder& encode, const Deadline& deadline) {
  for (;;) {
    Head head = settled_head();
    const Outcome outcome = try_append(head, kind, Room::reserve, encode);
    if (outcome == Outcome::ordered) return head.end();
    if (outcome == Outcome::staging_full) {
      await_staging(deadline);
    } else if (outcome != Outcome::displaced) {
      fail(Errc::no_space, log_.file().path(),
           "has no room for a checkpoint; resume or end stopped processes");
    }
  }
}

void Appender::leave_generation(Generation current, Room room, const Deadline& deadline) {
  for (;;) {
    Head head = settled_head();
    if (generation_of(head.end()) > current) return await_durable(head.end(), deadline);
    const Outcome outcome = try_open_generation(head, room);
    if (outcome == Outcome::log_full) return;
    if (outcome == Outcome::staging_full) await_staging(deadline);
  }
}

}  // namespace wharf
