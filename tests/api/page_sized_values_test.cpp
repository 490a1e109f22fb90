// Values that take one page of their own, as SQLite's pages do.
#include "api/fixture.h"

namespace wharf::test {
namespace {

using PageSizedValues = Api;

TEST_F(PageSizedValues, ASmallChangeIsLoggedSmallAndStillConflicts) {
  Rows pages = numbered_rows(20, 4096);
  load(pages);
  Database other = Database::open(path());
  Transaction stale = other.begin();
  stale.put(table_, "copy", stale.get(table_, key_of(7)).value());
  const uint64_t before = db().stats().backlog_bytes;
  db().update([&](Transaction& writer) {
    pages = rows_of(writer, table_);
    for (auto& [key, value] : pages) ++value[100];
    put_all(writer, table_, pages);
  });
  EXPECT_LT(db().stats().backlog_bytes - before, 4 * 4096);
  EXPECT_EQ(rows(), pages);
  EXPECT_THAT([&] { stale.commit(); }, FailsWith(Errc::conflict));
}

}  // namespace
}  // namespace wharf::test
