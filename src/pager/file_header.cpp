#include "pager/file_header.h"

#include <algorithm>
#include <bit>
#include <vector>

#include "base/fail.h"
#include "base/hooks.h"
#include "log/record.h"
#include "pager/page_image.h"

namespace wharf {
namespace {

constexpr std::array<char, 8> magic = {'\x89', 'W', 'h', 'a', 'r', 'f', '\r', '\n'};
constexpr size_t sector_bytes = 512;
// The closed mark's checksum is copied here once the mark is durable. Losing the copy costs one sync.
constexpr size_t receipt_offset = 192;
constexpr size_t target_note_offset = 208;
constexpr uint32_t initial_pages = first_user_page + 1;
using Sector = std::array<char, sector_bytes>;

struct MarkAndHome {
  Mark mark;
  uint64_t home;
};

struct TargetNote {
  uint64_t checksum;
  Position target;
};

uint64_t checksum_of(const Identity& identity) {
  return checksum(bytes_of(identity).first(offsetof(Identity, checksum)));
}

bool all_zeros(ByteSpan bytes) {
  return std::ranges::all_of(bytes, [](char byte) { return byte == 0; });
}

bool valid_sizes(uint32_t page_bytes, uint32_t segment_bytes) {
  return std::has_single_bit(page_bytes) && page_bytes >= 512 && page_bytes <= 16384 &&
         std::has_single_bit(segment_bytes) && segment_bytes >= 32 * page_bytes &&
         segment_bytes <= 1U << offset_bits;
}

[[noreturn]] void fail_damaged(const platform::File& file) {
  fail(Errc::corrupt, file.path(), "its header is damaged; salvage the database or restore a backup");
}

std::optional<Identity> parse_identity(const platform::File& file, const Sector& sector,
                                       uint64_t file_bytes) {
  if (all_zeros(sector) && file_bytes <= sector_bytes) return std::nullopt;
  const auto identity = load<Identity>(sector.data());
  if (identity.magic != magic) {
    fail(Errc::incompatible, file.path(), "is not a Wharf database, and was left untouched; check the path");
  }
  if (identity.version != format_version) {
    fail(Errc::incompatible, file.path(), "has format version ", identity.version,
         ", but this Wharf reads version ", format_version, "; upgrade Wharf");
  }
  if (identity.checksum != checksum_of(identity) ||
      !valid_sizes(identity.page_bytes, identity.segment_bytes)) {
    fail_damaged(file);
  }
  return identity;
}

Mark parse_mark(const platform::File& file, const Sector& sector, MarkKind kind, const Identity& identity) {
  const ByteSpan bytes = ByteSpan(sector).subspan(static_cast<size_t>(kind), sizeof(Mark));
  if (!all_zeros(bytes) && !is_sealed(bytes, identity.database_id)) fail_damaged(file);
  return load<Mark>(bytes.data());
}

Position parse_target_note(const Sector& sector, const Identity& identity) {
  const auto note = load<TargetNote>(&sector[target_note_offset]);
  return is_sealed(bytes_of(note), identity.database_id) ? note.target : 0;
}

Sector read_sector(const platform::File& file) {
  Sector sector{};
  file.read(0, sector);
  return sector;
}

// A checkpoint with no commit to copy may run while the file is marked closed, and still leaves its target.
Position floor_above_checkpoint(const platform::File& file, const FileHeader& header) {
  std::vector<char> page(header.identity.page_bytes);
  file.read(checkpoint_page * page.size(), page);
  const Position stamp = is_intact(page, checkpoint_page) ? header_of(page).stamp : 0;
  return start_of(generation_of(std::max(stamp, header.noted_target)) + 1);
}

FileHeader write_first_pages(const platform::File& file, const Geometry& geometry, PageId end,
                             Position floor) {
  Identity identity{
      magic, format_version, geometry.page_bytes, geometry.segment_bytes, 0, platform::random_u64(), 0};
  identity.checksum = checksum_of(identity);
  Sector sector{};
  store(sector.data(), identity);
  file.write(0, sector);
  file.sync();
  reached("open.creating");

  std::vector<char> page(geometry.page_bytes);
  for (PageId id = checkpoint_page; id < end; ++id) {
    stamp_page(page, id, 0);
    file.write(uint64_t{id} * page.size(), page);
  }
  file.sync();
  if (!planted("creation_not_durable")) file.sync_directory(file.path());
  write_mark(file, MarkKind::closed, 1, floor);
  return {identity, {0, 1, floor}, {}};
}

}  // namespace

// A creator may be at work. It writes the identity before it makes the file any longer, so the size is
// taken first; and a read that races with that write differs from the next one.
void check_is_database(const platform::File& file) {
  const uint64_t file_bytes = file.status().size;
  const Sector sector = read_sector(file);
  if (planted("header_checked_during_creation")) parse_identity(file, sector, file.status().size);
  if (std::memcmp(sector.data(), read_sector(file).data(), sizeof(Identity)) == 0)
    parse_identity(file, sector, file_bytes);
}

std::optional<FileHeader> read_file_header(const platform::File& file) {
  const Sector sector = read_sector(file);
  const std::optional<Identity> identity = parse_identity(file, sector, file.status().size);
  if (!identity) return std::nullopt;
  FileHeader header{*identity, parse_mark(file, sector, MarkKind::closed, *identity),
                    parse_mark(file, sector, MarkKind::in_use, *identity)};
  if (header.closed.number != 0) {
    header.closed_is_durable = load<uint64_t>(&sector[receipt_offset]) == header.closed.checksum;
    header.noted_target = parse_target_note(sector, *identity);
    header.home = load<MarkAndHome>(&sector[static_cast<size_t>(MarkKind::in_use)]).home;
    if (!header.needs_log() && !planted("floor_ignores_late_checkpoint")) {
      if (const Position floor = floor_above_checkpoint(file, header); floor > header.closed.floor) {
        header.closed.floor = floor;
        if (!planted("lifted_floor_not_written")) header.closed_is_durable = false;
      }
    }
    return header;
  }
  if (header.in_use.number != 0 || file.status().size > initial_pages * identity->page_bytes)
    fail_damaged(file);
  return std::nullopt;
}

// Three synced steps, so that whatever a crash leaves is recognisably ours and unfinished.
FileHeader create_database(const platform::File& file, const Geometry& geometry) {
  file.truncate(sector_bytes);  // the identity never goes back to zeros; see check_is_database
  file.sync();
  return write_first_pages(file, geometry, initial_pages, start_of(1));
}

FileHeader finish_database(const platform::File& file, const Geometry& geometry, Position floor) {
  return write_first_pages(file, geometry, first_user_page, floor);
}

uint64_t home_of(const platform::File& file, const platform::File& log) {
  return checksum(bytes_of(std::array{file.birthmark(), log.birthmark()}));
}

void write_mark(const platform::File& file, MarkKind kind, uint64_t number, Position floor, uint64_t home) {
  Mark mark{0, number, floor};
  seal(mutable_bytes_of(mark), load<Identity>(read_sector(file).data()).database_id);
  file.write(static_cast<uint64_t>(kind), bytes_of(MarkAndHome{mark, home}));
  file.sync();
  if (kind == MarkKind::closed) file.write(receipt_offset, bytes_of(mark.checksum));
}

void note_target(const platform::File& file, uint64_t database_id, Position target) {
  TargetNote note{0, target};
  seal(mutable_bytes_of(note), database_id);
  file.write(target_note_offset, bytes_of(note));
}

void check_geometry(const Geometry& geometry, const std::string& path) {
  if (!valid_sizes(geometry.page_bytes, geometry.segment_bytes) ||
      !std::has_single_bit(geometry.index_buckets) || geometry.checkpoint_bytes == 0) {
    fail(Errc::invalid_argument, path,
         "the geometry is not valid: pages are 512 to 16,384 bytes and segments ",
         "32 pages to 4 MiB; both, and the index's buckets, are powers of two; checkpoint_bytes is above 0");
  }
}

}  // namespace wharf
