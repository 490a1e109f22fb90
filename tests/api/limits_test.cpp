// The stated limits, at the default geometry.
#include "wharf/limits.h"

#include <sys/resource.h>

#include <thread>

#include "api/fixture.h"
#include "commit/commit_loop.h"
#include "handle/handle.h"
#include "tree/space.h"

namespace wharf::test {
namespace {

using Limits = Api;

TEST_F(Limits, FourThousandHandlesAreOpenAtOnceAndEachCommits) {
  constexpr int processes = 32;
  constexpr int handles_each = 128;
  const auto count = [&](Database& other) {
    other.update([&](Transaction& transaction) { transaction.add(table_, "count", 1); });
  };
  std::vector<std::unique_ptr<Child>> children;
  for (int process = 0; process < processes; ++process) {
    children.push_back(std::make_unique<Child>([&] {
      rlimit files{};
      getrlimit(RLIMIT_NOFILE, &files);
      files.rlim_cur = files.rlim_max;
      setrlimit(RLIMIT_NOFILE, &files);
      std::vector<Database> handles;
      while (handles.size() < handles_each) count(handles.emplace_back(Database::open(path())));
      raise(SIGSTOP);
    }));
    ASSERT_TRUE(children.back()->stops());
  }
  EXPECT_EQ(db().attachments().size(), processes * handles_each + 1);
  db().update([&](Transaction& transaction) {
    EXPECT_EQ(counter_in(transaction, table_, "count"), processes * handles_each);
  });
}

// Every mapping of the log slows every flush.
TEST_F(Limits, AHandleMapsTheLogOnlyOnceItReadsItDensely) {
  load(numbered_rows(1000, 200));
  Database reader = Database::open(path(), {.read_only = true, .geometry = {.cache_pages = 8}});
  Snapshot snapshot = reader.snapshot();
  const uint64_t before = times_reached("log.mapped");
  EXPECT_TRUE(snapshot.get(table_, key_of(0)));
  EXPECT_EQ(times_reached("log.mapped"), before);
  for (uint64_t read = 0; read < 10'000; ++read) ASSERT_TRUE(snapshot.get(table_, key_of(read * 97 % 1000)));
  EXPECT_EQ(times_reached("log.mapped"), before + 1);
}

TEST_F(Limits, PastTheLastSlotOnlyThatCallFails) {
  options_.geometry.cache_pages = 8;
  reopen();
  put("key", "value");
  std::vector<Snapshot> snapshots;
  EXPECT_THAT(
      [&] {
        while (snapshots.size() <= limits::slots_max) snapshots.push_back(db().snapshot());
      },
      FailsWith(Errc::limit_exceeded, "slots_max"));
  EXPECT_GT(snapshots.size(), limits::slots_max - 8);
  EXPECT_EQ(snapshots.back().get(table_, "key"), "value");
  snapshots.clear();
  put("key", "later");
}

TEST_F(Limits, SnapshotsLeaveASlotForACheckpoint) {
  options_.geometry.cache_pages = 8;
  reopen();
  put("key", "value");
  Database other = Database::open(path(), options_);
  std::vector<Snapshot> snapshots;
  const auto take_all = [&] {
    for (;;) snapshots.push_back(other.snapshot());
  };
  EXPECT_THAT(take_all, FailsWith(Errc::limit_exceeded));
  db().checkpoint();
}

class AtTheLimitOfSnapshots : public Limits {
 protected:
  AtTheLimitOfSnapshots() {
    options_.geometry.cache_pages = 8;
    reopen();
    reader_ = Database::open(path(), options_);
  }
  void TearDown() override {
    snapshots_.clear();
    reader_.reset();
    Limits::TearDown();
  }
  void take_all(Database& database) {
    EXPECT_THAT(
        [&] {
          for (;;) snapshots_.push_back(database.snapshot());
        },
        FailsWith(Errc::limit_exceeded));
  }

  std::optional<Database> reader_;
  std::vector<Snapshot> snapshots_;
};

TEST_F(AtTheLimitOfSnapshots, OtherHandlesExclusiveTransactionsStopNoCheckpoint) {
  std::vector<Database> workers;
  while (workers.size() < 12) workers.push_back(Database::open(path(), options_));
  Database checkpointer = Database::open(path(), options_);
  take_all(reader_.value());
  for (Database& worker : workers) {
    Transaction transaction = worker.begin_exclusive();
    transaction.add(table_, "count", 1);
    transaction.commit();
  }
  checkpointer.checkpoint();
}

TEST_F(AtTheLimitOfSnapshots, TransactionsThatAreOpenCanCommitAndBeWaitedFor) {
  load(numbered_rows(3000, 8));
  Transaction reads = db().begin(), writes = db().begin(), deferred = db().begin();
  for (uint64_t row = 0; row < 3000; row += 2) std::ignore = reads.get(table_, key_of(row));
  reads.put(table_, "reads", "");
  std::ignore = writes.get(table_, "absent");
  for (uint64_t row = 0; row < 5000; ++row) writes.put(table_, "new" + key_of(row), "");
  deferred.put(table_, "deferred", "");
  take_all(db());
  EXPECT_NO_THROW(reads.commit());
  take_all(db());
  EXPECT_NO_THROW(writes.commit());
  take_all(db());
  const Ticket ticket = deferred.commit_deferred();
  take_all(db());
  EXPECT_NO_THROW(db().wait(ticket));
  take_all(db());
  EXPECT_LT(snapshots_.size(), limits::slots_max);
}

size_t slots_in_use(const Handle& handle) {
  return std::ranges::count_if(handle.log().region()->slots,
                               [](const Slot& slot) { return slot.owner.load() != 0; });
}

TEST_F(Limits, ClosedSnapshotsGiveTheirSlotsBack) {
  options_.geometry.cache_pages = 8;
  const Handle observer(path(), options_);
  const size_t before = slots_in_use(observer);
  std::vector<Database> handles;
  while (handles.size() < 60) {
    Database& other = handles.emplace_back(Database::open(path(), options_));
    std::vector<Snapshot> burst;
    while (burst.size() < 320) burst.push_back(other.snapshot());
  }
  // If they never come back, the test's own timeout ends this.
  while (slots_in_use(observer) > before + 3 * handles.size()) platform::sleep_for(platform::millisecond);
  for (Database& other : handles) EXPECT_EQ(other.snapshot().get(table_, "key"), std::nullopt);
}

// At 10,000 flushes a second, a 32-bit word wraps in five days.
TEST_F(Limits, NoCommitIsLostWhileTheRoundsAndSignalsWrapAround) {
  constexpr int threads = 16;
  constexpr int commits_each = 200;
  const Handle handle(path(), options_);
  SharedState& shared = handle.log().region().state();
  for (Atomic<uint32_t>* word :
       {&shared.flush.waiters.signal, &shared.gate.signal, &shared.handles.next_slot_to_probe}) {
    word->store(UINT32_MAX - 7);
  }
  AtomicPair<LogPosition>& flushing = shared.flush.waiters.flushing;
  ASSERT_TRUE(flushing.compare_exchange(flushing.load(), {flushing.key(), UINT32_MAX - 7}));
  const auto increment = [&](Transaction& transaction) {
    transaction.put(table_, "count", counter(counter_in(transaction, table_, "count") + 1));
  };
  const auto work = [&] {
    Database other = Database::open(path());
    for (int done = 0; done < commits_each; done += 2) {
      other.update(increment);
      Transaction transaction = other.begin_exclusive();
      increment(transaction);
      transaction.commit();
    }
  };
  for (std::vector<std::jthread> crew; crew.size() < threads;) crew.emplace_back(work);
  EXPECT_EQ(rows(), (Rows{{"count", counter(threads * commits_each)}}));
  EXPECT_LT(flushing.load().value, UINT32_MAX / 2);
}

constexpr uint32_t pages_spare = 2000;

// All but the last page numbers are reserved and never written.
void create_nearly_largest(const std::string& path) {
  Handle handle(path, {});
  const auto reserve = [&](PageEditor& pages) {
    tree::allocate_page(pages);
    tree::reserve_run(pages, limits::pages_max - pages_spare - tree::page_count(pages));
    return true;
  };
  order_edits(handle.lane()->committer(), reserve, handle.deadline());
}

TEST(Limit, ABulkLoadThatOutgrowsTheLargestFileEnds) {
  const TempDir dir;
  create_nearly_largest(dir.file());
  Database database = Database::open(dir.file());
  const Table table = database.table("main");
  BulkLoader loader = database.bulk_load(table);
  const auto too_much = [&] {
    for (const auto& [key, value] : numbered_rows(size_t{4} * pages_spare, 1500)) loader.append(key, value);
  };
  EXPECT_THAT(too_much, FailsWith(Errc::limit_exceeded, "grow past its limit"));
  EXPECT_THAT([&] { loader.commit(); }, FailsWith(Errc::invalid_argument, "has ended"));
  Snapshot snapshot = database.snapshot();
  EXPECT_TRUE(rows_of(snapshot, table).empty());
}

TEST(Limit, RowsAtTheEndOfTheLargestFileSurviveAndTheNextPageIsRefused) {
  const TempDir dir;
  create_nearly_largest(dir.file());
  const Rows rows = numbered_rows(1000, 3000);
  {
    Database database = Database::open(dir.file());
    const Table table = database.table("main");
    database.update([&](Transaction& transaction) { put_all(transaction, table, rows); });
    Snapshot old = database.snapshot();
    database.update([&](Transaction& transaction) { transaction.put(table, key_of(0), "changed"); });
    database.checkpoint();
    EXPECT_TRUE(rows_of(old, table) == rows);
    const auto too_much = [&](Transaction& transaction) {
      transaction.put(table, "large", patterned(size_t{pages_spare} * 4096, 1));
    };
    EXPECT_THAT([&] { database.update(too_much); }, FailsWith(Errc::limit_exceeded, "grow past its limit"));
    database.update([&](Transaction& transaction) { put_all(transaction, table, {*rows.begin()}); });
  }
  EXPECT_LT(std::filesystem::file_size(dir.file()), 256 << 20)
      << "pages that were never written take no room";
  Database database = Database::open(dir.file());
  Snapshot snapshot = database.snapshot();
  EXPECT_TRUE(rows_of(snapshot, database.table("main")) == rows);
}

}  // namespace
}  // namespace wharf::test
