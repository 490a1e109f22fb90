// Numbers that only rise, just past their boundaries. journal/counters.md lists them all.
#include "api/state.h"
#include "base/fail.h"
#include "base/hooks.h"
#include "base/scope_exit.h"
#include "files/file_header.h"
#include "history/tokens.h"
#include "operations/fixture.h"
#include "wharf/events.h"
#include "wharf/feed.h"

namespace wharf::test {
namespace {

class Counters : public testing::Test {
 protected:
  Counters() { put_rows(open(), "t", numbered_rows(100, 200)); }

  Database open() const {
    Options options = tiny_options();
    options.timeout = std::chrono::minutes(2);
    return Database::open(path_, options);
  }
  static const Region& region_of(Database& database) {
    return Database::State::engine_behind(database).handle().log().region();
  }

  void change_closed_mark(const std::function<void(ClosedMark&)>& change) const {
    const platform::File file =
        platform::File::open(platform::resolve_path(path_), platform::Access::write).value();
    FileHeader header = read_file_header(file).value();
    change(header.closed);
    write_closed_mark(file, header.identity.database_id, header.closed);
  }

  // Snapshots, tickets, watches, the feed and backups, through many checkpoints and a crash.
  void expect_all_to_work() const {
    std::optional<Database> database = open();
    const Table table = database->table("t");
    const Point start = enable_feed(*database);
    const BackupInfo full = backup(*database, dir_.file("full"), {.pace = full_speed});
    Database onlooker = open_as_onlooker(path_);
    std::vector<std::pair<Snapshot, Contents>> snapshots;
    constexpr int rounds = 20;
    for (int round = 1; round <= rounds; ++round) {
      const Position before = database->snapshot().position();
      const Rows rows = numbered_rows(20, 200, round);
      const Ticket ticket = database->update_deferred([&](Transaction& txn) { put_all(txn, table, rows); });
      database->wait({ticket.token});
      EXPECT_TRUE(wait_for_change(*database, table, {}, before, {}));
      EXPECT_FALSE(wait_for_change(*database, table, {}, ticket.token, {}));
      EXPECT_TRUE(database->holds(database->point_of({ticket.token})));
      if (round % 5 == 0) snapshots.emplace_back(onlooker.snapshot(), contents_of(database->snapshot()));
      database->checkpoint();
    }
    for (auto& [snapshot, contents] : snapshots) EXPECT_TRUE(contents_of(std::move(snapshot)) == contents);
    int commits = 0;
    for (Feed feed = database->feed(start); feed.next() != nullptr;) ++commits;
    EXPECT_EQ(commits, rounds);
    database.reset();

    crash_after(path_, tiny_options(), [](Database& dying) { put_rows(dying, "t", {{"last", "row"}}); });
    const Contents last = contents_of(database.emplace(open()).snapshot());
    EXPECT_EQ(last.at("t").at("last"), "row");
    backup(*database, dir_.file("more"), {.since = full.next_since, .pace = full_speed});
    restore({dir_.file("full"), dir_.file("more")}, dir_.file("restored"));
    EXPECT_TRUE(contents_of(dir_.file("restored")) == last);
    expect_sound(*database);
  }

  TempDir dir_;
  std::string path_ = dir_.file("db");
};

class Positions : public Counters, public testing::WithParamInterface<uint64_t> {};

TEST_P(Positions, PassTheirBoundary) {
  const LogPosition boundary{GetParam()};
  change_closed_mark([&](ClosedMark& mark) { mark.floor = start_of(generation_of(boundary) - 4); });
  instrumented::always_choose("snapshot.lists_few_locks");  // so that the onlooker's pins count
  const ScopeExit choose_freely([]() noexcept { instrumented::always_choose(nullptr); });
  expect_all_to_work();
  EXPECT_GT(open().snapshot().position(), number_of(boundary));
}

// Those of 32 bits of generations, of the last skip and of the tokens, and one among the tokens.
INSTANTIATE_TEST_SUITE_P(Counters, Positions,
                         testing::Values(uint64_t{1} << 54, uint64_t{1} << 61, token_bit, token_bit / 2 * 3));

class CommitNumbers : public Counters, public testing::WithParamInterface<CommitNumber> {};

TEST_P(CommitNumbers, PassTheirBoundary) {
  change_closed_mark([&](ClosedMark& mark) { mark.history_end.commit = GetParam() - 10; });
  expect_all_to_work();
  EXPECT_GT(open().snapshot().point().number, GetParam());
}

// A token has fewer bits of the nonce from the first on, and none from the last.
INSTANTIATE_TEST_SUITE_P(Counters, CommitNumbers,
                         testing::Values(CommitNumber{1} << 28, CommitNumber{1} << 32, CommitNumber{1} << 40,
                                         token_long_number));

TEST_F(Counters, OfFlushesAndOfTheGatesLineWrapUnderACrowd) {
  Database database = open();
  const Table table = database.table("count");
  const Region& region = region_of(database);
  constexpr uint32_t near_the_end = UINT32_MAX - 15;
  WaiterState& waiters = region->flush.waiters;
  waiters.signal.store(near_the_end);
  const Pair flushing = waiters.flushing.load();
  waiters.flushing.compare_exchange(flushing, {flushing.key, near_the_end});
  for (WaiterState::Bell& bell : waiters.late_bells) bell.store(near_the_end);
  region->gate.signal.store(near_the_end);
  region->gate.takings.store(near_the_end);
  region->gate.line.tickets.store(near_the_end);
  region->gate.line.front.store(near_the_end);

  constexpr int threads = 8, commits = 50;
  std::vector<std::jthread> crowd(threads);
  for (std::jthread& thread : crowd) {
    thread = std::jthread([&] {
      for (int commit = 0; commit < commits; ++commit) {
        Transaction txn = database.begin_exclusive();
        txn.put(table, "key", std::string(txn.get(table, "key").value_or("")) + "x");
        txn.commit();
      }
    });
  }
  crowd.clear();
  EXPECT_EQ(database.snapshot().get(table, "key"), std::string(size_t{threads} * commits, 'x'));
  EXPECT_LT(waiters.signal.load(), near_the_end);
}

TEST_F(Counters, OfCheckpointStepsCarryWithoutPassingForAnOverwrittenFile) {
  Database database = open();
  const Region& region = region_of(database);
  put_rows(database, "t", {{"k", "first"}});
  database.checkpoint();
  const uint64_t stored = region->marks.tally_stored.load() | UINT32_MAX;
  region->marks.tallies_drawn.store(uint64_t{UINT32_MAX} + 1);
  put_rows(database, "t", {{"k", "second"}});
  database.checkpoint();
  region->marks.tally_stored.store(stored);  // as if that step had been paused before it raised this
  put_rows(database, "t", {{"k", "third"}});
  database.checkpoint();
  EXPECT_EQ(contents_of(open().snapshot()).at("t").at("k"), "third");
}

TEST_F(Counters, OfOpensInOneSessionEndWithTheSession) {
  std::optional<Database> database = open();
  region_of(*database)->handles.incarnations.store(INT32_MAX - 1);
  put_rows(open(), "t", {{"k", "the last that opens"}});
  EXPECT_THAT([&] { open(); }, FailsWith(Errc::limit_exceeded));
  database.reset();
  EXPECT_EQ(contents_of(open().snapshot()).at("t").at("k"), "the last that opens");
}

}  // namespace
}  // namespace wharf::test
