// A log that has wrong bytes or bad sectors, or has been emptied. log_second_copy_test.cpp has damage to only one copy.
#include <unistd.h>

#include "files/file_header.h"
#include "log/scanner.h"
#include "operations/bad_sector.h"
#include "operations/fixture.h"
#include "platform/instrumented/hooks.h"

namespace wharf::test {
namespace {

using testing::HasSubstr;

class LogDamage : public testing::Test {
 protected:
  // So large that these few commits start no filling of segments, after which the log would move to a new one.
  static constexpr uint32_t segment_bytes = Geometry().segment_bytes;
  static constexpr const char* marker = "<the bytes that go bad>";

  Database open() const { return Database::open(path_, options_); }
  uint64_t offset_of_text(const std::string& text) const { return read_file(log_path_).find(text); }
  void overwrite_both(uint64_t offset, const std::string& bytes) const {
    for (const uint64_t place : {offset, other_copy(offset, segment_bytes)})
      overwrite(log_path_, place, bytes);
  }
  void spoil_marker() const { overwrite_both(offset_of_text(marker), "#"); }
  std::array<BadSector, 2> bad_sectors(uint64_t offset) const {
    return {BadSector(log_path_, offset), BadSector(log_path_, other_copy(offset, segment_bytes))};
  }

  // Leaves the marker in an entry that nobody needs, since its page has been logged whole since.
  static void bury_marker(Database& database) {
    put_rows(database, "t", {{"key", marker}});
    for (uint64_t number = 0; number < 40; ++number) put_rows(database, "t", {{"key", key_of(number)}});
    put_rows(database, "t", {{"key", "last"}});
  }

  // Commits that are only in the log, and span a few of its blocks.
  void commit_and_crash() {
    crash_after(path_, options_, [&](Database& database) {
      for (const auto& row : rows_) put_rows(database, "t", {row});
    });
  }

  LogSurvey survey() const {
    return {platform::File::open(log_path_, platform::Access::read).value(), segment_bytes, std::nullopt,
            no_position};
  }
  uint64_t newest_segment_offset() const {
    return segment_offset(survey().headers.rbegin()->second.segment, segment_bytes);
  }
  uint64_t free_segment_offset() const { return segment_offset(survey().unpaired.at(0), segment_bytes); }

  TempDir dir_;
  std::string path_ = dir_.file();
  std::string log_path_ = path_ + "-commits";
  std::string target_ = dir_.file("rescued.db");
  Options options_;
  Rows rows_ = numbered_rows(25, 400);
};

TEST_F(LogDamage, ToBothCopiesOfTheLastFlushIsRefusedAtOnce) {
  crash_after(path_, options_, [&](Database& database) {
    put_rows(database, "t", rows_);
    put_rows(database, "t", {{"key", marker}});
  });
  spoil_marker();
  EXPECT_THAT([&] { return open(); }, FailsWith(Errc::corrupt));
}

// The search for later records leaves out the holes at a segment's end, and must not stop at an earlier one.
TEST_F(LogDamage, AHoleInBothCopiesIsRefusedByTheRecordsAfterIt) {
  crash_after(path_, options_, [&](Database& database) {
    for (int round = 0; round < 2; ++round) {
      for (const auto& row : rows_) put_rows(database, "t", {{row.first, row.second + char('a' + round)}});
      if (round == 0) put_rows(database, "t", {{"key", marker}});
    }
  });
  fs::remove(path_ + "-note");
  const uint64_t block = offset_of_text(marker) / cache_page_bytes * cache_page_bytes;
  for (const uint64_t place : {block, other_copy(block, segment_bytes)})
    platform::File::open(log_path_, platform::Access::write).value().discard(place, cache_page_bytes);
  EXPECT_THAT([&] { return open(); }, FailsWith(Errc::corrupt));
}

TEST_F(LogDamage, AFlushThatWasNeverSyncedCountsAsTorn) {
  crash_after(path_, options_, [&](Database& database) {
    put_rows(database, "t", rows_);
    const Table table = database.table("t");
    instrumented::on_step([](std::string_view step) {
      if (step == "flush.before_sync") _exit(0);
    });
    database.update([&](Transaction& change) { change.put(table, "key", marker); });
  });
  tear_log_at(log_path_, offset_of_text(marker), segment_bytes);
  EXPECT_TRUE(contents_of(path_) == (Contents{{"t", rows_}}));
}

TEST_F(LogDamage, ACutIsRefusedThoughNoNoteShowsIt) {
  crash_after(path_, options_, [](Database& database) { put_rows(database, "earlier", {{"key", "value"}}); });
  const std::string main = read_file(path_);
  commit_and_crash();
  write_file(path_, main);
  fs::remove(path_ + "-note");
  fs::resize_file(log_path_, offset_of_text(rows_.at(key_of(10)).substr(380)));
  EXPECT_THAT([&] { open(); }, FailsWith(Errc::corrupt, "cut short"));
}

TEST_F(LogDamage, ACutDuringAFlushIsNoticed) {
  Database database = open();
  const Table table = database.table("t");
  put_rows(database, "lost", rows_);
  const uint64_t cut = newest_segment_offset() + disk_sector_bytes;
  instrumented::on_step(
      [cut, path = log_path_, done = std::make_shared<std::atomic<bool>>()](std::string_view step) {
        if (step == "flush.before_sync" && !done->exchange(true)) fs::resize_file(path, cut);
      });
  const std::optional<Error> error =
      caught([&] { database.update([&](Transaction& change) { change.put(table, "later", "value"); }); },
             Errc::outcome_unknown);
  instrumented::on_step(nullptr);
  EXPECT_TRUE(error.has_value());
}

TEST_F(LogDamage, ACutDuringASlowSyncIsNoticed) {
  Database database = open();
  const Table table = database.table("t");
  put_rows(database, "lost", rows_);
  const uint64_t cut = newest_segment_offset() + disk_sector_bytes;
  instrumented::on_step(
      [cut, path = log_path_, done = std::make_shared<std::atomic<bool>>()](std::string_view step) {
        if (step != "flush.synced" || done->exchange(true)) return;
        fs::resize_file(path, cut);
        platform::sleep_for(platform::millisecond);
      });
  EXPECT_THAT([&] { database.update([&](Transaction& change) { change.put(table, "later", "value"); }); },
              FailsWith(Errc::outcome_unknown));
  instrumented::on_step(nullptr);
}

TEST_F(LogDamage, CheckReportsARecordThatOnlyARecoveryWouldRead) {
  Database database = open();
  bury_marker(database);
  expect_sound(database);
  spoil_marker();
  const CheckReport report = check(database);
  ASSERT_EQ(report.damage.size(), 1U);
  EXPECT_EQ(report.damage[0].owner, "the log");
}

TEST_F(LogDamage, CheckReportsOneThatACheckpointHasPassedButNoSegmentHeaderYet) {
  Database database = open();
  bury_marker(database);
  database.checkpoint();
  spoil_marker();
  EXPECT_EQ(check(database).damage.size(), 1U);
}

TEST_F(LogDamage, TheLastCloseSavesEverythingPastARecordThatNobodyNeeds) {
  {
    Database database = open();
    bury_marker(database);
    spoil_marker();
  }
  EXPECT_TRUE(contents_of(path_) == (Contents{{"t", {{"key", "last"}}}}));
}

TEST_F(LogDamage, ACheckpointLeavesALogThatARecoveryCanRead) {
  crash_after(path_, options_, [&](Database& database) {
    bury_marker(database);
    spoil_marker();
    database.checkpoint();
  });
  EXPECT_TRUE(contents_of(path_) == (Contents{{"t", {{"key", "last"}}}}));
}

TEST_F(LogDamage, TheCommitAfterDamageWasSeenLeavesALogThatARecoveryCanRead) {
  crash_after(path_, options_, [&](Database& database) {
    bury_marker(database);
    spoil_marker();
    EXPECT_FALSE(check(database).damage.empty());
    put_rows(database, "t", {{"later", "value"}});
    expect_sound(database);
  });
  EXPECT_TRUE(contents_of(path_) == (Contents{{"t", {{"key", "last"}, {"later", "value"}}}}));
}

TEST_F(LogDamage, OnAFullDiskATransactionThatWroteNothingNamesThatCause) {
  Database database = open();
  bury_marker(database);
  const Table table = database.table("t");
  spoil_marker();
  EXPECT_FALSE(check(database).damage.empty());
  const auto read = [&] {
    database.update([&](Transaction& change) { EXPECT_TRUE(change.get(table, "key")); });
  };
  instrumented::on_step([](std::string_view step) {
    if (step == "log.steps_past_damage") fail(Errc::no_space, "test", "stands for a full disk");
  });
  EXPECT_THAT(read, FailsWith(Errc::no_space, "committed nothing"));
  instrumented::on_step(nullptr);
  read();
}

TEST_F(LogDamage, CommitsAreRefusedWhileNoCheckpointCanGetPastIt) {
  Database database = open();
  put_rows(database, "other", rows_);
  put_rows(database, "t", {{"key", marker}});
  spoil_marker();
  EXPECT_THAT([&] { database.checkpoint(); }, FailsWith(Errc::corrupt));
  const auto commit = [&] { put_rows(open(), "other", {{"later", "value"}}); };
  EXPECT_THAT(commit, FailsWith(Errc::corrupt, "takes no more commits"));
  salvage(path_, target_);
  EXPECT_TRUE(contents_of(target_)["other"] == rows_);

  overwrite_both(offset_of_text(marker + 1) - 1, "<");
  commit();
  expect_sound(database);
}

class LostLog : public LogDamage, public testing::WithParamInterface<std::pair<uint64_t, uint64_t>> {
 protected:
  // To the first length, and then back up to the second.
  void cut() const {
    for (const uint64_t size : {GetParam().first, GetParam().second}) fs::resize_file(log_path_, size);
  }
};

TEST_P(LostLog, CostsNoLaterCommitIfEverythingWasCheckpointed) {
  crash_after(path_, options_, [&](Database& database) {
    put_rows(database, "t", rows_);
    database.checkpoint();
    cut();
    put_rows(database, "later", {{"key", "value"}});
  });
  EXPECT_TRUE(contents_of(path_) == (Contents{{"t", rows_}, {"later", {{"key", "value"}}}}));
}

TEST_P(LostLog, LetsNoLaterCommitBeConfirmedOtherwise) {
  Database database = open();
  const Table table = database.table("t");
  put_rows(database, "lost", rows_);
  put_rows(database, "t", {{"key", "value"}});
  cut();
  const auto commit = [&] {
    database.update([&](Transaction& change) { change.put(table, "later", "value"); });
  };
  EXPECT_THAT(commit, FailsWith(Errc::outcome_unknown, "damaged"));
  EXPECT_THAT(commit, FailsWith(Errc::corrupt, "takes no more commits"));
}

TEST_P(LostLog, LetsNoLaterTicketBeConfirmed) {
  Database database = open();
  const Table table = database.table("t");
  put_rows(database, "lost", rows_);
  put_rows(database, "t", {{"key", "value"}});
  Transaction transaction = database.begin();
  transaction.put(table, "later", "value");
  cut();
  const Ticket ticket = transaction.commit_deferred();
  ASSERT_TRUE(eventually([&] { return database.stats().durable >= ticket.position; }));
  EXPECT_THAT([&] { database.wait(ticket); }, FailsWith(Errc::outcome_unknown, "damaged"));
  EXPECT_THAT([&] { EXPECT_FALSE(eventually([&] { return database.poll(ticket); })); },
              FailsWith(Errc::outcome_unknown, "damaged"));
}

TEST_P(LostLog, LetsNoLaterCommitBeConfirmedThroughARetryAReaderOrAClose) {
  Database other = open(), database = open(), reader = Database::open(path_, {.read_only = true});
  const Table table = database.table("t");
  put_rows(database, "lost", rows_);
  const auto bill = [&](Transaction& transaction) {
    if (!transaction.get(table, "order")) transaction.put(table, "order", "billed");
  };
  cut();
  const Ticket ticket = database.update_deferred(bill);
  ASSERT_TRUE(eventually([&] { return database.stats().durable >= ticket.position; }));
  EXPECT_THAT([&] { database.update(bill); }, FailsWith(Errc::io, "damaged"));
  EXPECT_THAT([&] { reader.wait(ticket); }, FailsWith(Errc::outcome_unknown, "damaged"));
  EXPECT_THAT([&] { (void)reader.poll(ticket); }, FailsWith(Errc::outcome_unknown, "damaged"));
  EXPECT_THAT([&] { database.close(); }, FailsWith(Errc::outcome_unknown, "may be lost"));
}

TEST_P(LostLog, LetsNoLaterCommitBeConfirmedThroughACloseBesideAnOpenSnapshot) {
  Database other = open(), database = open();
  const Table table = database.table("t");
  const Snapshot snapshot = database.snapshot();
  put_rows(database, "lost", rows_);
  put_rows(database, "t", {{"key", "value"}});
  Transaction transaction = database.begin();
  transaction.put(table, "later", "value");
  cut();
  const Ticket ticket = transaction.commit_deferred();
  ASSERT_TRUE(eventually([&] { return database.stats().durable >= ticket.position; }));
  EXPECT_THAT([&] { database.close(); }, FailsWith(Errc::outcome_unknown, "may be lost"));
}

TEST_F(LogDamage, AnEmptiedLogIsNoticedByTheFlushThatOpensASegment) {
  put_rows(open(), "other", {{"key", "value"}});
  commit_and_crash();
  Database database = open();
  const Table other = database.table("other");
  Transaction transaction = database.begin();
  EXPECT_TRUE(transaction.get(other, "key"));
  transaction.put(other, "key", "later");
  fs::resize_file(log_path_, 0);
  EXPECT_THAT([&] { transaction.commit(); }, testing::Throws<Error>());
}

INSTANTIATE_TEST_SUITE_P(EmptiedCutOrZeroed, LostLog,
                         testing::Values(std::pair(0, 0), std::pair(512, 512), std::pair(0, 8 << 20)));

TEST_F(LogDamage, ABadSectorPastTheEndCostsARecoveryNothing) {
  commit_and_crash();
  const auto bad = bad_sectors(newest_segment_offset() + segment_bytes / 2);
  EXPECT_TRUE(contents_of(path_)["t"] == rows_);
}

TEST_F(LogDamage, ABadSectorAtTheStartOfAFreeSegmentCostsARecoveryNothing) {
  commit_and_crash();
  const auto bad = bad_sectors(free_segment_offset());
  EXPECT_TRUE(contents_of(path_)["t"] == rows_);
}

TEST_F(LogDamage, ABadSectorInAFreeSegmentKeepsNoNewcomerOut) {
  std::optional database = open();
  put_rows(*database, "t", rows_);
  const auto bad = bad_sectors(free_segment_offset());
  EXPECT_TRUE(contents_of(path_)["t"] == rows_);
  database.reset();
  EXPECT_TRUE(contents_of(path_)["t"] == rows_);
}

TEST_F(LogDamage, ABadSectorThatHidesTheLastCommitsIsNotTakenForATornTail) {
  commit_and_crash();
  fs::remove(path_ + "-note");
  {
    const auto bad = bad_sectors(offset_of_text(rows_.rbegin()->second.substr(380)));
    EXPECT_THAT([&] { open(); }, FailsWith(Errc::io, "there may be more commits"));
  }
  EXPECT_TRUE(contents_of(path_)["t"] == rows_);
}

TEST_F(LogDamage, ABadSectorThatHidesTheNewestSegmentsHeaderIsNotTakenForATornTail) {
  crash_after(path_, options_, [](Database& database) { put_rows(database, "earlier", {{"key", "value"}}); });
  const std::string main = read_file(path_);
  commit_and_crash();
  write_file(path_, main);  // which has no note of that segment
  fs::remove(path_ + "-note");
  const auto bad = bad_sectors(newest_segment_offset());
  EXPECT_THAT([&] { open(); }, FailsWith(Errc::io, "there may be more commits"));
}

TEST_F(LogDamage, AnUnreadableSegmentThatTheMainFileNamesIsNotTakenForATornTail) {
  const auto expect_the_disk_blamed = [&](const std::string& value) {
    // A session's first flush holds only the segment's header, and its first commit is in the second block.
    const uint64_t second = newest_segment_offset() + BadSector::bytes;
    const std::string sound = read_file(log_path_).substr(second, BadSector::bytes);
    ASSERT_LT(offset_of_text(value) - newest_segment_offset(), 2 * BadSector::bytes);
    fs::remove(path_ + "-note");
    overwrite_both(second, std::string(BadSector::bytes, 0));
    const auto bad = bad_sectors(newest_segment_offset());
    EXPECT_THAT([&] { open(); }, FailsWith(Errc::io, "there may be more commits")) << value;
    overwrite_both(second, sound);
  };
  crash_after(path_, options_, [](Database& database) {
    put_rows(database, "t", {{"key", "value"}});
    const auto is_full = [&] {
      return offset_of(LogPosition{database.stats().ordered}) > segment_bytes - 48;
    };
    for (uint64_t number = 0; !is_full(); ++number)
      put_rows(database, "t", {{"key", patterned(400, number)}});
    put_rows(database, "t", {{"last", "<in a later segment>"}});
  });
  expect_the_disk_blamed("<in a later segment>");
  crash_after(path_, options_, [](Database& database) {
    put_rows(database, "t", {{"next", "<in its first>"}});
  });
  expect_the_disk_blamed("<in its first>");
  EXPECT_EQ(contents_of(path_)["t"].size(), 3U);
}

TEST_F(LogDamage, SalvageKeepsTheCommitsBeforeABadSector) {
  commit_and_crash();
  const auto bad = bad_sectors(offset_of_text(rows_.rbegin()->second.substr(380)));
  EXPECT_THAT(salvage(path_, target_).losses.at(0).cause, HasSubstr("log is damaged"));
  EXPECT_GE(contents_of(target_)["t"].size(), rows_.size() - BadSector::bytes / 400 - 1);
}

TEST_F(LogDamage, CommitsGetPastABadSectorAheadOfTheLog) {
  Database database = open();
  put_rows(database, "t", {{"key", marker}});
  const auto bad = bad_sectors(offset_of_text(marker) + BadSector::bytes);
  for (const auto& row : rows_) put_rows(database, "t", {row});
  EXPECT_EQ(contents_of(database.snapshot())["t"].size(), rows_.size() + 1);
}

// As a session leaves it that is killed while it writes the log's first zeros.
TEST_F(LogDamage, ABadSectorInABlankLogThatIsNotNeededStopsNoOpen) {
  put_rows(open(), "t", rows_);
  for (const uint64_t offset : {uint64_t{0}, uint64_t{3} * BadSector::bytes, uint64_t{segment_bytes}}) {
    SCOPED_TRACE(offset);
    write_file(log_path_, std::string(uint64_t{2} * segment_bytes, '\0'));
    const BadSector bad(log_path_, offset);
    put_rows(open(), "t", {{"last", key_of(offset)}});
    EXPECT_EQ(contents_of(path_)["t"]["last"], key_of(offset));
    EXPECT_TRUE(fs::exists(log_path_));  // since nothing shows that it holds no commit
  }
}

// After a hundred flushes the header's note goes through a mapping.
TEST_F(LogDamage, ToTheLastFlushIsRefusedAtOnceWithoutTheNote) {
  for (const uint64_t flushes : {1, 100}) {
    for (const std::string& path : {path_, log_path_}) fs::remove(path);
    crash_after(path_, options_, [&](Database& database) {
      for (uint64_t number = 0; number < flushes; ++number)
        put_rows(database, "t", {{"key", key_of(number)}});
      put_rows(database, "t", {{"last", marker}});
    });
    fs::remove(path_ + "-note");
    tear_log_at(log_path_, offset_of_text(marker), segment_bytes);
    EXPECT_THAT([&] { return open(); }, FailsWith(Errc::incompatible, "newer than its log"));
  }
}

}  // namespace
}  // namespace wharf::test
