#include "store/changed_groups.h"

#include <set>

#include "base/hooks.h"
#include "store/bundle.h"

namespace wharf {
namespace {

constexpr size_t leaves_per_batch = 64;  // whose reads are asked for at once

class ChangeSearch {
 public:
  ChangeSearch(const MetadataSource& source, const std::function<RootRef()>& newest_root, LogPosition since,
               const VisitGroup& visit)
      : source_(source), grid_(source.grid), newest_root_(newest_root), since_(since), visit_(visit) {}

  // A later root has all that an earlier one had, so the search goes on in that from where it was.
  void run() {
    while (!search_newest_root()) reached("changes.root_replaced");
  }

 private:
  struct Leaf {
    uint64_t number;
    MetadataRef ref;
  };

  bool is_outdated() const { return newest_root_().serial != ref_.serial; }

  // False if blocks that it needed may have been reused.
  bool search_newest_root() {
    ref_ = newest_root_();
    const std::optional<Root> root = read_root(source_.file, grid_, ref_);
    if (!root && !is_outdated()) fail_root_damaged(source_.file.path());
    if (!root) return false;
    const uint64_t leaves = map_leaves(grid_, grid_.group_of(root->page_limit - 1) + 1);
    if (!search_delta_buffers(*root)) return false;
    std::vector<Leaf> batch;
    bool holds = true;
    MetadataTree(source_, root->map).walk([&](MetadataTree::Position position, const MetadataRef& ref) {
      const uint32_t shift = index_bits(grid_) * position.level;
      const uint64_t end = std::min((position.number + 1) << shift, leaves);
      if (end <= next_leaf_ || (ref.is_stored() && LogPosition{ref.most} < since_))
        return MetadataTree::Next::skip;
      if (position.level > 0 && ref.is_stored()) return MetadataTree::Next::descend;
      for (uint64_t leaf = std::max(position.number << shift, next_leaf_); leaf < end && holds; ++leaf) {
        batch.push_back({leaf, ref});
        if (batch.size() == leaves_per_batch) holds = search_leaves(std::exchange(batch, {}));
      }
      return holds ? MetadataTree::Next::skip : MetadataTree::Next::stop;
    });
    return holds && search_leaves(batch);
  }

  // Versions move between a group's delta buffer and its line, so both are searched in the same root.
  bool search_delta_buffers(const Root& root) {
    MetadataTree tree(source_, root.delta_buffers);
    const uint32_t groups = grid_.group_of(root.page_limit - 1) + 1;
    for (uint32_t number = delta_buffer_of(grid_, next_leaf_ * lines_per_leaf(grid_));
         number <= delta_buffer_of(grid_, groups - 1); ++number) {
      const uint64_t leaf = uint64_t{number} * leaves_per_delta_buffer;
      const std::array refs{tree.ref_at({0, leaf}), tree.ref_at({0, leaf + 1})};
      const auto is_old = [&](const MetadataRef& ref) {
        return ref.is_empty() || (ref.is_stored() && LogPosition{ref.most} < since_);
      };
      if (std::ranges::all_of(refs, is_old)) continue;
      const uint32_t first = number * groups_per_delta_buffer(grid_);
      for (const DeltaRun& delta_run : read_delta_buffer(source_.file, grid_, refs).delta_buffer) {
        if (delta_run.newest >= since_ &&
            !search_delta_run(delta_run, first, std::min(groups, first + groups_per_delta_buffer(grid_))))
          return false;
      }
    }
    return true;
  }

  bool search_delta_run(const DeltaRun& delta_run, uint32_t first_group, uint32_t end_group) {
    std::map<uint32_t, uint64_t> changed;
    std::set<uint32_t> damaged_slots;
    const auto note = [&](PageId page, const VersionHeader& header, ByteSpan /*delta*/) {
      if (header.stamp >= since_) changed[grid_.group_of(page)] |= page_bit(grid_.index_of(page));
    };
    if (!delta_run.is_unknown())
      read_delta_run(source_.file, grid_, delta_run, note,
                     [&](uint32_t slot) { damaged_slots.insert(slot); });
    if ((delta_run.is_unknown() || !damaged_slots.empty()) && is_outdated()) return false;
    for (uint32_t group = first_group; group < end_group; ++group) {
      if (!delta_run.has(group)) continue;
      if (delta_run.is_unknown() || damaged_slots.contains(delta_run.slot_of(group))) {
        visit_(group, UINT64_MAX >> (group_pages_max - grid_.group_pages));
      } else if (changed.contains(group)) {
        visit_(group, changed[group]);
      }
    }
    source_.show_progress();
    return true;
  }

  bool search_leaves(const std::vector<Leaf>& leaves) {
    for (const Leaf& leaf : leaves) {
      if (leaf.ref.is_stored()) ask_for({leaf.ref.copies.first, 1});
    }
    std::vector<std::vector<Line>> lines(leaves.size());
    for (size_t index = 0; index < leaves.size(); ++index) {
      const Leaf& leaf = leaves[index];
      if (read_map_leaf(source_.file, grid_, leaf.ref, leaf.number, lines[index]) == SoundCopy::none &&
          is_outdated())
        return false;
    }
    ask_for_bundles(lines);
    for (size_t index = 0; index < leaves.size(); ++index) {
      uint32_t group = leaves[index].number * lines_per_leaf(grid_);
      for (const Line& line : lines[index]) {
        if (const uint64_t pages = changed_in(line, group); pages != 0) visit_(group, pages);
        ++group;
      }
      next_leaf_ = leaves[index].number + 1;
      source_.show_progress();
    }
    return true;
  }

  bool is_new(const Part& part) const { return !part.empty() && part.newest >= since_; }
  bool must_read(const Part& bundle) const { return is_new(bundle) && bundle.page_count() > 1; }

  void ask_for(Extent blocks) const {
    source_.file.start_read(grid_.offset_of_block(blocks.first), grid_.offset_of_block(blocks.count));
  }

  void ask_for_bundles(const std::vector<std::vector<Line>>& leaves) const {
    ExtentSet blocks;
    for (const std::vector<Line>& lines : leaves) {
      for (const Line& line : lines) {
        for (const Part& bundle : line.bundles) {
          if (must_read(bundle)) blocks.add(bundle.place.blocks(grid_));
        }
      }
    }
    for (const Extent extent : blocks.extents()) ask_for(extent);
  }

  uint64_t changed_in(const Line& line, uint32_t group) {
    if (line.lost != 0) return UINT64_MAX >> (group_pages_max - grid_.group_pages);
    uint64_t pages = is_new(line.image) ? line.image.pages : 0;
    for (const Part& bundle : line.bundles) {
      if (is_new(bundle)) pages |= must_read(bundle) ? changed_in(bundle, group) : bundle.pages;
    }
    return pages;
  }

  // A page whose versions fail their seals counts as changed, so it does not matter whether the blocks were reused.
  uint64_t changed_in(const Part& bundle, uint32_t group) {
    bytes_.resize(bundle.place.bytes());
    if (caught([&] { source_.file.read(bundle.place.offset(), bytes_); }, Errc::io)) return bundle.pages;
    uint64_t pages = 0;
    for (const uint32_t index : indexes_of(bundle.pages)) {
      const Versions versions = decode_versions(bytes_, bundle, grid_, grid_.first_page(group) + index);
      if (versions.empty() || versions.back().header.stamp >= since_) pages |= page_bit(index);
    }
    return pages;
  }

  const MetadataSource& source_;
  const Grid& grid_;
  const std::function<RootRef()>& newest_root_;
  LogPosition since_;
  const VisitGroup& visit_;
  RootRef ref_;
  uint64_t next_leaf_ = 0;
  std::vector<char> bytes_;
};

}  // namespace

void for_each_changed_group(const MetadataSource& source, const std::function<RootRef()>& newest_root,
                            LogPosition since, const VisitGroup& visit) {
  ChangeSearch(source, newest_root, since, visit).run();
}

}  // namespace wharf
