#include <sys/mman.h>

#include <atomic>

#include "api/fixture.h"

namespace wharf::test {
namespace {

using Errors = Api;

TEST_F(Errors, PastALimitOnlyThatCallFails) {
  const std::string longest(limits::key_bytes_max, 'k');
  const size_t too_many = limits::value_bytes_max + 1;
  void* zeros = mmap(nullptr, too_many, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ASSERT_NE(zeros, MAP_FAILED);

  Transaction transaction = db().begin();
  transaction.put(table_, longest, "fits");
  const auto key_limit = FailsWith(Errc::limit_exceeded, std::to_string(limits::key_bytes_max));
  EXPECT_THAT([&] { transaction.put(table_, longest + "k", ""); }, key_limit);
  EXPECT_THAT([&] { transaction.erase(table_, longest + "k"); }, key_limit);
  EXPECT_THAT([&] { return transaction.get(table_, longest + "k"); }, key_limit);
  EXPECT_THAT([&] { transaction.put(table_, "v", Bytes(static_cast<char*>(zeros), too_many)); },
              FailsWith(Errc::limit_exceeded, std::to_string(limits::value_bytes_max)));
  EXPECT_THAT([&] { transaction.create_table(std::string(limits::table_name_bytes_max + 1, 'n')); },
              FailsWith(Errc::limit_exceeded, std::to_string(limits::table_name_bytes_max)));
  transaction.commit();
  munmap(zeros, too_many);
  EXPECT_EQ(rows(), (Rows{{longest, "fits"}}));
}

TEST_F(Errors, TheTableLimitFailsTheCallThatPassesIt) {
  Transaction transaction = db().begin();
  for (uint64_t i = 1; i < limits::tables_max; ++i) transaction.create_table(key_of(i));
  EXPECT_THAT([&] { transaction.create_table("one more"); }, FailsWith(Errc::limit_exceeded, "tables_max"));
}

TEST_F(Errors, RangeBoundsMayBeLongerThanKeys) {
  const std::string longest(limits::key_bytes_max, 'k');
  load({{longest, "kept"}, {"l", "erased"}, {"m", "kept"}});
  db().update([&](Transaction& transaction) {
    transaction.erase(table_, Range{longest + "a", "l" + longest + longest});
  });
  EXPECT_EQ(rows(), (Rows{{longest, "kept"}, {"m", "kept"}}));
}

TEST_F(Errors, AddingToWhatIsNoCounterCommitsNothing) {
  put("text", "not eight bytes");
  Transaction transaction = db().begin();
  transaction.put(table_, "other", "1");
  EXPECT_THAT([&] { transaction.add(table_, "other", 1); }, FailsWith(Errc::invalid_argument, "counter"));
  transaction.add(table_, "text", 1);
  EXPECT_THAT([&] { transaction.commit(); }, FailsWith(Errc::invalid_argument, "counter"));
  EXPECT_EQ(rows(), (Rows{{"text", "not eight bytes"}}));
}

TEST_F(Errors, EndedAndMovedFromObjectsRefuseUse) {
  put("a", "1");
  const auto ended = FailsWith(Errc::invalid_argument, "has ended");
  std::vector<Transaction> transactions;
  transactions.push_back(db().begin());
  Cursor cursor = transactions[0].scan(table_);
  EXPECT_THAT([&] { return cursor.key(); }, FailsWith(Errc::invalid_argument, "no row"));
  EXPECT_TRUE(cursor.first());

  Transaction moved = std::move(transactions[0]);
  EXPECT_THAT([&] { transactions[0].put(table_, "b", ""); }, ended);
  EXPECT_EQ(cursor.value(), "1");
  moved.commit();
  EXPECT_THAT([&] { moved.commit(); }, ended);
  EXPECT_THAT([&] { return moved.get(table_, "a"); }, ended);
  EXPECT_FALSE(cursor.valid());
  EXPECT_THAT([&] { cursor.next(); }, ended);

  Cursor orphan = db().snapshot().scan(table_);
  EXPECT_THAT([&] { orphan.first(); }, ended);
}

TEST_F(Errors, TheBodyOfUpdateCanNeitherCommitNorKeepItsTransaction) {
  EXPECT_THAT([&] { db().update([](Transaction& transaction) { transaction.commit(); }); },
              FailsWith(Errc::invalid_argument, "must not commit"));
  std::vector<Transaction> kept;
  db().update([&](Transaction& transaction) { kept.push_back(std::move(transaction)); });
  EXPECT_THAT([&] { kept[0].put(table_, "a", ""); }, FailsWith(Errc::invalid_argument));
}

TEST_F(Errors, AReadOnlyHandleRefusesEveryWrite) {
  put("a", "1");
  Database reader = Database::open(path(), {.read_only = true});
  EXPECT_EQ(reader.snapshot().get(reader.table("main"), "a"), "1");
  const auto refused = FailsWith(Errc::read_only, path());
  EXPECT_THAT([&] { return reader.begin(); }, refused);
  EXPECT_THAT([&] { return reader.begin_exclusive(); }, refused);
  EXPECT_THAT([&] { return reader.bulk_load(table_); }, refused);
  EXPECT_THAT([&] { reader.update([](Transaction& /*unused*/) {}); }, refused);
  EXPECT_THAT([&] { reader.table("absent"); }, FailsWith(Errc::not_found, "absent"));
}

TEST_F(Errors, AMadeUpTicketIsRefused) {
  EXPECT_THAT([&] { db().wait({UINT64_MAX}); }, FailsWith(Errc::invalid_argument, "ticket"));
}

TEST_F(Errors, BusyBehindAnExclusiveTransactionMeansNotCommitted) {
  Database impatient = Database::open(path(), {.timeout = std::chrono::milliseconds(30)});
  Transaction exclusive = db().begin_exclusive();
  EXPECT_EQ(exclusive.get(table_, key_of(0)), std::nullopt);
  for (const uint64_t count : {1, 5000}) {
    const auto write = [&](Transaction& other) { put_all(other, table_, numbered_rows(count, 10)); };
    EXPECT_THAT([&] { impatient.update(write); }, FailsWith(Errc::busy));
  }
  exclusive.put(table_, "a", "1");
  exclusive.commit();
  EXPECT_EQ(rows(), (Rows{{"a", "1"}}));
}

TEST_F(Errors, AnInterruptedLargeTransactionLeavesNothing) {
  std::atomic<bool> interrupt = false;
  Database other = Database::open(path(), {.interrupted = [&] { return interrupt.load(); }});
  at_step("txn.wrote_layer_chunk", [&] { interrupt = true; });
  Transaction transaction = other.begin();
  put_all(transaction, table_, numbered_rows(5000, 100));
  EXPECT_THAT([&] { transaction.commit(); }, FailsWith(Errc::interrupted));
  EXPECT_EQ(rows(), Rows{});
  interrupt = false;
  other.checkpoint();
  EXPECT_EQ(hidden_trees(), 0);
}

// It needs 4 GB of memory and 2 GB of disk.
TEST_F(Errors, TheLargestValueFitsTwiceInATransaction) {
  const std::string value = patterned(limits::value_bytes_max, 1);
  Transaction transaction = db().begin();
  transaction.put(table_, "a", value);
  transaction.put(table_, "b", value);
  transaction.put(table_, "b", "small");
  transaction.commit();
  reopen();
  EXPECT_TRUE(db().snapshot().peek(table_, "a") == value);
  put("a", "replaced");
  EXPECT_EQ(rows(), (Rows{{"a", "replaced"}, {"b", "small"}}));
}

}  // namespace
}  // namespace wharf::test
