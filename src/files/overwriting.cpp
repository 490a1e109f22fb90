#include "files/overwriting.h"

#include "store/root.h"

namespace wharf {
namespace {

// It verifies no checksum, so the answer no proves nothing.
bool looks_like_own_file(const Region& region, const platform::File& file) {
  std::array<char, disk_sector_bytes> sector{};
  file.read_unchecked(0, sector);
  const RootRef ref = newest_root(region);
  RootHeader root;
  file.read_unchecked(grid_of(region).offset_of_block(ref.copies.first), mutable_bytes_of(root));
  return load<InUseMark>(&sector[InUseMark::offset]).tag == own_tag(region.header().salt) &&
         root.database_id == region.header().database_id && root.serial == ref.serial;
}

// Until the session's first in-use mark is durable, the file may also have the header that the session began with.
bool has_anothers_header(const Region& region, const platform::File& file) {
  const SessionHeader& session = region.header();
  const bool was_marked = region->marks.reopened.load() != 0;
  if (old_format_of(file) != 0) return true;
  const std::optional<FileHeader> header = read_file_header(file);
  if (!header || header->identity.database_id != session.database_id) return true;
  return header->in_use.tag != own_tag(session.salt) &&
         (was_marked || header->in_use.tag != parent_tag(session.salt) || header->floor() < session.floor);
}

// A root's blocks are reused only after the next one is installed.
bool lacks_newest_root(const Region& region, const platform::File& file) {
  const RootRef ref = newest_root(region);
  return !read_root(file, grid_of(region), ref) && newest_root(region).serial == ref.serial;
}

}  // namespace

// Whoever needs a header or a root that is damaged or unreadable reports that.
void notice_overwriting(const Region& region, const FileSet& files) {
  const auto holds = [&](bool (*test)(const Region&, const platform::File&)) {
    bool result = false;
    caught([&] { result = test(region, files.main_reader()); }, Errc::io, Errc::corrupt, Errc::incompatible);
    return result;
  };
  if (holds(looks_like_own_file)) return;
  if (holds(has_anothers_header) || holds(lacks_newest_root)) region->marks.overwritten.store(1);
}

void refuse_if_overwritten(const Region& region) {
  if (region->marks.overwritten.load() == 0) return;
  fail(Errc::incompatible, region.path(),
       "was overwritten while in use, as by a copy that was put back, or its root ",
       "is damaged; close every handle, and open the database again");
}

}  // namespace wharf
