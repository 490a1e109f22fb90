// A copy of a database that goes its own way has the same identity, and may use the same positions.
#include "files/file_header.h"
#include "operations/fixture.h"
#include "pager/pager.h"

namespace wharf::test {
namespace {

class History : public TinyApi {
 protected:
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

  // In place, and later than any slack in the time that its closer noted.
  void put_back(const std::string& copy, const std::string& name) {
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    write_file(file(name), read_file(file(copy)));
  }

  // In place too, and at once.
  void put_back_with_log(const std::string& copy, const std::string& name) {
    for (const std::string suffix : {"", "-commits"})
      write_file(file(name + suffix), read_file(file(copy + suffix)));
  }

  // Such a release vouches for none of its sessions.
  void pass_off_as_older_releases(const std::string& name) {
    overwrite(file(name), 288, std::string(32, '\0'));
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

TEST_F(History, ARestoreDoesNotReplaceCommitsThatHaveLowerPositions) {
  write("db", "first");
  fs::copy_file(file("db"), file("copy"));
  write("copy", "invoices");
  Database database = Database::open(file("db"), options_);
  for (const char* table : {"a", "b", "c"}) put_rows(database, table, numbered_rows(100, 100));
  backup(database, file("full"));
  EXPECT_THAT([&] { restore({file("full")}, file("copy")); },
              FailsWith(Errc::invalid_argument, "newer data"));
}

TEST_F(History, ARestoredDatabaseConfirmsNoTicketOfItsSourceOrOfAnEarlierRestore) {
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

TEST_F(History, AClosersLateNoteDoesNotMakeTheFilePassForACopy) {
  write("db", "first");
  std::optional<Database> other = Database::open(file("db"), options_);
  Shared<Ticket> ticket;
  Child closer([&] {
    Database database = Database::open(file("db"), options_);
    *ticket = database.update_deferred(
        [](Transaction& change) { change.put(change.create_table("invoices"), "1", "paid"); });
    database.wait(*ticket);
    instrumented::on_step([](std::string_view step) {
      if (step == "close.notes_progress") raise(SIGSTOP);
    });
    database.close();
  });
  ASSERT_TRUE(closer.stops());
  other.reset();
  std::this_thread::sleep_for(std::chrono::milliseconds(300));  // more than any slack in the time of a close
  closer.resume();
  ASSERT_TRUE(closer.succeeds());
  write("db", "later");
  EXPECT_NO_THROW(Database::open(file("db"), options_).wait(*ticket));
}

TEST_F(History, ACopyThatIsPutBackConfirmsNoTicketOfWhatFollowedIt) {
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

// A restart, a change of rights and a closer that is paused at each write all look like this.
TEST_F(History, TicketsOutliveWhatOnlyLooksLikeACopyAndAnyCrashThatKeptThem) {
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

TEST_F(History, ACopyThatIsPutBackContinuesOnlyTheBackupsFromBeforeIt) {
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

TEST_F(History, AnIncrementOnALostHistoryRestoresHoweverOftenTheFileHasChangedSince) {
  write("db", "first");
  fs::copy_file(file("db"), file("copy"));
  put_rows(Database::open(file("db"), options_), "first", {{"a", "lost"}});
  const Position since = back_up("db", "lost").next_since;
  put_back("copy", "db");
  write("db", "second");
  put_back("db", "db");
  write("db", "third");
  back_up("db", "next", since);
  restore({file("lost"), file("next")}, file("restored"));
  EXPECT_EQ(contents_of(file("restored")), contents_of(file("db")));
}

TEST_F(History, ACrashedDatabaseThatIsPutBackKnowsNothingOfWhatFollowedIt) {
  crash_after(file("db"), options_, [](Database& database) { put_rows(database, "first", {{"a", "b"}}); });
  copy_database(file("db"), file("copy"));
  const Ticket ticket = take_ticket("db");
  const Position since = back_up("db", "lost").next_since;
  std::this_thread::sleep_for(std::chrono::milliseconds(1100));  // two laps of the table of segments
  put_back_with_log("copy", "db");
  Database database = Database::open(file("db"), options_);
  for (const char* table : {"a", "b", "c"}) put_rows(database, table, numbered_rows(100, 100));
  EXPECT_THAT([&] { database.wait(ticket); }, FailsWith(Errc::outcome_unknown, "put back"));
  EXPECT_THAT([&] { backup(database, [](Bytes /*bytes*/) {}, {.since = since}); },
              FailsWith(Errc::invalid_argument, "older copy"));
}

TEST_F(History, ACopyFromDuringABulkLoadContinuesALaterBackupFromDuringIt) {
  put_rows(db(), "rows", {{"a", "b"}});
  BulkLoader loader = db().bulk_load(table_);
  for (const auto& [key, value] : numbered_rows(500, 100)) loader.append(key, value);
  db().checkpoint();  // so that nothing is being written during the copy
  copy_database(path(), file("copy"));
  put_rows(db(), "rows", {{"a", "lost"}});
  const Position since = backup(db(), file("lost")).next_since;
  write("copy", "later");
  back_up("copy", "next", since);
  EXPECT_NO_THROW(verify_backups({file("lost"), file("next")}));
}

TEST_F(History, ACopyFromBeforeABulkLoadGoesPastABackupFromDuringItToContinueIt) {
  put_rows(db(), "rows", {{"a", "b"}});
  db().checkpoint();  // so that nothing is being written during the copy
  copy_database(path(), file("copy"));
  BulkLoader loader = db().bulk_load(table_);
  for (const auto& [key, value] : numbered_rows(500, 100)) loader.append(key, value);
  put_rows(db(), "rows", {{"a", "lost"}});
  const Position since = backup(db(), file("lost")).next_since;
  back_up("copy", "next", since);
  restore({file("lost"), file("next")}, file("restored"));
  EXPECT_EQ(contents_of(file("restored")), contents_of(file("copy")));
}

TEST_F(History, AReaderContinuesABackupFromDuringABulkLoadAfterABreak) {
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

// Such a base may lie past any skip, so an empty commit would prove nothing.
TEST_F(History, ABaseThatNamesNoPositionIsRefusedFromABreakToTheNextCommit) {
  constexpr Position names_none = 2;
  write("db", "first");
  const uint64_t pages = back_up("db", "full").pages;
  put_back("db", "db");
  const std::string closed = read_file(file("db"));
  EXPECT_THAT([&] { back_up("db", "next", names_none); },
              FailsWith(Errc::invalid_argument, "commit something first"));
  EXPECT_EQ(read_file(file("db")), closed);
  write("db", "second");
  EXPECT_GE(back_up("db", "next", names_none).pages, pages);
  EXPECT_NO_THROW(verify_backups({file("full"), file("next")}));
}

TEST_F(History, ACrashedCopyThatIsPutBackAtOnceKnowsNothingOfALostBackup) {
  crash_after(file("db"), options_, [](Database& database) { put_rows(database, "first", {{"a", "b"}}); });
  copy_database(file("db"), file("copy"));
  write("db", "lost");
  const Position since = back_up("db", "lost").next_since;
  put_back_with_log("copy", "db");
  Database database = Database::open(file("db"), options_);
  for (int table = 0; table < 50 && database.stats().durable < since; ++table)
    put_rows(database, std::to_string(table), numbered_rows(100, 100));
  EXPECT_THAT([&] { backup(database, [](Bytes /*bytes*/) {}, {.since = since}); },
              FailsWith(Errc::invalid_argument, "older copy"));
}

// Or a copy that is put back, and skips by the clock, would land among the positions of those crashes.
TEST_F(History, CrashesInARowDoNotOutrunTheClock) {
  const auto crash = [&] {
    crash_after(file("db"), {}, [](Database& database) {
      database.update([](Transaction& change) { change.add(change.create_table("t"), "crashes", 1); });
    });
  };
  const platform::Nanos began = platform::now();
  constexpr int crashes = 10;
  for (int round = 0; round < crashes; ++round) crash();
  const uint64_t generation = Database::open(file("db")).stats().generation;
  const uint64_t by_the_clock = (platform::now() - began) / (250 * platform::microsecond);
  EXPECT_LT(generation, by_the_clock + 2 * segments_max);
}

TEST_F(History, NorDoCrashesThatAlternateWithCloses) {
  const platform::Nanos began = platform::now();
  for (int round = 0; round < 10; ++round) {
    crash_after(file("db"), options_, [&](Database& database) {
      put_rows(database, "t", {{"a", std::to_string(round)}});
    });
    write("db", std::to_string(round));
  }
  const uint64_t generation = Database::open(file("db")).stats().generation;
  const uint64_t by_the_clock = (platform::now() - began) / (250 * platform::microsecond);
  EXPECT_LT(generation, by_the_clock + 2 * segments_max);
}

TEST_F(History, ACopyOfACrashedDatabaseKeepsClearOfItAtOnce) {
  crash_after(file("db"), options_, [](Database& database) { put_rows(database, "first", {{"a", "b"}}); });
  if (platform::File::open(file("db"), platform::Access::read)->provenance().born == 0)
    GTEST_SKIP() << "this file system has no times of birth";
  std::this_thread::sleep_for(std::chrono::milliseconds(20));  // those go by a coarse clock
  copy_database(file("db"), file("copy"));
  expect_never_confirmed("copy", take_ticket("db"));
}

TEST_F(History, ACrashedCopyThatIsPutBackAtOnceAgainAndAgainConfirmsNoLostTicket) {
  crash_after(file("db"), options_, [](Database& database) { put_rows(database, "first", {{"a", "b"}}); });
  copy_database(file("db"), file("copy"));
  std::vector<Ticket> lost;
  for (int round = 0; round < 3; ++round) {
    lost.push_back(take_ticket("db"));
    put_back_with_log("copy", "db");
  }
  for (const Ticket ticket : lost) expect_never_confirmed("db", ticket);
}

TEST_F(History, AFileThatWasClosedOnAnotherDiskSkipsGenerations) {
  write("db", "first");
  const FileHeader header =
      read_file_header(*platform::File::open(file("db"), platform::Access::read)).value();
  const uint64_t hour = uint64_t{1} << 42;  // so that this write does not count as a change
  std::array<uint64_t, 2> note{0, (wharf::load<uint64_t>(&read_file(file("db"))[296]) + hour) ^ 1};
  seal(mutable_bytes_of(note), header.closed.checksum);
  overwrite(file("db"), 416, pack(note));
  EXPECT_GT(generation_of(LogPosition{take_ticket("db").position}), generation_of(header.floor()) + 1);
}

// Such a release uses the positions of a lost history again, and vouches for none of its sessions.
TEST_F(History, NothingIsKnownOfWhatAnOlderReleaseWrote) {
  put_rows(Database::open(file("db"), options_), "rows", numbered_rows(100, 100));
  const Ticket ticket = take_ticket("db");
  const BackupInfo full = back_up("db", "full");
  pass_off_as_older_releases("db");
  EXPECT_THAT([&] { Database::open(file("db")).wait(ticket); },
              FailsWith(Errc::outcome_unknown, "no longer known"));
  EXPECT_EQ(back_up("db", "next", full.next_since).pages, full.pages);
  write("db", "later");
  EXPECT_GE(back_up("db", "after", full.next_since).pages, full.pages);
  EXPECT_EQ(back_up("db", "last", back_up("db", "again").next_since).pages, 0U);
}

TEST_F(History, NorOfTheLastCommitBeforeItsCrash) {
  crash_after(file("db"), options_, [](Database& database) { put_rows(database, "t", {{"a", "b"}}); });
  pass_off_as_older_releases("db");
  Database database = Database::open(file("db"), options_);
  const Ticket last{database.snapshot().position()};
  EXPECT_THAT([&] { database.wait(last); }, FailsWith(Errc::outcome_unknown, "no longer known"));
  const Ticket empty = database.update_deferred([](Transaction& /*writes nothing*/) {});
  EXPECT_NO_THROW(database.wait(empty));
  EXPECT_NO_THROW(Database::open(file("db")).wait(empty));
  EXPECT_THAT([&] { database.wait(last); }, FailsWith(Errc::outcome_unknown, "no longer known"));
}

TEST_F(History, NorOfWhatATransactionThatWroteNothingReadInAnotherCopy) {
  write("db", "first");
  pass_off_as_older_releases("db");
  fs::copy_file(file("db"), file("twin"));
  const Ticket empty =
      Database::open(file("db"), options_).update_deferred([](Transaction& /*writes nothing*/) {});
  EXPECT_NO_THROW(Database::open(file("db"), options_).wait(empty));
  EXPECT_THROW(Database::open(file("twin"), options_).wait(empty), Error);
}

// An older release that opens the file first takes all that it finds for its own.
TEST_F(History, NorByOneWhoJoinsASessionThatTrustsIt) {
  const Ticket ticket = take_ticket("db");
  Database first = Database::open(file("db"), options_);
  pass_off_as_older_releases("db");
  ASSERT_TRUE(first.poll(ticket));
  Database joiner = Database::open(file("db"), options_);
  EXPECT_THAT([&] { joiner.wait(ticket); }, FailsWith(Errc::outcome_unknown, "no longer known"));
  EXPECT_NO_THROW(joiner.wait(joiner.update_deferred([](Transaction& /*writes nothing*/) {})));
}

TEST_F(History, CrashesAndCopyingLeaveIncrementsAndTheBacklogSmall) {
  put_rows(Database::open(file("db")), "rows", numbered_rows(5000, 100));
  const BackupInfo full = back_up("db", "full");
  for (int round = 0; round < 2; ++round) {
    put_back("db", "db");
    for (const char* table : {"a", "b", "c"}) {
      crash_after(file("db"), {}, [&](Database& database) {
        const LogPosition horizon{database.stats().horizon};
        put_rows(database, table, {{"a", std::to_string(round)}});
        const Pager pager(file("db"), {});
        EXPECT_LT(pager.log().distance(horizon, pager.ordered()), 64U << 20);
        EXPECT_LT(database.stats().backlog_bytes, 64U << 20);
      });
    }
    write("db", "closes");
  }
  EXPECT_LT(back_up("db", "next", full.next_since).pages, full.pages / 4);
}

TEST_F(History, AFileThatWasLeftAloneSkipsNothing) {
  for (int session = 0; session < 4; ++session) write("db", std::to_string(session));
  EXPECT_EQ(Database::open(file("db")).stats().generation, 9U);
}

TEST_F(History, WhatACopySkipsIsNoBacklogAndSurvivesACrash) {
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

TEST_F(History, AnIncrementThatWouldNotRestoreOnTheChainBesideItIsRefused) {
  write("db", "first");
  fs::copy_file(file("db"), file("twin"));
  write("db", "second");
  const Position since = back_up("db", "monday", back_up("db", "full").next_since).next_since;
  overwrite(file("full"), 1000, "damage");
  EXPECT_THAT([&] { back_up("db", "tuesday", since); },
              FailsWith(Errc::invalid_argument, "take a full backup"));
  back_up("db", "full");
  for (const char* table : {"a", "b"}) write("twin", table);
  EXPECT_THAT([&] { back_up("twin", "tuesday", since); },
              FailsWith(Errc::invalid_argument, "take a full backup"));
  EXPECT_FALSE(fs::exists(file("tuesday")));
}

// All backups beside one bulk load ask for the same changes.
TEST_F(History, AnIncrementDoesNotTakeABackupThatOvertookItForItsBase) {
  BulkLoader loader = db().bulk_load(table_);
  for (const auto& [key, value] : numbered_rows(500, 100)) loader.append(key, value);
  const Position since = backup(db(), path() + "-full").next_since;
  const auto overtake = [&](const Progress&) {
    if (fs::exists(file("later"))) return;
    put_rows(db(), "other", {{"a", "b"}});
    EXPECT_EQ(backup(db(), file("later")).next_since, since);
  };
  backup(db(), file("next"), {.since = since, .pace = {0, overtake}});
  EXPECT_TRUE(fs::exists(file("later")));
  EXPECT_NO_THROW(verify_backups({path() + "-full", file("next")}));
}

TEST_F(History, AnIncrementIsMadeThoughItsChainIsMovedAwayWhileItIsTried) {
  write("db", "first");
  const Position first = back_up("db", "full").next_since;
  write("db", "second");
  const Position since = back_up("db", "monday", first).next_since;
  const std::string archived = path() + "-monday";
  const auto archive = [&](const Progress& progress) {
    if (progress.phase == "verifying" && !fs::exists(archived)) fs::rename(file("monday"), archived);
  };
  Database database = Database::open(file("db"), options_);
  backup(database, file("tuesday"), {.since = since, .pace = {0, archive}});
  EXPECT_NO_THROW(verify_backups({file("full"), archived, file("tuesday")}));
}

TEST_F(History, AStandbyStaysOneWhenItIsBackedUp) {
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

TEST_F(History, ARestoreRemovesTheLogOfWhatItReplacesUnlessThatHasAnotherName) {
  backup(db(), file("full"));
  for (const bool kept : {false, true}) {
    crash_after(file("db"), options_, [](Database& database) { put_rows(database, "t", {{"a", "b"}}); });
    if (kept) fs::create_hard_link(file("db"), file("kept"));
    restore({file("full")}, file("db"), {.replace = true});
    EXPECT_EQ(fs::exists(file("db-commits")), kept);
  }
}

TEST_F(History, AnIncrementReplacesAFullBackupOnlyIfItRestoresOnAnother) {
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
