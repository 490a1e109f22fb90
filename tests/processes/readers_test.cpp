// Snapshots that outlive many log resets.
#include <filesystem>

#include "base/scope_exit.h"
#include "handle/handle.h"
#include "platform/instrumented/hooks.h"
#include "processes/bank.h"

namespace wharf::test {
namespace {

constexpr uint64_t bulky_bytes = 4'000'000;

void overwrite_all(Database& database, char fill) {
  const Table table = database.table("bulky");
  for (int batch = 0; batch < 200; ++batch) {
    database.update([&](Transaction& transaction) {
      for (int row = 0; row < 100; ++row) {
        transaction.put(table, std::to_string(batch * 100 + row), std::string(200, fill));
      }
    });
  }
  database.checkpoint();
}

class LongReader : public Bank {
 protected:
  Database start() {
    hire(2);
    for (int turn = 0; turn < 40; ++turn) EXPECT_TRUE(commits_more(turn % 2));
    return open();
  }

  // The old versions go at the next checkpoint, though it changes none of their pages.
  void expect_old_versions_to_make_room(Database& database) const {
    database.table("another");
    database.checkpoint();
    expect_old_versions_gone_and_their_room_reused(database);
  }

  void expect_old_versions_gone_and_their_room_reused(Database& database) const {
    EXPECT_EQ(database.stats().retained_bytes, 0);
    // The file's length also has the room for whatever was in the log, which depends on the timing.
    const Handle witness(path_, options_);
    const auto bytes_in_use = [&] {
      return uint64_t{witness.log().region()->checkpoint.room.end.load()} * options_.geometry.page_bytes;
    };
    const uint64_t before = bytes_in_use();
    const Table table = database.table("another");
    for (int batch = 0; batch < 50; ++batch) {
      database.update([&](Transaction& transaction) {
        for (int row = 0; row < 100; ++row)
          transaction.put(table, std::to_string(100'000 + batch * 100 + row), std::string(200, 'c'));
      });
    }
    database.checkpoint();
    EXPECT_LT(bytes_in_use(), before + bulky_bytes / 8);
  }
};

TEST_F(LongReader, KeepsItsSnapshotWhileTheLogResetsUnderItsCap) {
  Database database = start();
  const Table table = database.table("accounts");
  std::vector<std::pair<Snapshot, Contents>> readers;
  for (int reader = 0; reader < 4; ++reader) {
    Snapshot snapshot = database.snapshot();
    Contents contents = read_all(snapshot, table);
    readers.emplace_back(std::move(snapshot), std::move(contents));
    ASSERT_TRUE(log_resets(database, 30));
  }
  EXPECT_LE(std::filesystem::file_size(path_ + "-commits"), log_bytes_max);

  Snapshot fresh = database.snapshot();
  for (auto& [snapshot, contents] : readers) {
    EXPECT_EQ(read_all(snapshot, table), contents);
    EXPECT_NE(read_all(fresh, table), contents);
    EXPECT_NO_THROW(audit(std::move(snapshot)));
  }
  dismiss_all();
}

TEST_F(LongReader, WakesFromAStopToTheSameSnapshot) {
  hire(2);
  ASSERT_TRUE(commits_more(0));
  Child reader([&] {
    Database database = open();
    const Table table = database.table("accounts");
    Snapshot snapshot = database.snapshot();
    const Contents before = read_all(snapshot, table);
    raise(SIGSTOP);
    if (read_all(snapshot, table) != before) throw std::runtime_error("the snapshot changed");
    audit(std::move(snapshot));
  });
  ASSERT_TRUE(reader.stops());
  Database database = open();
  EXPECT_TRUE(log_resets(database, 100));
  reader.signal(SIGCONT);
  EXPECT_TRUE(reader.succeeds());
  dismiss_all();
}

TEST_F(LongReader, GivesItsSpaceBackWhenItIsKilled) {
  Database database = open();
  overwrite_all(database, 'a');
  Child reader([&] {
    const Snapshot snapshot = database.snapshot();
    raise(SIGSTOP);
  });
  ASSERT_TRUE(reader.stops());
  overwrite_all(database, 'b');
  ASSERT_GE(database.stats().retained_bytes, bulky_bytes);
  reader.kill();
  expect_old_versions_to_make_room(database);
}

TEST_F(LongReader, ItsSpaceIsGivenBackAfterEveryoneIsKilled) {
  Child everyone([&] {
    Database database = open();
    overwrite_all(database, 'a');
    const Snapshot snapshot = database.snapshot();
    overwrite_all(database, 'b');
    ASSERT_GE(database.stats().retained_bytes, bulky_bytes);
    raise(SIGSTOP);
  });
  ASSERT_TRUE(everyone.stops());
  everyone.kill();
  Database database = open();
  EXPECT_EQ(database.snapshot().get(database.table("bulky"), "0"), std::string(200, 'b'));
  // No commit comes first: a sweep that the recovery has set off could rightly keep a page for that commit's own snapshot.
  database.checkpoint();
  expect_old_versions_gone_and_their_room_reused(database);
}

// Ten leak for each checkpoint, and each needs a version of every page.
TEST_F(LongReader, ManyStayWithinTheCapAndTheNewestSurvives) {
  // Which checkpoints expire every snapshot depends on the versions' sizes, and nonces add to those.
  instrumented::always_choose("commit.no_nonce");
  const ScopeExit restore([]() noexcept { instrumented::always_choose(nullptr); });
  options_.retained_bytes_max = 1 << 20;
  options_.log_bytes_max = options_.geometry.checkpoint_bytes = 64 << 20;
  Database database = open();
  const Table table = database.table("small");
  std::vector<Snapshot> leaked;
  for (int turn = 0; turn < 200; ++turn) {
    database.update([&](Transaction& transaction) {
      for (int row = 0; row < 200; ++row)
        transaction.put(table, std::to_string(row), std::string(200, static_cast<char>(turn)));
    });
    leaked.push_back(database.snapshot());
    if (turn % 10 != 9) continue;
    database.checkpoint();
    ASSERT_LE(database.stats().retained_bytes,
              options_.retained_bytes_max + 4 * options_.geometry.segment_bytes);
  }
  EXPECT_LE(std::filesystem::file_size(path_), 3 * options_.retained_bytes_max);
  EXPECT_EQ(leaked[198].get(table, "0"), std::string(200, static_cast<char>(198)));
  EXPECT_EQ(error_of([&] { (void)leaked[0].get(table, "0"); }), Errc::snapshot_expired);
}

// Above, one checkpoint adds so much that about every third expires them all. Here each adds a fifth of the cap.
TEST_F(LongReader, TheNewestOfManySurvivesEveryCheckpointThatAddsLittle) {
  options_.retained_bytes_max = 1 << 20;
  options_.log_bytes_max = options_.geometry.checkpoint_bytes = 64 << 20;
  Database database = open();
  const Table table = database.table("small");
  std::vector<Snapshot> leaked;
  for (int turn = 0; turn < 90; ++turn) {
    database.update([&](Transaction& transaction) {
      for (int row = 0; row < 200; ++row)
        transaction.put(table, std::to_string(row), std::string(200, static_cast<char>(turn)));
    });
    leaked.push_back(database.snapshot());
    if (turn % 3 != 2) continue;
    database.checkpoint();
    ASSERT_EQ(leaked[turn - 1].get(table, "0"), std::string(200, static_cast<char>(turn - 1)));
    ASSERT_LE(database.stats().retained_bytes,
              options_.retained_bytes_max + 4 * options_.geometry.segment_bytes);
  }
  EXPECT_LE(std::filesystem::file_size(path_), 3 * options_.retained_bytes_max);
  EXPECT_EQ(error_of([&] { (void)leaked[0].get(table, "0"); }), Errc::snapshot_expired);
}

TEST_F(LongReader, ExpiresAtTheCapInsteadOfHoldingUpWritersOrReadingWrong) {
  options_.retained_bytes_max = bulky_bytes / 4;
  Database database = open();
  const Table table = database.table("bulky");
  overwrite_all(database, 'a');
  Snapshot snapshot = database.snapshot();
  Child writer([&] { overwrite_all(database, 'b'); });  // through the inherited handle
  ASSERT_TRUE(writer.succeeds());

  EXPECT_LE(database.stats().retained_bytes, options_.retained_bytes_max);
  const auto read_old_values = [&] {
    for (const auto [key, value] : snapshot.scan(table)) ASSERT_EQ(value, std::string(200, 'a'));
  };
  EXPECT_EQ(error_of(read_old_values), Errc::snapshot_expired);
  EXPECT_EQ(database.snapshot().get(table, "0"), std::string(200, 'b'));
}

}  // namespace
}  // namespace wharf::test
