#include "store/root_writer.h"

#include "base/fail.h"

namespace wharf {
namespace {

constexpr size_t moved_sheets_max = 1024;

}  // namespace

// A tree that grows writes a path to its old top as well. The bitmap may have to be written whole, and a few
// blocks may be passed over to keep two copies apart.
uint64_t sheet_blocks_max(const Grid& grid, uint64_t groups, uint64_t file_blocks, uint32_t lines) {
  const uint64_t leaves = map_leaves(grid, groups);
  const uint64_t map = std::min(tree_sheets(grid, leaves), (uint64_t{lines} + 1) * path_sheets(grid, leaves));
  const uint64_t bitmap = tree_sheets(grid, file_blocks / blocks_per_leaf(grid) + 1);
  const uint64_t tray_leaves = uint64_t{tray_of(grid, groups - 1)} * leaves_per_tray + 1;
  const uint64_t changed_trays = tray_leaves == 1 ? 1 : 2;  // the first, and that of the lines' one zone
  const uint64_t trays = changed_trays * path_sheets(grid, tray_leaves);
  return 2 * (1 + map + bitmap + trays) + grid.blocks_for(physical_sector_bytes) - 1;
}

RootWriter::RootWriter(const platform::File& file, const Grid& grid, Root last, Copies copies)
    : source_{file, grid, [this] { show_progress(); }, [this] { note_damage(); }},
      root_(std::move(last)),
      map_(source_, root_.map),
      free_(source_, root_),
      trays_(source_, root_.trays, root_.serial, root_.page_limit,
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
  before_part(blocks.first, bytes.span());
  overwrite(blocks, bytes.span());
  bytes_written_ += bytes.size();
  return {grid().offset_of_block(blocks.first), size};
}

uint64_t RootWriter::sheet_bytes_due() const {
  return grid().offset_of_block(2 * (map_.tree().changed_count() + trays_.tree().changed_count()));
}

size_t RootWriter::move_sheets_if(const std::function<bool(Copies)>& wanted, size_t most) {
  size_t moved = 0;
  const auto move_in = [&](SheetTree& tree, const auto& move_leaf) {
    tree.walk([&](SheetTree::Position position, const SheetRef& ref) {
      if (moved == most) return SheetTree::Next::stop;
      if (ref.is_stored() && wanted(ref.copies)) {
        position.level == 0 ? move_leaf(position.number) : tree.change(position);
        ++moved;
      }
      return SheetTree::Next::descend;
    });
  };
  move_in(map_.tree(), [&](uint64_t leaf) { map_.move_leaf(leaf); });
  move_in(trays_.tree(), [&](uint64_t leaf) { trays_.move_leaf(leaf); });
  move_in(free_.tree(), [&](uint64_t leaf) { free_.open(leaf); });
  return moved;
}

bool RootWriter::move_sheets(uint32_t from_block) {
  const auto lies_high = [&](Copies copies) { return std::max(copies.first, copies.second) >= from_block; };
  return move_sheets_if(lies_high, moved_sheets_max) != 0;
}

void RootWriter::mend_sheets() {
  const auto has_bad_copy = [&](Copies copies) {
    show_progress();
    return !copies_agree(file(), grid(), copies);
  };
  move_sheets_if(has_bad_copy, SIZE_MAX);
}

// Taking blocks changes what is free, and so may change which sheets the bitmap needs. That ends at the latest
// when all its leaves are open.
std::vector<Copies> RootWriter::take_blocks_for_sheets() {
  map_.tree().cover(grid().group_of(root_.page_limit - 1) / lines_per_leaf(grid()));
  size_t all_but_bitmap = 1;
  for (SheetTree* tree : {&map_.tree(), &trays_.tree()}) {
    all_but_bitmap += tree->count_sheets_to_write();
    for (const Copies copies : tree->take_dropped()) free_.release(copies);
  }
  std::vector<Copies> places;
  for (;;) {
    free_.plan();
    const size_t count = all_but_bitmap + free_.tree().count_sheets_to_write();
    if (count == places.size()) return places;
    if (count > places.size()) free_.take_for_sheets(count - places.size(), places);
    for (; count < places.size(); places.pop_back()) free_.release(places.back());
  }
}

RootRef RootWriter::write_root() {
  trays_.carry_mirrors_over();
  const std::vector<Copies> places = take_blocks_for_sheets();
  make_room(root_.end);
  inspect(places);
  Buffer sheets;
  const auto place = [&](ByteSpan sheet) {
    sheets.append(sheet);
    return places.at(sheets.size() / sheet.size() - 1);
  };
  root_.map = map_.write(place);
  root_.trays = trays_.write(place);
  constexpr uint64_t of_trays = trays_feature | mirror_serials_feature;
  root_.features = (root_.features & ~of_trays) | (root_.trays.sheet.is_empty() ? 0 : of_trays);
  free_.write(place);
  ++root_.serial;
  const std::vector<char> sheet = encode_root(root_, grid());
  const RootRef ref{root_.serial, place(sheet), checksum(sheet)};
  write_sheets(places, sheets.span());
  return ref;
}

void RootWriter::write_sheets(const std::vector<Copies>& places, ByteSpan sheets) {
  INVARIANT(sheets.size() == grid().offset_of_block(places.size()));
  std::map<uint32_t, size_t> by_block;
  for (size_t index = 0; index < places.size(); ++index)
    by_block[places[index].first] = by_block[places[index].second] = index;
  Buffer adjacent;
  for (const auto& [block, index] : by_block) {
    adjacent.append(sheets.subspan(grid().offset_of_block(index), grid().page_bytes));
    if (by_block.contains(block + 1)) continue;
    const uint32_t count = grid().blocks_for(adjacent.size());
    overwrite({block + 1 - count, count}, adjacent.span());
    bytes_written_ += adjacent.size();
    adjacent.clear();
  }
}

}  // namespace wharf
