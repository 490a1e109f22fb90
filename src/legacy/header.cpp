#include "legacy/header.h"

#include <bit>
#include <vector>

#include "base/fail.h"
#include "base/page_image.h"
#include "files/file_header.h"
#include "log/rewrite.h"

namespace wharf::legacy {
namespace {

constexpr uint64_t new_file_pages = 3;                // of format 1
constexpr uint64_t replaced = 0x6465'6461'7267'7075;  // "upgraded"
constexpr size_t old_origin_offset = 256, old_origin_bytes = 32;

struct OldIdentity {
  uint64_t magic;
  uint32_t version, page_bytes, segment_bytes, features;
  uint64_t database_id, checksum;
};

struct Mark1 {
  uint64_t checksum;
  uint64_t number;
  LogPosition floor;
};

struct Sector1 {
  OldIdentity identity;
  std::array<char, 24> gap;
  Mark1 closed;
  std::array<char, 40> second_gap;
  Mark1 in_use;
  uint64_t home, tag_checksum, tag;
  std::array<char, 32> third_gap;
  uint64_t note_checksum;
  LogPosition log_reached;
};
static_assert(offsetof(Sector1, closed) == 64 && offsetof(Sector1, in_use) == 128 &&
              offsetof(Sector1, note_checksum) == 208);

struct Sector2 {
  OldIdentity identity;
  std::array<char, 24> gap;
  struct {
    uint64_t checksum, number;
    LogPosition floor, unbroken_from;
    RootRef root;
    LogPosition horizon;
    uint64_t time;
  } closed;
  uint64_t receipt, note_checksum;
  LogPosition log_reached;
  struct {
    uint64_t checksum, number;
    LogPosition floor, unbroken_from;
    RootRef root;
    uint32_t tag, features;
  } in_use;
  std::array<char, 288> rest;
};
static_assert(offsetof(Sector2, closed) == 64 && offsetof(Sector2, in_use) == 160 &&
              sizeof(Sector2) == disk_sector_bytes);

[[noreturn]] void fail_header_damaged(const platform::File& main) {
  fail(Errc::corrupt, main.path(), "its header is damaged; salvage the database or restore a backup");
}

// The formats lay these fields out differently, but give them the same meaning.
void read_common_fields(const platform::File& main, const auto& sector, Header& header) {
  const OldIdentity& identity = sector.identity;
  const auto is_sound = [&](ByteSpan mark) {
    return is_sealed(mark, identity.database_id) || all_zeros(mark);
  };
  header.finished = sector.closed.number != 0;
  header.ever_used = sector.in_use.number != 0;
  if (identity.checksum != checksum(bytes_of(identity).first(offsetof(OldIdentity, checksum))) ||
      !is_sound(bytes_of(sector.closed)) || !is_sound(bytes_of(sector.in_use)) ||
      (!header.finished && header.ever_used))
    fail_header_damaged(main);
  check_geometry({identity.page_bytes, identity.segment_bytes}, main.path());

  header.page_bytes = identity.page_bytes;
  header.segment_bytes = identity.segment_bytes;
  header.database_id = identity.database_id;
  header.needs_log = sector.in_use.number > sector.closed.number;
  header.floor = header.needs_log ? sector.in_use.floor : sector.closed.floor;
  if (sector.note_checksum == checksum(bytes_of(sector.log_reached), identity.database_id))
    header.log_reached = sector.log_reached;
}

void read_format_1(const platform::File& main, Header& header) {
  const auto sector = load<Sector1>(header.sector.data());
  if (sector.closed.checksum == replaced) {
    fail(Errc::incompatible, main.path(),
         "is the old file of a database that has been upgraded; open the new one, in the directory that held "
         "this");
  }
  read_common_fields(main, sector, header);
  if (!header.finished && main.status().size > new_file_pages * header.page_bytes) fail_header_damaged(main);
  if (sector.tag_checksum == checksum(bytes_of(sector.tag), sector.in_use.checksum)) header.tag = sector.tag;
  std::vector<char> page(header.page_bytes);
  main.read(checkpoint_page * page.size(), page);
  if (is_intact(page, checkpoint_page)) header.horizon = header_of(page).stamp;
}

// Even an unfinished file had a sealed closed mark, and no release set a feature flag.
void read_format_2(const platform::File& main, Header& header) {
  const auto sector = std::bit_cast<Sector2>(header.sector);
  read_common_fields(main, sector, header);
  if (all_zeros(bytes_of(sector.closed)) || (sector.identity.features | sector.in_use.features) != 0)
    fail_header_damaged(main);
  header.tag = sector.in_use.tag;
  header.horizon = sector.closed.horizon;
  header.root = header.needs_log ? sector.in_use.root : sector.closed.root;
}

}  // namespace

ByteSpan Header::origin() const {
  return ByteSpan(sector).subspan(old_origin_offset, old_origin_bytes);
}

Header read_header(const platform::File& main) {
  Header header{.is_sound = true};
  main.read(0, header.sector);
  header.format = old_format_of(header.sector);
  if (header.format == 0) fail(Errc::incompatible, main.path(), "is not a database of format 1 or 2");
  header.format == 1 ? read_format_1(main, header) : read_format_2(main, header);
  return header;
}

void mark_replaced(const platform::File& main) {
  main.write(offsetof(Sector1, closed), bytes_of(replaced));
}

void name_root(const platform::File& main, const Header& header, const RootRef& root) {
  INVARIANT(header.format == 2 && header.needs_log && root.serial >= header.root.serial);
  auto sector = std::bit_cast<Sector2>(header.sector);
  sector.in_use.root = root;
  seal(mutable_bytes_of(sector.in_use), header.database_id);
  rewrite_and_sync(main, [&] { main.write(0, bytes_of(sector)); });
}

}  // namespace wharf::legacy
