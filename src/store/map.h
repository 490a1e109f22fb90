// The map has a line for each group. It is a tree of metadata blocks, whose leaves hold as many lines as fit, in the
// order of their groups. Each line is sealed with its leaf's digest, so a reader fetches and checks one alone.
//
// In a leaf's reference, `most` is the highest stamp in its lines, and `total` the sum of their kept bytes.
#pragma once

#include <optional>

#include "base/buffer.h"
#include "base/fail.h"
#include "store/line.h"
#include "store/metadata_tree.h"

namespace wharf {

inline uint32_t lines_per_leaf(const Grid& grid) {
  return grid.page_bytes / sizeof(Line);
}

inline uint64_t map_leaves(const Grid& grid, uint64_t groups) {
  return (groups + lines_per_leaf(grid) - 1) / lines_per_leaf(grid);
}

// Takes each line from whichever copy has it sound. One that neither has comes back marked as lost, as does
// one that claims more pages than a group has.
SoundCopy read_map_leaf(const platform::File& file, const Grid& grid, const MetadataRef& ref, uint64_t leaf,
                        std::vector<Line>& into);

// One root's map, and the changes that the next root makes to it.
//
// A leaf that the disk cannot read stays as it is, since it may come back. Its lines read as empty, and setting
// one gives the disk's error.
class Map {
 public:
  using Credits = std::array<uint32_t, level_count>;  // see checkpoint/merge_policy.h

  Map(const MetadataSource& source, const TreeTop& top) : source_(source), tree_(source, top) {}

  Line line(uint32_t group) { return leaf_at(group / per_leaf_)[group % per_leaf_]; }
  std::vector<Line> lines_of_zone(uint32_t zone);
  bool is_unreadable(uint32_t group) const { return unreadable_.contains(group / per_leaf_); }  // so far
  void check_readable(uint32_t group) const;
  // It leaves the line's credit as it is, and a line that was lost stays marked.
  void set_line(uint32_t group, Line line);

  Credits credits(uint32_t zone);
  void set_credits(uint32_t zone, const Credits& credits);

  // These two go by the references, so they know of no line that was set since the last `write`.
  // A leaf with nothing as new as the oldest snapshot keeps nothing for it, and is not counted.
  uint64_t kept_bytes(LogPosition oldest_snapshot);
  // The first group from `group` on whose line has kept bytes.
  std::optional<uint32_t> next_keeping(uint32_t group);

  MetadataTree& tree() { return tree_; }
  const MetadataTree& tree() const { return tree_; }
  void move_leaf(uint64_t leaf);  // has it written again as it is
  TreeTop write(const MetadataTree::Place& place);

 private:
  std::vector<Line>& leaf_at(uint64_t leaf);
  void store_line(uint32_t group, const Line& line);
  void note_changed(uint64_t leaf);

  const MetadataSource& source_;
  uint32_t per_leaf_ = lines_per_leaf(source_.grid);
  MetadataTree tree_;
  std::map<uint64_t, std::vector<Line>> unchanged_;  // some leaves that were lately read
  std::map<uint64_t, std::vector<Line>> changed_;
  std::map<uint64_t, Error> unreadable_;
};

// Where one line is.
struct LinePlace {
  MetadataRef leaf;  // if that is empty, so is the line
  uint32_t group = 0;
  uint32_t offset = 0;  // in either copy

  bool has_sealed(const Line& line) const;
};

// Finds lines for a reader. For one thread at a time.
class MapReader {
 public:
  MapReader(const platform::File& file, const Grid& grid) : file_(file), grid_(grid) {}

  LinePlace locate(const TreeTop& map, uint32_t group);
  [[nodiscard]] bool read(const LinePlace& place, Line& line) const;  // false if neither copy has it
  void set_frugal(bool is_frugal) { leaves_.set_frugal(is_frugal); }

 private:
  const platform::File& file_;
  Grid grid_;
  LeafFinder leaves_{file_, grid_};
};

}  // namespace wharf
