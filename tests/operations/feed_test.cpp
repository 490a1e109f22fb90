#include "wharf/feed.h"

#include <random>

#include "files/file_header.h"
#include "operations/fixture.h"
#include "platform/file.h"
#include "store/root.h"
#include "support/without_nonces.h"

namespace wharf::test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using Kind = RowChange::Kind;

// Such as "put t k=v (was old)".
std::string text_of(const RowChange& change) {
  constexpr std::array kinds{"put", "erase", "add", "range", "create", "drop", "detail"};
  std::string text =
      std::string(kinds.at(static_cast<size_t>(change.kind))) + ' ' + std::string(change.table);
  if (change.kind == Kind::set_detail) return text + ' ' + std::to_string(static_cast<int>(change.detail));
  if (!change.key.empty()) text += ' ' + std::string(change.key);
  if (change.end) text += ".." + std::string(*change.end);
  if (change.kind == Kind::add && change.value) {
    text += '+' + std::to_string(change.amount) + '=' + std::to_string(load<int64_t>(change.value->data()));
  } else if (change.value) {
    text += '=' + std::string(*change.value);
  }
  if (change.knows_old)
    text += change.old_value ? " (was " + std::string(*change.old_value) + ')' : " (known)";
  return text;
}

using Texts = std::vector<std::string>;

std::vector<Texts> read_all(Feed& feed) {
  std::vector<Texts> commits;
  for (const FeedCommit& commit : feed) {
    Texts& changes = commits.emplace_back();
    for (const RowChange& change : commit) changes.push_back(text_of(change));
  }
  return commits;
}

void apply_row(Rows& rows, const RowChange& change) {
  const std::string key(change.key);
  const auto row = rows.find(key);
  const std::optional<Bytes> old = row == rows.end() ? std::nullopt : std::optional<Bytes>(row->second);
  EXPECT_TRUE(!change.knows_old || change.old_value == old) << key;
  if (change.kind == Kind::add) {
    EXPECT_EQ(change.value, counter((old ? load<int64_t>(old->data()) : 0) + change.amount)) << key;
  }
  change.kind == Kind::erase ? void(rows.erase(key)) : void(rows[key] = change.value.value());
}

// Brings a copy of the tables up to date, and holds each old value and sum against it.
void replay(Feed& feed, Contents& copy) {
  for (const FeedCommit& commit : feed) {
    for (const RowChange& change : commit) {
      const std::string table(change.table);
      if (change.kind == Kind::set_detail) continue;
      if (change.kind == Kind::create_table) {
        EXPECT_TRUE(copy.emplace(table, Rows()).second);
        continue;
      }
      Rows& rows = copy.at(table);
      if (change.kind == Kind::drop_table) {
        EXPECT_TRUE(!change.knows_old || rows.empty());
        copy.erase(table);
      } else if (change.kind == Kind::erase_range) {
        const auto first = rows.lower_bound(std::string(change.key));
        const auto last = change.end ? rows.lower_bound(std::string(*change.end)) : rows.end();
        EXPECT_TRUE(!change.knows_old || first == last);
        rows.erase(first, last);
      } else {
        apply_row(rows, change);
      }
    }
  }
}

class FeedApi : public Api {
 protected:
  explicit FeedApi(Options options = {.label = "tests"}) : Api(std::move(options)) {}

  Table table() { return db().table("t"); }
  void put(Bytes key, Bytes value) {
    db().update([&, target = table()](Transaction& txn) { txn.put(target, key, value); });
  }
  // Enables the feed for all tables, and starts a copy from a snapshot.
  void follow(const FeedOptions& options = {.detail = FeedDetail::old_values}) {
    enable_feed(db(), {}, options);
    Snapshot snapshot = db().snapshot();
    feed_ = db().feed(snapshot.point());
    copy_ = contents_of(std::move(snapshot));
  }
  void expect_copy_to_match() {
    replay(feed_.value(), copy_);
    EXPECT_TRUE(copy_ == contents_of(db().snapshot()));
  }
  void TearDown() override {
    feed_.reset();
    Api::TearDown();
  }

  std::optional<Feed> feed_;
  Contents copy_;
};

class TinyFeed : public FeedApi {
 protected:
  TinyFeed() : FeedApi(tiny_options()) {}
  static constexpr uint64_t small_feed_bytes = 256 << 10;
};

TEST_F(FeedApi, GivesEveryKindOfWriteByTransaction) {
  const FeedTime began =
      std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now()) - 20ms;
  const Point start = enable_feed(db(), {"t"});
  const Table fed = table(), other = db().table("other");
  const Ticket ticket = db().update_deferred([&](Transaction& txn) {
    txn.put(fed, "a", "first");
    txn.put(fed, "a", "1");
    txn.put(other, "a", "unfed");
    txn.add(fed, "n", 5);
  });
  db().update([&](Transaction& txn) { txn.put(other, "b", "unfed"); });
  db().update([&](Transaction& txn) {
    txn.put(fed, "c", "3");
    txn.erase(fed, Range{"b", "d"});
    txn.put(fed, "b", "");
    txn.erase(fed, "a");
    txn.add(fed, "n", -7);
  });
  db().update([&](Transaction& txn) {
    txn.drop_table(fed);
    txn.put(txn.create_table("t"), "z", "26");
  });
  Feed feed = db().feed(start);
  EXPECT_THAT(read_all(feed), ElementsAre(Texts{"create t"}, Texts{"put t a=1", "add t n+5=5"},
                                          Texts{"range t b..d", "erase t a", "put t b=", "add t n+-7=-2"},
                                          Texts{"drop t", "create t", "put t z=26"}));
  EXPECT_EQ(feed.point(), db().snapshot().point());

  feed = db().feed(start);
  feed.next();
  const FeedCommit& second = *feed.next();
  EXPECT_EQ(second.point, db().point_of(ticket));
  EXPECT_EQ(second.label, "tests");
  for (int run = 0; run < 2; ++run)
    EXPECT_EQ(text_of(*second.begin()), "put t a=1");  // as a body that is run again does
  EXPECT_GE(second.time, began);
  EXPECT_LE(second.time, std::chrono::system_clock::now());
  const FeedCommit kept = second;
  feed.next();
  EXPECT_THAT([&] { kept.begin(); }, FailsWith(Errc::invalid_argument, "moved on"));
}

TEST_F(FeedApi, EachTableHasItsDetailAndConsumersHearOfChangesToThat) {
  put("k", "old");
  put("l", "gone");
  Feed feed = db().feed(enable_feed(db(), {}, {.detail = FeedDetail::keys}));
  put("k", "unsaid");
  enable_feed(db(), {"t"}, {.detail = FeedDetail::old_values});
  db().update([&, fed = table()](Transaction& txn) {
    txn.put(fed, "k", "new");
    txn.erase(fed, Range{"l", "m"});
    txn.put(fed, "l", "again");
  });
  disable_feed(db(), {"t"});
  put("k", "unfed");
  EXPECT_THAT(read_all(feed), ElementsAre(Texts{"put t k"}, Texts{"detail t 3"},
                                          Texts{"erase t l (was gone)", "range t l..m (known)",
                                                "put t k=new (was unsaid)", "put t l=again (known)"},
                                          Texts{"detail t 0"}));
  const FeedStatus status = feed_status(db());
  EXPECT_EQ(status.other_tables, FeedDetail::keys);
  ASSERT_EQ(status.tables.size(), 1);
  EXPECT_EQ(status.tables[0].detail, FeedDetail::none);
  EXPECT_EQ(status.last, feed.point());
}

// The drop-in keeps that count, and every program's commit adds to it.
TEST_F(TinyFeed, HasTheCountOfCommits) {
  put_rows(db(), "__lmdb__", {{"commits", counter(5)}});
  follow();
  put("k", "small");
  put_rows(db(), "t", numbered_rows(3000, 50));
  expect_copy_to_match();
  EXPECT_EQ(copy_.at("__lmdb__").at("commits"), counter(8));
}

TEST_F(TinyFeed, CountsTheCommitsToOtherTablesToo) {
  put_rows(db(), "__lmdb__", {{"commits", counter(5)}});
  put("k", "first");
  Feed feed = db().feed(enable_feed(db(), {"__lmdb__"}));
  put("k", "small");
  put_rows(db(), "t", numbered_rows(3000, 50));
  EXPECT_EQ(read_all(feed).size(), 2U);
}

TEST_F(TinyFeed, RebuildsTablesFromRandomWritesOfAllSizes) {
  put("before", "the feed");
  follow();
  std::mt19937_64 random(7);
  for (int round = 0; round < 150; ++round) {
    const std::string name = "t" + std::to_string(random() % 3);
    const uint64_t rows = random() % 8 == 0 ? 600 : random() % 6;
    if (random() % 12 == 0 && !db().snapshot().find_table(name)) {
      BulkLoader loader = db().bulk_load(db().table(name));
      for (const auto& [key, value] : numbered_rows(rows, 200, round)) loader.append(key, value);
      loader.commit();
    }
    Transaction txn = random() % 4 == 0 ? db().begin_exclusive() : db().begin();
    const Table table = txn.create_table(name);
    if (const uint64_t first = random() % 2000; random() % 5 == 0)
      txn.erase(table, Range{key_of(first), key_of(first + random() % 700)});
    for (uint64_t row = 0; row < rows; ++row) {
      const std::string key = key_of(random() % 2000);
      const uint64_t choice = random() % 10;
      if (choice < 6)
        txn.put(table, key, patterned(random() % (random() % 40 == 0 ? 30'000 : 100), random()));
      if (choice == 6) txn.erase(table, key);
      if (choice > 6) txn.add(table, "counter" + key, static_cast<int64_t>(random()) / 1000);
    }
    if (random() % 8 == 0) txn.drop_table(table);
    txn.commit();
    if (round % 30 == 0) compact(db(), {.pace = full_speed});
    if (round % 10 == 0) expect_copy_to_match();
  }
  expect_copy_to_match();
  EXPECT_GT(times_reached("feed.wrote_piece_aside"), 0);
  EXPECT_GT(times_reached("feed.lists_old_rows"), 0);
}

TEST_F(TinyFeed, ALargeTransactionGivesTheSumsAndOldValuesAsOfItsCommit) {
  const Table fed = table();
  follow();
  Database other = Database::open(path(), options_);
  const auto interfere = [&](uint64_t rows, size_t bytes) {
    other.update([&](Transaction& txn) {
      txn.add(fed, "n", 10);
      put_all(txn, fed, numbered_rows(rows, bytes, bytes));
    });
  };
  at_step("feed.wrote_piece_aside", [&] { interfere(40, 300); });
  at_step("txn.before_publish", [&] { interfere(2, 20); });
  Transaction txn = db().begin();
  put_all(txn, fed, numbered_rows(3000, 50));
  txn.add(fed, "n", 1);
  txn.commit();
  expect_copy_to_match();
  EXPECT_EQ(copy_.at("t").at("n"), counter(21));
  EXPECT_EQ(times_reached("feed.corrected_event"), 41);
}

TEST_F(TinyFeed, ALargeTransactionHeedsAFeedThatBeginsBeforeItCommits) {
  const Table fed = table();
  at_step("txn.before_publish", [&] { follow(); });
  db().update([&](Transaction& txn) { put_all(txn, fed, numbered_rows(3000, 50)); });
  expect_copy_to_match();
}

TEST_F(TinyFeed, ALargeEraseListsTheRowsAsOfItsCommitWithoutAConflict) {
  put_rows(db(), "t", numbered_rows(3000, 50));
  follow();
  const Table fed = table();
  at_step("txn.before_publish", [&] {
    Database::open(path(), options_).update([&](Transaction& txn) {
      put_all(txn, fed, {{key_of(1500), "changed"}, {key_of(5000), "added"}});
      txn.erase(fed, key_of(10));
    });
  });
  Transaction txn = db().begin();
  txn.erase(fed, Range{key_of(5)});
  txn.erase(fed, key_of(1501));
  txn.commit();
  expect_copy_to_match();
  EXPECT_EQ(times_reached("feed.corrected_range"), 3);
}

TEST_F(TinyFeed, AKilledLargeTransactionLeavesNoEvents) {
  const Table fed = table();
  follow();
  stopped_at("txn.before_publish", [&] {
    db().update([&](Transaction& txn) { put_all(txn, fed, numbered_rows(3000, 50)); });
  }).reset();
  EXPECT_EQ(feed_->next(), nullptr);
  db().checkpoint();
  EXPECT_EQ(hidden_trees(), 0);
}

TEST_F(TinyFeed, StaysWithinItsSizeAndTellsAConsumerThatFellBehind) {
  const WithoutNonces without_nonces;
  follow({.keep_bytes = small_feed_bytes});
  Feed late = db().feed(feed_->point());
  const Table fed = table();
  for (int round = 0; round < 3000; ++round) {
    std::ignore = db().update_deferred([&](Transaction& txn) { txn.put(fed, "k", patterned(300, round)); });
    if (round % 100 != 0) continue;
    put("k", "durable");
    expect_copy_to_match();
    EXPECT_LE(feed_status(db()).bytes, small_feed_bytes);
  }
  EXPECT_GE(feed_status(db()).bytes, small_feed_bytes * 3 / 4);
  EXPECT_THAT([&] { late.next(); }, FailsWith(Errc::feed_expired));
  EXPECT_THAT([&] { std::ignore = db().feed(late.point()); }, FailsWith(Errc::feed_expired));
  db().checkpoint();
  const CheckReport report = check(db(), full_speed);
  EXPECT_LE((report.pages - report.free_pages) * report.page_bytes, small_feed_bytes * 5 / 4);
}

// A feed whose limit keeps rising gets many volumes. To drop them all changes more than the 16 pages of a commit.
TEST(FeedWithSmallSegments, LetsALargeTransactionPushOutManyVolumes) {
  const TempDir dir;
  Database database =
      Database::open(dir.file(), {.geometry = {.page_bytes = 512, .segment_bytes = 16 << 10}});
  uint64_t keep_bytes = 128 << 10;
  for (; keep_bytes < 1 << 20; keep_bytes += keep_bytes / 16) {
    enable_feed(database, {}, {.detail = FeedDetail::values, .keep_bytes = keep_bytes});
    put_rows(database, "t", {{"short", patterned(600, 0)}});
    put_rows(database, "t", {{"long", patterned(keep_bytes / 16, 0)}});
  }
  Feed feed = database.feed(database.snapshot().point());
  const Rows rows = numbered_rows(keep_bytes * 3 / 4 / 1000, 1000);
  put_rows(database, "large", rows);
  EXPECT_TRUE(contents_of(database.snapshot()).at("large") == rows);
  Contents copy;
  replay(feed, copy);
  EXPECT_TRUE(copy.at("large") == rows);
  expect_sound(database);
}

TEST_F(TinyFeed, ACommitThatItCannotHoldExpiresAllBeforeIt) {
  follow({.keep_bytes = small_feed_bytes});
  put_rows(db(), "t", numbered_rows(3000, 200));
  EXPECT_THAT([&] { read_all(*feed_); }, FailsWith(Errc::feed_expired));
  follow();
  db().update([&, fed = table()](Transaction& txn) { txn.drop_table(fed); });
  EXPECT_THAT(read_all(*feed_), ElementsAre(Texts{"drop t"}));  // with too many rows to list
}

TEST_F(FeedApi, OldCommitsGoEvenIfNoMoreCome) {
  follow({.keep_age = 1ms});
  put("k", "v");
  const Point last = db().snapshot().point();
  std::this_thread::sleep_for(20ms);
  db().checkpoint();
  EXPECT_EQ(feed_status(db()).bytes, 0);
  EXPECT_THAT([&] { feed_->next(); }, FailsWith(Errc::feed_expired));
  EXPECT_EQ(db().feed(last).next(), nullptr);  // a consumer that had caught up has missed nothing
}

TEST_F(TinyFeed, ThePastCanBeFoundByTimeAndErased) {
  follow();
  put("k", "a secret that must go");
  put("k", std::string(3000, 'x'));
  const Point past = db().snapshot().point();
  std::this_thread::sleep_for(20ms);
  put("l", "later");
  Feed feed = db().feed(past);
  EXPECT_EQ(feed_point_before(db(), feed.next()->time), past);
  EXPECT_THAT([&] { feed_point_before(db(), FeedTime()); }, FailsWith(Errc::feed_expired));

  expire_feed(db(), past);
  EXPECT_THAT([&] { feed_->next(); }, FailsWith(Errc::feed_expired));
  feed = db().feed(past);
  EXPECT_THAT(read_all(feed), ElementsAre(Texts{"put t l=later (known)"}));
  compact(db(), {.pace = full_speed});
  EXPECT_EQ(read_file(path()).find("a secret"), std::string::npos);
}

TEST_F(FeedApi, RefusesPointsThatItCannotContinue) {
  EXPECT_THAT([&] { std::ignore = db().feed(db().snapshot().point()); },
              FailsWith(Errc::feed_expired, "no feed"));
  follow();
  put("k", "v");
  const Point point = db().snapshot().point();
  for (const Point foreign : {Point{point.epoch + 1, point.number}, Point{point.epoch, point.number + 9}})
    EXPECT_THAT([&] { std::ignore = db().feed(foreign); }, FailsWith(Errc::invalid_argument, "another"));
  disable_feed(db());
  EXPECT_FALSE(feed_status(db()).enabled);
  put("k", "unfed");
  enable_feed(db());
  EXPECT_THAT([&] { std::ignore = db().feed(point); }, FailsWith(Errc::feed_expired));
  EXPECT_THAT([&] { enable_feed(db(), {}, {.keep_bytes = 1}); },
              FailsWith(Errc::invalid_argument, "at least"));
  EXPECT_THAT([&] { Database::open(path(), {.label = std::string(129, 'x')}); },
              FailsWith(Errc::limit_exceeded));
}

TEST_F(FeedApi, AConsumerSleepsUntilAnotherProcessCommits) {
  table();
  follow();
  EXPECT_EQ(feed_->next(1ms), nullptr);
  const Child writer([&] {
    db().table("more");
    put("k", "v");
  });
  ASSERT_NE(feed_->next(60s), nullptr);
  ASSERT_NE(feed_->next(60s), nullptr);
  EXPECT_EQ(text_of(*feed_->next_change()), "put t k=v (known)");
}

uint64_t features_of(const std::string& path) {
  const platform::File file = platform::File::open(path, platform::Access::read).value();
  const FileHeader header = read_file_header(file).value();
  const Grid grid(header.identity.page_bytes, header.identity.segment_bytes);
  return read_root(file, grid, header.winner().root).value().features;
}

TEST_F(TinyFeed, BackupsLeaveItOutUnlessAsked) {
  const TempDir dir;
  follow();
  const Point start = feed_->point();
  put("k", "only the feed has this");
  put_rows(db(), "t", numbered_rows(3000, 50));
  put("k", "v");
  std::vector<fs::path> chain;
  BackupInfo last;
  for (const bool with_feed : {false, false, true, true, false}) {
    put(key_of(chain.size()), "changed");
    const fs::path file = chain.emplace_back(dir.file("backup" + std::to_string(chain.size())));
    last = backup(db(), file, {.since = last.next_since, .pace = full_speed, .with_feed = with_feed});
    if (!with_feed) {
      EXPECT_EQ(read_file(file).find("only the feed"), std::string::npos);
    }
    const std::string target = file.string() + ".db";
    restore(chain, target);
    EXPECT_EQ(features_of(target), (with_feed ? feed_feature : 0) | nonces_feature);
    Database restored = Database::open(target, {.read_only = true});
    expect_sound(restored);
    EXPECT_TRUE(contents_of(restored.snapshot()) == contents_of(db().snapshot()));
    ASSERT_EQ(feed_status(restored).enabled, with_feed);
    if (!with_feed) continue;
    Feed feed = restored.feed(start);
    Contents copy = copy_;
    replay(feed, copy);
    EXPECT_TRUE(copy == contents_of(db().snapshot()));
  }
}

// With no nonces, those of a later session may be by a release that writes no notes.
TEST(FeedFiles, ANoteOfRelease08VouchesOnlyForItsOwnSession) {
  const TempDir dir;
  const auto commit = [](Database& database) {
    put_rows(database, "t", {{"k", "v"}});
    return database.snapshot().point();
  };
  {
    const WithoutNonces as_release_08;
    Database database = Database::open(dir.file("db"));
    enable_feed(database);
    const Point noted = commit(database);
    EXPECT_EQ(feed_point_before(database, FeedTime::max()), noted);
    database.close();
    database = Database::open(dir.file("db"));
    commit(database);
    EXPECT_THAT([&] { feed_point_before(database, FeedTime::max()); }, FailsWith(Errc::invalid_argument));
  }
  Database database = Database::open(dir.file("db"));
  const Point last = commit(database);
  EXPECT_EQ(feed_point_before(database, FeedTime::max()), last);
}

TEST(FeedFiles, ItOutlastsACrashAndIsFlaggedInTheRoot) {
  const TempDir dir;
  crash_after(dir.file(), tiny_options(), [](Database& database) {
    enable_feed(database);
    put_rows(database, "t", {{"k", "v"}});
  });
  {
    Database database = Database::open(dir.file(), tiny_options());
    Feed feed = database.feed(feed_status(database).start);
    EXPECT_THAT(read_all(feed).back(), testing::Contains("put t k=v"));
  }
  EXPECT_EQ(features_of(dir.file()),
            feed_feature | delta_buffers_feature | mirror_serials_feature | nonces_feature);
}

TEST(FeedFiles, DamageInItIsNamedAndSparesTheTables) {
  const TempDir dir;
  {
    Database database = Database::open(dir.file(), tiny_options());
    enable_feed(database);
    put_rows(database, "t", numbered_rows(300, 50));
    put_rows(database, "t", {{"k", "only the feed has this"}});
    put_rows(database, "t", {{"k", "v"}});
    compact(database, {.pace = full_speed});
  }
  spoil_every(dir.file(), "only the feed");
  const SalvageReport salvaged = salvage(dir.file(), dir.file("salvaged"));
  EXPECT_EQ(salvaged.rows, 301);
  EXPECT_EQ(salvaged.stray_rows, 0);

  Database database = Database::open(dir.file(), tiny_options());
  EXPECT_EQ(check(database, full_speed).damage.at(0).owner, "the feed");
  EXPECT_THAT([&] { put_rows(database, "t", {{"k", "w"}}); }, FailsWith(Errc::corrupt, "disable the feed"));
  disable_feed(database);
  put_rows(database, "t", {{"k", "w"}});
  expect_sound(database);
}

TEST_F(FeedApi, TheNameOfRecordsStandsForTheirTables) {
  const auto changes_after = [&](Point point) {
    for (const char* name : {"records/", "records/ships", "records/ships/index-1", "records/ships2"})
      put_rows(db(), name, {{"k", "v"}});
    Texts changes;
    Feed feed = db().feed(point);
    for (const Texts& commit : read_all(feed)) {
      std::ranges::copy_if(commit, std::back_inserter(changes),
                           [](const std::string& text) { return text.starts_with("put"); });
    }
    return changes;
  };
  const Texts all{"put records/ships k=v", "put records/ships/index-1 k=v"};
  EXPECT_EQ(changes_after(enable_feed(db(), {"ships"})), all);  // before they exist
  disable_feed(db(), {"records/ships/index-1"});
  EXPECT_EQ(changes_after(db().snapshot().point()), Texts{all[0]});
  disable_feed(db(), {"ships"});
  EXPECT_EQ(changes_after(db().snapshot().point()), Texts{});
  Feed settings = db().feed(db().snapshot().point());
  const Point enabled = enable_feed(db(), {"ships"});
  EXPECT_THAT(read_all(settings), testing::Contains(Texts{"detail records/ships 2"}));
  EXPECT_EQ(changes_after(enabled), all);
}

TEST_F(FeedApi, TheNameOfASqlTableIsRefused) {
  put_rows(db(), "sqlite.pages", {{"k", "v"}});
  EXPECT_THAT([&] { enable_feed(db(), {"users"}); }, FailsWith(Errc::invalid_argument));
  EXPECT_THAT([&] { enable_feed(db(), {"users"}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("--all")));
  EXPECT_FALSE(feed_status(db()).enabled);
  enable_feed(db(), {"sqlite.pages"});
  EXPECT_TRUE(feed_status(db()).enabled);
}

}  // namespace
}  // namespace wharf::test
