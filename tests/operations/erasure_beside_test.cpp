// Work that failed, or that runs beside a compaction or a backup, keeps no erased row in the files.
#include "base/fail.h"
#include "operations/fixture.h"

namespace wharf::test {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view secret = "<secret>";

Rows secret_rows(uint64_t count) {
  Rows rows;
  for (uint64_t number = 0; number < count; ++number)
    rows[key_of(number)] = std::string(secret) + std::string(200, '.');
  return rows;
}

bool holds_secrets(const std::string& file) {
  return read_file(file).find(secret) != std::string::npos;
}

class ErasureBeside : public TinyApi {
 protected:
  Database another() { return Database::open(path(), options_); }

  static BulkLoader start_load(Database& database, const Rows& rows) {
    BulkLoader loader = database.bulk_load(database.table("loaded"));
    for (const auto& [key, value] : rows) loader.append(key, value);
    return loader;
  }

  // Leaves them in free pages, below rows that stay if there are `rows_above`.
  void drop_secrets(uint64_t rows_above, uint64_t secrets = 1500) {
    put_rows(db(), "secrets", secret_rows(secrets));
    load(numbered_rows(rows_above, 200));
    db().update(
        [](Transaction& transaction) { transaction.drop_table(transaction.create_table("secrets")); });
    db().checkpoint();
    ASSERT_TRUE(holds_secrets(path()));
  }

  void compact_from_outside(std::chrono::nanoseconds wait = 100s) {
    Database outside = another();
    compact(outside, {.snapshot_wait = wait, .pace = full_speed});
  }

  // With no time to wait, it may instead meet a snapshot that has only just ended.
  void expect_held_up() {
    std::string refusal;
    EXPECT_TRUE(eventually([&] {
      refusal =
          caught([&] { compact_from_outside(0s); }, Errc::busy).value_or(Error(Errc::busy, "none")).what();
      return refusal.find("timed out waiting") == std::string::npos;
    }));
    EXPECT_THAT(refusal, testing::HasSubstr("may contain erased rows"));
  }

  // `work` waits at that step, in this process. A stopped child could be in a checkpoint too, and hold it up by that.
  void expect_held_up_at(const std::string& step, const std::function<void()>& work) {
    bool has_come = false;
    instrumented::on_step([&, step](std::string_view reached) {
      if (reached == step && !std::exchange(has_come, true)) expect_held_up();
    });
    work();
    instrumented::on_step(nullptr);
    EXPECT_TRUE(has_come);
  }

  // The load borrows pages at that step, fills few of them, and commits when the compaction waits for it.
  void compact_beside_a_load_from(std::string_view start) {
    const auto compact_beside = [&] {
      std::optional<BulkLoader> loader;
      bool committed = false;
      instrumented::on_step([&](std::string_view step) {
        if (step == start && !loader) loader = start_load(db(), numbered_rows(5, 200));
        if (step == "compact.awaits_others" && !std::exchange(committed, true)) loader.value().commit();
      });
      compact_from_outside();
      if (committed) raise(SIGSTOP);
    };
    Child compactor(compact_beside);
    ASSERT_TRUE(compactor.stops());
    compactor.kill();
    expect_cleared();
  }

  void expect_cleared() {
    reopen();
    EXPECT_FALSE(holds_secrets(path()));
  }
};

TEST_F(ErasureBeside, AnotherHandleCompactsAwayAnAbandonedLoad) {
  start_load(db(), secret_rows(1500));
  compact_from_outside();
  expect_cleared();
}

TEST_F(ErasureBeside, AnotherHandleCompactsAwayARefusedLoad) {
  BulkLoader loader = start_load(db(), secret_rows(1500));
  put_rows(another(), "loaded", {{"first", "row"}});
  EXPECT_THAT([&] { loader.commit(); }, FailsWith(Errc::conflict));
  compact_from_outside();
  expect_cleared();
}

TEST_F(ErasureBeside, AnotherHandleCompactsAwayAFailedLargeTransaction) {
  at_step("txn.before_publish", [] { throw Error(Errc::io, "a fault"); });
  EXPECT_THAT([&] { load(secret_rows(3000)); }, FailsWith(Errc::io));
  compact_from_outside();
  expect_cleared();
}

TEST_F(ErasureBeside, ALoadThatIsAbandonedWhileNobodyCanCommitIsReleasedLater) {
  std::optional loader = start_load(db(), secret_rows(1500));
  Transaction exclusive = another().begin_exclusive();
  loader.reset();
  EXPECT_EQ(times_reached("txn.disowns_later"), 1U);
  exclusive.rollback();
  compact_from_outside();
  expect_cleared();
}

TEST_F(ErasureBeside, CompactionSaysSoIfALoadKeepsBorrowedPages) {
  drop_secrets(1500);
  BulkLoader loader = start_load(db(), numbered_rows(300, 200));
  expect_held_up();
  loader.commit();
  compact_from_outside();
  expect_cleared();
}

TEST_F(ErasureBeside, CompactionSaysSoIfAnotherKeepsItsTail) {
  drop_secrets(0);
  expect_held_up_at("compact.reserved_tail", [&] { compact_from_outside(); });
  expect_cleared();
}

TEST_F(ErasureBeside, CompactionClearsTheTailOfAnotherThatWasKilled) {
  drop_secrets(0);
  stop_child_at("compact.reserved_tail", [&] { compact_from_outside(); })->kill();
  compact_from_outside();
  expect_cleared();
}

TEST_F(ErasureBeside, CompactionSaysSoIfAFinishedTreeIsNeitherPublishedNorFreed) {
  expect_held_up_at("txn.bulk_finished", [&] { start_load(db(), secret_rows(1500)).commit(); });
}

TEST_F(ErasureBeside, CompactionClearsAFinishedTreeWhoseOwnerWasKilled) {
  stopped_at("txn.bulk_finished", [&] { start_load(db(), secret_rows(1500)).commit(); })->kill();
  compact_from_outside();
  expect_cleared();
}

TEST_F(ErasureBeside, CompactionWaitsForBorrowedPagesAndClearsThoseThatComeBackUnused) {
  drop_secrets(1500);
  compact_beside_a_load_from("compact.planned");
}

// Too few pages are free for a tail, so they are listed once.
TEST_F(ErasureBeside, CompactionClearsPagesThatAreBorrowedAfterItHasListedThem) {
  db().table("loaded");
  drop_secrets(10'000, 60);
  compact_beside_a_load_from("compact.listed_free_pages");
}

// A load gives its pages back at the compaction's last look, and a writer takes them before they are cleared. With no time to
// wait, a try may instead meet a snapshot that has only just ended.
TEST_F(ErasureBeside, CompactionIsNotHeldUpByFreePagesThatAWriterTakes) {
  drop_secrets(10'000, 60);
  std::optional<Error> refusal;
  ASSERT_TRUE(eventually([&] {
    std::optional<BulkLoader> loader = start_load(db(), numbered_rows(5, 200));
    bool has_written = false;
    instrumented::on_step([&](std::string_view step) {
      if (step == "compact.awaits_others") loader.reset();
      if (step != "compact.listed_free_pages" || loader || std::exchange(has_written, true)) return;
      db().update([](Transaction& change) {
        const Table table = change.create_table("taken");
        const uint64_t size = change.get(table, "value").value_or("").size();
        change.put(table, "value", std::string(size + 200'000, '.'));
      });
    });
    refusal = caught([&] { compact_from_outside(0s); }, Errc::busy);
    instrumented::on_step(nullptr);
    return has_written && !(refusal && std::string(refusal->what()).find("timed out") != std::string::npos);
  }));
  EXPECT_FALSE(refusal) << refusal->what();
  expect_cleared();
}

// The exclusive transaction keeps the backup from committing any cleanup.
class BackupWithNoCommit : public ErasureBeside {
 protected:
  void SetUp() override {
    Rows secrets = secret_rows(1500);
    secrets[key_of(7)] = std::string(20'000, '.') + std::string(secret);
    put_rows(db(), "secrets", secrets);
    load(numbered_rows(1500, 100));
    add_backup(db());
  }

  void add_backup(Database database) {
    chain_.emplace_back(path() + "-backup" + std::to_string(chain_.size()));
    next_since_ = backup(database, chain_.back(), {.since = next_since_, .pace = full_speed}).next_since;
    expect_restored(chain_);
  }

  void expect_restored(const std::vector<fs::path>& files) {
    const std::string copy = path() + "-copy";
    restore(files, copy, {.replace = true});
    EXPECT_TRUE(contents_of(copy) == contents_of(db().snapshot()));
    expect_sound(Database::open(copy, {.read_only = true}));
  }

  void expect_clean_backups() {
    Options hasty = options_;
    hasty.timeout = 20ms;
    {
      const Transaction exclusive = another().begin_exclusive(Sees::durable);
      Database database = Database::open(path(), hasty);
      backup(database, path() + "-full", {.pace = full_speed});
      EXPECT_FALSE(holds_secrets(path() + "-full"));
      expect_restored({path() + "-full"});
      add_backup(database);
      EXPECT_FALSE(holds_secrets(chain_.back()));
    }
    add_backup(db());
  }

  void kill_at(const std::string& step, const std::function<void(Transaction&)>& body) {
    stopped_at(step, [&] { db().update(body); })->kill();
  }

  static void drop(Transaction& transaction) { transaction.drop_table(transaction.create_table("secrets")); }

  std::vector<fs::path> chain_;
  Position next_since_ = 0;
};

TEST_F(BackupWithNoCommit, LacksATableThatIsHalfFreed) {
  kill_at("txn.freed_chunk", drop);
  expect_clean_backups();
}

TEST_F(BackupWithNoCommit, IsNotTakenForTheStartOfAChainThatIsOlder) {
  const std::string full = chain_.back();
  const std::string archived = path() + "-archive/full";
  fs::create_directory(path() + "-archive");
  fs::rename(full, archived);
  chain_ = {archived};
  next_since_ = 2;  // what such a backup of release 0.2 asked for, which is every page
  add_backup(db());
  kill_at("txn.published", [&](Transaction& transaction) {
    drop(transaction);
    put_all(transaction, table_, numbered_rows(3000, 50, 1));
  });
  {
    Options hasty = options_;
    hasty.timeout = 20ms;
    const Transaction exclusive = another().begin_exclusive(Sees::durable);
    Database database = Database::open(path(), hasty);
    const BackupInfo tidied = backup(database, full, {.pace = full_speed});
    const auto discard = [](Bytes /*bytes*/) {};
    ASSERT_EQ(backup(database, discard, {.since = tidied.next_since}).pages, tidied.pages);
  }
  add_backup(db());
}

TEST_F(BackupWithNoCommit, LacksATableThatALayerSetDrops) {
  kill_at("txn.published", [&](Transaction& transaction) {
    drop(transaction);
    put_all(transaction, table_, numbered_rows(3000, 50, 1));
  });
  expect_clean_backups();
}

TEST_F(BackupWithNoCommit, LacksRowsThatALayerErasesOrReplaces) {
  kill_at("txn.published", [&](Transaction& transaction) {
    const Table secrets = transaction.create_table("secrets");
    transaction.erase(secrets, Range{key_of(1000)});
    put_all(transaction, secrets, numbered_rows(500, 300));
    for (uint64_t number = 500; number < 1000; ++number) transaction.erase(secrets, key_of(number));
    put_all(transaction, table_, numbered_rows(3000, 50, 1));
  });
  expect_clean_backups();
}

TEST_F(BackupWithNoCommit, LacksReplacedRowsThoughItsCopiesOutgrowItsMemory) {
  kill_at("txn.published", [&](Transaction& transaction) {
    put_all(transaction, transaction.create_table("secrets"), numbered_rows(1500, 300));
    put_all(transaction, table_, numbered_rows(3000, 50, 1));
  });
  instrumented::always_choose("backup.spills");
  static std::atomic<int> reloads;
  reloads = 0;
  instrumented::on_step([](std::string_view step) { reloads += step == "backup.reloaded_page" ? 1 : 0; });
  expect_clean_backups();
  instrumented::on_step(nullptr);
  instrumented::always_choose(nullptr);
  EXPECT_GT(reloads, 0);
}

TEST_F(BackupWithNoCommit, FailsIfThoseCopiesHaveNowhereToGo) {
  kill_at("txn.published", [&](Transaction& transaction) {
    put_all(transaction, transaction.create_table("secrets"), numbered_rows(1500, 300));
    put_all(transaction, table_, numbered_rows(3000, 50, 1));
  });
  const Transaction exclusive = another().begin_exclusive(Sees::durable);
  Child backer([&] {
    setenv("TMPDIR", (path() + "-missing").c_str(), 1);
    instrumented::always_choose("backup.spills");
    Options hasty = options_;
    hasty.timeout = 20ms;
    Database database = Database::open(path(), hasty);
    const WriteBytes output = [](Bytes /*bytes*/) { ADD_FAILURE() << "it has begun"; };
    EXPECT_THAT([&] { backup(database, output, {.pace = full_speed}); }, FailsWith(Errc::io, "TMPDIR"));
  });
  EXPECT_TRUE(backer.succeeds());
}

TEST_F(BackupWithNoCommit, LacksATransactionThatALiveProcessHasNotPublished) {
  db().update(drop);
  const auto writer = stopped_at("txn.before_publish", [&] { load(secret_rows(3000)); });
  expect_clean_backups();
  writer->resume();
  EXPECT_TRUE(writer->succeeds());
  add_backup(db());
}

}  // namespace
}  // namespace wharf::test
