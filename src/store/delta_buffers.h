// Delta buffers hold the changes that have not gone into their groups' lines: those that are too sparse to be worth a leaf of the
// map each, and those that damage keeps out. They are newer than all that the line has, and older than the log.
//
// A delta buffer covers as many groups as a block has bytes. It lists a few delta runs (store/delta_run.h), oldest first, each with a bit
// for every group whose versions in it still count. Whoever moves a group's versions into its line clears its bits in the
// same root, so no delta run is ever changed.
//
// A delta run with no stamp is a *mirror*. It has no changes, only whole copies of pages as their lines have them, for readers
// who find those damaged (checkpoint/mirrors.h). Mirrors come first in the list. One that had fallen behind its line would
// bring back old pages, so a mirror counts only in the root whose serial it bears. Each writer gives its root's serial to
// those that it has kept up. Any other has *lapsed*, as when the writer could not read its leaf.
//
// The list lies in two leaves of a tree of metadata blocks. The second is empty as a rule, and is there so that the list can go on
// while the first cannot be read. In a leaf's reference, `most` is the highest stamp in its delta runs, and `total` has a bit for
// each 64th of the groups, which is set if they have changes for any. That bounds what its loss can cost.
#pragma once

#include "base/fail.h"
#include "store/delta_run.h"
#include "store/metadata_tree.h"

namespace wharf {

inline uint32_t groups_per_delta_buffer(const Grid& grid) {
  return grid.page_bytes;
}

inline uint32_t delta_buffer_of(const Grid& grid, uint32_t group) {
  return group >> std::countr_zero(groups_per_delta_buffer(grid));
}

inline constexpr uint32_t leaves_per_delta_buffer = 2;

inline uint32_t delta_runs_per_leaf(const Grid& grid) {
  return grid.page_bytes / (sizeof(DeltaRunRef) + groups_per_delta_buffer(grid) / 8);
}

struct DeltaRun : DeltaRunRef {
  std::vector<uint64_t> groups;  // the bits

  // It stands for all that a leaf lists, of which neither copy is sound.
  bool is_unknown() const { return slots == 0; }
  bool is_mirror() const { return newest == no_position; }
  bool has_lapsed(uint64_t root_serial) const {
    return is_mirror() && serial != static_cast<uint32_t>(root_serial);
  }
  // The group is one of its delta buffer's.
  bool has(uint32_t group) const { return (groups[group / 64 & (groups.size() - 1)] >> group % 64 & 1) != 0; }
  void add(uint32_t group) { groups[group / 64 & (groups.size() - 1)] |= uint64_t{1} << group % 64; }
  void remove(uint32_t group) { groups[group / 64 & (groups.size() - 1)] &= ~(uint64_t{1} << group % 64); }
  std::array<Extent, 2> extents(const Grid& grid) const {
    return {{{copies.first, blocks(grid)}, {copies.second, blocks(grid)}}};
  }
};
using DeltaBuffer = std::vector<DeltaRun>;

bool has_group(const DeltaBuffer& delta_buffer, uint32_t group);

// Appends the leaf's delta runs. One that makes no sense counts as damaged.
SoundCopy read_delta_buffer_leaf(const platform::File& file, const Grid& grid, const MetadataRef& ref,
                                 DeltaBuffer& into);

// A leaf that is damaged or unreadable gives one unknown delta run.
struct DeltaBufferAsRead {
  DeltaBuffer delta_buffer;
  std::array<SoundCopy, leaves_per_delta_buffer> sound{};
  std::optional<Error> unreadable;
};
DeltaBufferAsRead read_delta_buffer(const platform::File& file, const Grid& grid,
                                    const std::array<MetadataRef, leaves_per_delta_buffer>& refs);

// One root's delta buffers, and the changes that the next root makes to them. A leaf with no sound copy stays as it is.
class DeltaBuffers {
 public:
  DeltaBuffers(const MetadataSource& source, const TreeTop& top, uint64_t serial, PageId page_limit,
               std::function<void(Extent)> release)
      : source_(source),
        tree_(source, top),
        serial_(serial),
        page_limit_(page_limit),
        release_(std::move(release)) {}

  const DeltaBuffer& at(uint32_t number);
  bool has(uint32_t group) { return has_group(at(delta_buffer_of(source_.grid, group)), group); }
  bool has_changes(uint32_t group);
  bool has_mirror(uint32_t group);
  std::optional<uint32_t> next_group(uint32_t from);  // that it has changes for, in the same delta buffer

  // Call it before adding to the list. Nothing can follow a second leaf whose copies both have wrong bytes, so that is
  // marked as lost for good. So are all leaves that a lost metadata block led to.
  void get_past_loss(uint32_t number);
  size_t delta_runs_max(uint32_t number);

  // These two release the blocks of each delta run that is left out, or has no group left. They fail with Errc::io if that
  // would change an unknown one, or the list would be too long.
  void forget(uint32_t group);
  void set(uint32_t number, DeltaBuffer delta_buffer);

  MetadataTree& tree() { return tree_; }
  const MetadataTree& tree() const { return tree_; }
  void move_leaf(uint64_t leaf);  // has it written again as it is
  void carry_mirrors_over();      // to the next root. Call it once, after the last change
  TreeTop write(const MetadataTree::Place& place);

 private:
  DeltaBufferAsRead& load(uint32_t number);
  std::span<const DeltaRun> delta_runs_in(uint64_t leaf);
  void note_changed(uint32_t number);
  void give_up_second_leaf(uint32_t number);
  [[noreturn]] void fail_damaged(uint32_t number) const;

  const MetadataSource& source_;
  MetadataTree tree_;
  uint64_t serial_;    // of the last root
  PageId page_limit_;  // the same
  std::function<void(Extent)> release_;
  std::map<uint32_t, DeltaBufferAsRead> delta_buffers_;  // that have been read
};

}  // namespace wharf
