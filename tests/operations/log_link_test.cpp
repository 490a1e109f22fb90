// The log's second name.
#include "operations/fixture.h"

namespace wharf::test {
namespace {

class LogLink : public testing::Test {
 protected:
  void crash() const {
    crash_after(path_, {}, [&](Database& database) { put_rows(database, "t", rows_); });
  }

  size_t files() const { return std::distance(fs::directory_iterator(dir_.path()), {}); }

  TempDir dir_;
  std::string path_ = dir_.file(), log_ = path_ + "-commits", link_ = path_ + ".wharf-link";
  Rows rows_{{"key", "value"}};
};

TEST_F(LogLink, KeepsTheCommitsOfALogThatNobodyCouldPutBack) {
  crash();
  fs::remove(log_);
  EXPECT_EQ(contents_of(path_)["t"], rows_);
  Database::open(path_).close();
  EXPECT_EQ(files(), 1U);
}

TEST_F(LogLink, LetsCommitsGoOnOnceTheLogHasItsNameBack) {
  const Database database = Database::open(path_);
  put_rows(database, "t", rows_);
  fs::remove(log_);
  ASSERT_TRUE(eventually([&] { return fs::exists(log_); }));
  put_rows(database, "u", rows_);
  EXPECT_EQ(contents_of(path_)["u"], rows_);
}

TEST_F(LogLink, DoesNotLeadToALogThatWasMovedAway) {
  crash();
  fs::rename(log_, dir_.file("moved-commits"));
  EXPECT_THAT([&] { Database::open(path_); }, FailsWith(Errc::incompatible, "is missing"));
}

TEST_F(LogLink, OfADeletedDatabaseGoesOnceANewOneHasItsName) {
  crash();
  for (const std::string& path : {path_, log_}) fs::remove(path);
  Database::open(path_).close();
  EXPECT_EQ(files(), 1U);
}

TEST_F(LogLink, ReplacesNoFileOfTheUsers) {
  write_file(link_, "mine");
  put_rows(Database::open(path_), "t", rows_);
  EXPECT_EQ(read_file(link_), "mine");
}

}  // namespace
}  // namespace wharf::test
