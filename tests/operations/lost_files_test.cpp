// A commit is flushed after the files have stopped being those that the next open will find. No later answer may vouch for it.
#include "base/fail.h"
#include "operations/fixture.h"
#include "support/handle_of.h"
#include "wharf/feed.h"

namespace wharf::test {
namespace {

enum class Loss { copy_put_back, main_file_replaced, log_deleted };

class LostFiles : public testing::TestWithParam<Loss> {
 protected:
  LostFiles() {
    put_rows(Database::open(path_), "t", {{"before", "kept"}});
    fs::copy_file(path_, copy_);
    database_ = Database::open(path_);
    put_rows(db(), "t", {{"marks the file in use", ""}});
    table_ = db().table("t");
  }
  ~LostFiles() override { instrumented::on_step(nullptr); }

  Database& db() { return database_.value(); }

  // The files go as the next commit's flush begins, so that nobody can notice before it is ordered.
  void lose_files_in_next_flush() const {
    const auto is_due = std::make_shared<std::atomic<bool>>(true);
    Handle& handle = handle_of(database_.value());
    instrumented::on_step([this, is_due, &handle,
                           last = handle.log().region()->log.indexed.point().commit](std::string_view step) {
      if (step != "flush.before_write" || !*is_due ||
          handle.log().region()->log.indexed.point().commit == last || !is_due->exchange(false))
        return;
      switch (GetParam()) {
        case Loss::copy_put_back:
          return write_file(path_, read_file(copy_));
        case Loss::main_file_replaced:
          return fs::rename(copy_, path_);
        case Loss::log_deleted:
          return void(fs::remove(path_ + "-commits"));
      }
    });
  }

  void bill(Transaction& transaction) const {
    if (!transaction.get(table_, "order")) transaction.put(table_, "order", "billed");
  }
  void bill_in_doubt() {
    lose_files_in_next_flush();
    EXPECT_THAT([&] { db().update([&](Transaction& transaction) { bill(transaction); }); },
                FailsWith(Errc::outcome_unknown, "a later open may not find it"));
  }
  // It is durable in the log when this returns, and nobody has been told of it.
  Ticket bill_deferred() {
    lose_files_in_next_flush();
    const Ticket ticket = db().update_deferred([&](Transaction& transaction) { bill(transaction); });
    EXPECT_TRUE(eventually([&] { return number_of(handle_of(db()).durable()) >= ticket.position; }));
    return ticket;
  }

  static testing::Matcher<const std::function<void()>&> is_refused() {
    return FailsWith(Errc::incompatible, "open the database again");
  }

  TempDir dir_;
  std::string path_ = dir_.file("db"), copy_ = dir_.file("copy");
  std::optional<Database> database_;
  Table table_;
};

TEST_P(LostFiles, TheRetryOfACommitInDoubtIsRefused) {
  bill_in_doubt();
  EXPECT_THAT([&] { db().update([&](Transaction& transaction) { bill(transaction); }); }, is_refused());
}

TEST_P(LostFiles, SoIsTheRetryOfOneWhoWasNeverTold) {
  Database other = Database::open(path_);
  bill_deferred();
  EXPECT_THAT([&] { other.update([&](Transaction& transaction) { bill(transaction); }); }, is_refused());
  EXPECT_THAT([&] { other.begin().await_durable(); }, is_refused());
  EXPECT_THAT([&] { other.begin().await_durable(table_, "order"); }, is_refused());
  EXPECT_THAT([&] { return other.begin_exclusive(); }, is_refused());
}

TEST_P(LostFiles, AFinalReadIsRefusedAndTheRowsCanStillBeSaved) {
  bill_in_doubt();
  EXPECT_THAT([&] { return db().snapshot(); }, is_refused());
  EXPECT_EQ(db().snapshot(Freshness::local()).get(table_, "order"), "billed");
  EXPECT_NO_THROW(backup(db(), dir_.file("rescue")));
}

TEST_P(LostFiles, SoIsOneAfterAPollHasFailed) {
  const Ticket ticket = bill_deferred();
  EXPECT_THAT([&] { return db().poll(ticket); }, FailsWith(Errc::outcome_unknown, "may not find it"));
  EXPECT_THAT([&] { return db().snapshot(); }, is_refused());
}

TEST_P(LostFiles, OtherReadsGoOnButVouchForNoTicket) {
  Database reader = Database::open(path_, {.read_only = true});
  const Ticket ticket = bill_deferred();
  EXPECT_EQ(reader.snapshot().get(table_, "before"), "kept");
  EXPECT_THAT([&] { return reader.snapshot(Freshness::at_least(ticket)); }, is_refused());
  EXPECT_THAT([&] { return reader.snapshot(Freshness::latest()); }, is_refused());
  EXPECT_THAT([&] { reader.wait(ticket); }, FailsWith(Errc::outcome_unknown, "open the database again"));
}

TEST_P(LostFiles, NoConsumerOfTheFeedGetsIt) {
  Database consumer = Database::open(path_, {.read_only = true});
  Feed feed = consumer.feed(enable_feed(db()));
  bill_in_doubt();
  EXPECT_THAT([&] { return feed.next(); }, is_refused());
}

TEST_P(LostFiles, ACloseBesideAnotherHandleDoesNotVouchForADeferredCommit) {
  const Database other = Database::open(path_);
  bill_deferred();
  Database second_copy = db();
  for (Database* copy : {&second_copy, &db()})
    EXPECT_THAT([&] { copy->close(); }, FailsWith(Errc::outcome_unknown, "deferred commits may be lost"));
}

TEST_P(LostFiles, TheLastCloseVouchesForItOnlyIfItHasSavedIt) {
  bill_deferred();
  const bool is_vouched_for = !caught([&] { db().close(); }, Errc::outcome_unknown);
  EXPECT_EQ(is_vouched_for, GetParam() == Loss::log_deleted);
  EXPECT_EQ(contents_of(path_, {})["t"].contains("order"), is_vouched_for);
}

INSTANTIATE_TEST_SUITE_P(ByLoss, LostFiles,
                         testing::Values(Loss::copy_put_back, Loss::main_file_replaced, Loss::log_deleted));

}  // namespace
}  // namespace wharf::test
