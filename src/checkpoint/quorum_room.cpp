#include "checkpoint/quorum_room.h"

#include <algorithm>
#include <bit>

#include "checkpoint/headroom.h"
#include "checkpoint/reserve.h"
#include "log/second_copy.h"
#include "shared/node.h"
#include "store/root.h"

namespace wharf {
namespace {

constexpr uint64_t standbys_segments = 6;  // whole ones, which its log may be unable to give back
constexpr uint64_t overhead_share =
    16;  // of new blocks: for maps, metadata blocks, the reserve, and growing ahead

}  // namespace

// A group that has been begun has its room on every host, unless the database is smaller than that. An erase may have as much
// more as a full standby can take from its reserve.
bool is_past_quorums_room(const Region& region, PageId id, bool is_for_erase) {
  const uint64_t pages_max = region->node.quorum_pages_max.get();
  if (pages_max == 0 || id < pages_max || !awaits_relay(region)) return false;
  const Grid grid = grid_of(region);
  if (is_for_erase && id - pages_max < std::min<uint64_t>(pages_max, grid.first_page(paused_writers - 1)))
    return false;
  const PageId wanted = region->checkpoint.room.pages_wanted.load();
  return wanted < grid.group_pages ? id >= wanted : grid.group_of(id) >= groups_below(grid, wanted);
}

PageId pages_that_fit(const Region& region, const FileSet& files, PageId before) {
  const uint64_t free = files.main().disk_room();
  if (free == UINT64_MAX) return UINT32_MAX;
  const Grid grid = grid_of(region);
  const PageId covered = pages_covered(region->checkpoint.room);
  const uint64_t log_bytes = files.side().log().status().allocated;
  const uint64_t all = free + files.main().status().allocated + log_bytes;
  const uint64_t segment = uint64_t{log_copies} * region.header().segment_bytes;
  const uint64_t for_log = std::min(std::max(all / 2, log_bytes + segment), standbys_segments * segment);
  const uint64_t taken =
      grid.offset_of_block(blocks_needed(region, Reserve::whole)) + headroom_bytes(region) + for_log;
  const uint64_t blocks = (all - std::min(all, taken)) / grid.page_bytes;
  if (blocks == 0) return std::min(covered, before);
  // It is rounded, so that a busy disk seldom changes the answer.
  const uint64_t step = std::max<uint64_t>(std::bit_floor(blocks / overhead_share), 1);
  return std::min<uint64_t>(covered + (blocks - blocks / overhead_share) / step * step, UINT32_MAX);
}

void check_quorum_has_room(const Region& region, std::span<const PageId> created, bool is_for_erase) {
  if (!created.empty() && is_past_quorums_room(region, std::ranges::max(created), is_for_erase)) {
    region->node.quorum_refusals.add(1);
    fail<QuorumLacksSpace>(
        Errc::no_space, region.path(),
        "cannot grow, since too few of its quorum's hosts have room; free some disk space on them");
  }
}

}  // namespace wharf
