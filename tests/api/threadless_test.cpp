// A process that may start no more threads: whatever a background thread would do still gets done.
#include "api/threadless.h"

#include <thread>

#include "handle/idle_pool.h"

namespace wharf::test {
namespace {

TEST_F(Threadless, ADeferredCommitBecomesDurable) {
  without_threads({}, [](Database& database, Table table) {
    for (uint64_t row = 0; row < 3; ++row) {
      const Ticket ticket =
          database.update_deferred([&](Transaction& txn) { txn.put(table, key_of(row), "v"); });
      EXPECT_TRUE(database.poll(ticket));
    }
  });
}

// Otherwise each commit near the cap would be delayed for a checkpoint that nobody was running.
TEST_F(Threadless, TheLogIsCheckpointedBeforeItIsFull) {
  Options options = tiny_options();
  options.log_bytes_max = 128 << 20;
  without_threads(options, [&](Database& database, Table table) {
    for (uint64_t row = 0; database.stats().checkpointed_pages == 0; ++row) {
      database.update([&](Transaction& txn) { txn.put(table, key_of(row % 8), patterned(200, row)); });
      ASSERT_LT(database.stats().backlog_bytes, options.log_bytes_max / 8);
    }
  });
}

TEST_F(Threadless, WhatABurstLeavesIdleIsLetGo) {
  without_threads({}, [](Database& /*database*/, Table /*table*/) {
    using Item = std::shared_ptr<int>;
    const Item shared = std::make_shared<int>();
    IdlePool<Item> pool(256, ErrorLog::none());
    for (uint32_t slot = 0; slot < 100; ++slot) pool.put(std::make_unique<Item>(shared), slot);
    EXPECT_LE(shared.use_count() - 1, 3);
  });
}

TEST(IdlePool, SeatsOpenOnlyForSeveralThreadsAndAreEmptiedAgain) {
  using Item = std::shared_ptr<int>;
  const Item shared = std::make_shared<int>();
  IdlePool<Item> pool(256, ErrorLog::none());
  const auto seat = [&] {
    auto item = std::make_unique<Item>(shared);
    return pool.try_seat(item.get(), 0) && item.release() != nullptr;
  };
  for (int turn = 0; turn < 1000; ++turn) ASSERT_FALSE(seat());

  int seated = 0;
  for (int turn = 0; turn < 200 && seated < 10; ++turn) std::jthread([&] { seated += seat() ? 1 : 0; });
  EXPECT_EQ(seated, 10);
  for (int wait = 0; wait < 6000 && shared.use_count() > 2; ++wait)
    platform::sleep_for(10 * platform::millisecond);
  EXPECT_EQ(shared.use_count() - 1, 1);
}

}  // namespace
}  // namespace wharf::test
