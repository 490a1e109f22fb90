#include "files/fresh_copy.h"

namespace wharf {
namespace {

// Other openers wait meanwhile, and an earlier release's file looks like a copy. So the rest is compared only if this differs.
constexpr uint64_t compared_bytes_max = 64 << 20;

uint64_t label_for(const platform::File& main, HistoryTag tag) {
  return checksum(bytes_of(tag), main.provenance().birthmark);
}

}  // namespace

void settle_fresh_copy(const platform::File& main, HistoryTag tag) {
  if (!main.can_have_label() || main.label() == label_for(main, tag)) return;
  const uint64_t size = main.status().size;
  if (main.rewrite_what_the_disk_lacks({0, std::min(size, compared_bytes_max)})) {
    if (size > compared_bytes_max)
      main.rewrite_what_the_disk_lacks({compared_bytes_max, size - compared_bytes_max});
    store_whole_file(main);
  }
  label_as_stored(main, tag);
}

void label_as_stored(const platform::File& main, HistoryTag tag) {
  main.set_label(label_for(main, tag));
}

}  // namespace wharf
