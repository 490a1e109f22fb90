// What changes and reads cost: in space, in changed bytes, in pages read and in heap allocations.
#include <cstdlib>

#include "one_table.h"
#include "tree/lookahead.h"

namespace {
uint64_t allocations = 0;
}

// Counts every allocation in this test program.
[[gnu::noinline]] void* operator new(size_t size, std::align_val_t alignment) {
  ++allocations;
  void* memory = nullptr;
  const size_t unit = std::max(static_cast<size_t>(alignment), sizeof(void*));
  if (posix_memalign(&memory, unit, size) != 0) throw std::bad_alloc();
  return memory;
}
[[gnu::noinline]] void* operator new(size_t size) {
  return operator new (size, std::align_val_t{alignof(std::max_align_t)});
}
[[gnu::noinline]] void operator delete(void* memory) noexcept {
  std::free(memory);
}
void operator delete(void* memory, size_t /*size*/) noexcept {
  operator delete(memory);
}
void operator delete(void* memory, std::align_val_t /*alignment*/) noexcept {
  operator delete(memory);
}
void operator delete(void* memory, size_t /*size*/, std::align_val_t /*alignment*/) noexcept {
  operator delete(memory);
}

namespace wharf::tree {
namespace {

constexpr uint64_t rows = 20'000;

template <class KeyOf>
double fill_after(size_t value_bytes, const KeyOf& key_of) {
  OneTable table;
  const std::string value(value_bytes, 'v');
  for (uint64_t row = 0; row < rows; ++row) table.put(key_of(row), value);
  return table.leaf_fill();
}

TEST(TreeFill, AscendingContainersGoSeventeenToALeaf) {
  OneTable table;
  for (uint64_t row = 0; row < rows; ++row)
    table.put(container_key(159'000'000 + row), std::string(220, 'v'));
  const TreeSummary tree = table.summary();
  EXPECT_LE(tree.leaf_pages, rows / 17 + 2);
  EXPECT_LE(tree.branch_pages, tree.leaf_pages / 300 + 2);
}

TEST(TreeFill, DescendingKeysFillTheirLeaves) {
  EXPECT_GT(fill_after(100, [](uint64_t row) { return number_key(rows - row); }), 0.95);
}

TEST(TreeFill, SeveralAscendingSeriesFillTheirLeaves) {
  EXPECT_GT(fill_after(100, [](uint64_t row) { return number_key(row % 7) + number_key(row); }), 0.95);
}

TEST(TreeFill, NearlyAscendingKeysFillTheirLeaves) {
  for (const uint64_t disorder_rows : {3, 10, 30, 60}) {
    Random random(disorder_rows);
    const auto key_of = [&](uint64_t row) {
      return number_key(row * 1000 + random.below(disorder_rows * 1000)) + number_key(row);
    };
    EXPECT_GT(fill_after(120, key_of), 0.9) << disorder_rows;
  }
}

TEST(TreeFill, SoDoShortRunsOfKeysThatComeLate) {
  for (const size_t value_bytes : {8, 120}) {
    for (const uint64_t run_rows : {5, 10}) {
      for (const uint64_t disorder_runs : {3, 8}) {
        const auto key_of = [&](uint64_t row) {
          const uint64_t run = row / run_rows;
          return number_key(run * 1000 + Random(run).below(disorder_runs * 1000)) + number_key(row);
        };
        EXPECT_GT(fill_after(value_bytes, key_of), 0.9)
            << value_bytes << " " << run_rows << " " << disorder_runs;
      }
    }
  }
}

template <class KeyOf>
uint64_t bytes_changed_by_a_put(const KeyOf& key_of) {
  OneTable table;
  Random random(1);
  for (uint64_t row = 0; row < rows; ++row) table.put(key_of(row), random.bytes(120));
  return table.pages.counts.changed_bytes / rows;
}

TEST(TreeFill, RowsThatStayInTheirLeafAreNotWrittenAgain) {
  Random random(2);
  const auto late_key = [&](uint64_t row) {
    return number_key(row * 1000 + random.below(10'000)) + number_key(row);
  };
  EXPECT_LT(bytes_changed_by_a_put(late_key), 220);
  EXPECT_LT(bytes_changed_by_a_put([&](uint64_t) { return random.bytes(16); }), 550);
}

TEST(TreeFill, RandomKeysFillThreeQuarters) {
  Random random(1);
  EXPECT_GT(fill_after(100, [&](uint64_t) { return random.bytes(16); }), 0.75);
}

// Replaces every row three times over, and returns the file's size over the live bytes.
template <class KeyOf, class SizeOf>
double size_after_turnover(uint64_t live_rows, bool oldest_first, const KeyOf& key_of,
                           const SizeOf& size_of) {
  OneTable table;
  Random random(7);
  std::vector<std::string> keys(live_rows);
  for (uint64_t row = 0; row < 4 * live_rows; ++row) {
    std::string& key = keys[row < live_rows || oldest_first ? row % live_rows : random.below(live_rows)];
    if (row >= live_rows) table.erase(key);
    key = key_of(row);
    table.put(key, std::string(size_of(), 'v'));
  }
  const TreeSummary tree = table.summary();
  return 4096.0 * page_count(table.pages) / static_cast<double>(tree.key_bytes + tree.value_bytes);
}

TEST(TreeTurnover, TheFileStaysWithinOneAndAHalfTimesTheLiveBytes) {
  Random random(1);
  const auto random_key = [&](uint64_t) { return random.bytes(16); };
  const auto small = [] { return 220; };
  EXPECT_LT(size_after_turnover(10'000, true, container_key, small), 1.1);
  EXPECT_LT(size_after_turnover(10'000, false, container_key, small), 1.5);
  EXPECT_LT(size_after_turnover(10'000, false, random_key, small), 1.5);
  EXPECT_LT(size_after_turnover(2000, false, random_key, [] { return 1000; }), 1.5);
  EXPECT_LT(size_after_turnover(2000, false, random_key, [] { return 4096; }), 1.1);
  EXPECT_LT(
      size_after_turnover(2000, false, random_key, [&] { return random.below(16 << random.below(14)); }),
      1.5);
}

class TreeCost : public testing::Test, public OneTable {
 protected:
  TreeCost() {
    for (uint64_t row = 0; row < 8000; ++row) put(container_key(2 * row), value);
    pages.counts = {};
  }

  std::string value = Random(1).bytes(220);
};

TEST_F(TreeCost, AnOverwriteChangesOnlyTheWordsThatDiffer) {
  ++value[0];
  put(container_key(500), value);
  EXPECT_EQ(pages.counts.edited, 1);
  EXPECT_EQ(pages.counts.changed_bytes, 8);
}

TEST_F(TreeCost, AChangeThatChangesNothingEditsNothing) {
  put(container_key(500), value);
  erase(container_key(501));
  writer().erase_range(container_key(501), container_key(502));
  pages.commit();
  EXPECT_EQ(pages.counts.edited, 0);
}

TEST_F(TreeCost, ARowTakesAnErasedOnesPlaceWithoutCompaction) {
  erase(container_key(510));
  put(container_key(513), Random(2).bytes(220));
  EXPECT_EQ(pages.counts.edited, 2);
  EXPECT_LT(pages.counts.changed_bytes, 600);
}

TEST_F(TreeCost, NoPageIsEditedInVain) {
  Random random(3);
  for (int change = 0; change < 20'000; ++change) {
    const std::string key = container_key(random.below(16'000));
    change < 10'000 ? put(key, random.bytes(random.below(400))) : erase(key);
  }
  EXPECT_EQ(pages.counts.edited_in_vain, 0);
}

TEST_F(TreeCost, SortedPutsReadEachNodeOnce) {
  const TreeSummary tree = summary();
  pages.counts = {};
  Writer sorted = writer();
  ++value[0];
  for (uint64_t row = 0; row < 8000; ++row) sorted.put(container_key(2 * row), value);
  EXPECT_EQ(pages.counts.reads, tree.leaf_pages + tree.branch_pages);
}

TEST_F(TreeCost, ScansPrefetchAndShortWalksDoNot) {
  const uint64_t leaves = summary().leaf_pages;
  Cursor cursor(pages, record.root);
  cursor.seek(container_key(100));
  for (int row = 0; row < 20; ++row) cursor.next();
  EXPECT_EQ(pages.counts.prefetched, 0);
  for (const bool forward : {true, false}) {
    pages.counts = {};
    forward ? cursor.first() : cursor.last();
    while (forward ? cursor.next() : cursor.previous()) {
    }
    EXPECT_GT(pages.counts.prefetched, leaves * 95 / 100);
    EXPECT_LE(pages.counts.prefetched, leaves);
  }
}

TEST_F(TreeCost, ErasingARangeReadsFewOfItsLeaves) {
  const uint64_t leaves = summary().leaf_pages;
  pages.counts = {};
  while (writer().erase_range("", std::nullopt)) pages.commit();
  EXPECT_LT(pages.counts.reads, leaves / 2);
  pages.commit();
  EXPECT_EQ(summary().rows, 0);
}

TEST_F(TreeCost, ReadsAndPutsWithoutASplitAllocateNothing) {
  const std::array keys{container_key(510), container_key(514), container_key(518), container_key(511)};
  const std::string longer(600, 'x');
  writer().erase(keys[0]);  // the fake allocates at a page's first edit
  const uint64_t before = allocations;
  writer().erase(keys[1]);
  writer().erase(keys[2]);
  writer().put(keys[3], longer);  // needs a compaction
  const bool found = find(pages, record.root, keys[3]).value.has_value();
  Cursor cursor(pages, record.root);
  uint64_t walked = 0;
  for (cursor.seek(keys[0]); cursor.valid(); cursor.next()) ++walked;
  EXPECT_EQ(allocations, before);
  EXPECT_EQ(pages.pages_edited(), 1);
  EXPECT_TRUE(found);
  EXPECT_EQ(walked, 8000 - 255 - 2);
}

TEST(Lookahead, LeavesOnlyTheFirstDescentToWaitForTheDiskAndAsksForNothingInMemory) {
  OneTable table(512);
  for (uint64_t row = 0; row < rows; ++row) table.put(number_key(row), std::string(100, 'v'));
  std::vector<std::string> keys;
  for (uint64_t row = 0; row < rows; row += 17) keys.push_back(number_key(row));
  const auto get_all = [&] {
    table.pages.counts = {};
    Lookahead ahead;
    for (auto key = keys.begin(); key != keys.end(); ++key) {
      ahead.before_key(table.pages, table.record.root, key, keys.end(), std::identity());
      EXPECT_TRUE(table.get(*key));
    }
  };
  get_all();
  EXPECT_EQ(table.pages.counts.prefetched, 0);
  const uint64_t depth = table.pages.counts.reads / keys.size();

  for (PageId id = 0; id < rows; ++id) table.pages.on_disk.insert(id);
  get_all();
  EXPECT_EQ(table.pages.counts.waits, depth);
  EXPECT_LT(table.pages.counts.prefetched, 2 * keys.size());
}

}  // namespace
}  // namespace wharf::tree
