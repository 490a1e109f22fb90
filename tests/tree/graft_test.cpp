#include "tree/graft.h"

#include "one_table.h"
#include "tree/builder.h"

namespace wharf::tree {
namespace {

// A table, and a second tree that lies over it.
struct Layered : OneTable {
  Layered(uint32_t page_bytes, const Rows& below, const Rows& above) : OneTable(page_bytes, 1 << 20) {
    for (const auto& [key, value] : below) writer().put(key, value);
    CommitSink sink(pages);
    Builder builder(pages, sink);
    for (const auto& [key, value] : above) builder.add(key, value);
    layer = add_hidden(pages, builder.finish(), 1).root;
    pages.commit();
  }

  std::string first_key_above() {
    Cursor cursor(pages, layer);
    cursor.first();
    return std::string(cursor.key());
  }

  void copy_first_row() {
    const std::string key = first_key_above();
    writer().adopt(key, find(pages, layer, key).value.value());
    Writer(pages, layer).erase(key, ValuePages::keep);
  }

  PageId layer;
};

Rows numbered_rows(uint64_t begin, uint64_t end, char filler) {
  Rows rows;
  for (uint64_t number = begin; number < end; ++number) rows[number_key(number)] = std::string(100, filler);
  return rows;
}

TEST(Graft, AppendsLeavesWithoutChangingThem) {
  Layered table(4096, numbered_rows(0, 1000, 'a'), numbered_rows(1000, 9000, 'b'));
  const Found before = find(table.pages, table.layer, number_key(2000));
  EXPECT_EQ(graft_leaves(table.pages, table.layer, table.record.root, 96), 96);
  table.pages.commit();
  const Found after = find(table.pages, table.record.root, number_key(2000));
  EXPECT_EQ(after.leaf.id(), before.leaf.id());
  EXPECT_EQ(after.leaf.stamp(), before.leaf.stamp());
  expect_sound(table.pages);
}

TEST(Graft, StopsBeforeARowThatIsNotReplaced) {
  Rows above = numbered_rows(100, 3000, 'b');
  above.erase(number_key(1000));
  Layered table(4096, numbered_rows(0, 3000, 'a'), above);
  EXPECT_GT(graft_leaves(table.pages, table.layer, table.record.root, 96), 20);
  EXPECT_EQ(table.get(number_key(900)), std::string(100, 'b'));
  EXPECT_EQ(table.get(number_key(1000)), std::string(100, 'a'));
}

TEST(Graft, MergesAnyTwoTreesAndChangesEachLeafThatStopsCoveringAKey) {
  uint64_t grafted = 0;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::vector<std::string> keys;
    Rows below, above;
    const auto value = [&] { return random.bytes(random.below(random.below(30) == 0 ? 1500 : 60)); };
    for (uint64_t stretch = 1 + random.below(8); stretch > 0; --stretch) {
      const uint64_t below_share = random.below(3), above_share = random.below(4);  // of 2
      for (uint64_t left = random.below(400); left > 0; --left) {
        keys.push_back(number_key(keys.size()) + random.bytes(random.below(seed % 4 == 0 ? 200 : 6)));
        if (random.below(2) < below_share) below[keys.back()] = value();
        if (random.below(2) < above_share) above[keys.back()] = value();
      }
    }
    Layered table(512, below, above);
    for (; !is_empty(table.pages, table.layer); table.pages.commit()) {
      std::vector<PageRef> covers;
      const size_t first = std::ranges::lower_bound(keys, table.first_key_above()) - keys.begin();
      const std::span near = std::span(keys).subspan(first, std::min<size_t>(300, keys.size() - first));
      for (size_t at = 0; at < near.size(); at += 3)
        covers.push_back(find(table.pages, table.record.root, near[at]).leaf);
      const uint32_t leaves = graft_leaves(table.pages, table.layer, table.record.root, 8 + random.below(8));
      if (leaves == 0) {
        table.copy_first_row();
        continue;
      }
      grafted += leaves;
      table.pages.commit();
      for (size_t at = 0; at < near.size(); at += 3) {
        const PageRef& old = covers[at / 3];
        if (find(table.pages, table.record.root, near[at]).leaf.id() == old.id()) continue;
        ASSERT_NE(table.pages.read(old.id()).stamp(), old.stamp());
      }
    }
    above.merge(below);
    ASSERT_EQ(table.rows(), above);
    expect_sound(table.pages);
  }
  EXPECT_GT(grafted, 500);
}

}  // namespace
}  // namespace wharf::tree
