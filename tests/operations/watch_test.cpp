#include "ops/watch/watch.h"

#include "api/state.h"
#include "base/scope_exit.h"
#include "operations/fixture.h"
#include "txn/large/drain.h"
#include "wharf/events.h"

namespace wharf::test {
namespace {

using namespace std::chrono_literals;
using Kind = Change::Kind;

class Watch : public Api {
 protected:
  Position position() { return db().snapshot().position(); }
  Change look(const Range& keys, Position after) { return wait_for_change(db(), table_, keys, after, 0s); }
  Position change(const std::function<void(Transaction&)>& body) { return db().update(body); }
  Position set(Bytes key, Bytes value) {
    return change([&](Transaction& transaction) { transaction.put(table_, key, value); });
  }
};

TEST_F(Watch, WakesForAnotherProcessesCommit) {
  const Position before = position();
  EXPECT_FALSE(wait_for_commit(db(), before, 1ms));
  const Shared<Position> written;
  Child writer([&] {
    std::this_thread::sleep_for(20ms);
    *written = set("job/1", "new");
  });
  EXPECT_EQ(wait_for_change(db(), table_, Range::prefix("job/"), before).kind, Kind::certain);
  EXPECT_TRUE(writer.succeeds());
  EXPECT_EQ(wait_for_commit(db(), before).position, *written);
}

TEST_F(Watch, FollowsATableThatIsNewerThanItsPosition) {
  const Position before = position();
  set("unrelated", "row");
  const Position created = change([&](Transaction& transaction) { transaction.create_table("later"); });
  const Table later = db().table("later");
  const Position written = change([&](Transaction& transaction) { transaction.put(later, "k", "v"); });
  EXPECT_EQ(wait_for_change(db(), later, {}, before, 0s).position, created);
  EXPECT_EQ(wait_for_change(db(), later, {}, created, 0s).position, written);
}

TEST_F(Watch, ReadsNoMoreOfABacklogThanItNeeds) {
  const Position before = position();
  const Position first = set("key", "first");
  for (uint64_t index = 0; index < 50; ++index) set(key_of(index), patterned(100, index));
  set("key", "<the far end>");
  const std::string log = path() + "-commits";
  const std::array copies{read_file(log).find("the far end"), read_file(log).rfind("the far end")};
  ASSERT_NE(copies[0], copies[1]);
  for (const uint64_t far_end : copies) overwrite(log, far_end, "#");
  const Change seen = wait_for_commit(db(), before, 0s);
  for (const uint64_t far_end : copies) overwrite(log, far_end, "t");
  EXPECT_EQ(seen.kind, Kind::certain);
  EXPECT_EQ(seen.position, first);
}

TEST_F(Watch, FollowsABacklogOfOneLeafInLinearTime) {
  constexpr uint64_t commits = 3000;
  Position seen = position();
  std::vector<Ticket> tickets;
  for (uint64_t index = 0; index < commits; ++index) {
    tickets.push_back(
        db().update_deferred([&](Transaction& transaction) { transaction.add(table_, "count", 1); }));
  }
  db().wait(tickets.back());
  for (const Ticket& ticket : tickets) {
    const Change next = look({}, seen);
    ASSERT_EQ(next.kind, Kind::certain);
    ASSERT_EQ(seen = next.position, ticket.position);
  }
  EXPECT_THAT(times_reached("versions.short_cut"), testing::AllOf(testing::Gt(0), testing::Lt(20 * commits)));
}

TEST_F(Watch, SleepsThroughNeighboursSplitsAndRewritesOfTheSameValue) {
  const Range key{key_of(500), key_of(500) + '\0'};
  set(key.begin, "same");
  const Position before = position();
  for (uint64_t index = 0; index < 1000; index += 3) set(key_of(index), patterned(200, index));
  set(key.begin, "same");
  db().table("unrelated");
  const Position last = position();
  const Change seen = look(key, before);
  EXPECT_FALSE(seen);
  EXPECT_GE(seen.position, last);  // the background thread may move the log on to a new segment
  EXPECT_LE(seen.position, position());
}

TEST_F(Watch, ReportsEachChangeInTurnEvenOnesThatWereUndone) {
  load(numbered_rows(2000, 100));
  const Range keys = Range::prefix("key000010");
  Position seen = position();
  const std::vector<Position> changes = {
      set("key000010x", "new"),
      change([&](Transaction& transaction) { transaction.erase(table_, "key000010x"); }),
      set(key_of(1099), patterned(20'000, 1)),
      change([&](Transaction& transaction) {
        transaction.erase(table_, Range{key_of(1090), key_of(1200)});
      }),
      change([&](Transaction& transaction) { put_all(transaction, table_, numbered_rows(9000, 400)); }),
      change([&](Transaction& transaction) { transaction.drop_table(table_); })};
  for (const Position expected : changes) {
    const Change found = look(keys, seen);
    EXPECT_EQ(found.kind, Kind::certain);
    EXPECT_EQ(seen = found.position, expected);
  }
  EXPECT_THAT([&] { look(keys, seen); }, FailsWith(Errc::not_found));
}

TEST_F(Watch, MissesNothingAcrossACheckpointOrAReopening) {
  load(numbered_rows(2000, 100));
  const Position before = position();
  set(key_of(5), "changed");
  set(key_of(5), patterned(100, 5));
  reopen();
  EXPECT_EQ(look(Range::prefix(key_of(5)), before).kind, Kind::possible);
  const Change elsewhere = look(Range::prefix(key_of(1900)), before);
  EXPECT_EQ(elsewhere.kind, Kind::possible);  // the position might be another history's
  EXPECT_FALSE(look(Range::prefix(key_of(1900)), elsewhere.position));
  EXPECT_TRUE(wait_for_commit(db(), before, 0s));
}

TEST_F(Watch, ThatIsUnderWayStaysQuietAcrossACheckpointOfOtherLeaves) {
  load(numbered_rows(2000, 100));
  Handle& handle = Database::State::engine_behind(db()).handle();
  const auto near = ops::watch_rows(handle, table_, Range::prefix(key_of(5)), LogPosition{position()});
  const auto far = ops::watch_rows(handle, table_, Range::prefix(key_of(1900)), LogPosition{position()});
  set(key_of(5), "changed");
  db().checkpoint();
  EXPECT_TRUE(near->catch_up());
  EXPECT_FALSE(far->catch_up());
}

class WatchOfARestoredCopy : public Watch {
 protected:
  void SetUp() override {
    Watch::SetUp();
    set("key", "first");
    since_ = backup(db(), path() + ".full", {.pace = full_speed}).next_since;
    roll_back();
  }

  std::string restored() { return path() + ".spare"; }
  void roll_back() { restore({path() + ".full"}, restored(), {.replace = true}); }
  void take_increment(const std::string& value) {
    set("key", value);
    since_ = backup(db(), path() + value, {.since = since_, .pace = full_speed}).next_since;
    restore({path() + value}, restored());
  }

  // Each kind of watch reports once, and is quiet from there.
  void expect_possible(Database reader, Position seen) {
    const Table table = reader.snapshot().find_table("main").value();
    const Change found = wait_for_change(reader, table, {}, seen, 0s);
    EXPECT_EQ(found.kind, Kind::possible);
    EXPECT_FALSE(wait_for_change(reader, table, {}, found.position, 0s));
    EXPECT_EQ(wait_for_commit(reader, seen, 0s).kind, Kind::possible);
    Notifier notifier(reader);
    notifier.expect_change(table, {}, seen);
    const auto event = notifier.next();
    ASSERT_TRUE(event);
    EXPECT_EQ(event->change.kind, Kind::possible);
  }

  Position since_ = 0;
};

TEST_F(WatchOfARestoredCopy, MissesNoIncrement) {
  for (int round = 0; round < 12; ++round) {
    const Position seen = Database::open(restored()).snapshot().position();
    take_increment(std::to_string(round));
    expect_possible(round % 2 == 0 ? Database::open(restored()) : open_as_onlooker(restored()), seen);
  }
}

TEST_F(WatchOfARestoredCopy, MissesNoRollbackOfAFileThatWasClosedOrCrashed) {
  const Shared<Position> seen;
  const auto write = [&](Database& writer) {
    put_rows(writer, "main", {{"key", "later"}});
    *seen = writer.snapshot().position();
  };
  for (int round = 0; round < 12; ++round) {
    for (int crash = 0; crash < 3; ++crash) crash_after(restored(), {}, write);
    if (round % 2 == 0) Database::open(restored());
    roll_back();
    if (round % 3 == 0) put_rows(Database::open(restored()), "other", {{"key", "value"}});
    expect_possible(Database::open(restored()), *seen);
  }
}

// Another history's positions lie anywhere among this one's, or between its generations.
TEST_F(Watch, VouchesOnlyForPositionsThatItsLogHas) {
  load(numbered_rows(2000, 100));
  std::set<Position> own;
  for (uint64_t row = 0; row < 5; ++row) own.insert(set(key_of(row), patterned(100, row + 1)));
  const Range keys = Range::prefix(key_of(1900));
  for (const Position seen : own) EXPECT_EQ(look(keys, seen).kind, Kind::none);
  for (const Position seen : own) {
    if (seen == *own.rbegin()) continue;
    EXPECT_EQ(look(keys, seen + 8).kind, Kind::possible);
    EXPECT_EQ(wait_for_commit(db(), seen + 8, 0s).kind, Kind::possible);
  }
}

TEST_F(WatchOfARestoredCopy, MissesNoChangeOfACopyThatIsPutBack) {
  const std::string copy = read_file(restored());
  const Position floor = Database::open(restored()).snapshot().position();
  put_rows(Database::open(restored()), "main", {{"key", "undone"}});
  write_file(restored(), copy);
  Database reader = Database::open(restored());
  put_rows(reader, "other", {{"key", "value"}});
  const Position opened = reader.snapshot().position();
  put_rows(reader, "other", {{"key", "again"}});
  reader.checkpoint();
  // The undone session may have given out any of these.
  for (const Position seen : {floor + 8, opened + 8, opened + 16}) expect_possible(reader, seen);
}

// With no skips, the two histories give out the very same positions.
TEST_F(WatchOfARestoredCopy, MissesNoChangeAtAnEqualPosition) {
  instrumented::always_choose("open.skips_no_generations");
  const ScopeExit restore_choice([]() noexcept { instrumented::always_choose(nullptr); });
  const std::string copy = read_file(restored());
  const auto write = [&](const std::string& value) {
    Database writer = Database::open(restored());
    put_rows(writer, "main", {{"key", value}});
    return writer;
  };
  const Position kept = write("undone").snapshot().position();
  write_file(restored(), copy);
  Database writer = write("redone");
  ASSERT_EQ(writer.snapshot().position(), kept);

  Database reader = Database::open(restored());
  const Table table = reader.table("main");
  Notifier notifier(reader);
  notifier.expect_change(table, Range::prefix("ke"), kept);
  EXPECT_EQ(notifier.next().value().change.kind, Kind::possible);
  // Each watcher that kept the number is told, and only once.
  for (const Range& keys : {Range{}, Range::prefix("k"), Range::prefix("key")}) {
    const Change found = wait_for_change(reader, table, keys, kept, 0s);
    EXPECT_EQ(found.kind, Kind::possible);
    EXPECT_FALSE(wait_for_change(reader, table, keys, found.position, 0s));
  }
  EXPECT_EQ(wait_for_commit(reader, kept, 0s).kind, Kind::possible);
  EXPECT_FALSE(wait_for_commit(reader, kept, 0s));
}

TEST_F(Watch, SleepsOnEveryPositionThatItsHandleGaveOut) {
  std::vector<Position> given{position(), set("a", "1")};
  const auto put = [&](Transaction& transaction, size_t index) {
    transaction.put(table_, key_of(index), "v");
  };
  std::vector<Ticket> tickets;
  db().update_many(3, put, tickets);
  given.push_back(db().wait(tickets.back()));
  for (size_t index = 0; index < 600; ++index) {
    Transaction transaction = db().begin();
    put(transaction, index % 3);
    given.push_back(transaction.commit_deferred().position);
  }
  for (const Position seen : given) EXPECT_EQ(look(Range::prefix("z"), seen).kind, Kind::none);
}

TEST_F(Watch, ADatabaseThatIsMadeAnewHasOtherPositions) {
  std::set<Position> given;
  for (int round = 0; round < 4; ++round) {
    EXPECT_TRUE(given.insert(Database::open(path() + "-anew").snapshot().position()).second);
    fs::remove(path() + "-anew");
  }
}

// A grafted leaf is older than the erase of a key that it comes to cover.
class WatchBesideAGraft : public Watch, public testing::WithParamInterface<std::string> {};

TEST_P(WatchBesideAGraft, MissesNoEraseAcrossACheckpoint) {
  const std::string key = GetParam();
  Rows base{{key, "soon erased"}};
  for (const auto& [numbered, value] : numbered_rows(200, 100)) base['a' + numbered] = value;
  load(base);
  stopped_at("txn.published", [&] { load(numbered_rows(40'000, 100)); })->kill();
  const Position before = position();
  const auto erase = [&] { change([&](Transaction& transaction) { transaction.erase(table_, key); }); };
  stopped_at("commit.after_order", erase)->kill();  // before it can help with the drain

  Handle& handle = Database::State::engine_behind(db()).handle();
  txn::Chunker chunker(handle);
  ASSERT_TRUE(txn::Drain().chunk(*handle.lane(), chunker));
  handle.checkpoint(handle.deadline());
  ASSERT_FALSE(db().snapshot().get(table_, key));
  EXPECT_EQ(look(Range::prefix(key), before).kind, Kind::possible);
}

INSTANTIATE_TEST_SUITE_P(AmongAndAfterItsKeys, WatchBesideAGraft, testing::Values(key_of(100) + 'x', "z"));

TEST_F(Watch, WakesThoughTheCommitterDiedBeforeItsFlush) {
  const Position before = position();
  stop_child_at("flush.before_write", [&] { put("key", "ordered"); })->kill();
  ASSERT_EQ(db().stats().durable, before);  // a snapshot would flush it
  EXPECT_TRUE(wait_for_change(db(), table_, {}, before, 60s));
  EXPECT_EQ(rows().at("key"), "ordered");
}

TEST_F(Watch, CanBeInterruptedAndRefusesAPositionFromTheFuture) {
  Database other = Database::open(path(), {.interrupted = [asked = 0]() mutable { return ++asked > 3; }});
  EXPECT_THAT([&] { wait_for_commit(other, other.snapshot().position()); }, FailsWith(Errc::interrupted));
  EXPECT_THAT([&] { wait_for_commit(db(), position() + 1000); }, FailsWith(Errc::invalid_argument));
  EXPECT_EQ(look({}, position() - 3).position, position());  // no commit ended there
}

class TinyWatch : public Api {
 protected:
  TinyWatch() : Api({.log_bytes_max = 64 << 20, .geometry = Geometry::tiny()}) {}
};

// Each side moves only when it sees the other's move, so one missed change would stop the game.
// Checkpoints run in the background at their own pace, so the game lasts until it has seen enough of them.
TEST_F(TinyWatch, TwoProcessesTakeTurnsThroughManyLogResets) {
  constexpr int64_t moves = 600;
  constexpr int64_t game_over = -1;
  const uint64_t resets = db().stats().log_resets + 20;
  const auto give_up = std::chrono::steady_clock::now() + 60s;
  const auto has_seen_resets = [&] { return db().stats().log_resets >= resets; };
  const BusyWriter noise(path(), options_, 1);
  const auto play = [&](int64_t side) {
    for (;;) {
      std::optional<Snapshot> snapshot = db().snapshot();
      const int64_t count = counter_in(*snapshot, table_, "ball");
      const Position seen = snapshot->position();
      snapshot.reset();
      if (count == game_over) return;
      if (count % 2 == side) {
        const bool last = count >= moves && (has_seen_resets() || std::chrono::steady_clock::now() > give_up);
        put("ball", counter(last ? game_over : count + 1));
      } else {
        ASSERT_TRUE(wait_for_change(db(), table_, Range::prefix("ball"), seen, 60s));
      }
    }
  };
  Child other([&] { play(1); });
  play(0);
  EXPECT_TRUE(other.succeeds());
  EXPECT_TRUE(has_seen_resets());
  EXPECT_LT(db().stats().log_file_bytes, options_.log_bytes_max * 3 / 4) << "only a full log was reset";
}

// The first commit changes none of the watched leaves, but puts them under a new branch.
TEST(WatchedLeaf, IsFollowedThroughASplitAfterItsBranchHasSplit) {
  for (int distant = 100; distant <= 400; distant += 50) {
    const TempDir dir;
    Options options;
    options.geometry.page_bytes = 512;
    Database database = Database::open(dir.file(), options);
    const Table table = database.table("t");
    const auto put = [&](const std::string& prefix, int count) {
      database.update([&](Transaction& change) {
        for (int row = 0; row < count; ++row)
          change.put(table, prefix + std::to_string(1000 + row), std::string(40, 'v'));
      });
    };
    put("a", 2000);
    put("y", 30);
    const Position after = database.snapshot().position();
    put("b", distant);
    put("y2", 20);
    put("z", 1);
    const Change change = wait_for_change(database, table, {"z", "zz"}, after, std::chrono::seconds(0));
    EXPECT_NE(change.kind, Change::Kind::none) << distant;
  }
}

}  // namespace
}  // namespace wharf::test
