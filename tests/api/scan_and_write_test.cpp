// Writing rows as a cursor passes them. A large transaction erases such a stretch as one range.
#include "api/fixture.h"
#include "support/random.h"

namespace wharf::test {
namespace {

class ScanAndWrite : public TinyApi {
 protected:
  ScanAndWrite() { load(model_); }

  void erase_all_but(Transaction& transaction, Bytes kept) {
    Cursor cursor = transaction.scan(table_);
    for (cursor.first(); cursor.valid(); cursor.next()) {
      if (cursor.key() != kept) transaction.erase(table_, cursor.key());
    }
  }

  Rows model_ = numbered_rows(5000, 20);
};

TEST_F(ScanAndWrite, ARowThatIsPassedOverStays) {
  db().update([&](Transaction& transaction) { erase_all_but(transaction, key_of(2000)); });
  EXPECT_EQ(times_reached("txn.erases_replaced_ranges"), 1);
  EXPECT_EQ(rows(), (Rows{*model_.find(key_of(2000))}));
}

TEST_F(ScanAndWrite, ARowThatAnotherAddsMeanwhileIsAConflict) {
  Transaction transaction = db().begin();
  erase_all_but(transaction, "");
  put(key_of(2000) + "+", "new");
  EXPECT_THAT([&] { transaction.commit(); }, FailsWith(Errc::conflict));
}

TEST_F(ScanAndWrite, SeekingTheSameKeyAgainKeepsWhatWasReadBeyondIt) {
  Transaction transaction = db().begin();
  {
    Cursor cursor = transaction.scan(table_);
    ASSERT_TRUE(cursor.first() && cursor.next() && cursor.first());
  }
  transaction.put(table_, "other", "value");
  put(key_of(1), "changed");
  EXPECT_THAT([&] { transaction.commit(); }, FailsWith(Errc::conflict));
}

TEST_F(ScanAndWrite, AgreesWithAModelThroughTurnsSeeksAndRollbacks) {
  Random random(1);
  for (int round = 0; round < 12; ++round) {
    Transaction transaction = db().begin();
    std::optional<Cursor> cursor = transaction.scan(table_);
    Savepoint savepoint = transaction.savepoint();
    Rows saved = model_;
    bool is_forward = true;
    for (int step = 0; step < 8000; ++step) {
      const uint64_t event = random.below(5000);
      if ((!cursor->valid() || event == 0) && !cursor->seek(key_of(random.below(5000)))) continue;
      const std::string key(cursor->key());
      ASSERT_EQ(cursor->value(), model_.at(key));
      if (event == 1) {
        transaction.put(table_, key + "+", model_[key + "+"] = "beside");
      } else if (random.below(50) == 0) {
        transaction.erase(table_, key);
        model_.erase(key);
      } else {
        transaction.put(table_, key, model_[key] = random.bytes(random.below(40)));
      }
      if (event == 2) is_forward = !is_forward;
      if (event == 3) std::tie(savepoint, saved) = std::pair(transaction.savepoint(), model_);
      if (event == 4) {
        transaction.rollback_to(savepoint);
        model_ = saved;
      }
      auto next = is_forward ? model_.upper_bound(key) : model_.lower_bound(key);
      ASSERT_EQ(is_forward ? cursor->next() : cursor->previous(),
                next != (is_forward ? model_.end() : model_.begin()));
      ASSERT_TRUE(!cursor->valid() || cursor->key() == (is_forward ? next : --next)->first);
    }
    cursor.reset();
    transaction.commit();
    ASSERT_EQ(rows(), model_) << round;
  }
  EXPECT_GT(times_reached("txn.erases_replaced_ranges"), 5);
}

}  // namespace
}  // namespace wharf::test
