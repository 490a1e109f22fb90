// A large crowd's waiters look less often, and keep less memory. Only the least length of a wait is checked, which load cannot spoil.
#include <deque>

#include "operations/fixture.h"
#include "shared/bell.h"
#include "support/handle_of.h"
#include "support/heap.h"

namespace wharf::test {
namespace {

class LargeCrowd : public testing::Test {
 protected:
  static constexpr uint32_t members = 4000;

  LargeCrowd() {
    put_rows(database_, "t", {{"k", "v"}});
    while (region_.slot_count() < members) slots_.emplace_back(region_);
  }

  TempDir dir_;
  Database database_ = Database::open(dir_.file());
  const Region& region_ = handle_of(database_).log().region();
  std::deque<OwnSlot> slots_;
};

TEST_F(LargeCrowd, GivesItsFlusherLongerTheMoreAreWaiting) {
  // Its deferred commits stand for the waiters', and the thread that flushes them never finishes.
  const std::unique_ptr<Child> flusher = idle_child([&](const std::function<void()>& idle) {
    Database database = Database::open(dir_.file());
    const Table table = database.table("t");
    put_rows(database, "t", {{"a", ""}});
    instrumented::on_step([](std::string_view step) {
      if (step == "flush.before_write") sleep_forever();
    });
    std::vector<Ticket> tickets;
    database.update_many(
        members / 4, [&](Transaction& txn, size_t /*index*/) { txn.put(table, "k", "w"); }, tickets);
    idle();
  });
  ASSERT_TRUE(eventually([&] { return Lease::holder(region_->flush.turn).has_value(); }));
  const platform::Nanos began = platform::now();
  put_rows(database_, "t", {{"b", ""}});
  EXPECT_GE(platform::now() - began, members * 25 * platform::microsecond);
}

TEST_F(LargeCrowd, NapsLongerWhileAnotherZeroesTheLog) {
  Child waiter([&] {
    Database database = Database::open(dir_.file());
    Handle& handle = handle_of(database);
    const Region& region = handle.log().region();
    Block& block =
        region->segments.blocks[handle.log().segments().find(generation_of(handle.durable())).value()];
    while (!block.keeper.compare_exchange({block.keeper.load().key, 0}, {UINT32_MAX, region.incarnation()}))
      continue;
    block.zeroed.store(0);
    const Bell bell(region->for_zeros.bell);
    const uint32_t first_signal = bell.signal();
    instrumented::on_step([&](std::string_view step) {
      thread_local platform::Nanos last_look = 0;
      thread_local int looks = 0;
      thread_local uint32_t signal = first_signal;
      if (step != "segments.waits_for_zeros") return;
      // The filler of any other segment rings the bell, which rightly ends a nap.
      if (const uint32_t rung = bell.signal(); std::exchange(signal, rung) != rung) looks = 0;
      if (++looks == 3) _exit(platform::now() - last_look >= members * platform::microsecond ? 0 : 1);
      region->for_zeros.wakings.fetch_add(members);  // as if all the others were waiting too
      last_look = platform::now();
    });
    put_rows(database, "t", {{"k", "w"}});
    _exit(2);
  });
  EXPECT_TRUE(waiter.succeeds());
}

TEST_F(LargeCrowd, KeepsNoBufferAfterTakingOverALongFlush) {
  constexpr int64_t flush_bytes = 400'000;
  const std::unique_ptr<Child> flusher = stop_child_at("flush.before_write", [&] {
    put_rows(Database::open(dir_.file()), "other", numbered_rows(flush_bytes / 1000, 1000));
  });
  const int64_t before = heap_bytes();
  put_rows(database_, "t", {{"k", "w"}});
  EXPECT_LT(heap_bytes() - before, flush_bytes / 2);
}

}  // namespace
}  // namespace wharf::test
