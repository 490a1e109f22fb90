// The calls of wharf/files.h.
#include "wharf/files.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/fail.h"
#include "files/quorum_file.h"
#include "operations/fixture.h"
#include "wharf/diagnostics.h"

namespace wharf::test {
namespace {

class FilesForTools : public testing::Test {
 protected:
  FilesForTools() { put_rows(Database::open(path_), "t", rows_); }

  TempDir dir_;
  std::string path_ = dir_.file(), output_ = dir_.file("output");
  Rows rows_ = numbered_rows(20, 100);
};

TEST_F(FilesForTools, AnExportIsAsPrivateAsItsSourceAndAppearsOnlyWhenPublished) {
  fs::permissions(path_, fs::perms::owner_read | fs::perms::owner_write);
  Database database = Database::open(path_);
  ExportFile(output_, database).append("abandoned");
  EXPECT_FALSE(fs::exists(output_) || fs::exists(output_ + ".wharf-partial"));

  ExportFile file(output_, database);
  file.append("one, ");
  file.append("two");
  EXPECT_EQ(fs::status(file.temporary_path()).permissions(), fs::status(path_).permissions());
  EXPECT_FALSE(fs::exists(output_));
  file.publish();
  EXPECT_THAT([&] { file.append(", three"); }, FailsWith(Errc::invalid_argument, "published"));
  EXPECT_THAT([&] { ExportFile(output_).publish(); }, FailsWith(Errc::invalid_argument, "exists"));
  EXPECT_THAT([&] { ExportFile(output_, dir_.file("absent")); }, FailsWith(Errc::not_found));
  EXPECT_EQ(read_file(output_), "one, two");
}

TEST_F(FilesForTools, AnotherUsersLinkIsNotFollowed) {
  if (!may_change_user()) GTEST_SKIP() << "becoming another user is not permitted here";
  const std::string link = dir_.file("link");
  fs::create_symlink(path_, link);
  Database database = open_by_trusted_links(link);
  ASSERT_EQ(lchown(link.c_str(), 4001, 4001), 0);
  const auto is_refused = FailsWith(Errc::invalid_argument, "symbolic link");
  EXPECT_THAT([&] { return open_by_trusted_links(link); }, is_refused);
  EXPECT_THAT([&] { return open_input_stream(link); }, is_refused);
  EXPECT_THAT([&] { return open_output_stream(link, database); }, is_refused);
  EXPECT_THAT([&] { ExportFile(output_, link); }, is_refused);
  database = Database::open(link);
  EXPECT_THAT([&] { ExportFile(output_, database); }, is_refused);
}

TEST_F(FilesForTools, LeftoversAreFoundAndTheLiveLogIsNone) {
  Database database = Database::open(path_);
  put_rows(database, "later", rows_);
  write_file(path_ + ".wharf-partial", "rows");
  for (Database handle : {database, open_as_onlooker(path_)}) {
    const std::vector<Leftover> found = find_leftovers(handle);
    ASSERT_EQ(found.size(), 1);
    EXPECT_EQ(found[0].path, path_ + ".wharf-partial");
    EXPECT_EQ(found[0].kind, Leftover::Kind::unfinished_copy);
  }
}

TEST_F(FilesForTools, ACompactionNamesTheRowsThatAKilledForkHasLeft) {
  Database database = Database::open(path_);
  const fs::path relays = relay_directory_of(path_).text();
  fs::create_directory(relays);
  for (const std::string name : {"fork-backup", "fork-copy"}) {
    write_file(relays / name, "rows");
    EXPECT_THAT([&] { compact(database, {.pace = full_speed}); }, FailsWith(Errc::busy, "-relay/" + name));
    fs::remove(relays / name);
  }
  EXPECT_NO_THROW(compact(database, {.pace = full_speed}));
}

TEST_F(FilesForTools, PagesAreFoundWithNoHeader) {
  Database database = Database::open(path_);
  compact(database, {.pace = full_speed});
  database.close();
  overwrite(path_, 0, std::string(4096, 'x'));
  write_file(output_, std::string(1 << 16, 'x'));
  EXPECT_TRUE(holds_pages(path_));
  EXPECT_FALSE(holds_pages(output_));
}

TEST_F(FilesForTools, SideFilesAreRemovedOnlyFromADeletedDatabaseThatNobodyElseHasOpen) {
  Database database = Database::open(path_), other = Database::open(path_);
  put_rows(database, "later", rows_);
  EXPECT_THAT([&] { remove_side_files(database); }, FailsWith(Errc::invalid_argument));
  fs::remove(path_);
  EXPECT_THAT([&] { remove_side_files(database); }, FailsWith(Errc::busy));
  other.close();
  EXPECT_TRUE(fs::exists(path_ + "-commits"));
  remove_side_files(database);
  EXPECT_TRUE(fs::is_empty(dir_.path()));
}

TEST_F(FilesForTools, TemporaryFilesHaveNoNamesAndCanBeCopiedOut) {
  fs::create_directory(dir_.file("scratch"));
  const TemporaryFiles files(dir_.file("scratch/db"));
  put_rows(files.open(), "t", rows_);
  EXPECT_FALSE(files.have_names() || fs::exists(dir_.file("scratch")));
  std::string bytes(32 << 20, '\0');
  bytes.resize(files.read(0, bytes));
  write_file(output_, bytes);
  EXPECT_EQ(contents_of(output_), (Contents{{"t", rows_}}));
  EXPECT_THAT([&] { return TemporaryFiles(path_); }, FailsWith(Errc::invalid_argument, "empty"));
}

TEST(MemoryLimit, IsAtMostTheMachines) {
  EXPECT_GT(memory_limit(), 0);
  EXPECT_LE(memory_limit(), sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
}

}  // namespace
}  // namespace wharf::test
