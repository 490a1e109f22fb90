// Pages can change with no entry in the index: a checkpoint places them, or an onlooker skips some of the log.
#include "api/fixture.h"
#include "base/fail.h"

namespace wharf::test {
namespace {

// Whether a transaction that read a table as empty, and then outlived its snapshot, commits after two loads of that table.
bool commits_over_a_reload(const std::filesystem::path& path, uint64_t row_count) {
  Options options;
  options.timeout = patience;
  options.retained_bytes_max = 1 << 20;
  Database database = Database::open(path, options);
  const Table table = database.table("t"), hot = database.table("hot"), notes = database.table("notes");
  const auto overwrite_others = [&](char fill) {
    for (uint64_t first = 0; first < 2000; first += 100) {
      database.update([&](Transaction& transaction) {
        for (uint64_t n = first; n < first + 100; ++n)
          transaction.put(hot, key_of(n), std::string(1000, fill));
      });
    }
    database.checkpoint();
  };
  const auto load = [&](uint64_t count) {
    BulkLoader loader = database.bulk_load(table);
    for (uint64_t n = 0; n < count; ++n) loader.append(key_of(n), std::string(1900, 'v'));
    database.checkpoint();
    loader.commit();
  };
  const auto empty = [&] {
    database.update([&](Transaction& transaction) { transaction.erase(table, Range{}); });
  };

  overwrite_others('a');
  load(row_count + 2);
  empty();
  database.checkpoint();
  Transaction slow = database.begin();
  EXPECT_FALSE(slow.scan(table).first());
  slow.put(notes, "t", "is empty");
  overwrite_others('b');
  overwrite_others('c');
  load(2);
  empty();
  load(row_count);
  return !caught([&] { slow.commit(); }, Errc::conflict, Errc::snapshot_expired);
}

using ForgottenLog = TinyApi;

// The new root must land on the old one's page, at the end of a group. One size of load in 64 does that, such as 443.
TEST_F(ForgottenLog, ARootThatWasPlacedOverAnEmptyOneIsAConflict) {
  for (uint64_t leaves = 440; leaves < 448; ++leaves) {
    const std::filesystem::path other = std::string(path()) + ".other";
    EXPECT_FALSE(commits_over_a_reload(other, 2 * leaves)) << leaves << " leaves";
    std::filesystem::remove(other);
  }
}

}  // namespace
}  // namespace wharf::test
