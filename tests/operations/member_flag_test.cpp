// Releases before 0.8 refuse files with member_feature in either mark, or in an opening of the log.
#include "files/file_header.h"
#include "files/side_names.h"
#include "log/scanner.h"
#include "operations/fixture.h"
#include "replica/replica.h"
#include "replica/tap.h"
#include "support/handle_of.h"

namespace wharf::test {
namespace {

class MemberFlag : public testing::Test {
 protected:
  MemberFlag() { put_rows(Database::open(path_, tiny_options()), "t", {{"first", "row"}}); }

  platform::File main_file() const { return platform::File::open(path_, platform::Access::write).value(); }
  FileHeader header() const { return read_file_header(main_file()).value(); }
  bool is_in_a_mark() const {
    return ((header().closed.features | header().in_use.features) & member_feature) != 0;
  }
  bool is_in_last_opening() const {
    const FileHeader file = header();
    const platform::File log = platform::File::open(log_path(path_), platform::Access::read).value();
    const LogSurvey survey(log, file.identity.segment_bytes, file.identity.database_id, file.floor());
    return (survey.headers.rbegin()->second.opening.features & member_feature) != 0;
  }
  void clear_marks_flags() const {
    FileHeader file = header();
    file.closed.features &= ~member_feature;
    file.in_use.features &= ~member_feature;
    rewrite_marks(main_file(), file);
  }

  TempDir dir_;
  const std::string path_ = dir_.file();
};

TEST_F(MemberFlag, IsNotInALoneDatabaseEvenIfThatIsArchived) {
  {
    Database database = Database::open(path_, tiny_options());
    replica::keep_log_of_lone(handle_of(database), 1 << 20);
    put_rows(database, "t", {{"second", "row"}});
    EXPECT_FALSE(is_in_last_opening());
  }
  EXPECT_FALSE(is_in_a_mark());
}

TEST_F(MemberFlag, IsInTheLogAsSoonAsADatabaseJoinsAndInTheMarkAfterItsClose) {
  for (const uint64_t kept_bytes : {1 << 20, 0}) {
    Database database = Database::open(path_, tiny_options());
    replica::keep_log_of_lone(handle_of(database), kept_bytes);
    replica::Replica relay(handle_of(database));
    EXPECT_TRUE(is_in_last_opening());
    relay.set_log_keep_bytes(0);
    if (kept_bytes != 0) relay.leave();
  }
  EXPECT_NE(header().closed.features & member_feature, 0U);
}

TEST_F(MemberFlag, IsAddedByAnyFirstOpenOfAMemberThatLacksIt) {
  for (const uint64_t kept_bytes : {0, 1 << 20}) {
    {
      Database database = Database::open(path_, tiny_options());
      replica::Replica(handle_of(database)).set_log_keep_bytes(kept_bytes);
    }
    ASSERT_EQ(header().needs_log(), kept_bytes != 0);
    clear_marks_flags();
    const Database reader = Database::open(path_, {.read_only = true});
    EXPECT_NE(header().winner().features & member_feature, 0U);
  }
}

TEST_F(MemberFlag, GoesOnceAFormerMemberHasCommittedAlone) {
  {
    Database database = Database::open(path_, tiny_options());
    replica::Replica(handle_of(database)).leave();
  }
  put_rows(Database::open(path_, tiny_options()), "t", {{"second", "row"}});
  EXPECT_FALSE(is_in_a_mark());
}

}  // namespace
}  // namespace wharf::test
