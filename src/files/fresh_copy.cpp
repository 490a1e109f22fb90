#include "files/fresh_copy.h"

#include "platform/process.h"

namespace wharf {
namespace {

constexpr int labelling_tries = 4;

uint64_t in_use_label(const platform::Provenance& file, HistoryTag tag) {
  return checksum(bytes_of(tag), file.birthmark);
}

uint64_t closed_label(const platform::Provenance& file, HistoryTag tag) {
  const platform::FileTime changed = file.changed / platform::millisecond;
  return checksum(bytes_of(changed), in_use_label(file, tag));
}

// A session's writes move both times together. A copier that brings the label back sets one of them back too.
bool is_labelled(const platform::File& main, const FileHeader& header) {
  const platform::Provenance file = main.provenance();
  if (!header.needs_log()) return main.label() == closed_label(file, header.in_use.tag);
  return main.label() == in_use_label(file, header.in_use.tag) && file.modified == file.changed;
}

// A new label is itself a change, so it fits only if the change before it fell in the same millisecond.
void label_as_closed(const platform::File& main, const FileHeader& header) {
  for (int tries = 0; tries < labelling_tries && !is_labelled(main, header); ++tries)
    main.set_label(closed_label(main.provenance(), header.in_use.tag));
}

}  // namespace

void settle_fresh_copy(const platform::File& main, const FileHeader& header) {
  if (is_labelled(main, header) || main.file_system() == platform::FileSystemKind::memory) return;
  bool has_written = false;
  for (const platform::ByteRange range : main.cached_ranges())
    has_written |= main.rewrite_what_the_disk_lacks(range);
  if (has_written) store_whole_file(main);
  header.needs_log() ? label_as_in_use(main, header.in_use.tag) : label_as_closed(main, header);
}

void label_as_in_use(const platform::File& main, HistoryTag tag) {
  main.set_label(in_use_label(main.provenance(), tag));
  main.touch(0);
}

void label_if_closed(const platform::File& main) {
  if (!main.can_have_label()) return;
  const std::optional<FileHeader> header = read_file_header(main);
  if (header && !header->needs_log()) label_as_closed(main, *header);
}

}  // namespace wharf
