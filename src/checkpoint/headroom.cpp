#include "checkpoint/headroom.h"

#include <algorithm>
#include <bit>

#include "checkpoint/reserve.h"
#include "files/short_file.h"
#include "log/segments.h"
#include "store/root.h"

namespace wharf {
namespace {

constexpr uint64_t roomy_disk_bytes = 16 << 20;
constexpr uint64_t unshared_bytes_max = 128 << 20;  // a commit waits for the copy, and so do reads
constexpr uint64_t bytes_for_a_name = 512 << 10;    // left free for the rename of a new file

// Up to an image's worth more is for the file system's own records, and for the page or two that an erase can add.
uint64_t headroom_bytes_for(uint32_t page_bytes, uint32_t segment_bytes, PageId pages) {
  const Grid grid(page_bytes, segment_bytes);
  return grid.offset_of_block(grid.blocks_for(least_log_bytes(page_bytes, segment_bytes, pages)) +
                              std::min(pages + grid.group_pages / 2, grid.group_pages));
}

}  // namespace

// A call that fails may keep what it got, and so leave no room for the file's name.
uint64_t allocate_first_reserve(const platform::File& file) {
  const FileHeader header = read_file_header(file).value();
  uint64_t full_size = 0;
  file.errors().attempt("checkpoint.reserve", [&] {
    const Grid grid(header.identity.page_bytes, header.identity.segment_bytes);
    const Root root = read_root(file, grid, header.closed.root).value();
    const uint64_t bytes =
        grid.offset_of_block(
            blocks_needed(grid, root.full_images, root.end, root.used_groups, root.page_limit) - root.end) +
        headroom_bytes_for(
            grid.page_bytes, header.identity.segment_bytes,
            std::min<uint64_t>(root.page_limit, uint64_t{root.used_groups} * grid.group_pages));
    full_size = grid.offset_of_block(root.end) + bytes;
    const uint64_t room = std::max(file.disk_room(), bytes_for_a_name) - bytes_for_a_name;
    if (room >= bytes / 2) file.allocate(grid.offset_of_block(root.end), std::min(room, bytes));
  });
  set_closed_length(file, header, measure_length(file, header));
  return full_size;
}

void count_on_headroom(const Region& region, const FileSet& files) {
  const platform::FileStatus status = files.main().status();
  const uint64_t needed =
      grid_of(region).offset_of_block(blocks_needed(region)) +
      least_log_bytes(region.page_bytes(), region.header().segment_bytes, stored_pages(region));
  if (std::min(status.size, status.allocated) >= needed && files.main().disk_room() >= roomy_disk_bytes)
    region->segments.has_headroom.set(1);
}

uint64_t headroom_bytes(const Region& region) {
  return headroom_bytes_for(region.page_bytes(), region.header().segment_bytes, stored_pages(region));
}

platform::ByteRange headroom_range(const Region& region, const FileSet& files) {
  return {std::min(grid_of(region).offset_of_block(blocks_needed(region)), files.main().status().size),
          headroom_bytes(region)};
}

bool allocate_headroom(const platform::File& file, platform::ByteRange range) {
  uint64_t at = range.offset;
  for (uint64_t step = range.size; at < range.end() && step >= cache_page_bytes;) {
    const uint64_t bytes = std::min(step, range.end() - at);
    if (caught([&] { file.allocate(at, bytes); }, Errc::no_space)) {
      step = std::bit_floor(bytes - 1);
    } else {
      at += bytes;
    }
  }
  return at == range.end();
}

void allocate_headroom_if_roomy(const platform::File& file, platform::ByteRange range) {
  if (file.disk_room() >= range.size + roomy_disk_bytes) allocate_headroom(file, range);
}

platform::ByteRange lend_headroom_for_names(const platform::File& file, const FileHeader& header) {
  const Grid grid(header.identity.page_bytes, header.identity.segment_bytes);
  const std::optional<Root> root = read_root(file, grid, header.closed.root);
  if (!root) return {};
  const platform::FileStatus before = file.status();
  // Another program may take what is lent, so the room for the smallest checkpoint stays.
  const uint64_t least = grid.offset_of_block(
      blocks_needed(grid, root->full_images, root->end, root->used_groups, root->page_limit, UINT64_MAX));
  platform::ByteRange lent{before.size, 0};
  file.errors().attempt("checkpoint.give_back", [&] {
    // The file may end with a hole, since headroom is put back as low as it can lie.
    while (lent.size < bytes_for_a_name && lent.offset > least) {
      lent.offset -= std::min(lent.offset - least, bytes_for_a_name - lent.size);
      file.discard(lent.offset, before.size - lent.offset);
      lent.size = before.allocated - std::min(before.allocated, file.status().allocated);
    }
    file.sync();
  });
  return lent;
}

void restore_headroom(const Region& region, const FileSet& files) {
  region.errors().attempt("checkpoint.reserve", [&] {
    const platform::ByteRange range = headroom_range(region, files);
    if (files.main().status().allocated >= range.end()) return;
    allocate_headroom(files.main(), range);
    sync_allocation(region, files);
  });
}

// The last session's closer may be late, and put the headroom back after this one has taken it.
bool has_headroom(const Region& region, const FileSet& files) {
  const platform::FileStatus status = files.main().status();
  const bool is_lent = region->checkpoint.room.headroom_is_lent.get() != 0;
  return headroom_range(region, files).offset <
         (is_lent ? std::min(status.size, status.allocated) : status.size);
}

// The free blocks that tight steps have left below the end make up for it.
void complete_headroom(const Region& region, const FileSet& files) {
  const uint64_t bytes = files.main().status().allocated + files.side().log().status().allocated;
  const uint64_t wanted =
      blocks_needed(region, Reserve::whole) + grid_of(region).blocks_for(headroom_bytes(region));
  region->checkpoint.room.reserve_lent.set(wanted - std::min(wanted, bytes / region.page_bytes()));
}

void take_back_headroom(const Region& region, const FileSet& files, uint64_t had) {
  region.errors().attempt("checkpoint.reserve", [&] {
    const uint64_t from = headroom_range(region, files).offset;
    allocate_headroom(files.main(), {from, std::max(std::min(had, files.main().status().size), from) - from});
    sync_allocation(region, files);
  });
}

void unshare_blocks(const Region& region, const FileSet& files) {
  region.errors().attempt("checkpoint.reserve", [&] {
    const uint64_t bytes = std::min(files.main().status().size, headroom_range(region, files).end());
    if (bytes <= unshared_bytes_max && files.main().disk_room() >= bytes + roomy_disk_bytes)
      files.main().unshare(bytes);
  });
}

}  // namespace wharf
