// Every call fits a small stack, such as a fiber's. The process may start no threads, so that checkpoints and all
// other background work are done by the call too.
#include <ucontext.h>

#include <algorithm>
#include <filesystem>

#include "api/fixture.h"
#include "api/threadless.h"
#include "wharf/feed.h"
#include "wharf/operations.h"

namespace wharf::test {
namespace {

// The promise is 32 KiB. The rest of that is for a signal's frame, or a thread's own records, and the caller.
constexpr size_t stack_bytes_max = 24 << 10;

// Runs `work` on a painted stack, and sees how much of the paint is gone.
void expect_to_fit(const char* name, const std::function<void()>& work) {
  constexpr char paint = '\x5A';
  static const std::function<void()>* running;
  running = &work;
  std::vector<char> stack(1 << 20, paint);
  ucontext_t caller{};
  ucontext_t fiber{};
  getcontext(&fiber);
  fiber.uc_stack = {.ss_sp = stack.data(), .ss_size = stack.size()};
  fiber.uc_link = &caller;
  makecontext(
      &fiber, [] { EXPECT_NO_THROW((*running)()); }, 0);
  swapcontext(&caller, &fiber);
  running = nullptr;
  const size_t used = stack.end() - std::ranges::find_if(stack, [](char byte) { return byte != paint; });
  std::cout << name << ": " << used << " bytes" << std::endl;
  EXPECT_LE(used, stack_bytes_max) << name;
}

class SmallStack : public Threadless, public testing::WithParamInterface<uint32_t> {};

TEST_P(SmallStack, IsEnoughForEveryCall) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__) || !defined(__OPTIMIZE__)
  GTEST_SKIP() << "this build has larger frames";
#endif
  const Options options{.geometry =
                            GetParam() == 1024 ? Geometry::tiny() : Geometry{.page_bytes = GetParam()}};
  // Long keys that differ only at their ends make deep trees.
  const auto key = [&](uint64_t row) {
    return std::string(options.geometry.page_bytes / 4, 'k').substr(0, 1900) + key_of(row);
  };
  const auto scattered = [&](uint64_t row) { return key_of(row % 50) + key(row * 7919 % 10007); };
  const std::string file = dir_.file();

  without_threads([&] {
    std::optional<Database> db;
    Table table;
    expect_to_fit("create", [&] { table = db.emplace(Database::open(file, options)).table("rows"); });
    expect_to_fit("small commits", [&] {
      for (uint64_t row = 0; row < 1500; ++row)
        std::ignore = db->update_deferred(
            [&](Transaction& txn) { txn.put(table, scattered(row), patterned(row * 37 % 900, row)); });
    });
    Snapshot old = db->snapshot();
    expect_to_fit("a large transaction", [&] {
      db->update([&](Transaction& txn) {
        txn.erase(table, Range{key_of(10), key_of(20)});
        for (uint64_t row = 0; row < 4000; ++row)
          txn.put(table, scattered(row), patterned(row % 100 == 0 ? 50'000 : 700, row));
      });
    });
    expect_to_fit("a conflict", [&] {
      Transaction loser = db->begin();
      put_all(loser, table, rows_of(loser, table, Range{key_of(30), key_of(32)}));
      db->update([&](Transaction& txn) { txn.erase(table, Range{key_of(31), key_of(33)}); });
      EXPECT_THAT([&] { loser.commit(); }, FailsWith(Errc::conflict));
    });
    expect_to_fit("checkpoint", [&] { db->checkpoint(); });
    expect_to_fit("an old snapshot", [&] { EXPECT_EQ(rows_of(old, table).size(), 1500); });
    expect_to_fit("wait", [&] { EXPECT_TRUE(wait_for_change(*db, table, {}, old.position())); });
    old = db->snapshot();
    expect_to_fit("bulk load", [&] {
      BulkLoader loader = db->bulk_load(db->table("loaded"));
      for (uint64_t row = 0; row < 2000; ++row) loader.append(key(row), "v");
      loader.commit();
    });
    expect_to_fit("drop", [&] {
      Transaction transaction = db->begin_exclusive();
      transaction.drop_table(transaction.find_table("loaded").value());
      transaction.commit();
      const Snapshot ended = std::move(old);
    });
    expect_to_fit("check", [&] { EXPECT_TRUE(check(*db).damage.empty()); });
    expect_to_fit("backup", [&] { backup(*db, std::filesystem::path(file + ".backup")); });
    expect_to_fit("verify", [&] { verify_backup(std::filesystem::path(file + ".backup")); });
    expect_to_fit("restore", [&] { restore({file + ".backup"}, file + ".restored"); });
    Point fed;
    expect_to_fit("enable a feed", [&] { fed = enable_feed(*db, {}, {.detail = FeedDetail::old_values}); });
    for (const uint64_t rows : {20, 2100}) {
      expect_to_fit("a fed transaction", [&] {
        db->update([&](Transaction& txn) {
          txn.erase(table, Range{key_of(40), key_of(40) + key(rows)});
          for (uint64_t row = 0; row < rows; ++row) txn.put(table, scattered(row), patterned(100, row));
        });
      });
    }
    expect_to_fit("read the feed", [&] {
      for (const FeedCommit& commit : db->feed(fed)) EXPECT_TRUE(commit.begin() != FeedCommit::end());
    });
    expect_to_fit("increment", [&] {
      backup(*db, std::filesystem::path(file + ".more"),
             {.since = describe_backup(file + ".backup").next_since});
    });
    expect_to_fit("restore that", [&] { restore({file + ".more"}, file + ".restored"); });
    expect_to_fit("compact", [&] { compact(*db, {.pace = {0}}); });
    expect_to_fit("close", [&] { db.reset(); });
    expect_to_fit("salvage", [&] { salvage(file, file + ".salvaged"); });

    db.emplace(Database::open(file, options)).update([&](Transaction& txn) {
      put_all(txn, table, numbered_rows(100, 100));
    });
    _exit(HasFailure() ? 1 : 0);  // with no close
  });
  without_threads([&] { expect_to_fit("recover", [&] { Database::open(file, options); }); });
}

INSTANTIATE_TEST_SUITE_P(PageBytes, SmallStack, testing::Values(1024, 4096, 16384));

}  // namespace
}  // namespace wharf::test
