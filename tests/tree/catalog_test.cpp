#include "one_table.h"

namespace wharf::tree {
namespace {

TEST(Catalog, APageOfZerosIsAnEmptyDatabase) {
  MemoryPages pages;
  EXPECT_TRUE(list_tables(pages).empty());
  EXPECT_TRUE(list_hidden(pages).empty());
  EXPECT_EQ(find_table_id(pages, "none"), std::nullopt);
  EXPECT_EQ(find_table(pages, 1), std::nullopt);
  EXPECT_EQ(expect_sound(pages).page_count, first_user_page + 1);
}

TEST(Catalog, TablesAreFoundListedUpdatedAndDropped) {
  MemoryPages pages(512);
  TableRecord second = create_table(pages, std::string(214, 'z'), 1);  // its row is too long for a leaf
  const TableRecord first = create_table(pages, "", 2);
  EXPECT_EQ(create_table(pages, "", 3), first);
  EXPECT_EQ(find_table_id(pages, second.name), second.id);

  EXPECT_EQ(discard_tree(pages, std::exchange(second.root, create_tree(pages))), std::nullopt);
  update_table(pages, second);
  EXPECT_EQ(list_tables(pages), (std::vector{first, second}));

  discard_tree(pages, drop_table(pages, first.id).root);
  EXPECT_EQ(find_table(pages, first.id), std::nullopt);
  EXPECT_EQ(error_of([&] { drop_table(pages, first.id); }), Errc::not_found);
  EXPECT_EQ(error_of([&] { update_table(pages, first); }), Errc::not_found);
  EXPECT_EQ(create_table(pages, "", 3).id, 3);
  expect_sound(pages);
}

TEST(Catalog, AnIdThatIsTakenIsRefused) {
  MemoryPages pages;
  EXPECT_EQ(create_table(pages, "chosen", 1).id, 1);
  EXPECT_EQ(error_of([&] { create_table(pages, "clash", 1); }), Errc::invalid_argument);
}

TEST(Catalog, TheRootPageChangesWithTableRecordsAndNotWithRows) {
  OneTable table;
  remove_hidden(table.pages, add_hidden(table.pages, 0, 1).id);
  table.pages.commit();
  const LogPosition stamp = table.pages.read(root_page).stamp();
  for (uint64_t row = 0; row < 100; ++row) table.put(number_key(row), std::string(3000, 'v'));
  add_hidden(table.pages, create_tree(table.pages), 1);
  table.pages.commit();
  EXPECT_EQ(table.pages.read(root_page).stamp(), stamp);

  update_table(table.pages, table.record);
  table.pages.commit();
  EXPECT_NE(table.pages.read(root_page).stamp(), stamp);
}

TEST(Catalog, LimitsAreEnforced) {
  MemoryPages pages(1024);
  create_table(pages, std::string(limits::table_name_bytes_max, 'n'), limits::tables_max);
  EXPECT_EQ(error_of([&] { create_table(pages, std::string(256, 'n'), 1); }), Errc::limit_exceeded);
  for (uint64_t table = 1; table < limits::tables_max; ++table) {
    create_table(pages, std::to_string(table), table);
    if (table % 100 == 0) pages.commit();
  }
  EXPECT_EQ(error_of([&] { create_table(pages, "one more", UINT64_MAX); }), Errc::limit_exceeded);
  discard_tree(pages, drop_table(pages, 7).root);
  EXPECT_EQ(error_of([&] { create_table(pages, "one more", UINT64_MAX); }), std::nullopt);
  expect_sound(pages);
}

TEST(Catalog, HiddenIdsAreNeverUsedAgain) {
  MemoryPages pages;
  HiddenTree hidden = add_hidden(pages, create_tree(pages), 42);
  hidden.owner = HiddenTree::garbage;
  update_hidden(pages, hidden);
  EXPECT_EQ(list_hidden(pages), std::vector{hidden});
  EXPECT_TRUE(free_hidden_chunk(pages, hidden.id));
  EXPECT_EQ(error_of([&] { reserve_for_hidden(pages, hidden.id, 1); }), Errc::not_found);
  EXPECT_GT(add_hidden(pages, 0, 42).id, hidden.id);
  expect_sound(pages);
}

TEST(Space, TheFileCannotGrowPastItsLimit) {
  OneTable table;
  const auto rest = reserve_run(table.pages, limits::pages_max - page_count(table.pages));
  EXPECT_EQ(error_of([&] { allocate_page(table.pages); }), Errc::limit_exceeded);
  EXPECT_EQ(error_of([&] { reserve_run(table.pages, UINT32_MAX); }), Errc::limit_exceeded);
  unreserve_run(table.pages, rest);
  EXPECT_EQ(page_count(table.pages), rest.first);
}

TEST(Space, NeighbouringFreePagesAreJoined) {
  MemoryPages pages;
  const auto run = allocate_run(pages, 100);
  for (uint32_t page = 0; page < run.count; ++page) free_run(pages, {run.first + page * 37 % run.count, 1});
  EXPECT_EQ(allocate_run(pages, 100), run);
}

}  // namespace
}  // namespace wharf::tree
