// Gets that copy only parts of their pages (src/read/skimmer.h).
#include <fstream>
#include <thread>

#include "fixture.h"
#include "platform/instrumented/hooks.h"

namespace wharf::test {
namespace {

class Skimming : public Api {
 protected:
  Skimming() : Api({.geometry = {.cache_pages = 8}}) {
    load(rows_);
    db().checkpoint();
    instrumented::always_choose("reader.map");
  }

  // Each handle is new, so it has cached nothing. A leaf's turn comes too seldom for it to be kept.
  Snapshot new_reader() { return Database::open(path(), options_).snapshot(); }
  void expect_rows(Snapshot snapshot, const Rows& rows) {
    for (uint64_t row = 0; row < row_count; ++row) {
      const std::string key = key_of(row * 41 % row_count);
      ASSERT_EQ(snapshot.get(table_, key), rows.at(key));
    }
  }
  void change_some_rows() {
    Rows changed;
    for (uint64_t row = 0; row < row_count; row += 100) {
      ++rows_[key_of(row)].back();
      changed[key_of(row)] = rows_[key_of(row)];
    }
    load(changed);
  }

  static constexpr uint64_t row_count = 20'000;
  Rows rows_ = numbered_rows(row_count, 200);
};

TEST_F(Skimming, ReadersUseEachOthersChecksumSets) {
  expect_rows(new_reader(), rows_);
  const uint64_t stored = times_reached("checksum_sets.before_store"),
                 used = times_reached("checksum_sets.used");
  expect_rows(new_reader(), rows_);
  EXPECT_GT(times_reached("checksum_sets.used"), used + 100);
  EXPECT_LT(times_reached("checksum_sets.before_store"), stored * 3 / 2);
}

TEST_F(Skimming, EachSnapshotSeesItsOwnVersion) {
  expect_rows(new_reader(), rows_);
  const Rows old_rows = rows_;
  Snapshot old = new_reader();
  change_some_rows();
  expect_rows(new_reader(), rows_);
  EXPECT_GT(times_reached("checksum_sets.patches"), 0U);
  expect_rows(std::move(old), old_rows);
  db().checkpoint();
  expect_rows(new_reader(), rows_);
}

TEST_F(Skimming, DamageThatFollowsAChecksumSetIsNotServed) {
  const std::string key = key_of(row_count / 2), mark = "a value that no other row has";
  rows_[key] = mark + std::string(200 - mark.size(), '.');
  const std::string copy = path() + "-copy";
  Database database = Database::open(copy, options_);
  table_ = database.table("t");
  database.update([&](Transaction& transaction) { put_all(transaction, table_, rows_); });
  database.close();

  database = Database::open(copy, options_);
  expect_rows(database.snapshot(), rows_);
  std::fstream file(copy, std::ios::in | std::ios::out | std::ios::binary);
  const size_t offset = std::string(std::istreambuf_iterator<char>(file), {}).find(mark);
  ASSERT_NE(offset, std::string::npos);
  file.seekp(static_cast<std::streamoff>(offset)).put('A').flush();

  Snapshot snapshot = Database::open(copy, options_).snapshot();
  for (const uint64_t row : {uint64_t{0}, row_count / 2 - 40, row_count / 2 + 40})
    EXPECT_EQ(snapshot.get(table_, key_of(row)), rows_[key_of(row)]);
  EXPECT_THAT([&] { return snapshot.get(table_, key); }, FailsWith(Errc::corrupt));
}

TEST_F(Skimming, ChecksumSetsThatNobodyUsesAreGivenBack) {
  expect_rows(new_reader(), rows_);
  instrumented::always_choose("tend.often");
  const Database maintenance = Database::open(path());
  instrumented::always_choose("reader.map");
  for (int naps = 0; naps < 2000 && times_reached("checksum_sets.given_back") == 0; ++naps)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  EXPECT_GT(times_reached("checksum_sets.given_back"), 0U);
  expect_rows(new_reader(), rows_);
}

}  // namespace
}  // namespace wharf::test
