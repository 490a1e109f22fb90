// A copy of a database that goes its own way has the same identity, and may use the same positions.
#include "handle/handle.h"
#include "operations/fixture.h"

namespace wharf::test {
namespace {

class Histories : public TinyApi {
 protected:
  // So a copy does use the positions of the commits that it lacks.
  Histories() { instrumented::always_choose("open.skips_no_generations"); }
  ~Histories() override { instrumented::always_choose(nullptr); }

  std::string file(const std::string& name) const { return elsewhere_.file(name); }

  // Each of these is a session of its own.
  void write(const std::string& name, const std::string& table) {
    put_rows(Database::open(file(name), options_), table, {{"a", name}});
  }
  BackupInfo back_up(const std::string& name, const std::string& to, Position since = 0) {
    Database database = Database::open(file(name), options_);
    return backup(database, file(to), {.since = since, .pace = full_speed});
  }
  Ticket take_ticket(const std::string& name) {
    return Database::open(file(name), options_).update_deferred([](Transaction& change) {
      change.put(change.create_table("invoices"), "1", "paid");
    });
  }

  // In place, and at once.
  void put_back(const std::string& copy, const std::string& name) {
    write_file(file(name), read_file(file(copy)));
  }

  void put_back_with_log(const std::string& copy, const std::string& name) {
    for (const std::string suffix : {"", "-commits"})
      write_file(file(name + suffix), read_file(file(copy + suffix)));
  }

  void expect_no_increment(const std::string& name, uint64_t since) {
    EXPECT_THAT([&] { back_up(name, "refused", since); }, FailsWith(Errc::invalid_argument, "older copy"));
    EXPECT_FALSE(fs::exists(file("refused")));
  }

  // Writes on until the position that the ticket had is passed, if that is near.
  void expect_never_confirmed(const std::string& name, Ticket ticket) {
    for (int session = 0; session < 8; ++session) {
      write(name, "later");
      Database database = Database::open(file(name), options_);
      EXPECT_THROW(database.wait(ticket), Error) << session;
    }
  }

 private:
  TempDir elsewhere_;
};

TEST_F(Histories, ARestoreDoesNotReplaceCommitsThatHaveLowerPositions) {
  write("db", "first");
  fs::copy_file(file("db"), file("copy"));
  write("copy", "invoices");
  Database database = Database::open(file("db"), options_);
  for (const char* table : {"a", "b", "c"}) put_rows(database, table, numbered_rows(100, 100));
  backup(database, file("full"));
  EXPECT_THAT([&] { restore({file("full")}, file("copy")); },
              FailsWith(Errc::invalid_argument, "newer data"));
}

TEST_F(Histories, ARestoredDatabaseConfirmsNoTicketOfItsSourceOrOfAnEarlierRestore) {
  write("db", "first");
  back_up("db", "full");
  write("db", "second");
  for (int round = 0; round < 2; ++round) {
    write("db", "third");
    const Ticket ticket = take_ticket("db");
    restore({file("full")}, file("db"), {.replace = true});
    expect_never_confirmed("db", ticket);
  }
}

TEST_F(Histories, ACopyThatIsPutBackConfirmsNoTicketOfWhatFollowedIt) {
  write("db", "first");
  fs::copy_file(file("db"), file("copy"));
  for (int round = 0; round < 2; ++round) {
    write("db", "second");
    const Ticket ticket = take_ticket("db");
    write("db", "third");
    EXPECT_TRUE(Database::open(file("db")).poll(ticket));
    put_back("copy", "db");
    expect_never_confirmed("db", ticket);
  }
}

TEST_F(Histories, TicketsOutliveEveryCopyAndCrashThatKeptThem) {
  std::vector<Ticket> kept, lost;
  for (int round = 0; round < 3; ++round) {
    kept.push_back(take_ticket("db"));
    fs::copy_file(file("db"), file("copy"), fs::copy_options::overwrite_existing);
    lost.push_back(take_ticket("db"));
    put_back("copy", "db");
    kept.push_back(take_ticket("db"));
    crash_after(file("db"), options_, [](Database& database) { put_rows(database, "t", {{"a", "b"}}); });
  }
  write("db", "later");
  Database database = Database::open(file("db"), {.read_only = true});
  for (const Ticket ticket : kept) EXPECT_TRUE(database.poll(ticket));
  for (const Ticket ticket : lost)
    EXPECT_THAT([&] { database.wait(ticket); }, FailsWith(Errc::outcome_unknown));
}

TEST_F(Histories, ACopyThatIsPutBackContinuesOnlyTheBackupsFromBeforeIt) {
  write("db", "first");
  const Position before = back_up("db", "before").next_since;
  fs::copy_file(file("db"), file("copy"));
  write("db", "second");
  const Position after = back_up("db", "after").next_since;
  put_back("copy", "db");
  for (const char* table : {"a", "b"}) write("db", table);
  Database database = Database::open(file("db"));
  EXPECT_THAT([&] { backup(database, [](Bytes /*bytes*/) {}, {.since = after}); },
              FailsWith(Errc::invalid_argument, "older copy"));
  back_up("db", "next", before);
  EXPECT_NO_THROW(verify_backups({file("before"), file("next")}));
}

TEST_F(Histories, AnIncrementOnALostHistoryIsRefusedHoweverOftenTheFileHasChangedSince) {
  write("db", "first");
  fs::copy_file(file("db"), file("copy"));
  put_rows(Database::open(file("db"), options_), "first", {{"a", "lost"}});
  const Position since = back_up("db", "lost").next_since;
  put_back("copy", "db");
  write("db", "second");
  put_back("db", "db");
  write("db", "third");
  expect_no_increment("db", since);
}

TEST_F(Histories, ACrashedDatabaseThatIsPutBackKnowsNothingOfWhatFollowedIt) {
  crash_after(file("db"), options_, [](Database& database) { put_rows(database, "first", {{"a", "b"}}); });
  copy_database(file("db"), file("copy"));
  const Ticket ticket = take_ticket("db");
  const Position since = back_up("db", "lost").next_since;
  put_back_with_log("copy", "db");
  Database database = Database::open(file("db"), options_);
  for (const char* table : {"a", "b", "c"}) put_rows(database, table, numbered_rows(100, 100));
  EXPECT_THAT([&] { database.wait(ticket); }, FailsWith(Errc::outcome_unknown, "put back"));
  EXPECT_THAT([&] { backup(database, [](Bytes /*bytes*/) {}, {.since = since}); },
              FailsWith(Errc::invalid_argument, "older copy"));
}

TEST_F(Histories, ACopyFromDuringABulkLoadRefusesALaterBackupFromDuringIt) {
  put_rows(db(), "rows", {{"a", "b"}});
  BulkLoader loader = db().bulk_load(table_);
  for (const auto& [key, value] : numbered_rows(500, 100)) loader.append(key, value);
  db().checkpoint();  // so that nothing is being written during the copy
  copy_database(path(), file("copy"));
  put_rows(db(), "rows", {{"a", "lost"}});
  const Position since = backup(db(), file("lost")).next_since;
  write("copy", "later");
  expect_no_increment("copy", since);
}

TEST_F(Histories, ACopyFromBeforeABulkLoadRefusesABackupFromDuringIt) {
  put_rows(db(), "rows", {{"a", "b"}});
  db().checkpoint();  // so that nothing is being written during the copy
  copy_database(path(), file("copy"));
  BulkLoader loader = db().bulk_load(table_);
  for (const auto& [key, value] : numbered_rows(500, 100)) loader.append(key, value);
  put_rows(db(), "rows", {{"a", "lost"}});
  const Position since = backup(db(), file("lost")).next_since;
  expect_no_increment("copy", since);
}

TEST_F(Histories, AReaderContinuesABackupFromDuringABulkLoadAfterABreak) {
  Position since = 0;
  {
    Database database = Database::open(file("db"), options_);
    BulkLoader loader = database.bulk_load(database.table("loaded"));
    for (const auto& [key, value] : numbered_rows(500, 100)) loader.append(key, value);
    since = backup(database, file("full")).next_since;
    loader.commit();
  }
  put_back("db", "db");
  Database reader = Database::open(file("db"), {.read_only = true});
  backup(reader, file("next"), {.since = since});
  restore({file("full"), file("next")}, file("restored"));
  EXPECT_EQ(contents_of(file("restored")), contents_of(reader.snapshot()));
}

TEST_F(Histories, ACrashedCopyThatIsPutBackAtOnceKnowsNothingOfALostBackup) {
  crash_after(file("db"), options_, [](Database& database) { put_rows(database, "first", {{"a", "b"}}); });
  copy_database(file("db"), file("copy"));
  write("db", "lost");
  const Position since = back_up("db", "lost").next_since;
  put_back_with_log("copy", "db");
  Database database = Database::open(file("db"), options_);
  for (int table = 0; table < 5; ++table) put_rows(database, std::to_string(table), numbered_rows(100, 100));
  EXPECT_THAT([&] { backup(database, [](Bytes /*bytes*/) {}, {.since = since}); },
              FailsWith(Errc::invalid_argument, "older copy"));
}

TEST_F(Histories, ACopyOfACrashedDatabaseKeepsClearOfItAtOnce) {
  crash_after(file("db"), options_, [](Database& database) { put_rows(database, "first", {{"a", "b"}}); });
  copy_database(file("db"), file("copy"));
  expect_never_confirmed("copy", take_ticket("db"));
}

TEST_F(Histories, ACrashedCopyThatIsPutBackAtOnceAgainAndAgainConfirmsNoLostTicket) {
  crash_after(file("db"), options_, [](Database& database) { put_rows(database, "first", {{"a", "b"}}); });
  copy_database(file("db"), file("copy"));
  std::vector<Ticket> lost;
  for (int round = 0; round < 3; ++round) {
    lost.push_back(take_ticket("db"));
    put_back_with_log("copy", "db");
  }
  for (const Ticket ticket : lost) expect_never_confirmed("db", ticket);
}

TEST_F(Histories, CrashesAndCopyingLeaveIncrementsAndTheBacklogSmall) {
  instrumented::always_choose(nullptr);
  put_rows(Database::open(file("db")), "rows", numbered_rows(5000, 100));
  const BackupInfo full = back_up("db", "full");
  for (int round = 0; round < 2; ++round) {
    put_back("db", "db");
    for (const char* table : {"a", "b", "c"}) {
      crash_after(file("db"), {}, [&](Database& database) {
        const LogPosition horizon{database.stats().horizon};
        put_rows(database, table, {{"a", std::to_string(round)}});
        const Handle handle(file("db"), {});
        EXPECT_LT(handle.log().distance(horizon, handle.ordered()), 64U << 20);
        EXPECT_LT(database.stats().backlog_bytes, 64U << 20);
      });
    }
    write("db", "closes");
  }
  EXPECT_LT(back_up("db", "next", full.next_since).pages, full.pages / 4);
}

TEST_F(Histories, WhatACopySkipsIsNoBacklogAndSurvivesACrash) {
  instrumented::always_choose(nullptr);
  write("db", "first");
  put_back("db", "db");
  const std::string closed = read_file(file("db"));
  EXPECT_EQ(contents_of(file("db")).size(), 1U);
  EXPECT_EQ(read_file(file("db")), closed);
  crash_after(file("db"), options_, [](Database& database) {
    put_rows(database, "second", {{"a", "b"}});
    EXPECT_LT(database.stats().backlog_bytes, 64U << 10);
  });
  write("db", "third");
  EXPECT_EQ(contents_of(file("db")).size(), 3U);
}

TEST_F(Histories, AnIncrementDoesNotTakeABackupThatOvertookItForItsBase) {
  BulkLoader loader = db().bulk_load(table_);
  for (const auto& [key, value] : numbered_rows(500, 100)) loader.append(key, value);
  const Position since = backup(db(), path() + "-full").next_since;
  const auto overtake = [&](const Progress&) {
    if (fs::exists(file("later"))) return;
    put_rows(db(), "other", {{"a", "b"}});
    backup(db(), file("later"));
  };
  backup(db(), file("next"), {.since = since, .pace = {0, overtake}});
  EXPECT_TRUE(fs::exists(file("later")));
  EXPECT_NO_THROW(verify_backups({path() + "-full", file("next")}));
}

TEST_F(Histories, ATwinThatWentItsOwnWayContinuesNoLaterBackup) {
  write("db", "first");
  fs::copy_file(file("db"), file("twin"));
  write("db", "second");
  const uint64_t since = back_up("db", "monday", back_up("db", "full").next_since).next_since;
  for (const char* table : {"a", "b"}) write("twin", table);
  expect_no_increment("twin", since);
}

TEST_F(Histories, ACopyFromTheMiddleOfASessionHasOnlyItsStart) {
  const auto commit = [&](Database& database) {
    return database.update_deferred([&](Transaction& change) { change.add(table_, "n", 1); });
  };
  const Ticket kept = commit(db());
  db().checkpoint();  // so that nothing is being written during the copy
  copy_database(path(), file("copy"));
  const Ticket lost = commit(db());
  db().wait(lost);
  const uint64_t since = backup(db(), file("lost")).next_since;
  EXPECT_EQ(db().point_of(lost).number, db().point_of(kept).number + 1);
  // Sessions that commit nothing take the log past the lost commit, and must not take its epoch along.
  crash_after(file("copy"), options_, [](Database& database) { database.checkpoint(); });
  Database::open(file("copy"), options_).close();
  for (int session = 0; session < 3; ++session) {
    expect_no_increment("copy", since);
    Database copy = Database::open(file("copy"), options_);
    EXPECT_TRUE(copy.holds(db().point_of(kept)));
    EXPECT_TRUE(copy.poll({kept.token}));
    EXPECT_FALSE(copy.holds(db().point_of(lost)));
    for (const Ticket asked : {Ticket{lost.token}, lost})
      EXPECT_THAT([&] { copy.wait(asked); }, FailsWith(Errc::outcome_unknown, "not recovered"));
    EXPECT_EQ(copy.point_of(commit(copy)).number, db().point_of(lost).number + session);
  }
}

TEST_F(Histories, ACopyContinuesABackupOfItsOwnRowsThatHasAHigherPosition) {
  crash_after(file("db"), options_, [](Database& database) { put_rows(database, "first", {{"a", "b"}}); });
  copy_database(file("db"), file("copy"));
  Database::open(file("db"), options_).close();
  const BackupInfo full = back_up("db", "full");
  restore({file("full")}, file("standby"));
  ASSERT_LT(back_up("copy", "next", full.next_since).position, full.position);
  EXPECT_NO_THROW(verify_backups({file("full"), file("next")}));
  EXPECT_NO_THROW(restore({file("next")}, file("standby")));
}

TEST_F(Histories, ARestoredDatabaseHoldsItsBackupsCommitsAndContinuesNoneOfItsBackups) {
  const Ticket ticket = take_ticket("db");
  const BackupInfo full = back_up("db", "full");
  restore({file("full")}, file("restored"));
  for (uint64_t session = 0; session < 2; ++session) {
    expect_no_increment("restored", full.next_since);
    Database restored = Database::open(file("restored"), options_);
    EXPECT_EQ(restored.point_of(ticket), full.point);
    EXPECT_EQ(restored.snapshot().point().number, full.point.number + session);
    restored.table("later");
  }
}

// The number that a backup of release 0.2 gave out when it had tidied in its own memory.
TEST_F(Histories, ANumberThatNamesNoHistoryGetsEveryPageWithNoCommit) {
  write("db", "first");
  const uint64_t pages = back_up("db", "full").pages;
  const std::string closed = read_file(file("db"));
  EXPECT_EQ(back_up("db", "next", 2).pages, pages);
  EXPECT_EQ(read_file(file("db")), closed);
  EXPECT_NO_THROW(verify_backups({file("full"), file("next")}));
}

// It cannot be told from one that a copy gave out for another commit.
TEST_F(Histories, ABarePositionIsNeverConfirmed) {
  const Ticket earlier = take_ticket("db");
  Database database = Database::open(file("db"), options_);
  const Position own = database.update([](Transaction& change) { change.create_table("later"); });
  for (const Position position : {earlier.position, own}) {
    EXPECT_THAT([&] { database.wait({position}); }, FailsWith(Errc::outcome_unknown, "token"));
    EXPECT_THAT([&] { return database.poll({position}); }, FailsWith(Errc::outcome_unknown, "token"));
  }
}

TEST_F(Histories, ARoundedTokenIsRefused) {
  const auto rounded = [](uint64_t token) { return static_cast<uint64_t>(static_cast<double>(token)); };
  const Ticket ticket = take_ticket("db");
  expect_no_increment("db", rounded(back_up("db", "full").next_since));
  EXPECT_THAT([&] { Database::open(file("db")).wait({rounded(ticket.token)}); },
              FailsWith(Errc::invalid_argument, "rounded"));
}

TEST_F(Histories, HundredsOfSessionsAndAKillInAFirstCommitForgetNothing) {
  put_rows(Database::open(file("db"), options_), "rows", numbered_rows(2000, 100));
  const BackupInfo full = back_up("db", "full");
  std::vector<Ticket> tickets(200);
  for (Ticket& ticket : tickets) ticket = take_ticket("db");
  stop_child_at("open.before_in_use_mark", [&] { write("db", "killed"); }).reset();
  write("db", "later");
  EXPECT_LT(back_up("db", "next", full.next_since).pages, full.pages / 4);
  Database database = Database::open(file("db"), {.read_only = true});
  for (const Ticket ticket : tickets) {
    EXPECT_TRUE(database.poll({ticket.token}));
    EXPECT_TRUE(database.poll(ticket));
    EXPECT_TRUE(database.holds(database.point_of(ticket)));
  }
}

TEST_F(Histories, AWatcherTakesATicketsToken) {
  const auto commit = [&] {
    return db().update_deferred([&](Transaction& change) { change.add(table_, "n", 1); });
  };
  const Ticket first = commit(), second = commit();
  db().wait(second);
  const Change change = wait_for_change(db(), table_, {}, first.token, {});
  EXPECT_EQ(change.kind, Change::Kind::certain);
  EXPECT_EQ(change.position, second.position);
  db().checkpoint();
  EXPECT_FALSE(wait_for_commit(db(), second.token, {}));
  EXPECT_EQ(wait_for_commit(db(), first.token, {}).kind, Change::Kind::possible);
}

TEST_F(Histories, AStandbyStaysOneWhenItIsBackedUp) {
  BulkLoader loader = db().bulk_load(table_);
  for (const auto& [key, value] : numbered_rows(500, 100)) loader.append(key, value);
  const Position since = backup(db(), file("full")).next_since;
  loader.commit();
  restore({file("full")}, file("standby"));
  back_up("standby", "off-site");
  backup(db(), file("next"), {.since = since});
  restore({file("next")}, file("standby"));
  EXPECT_EQ(contents_of(file("standby")), contents_of(db().snapshot()));
}

TEST_F(Histories, ARestoreRemovesTheLogOfWhatItReplacesUnlessThatHasAnotherName) {
  backup(db(), file("full"));
  for (const bool kept : {false, true}) {
    crash_after(file("db"), options_, [](Database& database) { put_rows(database, "t", {{"a", "b"}}); });
    if (kept) fs::create_hard_link(file("db"), file("kept"));
    restore({file("full")}, file("db"), {.replace = true});
    EXPECT_EQ(fs::exists(file("db-commits")), kept);
  }
}

TEST_F(Histories, AnIncrementReplacesAFullBackupOnlyIfItRestoresOnAnother) {
  write("db", "first");
  fs::copy_file(file("db"), file("twin"));
  write("db", "second");
  const Position since = back_up("db", "full").next_since;
  const auto expect_refused_beside = [&](const std::string& other) {
    EXPECT_THAT([&] { back_up("db", "full", since); }, FailsWith(Errc::invalid_argument, "builds on"))
        << other;
    fs::remove(file(other));
  };
  fs::copy_file(file("full"), file("next.wharf-partial"));
  expect_refused_beside("next.wharf-partial");
  fs::copy_file(file("full"), file("damaged"));
  overwrite(file("damaged"), 1000, "damage");
  expect_refused_beside("damaged");
  for (const char* table : {"a", "b"}) write("twin", table);
  back_up("twin", "parted");
  expect_refused_beside("parted");

  fs::copy_file(file("full"), file("sound"));
  back_up("db", "full", since);
  EXPECT_NO_THROW(verify_backups({file("sound"), file("full")}));
}

}  // namespace
}  // namespace wharf::test
