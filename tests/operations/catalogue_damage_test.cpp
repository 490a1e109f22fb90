// Every page that all tables need has a mirror.
#include "operations/fixture.h"

namespace wharf::test {
namespace {

// Opens a copy with one bad byte, for each place in the file that has `mark`.
void with_each_damaged(const TempDir& dir, const std::string& mark,
                       const std::function<void(Database&)>& use) {
  const std::string bytes = read_file(dir.file());
  ASSERT_NE(bytes.find(mark), std::string::npos);
  for (size_t at = 0; (at = bytes.find(mark, at + mark.size())) != std::string::npos;) {
    const std::string copy = dir.file(std::to_string(at));
    write_file(copy, bytes);
    overwrite(copy, at, "#");
    Database database = Database::open(copy);
    use(database);
  }
}

TEST(CatalogueDamage, ToALongNameLeavesItsTableDroppable) {
  const TempDir dir;
  const Table table =
      Database::open(dir.file(), {.geometry = {.page_bytes = 512}}).table(std::string(212, 'n'));
  with_each_damaged(dir, std::string(150, 'n'), [&](Database& database) {
    database.update([&](Transaction& txn) { txn.drop_table(table); });
  });
}

TEST(CatalogueDamage, ToTheNamesOfAKilledLargeTransactionSparesOtherTables) {
  const TempDir dir;
  const Rows rows{{"key", "value"}};
  const Options options{.geometry = Geometry::tiny()};
  put_rows(Database::open(dir.file(), options), "sound", rows);
  Database reader = Database::open(dir.file(), {.read_only = true});
  stop_child_at("txn.published", [&] {
    put_rows(Database::open(dir.file(), options), "a name that ends in <new table>",
             numbered_rows(4000, 100));
  }).reset();
  reader.close();
  with_each_damaged(dir, "<new table>", [&](Database& database) {
    Snapshot snapshot = database.snapshot();
    EXPECT_EQ(snapshot.get(snapshot.find_table("sound").value(), "key"), "value");
  });
}

}  // namespace
}  // namespace wharf::test
