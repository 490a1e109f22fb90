// A service is started while `cp` is still writing its database.
#include "operations/fixture.h"

namespace wharf::test {
namespace {

class UnfinishedCopy : public testing::Test {
 protected:
  // The second session's root lies in blocks that the first has freed, so a copy has it early.
  UnfinishedCopy() {
    put_rows(Database::open(source_), "t", rows_);
    put_rows(Database::open(source_), "u", {{"key", "value"}});
  }

  // Pauses a copy of the source's main file at many places, up to that one.
  void expect_no_writer_before(uint64_t end) const {
    const std::string bytes = read_file(source_);
    for (uint64_t left = 4096; left < end; left += std::max<uint64_t>(4096, left / 2)) {
      SCOPED_TRACE(end - left);
      write_file(path_, bytes.substr(0, end - left));
      EXPECT_THROW(Database::open(path_), Error);
      EXPECT_EQ(fs::file_size(path_), end - left);
    }
    write_file(path_, bytes);
    put_rows(Database::open(path_), "later", rows_);
    EXPECT_TRUE(contents_of(path_)["t"] == rows_);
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
