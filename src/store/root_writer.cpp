#include "store/root_writer.h"

#include "base/fail.h"

namespace wharf {
namespace {

constexpr size_t moved_metadata_blocks_max = 1024;

}  // namespace

// A tree that grows writes a path to its old top as well. The bitmap may have to be written whole, and a few
// blocks may be passed over to keep two copies apart.
uint64_t metadata_blocks_max(const Grid& grid, uint64_t groups, uint64_t file_blocks, uint32_t lines) {
  const uint64_t leaves = map_leaves(grid, groups);
  const uint64_t map = std::min(tree_metadata_blocks(grid, leaves),
                                (uint64_t{lines} + 1) * path_metadata_blocks(grid, leaves));
  const uint64_t bitmap = tree_metadata_blocks(grid, file_blocks / blocks_per_leaf(grid) + 1);
  const uint64_t delta_buffer_leaves =
      uint64_t{delta_buffer_of(grid, groups - 1)} * leaves_per_delta_buffer + 1;
  const uint64_t changed_delta_buffers =
      delta_buffer_leaves == 1 ? 1 : 2;  // the first, and that of the lines' one zone
  const uint64_t delta_buffers = changed_delta_buffers * path_metadata_blocks(grid, delta_buffer_leaves);
  return 2 * (1 + map + bitmap + delta_buffers) + grid.blocks_for(physical_sector_bytes) - 1;
}

RootWriter::RootWriter(const platform::File& file, const Grid& grid, Root last, Copies copies)
    : source_{file, grid, [this] { show_progress(); }, [this] { note_damage(); }},
      root_(std::move(last)),
      map_(source_, root_.map),
      free_(source_, root_),
      delta_buffers_(source_, root_.delta_buffers, root_.serial, root_.page_limit,
                     [this](Extent blocks) { release(blocks); }) {
  free_.release(copies);
}

void RootWriter::turn_tight() {
  source_.mends = false;
  free_.set_packing(FreeSpace::Packing::tight);
}

Place RootWriter::write(Buffer& bytes) {
  const size_t size = bytes.size();
  if (size == 0) return {};
  const Extent blocks = free_.take(grid().blocks_for(size));
  make_room(root_.end);
  std::ranges::fill(bytes.extend(grid().offset_of_block(blocks.count) - size), '\0');
  overwrite(blocks, bytes.span());
  bytes_written_ += bytes.size();
  return {grid().offset_of_block(blocks.first), size};
}

uint64_t RootWriter::metadata_bytes_due() const {
  return grid().offset_of_block(2 * (map_.tree().changed_count() + delta_buffers_.tree().changed_count()));
}

size_t RootWriter::move_metadata_blocks_if(const std::function<bool(Copies)>& wanted, size_t most) {
  size_t moved = 0;
  const auto move_in = [&](MetadataTree& tree, const auto& move_leaf) {
    tree.walk([&](MetadataTree::Position position, const MetadataRef& ref) {
      if (moved == most) return MetadataTree::Next::stop;
      if (ref.is_stored() && wanted(ref.copies)) {
        position.level == 0 ? move_leaf(position.number) : tree.change(position);
        ++moved;
      }
      return MetadataTree::Next::descend;
    });
  };
  move_in(map_.tree(), [&](uint64_t leaf) { map_.move_leaf(leaf); });
  move_in(delta_buffers_.tree(), [&](uint64_t leaf) { delta_buffers_.move_leaf(leaf); });
  move_in(free_.tree(), [&](uint64_t leaf) { free_.open(leaf); });
  return moved;
}

bool RootWriter::move_metadata_blocks(uint32_t from_block) {
  const auto lies_high = [&](Copies copies) { return std::max(copies.first, copies.second) >= from_block; };
  return move_metadata_blocks_if(lies_high, moved_metadata_blocks_max) != 0;
}

void RootWriter::mend_metadata_blocks() {
  const auto has_bad_copy = [&](Copies copies) {
    show_progress();
    return !copies_agree(file(), grid(), copies);
  };
  move_metadata_blocks_if(has_bad_copy, SIZE_MAX);
}

// Taking blocks changes what is free, and so may change which metadata blocks the bitmap needs. That ends at the latest
// when all its leaves are open.
std::vector<Copies> RootWriter::take_blocks_for_metadata_blocks() {
  map_.tree().cover(grid().group_of(root_.page_limit - 1) / lines_per_leaf(grid()));
  size_t all_but_bitmap = 1;
  for (MetadataTree* tree : {&map_.tree(), &delta_buffers_.tree()}) {
    all_but_bitmap += tree->count_metadata_blocks_to_write();
    for (const Copies copies : tree->take_dropped()) free_.release(copies);
  }
  std::vector<Copies> places;
  for (;;) {
    free_.plan();
    const size_t count = all_but_bitmap + free_.tree().count_metadata_blocks_to_write();
    if (count == places.size()) return places;
    if (count > places.size()) free_.take_for_metadata_blocks(count - places.size(), places);
    for (; count < places.size(); places.pop_back()) free_.release(places.back());
  }
}

RootRef RootWriter::write_root() {
  delta_buffers_.carry_mirrors_over();
  const std::vector<Copies> places = take_blocks_for_metadata_blocks();
  make_room(root_.end);
  inspect(places);
  Buffer metadata_blocks;
  const auto place = [&](ByteSpan metadata_block) {
    metadata_blocks.append(metadata_block);
    return places.at(metadata_blocks.size() / metadata_block.size() - 1);
  };
  root_.map = map_.write(place);
  root_.delta_buffers = delta_buffers_.write(place);
  constexpr uint64_t of_delta_buffers = delta_buffers_feature | mirror_serials_feature;
  root_.features = (root_.features & ~of_delta_buffers) |
                   (root_.delta_buffers.metadata_block.is_empty() ? 0 : of_delta_buffers);
  free_.write(place);
  ++root_.serial;
  const std::vector<char> metadata_block = encode_root(root_, grid());
  const RootRef ref{root_.serial, place(metadata_block), checksum(metadata_block)};
  write_metadata_blocks(places, metadata_blocks.span());
  return ref;
}

void RootWriter::write_metadata_blocks(const std::vector<Copies>& places, ByteSpan metadata_blocks) {
  INVARIANT(metadata_blocks.size() == grid().offset_of_block(places.size()));
  std::map<uint32_t, size_t> by_block;
  for (size_t index = 0; index < places.size(); ++index)
    by_block[places[index].first] = by_block[places[index].second] = index;
  Buffer adjacent;
  for (const auto& [block, index] : by_block) {
    adjacent.append(metadata_blocks.subspan(grid().offset_of_block(index), grid().page_bytes));
    if (by_block.contains(block + 1)) continue;
    const uint32_t count = grid().blocks_for(adjacent.size());
    overwrite({block + 1 - count, count}, adjacent.span());
    bytes_written_ += adjacent.size();
    adjacent.clear();
  }
}

}  // namespace wharf
