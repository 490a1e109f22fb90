// Readers without write access, beside writers.
#include "api/state.h"
#include "base/fail.h"
#include "base/hooks.h"
#include "operations/fixture.h"
#include "ops/watch/watch.h"
#include "platform/file.h"
#include "replica/tap.h"
#include "support/handle_of.h"
#include "wharf/diagnostics.h"
#include "wharf/events.h"
#include "wharf/feed.h"

namespace wharf::test {
namespace {

using namespace std::chrono_literals;

class Onlooker : public testing::Test {
 protected:
  Onlooker() { put_rows(writer(), "t", first_); }

  Database writer() const { return Database::open(path_, tiny_options()); }
  Database onlooker(std::chrono::nanoseconds timeout = 30s) const {
    return open_as_onlooker(path_, {.timeout = timeout, .geometry = Geometry::tiny()});
  }
  static Rows rows_in(Snapshot snapshot) { return contents_of(std::move(snapshot))["t"]; }
  // Often enough that the log's segments and the main file's blocks are all reused.
  static Rows overwrite_often(Database database) {
    Rows rows;
    for (uint64_t round = 1; round <= 30; ++round) {
      put_rows(database, "t", rows = numbered_rows(100, 200, round));
      if (round % 3 == 0) database.checkpoint();
    }
    return rows;
  }

  TempDir dir_;
  std::string path_ = dir_.file();
  Rows first_ = numbered_rows(100, 200);
};

TEST_F(Onlooker, SeesEachCommitOfWritersThatComeAndGo) {
  Database reader = onlooker();
  const Table table = reader.table("t");
  for (int session = 0; session < 4; ++session) {
    Database database = writer();
    for (int commit = 0; commit < 3; ++commit) {
      const std::string value = concat(session, " ", commit);
      put_rows(database, "t", {{"latest", value}});
      EXPECT_EQ(reader.snapshot().get(table, "latest"), value);
      EXPECT_EQ(reader.snapshot().point(), database.snapshot().point());
    }
  }
}

TEST_F(Onlooker, KeepsItsSnapshotsThroughResetsClosesAndCrashes) {
  Database reader = onlooker();
  Snapshot of_closed_file = reader.snapshot();
  std::optional<Database> database = writer();
  const Rows second = numbered_rows(100, 200, 77);
  put_rows(*database, "t", second);
  Snapshot of_log = reader.snapshot();
  overwrite_often(*database);
  database.reset();
  crash_after(path_, tiny_options(), [](Database& dying) { overwrite_often(dying); });
  const Rows last = overwrite_often(writer());
  EXPECT_TRUE(rows_in(std::move(of_log)) == second);
  EXPECT_TRUE(rows_in(std::move(of_closed_file)) == first_);
  EXPECT_TRUE(rows_in(reader.snapshot()) == last);
}

// A recovery checkpoints alone, and dies in its first flush. The disk fails to store that, and it leaves the cache during a look.
TEST_F(Onlooker, NumbersItsSnapshotRightlyThoughTheHeaderThatItSkippedToVanishes) {
  const Shared<Point> last;
  crash_after(path_, tiny_options(), [&](Database& database) {
    replica::keep_log_of_lone(handle_of(database), 1 << 20);
    for (uint64_t round = 1; round <= 3; ++round) put_rows(database, "t", {{"round", concat(round)}});
    *last = database.snapshot().point();
  });
  const std::string log = path_ + "-commits", stored = read_file(log);
  stop_child_at("flush.before_sync", [&] {
    instrumented::always_choose("open.without_reserve");
    put_rows(writer(), "t", {{"round", "lost"}});
  }).reset();

  const platform::File file = platform::File::open(log, platform::Access::write).value();
  bool has_vanished = false;
  instrumented::on_step([&](std::string_view step) {
    if (step != "onlooker.syncs_tail" || std::exchange(has_vanished, true)) return;
    file.write(0, stored + std::string(file.status().size - stored.size(), '\0'));
    fail(Errc::io, log, "the disk lacks its tail");
  });
  Database reader = onlooker();
  instrumented::on_step(nullptr);
  ASSERT_TRUE(has_vanished);
  EXPECT_EQ(reader.snapshot().point(), *last);
  put_rows(writer(), "t", {{"round", "later"}});
  EXPECT_EQ(rows_in(reader.snapshot()).at("round"), "later");
}

// Each block that a checkpoint has freed is overwritten in turn, as the next one might. So the old mirror stays sound.
TEST_F(Onlooker, TakesNoReusedBlockOfTheCatalogueForDamage) {
  constexpr uint32_t page_bytes = Geometry::tiny().page_bytes;
  {
    Database database = writer();
    database.table("needle");
    compact(database, {.pace = full_speed});
  }
  const std::string closed = read_file(path_);
  int freed = 0;
  for (size_t at = 0; (at = closed.find("needle", at + 1)) != std::string::npos;) {
    write_file(path_ = dir_.file(concat("copy-", at)), closed);
    Database database = writer(), reader = onlooker();
    Snapshot snapshot = reader.snapshot();
    put_rows(database, "t", numbered_rows(100, 200, 1));
    database.checkpoint();
    overwrite(path_, at / page_bytes * page_bytes, std::string(page_bytes, 'X'));
    if (!check(database, full_speed).damage.empty()) continue;
    ++freed;
    EXPECT_TRUE(rows_in(std::move(snapshot)) == first_);
    for (const RecordedError& error : diagnose(reader).errors) EXPECT_NE(error.name, "read.mirror");
  }
  EXPECT_GT(freed, 0);
}

TEST_F(Onlooker, KeepsItsSnapshotUnderAnotherProgramsLock) {
  const platform::File other = platform::File::open(path_, platform::Access::read).value();
  ASSERT_TRUE(other.try_lock(uint64_t{5} << 59, uint64_t{3} << 59, platform::LockKind::shared));
  const Database database = writer();
  const Rows second = numbered_rows(100, 200, 77);
  put_rows(database, "t", second);
  Snapshot snapshot = onlooker().snapshot();
  overwrite_often(database);
  EXPECT_TRUE(rows_in(std::move(snapshot)) == second);
}

TEST_F(Onlooker, KeepsHundredsOfSnapshotsThoughNoCheckpointListsThemAll) {
  constexpr int count = 400;
  Database database = Database::open(path_), reader = open_as_onlooker(path_);
  std::vector<Snapshot> snapshots;
  for (int number = 0; number < count; ++number) {
    put_rows(database, "t", {{"latest", concat(number)}});
    snapshots.push_back(reader.snapshot());
  }
  overwrite_often(database);
  for (int number = 0; number < count; ++number)
    ASSERT_EQ(snapshots[number].get(reader.table("t"), "latest"), concat(number));

  static thread_local int listed;
  listed = 0;
  instrumented::on_step([](std::string_view step) { listed += step == "snapshot.lock_found" ? 1 : 0; });
  EXPECT_EQ(database.attachments().back().oldest_snapshot, snapshots.front().position());
  instrumented::on_step([](std::string_view /*step*/) {});
  EXPECT_LT(listed, count / 2);
}

TEST_F(Onlooker, ThatIsPausedAtAnyStepHoldsUpNoOpenCommitOrClose) {
  for (const char* step :
       {"onlooker.has_header", "onlooker.has_survey", "onlooker.before_lock", "read.mid_copy"}) {
    crash_after(path_, tiny_options(), [&](Database& dying) { put_rows(dying, "t", first_); });
    const auto paused = stop_child_at(step, [&] {
      const Rows rows = rows_in(onlooker().snapshot());
      EXPECT_TRUE(rows == first_ || rows == numbered_rows(100, 200, 30)) << step;
    });
    Database database = writer();
    overwrite_often(database);
    database.close();
    EXPECT_FALSE(fs::exists(path_ + "-commits"));
    paused->resume();
    EXPECT_TRUE(paused->succeeds());
  }
}

TEST_F(Onlooker, ReadsChecksAndBacksUpBesideBusyWritersFromSeveralThreads) {
  const BusyWriter one(path_, tiny_options(), 1), other(path_, tiny_options(), 2);
  Database reader = onlooker();
  ASSERT_TRUE(eventually([&] { return reader.snapshot().point().number > 20; }));
  std::thread second([&] {
    for (int read = 0; read < 100; ++read) BusyWriter::expect_balanced(contents_of(reader.snapshot()));
  });
  std::string chain;
  uint64_t since = 0;
  for (int round = 0; round < 5; ++round) {
    since =
        backup(reader, [&](Bytes bytes) { chain += bytes; }, {.since = since, .pace = full_speed}).next_since;
    EXPECT_THAT(check(reader, full_speed).damage, testing::IsEmpty());
  }
  second.join();
  write_file(dir_.file("chain"), chain);
  restore({dir_.file("chain")}, dir_.file("restored"));
  BusyWriter::expect_balanced(contents_of(dir_.file("restored")));
}

// A flusher that was paused can write an old note over a newer one.
TEST_F(Onlooker, IsNotStaleThoughTheNoteIsBehindOrGone) {
  Database database = writer(), reader = onlooker();
  put_rows(database, "t", {{"key", "old"}});
  const std::string old_note = read_file(path_ + "-note");
  put_rows(database, "t", {{"key", "new"}});
  overwrite(path_ + "-note", 0, old_note);
  EXPECT_EQ(rows_in(reader.snapshot())["key"], "new");
  fs::remove(path_ + "-note");
  put_rows(database, "t", {{"key", "newest"}});
  EXPECT_EQ(rows_in(reader.snapshot())["key"], "newest");
}

TEST_F(Onlooker, WaitsForNoPausedFlusherOrFirstOpener) {
  for (const char* step : {"open.recovering", "flush.before_sync"}) {
    const auto paused = stop_child_at(step, [&] { put_rows(writer(), "u", {}); });
    EXPECT_TRUE(rows_in(onlooker().snapshot()) == first_);
  }
}

TEST_F(Onlooker, AMembersIncrementDoesNotEndBeforeItsBackup) {
  Database member = writer();
  put_rows(member, "t", {{"key", "old"}});
  const auto paused =
      stop_child_at("flush.before_sync", [&] { put_rows(writer(), "u", numbered_rows(20, 200)); });
  Database reader = onlooker();
  const BackupInfo base = backup(reader, [](Bytes /*bytes*/) {});
  ASSERT_TRUE(reader.snapshot().find_table("u"));
  EXPECT_GE(backup(member, [](Bytes /*bytes*/) {}, {.since = base.next_since}).position, base.position);
}

// The member's session has not marked the file in use.
TEST_F(Onlooker, ItsIncrementOfAClosedFileDoesNotEndBeforeAMembersBackup) {
  Database member = writer(), reader = onlooker();
  const uint64_t since = backup(member, [](Bytes /*bytes*/) {}).next_since;
  EXPECT_EQ(backup(reader, [](Bytes /*bytes*/) {}, {.since = since}).next_since, since);
}

TEST_F(Onlooker, CallsNoCommitLostWhileAWriterMayStillFlushIt) {
  const Shared<Point> before;
  const auto paused = stop_child_at("commit.after_order", [&] {
    Database database = writer();
    *before = database.snapshot().point();
    put_rows(database, "t", {{"key", "in doubt"}});
  });
  Database reader = onlooker(20ms);
  const Point next{before->epoch, before->number + 1};
  EXPECT_TRUE(reader.holds(*before));
  EXPECT_THAT([&] { return reader.holds(next); }, FailsWith(Errc::busy));
  EXPECT_THAT([&] { return reader.snapshot(Freshness::latest()); }, FailsWith(Errc::busy, "in doubt"));
  paused->kill();
  EXPECT_TRUE(eventually([&] { return !caught([&] { EXPECT_FALSE(reader.holds(next)); }, Errc::busy); }));
  EXPECT_TRUE(rows_in(reader.snapshot(Freshness::latest())) == first_);
}

TEST_F(Onlooker, ConfirmsNoCommitThatAMembersSnapshotWouldLack) {
  Database member = writer(), reader = onlooker(50ms);
  put_rows(member, "t", {{"marks", "the file in use"}});
  for (const std::string step : {"flush.before_sync", "flush.before_publish"}) {
    const Shared<std::atomic<uint64_t>> token;
    Child flusher([&] {
      Database database = writer();
      const Table table = database.table("t");
      instrumented::on_step([&](std::string_view reached) {
        if (reached == step && eventually([&] { return *token != 0; })) raise(SIGSTOP);
      });
      *token = database.update_deferred([&](Transaction& txn) { txn.put(table, "key", step); }).token;
      database.wait({*token});
    });
    ASSERT_TRUE(flusher.stops());
    const Ticket ticket{*token};
    const auto has_it = [&](Database& database) { return rows_in(database.snapshot())["key"] == step; };
    ASSERT_TRUE(has_it(reader));
    // The member's own thread may take the flush over at any time.
    EXPECT_TRUE(!reader.poll(ticket) || has_it(member));
    EXPECT_TRUE(caught([&] { reader.wait(ticket); }, Errc::busy) || has_it(member));
    EXPECT_TRUE(caught([&] { return reader.holds(reader.snapshot().point()); }, Errc::busy) ||
                has_it(member));
    Notifier notifier(reader);
    notifier.expect_durable(ticket);
    member.wait(ticket);
    EXPECT_TRUE(reader.poll(ticket));
    EXPECT_TRUE(eventually([&] { return notifier.next().has_value(); }));
    flusher.kill();
  }
}

TEST_F(Onlooker, ConfirmsACommitWhoseFlusherDiedBeforeItsLastNote) {
  Database member = writer(), reader = onlooker();
  put_rows(member, "t", {{"marks", "the file in use"}});
  Child flusher([&] {
    static std::atomic<bool> has_published;
    instrumented::on_step([](std::string_view reached) {
      if (reached == "flush.before_publish") has_published = true;
      if (reached == "flush.before_published_note" && has_published) raise(SIGSTOP);
    });
    put_rows(writer(), "t", {{"key", "new"}});
  });
  ASSERT_TRUE(flusher.stops());
  flusher.kill();
  EXPECT_TRUE(reader.holds(member.snapshot().point()));
}

TEST_F(Onlooker, ConfirmsTicketsAndHearsOfChanges) {
  Database reader = onlooker(), database = writer();
  const Table table = reader.table("t");
  const Position before = reader.snapshot().position();
  std::thread waiter([&] { EXPECT_TRUE(wait_for_change(reader, table, {"key", "kez"}, before, 60s)); });
  const Ticket ticket = database.update_deferred([&](Transaction& writes) { writes.put(table, "key", "v"); });
  reader.wait(ticket);
  EXPECT_EQ(reader.snapshot().get(table, "key"), "v");
  waiter.join();
}

TEST_F(Onlooker, ItsSnapshotsShowInTheWritersReports) {
  Database database = writer();
  const Snapshot snapshot = onlooker().snapshot();
  const Attachment listed = database.attachments().back();
  EXPECT_THAT(listed.roles, testing::ElementsAre("onlookers"));
  EXPECT_EQ(listed.snapshots, 1U);
  EXPECT_EQ(listed.oldest_snapshot, snapshot.position());
}

TEST_F(Onlooker, HoldsUpNoRestoreAndIsThenToldToOpenAgain) {
  Database reader = onlooker();
  backup(reader, fs::path(dir_.file("backup")));
  restore({dir_.file("backup")}, path_, {.replace = true});
  EXPECT_THAT([&] { return reader.snapshot(); }, FailsWith(Errc::incompatible, "was replaced"));
}

TEST_F(Onlooker, IsToldOfAnOlderCopyThatIsPutBack) {
  const std::string copy = read_file(path_);
  put_rows(writer(), "t", {{"key", "later"}});
  Database reader = onlooker();
  overwrite(path_, 0, copy);
  EXPECT_THAT([&] { return reader.snapshot(); }, FailsWith(Errc::incompatible, "overwritten"));
}

// The copy's history has by then passed the one that the reader knows.
TEST_F(Onlooker, NeverAnswersFromAHistoryThatACopyHasReplaced) {
  const std::string copy = read_file(path_);
  for (int session = 0; session < 8; ++session) put_rows(writer(), "t", {{"key", concat("lost", session)}});
  Database reader = onlooker();
  const Table table = reader.table("t");
  ASSERT_EQ(reader.snapshot().get(table, "key"), "lost7");
  write_file(path_, copy);
  {
    const Database database = writer();
    for (int commit = 0; commit < 20; ++commit) put_rows(database, "t", {{"key", concat("new", commit)}});
  }
  unrecorded(
      "a refusal is right too", [&] { EXPECT_EQ(reader.snapshot().get(table, "key"), "new19"); },
      Errc::incompatible);
}

// A copy is put back, and so many sessions follow that its header passes for a later one. The parameter is whether the copier
// truncates the file.
class OnlookerOfACopy : public Onlooker, public testing::WithParamInterface<bool> {
 protected:
  void put_back_and_go_on() const {
    if (GetParam()) fs::resize_file(path_, 0);
    overwrite(path_, 0, copy_);
    for (int session = 0; session < 10; ++session) put_rows(writer(), "other", {{"key", concat(session)}});
  }

  std::string copy_ = read_file(path_);
  Rows second_ = numbered_rows(100, 200, 77);
};

TEST_P(OnlookerOfACopy, MixesNoPageOfItIntoAnOpenSnapshot) {
  put_rows(writer(), "t", second_);
  Database reader = onlooker();
  const Table table = reader.table("t");
  Snapshot snapshot = reader.snapshot();
  ASSERT_EQ(snapshot.get(table, key_of(0)), second_.at(key_of(0)));
  put_back_and_go_on();
  EXPECT_THAT([&] { return snapshot.get(table, key_of(99)); }, FailsWith(Errc::incompatible, "overwritten"));
}

// Its table would name the one that the copy's history has made since.
TEST_P(OnlookerOfACopy, TakesNoSnapshotOfIt) {
  put_rows(writer(), "lost", second_);
  Database reader = onlooker();
  ASSERT_EQ(reader.snapshot().get(reader.table("lost"), key_of(0)), second_.at(key_of(0)));
  put_back_and_go_on();
  for (int tries = 0; tries < 2; ++tries)
    EXPECT_THAT([&] { return reader.snapshot(); }, FailsWith(Errc::incompatible, "overwritten"));
}

INSTANTIATE_TEST_SUITE_P(Truncates, OnlookerOfACopy, testing::Bool());

// The copy has the epoch of the snapshot, and lacks its last commit.
TEST_F(Onlooker, MixesNoPageOfALiveCopyIntoAnOpenSnapshot) {
  std::optional<Database> database = writer();
  put_rows(*database, "other", {{"key", "before the copy"}});
  copy_database(path_, dir_.file("copy"));
  const Rows second = numbered_rows(100, 200, 77);
  put_rows(*database, "t", second);
  database.reset();
  Database reader = onlooker();
  const Table table = reader.table("t");
  Snapshot snapshot = reader.snapshot();
  for (const char* suffix : {"", "-commits"})
    write_file(path_ + suffix, read_file(dir_.file("copy") + suffix));
  for (int session = 0; session < 10; ++session) put_rows(writer(), "other", {{"key", concat(session)}});
  EXPECT_THAT([&] { return snapshot.get(table, key_of(99)); }, FailsWith(Errc::incompatible, "overwritten"));
}

// The watch is driven by hand, since a notifier's thread might look while the writer is still there.
TEST_F(Onlooker, ItsFeedWakesForAWriterThatCameAndWentBetweenTwoLooks) {
  const auto enable = [](Database database) { return enable_feed(database, {"t"}); };
  const Point start = enable(writer());
  Database reader = onlooker();
  Handle& handle = Database::State::engine_behind(reader).handle();
  const std::unique_ptr<ops::Watch> watch = ops::watch_feed(handle, start);
  EXPECT_FALSE(watch->catch_up());
  put_rows(writer(), "t", {{"new", "row"}});
  handle.log().catch_up();
  EXPECT_TRUE(watch->catch_up());
}

TEST_F(Onlooker, WaitsFromItsPositionOnAClosedFileOnceAWriterHasOpenedThat) {
  const Position seen = onlooker().snapshot().position();
  const Database service = writer();
  Database reader = onlooker();
  const Change doubt = wait_for_change(reader, reader.table("t"), {}, seen, 0s);  // it was another handle's
  EXPECT_EQ(doubt.kind, Change::Kind::possible);
  const Change none = wait_for_change(reader, reader.table("t"), {}, doubt.position, 0s);
  EXPECT_FALSE(none);
  put_rows(service, "t", {{"new", "row"}});
  for (const Position after : {seen, none.position})
    EXPECT_TRUE(wait_for_change(reader, reader.table("t"), {}, after, 30s));
}

}  // namespace
}  // namespace wharf::test
