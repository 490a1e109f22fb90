#include "api/fixture.h"

namespace wharf::test {
namespace {

using testing::ElementsAre;
using Basics = Api;

TEST_F(Basics, CommitsSurviveReopeningInGrowingPositions) {
  Transaction transaction = db().begin();
  transaction.put(table_, "", "empty key");
  transaction.put(table_, "empty value", "");
  const Position first = transaction.commit();
  reopen();
  EXPECT_EQ(rows(), (Rows{{"", "empty key"}, {"empty value", ""}}));
  EXPECT_GT(db().update([&](Transaction& next) { next.erase(table_, ""); }), first);
}

TEST_F(Basics, GetManyGivesWhatGetDoesInTheCallersOrderAndItsReadsConflict) {
  const std::string large = patterned(100'000, 1);
  load({{"a", "1"}, {"b", large}, {"c", ""}, {"d", "4"}});
  Transaction transaction = db().begin();
  transaction.erase(table_, "d");
  transaction.put(table_, "e", "5");
  const std::vector<Bytes> keys{"e", "b", "absent", "a", "d", "c", "a"};
  EXPECT_THAT(transaction.get_many(table_, keys),
              testing::ElementsAre("5", large, std::nullopt, "1", std::nullopt, "", "1"));
  EXPECT_THAT(transaction.get_many(transaction.create_table("new"), keys), testing::Each(std::nullopt));
  EXPECT_THAT([&] { std::ignore = transaction.get_many(Table{99}, {}); }, FailsWith(Errc::not_found));
  put("absent", "now present");
  EXPECT_THAT([&] { transaction.commit(); }, FailsWith(Errc::conflict));
}

TEST_F(Basics, NobodySeesWritesBeforeTheCommitOrAfterARollback) {
  {
    Transaction transaction = db().begin();
    transaction.put(table_, "a", "1");
    EXPECT_EQ(transaction.get(table_, "a"), "1");
    EXPECT_EQ(rows(), Rows{});
  }
  EXPECT_EQ(rows(), Rows{});
}

TEST_F(Basics, ErasingFromEitherEndEmptiesATableAndStillSeesLaterPuts) {
  load(numbered_rows(20'000, 8));
  Transaction transaction = db().begin();
  Cursor cursor = transaction.scan(table_);
  for (int row = 0; row < 10'000; ++row) {
    ASSERT_TRUE(cursor.last());
    transaction.erase(table_, cursor.key());
  }
  const Savepoint half = transaction.savepoint();
  int erased = 0;
  for (; cursor.first(); ++erased) transaction.erase(table_, cursor.key());
  EXPECT_EQ(erased, 10'000);
  transaction.put(table_, "", "back");
  ASSERT_TRUE(cursor.first());
  EXPECT_EQ(cursor.value(), "back");
  transaction.rollback_to(half);
  ASSERT_TRUE(cursor.first());
  EXPECT_EQ(cursor.key(), numbered_rows(1, 8).begin()->first);
}

TEST_F(Basics, ASnapshotOutlastsChangesDropsAndCheckpoints) {
  const Rows before = numbered_rows(3000, 100);
  load(before);
  Snapshot snapshot = db().snapshot();
  db().update([&](Transaction& transaction) { transaction.drop_table(table_); });
  const Table other = db().table("other");
  db().update([&](Transaction& transaction) { put_all(transaction, other, numbered_rows(3000, 100, 7)); });
  db().checkpoint();
  EXPECT_EQ(rows_of(snapshot, table_), before);
  EXPECT_THAT(snapshot.table_names(), ElementsAre("main"));
}

TEST_F(Basics, CursorsKeepToTheirRange) {
  load({{"a", ""}, {"b", ""}, {"b\xff", ""}, {"ba", ""}, {"c", ""}});
  Snapshot snapshot = db().snapshot();
  Cursor cursor = snapshot.scan(table_, Range::prefix("b"));
  EXPECT_FALSE(cursor.next());
  EXPECT_TRUE(cursor.seek("") && cursor.key() == "b");
  EXPECT_FALSE(cursor.previous());
  EXPECT_TRUE(cursor.seek_before("z") && cursor.key() == "b\xff");
  EXPECT_TRUE(cursor.previous() && cursor.key() == "ba");
  EXPECT_TRUE(cursor.next() && cursor.key() == "b\xff");
  EXPECT_FALSE(cursor.next());
  EXPECT_EQ(Range::prefix("\xff\xff").end, std::nullopt);
}

TEST_F(Basics, RowsCanBeRewrittenWhileTheyAreScanned) {
  load(numbered_rows(500, 50));
  db().update([&](Transaction& transaction) {
    for (auto [key, value] : transaction.scan(table_)) transaction.put(table_, key, value.substr(0, 10));
  });
  EXPECT_EQ(rows(), numbered_rows(500, 10));
}

TEST_F(Basics, ASavepointCanBeUsedAgainButLaterOnesCannot) {
  Transaction transaction = db().begin();
  transaction.put(table_, "kept", "1");
  const Savepoint first = transaction.savepoint();
  const Table created = transaction.create_table("undone");
  const Savepoint second = transaction.savepoint();
  transaction.drop_table(table_);
  transaction.rollback_to(first);
  EXPECT_THAT([&] { transaction.rollback_to(second); }, FailsWith(Errc::invalid_argument, "savepoint"));
  EXPECT_THAT([&] { transaction.put(created, "a", ""); }, FailsWith(Errc::not_found));
  transaction.erase(table_, Range{});
  transaction.rollback_to(first);
  transaction.commit();
  EXPECT_EQ(rows(), (Rows{{"kept", "1"}}));
  EXPECT_THAT(db().snapshot().table_names(), ElementsAre("main"));
}

TEST_F(Basics, ANameUsedAgainIsANewTable) {
  put("old", "1");
  Table second;
  db().update([&](Transaction& transaction) {
    transaction.drop_table(table_);
    second = transaction.create_table("main");
    transaction.put(second, "new", "2");
  });
  Snapshot snapshot = db().snapshot();
  EXPECT_EQ(snapshot.find_table("main"), second);
  EXPECT_EQ(rows_of(snapshot, second), (Rows{{"new", "2"}}));
  EXPECT_THAT([&] { return snapshot.get(table_, "old"); }, FailsWith(Errc::not_found));
}

TEST_F(Basics, AWriterSeesItsHandlesDeferredCommits) {
  Ticket ticket;
  for (int i = 0; i < 50; ++i) {
    Transaction transaction = db().begin();
    ASSERT_EQ(counter_in(transaction, table_, "n"), i);
    transaction.put(table_, "n", counter(i + 1));
    ticket = transaction.commit_deferred();
  }
  EXPECT_EQ(db().wait(ticket), ticket.position);
  EXPECT_TRUE(db().poll(ticket));
  EXPECT_EQ(rows(), (Rows{{"n", counter(50)}}));
}

TEST_F(Basics, UpdateHoldsBackWhatItReadUntilThatIsDurable) {
  for (int i = 0; i < 20; ++i) {
    const Ticket ticket = db().update_deferred([&](Transaction& writer) { writer.add(table_, "n", 1); });
    const auto body = [&](Transaction& reader) {
      EXPECT_EQ(counter_in(reader, table_, "n"), i + 1);
      if (i % 2 == 0) return;
      reader.put(table_, "n", "never committed");
      throw std::range_error("from the body");
    };
    if (i % 2 == 0) {
      db().update(body);
    } else {
      EXPECT_THROW(db().update(body), std::range_error);
    }
    EXPECT_TRUE(db().poll(ticket));
  }
}

TEST_F(Basics, AnExclusiveTransactionAnswersOnlyForDurableCommits) {
  const auto deferred_add = [&] {
    return db().update_deferred([&](Transaction& writer) { writer.add(table_, "n", 1); });
  };
  Ticket ticket = deferred_add();
  EXPECT_GE(db().begin_exclusive().position(), ticket.position);
  EXPECT_TRUE(db().poll(ticket));

  ticket = deferred_add();
  Transaction eager = db().begin_exclusive(Sees::ordered);
  EXPECT_EQ(counter_in(eager, table_, "n"), 2);
  eager.commit();
  EXPECT_TRUE(db().poll(ticket));
}

TEST_F(Basics, ValuesCanGoStraightIntoTheCallersMemory) {
  struct : ValueSink {
    char* allocate(size_t size) override { return bytes.assign(size, '?').data(); }
    std::string bytes;
  } sink;
  Rows expected{{"empty", ""}, {"large", patterned(50'000, 1)}, {"small", "1"}};
  load(expected);
  Transaction transaction = db().begin();
  transaction.put(table_, "own", expected["own"] = "not committed");
  Cursor cursor = transaction.scan(table_);
  for (const auto& [key, value] : expected) {
    EXPECT_TRUE(transaction.get_into(table_, key, sink) && sink.bytes == value) << key;
    sink.bytes = "stale";
    ASSERT_TRUE(cursor.seek(key));
    cursor.value_into(sink);
    EXPECT_TRUE(sink.bytes == value) << key;
  }
  EXPECT_FALSE(transaction.get_into(table_, "absent", sink));
}

TEST_F(Basics, ABodyThatRollsBackCommitsNothing) {
  db().update([&](Transaction& transaction) {
    transaction.put(table_, "a", "1");
    transaction.rollback();
  });
  EXPECT_EQ(rows(), Rows{});
}

TEST_F(Basics, ATransactionKeepsItsDatabaseOpen) {
  Transaction transaction = Database::open(path()).begin();
  transaction.put(table_, "a", "1");
  transaction.commit();
  EXPECT_EQ(rows(), (Rows{{"a", "1"}}));
}

TEST_F(Basics, ABulkLoadAppearsAllAtOnce) {
  Rows expected = numbered_rows(20'000, 100);
  expected["large"] = patterned(300'000, 1);
  BulkLoader loader = db().bulk_load(table_);
  for (const auto& [key, value] : expected) loader.append(key, value);
  EXPECT_THAT([&] { loader.append("a", "out of order"); }, FailsWith(Errc::invalid_argument));
  db().checkpoint();
  EXPECT_EQ(rows(), Rows{});

  Transaction saw_it_empty = db().begin();
  EXPECT_EQ(saw_it_empty.get(table_, "large"), std::nullopt);
  saw_it_empty.put(table_, "a", "1");
  loader.commit();
  EXPECT_THAT([&] { saw_it_empty.commit(); }, FailsWith(Errc::conflict));
  saw_it_empty.rollback();
  reopen();
  EXPECT_EQ(rows(), expected);
}

TEST_F(Basics, ABulkLoadNeedsItsTableToStayEmpty) {
  BulkLoader loader = db().bulk_load(table_);
  for (const auto& [key, value] : numbered_rows(2000, 100)) loader.append(key, value);
  put("first", "1");
  EXPECT_THAT([&] { loader.commit(); }, FailsWith(Errc::conflict));
  EXPECT_THAT([&] { loader.append("z", ""); }, FailsWith(Errc::invalid_argument, "ended"));
  EXPECT_THAT([&] { return db().bulk_load(table_); }, FailsWith(Errc::invalid_argument, "empty"));
  EXPECT_EQ(rows(), (Rows{{"first", "1"}}));
}

using EmptyingAQueue = Api;

// A cursor that went over all the erased rows each time would take minutes.
TEST_F(EmptyingAQueue, NewCursorsStartPastWhatWasErasedUntilARowIsPutThere) {
  constexpr uint64_t count = 100'000;
  load(numbered_rows(count, 1));
  const Table done = db().table("done");
  Transaction transaction = db().begin();
  const auto first_key = [&] {
    Cursor cursor = transaction.scan(table_);
    return cursor.first() ? std::string(cursor.key()) : "none";
  };
  for (uint64_t row = 0; row + 1 < count; ++row) {
    ASSERT_EQ(first_key(), key_of(row));
    transaction.erase(table_, key_of(row));
    transaction.put(done, key_of(row), "");
  }
  transaction.put(table_, key_of(7), "again");
  EXPECT_EQ(first_key(), key_of(7));
}

}  // namespace
}  // namespace wharf::test
