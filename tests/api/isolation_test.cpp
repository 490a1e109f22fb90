#include "api/fixture.h"

namespace wharf::test {
namespace {

using Body = std::function<void(Transaction&)>;

// The even-numbered rows up to 4,000, in many leaves.
class Isolation : public Api {
 protected:
  Isolation() {
    db().update([&](Transaction& transaction) {
      for (uint64_t i = 0; i < 4000; i += 2) transaction.put(table_, key_of(i), patterned(100, i));
    });
  }

  // Whether a transaction that does `reads` and then writes can commit after `rival` has.
  bool survives(const Body& reads, const Body& rival) {
    Transaction transaction = db().begin();
    reads(transaction);
    const std::string mark = counter(++runs_);
    transaction.put(marks_, "mark", mark);
    db().update(rival);
    try {
      transaction.commit();
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), Errc::conflict);
    }
    return db().snapshot().get(marks_, "mark") == mark;
  }

  Body gets(uint64_t number) {
    return [this, number](Transaction& reader) { std::ignore = reader.get(table_, key_of(number)); };
  }
  Body scans(uint64_t from, uint64_t to) {
    return [this, from, to](Transaction& reader) { rows_of(reader, table_, {key_of(from), key_of(to)}); };
  }
  Body puts(uint64_t number, size_t bytes = 20) {
    return [this, number, value = patterned(bytes, ++runs_)](Transaction& writer) {
      writer.put(table_, key_of(number), value);
    };
  }
  Body erases(uint64_t from, uint64_t to) {
    return [this, from, to](Transaction& writer) { writer.erase(table_, Range{key_of(from), key_of(to)}); };
  }

  Table marks_ = db().table("marks");
  int64_t runs_ = 0;
};

TEST_F(Isolation, AChangeToAKeyThatWasReadConflicts) {
  EXPECT_FALSE(survives(gets(10), puts(10)));
  EXPECT_FALSE(survives(gets(11), puts(11)));
  EXPECT_FALSE(survives(gets(9000), puts(9000)));
  EXPECT_FALSE(survives(gets(500), erases(100, 900)));
  EXPECT_EQ(db().stats().conflicts, 4);
}

TEST_F(Isolation, WriteSkewIsRefused) {
  Transaction first = db().begin();
  Transaction second = db().begin();
  for (Transaction* doctor : {&first, &second}) {
    EXPECT_TRUE(doctor->get(table_, key_of(0)) && doctor->get(table_, key_of(3000)));
  }
  first.erase(table_, key_of(0));
  second.erase(table_, key_of(3000));
  first.commit();
  EXPECT_THAT([&] { second.commit(); }, FailsWith(Errc::conflict));
}

TEST_F(Isolation, PhantomsAreRefused) {
  for (uint64_t odd = 1001; odd < 2000; odd += 74)
    EXPECT_FALSE(survives(scans(1000, 2000), puts(odd))) << odd;
  EXPECT_FALSE(survives(scans(5000, 6000), puts(5500)));
  EXPECT_FALSE(survives(scans(1000, 2000), erases(1998, 1999)));
  EXPECT_FALSE(survives([&](Transaction& reader) { reader.scan(table_).last(); }, puts(7000)));
}

TEST_F(Isolation, OnlyWhatACursorCoveredCounts) {
  const Body two_forward = [&](Transaction& reader) {
    Cursor cursor = reader.scan(table_);
    EXPECT_TRUE(cursor.seek(key_of(100)) && cursor.next());
  };
  const Body two_backward = [&](Transaction& reader) {
    Cursor cursor = reader.scan(table_);
    EXPECT_TRUE(cursor.seek_before(key_of(204)) && cursor.previous());
  };
  EXPECT_TRUE(survives(two_forward, puts(99)));
  EXPECT_TRUE(survives(two_forward, puts(103)));
  EXPECT_FALSE(survives(two_forward, puts(102)));
  EXPECT_TRUE(survives(two_backward, puts(204)));
  EXPECT_TRUE(survives(two_backward, puts(199)));
  EXPECT_FALSE(survives(two_backward, puts(203)));
}

TEST_F(Isolation, SharingAPageIsNoConflict) {
  EXPECT_TRUE(survives(gets(10), puts(12)));
  EXPECT_TRUE(survives(gets(11), puts(13, 1500)));
  EXPECT_TRUE(survives(scans(1000, 2000), puts(2000)));
  EXPECT_TRUE(survives(scans(1000, 2000), erases(0, 1000)));
  db().update(puts(3000, 100'000));
  EXPECT_TRUE(survives(gets(3000), puts(3001)));
  EXPECT_FALSE(survives(gets(3000), puts(3000, 100'000)));
}

TEST_F(Isolation, ALargeTransactionConflictsOnlyWhereItOverlaps) {
  const auto rewrites_from = [&](uint64_t from) -> Body {
    return [this, from](Transaction& writer) {
      for (uint64_t i = from; i < from + 3000; ++i) writer.put(table_, key_of(i), counter(runs_));
    };
  };
  EXPECT_TRUE(survives(scans(0, 2000), rewrites_from(2000)));
  EXPECT_FALSE(survives(scans(0, 2000), rewrites_from(1999)));
  EXPECT_EQ(times_reached("txn.published"), 2);
}

TEST_F(Isolation, ManyReadsAreValidatedUpToTheCommitItself) {
  for (const bool overlaps : {false, true}) {
    Transaction transaction = db().begin();
    for (uint64_t i = 0; i < 4000; i += 2) gets(i)(transaction);
    put_all(transaction, marks_, numbered_rows(3000, 10));
    // The first rival splits every leaf, and the second comes after the last advance.
    const auto fill_gaps = [&](uint64_t step, size_t bytes) {
      db().update([&](Transaction& rival) {
        for (uint64_t i = 1; i < 4000; i += step) puts(i, bytes)(rival);
      });
    };
    fill_gaps(4, overlaps ? 600 : 200);
    at_step("txn.before_publish", [&] {
      fill_gaps(40, 20);
      if (overlaps) db().update(puts(3990));
    });
    if (overlaps) {
      EXPECT_THAT([&] { transaction.commit(); }, FailsWith(Errc::conflict));
    } else {
      EXPECT_NO_THROW(transaction.commit());
    }
  }
  EXPECT_EQ(times_reached("txn.validation_over_budget"), 2);
}

TEST_F(Isolation, BlindWritesAndAddsNeverConflict) {
  EXPECT_TRUE(survives(puts(10), puts(10)));
  EXPECT_TRUE(survives(erases(0, 100), puts(51)));
  EXPECT_EQ(db().snapshot().get(table_, key_of(51)), std::nullopt);
  const Body adds = [&](Transaction& writer) { writer.add(table_, "n", -3); };
  EXPECT_TRUE(survives(adds, adds));
  EXPECT_EQ(db().snapshot().get(table_, "n"), counter(-6));
  const Body adds_and_reads = [&](Transaction& writer) {
    adds(writer);
    EXPECT_EQ(counter_in(writer, table_, "n"), -9);
  };
  EXPECT_FALSE(survives(adds_and_reads, adds));
}

TEST_F(Isolation, TheCatalogueIsReadLikeAnyTable) {
  const auto creates = [](const char* name) -> Body {
    return [name](Transaction& writer) { writer.create_table(name); };
  };
  EXPECT_TRUE(survives(creates("a"), creates("b")));
  EXPECT_FALSE(survives(creates("c"), creates("c")));
  EXPECT_FALSE(survives([](Transaction& reader) { std::ignore = reader.table_names(); }, creates("d")));
  EXPECT_FALSE(survives(puts(1), [&](Transaction& writer) { writer.drop_table(table_); }));
}

TEST_F(Isolation, AReadUndoneByASavepointStillCounts) {
  const Body reads_then_undoes = [&](Transaction& reader) {
    const Savepoint start = reader.savepoint();
    gets(10)(reader);
    reader.rollback_to(start);
  };
  EXPECT_FALSE(survives(reads_then_undoes, puts(10)));
}

}  // namespace
}  // namespace wharf::test
