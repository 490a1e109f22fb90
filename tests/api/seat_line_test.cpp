// More interactive transactions than the locks have seats.
#include "txn/locks/seat_line.h"

#include <chrono>

#include "api/fixture.h"
#include "txn/locks/lock_holder.h"

namespace wharf::test {
namespace {

using platform::millisecond;

class SeatLine : public TinyApi {
 protected:
  SeatLine() {
    while (const auto place = locks_.sit(0)) taken_.push_back(*place);
  }
  ~SeatLine() override { instrumented::on_step(nullptr); }

  bool gets_seat(platform::Nanos standstill_max, const std::function<bool()>& is_out_of_time) {
    return txn::await_seat(locks_, 0, standstill_max, is_out_of_time).has_value();
  }

  Handle handle_{path(), options_};
  txn::LockTable locks_{handle_.log().region()};
  std::vector<txn::LockTable::Place> taken_;
};

TEST_F(SeatLine, AWaiterStaysForAsLongAsOthersGetSeats) {
  const platform::Nanos until = platform::now() + 50 * millisecond;
  EXPECT_TRUE(gets_seat(millisecond, [&] {
    locks_.line().seated.fetch_add(1);
    if (platform::now() > until) locks_.vacate(taken_.front());
    return false;
  }));
}

TEST_F(SeatLine, AWaiterGoesOnWithoutIfNobodyGetsOneOrItsTimeIsUp) {
  EXPECT_FALSE(gets_seat(10 * millisecond, [] { return false; }));
  EXPECT_FALSE(gets_seat(Deadline::forever, [] { return true; }));
  EXPECT_EQ(TicketQueue(locks_.region(), locks_.line().queue).length(), 0);
}

TEST_F(SeatLine, ANewcomerQueuesBehindWaitersButPassesThoseWhoHaveStopped) {
  locks_.vacate(taken_.front());
  locks_.line().queue.tickets.fetch_add(100);
  bool has_waited = false;
  EXPECT_TRUE(gets_seat(Deadline::forever, [&] { return has_waited = true, false; }));
  EXPECT_TRUE(has_waited);
}

TEST_F(SeatLine, AStandbysTransactionStandsInItForAsLongAsOthersGetSeats) {
  std::vector<txn::Lock> wanted{txn::Lock()};
  txn::LockHolder proxy(locks_, wanted);
  const txn::LockHolder::MoreTime no_more;
  proxy.ask({.is_writer = true, .wait_min = Deadline::forever}, 0, no_more);
  const platform::Nanos until = platform::now() + 2 * txn::LockHolder::doubtful_wait_max;
  while (platform::now() < until) {
    locks_.line().seated.fetch_add(1);
    ASSERT_FALSE(proxy.poll());
  }
  const TicketQueue queue(locks_.region(), locks_.line().queue);
  EXPECT_EQ(queue.length(), 1);
  for (const txn::LockTable::Place place : taken_) locks_.vacate(place);
  EXPECT_TRUE(proxy.poll());
  EXPECT_FALSE(proxy.has_given_up());
  EXPECT_EQ(queue.length(), 0);
  proxy.release();
}

}  // namespace
}  // namespace wharf::test
