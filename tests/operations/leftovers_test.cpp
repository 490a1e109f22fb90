// Files under the side files' names that are not what the last session left.
#include "operations/fixture.h"
#include "platform/file.h"
#include "platform/instrumented/hooks.h"

namespace wharf::test {
namespace {

class Leftovers : public testing::Test {
 protected:
  void SetUp() override { put_rows(Database::open(path_, tiny_options()), "t", expected_["t"]); }

  size_t file_count() const { return std::distance(fs::directory_iterator(dir_.path()), {}); }

  TempDir dir_;
  std::string path_ = dir_.file("db");
  Contents expected_ = {{"t", numbered_rows(10, 10)}};
};

TEST_F(Leftovers, ABlankLogIsRemovedAndGetsNoRows) {
  for (const bool exists : {true, false}) {
    for (const std::string& bytes : {std::string(), std::string(5000, 0)}) {
      if (!exists) fs::remove(path_);
      write_file(path_ + "-commits", bytes);
      fs::create_hard_link(path_ + "-commits", dir_.file("link"));
      put_rows(Database::open(path_, tiny_options()), "t", expected_["t"]);
      EXPECT_TRUE(read_file(dir_.file("link")) == bytes);
      fs::remove(dir_.file("link"));
      EXPECT_EQ(file_count(), 1U);
    }
  }
}

TEST_F(Leftovers, AfterAPowerCutTheNoteMayHoldAnything) {
  expected_["u"] = numbered_rows(5, 10);
  crash_after(path_, tiny_options(), [&](Database& database) { put_rows(database, "u", expected_["u"]); });
  write_file(path_ + "-note", patterned(fs::file_size(path_ + "-note"), 1));
  EXPECT_TRUE(contents_of(path_) == expected_);
  EXPECT_EQ(file_count(), 1U);
}

TEST_F(Leftovers, AHandleThatGoesWithoutTheNoteIsReported) {
  Database database = Database::open(path_, tiny_options());
  put_rows(database, "u", numbered_rows(5, 10));
  EXPECT_EQ(database.stats().note_failures, 0U);
  fs::remove(path_ + "-note");
  const Database newcomer = Database::open(path_, tiny_options());
  EXPECT_EQ(database.stats().note_failures, 1U);
  EXPECT_EQ(check(database).note_failures, 1U);
}

TEST_F(Leftovers, AFlushThatCannotWriteTheNoteIsReported) {
  Database database = Database::open(path_, tiny_options());
  const Table table = database.table("u");
  instrumented::on_step([](std::string_view step) {
    if (step == "flush.before_note") fail(Errc::io, "test", "stands for a failed write");
  });
  database.update([&](Transaction& change) { change.put(table, "key", "value"); });
  instrumented::on_step(nullptr);
  EXPECT_EQ(database.stats().note_failures, 1U);
}

TEST_F(Leftovers, ALogWhoseFirstWriteWasTornIsPassedOver) {
  const std::string bytes = patterned(40, 1) + std::string(4096 - 40, 0);
  write_file(path_ + "-commits", bytes);
  EXPECT_TRUE(contents_of(path_) == expected_);
  EXPECT_TRUE(read_file(path_ + "-commits") == bytes);
}

}  // namespace
}  // namespace wharf::test
