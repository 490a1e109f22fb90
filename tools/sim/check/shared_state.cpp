#include "check/shared_state.h"

#include <algorithm>

#include "log/record.h"
#include "shared/layout.h"

namespace wharf::sim {
namespace {

const SharedState& state_of(const StoredFile& shared_file) {
  return *reinterpret_cast<const SharedState*>(shared_file.data());
}

// The value of an atomic word, or the key of a pair.
template <class Word>
uint64_t peek(const Word& word) {
  return load<uint64_t>(reinterpret_cast<const char*>(&word));
}

template <class Word>
LogPosition peek_position(const Word& word) {
  return LogPosition{peek(word)};
}

uint64_t bytes_between(const SharedState& state, LogPosition begin, LogPosition end) {
  if (end <= begin) return 0;
  uint64_t bytes = offset_of(end);
  for (Generation generation = generation_of(begin); generation < generation_of(end); ++generation) {
    if (peek(state.segments.of_generation[generation % segments_max]) == generation)
      bytes += state.header.segment_bytes;
  }
  return bytes - std::min<uint64_t>(bytes, offset_of(begin));
}

// If `position` is the end of its generation, the start of the next one that was used.
LogPosition past_unused_end(const SharedState& state, const StoredFile& log_file, LogPosition position) {
  for (uint64_t offset = 0; offset < log_file.size(); offset += state.header.segment_bytes) {
    const auto opening = load<RecordHeader>(log_file.data() + offset);
    const Generation generation = generation_of(opening.position);
    if (opening.previous_end == position &&
        peek(state.segments.of_generation[generation % segments_max]) == generation)
      return std::max(position, opening.position);
  }
  return position;
}

}  // namespace

uint64_t backlog_bytes(const StoredFile& shared_file) {
  const SharedState& state = state_of(shared_file);
  return bytes_between(state, peek_position(state.reset.horizon), peek_position(state.log.head));
}

Position horizon_of(const StoredFile& shared_file) {
  return peek(state_of(shared_file).reset.horizon);
}

uint64_t bytes_reset_at_once(const StoredFile& shared_file, const StoredFile& log_file) {
  const SharedState& state = state_of(shared_file);
  const LogPosition old_horizon = peek_position(state.checkpoint.planned_target);
  if (old_horizon == no_position) return 0;
  std::array<LogPosition, slice_count> written_to{};
  std::ranges::transform(state.checkpoint.slice_written_to, written_to.begin(),
                         peek_position<Atomic<LogPosition>>);
  std::ranges::sort(written_to);
  const LogPosition begin = past_unused_end(state, log_file, std::max(old_horizon, written_to[1]));
  return bytes_between(state, begin, peek_position(state.reset.horizon));
}

std::optional<int> exclusive_holder(const StoredFile& shared_file) {
  const SharedState& state = state_of(shared_file);
  const auto slot_plus_one = static_cast<uint32_t>(peek(state.gate.holder));
  if (slot_plus_one == 0) return std::nullopt;
  return static_cast<int>(peek(state.slots.at(slot_plus_one - 1).process_id));
}

}  // namespace wharf::sim
