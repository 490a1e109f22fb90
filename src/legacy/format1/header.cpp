#include "legacy/format1/header.h"

#include <vector>

#include "base/fail.h"
#include "base/page_image.h"
#include "files/file_header.h"

namespace wharf::format1 {
namespace {

constexpr uint64_t new_file_pages = 3;
constexpr uint64_t replaced = 0x6465'6461'7267'7075;  // "upgraded"

struct Mark {
  uint64_t checksum;
  uint64_t number;
  LogPosition floor;
};

struct Sector {
  uint64_t magic;
  uint32_t version, page_bytes, segment_bytes, zero;
  uint64_t database_id, checksum;
  std::array<char, 24> gap;
  Mark closed;
  std::array<char, 40> second_gap;
  Mark in_use;
  uint64_t home, tag_checksum, tag;
  std::array<char, 32> third_gap;
  uint64_t note_checksum;
  LogPosition log_reached;
};
static_assert(offsetof(Sector, closed) == 64 && offsetof(Sector, in_use) == 128 &&
              offsetof(Sector, note_checksum) == 208);

bool is_sound(const Mark& mark, uint64_t database_id) {
  return is_sealed(bytes_of(mark), database_id) ||
         (mark.checksum == 0 && mark.number == 0 && mark.floor == no_position);
}

}  // namespace

Header read_header(const platform::File& main) {
  if (!is_format_1(main)) fail(Errc::incompatible, main.path(), "is not a database of format 1");
  Sector sector{};
  main.read(0, mutable_bytes_of(sector));
  if (sector.closed.checksum == replaced) {
    fail(Errc::incompatible, main.path(),
         "is the old file of a database that has been upgraded; open the new ",
         "one, in the directory that held this");
  }
  const uint64_t id = sector.database_id;
  const bool finished = sector.closed.number != 0;
  const bool ever_used = sector.in_use.number != 0;
  if (sector.checksum != checksum(bytes_of(sector).first(offsetof(Sector, checksum))) ||
      !is_sound(sector.closed, id) || !is_sound(sector.in_use, id) ||
      (!finished && (ever_used || main.status().size > new_file_pages * sector.page_bytes))) {
    fail(Errc::corrupt, main.path(), "its header is damaged; salvage the database or restore a backup");
  }
  check_geometry({sector.page_bytes, sector.segment_bytes}, main.path());

  Header header{sector.page_bytes, sector.segment_bytes, id, finished, ever_used};
  header.needs_log = sector.in_use.number > sector.closed.number;
  header.floor = header.needs_log ? sector.in_use.floor : sector.closed.floor;
  if (sector.tag_checksum == checksum(bytes_of(sector.tag), sector.in_use.checksum)) header.tag = sector.tag;
  if (sector.note_checksum == checksum(bytes_of(sector.log_reached), id))
    header.log_reached = sector.log_reached;
  std::vector<char> page(header.page_bytes);
  main.read(checkpoint_page * page.size(), page);
  if (is_intact(page, checkpoint_page)) header.last_target = header_of(page).stamp;
  return header;
}

void mark_replaced(const platform::File& main) {
  main.write(offsetof(Sector, closed), bytes_of(replaced));
}

}  // namespace wharf::format1
