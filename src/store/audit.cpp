#include "store/audit.h"

#include "base/fail.h"
#include "store/free_space.h"

namespace wharf {
namespace {

class Audit {
 public:
  Audit(const platform::File& file, const Grid& grid, const std::function<RootRef()>& newest_root)
      : source_{.file = file, .grid = grid, .mends = false}, newest_root_(newest_root) {}

  void run() {
    for (;;) {
      ref_ = newest_root_();
      const std::optional<Error> damage = caught([&] { read_metadata_blocks(); }, Errc::corrupt, Errc::io);
      if (!damage) break;
      if (!is_outdated()) throw Error(*damage);
    }
    count_owners();
  }

  void report_bad_copies() const {
    if (!bad_copies_.empty()) fail_bad_copies();
  }

 private:
  // What a leaf says of blocks.
  struct Leaf {
    MetadataRef ref;
    std::vector<Extent> owned;
    std::map<uint32_t, std::vector<Extent>> bundles;  // by zone, within which they may share blocks
    DeltaBuffer delta_runs;
  };
  using Leaves = std::map<uint64_t, Leaf>;
  using ReadLeaf = SoundCopy (Audit::*)(uint64_t number, Leaf&) const;

  bool is_outdated() const { return newest_root_().serial != ref_.serial; }

  [[noreturn]] void fail_damaged(const auto&... cause) const {
    fail(Errc::corrupt, source_.file.path(), cause..., "; salvage the database or restore a backup");
  }

  [[noreturn]] void fail_bad_copies() const {
    fail(
        Errc::corrupt, source_.file.path(), bad_copies_.front(),
        bad_copies_.size() == 1 ? "" : concat(", as are ", bad_copies_.size() - 1, " more such blocks"),
        ". The other copy is sound, so nothing is lost; check the disk, and compact the database to mend it");
  }

  void read_metadata_blocks() {
    metadata_blocks_.clear();
    leaves_.clear();
    bad_copies_.clear();
    const std::optional<Root> root = read_root(source_.file, source_.grid, ref_);
    if (!root || !root->fits_in(source_.file, source_.grid)) fail_root_damaged(source_.file.path());
    root_ = *root;
    metadata_blocks_.push_back(ref_.copies);
    check_copies("the root", ref_.copies, [&](Copies copies) {
      return read_root(source_.file, source_.grid, {ref_.serial, copies, ref_.checksum}).has_value();
    });
    read_tree("the map", root_.map, &Audit::read_lines, map_leaves_);
    read_tree("a tray", root_.delta_buffers, &Audit::read_delta_runs, delta_buffer_leaves_);
    read_tree("the bitmap of free blocks", root_.bitmap, &Audit::read_bits, bitmap_leaves_);
  }

  bool check_copies(const char* of, Copies copies, const std::function<bool(Copies)>& is_sound) {
    const size_t before = bad_copies_.size();
    for (const uint32_t block : {copies.first, copies.second}) {
      bool sound = false;
      const std::optional<Error> error = caught([&] { sound = is_sound({block, block}); }, Errc::io);
      if (sound) continue;
      bad_copies_.push_back(concat("block ", block, ", a copy of part of ", of, ", is damaged",
                                   error ? concat(" or unreadable (", error->what(), ")") : ""));
      if (is_outdated()) fail_bad_copies();
    }
    if (bad_copies_.size() == before + 2 && !is_sound(copies))
      fail_damaged("both copies of part of ", of, " are damaged");
    return bad_copies_.size() == before;
  }

  void ask_for_leaves(std::span<const MetadataRef> refs, uint64_t number, const Leaves& known) const {
    ExtentSet blocks;
    for (const MetadataRef& ref : refs) {
      const auto leaf = known.find(number++);
      if (!ref.is_stored() || (leaf != known.end() && leaf->second.ref.digest == ref.digest)) continue;
      for (const uint32_t block : {ref.copies.first, ref.copies.second}) blocks.add({block, 1});
    }
    for (const Extent row : blocks.extents())
      source_.file.start_read(source_.grid.offset_of_block(row.first),
                              source_.grid.offset_of_block(row.count));
  }

  void read_tree(const char* name, const TreeTop& top, ReadLeaf read_leaf, Leaves& known) {
    MetadataTree(source_, top).walk([&](MetadataTree::Position position, const MetadataRef& ref) {
      if (!ref.is_stored()) fail_damaged("damage took both copies of part of ", name);
      metadata_blocks_.push_back(ref.copies);
      if (position.level > 0) {
        std::vector<MetadataRef> refs;
        check_copies(name, ref.copies, [&](Copies copies) {
          return read_index_block(source_.file, source_.grid, {copies, ref.digest}, refs) != SoundCopy::none;
        });
        if (position.level == 1) ask_for_leaves(refs, position.number * refs.size(), known);
        return MetadataTree::Next::descend;
      }
      Leaf& leaf = known[position.number];
      leaves_.push_back(&leaf);
      if (leaf.ref.copies == ref.copies && leaf.ref.digest == ref.digest) return MetadataTree::Next::skip;
      leaf.ref = {};
      bool both_sound = check_copies(name, ref.copies, [&](Copies copies) {
        Leaf read{{copies, ref.digest}, {}, {}, {}};
        if ((this->*read_leaf)(position.number, read) == SoundCopy::none) return false;
        leaf = std::move(read);
        leaf.ref = {};
        return true;
      });
      for (const DeltaRun& delta_run : leaf.delta_runs) both_sound &= check_delta_run(delta_run);
      if (both_sound) leaf.ref = ref;
      return MetadataTree::Next::skip;
    });
  }

  bool check_delta_run(const DeltaRun& delta_run) {
    for (const Extent blocks : delta_run.extents(source_.grid)) {
      if (!root_.has_inside(blocks)) fail_damaged("part of a tray lies past the end");
    }
    return check_copies("a tray", delta_run.copies, [&](Copies copies) {
      DeltaRunRef tried = delta_run;
      tried.copies = copies;
      bool is_whole = true;
      read_delta_run(
          source_.file, source_.grid, tried, [](auto&&...) {}, [&](uint32_t /*slot*/) { is_whole = false; });
      return is_whole;
    });
  }

  SoundCopy read_delta_runs(uint64_t /*number*/, Leaf& leaf) const {
    const SoundCopy sound = read_delta_buffer_leaf(source_.file, source_.grid, leaf.ref, leaf.delta_runs);
    for (const DeltaRun& delta_run : leaf.delta_runs)
      std::ranges::copy(delta_run.extents(source_.grid), std::back_inserter(leaf.owned));
    return sound;
  }

  SoundCopy read_bits(uint64_t number, Leaf& leaf) const {
    return read_bitmap_leaf(source_.file, source_.grid, leaf.ref, number, leaf.owned);
  }

  SoundCopy read_lines(uint64_t number, Leaf& leaf) const {
    const Grid& grid = source_.grid;
    std::vector<Line> lines;
    const SoundCopy sound = read_map_leaf(source_.file, grid, leaf.ref, number, lines);
    for (size_t index = 0; index < lines.size() && sound != SoundCopy::none; ++index) {
      const Line& line = lines[index];
      const uint32_t group = number * lines.size() + index;
      if (line.lost != 0)
        fail_damaged("damage took the map's line for the pages from ", grid.first_page(group));
      for (const Part* part : {&line.image, &line.past}) {
        if (part->place.bytes() != 0) leaf.owned.push_back(part->place.blocks(grid));
      }
      for (const Part& bundle : line.bundles) {
        if (bundle.place.bytes() != 0) leaf.bundles[grid.zone_of(group)].push_back(bundle.place.blocks(grid));
      }
    }
    return sound;
  }

  void count_owners() const {
    ExtentSet owned;
    const auto own = [&](Extent extent) {
      if (owned.overlaps(extent) || extent.end() > root_.end)
        fail_damaged("the ", extent.count, " blocks from ", extent.first,
                     " have two owners, or lie past the end");
      owned.add(extent);
    };
    own({0, 1});
    std::ranges::for_each(root_.loose, own);
    for (const Copies copies : metadata_blocks_) {
      if (share_a_sector(source_.grid, copies.first, copies.second))
        fail_damaged("block ", copies.first, " shares a sector with its copy");
      own({copies.first, 1});
      own({copies.second, 1});
    }
    std::map<uint32_t, ExtentSet> bundles;
    for (const Leaf* leaf : leaves_) {
      std::ranges::for_each(leaf->owned, own);
      for (const auto& [zone, extents] : leaf->bundles) {
        for (const Extent extent : extents) bundles[zone].add(extent);
      }
    }
    for (const auto& [zone, blocks] : bundles) std::ranges::for_each(blocks.extents(), own);
    if (owned.block_count() != root_.end)
      fail_damaged(root_.end - owned.block_count(), " blocks have no owner");
  }

  MetadataSource source_;
  const std::function<RootRef()>& newest_root_;
  Leaves map_leaves_;  // of any root so far
  Leaves bitmap_leaves_;
  Leaves delta_buffer_leaves_;

  RootRef ref_;
  Root root_;
  std::vector<Copies> metadata_blocks_;
  std::vector<const Leaf*> leaves_;
  std::vector<std::string> bad_copies_;
};

}  // namespace

void audit_blocks(const platform::File& file, const Grid& grid, const std::function<RootRef()>& newest_root) {
  Audit audit(file, grid, newest_root);
  audit.run();
  audit.report_bad_copies();
}

void audit_owners(const platform::File& file, const Grid& grid, const std::function<RootRef()>& newest_root) {
  Audit(file, grid, newest_root).run();
}

}  // namespace wharf
