#include "check/shared_state.h"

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

}  // namespace

uint64_t backlog_bytes(const StoredFile& shared_file) {
  const SharedState& state = state_of(shared_file);
  const Position head = peek(state.head);
  const Position horizon = peek(state.horizon);
  uint64_t bytes = offset_of(head);
  for (Generation generation = generation_of(horizon); generation < generation_of(head); ++generation) {
    if (peek(state.segment_of[generation % segments_max]) == generation) bytes += state.header.segment_bytes;
  }
  return bytes - std::min<uint64_t>(bytes, offset_of(horizon));
}

std::optional<int> exclusive_holder(const StoredFile& shared_file) {
  const SharedState& state = state_of(shared_file);
  const auto slot_plus_one = static_cast<uint32_t>(peek(state.exclusive));
  if (slot_plus_one == 0) return std::nullopt;
  return static_cast<int>(peek(state.slots.at(slot_plus_one - 1).process_id));
}

}  // namespace wharf::sim
