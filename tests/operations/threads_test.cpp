#include <random>

#include "operations/fixture.h"

namespace wharf::test {
namespace {

using Threads = TinyApi;

// Most of its worth is under ThreadSanitizer, since each pair of calls meets on one handle.
TEST_F(Threads, EveryCallMayShareOneHandle) {
  constexpr int thread_count = 4;
  constexpr int rounds = 6;
  std::atomic<int64_t> added = 0;
  const auto add = [&](Transaction& transaction) { transaction.add(table_, "count", 1); };
  const auto increment = [&](Transaction& transaction) {
    transaction.put(table_, "count", counter(counter_in(transaction, table_, "count") + 1));
  };
  const std::vector<std::function<void(const std::string&)>> calls = {
      [&](const auto&) { db().update(increment), ++added; },
      [&](const auto&) { db().wait(db().update_deferred(add)), ++added; },
      [&](const auto&) {
        const Ticket ticket = db().update_deferred(increment);
        EXPECT_TRUE(eventually([&] { return db().poll(ticket); }));
        ++added;
      },
      [&](const auto&) {
        Transaction transaction = db().begin_exclusive();
        increment(transaction);
        transaction.commit(), ++added;
      },
      [&](const auto&) {
        const int64_t acknowledged = added;
        Snapshot snapshot = db().snapshot();
        EXPECT_GE(counter_in(snapshot, table_, "count"), acknowledged);
        contents_of(std::move(snapshot));
      },
      [&](const std::string& name) { put_rows(db(), "large " + name, numbered_rows(300, 200)); },
      [&](const std::string& name) {
        const Table table = db().table("bulk " + name);
        BulkLoader loader = db().bulk_load(table);
        for (const auto& [key, value] : numbered_rows(100, 100)) loader.append(key, value);
        loader.commit();
        db().update([&](Transaction& transaction) { transaction.drop_table(table); });
      },
      [&](const auto&) {
        const Position before = db().snapshot().position();
        db().update(add), ++added;
        EXPECT_TRUE(wait_for_change(db(), table_, {}, before));
      },
      [&](const auto&) { db().checkpoint(); },
      [&](const auto&) { EXPECT_FALSE(db().attachments().empty()); },
      [&](const auto&) { EXPECT_GT(db().stats().main_file_bytes, 0U); },
      [&](const auto&) { backup(db(), [](Bytes /*bytes*/) {}, {.pace = full_speed}); },
      [&](const auto&) { expect_sound(db()); },
  };

  options_.timeout = patience;
  reopen();
  std::vector<std::jthread> threads(thread_count);
  for (int seed = 0; seed < thread_count; ++seed) {
    threads[seed] = std::jthread([&calls, seed] {
      std::mt19937 random(seed);
      auto order = calls;
      for (int round = 0; round < rounds; ++round) {
        std::ranges::shuffle(order, random);
        for (const auto& call : order) EXPECT_NO_THROW(call(std::to_string(seed)));
      }
    });
  }
  EXPECT_NO_THROW(compact(db(), {.pace = full_speed}));
  threads.clear();
  EXPECT_EQ(rows(), (Rows{{"count", counter(added)}}));
}

}  // namespace
}  // namespace wharf::test
