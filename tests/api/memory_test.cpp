// A transaction's memory follows what it holds, and not how long it has run.
#include <thread>

#include "api/fixture.h"
#include "base/fail.h"
#include "support/heap.h"

namespace wharf::test {
namespace {

class Memory : public Api {
 protected:
  static constexpr int64_t growth_max = 4 << 20;

  Memory() { load(before_); }

  static int64_t growth(const std::function<void(uint64_t)>& round, uint64_t rounds = 100'000) {
    const int64_t start = heap_bytes();
    for (uint64_t number = 0; number < rounds; ++number) round(number);
    return heap_bytes() - start;
  }

  // Whether a change to that row defeats a transaction that has read the even rows below 20 over and over.
  bool conflicts(uint64_t changed, const std::function<void(Transaction&, uint64_t)>& read) {
    Transaction transaction = db().begin();
    EXPECT_LT(growth([&](uint64_t number) { read(transaction, number % 10 * 2); }), growth_max);
    read(transaction, 50);  // these two take the places of repeats
    read(transaction, 52);
    read(transaction, 0);
    transaction.put(table_, "written", "");
    put(key_of(changed), counter(++changes_));
    return caught([&] { transaction.commit(); }, Errc::conflict).has_value();
  }

  void check_rereading(const std::function<void(Transaction&, uint64_t)>& read) {
    for (const uint64_t changed : {0, 18, 50, 52}) EXPECT_TRUE(conflicts(changed, read)) << changed;
    EXPECT_FALSE(conflicts(51, read));
  }

  const Rows before_ = numbered_rows(100, 200);
  int64_t changes_ = 0;
};

TEST_F(Memory, RereadingKeysTakesNone) {
  check_rereading(
      [&](Transaction& transaction, uint64_t row) { std::ignore = transaction.peek(table_, key_of(row)); });
}

TEST_F(Memory, RescanningTakesNone) {
  check_rereading([&](Transaction& transaction, uint64_t row) {
    Cursor cursor = transaction.scan(table_, Range::prefix(key_of(row)));
    cursor.first();
    cursor.last();
  });
}

TEST_F(Memory, LargeBuffersServeTheNextTransactionAndAreThenFreed) {
  const std::string value(10 << 20, 'v');
  const int64_t idle = heap_bytes() + (5 << 20);
  db().begin().put(table_, "large", value);
  const int64_t kept = heap_bytes();
  EXPECT_GT(kept, idle);
  db().begin().put(table_, "large", value);
  EXPECT_LT(heap_bytes(), kept + (5 << 20));
  while (heap_bytes() > idle) std::this_thread::sleep_for(std::chrono::milliseconds(50));
}

TEST_F(Memory, ARollbackFreesWhatItUndoes) {
  const Table other = db().table("other");
  Rows expected = before_;
  Transaction transaction = db().begin();
  const Table created = transaction.create_table("created");
  for (const uint64_t row : {3, 4, 5}) transaction.put(table_, key_of(row), expected[key_of(row)] = "kept");
  transaction.erase(table_, Range{key_of(10), key_of(12)});
  expected.erase(expected.find(key_of(10)), expected.find(key_of(12)));
  Cursor resting = transaction.scan(table_);
  ASSERT_TRUE(resting.seek(key_of(3)));

  const Savepoint savepoint = transaction.savepoint();
  const auto write_and_undo = [&](uint64_t number) {
    transaction.put(table_, key_of(3), std::string(100, 'x'));
    transaction.put(other, key_of(number), "undone");
    transaction.erase(table_, Range{key_of(4), key_of(20)});
    transaction.drop_table(created);
    transaction.rollback_to(savepoint);
  };
  EXPECT_LT(growth(write_and_undo), growth_max);

  // These reuse the memory.
  const Rows later = numbered_rows(50, 30);
  put_all(transaction, other, later);
  EXPECT_EQ(resting.value(), "kept");
  transaction.commit();
  EXPECT_EQ(rows(), expected);
  Snapshot snapshot = db().snapshot();
  EXPECT_EQ(rows_of(snapshot, other), later);
  EXPECT_EQ(snapshot.find_table("created"), created);
}

TEST_F(Memory, ARollbackFreesWhatItUndoesThoughACursorHasMovedToAnOlderWrite) {
  Transaction transaction = db().begin();
  transaction.put(table_, "a kept", "its value");
  Cursor cursor = transaction.scan(table_);
  const auto write_move_and_undo = [&](uint64_t /*number*/) {
    const Savepoint savepoint = transaction.savepoint();
    transaction.put(table_, "b undone", std::string(1000, 'x'));
    cursor.seek("a kept");
    transaction.rollback_to(savepoint);
  };
  EXPECT_LT(growth(write_move_and_undo, 10'000), growth_max);
  EXPECT_EQ(cursor.value(), "its value");
}

TEST_F(Memory, ACursorKeepsTheValueThatItShowsAndNoLaterOne) {
  for (const size_t bytes : {10, 100'000}) {  // in the savepoint's block of memory, and in a later one
    Transaction transaction = db().begin();
    transaction.put(table_, "a kept key", "old");
    const Savepoint savepoint = transaction.savepoint();
    transaction.put(table_, "a kept key", std::string(bytes, 'v'));
    Cursor cursor = transaction.scan(table_);
    ASSERT_TRUE(cursor.seek("a kept key"));
    const Bytes value = cursor.value();
    const auto undo_and_write = [&](uint64_t /*number*/) {
      transaction.rollback_to(savepoint);
      transaction.put(table_, "b undone", std::string(1000, 'x'));
    };
    EXPECT_LT(growth(undo_and_write, 10'000), growth_max);
    EXPECT_EQ(value, std::string(bytes, 'v'));
  }
}

TEST_F(Memory, ACursorsRowOutlastsTheRollbackThatUndoesIt) {
  Transaction transaction = db().begin();
  const Savepoint savepoint = transaction.savepoint();
  transaction.put(table_, "a undone", "its value");
  Cursor cursor = transaction.scan(table_);
  ASSERT_TRUE(cursor.seek("a undone"));
  const Bytes key = cursor.key(), value = cursor.value();
  for (int round = 0; round < 2; ++round) {
    transaction.rollback_to(savepoint);
    transaction.put(table_, "b another", std::string(1000, 'x'));
  }
  EXPECT_EQ(key, "a undone");
  EXPECT_EQ(value, "its value");
  ASSERT_TRUE(cursor.next());
  EXPECT_EQ(cursor.key(), "b another");
}

}  // namespace
}  // namespace wharf::test
