#include "bindings/c_fixture.h"
#include "support/child.h"
#include "support/failing_writes.h"

namespace wharf::test {
namespace {

TEST_F(CApi, PollReportsAFailedFlushAndTheNextReadSettlesIt) {
  put("k",
      std::string(20'000, 'x'));  // outgrows the log's first zeros, so that the write that fails is a flush
  put("k", "old");
  wharf_txn* txn = begin();
  ASSERT_EQ(wharf_put(txn, table, bytes("k"), bytes("new")), WHARF_OK);
  std::optional<FailingWrites> failing(std::in_place);
  wharf_position ticket = 0;
  wharf_status polled = wharf_commit_deferred(txn, &ticket);
  std::ignore = eventually([&] { return (polled = wharf_poll(db, ticket)) != WHARF_ABSENT; });
  const wharf_status read = wharf_snapshot(db, &txn);
  failing.reset();

  EXPECT_EQ(polled, WHARF_OUTCOME_UNKNOWN);
  EXPECT_EQ(read, WHARF_IO);
  EXPECT_EQ(get("k"), "new");
  EXPECT_EQ(wharf_poll(db, ticket), WHARF_OK);
}

TEST_F(CApi, ATicketsPointFollowsItsSnapshots) {
  wharf_txn* txn = begin();
  wharf_point before{}, after{};
  wharf_ticket ticket = 0;
  ASSERT_EQ(wharf_txn_point(txn, &before), WHARF_OK);
  ASSERT_EQ(wharf_put(txn, table, bytes("k"), bytes("v")), WHARF_OK);
  ASSERT_EQ(wharf_commit_deferred(txn, &ticket), WHARF_OK);
  ASSERT_EQ(wharf_ticket_point(db, ticket, &after), WHARF_OK);
  EXPECT_EQ(after.epoch >> 24, before.epoch >> 24);  // the rest is the nonce
  EXPECT_EQ(after.number, before.number + 1);
  EXPECT_EQ(wharf_holds(db, after), WHARF_OK);
  EXPECT_EQ(get("k"), "v");
  EXPECT_EQ(wharf_holds(db, {after.epoch, after.number + 1}), WHARF_ABSENT);
  EXPECT_EQ(wharf_holds(db, {after.epoch + 1, after.number}), WHARF_ABSENT);
}

}  // namespace
}  // namespace wharf::test
