#include "txn/forward/outbox.h"

#include "base/hooks.h"
#include "platform/liveness_futex.h"

namespace wharf::txn::forward {
namespace {

constexpr uint64_t cell_share = 128;  // of a segment
constexpr uint64_t cell_bytes_min = 2 << 10;
constexpr uint64_t cell_bytes_max = 32 << 10;
constexpr uint64_t alignment = 128;

// The result is never 0.
StagedAt allocate(const Region& region, uint64_t bytes) {
  return round_up(region.allocate_staging(round_up(bytes, alignment) + alignment) + 1, alignment) / 8;
}

OutboxState& state_at(const Region& region, StagedAt at) {
  return *reinterpret_cast<OutboxState*>(region.staging(at, sizeof(OutboxState)));
}

}  // namespace

uint64_t KeyFilter::hash_of(uint64_t table, Bytes key) {
  constexpr uint64_t odd = 0x9e3779b97f4a7c15;
  const uint64_t mixed = checksum(key, table) * odd;
  return mixed ^ mixed >> 29;
}

void Outbox::make(const Region& region) {
  if (exists(region)) return;
  const StagedAt at = allocate(region, sizeof(OutboxState));
  OutboxState& state = state_at(region, at);
  state.session.set(platform::random_u64());
  for (Counter& word : state.key) word.set(platform::random_u64());
  state.last_number.store(platform::random_u64() >> 3);
  state.doubts.store(1);  // an earlier session may have left requests on their way
  region->node.outbox.store(at);
}

Outbox::Outbox(const Region& region)
    : region_(region),
      state_(state_at(region, region->node.outbox.load())),
      room_(std::clamp(region.header().segment_bytes / cell_share, cell_bytes_min, cell_bytes_max) -
            sizeof(Cell)) {}

Cell& Outbox::own_cell(uint32_t slot) const {
  if (state_.cells[slot].load() == 0)
    state_.cells[slot].compare_exchange(0, allocate(region_, sizeof(Cell) + room_));
  return cell(slot);
}

Cell& Outbox::cell(uint32_t slot) const {
  const StagedAt at = state_.cells[slot].load();
  PROTOCOL(region_, at != 0);
  return *reinterpret_cast<Cell*>(region_.staging(at, sizeof(Cell) + room_));
}

std::string Outbox::copy_message(uint32_t slot) const {
  Cell& from = cell(slot);
  std::string message(std::min<size_t>(from.size.get(), room_), '\0');
  platform::copy_shared(message.data(), bytes_in(from), message.size());
  return message;
}

// The relay writes another answer only after the slot's next post.
std::optional<Answer> Outbox::answer(uint32_t slot, uint64_t request) const {
  const Cell& from = cell(slot);
  if (from.answered.load() != request) return std::nullopt;
  Answer answer;
  platform::copy_shared(&answer, &from.answer, offsetof(Answer, text));
  if (answer.verdict.outcome == Outcome::failed)
    platform::copy_shared(answer.text.data(), from.answer.text.data(), answer.text.size() - 1);
  return answer;
}

void Outbox::tell_relay() const noexcept {
  state_.news.fetch_add(1);
  Bell(region_->node.relay_bell).ring();
}

// See handle/death_watch.h. Two handles may share a hint, and then the seat is searched for.
bool Outbox::may_be_dead(const Cell& cell) const {
  const Incarnation owner = cell.owner.get();
  const CommitterState& watch = region_->committers;
  const auto is_owners = [&](uint64_t word) { return word >> 32 == static_cast<uint32_t>(owner); };
  uint64_t word =
      watch.seats[watch.seat_hints[owner % watch.seat_hints.size()].load() % watch.seats.size()].load();
  for (size_t seat = std::min<size_t>(watch.seats_used.load(), watch.seats.size());
       seat > 0 && !is_owners(word);)
    word = watch.seats[--seat].load();
  return !is_owners(word) || (word & (platform::LivenessFutex::cut | platform::LivenessFutex::untied)) != 0;
}

void Outbox::orphan(uint32_t slot, Posting posting) const {
  if (posting.phase == Phase::idle || (posting.phase == Phase::posted && change(slot, posting, Phase::idle)))
    return;
  Atomic<uint64_t>& orphaned = cell(slot).orphaned;
  if (orphaned.load() >= posting.number) return;
  reached("forward.orphans_request");
  state_.doubts.fetch_add(1);
  orphaned.raise(posting.number);
  tell_relay();
}

}  // namespace wharf::txn::forward
