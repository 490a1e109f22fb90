// A large transaction keeps its writes in a scratch file.
#include <malloc.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <filesystem>
#include <random>

#include "api/fixture.h"

namespace wharf::test {
namespace {

class Spills : public Api {
 protected:
  Spills() { instrumented::always_choose("txn.spill"); }
  ~Spills() override { instrumented::always_choose(nullptr); }

  // The disk space of each open file that lay beside the database and has no name.
  std::vector<uint64_t> scratch_files() const {
    const std::string folder = std::filesystem::canonical(path()).parent_path().string() + "/";
    std::vector<uint64_t> sizes;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code gone;
      const std::string name = std::filesystem::read_symlink(entry, gone).string();
      struct stat status {};
      if (name.starts_with(folder) && name.ends_with("(deleted)") && stat(entry.path().c_str(), &status) == 0)
        sizes.push_back(status.st_blocks * 512);
    }
    return sizes;
  }

  void spill(Transaction& transaction) {
    const Table other = transaction.create_table("other");
    for (const uint64_t before = times_reached("txn.spilled"); times_reached("txn.spilled") < before + 2;)
      transaction.put(other, "filler", patterned(10'000, 1));
  }

  // Random calls, checked against a map.
  void act_as_one_map(uint64_t steps, size_t value_bytes_max);
};

TEST_F(Spills, SpilledWritesAreReadUndoneAndCommitted) {
  const Rows kept = numbered_rows(750, 300, 1);
  Transaction transaction = db().begin();
  put_all(transaction, table_, kept);
  ASSERT_EQ(scratch_files().size(), 1);

  const Savepoint savepoint = transaction.savepoint();
  const Rows undone = numbered_rows(1000, 10'000, 2);
  put_all(transaction, table_, undone);
  EXPECT_TRUE(rows_of(transaction, table_) == undone);
  const uint64_t at_most = scratch_files()[0];
  transaction.erase(table_, Range{key_of(10), key_of(875)});
  transaction.rollback_to(savepoint);
  EXPECT_LT(scratch_files()[0], at_most / 2);
  EXPECT_TRUE(rows_of(transaction, table_) == kept);

  const std::string large = patterned(40 << 20, 3);
  transaction.put(table_, "large", large);
  transaction.put(table_, "later", "row");
  transaction.commit();
  EXPECT_THAT(scratch_files(), testing::IsEmpty());
  reopen();
  Rows expected = kept;
  expected["large"] = large;
  expected["later"] = "row";
  EXPECT_TRUE(rows() == expected);
}

TEST_F(Spills, ACursorKeepsASpilledRowThroughARollback) {
  Transaction transaction = db().begin();
  const Savepoint savepoint = transaction.savepoint();
  for (uint64_t number = 20; number > 0; --number) transaction.put(table_, key_of(number), "undone");
  spill(transaction);
  Cursor cursor = transaction.scan(table_);
  ASSERT_TRUE(cursor.last());
  transaction.rollback_to(savepoint);
  put_all(transaction, table_, numbered_rows(200, 10));
  EXPECT_EQ(cursor.key(), key_of(20));
  EXPECT_EQ(cursor.value(), "undone");
}

TEST_F(Spills, ACursorKeepsItsRowThroughARollback) {
  Transaction transaction = db().begin();
  const Savepoint savepoint = transaction.savepoint();
  const Rows undone = numbered_rows(1000, 10'000);
  put_all(transaction, table_, undone);
  Cursor cursor = transaction.scan(table_);
  ASSERT_TRUE(cursor.last());
  transaction.rollback_to(savepoint);
  put_all(transaction, table_, numbered_rows(1000, 10'000, 1));
  EXPECT_EQ(cursor.key(), undone.rbegin()->first);
  EXPECT_TRUE(cursor.value() == undone.rbegin()->second);
}

TEST_F(Spills, LentBytesLastThroughASpill) {
  Transaction transaction = db().begin();
  spill(transaction);
  const std::string value = patterned(30'000, 2);
  transaction.put(table_, "under the cursor", value);
  Cursor cursor = transaction.scan(table_);
  ASSERT_TRUE(cursor.first());
  const Bytes key = cursor.key(), lent = cursor.value();
  spill(transaction);
  EXPECT_EQ(key, "under the cursor");
  EXPECT_TRUE(lent == value);
  for (uint64_t row = 0; row < 20; ++row) {
    transaction.put(table_, key_of(row),
                    row == 0 ? value : transaction.peek(table_, key_of(row - 1)).value());
  }
  EXPECT_TRUE(transaction.get(table_, key_of(19)) == value);
}

TEST_F(Spills, EachOfManySavepointsCanBeGoneBackTo) {
  Transaction transaction = db().begin();
  std::vector<Savepoint> savepoints;
  for (int64_t step = 0; step < 5000; ++step) {
    savepoints.push_back(transaction.savepoint());
    transaction.add(table_, "count", 1);
    transaction.put(table_, key_of(step), "row");
    if (step % 1000 == 999) transaction.create_table(key_of(step));
  }
  EXPECT_GT(times_reached("txn.merged_runs"), 0);
  for (int64_t step = 4999; step > 0; step -= 357) {
    transaction.rollback_to(savepoints[step]);
    EXPECT_EQ(counter_in(transaction, table_, "count"), step);
    EXPECT_EQ(rows_of(transaction, table_).size(), step + 1);
    EXPECT_EQ(transaction.table_names().size(), 1 + step / 1000);
    if (step == 4999) continue;
    EXPECT_THAT([&] { transaction.rollback_to(savepoints[step + 1]); }, FailsWith(Errc::invalid_argument));
  }
  transaction.rollback_to(savepoints[0]);
  const Position before = transaction.position();
  EXPECT_EQ(transaction.commit(), before);  // since it wrote nothing
}

TEST_F(Spills, AnEraseOfARangeDoesNotWalkWhatEarlierOnesHaveErased) {
  constexpr uint64_t rounds = 500, queues = 2, far = 1'000'000;
  Transaction transaction = db().begin();
  for (uint64_t queue = 0; queue < queues; ++queue) transaction.put(table_, key_of(queue * far), "first");
  spill(transaction);
  for (uint64_t round = 1; round <= rounds; ++round) {
    for (uint64_t first = 0; first < queues * far; first += far) {
      transaction.put(table_, key_of(first + round), "last");
      transaction.put(table_, key_of(first + round / 2), "among the erased");
      transaction.erase(table_, Range{key_of(first), key_of(first + round)});
    }
  }
  EXPECT_LT(times_reached("txn.passes_erased_row"), rounds);
  EXPECT_EQ(rows_of(transaction, table_), (Rows{{key_of(rounds), "last"}, {key_of(far + rounds), "last"}}));
}

TEST_F(Spills, AnEraseOfARangeThatWasUndoneIsDoneAgain) {
  Transaction transaction = db().begin();
  transaction.put(table_, "row", "spilled");
  spill(transaction);
  const Savepoint savepoint = transaction.savepoint();
  transaction.erase(table_, Range{});
  transaction.rollback_to(savepoint);
  transaction.erase(table_, Range{});
  EXPECT_THAT(rows_of(transaction, table_), testing::IsEmpty());
}

TEST_F(Spills, RowsAndSavepointsLeaveMemory) {
  const auto heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  constexpr uint64_t count = 100'000, held_max = 2 << 20;  // the keys and their map would take thrice that
  Transaction transaction = db().begin();
  const uint64_t at_first = heap_bytes();
  for (uint64_t row = 0; row < count; ++row) {
    std::ignore = transaction.savepoint();
    transaction.put(table_, key_of(row), "first");
  }
  EXPECT_LT(heap_bytes(), at_first + held_max);
  for (uint64_t row = 1; row < count; ++row) transaction.erase(table_, key_of(row));
  EXPECT_LT(heap_bytes(), at_first + held_max);
  transaction.commit();
  EXPECT_EQ(rows(), (Rows{{key_of(0), "first"}}));
}

void Spills::act_as_one_map(uint64_t steps, size_t value_bytes_max) {
  Rows model = numbered_rows(200, 5);
  load(model);
  std::mt19937_64 random(1);
  Transaction transaction = db().begin();
  std::vector<std::pair<Savepoint, Rows>> marks{{transaction.savepoint(), model}};
  for (uint64_t step = 0; step < steps; ++step) {
    const uint64_t number = random() % 1000, choice = random() % 200;
    const std::string key = key_of(number);
    const auto found = model.find(key);
    ASSERT_EQ(transaction.get(table_, key),
              found != model.end() ? std::optional(found->second) : std::nullopt);
    if (choice == 0) {
      marks.emplace_back(transaction.savepoint(), model);
    } else if (choice == 1) {
      if (marks.size() > 2) marks.pop_back();
      transaction.rollback_to(marks.back().first);
      model = marks.back().second;
    } else if (choice < 5) {
      transaction.erase(table_, Range{key, key_of(number + 30)});
      model.erase(model.lower_bound(key), model.lower_bound(key_of(number + 30)));
    } else if (choice < 7) {
      Rows backward;
      Cursor cursor = transaction.scan(table_);
      for (cursor.seek_before(key); cursor.valid(); cursor.previous()) {
        ASSERT_TRUE(backward.empty() || cursor.key() < backward.begin()->first);
        backward.emplace(cursor.key(), cursor.value());
      }
      ASSERT_EQ(backward, Rows(model.begin(), model.lower_bound(key)));
      ASSERT_EQ(rows_of(transaction, table_, Range{key}), Rows(model.lower_bound(key), model.end()));
    } else if (choice < 30) {
      transaction.erase(table_, key);
      model.erase(key);
    } else {
      transaction.put(table_, key,
                      model[key] = std::to_string(step) + std::string(value_bytes_max >> random() % 16, '.'));
    }
  }
  transaction.commit();
  EXPECT_TRUE(rows() == model);
  EXPECT_GT(times_reached("txn.spilled"), 10);
  EXPECT_GT(times_reached("txn.merged_runs"), 0);
}

TEST_F(Spills, RunsOfSmallRowsActAsOneMap) {
  act_as_one_map(12'000, 0);
}

TEST_F(Spills, RunsOfRowsOfAnySizeActAsOneMap) {
  act_as_one_map(4000, 20'000);
}

TEST_F(Spills, WithNoRoomForTheFileATransactionStaysInMemory) {
  const Rows expected = numbered_rows(1000, 300);
  Transaction transaction = db().begin();
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &usual), 0);
  const rlimit small{1 << 10, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &small), 0);
  EXPECT_NO_THROW(put_all(transaction, table_, expected));
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &usual), 0);
  EXPECT_EQ(times_reached("txn.spilled"), 0);
  EXPECT_GT(times_reached("txn.could_not_spill"), 0);
  transaction.commit();
  EXPECT_EQ(rows(), expected);
}

TEST_F(Spills, EveryRunOfALargeBodyOfUpdateManySpills) {
  const Rows expected = numbered_rows(1000, 300);
  std::vector<Ticket> tickets;
  db().update_many(
      2,
      [&](Transaction& transaction, size_t /*index*/) {
        const uint64_t before = times_reached("txn.spilled");
        put_all(transaction, table_, expected);
        EXPECT_GT(times_reached("txn.spilled"), before);
      },
      tickets);
  db().wait(tickets.back());
  EXPECT_EQ(rows(), expected);
}

TEST_F(Spills, AForkedChildMayDestroyItsParentsTransaction) {
  const Rows expected = numbered_rows(1000, 300);
  std::optional<Transaction> transaction = db().begin();
  put_all(*transaction, table_, expected);
  Child child([&] { transaction.reset(); });
  EXPECT_TRUE(child.succeeds());
  transaction->commit();
  EXPECT_EQ(rows(), expected);
}

}  // namespace
}  // namespace wharf::test
