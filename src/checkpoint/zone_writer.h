// Changes some of one zone's groups within a piece, and then writes the zone's new map.
#pragma once

#include "checkpoint/merge_policy.h"
#include "checkpoint/piece.h"
#include "store/bundle.h"

namespace wharf {

class ZoneWriter {
 public:
  // The versions that `snapshots` see are kept. Both it and the piece must outlive this.
  ZoneWriter(Piece& piece, uint32_t zone, const Snapshots& snapshots);

  uint32_t zone() const { return zone_; }
  const ZoneSizes& sizes() const { return sizes_; }  // at the start
  bool has_bundles_from(uint32_t group, uint32_t level) const;

  // Each takes a group at most once, with its versions that are newer than all stored ones, and uses those
  // up.

  // Joins them with its bundles of that level and above into one, or rewrites it if the policy says so.
  void merge(uint32_t group, uint32_t level, GroupVersions& versions);
  // Writes a new image, with the oldest version of each page that is kept. Any later ones make a bundle.
  void rewrite(uint32_t group, GroupVersions& versions);

  void finish();

 private:
  struct BundleSizes {
    uint64_t all = 0;
    uint64_t kept = 0;   // that a rewrite would not absorb
    uint64_t pages = 0;  // a bit for each
  };

  Line& line_of(uint32_t group) { return lines_.at(group - first_group_); }
  void take_bundles(uint32_t group, uint32_t from_level, GroupVersions& versions);
  BundleSizes measure(const Line& line, const GroupVersions& versions) const;
  void write_image(uint32_t group, GroupVersions& versions);
  void add_bundle(uint32_t group, uint32_t level, GroupVersions& versions);
  void write_run();
  ByteSpan read_part(const Part& part);

  Piece& piece_;
  const Grid& grid_;
  const Snapshots& snapshots_;
  uint32_t zone_;
  uint32_t first_group_;
  std::vector<Line> lines_;  // one for every group
  ExtentSet old_blocks_;
  ZoneSizes sizes_;
  Overlay overlay_;
  Buffer read_;
  Buffer image_;
  Buffer run_;                   // bundles that are yet to be written
  std::vector<Part*> unplaced_;  // their parts, with places within run_
};

}  // namespace wharf
