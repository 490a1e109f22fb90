#include "store/audit.h"

#include "base/fail.h"
#include "store/free_space.h"

namespace wharf {
namespace {

class Audit {
 public:
  Audit(const platform::File& file, const Grid& grid, Root root)
      : source_{.file = file, .grid = grid, .mends = false}, root_(std::move(root)) {}

  void run(const RootRef& ref) {
    owned_.add({0, 1});
    own_sheet("the root", ref.copies, [&](Copies copies) {
      return read_root(source_.file, source_.grid, {ref.serial, copies, ref.checksum}).has_value();
    });
    for (const Extent extent : root_.loose) own(extent);
    own_tree("the map", root_.map, read_map_leaf, &Audit::own_parts);
    own_bundles();
    own_tree("the bitmap of free blocks", root_.bitmap, read_bitmap_leaf, &Audit::own_free);
    if (owned_.block_count() != root_.end)
      fail_damaged(root_.end - owned_.block_count(), " blocks have no owner");
    if (bad_copies_ == 0) return;
    fail(
        Errc::corrupt, source_.file.path(), first_bad_copy_,
        bad_copies_ == 1 ? "" : concat(", as are ", bad_copies_ - 1, " more such blocks"),
        ". The other copy is sound, so nothing is lost; check the disk, and compact the database to mend it");
  }

 private:
  [[noreturn]] void fail_damaged(const auto&... cause) const {
    fail(Errc::corrupt, source_.file.path(), cause..., "; salvage the database or restore a backup");
  }

  void own(Extent extent) {
    if (owned_.overlaps(extent) || extent.end() > root_.end)
      fail_damaged("the ", extent.count, " blocks from ", extent.first,
                   " have two owners, or lie past the end");
    owned_.add(extent);
  }

  void own_sheet(const char* of, Copies copies, const std::function<bool(Copies)>& is_sound) {
    if (share_a_sector(source_.grid, copies.first, copies.second))
      fail_damaged("the two copies of ", of, " in block ", copies.first, " share a sector");
    for (const uint32_t block : {copies.first, copies.second}) {
      own({block, 1});
      bool sound = false;
      caught([&] { sound = is_sound({block, block}); }, Errc::io);
      if (!sound && bad_copies_++ == 0)
        first_bad_copy_ = concat("block ", block, ", a copy of part of ", of, ", is damaged");
    }
  }

  template <class Item>
  using ReadLeaf = SoundCopy(const platform::File&, const Grid&, const SheetRef&, uint64_t,
                             std::vector<Item>&);

  template <class Item>
  void own_tree(const char* name, const TreeTop& top, ReadLeaf<Item>* read_leaf,
                void (Audit::*own_item)(uint64_t number, const Item&)) {
    SheetTree(source_, top).walk([&](SheetTree::Position position, const SheetRef& ref) {
      std::vector<SheetRef> refs;
      std::vector<Item> items;
      const auto is_sound = [&](Copies copies) {
        const SheetRef from{copies, ref.digest};
        items.clear();
        return (position.level == 0
                    ? read_leaf(source_.file, source_.grid, from, position.number, items)
                    : read_index_sheet(source_.file, source_.grid, from, refs)) != SoundCopy::none;
      };
      if (ref.is_stored()) own_sheet(name, ref.copies, is_sound);
      if (!is_sound(ref.copies)) fail_damaged("both copies of part of ", name, " are damaged");
      for (size_t index = 0; index < items.size(); ++index)
        (this->*own_item)(position.number * items.size() + index, items[index]);
      return SheetTree::Next::descend;
    });
  }

  void own_free(uint64_t /*number*/, const Extent& extent) { own(extent); }

  void own_parts(uint64_t group, const Line& line) {
    if (line.lost != 0)
      fail_damaged("damage took the map's line for the pages from ", source_.grid.first_page(group));
    if (source_.grid.zone_of(group) != std::exchange(zone_, source_.grid.zone_of(group))) own_bundles();
    own(line.image.place.blocks(source_.grid));
    own(line.past.place.blocks(source_.grid));
    for (const Part& bundle : line.bundles) bundles_.add(bundle.place.blocks(source_.grid));
  }

  // Those of one zone may share blocks.
  void own_bundles() {
    for (const Extent extent : std::exchange(bundles_, {}).extents()) own(extent);
  }

  SheetSource source_;
  Root root_;
  ExtentSet owned_;
  uint32_t zone_ = 0;
  ExtentSet bundles_;
  uint64_t bad_copies_ = 0;
  std::string first_bad_copy_;
};

}  // namespace

void audit_blocks(const platform::File& file, const Grid& grid, const RootRef& ref) {
  std::optional<Root> root = read_root(file, grid, ref);
  if (!root || !root->fits_in(file, grid)) fail_root_damaged(file.path());
  Audit(file, grid, std::move(*root)).run(ref);
}

}  // namespace wharf
