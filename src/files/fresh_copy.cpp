#include "files/fresh_copy.h"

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

}  // namespace

void settle_fresh_copy(const platform::File& main, HistoryTag tag) {
  if (!main.can_have_label()) return;
  const uint64_t wrong_bits = main.label() ^ label_for(main, tag);
  if ((wrong_bits & ~birthmark_bits) == 0 || main.file_system() == platform::FileSystemKind::memory) return;
  const bool is_own_label = (wrong_bits & birthmark_bits) == 0;
  bool has_written =
      is_own_label && main.rewrite_what_the_disk_lacks({0, std::min(main.status().size, sampled_bytes)});
  if (has_written || !is_own_label) {
    for (const platform::ByteRange range : main.cached_ranges())
      has_written |= main.rewrite_what_the_disk_lacks(range);
  }
  if (has_written) store_whole_file(main);
  label_as_stored(main, tag);
}

void label_as_stored(const platform::File& main, HistoryTag tag) {
  main.set_label(label_for(main, tag));
}

}  // namespace wharf
