#include "tree/builder.h"

#include "one_table.h"

namespace wharf::tree {
namespace {

// A load into the table, beside a writer that takes pages between its reservations if `busy`.
class Load final : PageSink {
 public:
  explicit Load(OneTable& table, bool busy = false)
      : table_(table),
        busy_(busy),
        hidden_id_(add_hidden(table.pages, 0, 1).id),
        builder_(table.pages, *this) {
    table.pages.commit();
  }

  Builder& builder() { return builder_; }
  uint64_t hidden_id() const { return hidden_id_; }

  void publish() {
    const PageId root = builder_.finish();
    expect_sound(table_.pages);
    spend_hidden(table_.pages, hidden_id_, unused_.count > 0 ? std::vector{unused_} : std::vector<Run>());
    discard_tree(table_.pages, std::exchange(table_.record.root, root));
    update_table(table_.pages, table_.record);
    table_.pages.commit();
  }

 private:
  Run take(uint32_t wanted) override {
    if (unused_.count == 0) {
      if (busy_) add_hidden(table_.pages, create_tree(table_.pages), 2);
      unused_ = reserve_for_hidden(table_.pages, hidden_id_, 16 + page_count(table_.pages) / 2);
      table_.pages.commit();
    }
    const Run run{unused_.first, std::min(wanted, unused_.count)};
    unused_ = {run.first + run.count, unused_.count - run.count};
    return run;
  }
  void write(PageId id, ByteSpan body) override { table_.pages.write(id, body); }

  OneTable& table_;
  bool busy_;
  uint64_t hidden_id_;
  Run unused_;
  Builder builder_;
};

TEST(Builder, FillsEveryPageAndGivesBackTheRest) {
  constexpr uint64_t rows = 200'000;
  OneTable table;
  Load load(table);
  const std::string value(220, 'v');
  for (uint64_t row = 0; row < rows; ++row) load.builder().add(container_key(159'000'000 + row), value);
  load.publish();
  const TreeSummary tree = table.summary();
  EXPECT_EQ(tree.rows, rows);
  EXPECT_EQ(tree.leaf_pages, (rows + 16) / 17);
  EXPECT_LE(tree.branch_pages, tree.leaf_pages / 300 + 2);
  EXPECT_EQ(expect_sound(table.pages).free_pages, 1);  // the table's first root
}

TEST(Builder, MakesASoundTreeOfEveryNumberOfRows) {
  Rows rows;
  Random random(1);
  for (int count = 0; count < 200; ++count) {
    OneTable table(512, 24);
    Load load(table, count % 2 == 0);
    for (const auto& [key, value] : rows) load.builder().add(key, value);
    load.publish();
    ASSERT_EQ(table.rows(), rows);
    expect_sound(table.pages);
    // Keys share much with a neighbour and little with the rest, which makes long separators.
    rows[number_key(count / 5) + std::string(200, 'k') + number_key(count).back()] =
        random.bytes(random.below(40));
  }
}

TEST(Builder, ItsTreeCanBeChangedAndFreedLikeAnyOther) {
  for (const uint32_t page_bytes : {512, 4096, 16384}) {
    OneTable table(page_bytes);
    Random random(page_bytes);
    Rows rows;
    while (rows.size() < 2000) {
      rows[random.bytes(random.below(30))] =
          random.bytes(random.below(page_bytes * 8 >> random.below(12) | 1));
    }
    Load load(table, true);
    for (const auto& [key, value] : rows) load.builder().add(key, value);
    load.publish();
    for (auto& [key, value] : rows) {
      value += random.bytes(random.below(page_bytes / 4));
      table.put(key, value);
    }
    ASSERT_EQ(table.rows(), rows);
    const PageId root = drop_table(table.pages, table.record.id).root;
    for (bool done = false; !done; table.pages.commit()) done = destroy_chunk(table.pages, root);
    expect_sound(table.pages);
  }
}

TEST(Builder, RefusesABadRowAndGoesOn) {
  OneTable table;
  Load load(table);
  load.builder().add("", "first");
  load.builder().add("b", "second");
  EXPECT_EQ(error_of([&] { load.builder().add("b", ""); }), Errc::invalid_argument);
  EXPECT_EQ(error_of([&] { load.builder().add("a", ""); }), Errc::invalid_argument);
  EXPECT_EQ(error_of([&] { load.builder().add(std::string(2001, 'c'), ""); }), Errc::limit_exceeded);
  load.builder().add("c", "third");
  load.publish();
  EXPECT_EQ(table.rows(), (Rows{{"", "first"}, {"b", "second"}, {"c", "third"}}));
}

TEST(Builder, AnAbandonedLoadIsFreedInOneSmallCommitAndItsPagesAreUsedAgain) {
  OneTable table(1024, 16);
  Load load(table, true);
  const std::string value(400, 'v');
  for (uint64_t row = 0; row < 20'000; ++row) load.builder().add(number_key(row), value);
  const uint64_t reserved = expect_sound(table.pages).reserved_pages;
  EXPECT_TRUE(free_hidden_chunk(table.pages, load.hidden_id()));
  table.pages.commit();
  EXPECT_GE(expect_sound(table.pages).free_pages, reserved);

  const uint32_t pages_before = page_count(table.pages);
  for (uint64_t row = 0; row < 20'000; ++row) table.put(number_key(row), value);
  EXPECT_LT(page_count(table.pages), pages_before + 200);
}

}  // namespace
}  // namespace wharf::tree
