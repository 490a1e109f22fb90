// A process that may start no more threads: whatever a background thread would do still gets done.
#include <sys/resource.h>

#include <filesystem>

#include "api/fixture.h"
#include "pager/idle_pool.h"

namespace wharf::test {
namespace {

class Threadless : public testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::permissions(dir_.path(), std::filesystem::perms::all);
    if (!Child(forbid_threads).succeeds()) GTEST_SKIP() << "threads cannot be forbidden here";
  }

  void without_threads(const Options& options, const std::function<void(Database&, Table)>& body) {
    EXPECT_TRUE(Child([&] {
                  forbid_threads();
                  Database database = Database::open(dir_.file(), options);
                  body(database, database.table("rows"));
                }).succeeds());
  }

 private:
  static void forbid_threads() {
    constexpr uid_t nobody = 65534;
    const rlimit none{};
    if (geteuid() == 0 && setuid(nobody) != 0) _exit(1);  // the limit does not bind root
    if (setrlimit(RLIMIT_NPROC, &none) != 0) _exit(1);
    try {
      const platform::Thread thread([] {});
    } catch (const Error&) {
      return;
    }
    _exit(1);
  }

  TempDir dir_;
};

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
  options.log_bytes_max = 64 << 20;
  without_threads(options, [&](Database& database, Table table) {
    for (uint64_t row = 0; database.stats().checkpointed_pages == 0; ++row) {
      database.update([&](Transaction& txn) { txn.put(table, key_of(row % 8), patterned(200, row)); });
      ASSERT_LT(database.stats().backlog_bytes, options.log_bytes_max / 4);
    }
  });
}

TEST_F(Threadless, WhatABurstLeavesIdleIsLetGo) {
  without_threads({}, [](Database& /*database*/, Table /*table*/) {
    using Item = std::shared_ptr<int>;
    const Item shared = std::make_shared<int>();
    IdlePool<Item> pool(256);
    for (uint32_t slot = 0; slot < 100; ++slot) pool.put(std::make_unique<Item>(shared), slot);
    EXPECT_LE(shared.use_count() - 1, 3);
  });
}

}  // namespace
}  // namespace wharf::test
