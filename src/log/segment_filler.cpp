#include "log/segment_filler.h"

#include "base/hooks.h"

namespace wharf {
namespace {

constexpr uint64_t lead_per_logged_byte = 2;
constexpr uint64_t direct_lead_min = 2 << 20;  // the largest unit of the page cache
// Zeros in the page cache are slower, so a filler that rested with less would fall back to those, and never recover.
constexpr uint64_t restless_lead = 2 * direct_lead_min;
constexpr uint32_t lead_tries_max = 40;
constexpr platform::Nanos nap_for_lead = 250 * platform::microsecond;
constexpr uint64_t looks_per_lead = 4;
constexpr platform::Nanos pause_at_full_lead = 16 * platform::millisecond;

}  // namespace

SegmentFiller::SegmentFiller(const Region& region, const Segments& segments)
    : region_(region), segments_(segments), worker_(region.errors(), "log.prepare", [this] {
        const std::optional<platform::Nanos> pause =
            is_wanted_.compare_exchange(1, 0) ? step() : std::nullopt;
        pause ? is_wanted_.store(1) : queue_.reset();
        return pause;
      }) {}

SegmentFiller::Outlook SegmentFiller::look() const {
  const SessionHeader& session = region_.header();
  const SegmentSpace& space = segments_.space();
  Outlook outlook{.head = region_->log.head.key()};
  const Generation generation = generation_of(outlook.head);
  const std::optional<uint32_t> current = segments_.find(generation);
  if (generation < session.first_generation || !current || is_disk_tight(region_)) return outlook;

  uint32_t used = offset_of(outlook.head);
  const uint64_t logged = (generation - session.first_generation) * session.segment_bytes + used;
  if (logged <= SegmentSpace::first_step_bytes) return outlook;
  const uint64_t wanted =
      std::min(lead_per_logged_byte * logged, uint64_t{segments_zeroed_ahead} * session.usable_bytes);
  std::vector<uint32_t> ahead = segments_.free_segments();
  ahead.insert(ahead.begin(), *current);
  for (const uint32_t segment : ahead) {
    const uint32_t zeroed = space.zeroed(segment);
    outlook.lead += zeroed - std::min(zeroed, std::exchange(used, 0));
    if (outlook.lead >= wanted) break;
    if (zeroed >= session.usable_bytes || space.is_stalled(segment)) continue;
    outlook.segment = segment;
    break;
  }
  return outlook;
}

// So a filler that stops is replaced while most of its lead is left.
void SegmentFiller::put_off_next_look(const Outlook& outlook) const {
  const uint64_t lead = std::max<uint64_t>(outlook.lead, segments_.space().step_bytes());
  region_->segments.next_look.set(number_of(outlook.head) + lead / looks_per_lead);
}

void SegmentFiller::after_commit() noexcept {
  const LogPosition head = region_->log.head.key();
  if (number_of(head) < region_->segments.next_look.get()) return;
  put_off_next_look({head});  // at once, or a crowd would each start a thread
  region_.errors().attempt("log.prepare",
                           [&] {  // a commit that lacks zeros writes them itself, and meets the same error
                             const Outlook outlook = look();
                             put_off_next_look(outlook);
                             if (!outlook.segment) return;
                             is_wanted_.store(1);
                             (void)worker_.try_nudge();
                           });
}

void SegmentFiller::keep_lead() const {
  const SegmentSpace& space = segments_.space();
  const uint32_t segment_bytes = region_.header().segment_bytes;
  for (uint32_t tries = 0; tries < lead_tries_max; ++tries) {
    const Outlook outlook = look();
    if (!outlook.segment || outlook.lead >= segment_bytes - segment_bytes / 4) return;
    reached("segments.chunk_keeps_lead");
    const auto directly =
        outlook.lead >= direct_lead_min ? std::optional(SegmentSpace::Directly{}) : std::nullopt;
    if (!space.try_zero(*outlook.segment, std::min(space.zeroed(*outlook.segment) + 1, segment_bytes),
                        directly))
      platform::sleep_for(nap_for_lead);
  }
}

std::optional<platform::Nanos> SegmentFiller::step() {
  const Outlook outlook = look();
  if (!outlook.segment) return std::nullopt;
  put_off_next_look(outlook);
  const SegmentSpace& space = segments_.space();
  const uint32_t segment_bytes = region_.header().segment_bytes;
  std::optional<SegmentSpace::Directly> directly;
  if (outlook.lead >= direct_lead_min || sometimes("segments.far_ahead")) {
    // Only under heavy load is a queue worth what it costs to end.
    if (!queue_ && region_->flush.has_flush_thread.get() != 0) queue_.emplace(region_.errors());
    directly = {.queue = queue_ ? &*queue_ : nullptr};
  }
  if (!space.try_zero(*outlook.segment, std::min(space.zeroed(*outlook.segment) + 1, segment_bytes),
                      directly))
    return std::nullopt;
  constexpr uint64_t full_lead = uint64_t{segments_zeroed_ahead} << offset_bits;
  return pause_at_full_lead * (outlook.lead - std::min(outlook.lead, restless_lead)) /
             (full_lead - restless_lead) +
         1;
}

}  // namespace wharf
