// What a sweep merges and rewrites as it passes. This is all policy: any answers give a right file.
//
// A zone's bundles of one level are a *run*. A sweep writes one level in each zone, and what it writes there
// takes in the runs of that level and above. Bundles slow every reader, so they are held to a share of what a
// rewrite would cost, whatever snapshots are open.
#pragma once

#include "store/delta_buffers.h"
#include "store/line.h"

namespace wharf {

// A line's last level is left for a closing sweep, and for a group whose bundle below it is damaged and has to stay.
inline constexpr uint32_t run_count = level_count - 1;

// Rewrites make readers quicker and the file shorter, but commits do not need them. So they get the time that is left.
enum class Effort {
  full,
  brisk,    // the sweep has fallen behind: it does as much, but reads ahead, and so may write in short bursts
  hurried,  // commits are being delayed by milliseconds: bundles may also take a larger share
  least,    // the last handle is closing: they are not merged either, but go in the last level
};

struct ZoneSizes {
  std::array<uint64_t, level_count> run_bytes{};
  uint64_t rewrite_cost = 0;  // of all its groups
  uint32_t groups = 0;        // that have pages
};

// The size of an image of `pages`, and part of that of the past, which a rewrite copies too.
uint64_t rewrite_cost(const Grid& grid, uint64_t pages, const Part& past);
ZoneSizes measure_zone(std::span<const Line> lines, const Grid& grid);
// Whether its runs outgrow their share, if each group adds so many bytes. Waiting for the next sweep to see
// that would let them reach a whole sweep more.
bool is_crowded(const ZoneSizes& zone, uint64_t added_per_group, Effort effort = Effort::full);

// While a level is unused, that. Then all runs gain credit alike, and the first whose credit reaches its size
// is merged with the newer ones: so a run is copied only once the newer ones have cost as much. `noise` keeps
// zones of one size from all making their large merges in one sweep.
uint32_t choose_level(const ZoneSizes& zone, std::array<uint32_t, level_count>& credits, uint64_t noise,
                      Effort effort = Effort::full);

// A zone's changes go in its delta buffer if they are few for the leaves of the map that they would change. Small files and
// short sweeps gain too little from that to be worth a slower read.
bool may_use_delta_buffers(const Grid& grid, PageId page_limit, uint64_t changed_pages);
uint64_t sparse_bytes_max(const Grid& grid, uint32_t leaves);
// Whether its groups' versions should go to their lines now.
bool is_full(const DeltaBuffer& delta_buffer, uint32_t number, const Grid& grid, PageId page_limit);
// Returns how many of its delta runs stay as they are. The others are merged with the new one. It sets their credits.
size_t choose_delta_runs(DeltaBuffer& delta_buffer, uint64_t added_bytes, const Grid& grid, uint64_t noise);

// Each counts the bundle that would be written now.
struct GroupSizes {
  uint64_t rewrite_cost = 0;
  uint64_t bundle_bytes = 0;
  uint64_t spent_bytes = 0;    // on bundles since its image
  uint64_t longest_bytes = 0;  // of one page's versions before its last, which only snapshots keep apart
};

bool should_rewrite(const GroupSizes& group, uint32_t level, bool crowded, Effort effort = Effort::full);

}  // namespace wharf
