#include "checkpoint/doubtful_blocks.h"

#include "base/hooks.h"
#include "checkpoint/reserve.h"
#include "store/root.h"

namespace wharf {
namespace {

bool is_announced(const Region& region, Extent blocks) {
  return region.count_live(&Slot::pages, [&](uint64_t announced) { return announced == blocks.pack(); }) != 0;
}

}  // namespace

Extent doubtful_blocks(const Region& region) {
  return Extent::unpack(region->checkpoint.doubt.load().value);
}

bool is_truncate(Extent blocks) {
  return blocks.end() == UINT32_MAX;
}

// A doubt that could not be settled must not keep a full disk from getting space back. Its blocks are left to the next
// allocation.
bool try_give_up(const Region& region, Extent blocks) {
  Atomic<uint64_t>& allocated = region->checkpoint.room.blocks_allocated;
  const Pair last = region->checkpoint.doubt.load();
  if (const Extent doubt = Extent::unpack(last.value); doubt.count != 0) {
    if (doubt != blocks && is_announced(region, doubt)) return false;
    lower<uint64_t>(allocated, doubt.first);
  }
  if (!region->checkpoint.doubt.compare_exchange(last, {last.key + 1, blocks.pack()})) return false;
  return blocks_needed(region) <= blocks.first;
}

Extent settle_doubt(const Region& region, const FileSet& files) {
  const Pair seen = region->checkpoint.doubt.load();
  const Extent doubt = Extent::unpack(seen.value);
  if (doubt.count == 0 || is_announced(region, doubt)) return doubt;
  reached("room.settles_doubt");
  Atomic<uint64_t>& allocated = region->checkpoint.room.blocks_allocated;
  const auto clear = [&] {
    region->checkpoint.doubt.compare_exchange(seen, {seen.key + 1, Extent{doubt.first, 0}.pack()});
  };
  if (is_truncate(doubt) || blocks_needed(region) <= doubt.first) {
    lower<uint64_t>(allocated, doubt.first);
    clear();
    lower<uint64_t>(allocated, doubt.first);  // for a grower that came between the two
  } else {
    region.errors().attempt("checkpoint.reserve", [&] {
      const Grid grid = grid_of(region);
      files.main().allocate(grid.offset_of_block(doubt.first), grid.offset_of_block(doubt.count));
      sync_allocation(region, files);
      clear();
    });
  }
  return doubtful_blocks(region);
}

bool is_being_shortened(const Region& region) {
  return region.count_live(&Slot::pages,
                           [](uint64_t announced) { return is_truncate(Extent::unpack(announced)); }) != 0;
}

}  // namespace wharf
