#include "files/fresh_copy.h"

#include "platform/process.h"

namespace wharf {
namespace {

// A label's upper half shows whose it is. Its lower half tells whether it fits, and is the same in a label of 0.7.1.
constexpr uint64_t birthmark_bits = ~uint64_t{0} << 32;

// Other openers wait meanwhile, and a kill can leave a file's own label with an earlier tag. So the rest of such a file is
// compared only if this much differs.
constexpr uint64_t sampled_bytes = 64 << 20;

uint64_t label_for(const platform::File& main, HistoryTag tag) {
  const uint64_t birthmark = main.provenance().birthmark;
  return (birthmark & birthmark_bits) | (checksum(bytes_of(tag), birthmark) & ~birthmark_bits);
}

constexpr platform::FileTime claim_ahead = 3 * platform::second, renewal_gap = platform::second;
constexpr platform::FileTime time_to_set_a_label = platform::millisecond;  // which is a change too

void claim_for(const platform::File& main, platform::FileTime time) {
  main.set_label(platform::file_time_now() + time, platform::Label::own_until);
}

// Whether the claim reaches at least that far past the file's last change. One that reaches too far is from before the clock fell.
bool is_claimed(const platform::File& main, platform::FileTime past_the_change) {
  const platform::FileTime until = static_cast<platform::FileTime>(main.label(platform::Label::own_until));
  const platform::FileTime changed = main.provenance().changed;
  return until >= changed + past_the_change && until <= changed + claim_ahead + renewal_gap;
}

}  // namespace

void settle_fresh_copy(const platform::File& main, HistoryTag tag) {
  if (main.file_system() == platform::FileSystemKind::memory) return;
  const bool has_labels = main.can_have_label();
  const uint64_t wrong_bits = has_labels ? main.label() ^ label_for(main, tag) : 0;
  const bool fits = has_labels && (wrong_bits & ~birthmark_bits) == 0;
  if (fits && is_claimed(main, 0)) return;

  const uint64_t size = main.status().size;
  const bool is_new_file = !fits && (wrong_bits & birthmark_bits) != 0;
  bool has_written =
      has_labels && !is_new_file && main.rewrite_what_the_disk_lacks({0, std::min(size, sampled_bytes)});
  if (!is_new_file && !has_written) main.drop_cached(0, size);
  // Some pages outlast that, such as those that an onlooker maps.
  for (const platform::ByteRange range : main.cached_ranges())
    has_written |= main.rewrite_what_the_disk_lacks(range);
  if (has_written) store_whole_file(main);
  main.set_label(label_for(main, tag));
  claim_past_changes(main);
}

void label_as_stored(const platform::File& main, HistoryTag tag) {
  main.set_label(label_for(main, tag));
  claim_for(main, claim_ahead);
}

void claim_coming_changes(const platform::File& main) {
  if (!is_claimed(main, claim_ahead - renewal_gap)) claim_for(main, claim_ahead);
}

void claim_past_changes(const platform::File& main) {
  claim_for(main, time_to_set_a_label);
}

}  // namespace wharf
