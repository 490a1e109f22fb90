#include "check/shared_state.h"

#include <algorithm>

#include "base/extent.h"
#include "commit/write_gate.h"
#include "log/record.h"
#include "shared/region.h"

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
  // A recovery may skip far more generations than the table has entries.
  const uint64_t first = generation_of(begin), last = generation_of(end);
  for (uint64_t index = first; index < std::min(last, first + generations_max); ++index) {
    const uint64_t generation = peek(state.segments.of_generation[index % generations_max]);
    if (generation >= first && generation < last && generation % generations_max == index % generations_max)
      bytes += state.header.segment_bytes;
  }
  return bytes - std::min<uint64_t>(bytes, offset_of(begin));
}

}  // namespace

bool is_an_onlookers(const StoredFile& memory) {
  return peek_position(state_of(memory).reset.followed_floor) != no_position;
}

uint64_t head_of_log(const StoredFile& shared_file) {
  return number_of(peek_position(state_of(shared_file).log.head));
}

uint64_t durable_end_of_log(const StoredFile& shared_file) {
  return number_of(peek_position(state_of(shared_file).flush.durable));
}

uint64_t start_of_doubted_generation(const StoredFile& shared_file) {
  return number_of(start_of(static_cast<Generation>(peek(state_of(shared_file).reset.damaged))));
}

uint64_t backlog_bytes(const StoredFile& shared_file) {
  const SharedState& state = state_of(shared_file);
  return bytes_between(state, peek_position(state.reset.horizon), peek_position(state.log.head));
}

std::optional<int> exclusive_holder(const StoredFile& shared_file) {
  const SharedState& state = state_of(shared_file);
  const auto slot_plus_one = static_cast<uint16_t>(peek(state.gate.holder));
  if (slot_plus_one == 0) return std::nullopt;
  return static_cast<int>(peek(state.slots.at(slot_plus_one - 1).process_id));
}

bool is_truncating(const StoredFile& shared_file, int process) {
  if (shared_file.size() < sizeof(SharedState)) return false;
  const SharedState& state = state_of(shared_file);
  constexpr size_t slots_in_use_max = 256;
  return std::ranges::any_of(std::span(state.slots).first(slots_in_use_max), [&](const Slot& slot) {
    return static_cast<int>(peek(slot.process_id)) == process &&
           Extent::unpack(peek(slot.pages)).end() == UINT32_MAX;
  });
}

std::optional<std::pair<uint64_t, uint64_t>> open_gate(const StoredFile& shared_file) {
  const NodeState& node = state_of(shared_file).node;
  if (!WriteGate::is_open(peek(node.gate))) return std::nullopt;
  return std::pair(peek(node.gate), peek(node.banned_at));
}

bool has_unflushed_record(const StoredFile& shared_file, uint64_t offset, uint64_t size) {
  const SharedState& state = state_of(shared_file);
  const auto head = load<Pair<LogPosition>>(reinterpret_cast<const char*>(&state.log.head));
  auto staged = static_cast<StagedAt>(head.value);
  for (LogPosition end = head.key; end > peek_position(state.flush.durable);) {
    const uint64_t at = Region::fixed_bytes(state.header) + uint64_t{staged} * 8;
    const auto record = load<RecordHeader>(shared_file.data() + at);
    if (at < offset + size && offset < at + record.bytes) return true;
    const bool opens = record.kind == RecordKind::opening;
    const LogPosition previous_end =
        opens ? load<Opening>(shared_file.data() + at + sizeof record).previous_end : record.position;
    if (previous_end >= end) return true;  // one is lost already, and the walk might never end
    end = previous_end;
    staged = record.previous_staged;
  }
  return false;
}

}  // namespace wharf::sim
