// Changes some of one zone's groups within a step, and then sets their lines in the map.
//
// It never drops what it cannot read. A damaged part stays in its line with all that is older, and what is
// newer goes in one bundle above it. That lasts until a read succeeds, or its bad pages are written whole. What a line
// has no place for stays in the group's delta buffer, so no damage to a line or its parts stops a checkpoint.
//
// Lines that cannot be read stay too. Their bundles may share a block with any other of the zone's, so those
// stay as if they were damaged, and new ones get blocks of their own.
#pragma once

#include <deque>
#include <set>

#include "checkpoint/delta_buffer_writer.h"
#include "checkpoint/group_reader.h"
#include "checkpoint/merge_policy.h"

namespace wharf {

class ZoneWriter {
 public:
  // The versions that `snapshots` see are kept, and each past that none of them needs is dropped. Both it and
  // the step must outlive this.
  ZoneWriter(RootWriter& step, uint32_t zone, const Snapshots& snapshots);

  uint32_t zone() const { return zone_; }
  const ZoneSizes& sizes() const { return sizes_; }  // at the start
  bool has_bundles_from(uint32_t group, uint32_t level) const;
  bool has_past(uint32_t group) const { return !lines_.at(group - first_group_).past.empty(); }

  uint64_t bytes_put_off() const { return put_off_.size() * grid_.offset_of_block(grid_.group_pages); }

  // Each takes a group at most once, with its versions that are newer than all stored ones, and uses those
  // up. Those in its delta buffer go along.

  // Joins them with its bundles of that level and above into one, or rewrites it if the policy says so. With
  // less than full effort, a few rewrites are put off while the disk reads for them.
  void merge(uint32_t group, uint32_t level, GroupVersions& versions, Effort effort = Effort::full);
  // Writes a new image with each page's newest state, and a new past if snapshots see older ones. No other
  // part remains. False if damage prevents that, and the versions were stored in another way.
  bool rewrite(uint32_t group, GroupVersions& versions, uint64_t blanks = 0);
  // From now on, a rewrite that meets a damaged image frees its sound pages' blocks, which may hold erased rows.
  void trim_damaged_images() { trims_images_ = true; }
  bool blank(uint32_t group, uint64_t pages);  // a rewrite that fills those with zeros, if it has any of them

  // Forgets all its pages.
  void drop(uint32_t group);
  // Gives a group that has no pages a sealed image of all of them.
  void place(uint32_t group, const Part& image, Buffer& pages);

  void finish();

 private:
  Line& line_of(uint32_t group);
  bool must_stay(const Part& bundle) const;
  MutableBytes room_for_pages();
  MutableBytes blank_pages();
  MutableBytes page_at(uint32_t index);
  void join(GroupVersions& versions);
  uint64_t mean_added(uint32_t group, const GroupVersions& versions);
  uint32_t take_bundles(uint32_t group, uint32_t from_level, GroupVersions& versions);
  bool take_delta_buffer(uint32_t group, GroupVersions& versions);
  void leave_in_delta_buffer(uint32_t group, GroupVersions& versions);
  bool write_image(uint32_t group, const GroupVersions& versions, uint64_t blanks);
  void trim_image(uint32_t group, GroupVersions& versions);
  Part write_past(uint32_t group, const GroupVersions& past);
  void add_bundle(uint32_t group, uint32_t level, GroupVersions& versions);
  uint64_t checked_bytes(const GroupVersions& versions) const;
  void write_run();
  void rewrite_put_off(size_t left);

  RootWriter& step_;
  const Grid& grid_;
  const Snapshots& snapshots_;
  uint32_t zone_;
  uint32_t first_group_;
  std::vector<Line> lines_;        // one for every group
  std::set<uint32_t> unreadable_;  // the groups whose lines are only blanks in that
  ExtentSet old_blocks_;
  ZoneSizes sizes_;
  uint32_t first_merged_ = UINT32_MAX;
  uint64_t added_bytes_ = 0;
  bool trims_images_ = false;
  Overlay overlay_;
  GroupReader reader_;
  DeltaBufferWriter delta_buffer_;
  std::deque<std::pair<uint32_t, GroupVersions>> put_off_;
  Buffer image_;
  Buffer run_;                   // bundles that are yet to be written
  std::vector<Part*> unplaced_;  // their parts, with places within run_
};

}  // namespace wharf
