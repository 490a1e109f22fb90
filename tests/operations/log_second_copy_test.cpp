// Damage to one copy of the log loses nothing, is mended, and is reported. log_damage_test.cpp harms both.
#include "log/scanner.h"
#include "log/witness.h"
#include "operations/bad_sector.h"
#include "operations/fixture.h"

namespace wharf::test {
namespace {

constexpr uint32_t segment_bytes = 256 << 10;
constexpr uint64_t block = log_block_bytes(segment_bytes);

// The parameter is the copy that is harmed.
class LogSecondCopy : public testing::TestWithParam<uint32_t> {
 protected:
  LogSecondCopy() {
    for (uint64_t number = 0; number < 6; ++number)
      rows_[key_of(number)] = concat("<row ", number, " of six>");
  }

  Database open() const { return Database::open(path_, options_); }
  void commit_each(const Database& database) const {
    for (const auto& [key, value] : rows_) put_rows(database, key, {{key, value}});
  }
  void commit_and_crash() const {
    crash_after(path_, options_, [&](Database& database) { commit_each(database); });
  }
  void expect_every_row(Database& database) const {
    Contents contents = contents_of(database.snapshot());
    for (const auto& [key, value] : rows_) EXPECT_EQ(contents[key][key], value);
  }

  uint64_t place_of(uint64_t row, uint32_t copy = GetParam()) const {
    const uint64_t found = read_file(log_).find(rows_.at(key_of(row)));
    return found / segment_bytes % log_copies == copy ? found : other_copy(found, segment_bytes);
  }

  TempDir dir_;
  std::string path_ = dir_.file();
  std::string log_ = path_ + "-commits";
  Options options_{.geometry = {.segment_bytes = segment_bytes}};
  Rows rows_;
};

INSTANTIATE_TEST_SUITE_P(EitherCopy, LogSecondCopy, testing::Values(0, 1));

TEST_P(LogSecondCopy, ARecoveryMendsAnyBadBlockSoThatItsSecondCopyMayGoBadNext) {
  commit_and_crash();
  const std::string main = read_file(path_), log = read_file(log_);
  uint32_t tried = 0;
  for (uint64_t at = 0; at < log.size(); at += block) {
    if (at / segment_bytes % log_copies != GetParam() || all_zeros(ByteSpan(log).subspan(at, block)))
      continue;
    SCOPED_TRACE(at);
    ++tried;
    write_file(path_, main);
    write_file(log_, log);
    for (const uint64_t place : {at, other_copy(at, segment_bytes)}) {
      fs::remove(path_ + "-note");
      overwrite(log_, place, std::string(block, '#'));
      crash_after(path_, options_, [&](Database& database) { expect_every_row(database); });
    }
  }
  EXPECT_GE(tried, rows_.size());
}

TEST_P(LogSecondCopy, ARecoveryMendsTheHeaderOfTheSegmentInWhichItStarts) {
  crash_after(path_, options_, [&](Database& database) {
    put_rows(database, "early", {{"key", "value"}});
    database.checkpoint();
    commit_each(database);
  });
  // The header of this session's segment names the horizon, which lies inside the earlier segment.
  crash_after(path_, options_, [](Database& database) { put_rows(database, "late", {{"key", "value"}}); });
  const uint64_t header = place_of(0) / segment_bytes * segment_bytes;
  for (const uint64_t place : {header, other_copy(header, segment_bytes)}) {
    overwrite(log_, place, "########");
    crash_after(path_, options_, [&](Database& database) { expect_every_row(database); });
  }
}

// The last flush opens a segment whose header names a new horizon, but it is torn before that segment. The next session
// reuses the segment, and so a later recovery begins at the old horizon.
TEST_P(LogSecondCopy, ARecoveryMendsWhatLiesBelowAHorizonThatOnlyAnOrphanNames) {
  commit_and_crash();
  ASSERT_TRUE(Child([&] {
                std::atomic<bool> is_reset = false, holds_flush = false, is_held = false;
                instrumented::on_step([&](std::string_view step) {
                  for (; step == "checkpoint.after_reset"; pause()) is_reset = true;
                  for (; step == "flush.before_write" && holds_flush; usleep(100)) is_held = true;
                  if (step == "flush.before_sync" && read_file(log_).find("<orphan>") != std::string::npos)
                    raise(SIGKILL);
                });
                Database database = open();
                const Table table = database.table("late");
                const auto defer = [&](const std::string& key, const std::string& value) {
                  return database.update_deferred([&](Transaction& txn) { txn.put(table, key, value); });
                };
                const std::jthread checkpointer([&] { database.checkpoint(); });
                while (!is_reset) usleep(100);
                holds_flush = true;
                for (std::ignore = defer("held", "value"); !is_held;) usleep(100);
                const Generation torn = generation_of(LogPosition{defer("torn", "<torn>").position});
                uint64_t row = 0;
                while (generation_of(LogPosition{defer(key_of(row), patterned(1000, row)).position}) == torn)
                  ++row;
                const Ticket last = defer("orphan", "<orphan>");
                holds_flush = false;
                database.wait(last);
              }).is_killed());
  const std::string log = read_file(log_);
  const uint64_t first = place_of(0);
  tear_log_at(log_, log.find("<torn>"), segment_bytes);
  for (const uint64_t place : {first, other_copy(first, segment_bytes)}) {
    overwrite(log_, place, "#");
    crash_after(path_, options_, [&](Database& database) { expect_every_row(database); });
    tear_log_at(log_, log.find("<orphan>") / segment_bytes * segment_bytes, segment_bytes);
  }
}

TEST_P(LogSecondCopy, ARecoveryReportsDamageToTheLastFlushOnce) {
  commit_and_crash();
  overwrite(log_, place_of(rows_.size() - 1), "#");
  for (const uint64_t repairs : {1, 0}) {
    crash_after(path_, options_, [&](Database& database) {
      expect_every_row(database);
      EXPECT_EQ(database.stats().log_repairs, repairs);
      const CheckReport report = check(database);
      EXPECT_EQ(report.log_repairs, repairs);
      EXPECT_TRUE(report.damage.empty());
    });
  }
}

TEST_P(LogSecondCopy, ARecoveryWritesOverABadSector) {
  commit_and_crash();
  const uint64_t place = place_of(2);
  const BadSector bad(log_, place);
  Database database = open();
  expect_every_row(database);
  EXPECT_EQ(database.stats().log_repairs, 1U);
  std::string mended(rows_.at(key_of(2)).size(), 0);
  platform::File::open(log_, platform::Access::read).value().read(place, mended);
  EXPECT_EQ(mended, rows_.at(key_of(2)));
}

TEST_P(LogSecondCopy, ABadSectorJustPastTheEndIsADoubt) {
  commit_and_crash();
  const BadSector bad(log_, place_of(rows_.size() - 1) + block);
  Database database = open();
  expect_every_row(database);
  EXPECT_EQ(database.stats().log_doubts, 1U);
  EXPECT_EQ(check(database).log_doubts, 1U);
}

TEST_P(LogSecondCopy, DamageThatNobodyReadsCostsNoLaterCommit) {
  crash_after(path_, options_, [&](Database& database) {
    commit_each(database);
    overwrite(log_, place_of(1), "#");
    put_rows(open(), "later", {{"key", "value"}});
  });
  Database database = open();
  expect_every_row(database);
  EXPECT_TRUE(database.snapshot().find_table("later"));
}

TEST_P(LogSecondCopy, ReadersAndCheckpointsGetPastABadSector) {
  Database database = open();
  commit_each(database);
  const BadSector bad(log_, place_of(1));
  Database newcomer = open();
  expect_every_row(newcomer);
  database.checkpoint();
  expect_sound(database);
}

TEST_P(LogSecondCopy, CheckFindsOneBadCopyAndACheckpointLeavesItBehind) {
  crash_after(path_, options_, [&](Database& database) {
    commit_each(database);
    EXPECT_EQ(check(database).log_repairs, 0U);
    const uint64_t place = place_of(1);
    overwrite(log_, place, "#");
    for (int time = 0; time < 2; ++time) EXPECT_EQ(check(database).log_repairs, 1U);
    database.checkpoint();
    overwrite(log_, other_copy(place, segment_bytes), "#");
  });
  Database database = open();
  expect_every_row(database);
}

TEST_P(LogSecondCopy, ABadHeaderHoldsUpNoCommit) {
  Database database = open();
  commit_each(database);
  instrumented::on_step([](std::string_view step) {
    if (step == "checkpoint.before_reset") fail(Errc::io, "the test", "lets no checkpoint end");
  });
  overwrite(log_, place_of(0) / segment_bytes * segment_bytes, "########");
  EXPECT_NO_THROW(put_rows(database, "later", {{"key", "value"}}));
  instrumented::on_step(nullptr);
}

TEST_P(LogSecondCopy, SalvageLosesNothing) {
  commit_and_crash();
  overwrite(log_, place_of(1), "#");
  EXPECT_TRUE(salvage(path_, dir_.file("rescued")).losses.empty());
  Database rescued = Database::open(dir_.file("rescued"));
  expect_every_row(rescued);
}

TEST(LogFlush, LeavesANoteThatAPowerCutMayShorten) {
  const TempDir dir;
  const Rows rows{{"key", "value"}};
  crash_after(dir.file(), {}, [&](Database& database) { put_rows(database, "t", rows); });
  for (const size_t size : {size_t{0}, sizeof(Witness)}) fs::resize_file(dir.file() + "-note", size);
  EXPECT_EQ(contents_of(dir.file(), {})["t"], rows);
}

TEST(LogFlush, ThatStoppedBetweenTheCopiesIsNotReportedAsDamage) {
  const TempDir dir;
  crash_after(dir.file(), {}, [&](Database& database) {
    put_rows(database, "t", {{"first", "value"}});
    instrumented::on_step([](std::string_view step) {
      if (step == "flush.before_second_copy") _exit(0);
    });
    put_rows(database, "t", {{"second", "value"}});
    FAIL();
  });
  EXPECT_EQ(Database::open(dir.file()).stats().log_repairs, 0U);
}

TEST_P(LogSecondCopy, AnUnreadableLastCommitBesideADamagedCopyIsNoTear) {
  crash_after(path_, options_, [&](Database& database) {
    put_rows(database, "early", {{"key", "value"}});
    fs::copy_file(path_, dir_.file("synced"));
    commit_each(database);
  });
  // A power cut takes both notes.
  write_file(path_, read_file(dir_.file("synced")));
  fs::remove(path_ + "-note");
  const uint64_t place = place_of(rows_.size() - 1);
  overwrite(log_, place, "#");
  {
    const BadSector bad(log_, other_copy(place, segment_bytes));
    EXPECT_THAT([&] { open(); }, FailsWith(Errc::io, "cannot be read"));
  }
  Database database = open();
  expect_every_row(database);
}

TEST_P(LogSecondCopy, ADamagedBlockBesideAnUnreadableOneCallsForAnotherTryAndNoSalvage) {
  commit_and_crash();
  crash_after(path_, options_, [](Database& database) { put_rows(database, "late", {{"key", "value"}}); });
  const uint64_t place = place_of(rows_.size() - 1) / block * block;
  overwrite(log_, place, std::string(block, '#'));
  {
    const BadSector bad(log_, other_copy(place, segment_bytes));
    EXPECT_THAT([&] { open(); }, FailsWith(Errc::io, "cannot be read"));
  }
  Database database = open();
  expect_every_row(database);
}

TEST(LogFlush, ThatTakesOverFromOneThatHasSyncedStoresOneCopyBeforeItWritesTheOther) {
  const TempDir dir;
  Child holder([&] {  // paused too, or after a second it would flush what the others have left
    Database database = Database::open(dir.file());
    put_rows(database, "t", {{"first", "value"}});
    raise(SIGSTOP);
  });
  ASSERT_TRUE(holder.stops());
  const std::unique_ptr<Child> paused = stop_child_at("flush.synced", [&] {
    put_rows(Database::open(dir.file()), "t", {{"second", "value"}});
  });
  const std::unique_ptr<Child> successor = stop_child_at("flush.syncs_between_copies", [&] {
    put_rows(Database::open(dir.file()), "u", {{"third", "<its row>"}});
  });
  const std::string log = read_file(dir.file() + "-commits");
  EXPECT_EQ(log.find("<its row>"), log.rfind("<its row>"));
  successor->resume();
  EXPECT_TRUE(successor->succeeds());
}

}  // namespace
}  // namespace wharf::test
