// Big jobs done in small commits, with every page owned at each commit.
#include "one_table.h"
#include "tree/value_pages.h"

namespace wharf::tree {
namespace {

constexpr uint32_t small_commit = 16;

// Leaves the free list full of single pages, so that a value cannot have consecutive ones.
void fragment(OneTable& table, uint64_t holes) {
  const std::string page(table.pages.body_bytes(), 'p');
  for (uint64_t row = 0; row < 2 * holes; ++row) table.put("hole" + number_key(row), page);
  for (uint64_t row = 0; row < holes; ++row) table.erase("hole" + number_key(2 * row));
}

void fill(OneTable& table, uint64_t rows, uint64_t value_bytes_max) {
  Random random(rows);
  for (uint64_t row = 0; row < rows; ++row) {
    table.put(number_key(random.below(rows * 4)), random.bytes(random.below(value_bytes_max)));
  }
}

TEST(LargeValue, OfEverySizeAroundAPageComesBackWhole) {
  OneTable table(512);
  Random random(1);
  for (const size_t key_bytes : {size_t{0}, size_t{20}, size_t{key_bytes_max(table.pages.body_bytes())}}) {
    const std::string key(key_bytes, 'k');
    for (size_t size = 0; size < 1600; ++size) {
      const std::string value = random.bytes(size);
      table.put(key, value);
      ASSERT_EQ(table.get(key), value);
    }
  }
  EXPECT_LT(pages_in_use(table.pages), 25);
}

TEST(LargeValue, BuiltInPiecesGetsConsecutivePages) {
  OneTable table(1024, small_commit);
  const std::string value = Random(1).bytes(3'000'001);
  table.put_in_pieces("big", value);
  EXPECT_EQ(table.get("big"), value);
  EXPECT_EQ(table.summary().value_pages, value.size() / table.pages.body_bytes());
}

TEST(LargeValue, FillsHolesAndIsFreedByEditingAFewPages) {
  OneTable table(512, 24);
  fragment(table, 1000);
  const uint32_t pages_before = page_count(table.pages);
  const uint64_t in_use_before = pages_in_use(table.pages);
  for (const bool overwrite : {true, false}) {
    const std::string value = Random(1).bytes(400'000);
    table.put_in_pieces("big", value);
    EXPECT_EQ(table.get("big"), value);
    EXPECT_EQ(page_count(table.pages), pages_before);
    expect_sound(table.pages);

    table.pages.counts = {};
    overwrite ? table.put("big", "") : table.erase("big");
    EXPECT_LE(table.pages.counts.edited, 4);
    EXPECT_LE(table.pages.counts.reads, 16);
    EXPECT_LE(pages_in_use(table.pages), in_use_before + 1);
  }
}

TEST(LargeValue, StaysNearlyConsecutiveAsValuesOfManySizesTurnOver) {
  OneTable table(1024);
  Random random(1);
  for (int change = 0; change < 1500; ++change) {
    const std::string value(2000 + random.below(100'000), 'v');  // drawn first, on any processor
    table.put(number_key(random.below(150)), value);
  }
  uint64_t runs = 0;
  Cursor cursor(table.pages, table.record.root);
  for (cursor.first(); cursor.valid(); cursor.next()) {
    walk_value(table.pages, cursor.value(), [&](auto /*run*/) { ++runs; });
  }
  EXPECT_LT(runs, 2 * table.summary().rows);
}

TEST(LargeValue, RewrittenInTheSamePagesStillChangesItsLeaf) {
  OneTable table;
  const size_t size = 2 * table.pages.body_bytes();
  table.put("key", std::string(size, 'a'));
  const LogPosition before = table.pages.read(table.record.root).stamp();
  table.put("key", std::string(size, 'b'));
  EXPECT_NE(table.pages.read(table.record.root).stamp(), before);
}

TEST(LargeValue, MovesBetweenTreesWithoutBeingCopied) {
  OneTable source(1024, small_commit);
  const PageId target = create_table(source.pages, "target", 2).root;
  source.pages.commit();
  Rows moved;
  for (const std::string& key : {std::string("big"), std::string(450, 'k')}) {
    const std::string value = Random(1).bytes(500'400);
    source.put_in_pieces(key, value, true);
    source.pages.counts = {};
    {
      Writer from = source.writer();
      Writer(source.pages, target).adopt(key, from.find(key).value_or(Value{}));
      from.erase(key, ValuePages::keep);
    }
    source.pages.commit();
    EXPECT_LE(source.pages.counts.edited, 5);
    EXPECT_TRUE(find(source.pages, target, key).value.value_or(Value{}).flag);
    moved[key] = value;
    expect_sound(source.pages);
  }
  EXPECT_EQ(rows_of(source.pages, target), moved);
  EXPECT_TRUE(source.rows().empty());
}

TEST(RowLimits, AreEnforcedBeforeAnythingChanges) {
  OneTable table;
  table.put(std::string(2000, 'k'), "fits");
  EXPECT_EQ(error_of([&] { table.put(std::string(2001, 'k'), ""); }), Errc::limit_exceeded);
  EXPECT_EQ(error_of([&] { check_row_size(table.pages, 0, limits::value_bytes_max); }), std::nullopt);
  EXPECT_EQ(error_of([&] { check_row_size(table.pages, 0, limits::value_bytes_max + 1); }),
            Errc::limit_exceeded);
  EXPECT_EQ(table.pages.pages_edited(), 0);
}

TEST(RangeErase, GoesOnFromWhereItStopped) {
  OneTable table(1024, small_commit);
  fill(table, 3000, 2500);
  Rows model = table.rows();
  const std::string end = number_key(11'000);
  int chunks = 0;
  for (std::optional<std::string> from = number_key(1000); from; ++chunks) {
    const std::optional<std::string> stopped = table.writer().erase_range(*from, end);
    table.pages.commit();
    model.erase(model.lower_bound(*from), model.lower_bound(stopped.value_or(end)));
    if (chunks % 10 == 0 || !stopped) {
      ASSERT_EQ(table.rows(), model);
      expect_sound(table.pages);
    }
    from = stopped;
  }
  EXPECT_GT(chunks, 20);
}

// Returns the number of chunks.
int drop_in_chunks(OneTable& table) {
  const uint64_t id = discard_tree(table.pages, drop_table(table.pages, table.record.id).root).value_or(0);
  table.pages.commit();
  int chunks = 0;
  for (bool done = false; !done; ++chunks) {
    done = free_hidden_chunk(table.pages, id);
    table.pages.commit();
    const MemoryPages::Counts counts = table.pages.counts;
    expect_sound(table.pages);
    table.pages.counts = counts;
  }
  EXPECT_TRUE(list_hidden(table.pages).empty());
  EXPECT_EQ(pages_in_use(table.pages), first_allocated_page + 3);  // the catalogue's roots
  return chunks;
}

TEST(Destroy, FreesEveryPageInChunks) {
  OneTable table(512, 24);
  fragment(table, 300);
  fill(table, 8000, 1500);
  EXPECT_GT(drop_in_chunks(table), 10);
}

TEST(Destroy, ReadsNoLeafOfATreeWithoutLargeValues) {
  OneTable table(1024, small_commit);
  fill(table, 10'000, 200);
  const uint64_t leaves = table.summary().leaf_pages;
  const CheckReport before = expect_sound(table.pages);
  for (PageId id = first_allocated_page; id < before.page_count; ++id) {
    if (id > table.record.root + 2 && load<NodeHeader>(table.pages.body_to_damage(id)).level == 0 &&
        load<PageKind>(table.pages.body_to_damage(id)) == PageKind::node) {
      store(table.pages.body_to_damage(id), PageKind::retired);  // reading it would now fail
    }
  }
  drop_table(table.pages, table.record.id);
  table.pages.commit();
  table.pages.counts = {};
  for (bool done = false; !done; table.pages.commit()) done = destroy_chunk(table.pages, table.record.root);
  EXPECT_LT(table.pages.counts.edited, leaves / 10);
  EXPECT_EQ(pages_in_use(table.pages), first_allocated_page + 2);
}

}  // namespace
}  // namespace wharf::tree
