#include "files/overwriting.h"

#include "log/bad_blocks.h"
#include "store/root.h"

namespace wharf {
namespace {

constexpr int tally_count_bits = 32;  // the session's tag is above them

bool has_reached(uint64_t tally, uint64_t stored) {
  return stored == 0 || (tally >= stored && tally >> tally_count_bits == stored >> tally_count_bits);
}

// One read may mix two tallies, so a low one counts only if the next read finds the same.
bool lacks_tally(const Region& region, const platform::File& file) {
  const uint64_t stored = region->marks.tally_stored.load();
  for (std::optional<uint64_t> last;;) {
    uint64_t tally = 0;
    file.read(tally_offset, mutable_bytes_of(tally));
    if (has_reached(tally, stored)) return false;
    if (std::exchange(last, tally) == tally) return true;
  }
}

uint64_t digest_of(const Replaced& sample, const RootRef& root) {
  return checksum(bytes_of(sample), root.checksum);
}

bool starts_with_zeros(const platform::File& file, uint64_t offset) {
  decltype(Replaced::bytes) bytes{};
  return try_read(file, offset, bytes) && all_zeros(bytes);
}

// Any other bytes there are damage, which must not stop the session, and so is one sector of zeros.
// The block is reused only after the next root is installed.
bool has_replaced_bytes(const Region& region, const platform::File& file) {
  const RootRef root = newest_root(region);
  const MarkState::Sample& sample = region->marks.samples[root.serial % 2];
  Replaced found{static_cast<uint32_t>(sample.block.load())};
  const uint64_t offset = grid_of(region).offset_of_block(found.block);
  const auto matches = [&] { return digest_of(found, root) == sample.digest.load(); };
  return found.block != 0 && !caught([&] { file.read_unchecked(offset, found.bytes); }, Errc::io) &&
         matches() && try_read(file, offset, found.bytes) && matches() &&
         (!all_zeros(found.bytes) || starts_with_zeros(file, offset + physical_sector_bytes)) &&
         newest_root(region).serial == root.serial;
}

// It verifies no checksum, so the answer no proves nothing.
bool looks_like_own_file(const Region& region, const platform::File& file) {
  const uint64_t tally_stored = region->marks.tally_stored.load();
  std::array<char, disk_sector_bytes> sector{};
  file.read_unchecked(0, sector);
  const RootRef ref = newest_root(region);
  RootHeader root;
  file.read_unchecked(grid_of(region).offset_of_block(ref.copies.first), mutable_bytes_of(root));
  return load<InUseMark>(&sector[InUseMark::offset]).tag == own_tag(region.header().salt) &&
         has_reached(load<uint64_t>(&sector[tally_offset]), tally_stored) &&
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

// A header that is damaged, or of no format that we know, would keep out a later open just as another's does.
void notice_overwriting(const Region& region, const FileSet& files) {
  const platform::File& file = files.main_reader();
  if (has_replaced_bytes(region, file)) return region->marks.overwritten.store(1);
  bool is_own = false;
  unrecorded(
      "the root has a second copy", [&] { is_own = looks_like_own_file(region, file); }, Errc::io);
  if (is_own) return;
  unrecorded(
      "the file then counts as overwritten",
      [&] {
        is_own = !has_anothers_header(region, file) && !lacks_tally(region, file) &&
                 !lacks_newest_root(region, file);
      },
      Errc::corrupt, Errc::incompatible);
  if (!is_own) region->marks.overwritten.store(1);
}

uint64_t draw_tally(const Region& region) {
  return (uint64_t{static_cast<uint32_t>(own_tag(region.header().salt))} << tally_count_bits) +
         region->marks.tallies_drawn.fetch_add(1);
}

void leave_sample(const Region& region, const RootRef& root, const Replaced& sample) {
  MarkState::Sample& shared = region->marks.samples[root.serial % 2];
  shared.block.store(sample.block);
  shared.digest.store(digest_of(sample, root));
}

void refuse_if_overwritten(const Region& region) {
  if (region->marks.overwritten.load() == 0) return;
  fail(Errc::incompatible, region.path(),
       "was overwritten while in use, as by a copy that was put back, or its header or root ",
       "is damaged; close every handle, and open the database again");
}

}  // namespace wharf
