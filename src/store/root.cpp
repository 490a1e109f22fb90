#include "store/root.h"

#include "base/fail.h"

namespace wharf {
namespace {

template <class Item>
ByteSpan bytes_of_all(const std::vector<Item>& items) {
  return {reinterpret_cast<const char*>(items.data()), items.size() * sizeof(Item)};
}

template <class Item>
std::vector<Item> read_items(const platform::File& file, uint64_t offset, size_t count) {
  std::vector<Item> items(count);
  if (count != 0) file.read(offset, {reinterpret_cast<char*>(items.data()), count * sizeof(Item)});
  return items;
}

uint64_t first_section_checksum(const RootHeader& header, const std::vector<Zone>& zones) {
  return checksum(bytes_of_all(zones), checksum(bytes_of(header)));
}

// A checksum shows only that these are the bytes that were written. A piece must not write or allocate at the
// word of a root that makes no sense.
bool makes_sense(const Root& root, const Grid& grid) {
  const uint64_t groups = uint64_t{grid.zone_groups} * root.zones.size();
  const auto is_inside = [&](Extent blocks) {
    return blocks.count == 0 || (blocks.first > 0 && blocks.end() <= root.end);
  };
  const auto is_map = [&](const Zone& zone) {
    return zone.line_count() <= grid.zone_groups && is_inside(zone.map.blocks(grid));
  };
  return root.horizon <= root.target && root.cursor <= groups && root.level < level_count && root.end > 0 &&
         root.page_limit > first_user_page && root.page_limit <= groups * grid.group_pages &&
         std::ranges::all_of(root.zones, is_map) && std::ranges::all_of(root.free, is_inside);
}

std::optional<Root> read_copy(const platform::File& file, const Grid& grid, const RootRef& ref,
                              uint64_t offset, Sections sections) {
  RootHeader header;
  file.read(offset, mutable_bytes_of(header));
  const uint64_t first_bytes = sizeof header + uint64_t{header.zone_count} * sizeof(Zone);
  if (header.serial != ref.serial ||
      first_bytes + uint64_t{header.free_count} * sizeof(Extent) > grid.offset_of_block(ref.blocks.count / 2))
    return std::nullopt;
  Root root{header, read_items<Zone>(file, offset + sizeof header, header.zone_count), {}};
  if (first_section_checksum(header, root.zones) != ref.checksum) return std::nullopt;
  if (sections == Sections::first) return root;
  if (grid.offset_of_block(root.end) > file.status().size) return std::nullopt;  // it can still be read
  root.free = read_items<Extent>(file, offset + first_bytes, header.free_count);
  if (checksum(bytes_of_all(root.free)) != header.free_checksum) return std::nullopt;
  return root;
}

}  // namespace

void Root::start_at(LogPosition floor) {
  horizon = std::max(horizon, floor);
  target = std::max(target, floor);
  if (horizon == target) cursor = 0;
}

uint32_t root_blocks(const Grid& grid, uint64_t zones, uint64_t free_extents) {
  return 2 * grid.blocks_for(sizeof(RootHeader) + zones * sizeof(Zone) + free_extents * sizeof(Extent));
}

RootRef encode_root(const Root& root, const Grid& grid, Extent blocks, Buffer& out) {
  INVARIANT(blocks.count % 2 == 0 && blocks.count >= root_blocks(grid, root.zones.size(), root.free.size()));
  RootHeader header = root;
  header.zone_count = root.zones.size();
  header.free_count = root.free.size();
  header.free_checksum = checksum(bytes_of_all(root.free));
  out.clear();
  for (const uint32_t end : {blocks.count / 2, blocks.count}) {
    out.append(bytes_of(header));
    out.append(bytes_of_all(root.zones));
    out.append(bytes_of_all(root.free));
    std::ranges::fill(out.extend(grid.offset_of_block(end) - out.size()), '\0');
  }
  return {root.serial, blocks, first_section_checksum(header, root.zones)};
}

std::optional<Root> read_root(const platform::File& file, const Grid& grid, const RootRef& ref,
                              Sections sections) {
  for (const uint32_t block : {ref.blocks.first, ref.blocks.first + ref.blocks.count / 2}) {
    std::optional<Root> root = read_copy(file, grid, ref, grid.offset_of_block(block), sections);
    if (root && makes_sense(*root, grid)) return root;
  }
  return std::nullopt;
}

void fail_root_damaged(const std::string& path) {
  fail(Errc::corrupt, path,
       "its root is damaged or missing, or the file is a copy from another time than its ",
       "header or its log; put back the right files, salvage the database or restore a backup");
}

}  // namespace wharf
