// The root, the map and the free blocks, without a log or pages.
#include <gtest/gtest.h>

#include <set>

#include "api/fixture.h"
#include "store/audit.h"
#include "store/changed_groups.h"
#include "store/root_writer.h"
#include "support/random.h"

namespace wharf::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// Only metadata blocks reach the file, so it can stand for a very large one.
class MetadataWriter final : public RootWriter {
 public:
  using RootWriter::RootWriter;

  void overwrite(Extent blocks, ByteSpan bytes) override {
    written.push_back(blocks);
    if (finishing) file().write(grid().offset_of_block(blocks.first), bytes);
  }
  void note_damage() override { ++damaged_reads; }

  bool finishing = false;
  int damaged_reads = 0;
  std::vector<Extent> written;
};

class MetadataBlocks : public testing::Test {
 protected:
  Root root() const {
    return ref_.serial == 0 ? Root{{.end = 1, .page_limit = 3}, {}} : read_root(file_, grid_, ref_).value();
  }

  // Returns the blocks of metadata blocks that it wrote.
  uint64_t publish(const std::function<void(MetadataWriter&)>& change) {
    const Root last = root();
    MetadataWriter writer(file_, grid_, last, ref_.copies);
    const ExtentSet was_free(writer.free_extents());
    change(writer);
    const size_t parts = writer.written.size();
    writer.finishing = true;
    ref_ = writer.write_root();
    file_.truncate(grid_.offset_of_block(writer.root().end));
    ExtentSet hit(writer.written);
    for (const Extent extent : was_free.extents()) hit.remove(extent);
    EXPECT_FALSE(hit.overlaps({0, last.end})) << "it wrote over the last root's blocks";
    return ExtentSet(std::span(writer.written).subspan(parts)).block_count();
  }

  // Gives the group an image of that many blocks, or none.
  void rewrite(MetadataWriter& writer, uint32_t group, uint32_t blocks) {
    if (const Part old = writer.map().line(group).image; !old.empty())
      writer.release(old.place.blocks(grid_));
    Buffer bytes;
    bytes.extend(grid_.offset_of_block(blocks));
    Line line;
    if (blocks != 0) line.image = {.pages = 1, .place = writer.write(bytes), .digest = random_.next()};
    writer.map().set_line(group, line);
    digests_[group] = line.image.digest;
  }

  void fill(uint32_t groups, uint32_t blocks) {
    publish([&](MetadataWriter& writer) {
      for (uint32_t group = 0; group < groups; ++group) rewrite(writer, group, blocks);
    });
  }

  // Leaves a hole after each group that stays.
  void drop_every_other(uint32_t groups) {
    publish([&](MetadataWriter& writer) {
      for (uint32_t group = 0; group < groups; group += 2) rewrite(writer, group, 0);
    });
  }

  std::optional<Line> read_line(uint32_t group) {
    Line line;
    if (!reader_.read(reader_.locate(root().map, group), line)) return std::nullopt;
    return line;
  }

  void expect_every_line() {
    MapReader fresh(file_, grid_);
    const TreeTop map = root().map;
    for (const auto& [group, digest] : digests_) {
      for (MapReader* reader : {&reader_, &fresh}) {
        Line line;
        ASSERT_TRUE(reader->read(reader->locate(map, group), line)) << group;
        ASSERT_EQ(line.image.digest, digest) << group;
      }
    }
  }

  std::vector<Copies> every_metadata_block() const {
    std::vector<Copies> metadata_blocks{ref_.copies};
    const MetadataSource source{file_, grid_};
    for (const TreeTop& top : {root().map, root().bitmap}) {
      MetadataTree(source, top).walk([&](MetadataTree::Position, const MetadataRef& ref) {
        metadata_blocks.push_back(ref.copies);
        return MetadataTree::Next::descend;
      });
    }
    return metadata_blocks;
  }

  void flip(uint32_t block, size_t offset) const {
    char byte = 0;
    file_.read(grid_.offset_of_block(block) + offset, mutable_bytes_of(byte));
    byte ^= 1;
    file_.write(grid_.offset_of_block(block) + offset, bytes_of(byte));
  }

  void change_root(const std::function<void(MutableBytes)>& change) {
    std::vector<char> metadata_block = encode_root(root(), grid_);
    change(metadata_block);
    file_.write(grid_.offset_of_block(ref_.copies.first), metadata_block);
    ref_.checksum = checksum(metadata_block);
  }

  void audit() const {
    audit_blocks(file_, grid_, [&] { return ref_; });
  }
  Copies leaf_of(uint32_t group) { return reader_.locate(root().map, group).leaf.copies; }

  const Grid grid_{512, 256 << 10};  // groups of 64 pages, and trees that soon have several levels
  platform::File file_ = platform::File::anonymous("sheets");
  RootRef ref_;
  MapReader reader_{file_, grid_};
  Random random_{1};
  std::map<uint32_t, uint64_t> digests_;
};

TEST_F(MetadataBlocks, EveryBlockKeepsOneOwnerAndEveryLineIsFound) {
  fill(2000, 40);
  bool had_bitmap = false;
  for (int round = 0; round < 150; ++round) {
    publish([&](MetadataWriter& writer) {
      if (random_.one_in(4)) writer.turn_tight();
      if (random_.one_in(8)) writer.pack_low();
      if (random_.one_in(8)) writer.move_metadata_blocks(random_.below(writer.root().end));
      std::set<uint32_t> groups;
      for (uint64_t count = random_.below(100); count > 0; --count)
        groups.insert(random_.below(2000 + 50 * round));
      for (const uint32_t group : groups) rewrite(writer, group, random_.one_in(3) ? 0 : random_.below(65));
    });
    ASSERT_NO_THROW(audit()) << round;
    had_bitmap |= root().bitmap.height > 1;
  }
  expect_every_line();
  EXPECT_TRUE(had_bitmap);
}

TEST_F(MetadataBlocks, OneChangedLineCostsOnePathInALargeAndFragmentedFile) {
  fill(20'000, 8);
  drop_every_other(20'000);
  const uint64_t paths = path_metadata_blocks(grid_, map_leaves(grid_, 20'000)) +
                         path_metadata_blocks(grid_, root().end / blocks_per_leaf(grid_) + 1);
  uint64_t blocks = 0;
  for (uint32_t group = 1; group < 20'000; group += 200)
    blocks += publish([&](MetadataWriter& writer) { rewrite(writer, group, 8); });
  EXPECT_LT(blocks / 100, 3 * (1 + paths));
  audit();
}

TEST_F(MetadataBlocks, HolesInTheBitmapAreUsedBeforeTheFileGrows) {
  fill(2000, 64);
  drop_every_other(2000);
  const uint32_t end = root().end;
  ASSERT_TRUE(root().bitmap.metadata_block.is_stored());
  for (uint32_t group = 0; group < 1800; group += 2)
    publish([&](MetadataWriter& writer) { rewrite(writer, group, 64); });
  EXPECT_LE(root().end, end);
}

TEST_F(MetadataBlocks, TightWritersStayWithinTheirReserve) {
  fill(3000, 64);
  const uint64_t metadata_blocks = metadata_blocks_max(grid_, 3000, root().end, 1);
  const uint64_t limit = root().end + 2 * 64 + metadata_blocks;
  for (int round = 0; round < 3000; ++round) {
    const uint64_t blocks = publish([&](MetadataWriter& writer) {
      writer.turn_tight();
      rewrite(writer, random_.below(3000), 64);
    });
    ASSERT_LE(blocks, metadata_blocks);
    ASSERT_LE(root().end, limit) << round;
  }
}

TEST_F(MetadataBlocks, PackingLowMovesEveryMetadataBlockDownAndLowersTheEnd) {
  fill(3000, 64);
  drop_every_other(3000);
  publish([&](MetadataWriter& writer) {
    for (uint32_t group = 11; group < 3000; group += 2) rewrite(writer, group, 0);
  });
  for (int round = 0; round < 3; ++round) {
    publish([&](MetadataWriter& writer) {
      writer.pack_low();
      writer.move_metadata_blocks(10 * 64);
    });
  }
  EXPECT_EQ(root().end, 1 + 10 * 64);
  audit();
  expect_every_line();
}

TEST_F(MetadataBlocks, DamageToAnyOneCopyLosesNothingAndIsReported) {
  fill(100, 64);
  drop_every_other(100);
  const std::vector<Extent> free = MetadataWriter(file_, grid_, root(), ref_.copies).free_extents();
  ASSERT_TRUE(root().bitmap.metadata_block.is_stored());
  for (const Copies copies : every_metadata_block()) {
    EXPECT_NE(copies.first / 8, copies.second / 8);
    for (const uint32_t block : {copies.first, copies.second}) {
      const size_t offset = random_.below(grid_.page_bytes);
      flip(block, offset);
      expect_every_line();
      EXPECT_EQ(MetadataWriter(file_, grid_, root(), ref_.copies).free_extents(), free);
      EXPECT_THAT([&] { audit(); }, ThrowsMessage<Error>(HasSubstr("nothing is lost")));
      flip(block, offset);
    }
  }
}

TEST_F(MetadataBlocks, AWriterMendsABadCopyThatItMeets) {
  fill(100, 4);
  flip(leaf_of(50).first, 20);
  flip(root().map.metadata_block.copies.first, 20);
  publish([&](MetadataWriter& writer) {
    writer.map().line(50);
    EXPECT_EQ(writer.damaged_reads, 2);
  });
  audit();
  expect_every_line();
}

TEST_F(MetadataBlocks, MendingReplacesEveryBadCopy) {
  fill(100, 64);
  drop_every_other(100);
  for (const Copies copies : every_metadata_block())
    flip(random_.one_in(2) ? copies.first : copies.second, 20);
  publish([&](MetadataWriter& writer) { writer.mend_metadata_blocks(); });
  audit();
  expect_every_line();
}

TEST_F(MetadataBlocks, AnAuditGoesOnWithANewerRootAndReadsNoLeafTwice) {
  fill(100, 4);
  const RootRef old = ref_;
  const Copies replaced = leaf_of(99);
  publish([&](MetadataWriter& writer) { rewrite(writer, 99, 4); });
  flip(replaced.first, 20);
  int calls = 0;
  EXPECT_NO_THROW(audit_blocks(file_, grid_, [&] {
    if (++calls == 2) flip(leaf_of(0).second, 20);
    return calls == 1 ? old : ref_;
  }));
  EXPECT_GT(calls, 2);
}

TEST_F(MetadataBlocks, EachLineIsTakenFromTheCopyThatHasIt) {
  fill(2, 4);
  flip(leaf_of(0).first, 20);
  flip(leaf_of(0).second, sizeof(Line) + 20);
  publish([&](MetadataWriter& writer) { writer.map().line(0); });
  audit();
  expect_every_line();
}

TEST_F(MetadataBlocks, ALineThatBothCopiesLostStaysMarkedAndKeepsItsBlocks) {
  fill(2, 4);
  const Extent blocks = read_line(0).value().image.place.blocks(grid_);
  flip(leaf_of(0).first, 20);
  flip(leaf_of(0).second, 20);
  EXPECT_FALSE(read_line(0));
  for (const uint32_t group : {1, 0, 0}) {
    publish([&](MetadataWriter& writer) {
      rewrite(writer, group, 4);
      EXPECT_FALSE(ExtentSet(writer.free_extents()).overlaps(blocks));
    });
    EXPECT_THAT([&] { audit(); }, ThrowsMessage<Error>(HasSubstr("damage took the map's line")));
  }
  expect_every_line();
}

TEST_F(MetadataBlocks, TheSearchForChangesPassesOverNothingThatWasLost) {
  const uint32_t far_group = lines_per_leaf(grid_) << index_bits(grid_);  // under another metadata block
  const auto found = [&] {
    std::set<uint32_t> groups;
    for_each_changed_group(
        {file_, grid_}, [&] { return ref_; }, LogPosition{1},
        [&](uint32_t group, uint64_t) { groups.insert(group); });
    return groups;
  };
  publish([&](MetadataWriter& writer) {
    for (const uint32_t group : {0U, 1U, far_group, far_group + lines_per_leaf(grid_)})
      rewrite(writer, group, 1);
    writer.root().page_limit = grid_.first_page(far_group + 2 * lines_per_leaf(grid_));
  });
  EXPECT_THAT(found(), testing::IsEmpty());

  for (const uint32_t block : {leaf_of(0).first, leaf_of(0).second}) flip(block, 20);
  publish([&](MetadataWriter& writer) { rewrite(writer, 1, 1); });
  EXPECT_THAT(found(), testing::ElementsAre(0));

  const MetadataSource source{file_, grid_};
  const Copies index = MetadataTree(source, root().map).ref_at({1, 1}).copies;
  for (const uint32_t block : {index.first, index.second}) flip(block, 20);
  publish([&](MetadataWriter& writer) {
    writer.map().line(far_group);
    writer.map().tree().change({1, 1});
  });
  EXPECT_TRUE(found().contains(far_group));
}

TEST_F(MetadataBlocks, ALinePassesOnlyInItsOwnPlaceInItsOwnLeaf) {
  fill(2, 4);
  const Line line = read_line(0).value();
  EXPECT_TRUE(reader_.locate(root().map, 0).has_sealed(line));
  EXPECT_FALSE(reader_.locate(root().map, 1).has_sealed(line));
  publish([&](MetadataWriter& writer) { rewrite(writer, 1, 4); });
  EXPECT_FALSE(reader_.locate(root().map, 0).has_sealed(line));
}

TEST_F(MetadataBlocks, AnUnknownFeatureIsRefusedAndIsNotDamage) {
  fill(1, 1);
  change_root([](MutableBytes metadata_block) {
    std::ranges::fill(metadata_block.subspan(offsetof(RootHeader, horizon)), '\xFF');
    store(&metadata_block[offsetof(RootHeader, features)], uint64_t{1} << 40);
  });
  EXPECT_THAT([&] { root(); }, FailsWith(Errc::incompatible));
  EXPECT_THAT([&] { root(); }, ThrowsMessage<Error>(HasSubstr("feature 40")));
}

TEST_F(MetadataBlocks, ARootsSpareBytesMustBeZero) {
  for (const size_t offset : {offsetof(RootHeader, reserved), size_t{grid_.page_bytes - 1}}) {
    ref_ = {};
    fill(1, 1);
    change_root([&](MutableBytes metadata_block) { metadata_block[offset] = 1; });
    EXPECT_FALSE(read_root(file_, grid_, ref_));
  }
}

}  // namespace
}  // namespace wharf::test
