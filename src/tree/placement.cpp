#include "tree/placement.h"

namespace wharf::tree {
namespace {

// The cells that stay, from the highest down, each with the dead bytes just above it.
class Stayers {
 public:
  Stayers(Cells& cells, uint32_t body_bytes)
      : cells_(cells.all()), body_bytes_(body_bytes), all_(cells_.size(), cells.memory()) {
    std::pmr::vector<uint32_t> order(cells_.size(), cells.memory());
    uint32_t placed = 0;
    for (uint32_t index = 0; index < cells_.size(); ++index) {
      if (cells[index].offset != 0) order[placed++] = uint32_t{cells[index].offset} << 16 | index;
    }
    std::sort(order.begin(), order.begin() + placed, std::greater());
    for (const uint32_t both : std::span(order).first(placed)) {
      Extent& cell = cells[both & 0xFFFF];
      const uint32_t end = cell.offset + cell.bytes;
      if (end > floor()) {  // only in a damaged node
        cell.offset = 0;
        continue;
      }
      const auto gap_bytes = static_cast<uint16_t>(floor() - end);
      all_[count_++] = {static_cast<uint16_t>(both), gap_bytes, gap_bytes};
      room_max_ = std::max(room_max_, gap_bytes);
    }
  }

  uint32_t floor() const { return count_ == 0 ? body_bytes_ : cells_[all_[count_ - 1].cell].offset; }

  // Puts the cell among them, if a gap has room.
  bool try_fit(Extent& cell) {
    if (cell.bytes > room_max_) return false;
    for (Stayer& stayer : std::span(all_).first(count_)) {
      if (stayer.room < cell.bytes) continue;
      stayer.room -= cell.bytes;
      cell.offset = end_of(stayer) + stayer.room;
      return true;
    }
    room_max_ = cell.bytes - 1;
    return false;
  }

  // Lets the lowest one move. Returns the bytes that are thereby left below the floor.
  uint32_t raise_floor() {
    INVARIANT(count_ > 0);
    const Stayer lowest = all_[--count_];
    Extent& cell = cells_[lowest.cell];
    return lowest.gap_bytes - lowest.room + (try_fit(cell) ? 0 : cell.bytes);
  }

  Extent largest_hole() const {
    Extent hole{};
    for (const Stayer& stayer : std::span(all_).first(count_)) {
      if (stayer.room > hole.bytes) hole = {end_of(stayer), stayer.room};
    }
    return hole;
  }

 private:
  struct Stayer {
    uint16_t cell;
    uint16_t gap_bytes;
    uint16_t room;  // what is left of the gap, which fills from the top
  };

  uint16_t end_of(const Stayer& stayer) const {
    return cells_[stayer.cell].offset + cells_[stayer.cell].bytes;
  }

  std::span<Extent> cells_;
  uint32_t body_bytes_;
  uint32_t count_ = 0;
  uint16_t room_max_ = 0;
  std::pmr::vector<Stayer> all_;
};

}  // namespace

Placement place_cells(Cells& cells, uint32_t pointers_end, uint32_t body_bytes) {
  Stayers stayers(cells, body_bytes);
  uint32_t bytes_below = 0;
  for (Extent& cell : cells.all()) {
    if (cell.offset == 0 && !stayers.try_fit(cell)) bytes_below += cell.bytes;
  }
  while (pointers_end + bytes_below > stayers.floor()) bytes_below += stayers.raise_floor();

  const uint32_t floor = stayers.floor();
  Placement placement{static_cast<uint16_t>(floor), stayers.largest_hole()};
  for (Extent& cell : cells.all()) {
    if (cell.offset < floor) cell.offset = placement.cells_start -= cell.bytes;
  }
  return placement;
}

Extent largest_hole(const Node& node, uint32_t body_bytes, Scratch& scratch) {
  Cells cells(node.count(), scratch);
  for (uint32_t index = 0; index < node.count(); ++index) {
    const CellPointer pointer = node.pointer(index);
    cells[index] = {pointer.offset,
                    static_cast<uint16_t>(rest_bytes(pointer.suffix_bytes) + node.payload(index).size())};
  }
  return Stayers(cells, body_bytes).largest_hole();
}

}  // namespace wharf::tree
