// A service is started while `cp` is still writing its database.
#include "operations/fixture.h"
#include "replica/tap.h"
#include "support/handle_of.h"

namespace wharf::test {
namespace {

class UnfinishedCopy : public testing::Test {
 protected:
  // The second session's root lies in blocks that the first has freed, so a copy has it early.
  UnfinishedCopy() {
    put_rows(Database::open(source_), "t", rows_);
    put_rows(Database::open(source_), "u", {{"key", "value"}});
  }

  // Pauses a copy of the source's main file, or of another of its files, at many places up to that one.
  void expect_no_writer_before(uint64_t end, const std::string& suffix = "") const {
    const std::string bytes = read_file(source_ + suffix), copy = path_ + suffix;
    for (uint64_t left = 4096; left < end; left += std::max<uint64_t>(4096, left / 2)) {
      SCOPED_TRACE(end - left);
      write_file(copy, bytes.substr(0, end - left));
      EXPECT_THROW(Database::open(path_), Error);
      EXPECT_EQ(fs::file_size(copy), end - left);
    }
    write_file(copy, bytes);
    put_rows(Database::open(path_), "later", rows_);
    EXPECT_TRUE(contents_of(path_)["t"] == rows_);
  }

  // As for an archive.
  void commit_and_keep_log() const {
    Database database = Database::open(source_);
    replica::keep_log_of_lone(handle_of(database), 64 << 20);
    put_rows(database, "u", {{"kept", "row"}});
  }

  TempDir dir_;
  std::string source_ = dir_.file("source"), path_ = dir_.file();
  Rows rows_ = numbered_rows(2000, 500, 1);
};

TEST_F(UnfinishedCopy, OfAClosedFileTakesNoWriterUntilItsLastBlock) {
  expect_no_writer_before(fs::file_size(source_));
}

TEST_F(UnfinishedCopy, NorDoesOneOfARestoredFile) {
  Database database = Database::open(source_);
  backup(database, dir_.file("backup"));
  source_ = dir_.file("restored");
  restore({dir_.file("backup")}, source_);
  expect_no_writer_before(fs::file_size(source_));
}

TEST_F(UnfinishedCopy, OfACrashedFileTakesNoneWhileItLacksABlockThatIsInUse) {
  crash_after(source_, {}, [](Database& database) { put_rows(database, "u", {{"last", "row"}}); });
  fs::copy_file(source_ + "-commits", path_ + "-commits");
  expect_no_writer_before(read_file(source_).find_last_not_of('\0') / 4096 * 4096 + 4096);
}

TEST_F(UnfinishedCopy, OfAFileThatKeepsItsLogTakesNoWriterUntilItsLastBlock) {
  commit_and_keep_log();
  copy_database(source_, path_);
  expect_no_writer_before(fs::file_size(source_));
}

TEST_F(UnfinishedCopy, NorDoesOneOfThatLog) {
  commit_and_keep_log();
  Database::open(source_, {.read_only = true}).close();
  copy_database(source_, path_);
  expect_no_writer_before(fs::file_size(source_ + "-commits"), "-commits");
}

TEST_F(UnfinishedCopy, ACloserThatWasPausedRecordsTheLengthsForANewcomerThatHasLeft) {
  const auto closer = stop_child_at("close.before_lengths", [&] { commit_and_keep_log(); });
  put_rows(Database::open(source_), "more", numbered_rows(20000, 500, 2));
  closer->resume();
  ASSERT_TRUE(closer->succeeds());
  copy_database(source_, path_);
  expect_no_writer_before(fs::file_size(source_));
}

TEST_F(UnfinishedCopy, LengthsThatAreRecordedLateDoNotRefuseAFileThatWasShortenedMeanwhile) {
  put_rows(Database::open(source_), "more", numbered_rows(20000, 500, 2));
  const auto closer = stop_child_at("close.before_lengths", [&] {
    Database database = Database::open(source_);
    replica::keep_log_of_lone(handle_of(database), 64 << 20);
    const Table more = database.table("more");
    database.update([&](Transaction& transaction) { transaction.drop_table(more); });
  });
  const uint64_t length = fs::file_size(source_);
  auto newcomer = idle_child([&](const std::function<void()>& idle) {
    Database database = Database::open(source_);
    replica::keep_log_of_lone(handle_of(database), 0);
    compact(database);
    idle();
  });
  ASSERT_LT(fs::file_size(source_), length);
  closer->resume();
  ASSERT_TRUE(closer->succeeds());
  newcomer.reset();
  EXPECT_TRUE(contents_of(source_, {})["t"] == rows_);
}

TEST_F(UnfinishedCopy, CanBeReadButAReaderLetsNoWriterIn) {
  const std::string bytes = read_file(source_);
  write_file(path_, bytes.substr(0, bytes.size() - 4096));
  Database reader = Database::open(path_, {.read_only = true});
  EXPECT_TRUE(contents_of(reader.snapshot())["t"] == rows_);
  EXPECT_THAT([&] { Database::open(path_); }, FailsWith(Errc::corrupt, "is still being copied"));
  fs::resize_file(path_, bytes.size());
  put_rows(Database::open(path_), "later", {{"key", "value"}});
}

}  // namespace
}  // namespace wharf::test
